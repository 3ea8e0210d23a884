# clients-22: an update of the application strands a Java keyboard

- **Found by:** the second tester of the clients, a model.
- **Symptom:** After updates that each shipped the newest task, every visit failed with "state has task digest C; expected D".
- **Cause:** No file was stored for a shipped task, although the state named it. The manual told developers to keep shipping it, which contradicts its advice
  for new phones.
- **Fix:** The keyboard stores its task's file before its state. The manual's rule remains only for a state that 0.3.0 has written last.
- **Also fixed:** A lead of the same tester: a damaged task file counted as present for ever. It is now deleted, and the next visit downloads it if it is the
  open task.
- **Cost:** A copy of the shipped task on the disk, and the file's bytes in memory.
- **Tests:** `test_java_keyboard_survives_an_update_that_ships_another_task` and `test_java_keyboard_downloads_a_damaged_task_again` in
  `tests/changes/test_reverted_tasks.py`.
