# learn-301: the letters of `Quenvark!92` reached other phones

- **Found by:** a model that tested inputs on real peers. Three phones of one household had typed the password twice.
- **Cause:** The rule "no word with a digit" ran after the tokenizer had cut the password at its `!`. Addresses and links were cut likewise.
- **Fix:** The rule applies to the text between two spaces, and is an allowlist: letters, emoji at the ends, and the punctuation of a sentence.
  Only such uses count, so `lol:)` does not forbid `lol`. Chinese and Japanese have no space after punctuation, so non-ASCII punctuation may follow their letters.
  One hyphen is a word, and two are taken for a passphrase.
- **Limit:** `Quenvark!` cannot be told from an exclamation.
- **Test:** `test_no_part_of_a_password_an_address_or_a_link_is_spelled` in `tests/learning/keyboard/test_spelling.py`.
