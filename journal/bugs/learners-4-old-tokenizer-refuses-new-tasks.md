# learners-4: a keyboard on a task of 0.2.0 refuses every new task

- **Found by:** the tester of task changes and learners, a model, who followed the changelog's upgrade step.
- **Symptom:** No voter became ready, and each logged that the task had another tokenizer.
- **Cause:** `Keyboard.decode_task` required the tokenizer of its present task. That is right for an application's own, but not for one that the library had
  selected for an old file.
- **Fix:** With one of the stored tokenizers, the keyboard decodes a file as the commands do.
- **Cost:** None.
- **Test:** `test_keyboard_with_the_tokenizer_of_an_earlier_release_accepts_a_new_task` in `tests/learning/keyboard/test_task_checks.py`.
