# hang-71: a removal from a phone stalled while its leader reached no other server

**Found by** the tester of progress, a model.

**Symptom.** 5 servers and 7 phones; the cell's leader is cut off from the other servers. A removal from a phone was not applied after 150 s.

**Cause.** A `ChangeRequest` went only to the first reachable leader (hang-50). So did key orders.

**Fix.** After 15 s without a decision or a reply of the leader, removals and key orders also go to the server of
`FailureDetector.select_backup`, which changes every 30 s. Joins do not, since they can be withdrawn. A former backup gets an empty request,
so that it does not keep forwarding a refused batch. On real processes, the removal is applied after 23 s.

The first version still stalled a key order during a round, behind two such leaders. A key order had no `age_seconds`, so its 60 s wait
for the round began anew after a useless backup. It now has one, as joins and removals do.

**Cost.** A request that waits for over 15 s is sent twice; a large batch on a thin uplink can be such a request. Not measured.

**Test.** `test_change_from_a_phone_passes_leaders_that_reach_no_other_server` in `tests/simulation/test_removals.py`.
