# vote-8: a second vector gets 202 for hours, or for ever

**Found by** the journal, which had admitted it; a tester, a model, showed it on real processes.

**Symptom.** After a lost disk, or a restart after an abort, a vector that differed from the acknowledged one got 202 until the round was
final. For a round whose ids no peer had, every vector got 202 for ever.

**Cause.** The carry-over could pick any vector, so the voter could exclude none. A search for the closed set had no end.

**Fix.** The carry-over now takes the admitted vector (vote-2), so the voter refuses others once it knows the admission, and drops a displaced
vector of its own at an abort. Where the answer cannot be known, it is 409 `vote_unknown` (`VoteUnknownError`): in a final round, when
every source lacks the ids or two passes have failed.

A test then showed that one pass took over a minute: `Fetch` waited for a retransmission timer after its sixth refusal. The first two passes
now move on at once.

The harness no longer excuses a refusal of a counted vote after an expiry and a wipe.

**Cost.** A new error code. It is a subclass of `AlreadyVotedError`, so existing handlers catch it.

**Tests.** `test_second_vector_is_refused_in_the_open_round_after_a_lost_disk`, `test_restarted_voter_refuses_another_vector_after_an_abort` and
`test_vote_whose_holders_are_all_gone_gets_a_definite_answer` in `tests/simulation/test_repeated_votes.py`.

**Reproduction.** The script gave `membership submit` 30 s, but that command now waits for the decision, and a round with a vote is aborted
only after 60 s. It now gets the 100 s that the script allowed for the abort. `test_voter_that_restarts_after_an_abort_refuses_another_vector` has the same steps.
