# learn-14: A model was judged on text that it had learned

- **Found by:** the learners tester, a model.
- **Symptom:** When a text passed 1,000 tokens, the previous model had a perplexity of 143 against 672, with no label.
- **Cause:** A short text was all training text, and its end was held out later. Deleting the newest messages has the
  same effect. The offsets of the tables were also fitted to the words on which they were judged.
- **Fix:** The training text of a short text ends at token 900, so a growing text never holds out what was learned or
  voted. A model stores a digest of its training text, and is trained again for an assessment unless that text is a
  prefix of the present one. Each half of the held-out text is scored with offsets from the other.
- **Cost:** Up to 99 tokens wait until the text has grown. An assessment fits three times. Labels cannot be unlearned:
  after a deletion, they may include the phone's own votes on text that is now held out.
- **Test:** `test_model_is_not_judged_on_text_that_it_has_learned` and the one after it in
  `tests/learning/keyboard/test_model_selection.py`; `test_growing_text_never_holds_out_a_token_that_was_learned` in
  `test_tokens.py`.
