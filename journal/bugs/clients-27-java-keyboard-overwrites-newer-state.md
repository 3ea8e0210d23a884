# clients-27: a long-lived Java keyboard overwrites what another has learned

- **Found by:** the second tester of the clients, a model.
- **Symptom:** One process kept its `KeyboardApplication`, and another visited the same directory in between. The labels of that visit were gone, and never came
  again.
- **Cause:** The object cached its keyboard, and wrote it over the newer file.
- **Fix:** The cache is removed. Each call reads the stored state.
- **Cost:** One more decoding of the state for each round of a backlog, and for the vote. Each of them already wrote it.
- **Test:** `test_long_lived_application_keeps_what_another_one_has_learned` in `tests/clients/test_java_keyboard.py`.
