# recovery-45: after an adopted proposal, a withdrawn settings order applied

- **Found by:** a lead from reading, which the developer of the operator's tools, a model, reproduced on real processes, with a proposal that the test writes to their disks.
- **Symptom:** The server list of a killed and repeated command carried an order that the dry run had called withdrawn. Without a kill, the command reported the withdrawal before any decision had it, and a survivor's copy could still apply.
- **Cause:** The command withdrew only if its own call had ended a height, and then changed only the ledger.
- **Fix:** It withdraws whenever the server has run a recovery's ballot. It submits the withdrawal, with the list if there is one, and reports only what the chain then has. A survivor's copy can still be recorded first, as the network has a quorum again; the command then says so.
- **Also:** The command read the decisions before it waited for the server to be ready, which takes up to 4 s after an adoption.
- **Cost:** Without a list, the withdrawal can wait a minute for its decision. On a server that has once recovered, a needless `cluster recover --after-round` withdraws an unrecorded order, as its dry run says.
- **Test:** `test_withdrawal_follows_an_adopted_proposal` in `tests/operations/test_adopted_proposals.py`.
