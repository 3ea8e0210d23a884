# limits-9: the tally timeout aborted a tally that was advancing

- **Found by:** the tester of limits, a model, as the last cause of [limits-2](limits-2-lost-server-stalls-a-large-round.md). [hang-5](hang-5-tally-part-exceeds-frame.md) had left it open.
- **Symptom:** A slow count or transfer was aborted 300 s after the close, and began again with twice the limit.
- **Cause:** The proposer saw only the finished tally.
- **Fix:** A server whose cell has closed reports `TallyProgress` along the tree of reports, at most every 75 s, when it has counted, restored a slice, received a page or finished a task. Each report restarts the timeout. It is sent from cluster version 8 on, and never in a tally that takes under 75 s.
- **Wrong first try:** Every step of the work queue counted. A sender that repeats a lost page then looked like progress, which the test of the doubling showed.
- **Cost:** Work that is repeated without end, such as the count of a slice that is corrupt each time, is aborted after 12 timeouts instead of one.
- **Not covered:** A server that does not hold its cell's closed set reports nothing. The doubling remains for that.
- **Test:** `test_advancing_tally_is_aborted_only_after_twelve_timeouts`.
