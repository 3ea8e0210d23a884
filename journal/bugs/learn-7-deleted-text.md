# learn-7: Deleted text was still voted

- **Found by:** the learners tester, a model.
- **Symptom:** Two users deleted their files. Their word was spelled in every later round, and elected.
- **Cause:** Every failed read was taken for a concurrent write, and kept the old text. Two more ways led there: an edit
  that keeps the size and the modification time was not noticed, and the models of task format 1 read their text only
  once.
- **Fix:** `TextWatcher` compares a digest of the content, and an unreadable file counts as empty. Keyboards and the
  models of format 1 both use it. A vote that is already computed stays that round's vote, since the peer may have it.
- **Cost:** A phone abstains for a round if its file ends in half a character at that moment. The text is hashed before
  each use.
- **Test:** `tests/learning/keyboard/test_text_changes.py`, and `test_model_of_format_1_stops_voting_a_deleted_text` in
  `tests/learning/test_train_command.py`.
