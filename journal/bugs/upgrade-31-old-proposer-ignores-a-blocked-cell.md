# upgrade-31: a proposer of 0.3.0 never aborted for a blocked cell with an upgraded leader

- **Found by:** the reviewer of the upgrade, a model, on real processes of both releases.
- **Symptom:** Three of five servers were killed. The upgraded survivor led the cell and the other one proposed. The round stayed in `waiting_for_votes` although a quorum had voted.
- **Cause:** A fix of the attendance had made `CellReport.is_voting` mean also that the leader has recovered its log, at every cluster version. A leader in a blocked cell never recovers it, and the old proposer checks no timeout before a report has that flag. The test of the wire format compares field names, so it cannot notice a new meaning.
- **Fix:** The flag has the new meaning only from cluster version 8. At version 7 every report sets it, so the old and the new rule for merging reports agree too.
- **Rejected:** A new field, which 0.3.0 cannot decode because `chain_tag` is last. Setting the flag only for blocked cells, which would still hide a slow recovery from old proposers and forwarders.
- **Cost:** Until `cluster upgrade`, the attendance can omit a vote while a new leader recovers its log, as in 0.3.0.
- **Test:** `tests/simulation/test_version_7_reports.py`.
