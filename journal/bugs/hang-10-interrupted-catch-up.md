# hang-10: A phone with short visits never catches up

- **Found by:** the leads tester, a model.
- **Symptom:** A phone that needs 30 s for 1,500 missed decisions, and runs for 18 s at a time, is at its old height after
  each visit. Connection resets have the same effect.
- **Cause:** A peer enters a height only with the last labels, which come with the last page. `CatchUp` kept the earlier
  pages in memory, and dropped them when it suspected its source. A page also had 128 decisions of any size.
- **Fix:** `FetchedDecisions` stores each page whose hashes and signatures are verified in the table `FETCHED_DECISION`,
  which nothing else reads. They are applied only when a source's page ends with that source's last decision, and it
  equals the fetched one. So a source always sends at least its last decision, also to a peer that has fetched more. A page
  of another chain discards the table. A page ends with the decision that reaches 64 KB. A source whose last page lacks
  the labels was asked for ever; it is now replaced like a busy one.
- **Rejected:** Appending each page to the chain: the peer would report heights that it cannot serve, and could follow
  an abandoned chain that no source confirms.
- **Cost:** A catch-up of several pages writes each decision twice, with one commit a page, and needs a round trip for each 64 KB.
- **Test:** `tests/simulation/test_interrupted_catch_up.py`.
