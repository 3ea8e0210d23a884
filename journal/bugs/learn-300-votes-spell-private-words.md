# learn-300: every server could read a word that one user had typed twice

- **Found by:** a pilot evaluation by a model. It decoded "tangerinewalrus" from a copy of one server's database, in 22 lines.
- **Cause:** A vote had whole words, masked only by a fingerprint that the vote also had. The mask protected the labels, not the vote. Spreading a word over the
  slices did nothing with five servers, where a vote has one slice.
- **Fix:** [A trie of public prefixes](../decisions/learning-spelling.md). Phones abstain on the spelling probes of format 2. A task whose labels need one vote has no
  spelling probes, and a network with a lower minimum than its task is refused.
- **Still revealed:** A word that differs only in its last symbol from words of the same length on two other phones.
- **Tests:** The first two in `tests/learning/keyboard/test_spelling.py`, and `tests/formats/test_stored_keyboards.py`.
