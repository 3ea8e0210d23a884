# tasks-32: `task publish` ignores a pending lower minimum

- **Found by:** the tester of the fixes of task changes, a model.
- **Symptom:** At cluster version 7, a lower minimum and a task that needs the former one both applied, and no keyboard voted again.
- **Cause:** The command compared the task with the present settings only, and an order of version 7 does not tell the servers the task's minimum.
- **Fix:** Before it signs or uploads anything, the command compares the task with the settings after each pending order, also one that is signed but not recorded.
- **Cost:** An operator who has ordered a lower and then a higher minimum waits for a final round before publishing.
- **Limit:** The `task publish` of 0.3.0 lacks the check, and a keyboard's readiness does not depend on the minimum.
- **Test:** `test_task_is_refused_while_a_lower_minimum_is_pending` in `tests/changes/test_task_commands.py`.
