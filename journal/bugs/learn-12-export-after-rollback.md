# learn-12: An export had the merge of a round that was rolled back

- **Found by:** the learners tester, a model.
- **Symptom:** After a rollback to round 1, the exported embedding differed from that of round 1.
- **Cause:** The keyboard had one copy of the merged rows, the newest, and the export started from it. A phone that kept
  an earlier model was affected too.
- **Fix:** Each model stores the merges that it was trained from. Of a checkpoint of format 1, only a model of the
  newest labels gets the stored merges; an earlier one is exported without any.
- **Cost:** With a bridge, a checkpoint has up to two more copies of the embedding.
- **Test:** `test_export_after_a_rollback_has_only_the_merges_of_that_model` in
  `tests/learning/keyboard/test_networks.py`.
