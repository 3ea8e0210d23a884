# learners-16: a keyboard with its own tokenizer votes below its minimum

- **Found by:** the tester of task changes and learners, a model.
- **Symptom:** Under a minimum of 1 it logged a warning and voted, so one person's text became labels.
- **Cause:** Only a task with spelling probes required its minimum. But every label is a word that its voters have typed after that context.
- **Fix:** Every keyboard task requires it.
- **Cost:** Such keyboards now stop with an error in a network that already has too low a minimum. That stopped upgraded fleets; see tasks-31.
- **Test:** `test_keyboard_that_spells_nothing_refuses_a_lower_minimum` in `tests/learning/keyboard/test_task_checks.py`.
