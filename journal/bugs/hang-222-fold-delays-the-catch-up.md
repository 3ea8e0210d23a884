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

## A second cause: downloads by phones

The case with 3 servers failed again once phones used the gateways, also with the folds of final rounds switched off. All 17 phones asked for their labels (17 KB each) at once, and a gateway queued
26 to 36 s of answers. Its signatures waited in the same queue, so certificates timed out, and the phones repeated their downloads at the other gateway. The two sent about 750 KB, and the wiped server's poll waited behind that.

A gateway now sends labels at three quarters of its registered rate, and answers 503 with `Retry-After` while more than 0.5 s of them is queued (`roles/gateway/label_pacer.py`).
They then send 202 KB until that server is ready, 42 s after the round's decision is known (simulated). The expected failure passes with its limits unchanged.

- Only uplinks below 512 kbit/s are paced. The measurement is capped at 8 Mbit/s, and at 8 times what one round trip proves, so it can register a distant gigabit server with 5 Mbit/s.
- Holding the answers instead would need a queue and a timer, and phones would not move to an idle gateway.
