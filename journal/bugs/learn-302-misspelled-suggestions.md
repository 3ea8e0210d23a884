# learn-302: suggestions were misspelled or fragments, and right prefixes found nothing

- **Found by:** a model that tested Persian, Sinhala, Catalan, French, Turkish, Vietnamese and Japanese.
- **Cause:** The normalized key was also the suggestion, words were runs of listed characters, and a prefix had to match code point by code point.
- **Fix:** [learning-words.md](../decisions/learning-words.md).
- **Tests:** `tests/learning/keyboard/test_words.py`, with each keystroke of 40 words.
