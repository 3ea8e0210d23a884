# phones-9: `learn visit` fetched old rounds before it confirmed

- **Found by:** a reviewer, a model, by reading. A developer, a model, reproduced the order of the requests with the mock gateways.
- **Symptom:** A learner whose archive lacked rounds, or their tasks, fetched those first. A long gap or a lost task file delayed the confirmation for which the round waited.
- **Fix:** A registered phone confirms first. Every visit that completes still fetches those rounds, since the learner takes a missing one for a round without labels. For that reason the step was not moved to the end, which a visit that enrolls does not reach.
- **Not changed:** A phone reaches the decided result through the final ones that it has not held, each with its task. `--backlog` limits those.
- **Test:** `test_learner_confirms_before_it_fetches_old_rounds` in `tests/clients/test_label_archive.py`.
