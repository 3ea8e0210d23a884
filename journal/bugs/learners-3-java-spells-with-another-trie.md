# learners-3: the fleet elects a word that nobody has typed

- **Found by:** the tester of task changes and learners, a model. The last line of [hang-800](hang-800-recovery-undoes-a-task-switch.md) had the same cause, and
  took it for harmless.
- **Symptom:** Java keyboards that had passed a switch with a backlog, or had shipped a cancelled task, voted spelling probes whose indices meant other prefixes
  to the fleet. A blend of two slang words became a label.
- **Causes:** The Java keyboard got a task only after the labels of a round whose predecessor it had skipped, and so skipped that round too. It then took the
  next round for the first one of the task, and began a new trie in the middle of the fleet's.
- **Fix:** The label table stores the task digest of its last round, learned or skipped. A trie begins only if that differs from the next round's task;
  otherwise it is empty, and the keyboard abstains until the next epoch. In both languages, a visit fetches a round's task before it delivers the labels.
- **Same mistake elsewhere:** A Python keyboard that got its task without a first round had no trie in round 1, or in the first round of an epoch. It abstained,
  and missed the elected words. It now uses the trie that every phone knows in those rounds.
- **Left:** A trie that 0.3.0 has already misnumbered cannot be told from a right one. It ends with its epoch, within 100 rounds.
- **Cost:** 66 bytes at the end of the stored keyboard. A state without them is read as before.
- **Tests:** `test_java_keyboard_that_skips_a_switch_spells_nothing` and `test_new_java_keyboard_gets_the_first_task_after_a_cancellation` in
  `tests/changes/test_reverted_tasks.py`; the two tests of spelling in `tests/learning/keyboard/test_task_checks.py`.

The script with `setBacklog` now creates its network with `--expire-after-rounds 10`: under the new default of 3, its sleeping phones expire first.
