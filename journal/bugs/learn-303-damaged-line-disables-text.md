# learn-303: half a character disabled the whole private text

- **Found by:** a model that interrupted an append inside an emoji.
- **Cause:** One decoding error refused the file, and a running learner then abstained for ever.
- **Fix:** A line with invalid bytes or NUL is logged with its number and read as empty, which keeps the rows of `--contexts` aligned. Skipping every such line would
  silently drop the accented half of a Latin-1 file, so a file is still refused if most lines are damaged, or more than 10 and a tenth.
- **Tests:** `test_damaged_message_is_skipped_and_reported_by_its_line` in `tests/learning/keyboard/test_text_changes.py`, and `test_unusable_text_is_refused`.
