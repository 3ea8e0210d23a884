# record-1: a `Final` voids the confirmed loss of a server that has voted (open)

- **Found by:** the tester of the core who checked a record of requests, a model, on real processes. 0.3.0 has it too.
- **Symptom:** A server voted and was then lost. `membership submit` with `--confirm-loss` exited with 0 and "Keep peer N running", and that decision did not remove the server. An order 15 s after the loss works.
- **Cause:** A server that answers after its confirmation must hand over its data, so a decision that lists it as reachable voids the confirmation. A `Final` takes that list from the cells, which have not noticed the loss yet, and polls nobody.
- **Tried and undone:** In `e2f2ee48`, the command submitted the batch once more after such a `Final`. That removed the lost server, but [lost tallies](retest-22-repeated-confirmation-skips-the-handover.md).
- **Not built:** The chain could ignore that `Final`'s list, which has the same risk. The proposer could leave such a batch to a checkpoint, but quick rounds have none. It could poll before that `Final`, which delays the round.
- **Today:** The command says that the confirmation has no effect. The ordinary removal goes on, and needs no confirmation if other servers have the data.
- **Test:** `test_final_keeps_the_confirmed_loss_of_a_server_that_has_voted` in `tests/simulation/test_removals.py` is expected to fail.
