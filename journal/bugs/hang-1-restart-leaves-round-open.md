# hang-1: a round with its quorum stays open after the always-on peers restart

**Found by** the consensus tester and the clients tester, both models.

**Symptom.** Ten intermittent peers voted and stopped. The always-on peers, which do not vote, restarted during the wait for
the participation target. The round stayed open and reported 0 votes until some voter started.

**Cause.** The leader and the proposer keep their roles in memory, and start them on a request. Only a voter repeated
that request. A holder did so only for the logs of aborted attempts, and only if it had them when the attempt began.
The simulator's always-on peers always voted, so one of them always asked.

**Fix.** `LeaderReminder`: a holder without a vote of its own asks for a leader as long as it has a log entry of the round. It starts
at once if the entry was on its disk at the start, and otherwise 30 s after the entry. The second case covers a leader that is also
the proposer, or that returns with an empty disk, while the other holders keep running.

**Cost.** In a round that lasts over 30 s, each holder that has not voted sends one message every 8 s, and watches the leader.

**Tests.** `tests/simulation/test_resumption.py`. The last phase of every seed (`simulation/offline_voters.py`) has always-on
peers that do not vote, and restarts them.

**Reproduction.** The script left its phones stopped, so since min-1 the decided round waited for their confirmations. It now starts them
once the cause is `waiting_for_confirmations`, within the same time limit; an earlier start would hide the bug.
