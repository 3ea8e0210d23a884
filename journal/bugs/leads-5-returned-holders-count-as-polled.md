# leads-5: an abort gave up a vote because its holders had returned

- **Found by:** the tester of suspected losses, a model, on real processes with slow fsyncs.
- **Symptom:** An abort was confirmed while a recovered vote's holders were paused. Its ballot failed, the holders returned, and the next ballot's abort abandoned the vote.
- **Cause:** The abort combined the loss reports of its confirmation with a later poll. Holders that are silent towards an executor and answer the poll look like a lasting partial link.
- **Fix:** `LossVerdict` keeps the poll of the confirmation with the reports. The later poll still decides which cells can be counted.
- **Test:** `test_vote_is_not_abandoned_because_its_holder_returns_before_the_abort` in `tests/protocol/test_releases.py`.
- **Script:** It prints OK when it reaches its check. In two of three runs it ended in its set-up, since no second abort came. That was [hang-9305](hang-9305-holder-stops-just-after-its-start.md).
