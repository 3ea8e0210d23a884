# tasks-35: an announced task ends each Java visit with `OutOfMemoryError`

- **Found by:** the tester of the fixes of task changes, a model.
- **Symptom:** With a heap of 32 MB, each visit downloaded a task of 3.6 MB and crashed.
- **Cause:** The check before a download assumes twice the file's size, and a decoded keyboard task is several times larger.
- **Fix:** A task that exhausts the heap while it is decoded or stored is unusable: the keyboard logs that, is not ready, and keeps the download.
- **Cost:** Each visit tries to decode it again while it is announced.
- **Test:** `test_java_keyboard_votes_while_an_announced_task_exceeds_its_heap` in `tests/changes/test_learner_repairs.py`.
