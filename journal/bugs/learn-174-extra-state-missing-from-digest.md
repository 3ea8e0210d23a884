# learn-174: modules with different extra state had one architecture

- **Found by:** the tester of the clients, a model, by reading.
- **Symptom:** Two modules whose `get_extra_state` returned different tensors gave equal task digests, so their learners would merge without a warning.
- **Cause:** The structure digest covers only parameters and buffers.
- **Fix:** `Architecture.extra_state_digest`. It is omitted for other modules, whose digests do not change. `Task.has_digest` also accepts the digest without it,
  so existing networks and their checkpoints keep theirs, and do not gain the check between peers' tasks.
- **Not changed:** `column_names` is not in the task's digest either. Reordered columns do change the digest, through their values; only other names for equal values do not.
  Peers with an array and with a DataFrame of the same probes share networks of 0.2.0, and must keep doing so. The manual now says that the names are local.
- **Test:** `test_extra_state_is_part_of_the_architecture_and_earlier_digests_match` in `tests/learning/test_frozen_state.py`.
