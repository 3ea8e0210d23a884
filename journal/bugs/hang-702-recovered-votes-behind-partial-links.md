# hang-702: with lasting partial links, a round aborts again and again

It is open, and traced only to its decisions. The simulator found it: seed 7100087 on `f6743ec7`, with 56 peers in 9 or more cells. It was one of two failures in a sweep of new seeds that was stopped before its 300th.

A fully connected quorum runs, and other servers have partial links. Round 4 had eight attempts in 500 s. They ended in turn with the tally's timeout and with a vote that could not be rebuilt, and checkpoints followed
each abort. Seed 6159 on `b31e81e8`, which precedes the [recovery budget](../decisions/recovery-budget.md), had three such timeouts with recovered batches. The likely cause is that a poll reaches the holders of a
released vote, while no executor does. No test covers it.

The other failure, seed 7100048, wiped two of four servers around a decision that was chosen but never announced. The survivors rightly found no quorum, so the simulator's bound on faults probably counts that height as ended.
