# tasks-34: a Java keyboard that lacks the task of its state never recovers

- **Found by:** the tester of the fixes of task changes, a model.
- **Symptom:** The file was damaged while the phone slept through a switch. Each later visit failed with "state has task digest B".
- **Cause:** The state can be decoded only with its task, and a visit fetches only the tasks of the rounds ahead.
- **Fix:** When it must move to another task and lacks its own, the keyboard begins again. It keeps which messages are held out. Fetching the old task would have
  needed a new method of `Application`.
- **Cost:** That phone loses the labels that it had learned, which are public.
- **Test:** `test_java_keyboard_begins_again_without_the_task_of_its_state` in `tests/changes/test_learner_repairs.py`.
