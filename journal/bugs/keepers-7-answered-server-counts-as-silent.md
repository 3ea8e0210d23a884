# keepers-7: a server that had answered still counted as silent

- **Found by:** the second reader of [keepers-1](keepers-1-absent-servers-reduce-the-tolerated-loss.md), a model, which removed an added status read from a test.
- **Symptom:** With 1 of 5 servers stopped among 16 peers, a first read reported round 1, although 4 whole copies remained. Half a second later it was null.
- **Cause:** In an idle network, a server can count a running one as unlisted by the heartbeats, and pings it. The answer took effect only at the next check, which came up to 5.5 s later in that run.
- **Fix:** A status read omits the servers that have been heard since. A read between the ping and its answer still reports the round, since the server is then unheard for the whole failover timeout.
- **Wrong guess:** That the suspicion was stale until a read had the server pinged. The test got an extra read for that reason.
- **Test:** `test_disks_of_stopped_keepers_are_replaced_while_the_status_permits[5-2]` in `tests/simulation/test_sum_retention.py`.
