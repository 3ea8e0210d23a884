# record-1: a `Final` voided the confirmed loss of a server that had voted

- **Found by:** the tester of the core who checked a record of requests, a model, on real processes. 0.3.0 has it too.
- **Symptom:** A server voted and was then lost. `membership submit` with `--confirm-loss` exited with 0 and "Keep peer N running", and the server was not removed.
- **Cause:** A server that answers after its confirmation must hand over its data, so a decision that lists it as reachable voids the confirmation. A `Final` takes that list from the cells, which count every voter as reachable, and polls nobody.
- **Fix:** If a `Final` has recorded the confirmation and lists such a peer, the command submits the batch once more. The next decision has a poll, or belongs to a round in which the lost server has not voted.
- **Rejected:** The chain could ignore that `Final`'s list, but a running server that then restarted would be removed without a handover. The proposer could leave such a batch to a checkpoint, but quick rounds have none.
- **Cost:** With `--confirm-loss` for a running peer, the command can wait for one more decision. A program that calls `submit_removals` itself must repeat the batch.
- **Script:** The finder's script reads the first decision that has the batch, so it still prints FAULT, although the command now reports the removal. A copy that reads the last one prints OK.
- **Test:** `tests/cli/test_confirmed_loss.py`.
