# retest11-2: a learner refused its own checkpoint

- **Found by:** a tester of the fix of ops4-4, a model, on real processes in 2 of 2 runs. That fix caused it.
- **Symptom:** After a task switch, a restarted `TrainingLoop` said that the network had never had its checkpoint's task.
- **Cause:** The new check compared digests as strings. A task also matches other digests: that without class names that are indices, and those of earlier formats.
- **Fix:** It uses `Task.has_digest`, so it now changes only the message of an error that would be raised anyway.
- **Test:** `test_new_loop_accepts_a_checkpoint_of_an_earlier_task_with_an_equivalent_digest` in `tests/learning/test_announced_task.py`.
