# ops4-4: after a recovery, `learn visit` blamed the network's task

- **Found by:** the last tester of the operator's tools, a model, on real processes.
- **Symptom:** A recovery undid the first task switch. `learn visit` said that the network has another task and needs other `cluster init` options, although its remedy was a new checkpoint.
- **Cause:** It checked the task before it compared the checkpoint with the chain.
- **Fix:** A learner that lacks the open task compares its checkpoint first. `learn train` had the same message, and now names a checkpoint whose task the network has never had (`test_new_loop_names_a_checkpoint_whose_task_a_recovery_has_undone`).
- **Not changed:** By reading, a checkpoint that has the later task and no replaced round still gets the error about the task in a visit. It too needs a new checkpoint.
- **Test:** `test_learner_without_the_open_task_first_compares_its_checkpoint_with_the_chain` in `tests/clients/test_commands.py`.
