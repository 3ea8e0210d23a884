# design-6: each inquiry reloaded every unsummed height on every server

- **Found by:** the reviewer of the design, a model, in the simulator.
- **Symptom:** With 18 batches, each inquiry rebuilt 18 epochs on every server, and could displace the counts that a sum needs. One phone may ask once a second.
- **Cause:** It opened the vote store of each height, of which a peer keeps three.
- **Fix:** `HeightStates.has_vote` keeps only the keys of such a height's fragments, until a sum covers it. A gateway has at most 256 inquiries in progress, and a new one no longer scans the others.
- **Cost:** After an inquiry, a server holds one key for each vote that is in no sum yet.
- **Tests:** `test_inquiry_builds_no_epoch_of_an_unsummed_height` and `test_inquiries_in_progress_are_bounded`.
