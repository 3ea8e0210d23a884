# clients-3: an announced task fills a phone's disk

- **Found by:** the tester of the phones' libraries, a model.
- **Symptom:** The download took all free space and stayed, also after the order was cancelled. Every later visit failed, in Python and in Java.
- **Cause:** Nothing checked the free space, and only another download deleted the partial file.
- **Fix:** A download needs twice the file's size, since the application stores a copy; otherwise the phone logs that, and is not ready. A failed write deletes
  the file, and fails no visit for an announced task. A visit first deletes a download that has left less than its size free, and at its end one that no result
  names.
- **Same mistake elsewhere:** The Java keyboard never deleted the task of a cancelled order. It now deletes all other tasks at a switch.
- **The testers script:** Its Java variant enrolled with a program that lacks the network's task, which [no longer
  enrolls](pilot-1-new-phones-with-the-announced-task.md). A copy enrolls with the application under test. It shows the fault on 0.3.0, and passes now.
- **Cost:** A phone with between one and two times the file's size free no longer tries.
- **Tests:** `tests/clients/test_task_downloads.py`, and `test_java_keyboard_deletes_the_file_of_a_cancelled_task` in `tests/changes/test_reverted_tasks.py`.
  Only that script, which mounts a small volume, covers Java's check of the free space.
