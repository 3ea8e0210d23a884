# answers-2: after a lost disk, 200 or `already_voted` became `round_closed`

- **Found by:** a reviewer, a model, by reading `ListedVote.check_final_vote`. It is the rest of [history-9](history-9-already-voted-becomes-round-closed.md).
- **Symptom:** An abort lost an acknowledged vote, and the round ended without it. The voter was wiped, and answered `round_closed` to the vector that had got 200. A voter that was wiped earlier, and had refused a second vector, also changed to `round_closed`. No counted vote was affected: the chain lists those.
- **Cause:** The absence of an admission on the disk counted as "never admitted", also for heights that the disk does not cover. And the admission of another vector was not consulted.
- **Fix:** An admission of another vector in an aborted attempt gives `already_voted`. Without any, a peer that was registered in an aborted attempt from before its disk answers `vote_unknown`. `TrainingLoop` no longer logs that answer as "not counted".
- **Cost:** A peer that first starts, or is moved, during a round with an abort gets `vote_unknown` for a late vote of that round.
- **Tests:** `test_acknowledgement_of_an_aborted_attempt_never_becomes_round_closed` and the three tests after it, in `tests/simulation/test_repeated_refusal.py`.

## What no fix can keep

A cut-off voter saves one vector, refuses a second with `already_voted`, and is wiped after the round has ended without it. Another voter submits nothing in time, gets `round_closed`, and is wiped too.
All disks of the network are then the same in both cases, so one of the two answers must change. Both say that the vector is not counted, which stays true.

| option | verdict |
| --- | --- |
| `vote_unknown` for every round before the disk that does not list the voter | It changes both answers. Every first start and every moved directory counts as wiped, so an ordinary late vote would get it, and the examples of 0.3.0 catch only `round_closed`. |
| Refuse a second vector only once the first is admitted | A cut-off peer could not refuse at all, and a 409 is promised not to wait. |
| Keep the admissions of released cells for ever | They are on the holders whose loss has caused the abort. |

A running phone has no marker of a lost disk, so it cannot tell a lost receipt of an aborted attempt from a round that it slept through. It answers `round_closed`.

Release 0.3.0 promised the same answer, so the README lists this, with the limit of [retest-1](retest-1-acknowledged-vector-gets-already-voted.md). `test_refusal_of_an_uncounted_voter_outlives_its_disk` and the test after it are expected to fail.
