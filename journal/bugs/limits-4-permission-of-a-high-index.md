# limits-4: a permission for an index of 10,000,000 or more was refused

- **Found by:** the tester of the limits, a model, on real processes; also the reviewer of the design.
- **Symptom:** The output of `round permit` for such a phone got `permission_required`.
- **Cause:** The pattern of a permission's text allowed seven digits for the reader. Indices have had eight since their limit became 2²⁴.
- **Fix:** It allows eight, and the value is compared with `MAX_PEER_INDEX`.
- **Cost:** None.
- **Tests:** `test_permission_can_name_every_index`.
