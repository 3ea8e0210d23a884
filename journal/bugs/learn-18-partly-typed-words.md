# learn-18: `--prefix` missed Korean keystrokes and a capital sigma

- **Found by:** the learners tester, a model.
- **Symptom:** No prefix of a Korean word completed unless it ended at a syllable.
- **Cause:** Prefixes were normalized like whole words, and compared by code points.
- **Fix:** Words and prefixes are compared by a key, in which Hangul is its sequence of letters, both sigmas are one,
  and emoji have no selector. NFD alone fails where a final consonant moves to the next syllable, and would make accents
  optional. Stored tasks get it too, since no vote depends on it.
- **Cost:** A key per word of the vocabulary, for each call with a prefix.
- **Test:** `test_each_keystroke_of_a_word_completes_to_it` in `tests/learning/test_text_commands.py`.
