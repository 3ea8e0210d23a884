# hang-800: phones never vote again after a recovery has undone a task switch

- **Found by:** reading the Java library's task change, and then `tests/changes/test_recovered_task.py` on real processes. The Python phone had the same steps.
- **Symptom:** After `cluster recover` from a backup that precedes a switch between two published tasks, each keyboard that had followed it got `wrong_task` in every visit.
  Those are a quorum, so no round could become final. A phone that had yet to download the later task timed out in every visit instead.
- **Causes:**
  1. A keyboard deletes the earlier task's file at the switch, and the recovery discards its results. Only a result names a task's file, and the next result needed that phone's vote.
  2. A phone downloads its `next_task` before it requests the state. The restored servers lack that file, and an error has no server list, so the phone never learned of the recovery.
- **Fixes:** A phone without a result that lacks the open task requests the last final result again, and downloads its `next_task`. A server that lacks a file answers an older list with 202 and the later lists.
- **Wrong guess:** The first fix of cause 2 covered only `unknown_task`. But the recovery applies the operator's orders again, so the task is announced, and the error was `missing_task_file`. Only the real run showed that.
- **Left:** If the first round after the recovery is already final when a Java keyboard visits, it skips that round's labels, since it gets the task only from that result.
