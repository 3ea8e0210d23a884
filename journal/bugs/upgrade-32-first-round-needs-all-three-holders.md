# upgrade-32: the first height of version 8 needed all three holders of a cell

- **Found by:** the reviewer of the upgrade, a model, on real processes.
- **Symptom:** With 3 servers among 12 peers, one server was killed right after the upgrade. No vote was admitted for 30 s, and the attempt aborted.
- **Cause:** Since [vote-d17](vote-d17-duplicated-key-in-a-cell-of-three.md), such a holder is fresh only if the previous decision names its incarnation. The `Final` that applies the upgrade is decided at version 7, and named none.
- **Fix:** Decisions name the servers' incarnations also while an upgrade is pending. The `Final` follows a complete poll, so it has them. Release 0.3.0 has these fields, and obeys a name in any decision.
- **Rejected:** Dropping the requirement for that one height, which would reopen vote-d17 there.
- **Cost:** About 11 bytes for each server in those decisions.
- **Test:** `test_first_height_of_version_8_continues_without_one_holder` in `tests/simulation/test_duplicated_holder.py`.
