# hang-222: a fold delays the catch-up on thin links

## Found

By `test_round_outlasts_a_long_carry_over` in `tests/simulation/test_crash_loops.py`. Every uplink has 64 kbit/s, and one server keeps starting with
an empty disk. The round is decided within its 600 s. But with 5 servers, that server and all 12 phones then still report `catching_up` after 90 s (simulated).
`c73fe01`, which has no folds, passes that case. The case with 3 servers also exceeds the 90 s; on `c73fe01` it failed earlier, by hang-183.

## Cause

The messages of the proof of freshness queue behind the fold of the final round. Most of that traffic is `FragmentsReply`, for an executor that has lost its disk
and so rebuilds every vote; `StoreBlob` follows. Those replies are not paced.

## Failed attempts

1. **No new fold of a final round for 60 s while a proof is pending.** It fixed a case with 7 servers, broke the one with 3, and left the one with 5.
2. **Also no fold of an open round that has enough votes.** It changed nothing.
3. **A limit of 150 s in the test.** That hid the bug, and was [taken back](../decisions/ported-fault-tests.md).

## Fix

Both kinds of traffic now keep at most 0.25 s of the link unanswered: shares travel in chunks, and a count of a decided height requests its missing votes a few at a time,
each from one holder ([background work](../decisions/background-work.md)). Chunks alone fixed the case with 3 servers, and not the one with 5.

## Test

Both cases of that test, now `test_round_outlasts_a_long_recovery`, passed with the limit of 90 s when the fix landed. `test_fold_and_repair_queue_under_a_second_on_a_thin_link` in `tests/simulation/test_background_work.py` checks the queue itself.

## Still open

The case with 3 servers fails again on `dae50440`, and is a strict expected failure with its limits unchanged. The cause is not the fold: it also fails with the folds of final rounds switched off.
After the Final, the phones download their labels (19 KB each) from one gateway, whose queue stays at 26 to 36 s. Their requests time out and are repeated while the first answers are still queued,
so two gateways send about 750 KB of `PhoneAnswer`, over twice the labels' size. The wiped server's poll for its proof of freshness waits in those queues.

The commit that exposed it was not identified. A likely fix, not tried: a gateway paces its label answers by its link, and drops a request whose answer is still pending.
