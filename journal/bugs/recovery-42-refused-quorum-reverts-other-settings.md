# recovery-42: a repeated quorum order was refused, with its other settings

- **Found by:** a lead from reading, which the developer of the operator's tools, a model, reproduced on real processes.
- **Symptom:** One order had raised the quorum and the minimum of votes, and had applied. The recovery repeated it, the next round had fewer voters, and the minimum silently stayed at 1.
- **Cause:** A `Final` checks a higher quorum against its own votes, and refuses whole orders. That round also ran under the backup's participation target.
- **Fix:** The recovery's decision repeats the other settings in an order of their own, and the command names what can still be refused. The check of the quorum stays, since a quorum that the survivors cannot reach would stop the network.
- **Tried:** A separate `settings set` after the recovery took over a minute, in which the round could end.
- **Limit:** The round [keeps the backup's target](recovery-47-recovered-round-has-the-target-of-the-backup.md). An order that is pending in the backup is not split. The command names all of its settings.
- **Test:** `test_refusal_of_a_repeated_quorum_reverts_no_other_setting` in `tests/operations/test_recovered_settings.py`.
