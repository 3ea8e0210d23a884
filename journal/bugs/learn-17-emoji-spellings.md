# learn-17: One emoji was several words, and some vanished

- **Found by:** the learners tester, a model.
- **Symptom:** Hearts with and without U+FE0F split their votes, and U+203C became punctuation.
- **Cause:** NFKC ran before emoji were matched, and variation selectors were kept as typed.
- **Fix:** New tasks have the tokenizer `words and emoji`. It finds emoji first, and gives each its fully qualified
  form, which renders as an emoji; dropping the selectors would not. A stored task names `words`, and keeps that rule.
- **Cost:** Earlier releases refuse a new task, by its tokenizer's name.
- **Test:** The last two tests of `tests/learning/keyboard/test_tokens.py`.
