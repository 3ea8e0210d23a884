# erasure-2: a voter on a thin downlink gets the labels twice

- **Found by:** the tester of the core who checked a record of requests, a model, as a lead on real processes.
- **Symptom:** With a downlink of 48 kbit/s, full-size labels took about 29 s instead of 14 s, round after round. That is almost the straggler timeout, and the tester saw missed rounds. The fixer's runs had the copies, and no missed round.
- **Causes**, from a trace of the voter's messages:
  1. The `Decided` of the standby parent overtook the start of the proposal by under a second. The voter took its parent for lost, and fetched a `HistoryPage` with the labels.
  2. That page finished the height while the parent's chunks still queued. The next proposal waited behind those, so the first cause recurred in every round.
  3. After a `Decided`, one chunk that was 0.1 s late made the voter ask a second server for all remaining ones.
  4. The voter repeated its `HistoryRequest` while the page arrived. The transport drops that answer only if the source has not decided anything since.
- **Fix:** A peer measures each `Final`'s transfer, as the median interval of its chunks times their number. If that reaches the ping timeout, 4 s, it waits 4 s longer for the next proposal and for each chunk. A chunk of a past height restarts that wait. A `HistoryRequest` is not repeated while a long frame of its source arrives.
- **Options not taken:** The whole duration of the transfer also contains the stalls of lost relays, and would slow the round after each dropout. The transport's delays decay within two minutes, and rounds can be hours apart.
- **Measured** on real processes, with 8 servers and that voter: 12 of 26 transfers had a second copy before the fix, and 0 of 24 after it.
- **Cost:** If such a peer's parent is lost, its labels come up to 4 s later. Faster peers, and all peers after a `Final` with small labels, wait as before.
- **Still possible:** A process has no measurement before its first large labels, so those can arrive twice. A `LabelsRequest` is still repeated while its answer arrives, and relies on the transport to drop equal copies.
- **Test:** `tests/simulation/test_thin_downlinks.py`. The simulated downlink is one queue, in which nothing overtakes, so the tests stall the parent's connection.
