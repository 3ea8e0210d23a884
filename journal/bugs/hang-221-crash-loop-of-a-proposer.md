# hang-221: a proposer in a crash loop stalls a round

## Found

The tester of the core, a model, on real processes: 7 servers at 128 kbit/s with the default task. The first proposer was killed and restarted every 6 s
with its disk. The other six had voted, but the round was neither decided nor aborted in 420 s. It was decided 16 to 30 s after the restarts ended.
With one kill it took 60 s. The simulator also shows stalls of over 200 s on fast links, if 2 of 7 servers are down and the quorum needs the restarting one.

## Cause

Every peer takes the first reachable candidate as the proposer. So the backup drops its ballot whenever the new process is heard, and that one
starts without the tally and the timers. Neither leads for long enough to collect and send the labels.

## Failed attempts

In all three, each peer counted the failed connections of each server. After three within 300 s at one height, it moved that server behind the other
servers in lists of candidates, without suspecting it. With each, one run of the tester's script was decided after 66 to 74 s, and a single restart cost
the same as before. The figures below are simulated. None of the code was kept.

1. **In every choice of a peer.** The existing simulator tests passed. But with 2 of 7 servers down, a needed cell leader that restarted every 13 s
   stalled the round for over 200 s instead of 3.5 s: the proposer's polls found no quorum.
2. **The same, except in the relay tree and for substitutes.** That removed the stall of 1. But a case of `test_round_outlasts_a_long_carry_over`
   took over 700 s instead of 380 s.
3. **Only for the proposer,** in `Router.iterate_candidates` and `Proposer`. Restarts every 4 to 13 s gave a decision after 84 to 195 s, instead of none in 500 s.
   A needed server cost at most 3 s more. But among 3 servers at 64 kbit/s, one that started with an empty disk every 10 to 20 s caused 9 or 10 aborts
   instead of 2 or 3. The round took 952 s or over 1,000 s, instead of 272 to 420 s.

The aborts of the third were not traced. Perhaps a stable proposer aborts for each new disk
([hang-182](hang-182-crash-loop-with-an-empty-disk.md)), which a restarting one has no time for.

## Fix

[Stable leaders](../decisions/stable-leaders.md): the backup is elected, and the new process learns that from its pre-vote. No peer counts restarts.

## Test

`test_proposer_in_a_crash_loop_loses_its_role` in `tests/simulation/test_crash_loops.py` failed before the fix. `tests/simulation/test_elections.py` has single restarts of both roles.
