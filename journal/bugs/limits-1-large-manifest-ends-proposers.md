# limits-1: a large tally ended each proposer in turn

- **Found by:** the tester of limits, a model, with 633 random votes of 1,000,000 probes; and by the review of the design.
- **Symptom:** Once all blobs were stored, the proposer exited at an assertion, then its successor, and again after each restart.
- **Cause:** A manifest grows with the tally, and was stored as a blob of at most 256 KiB. That is about 600 million entries.
- **Fix:** Shares already travel in chunks, and only a message's validation knew the limit. From cluster version 8 on, a manifest can have 32 MiB, or about 70 billion entries. Above the limit of its version the fold waits,
  counts the mark `manifest_too_large`, and the round keeps its votes, from which the tally is still read.
- **Rejected:** A root blob that lists the blobs of the manifest. Reads, repair, authorization and the deletion of superseded blobs would each get a second level, for tallies of over 200 GB, whose list of parts no frame could carry to the proposer.
- **The same mistake elsewhere:** The other assertions of the source check a state or a type, and no size.
- **Test:** `tests/simulation/test_large_manifests.py`.
