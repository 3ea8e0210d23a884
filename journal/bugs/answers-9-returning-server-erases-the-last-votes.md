# answers-9: a returning server erased the last votes of a lost sum

- **Found by:** the developer of the wrong answers, a model, in the simulator, from an open problem of [that decision](../decisions/sums-after-restores.md).
- **Symptom:** One of three servers, among 12 peers, was down while a tally was stored. The other two lost their disks. It returned with all votes, fetched the decision from an outbound-only peer, and erased them. The tally was lost. The same happened with two of eight.
- **Cause:** Only a restored or recovered server checked a recorded sum before the erasure.
- **Fix:** A keeper that lacks its share checks too, if the tolerated loss can leave under a quarter of the servers among those that the recording decision lists. The sum is then voided, and the votes are folded again.
- **Cost:** One exchange of inventories for such a round. It needs up to 32 servers and many outbound-only peers, or many absent servers. At cluster version 7, that server keeps the votes until it has its share.
- **Limit:** A server that left before its cell closed lacks the closed set. If voters have lost their disks too, the tally is reported as lost, although that server keeps the fragments (simulated). The status names that round as missing during the absence.
- **Test:** `test_absent_server_keeps_its_votes_if_the_sum_is_lost_with_the_other_disks` in `tests/simulation/test_restored_sums.py`.
