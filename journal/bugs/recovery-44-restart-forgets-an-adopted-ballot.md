# recovery-44: no server list followed a killed recovery whose server had restarted

- **Found by:** a lead from reading, which the developer of the operator's tools, a model, reproduced on real processes, with a proposal that the test writes to their disks.
- **Symptom:** The recovery's ballot adopted a proposal, which restored the quorum. After a restart of that server, the repeated command said "nothing was changed", and published no list.
- **Cause:** An adopted decision does not show the recovery, and the server had [its heights](operator-15-needless-recovery-list.md) only in memory.
- **Fix:** It fsyncs them to `state/recovery-heights.json` before it proposes. It does so [from cluster version 8 on](upgrade-40-two-stored-forms-lack-their-version.md).
- **Wrong guess:** Restored or rebooted servers did not show it: a decision of the recovery follows at the next height. The proposal must name the survivors' present incarnations.
- **Cost:** A height that no list has announced, as in a network without gateways, can make a much later recovery's list name an earlier round than needed.
- **Test:** `test_list_follows_a_killed_recovery_after_a_restart` in `tests/operations/test_adopted_proposals.py`.
