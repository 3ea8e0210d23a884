# hang-140: a phone's report kept a cell open whose servers the proposer did not reach

- **Found by:** the simulator, seed 1503344; a developer, a model, traced it. It was not shown on real processes.
- **Symptom:** A connected quorum had voted, and the status said "cells that are still closing: 1" for as long as the link faults lasted.
- **Cause:** The proposer or a forwarder that suspects all servers of a cell sends its `CloseRequest` to the next candidate, an outbound-only
  voter. Holders refuse the ballots of such a leader, so it can only report that the cell is blocked. It did so only if it
  suspected the holders itself. One that reached them reported an open cell, so there was no cause for an abort.
- **Fix:** The receiver of an outbound-only peer's report takes the cell as blocked, and its servers as unreachable, if it suspects all of them.
  A cell without a reachable voter was already handled so. No message changes. The seed runs as before up to that report, and then needs one abort.
- **Rejected:** Letting each outbound-only leader report a blocked cell. A voter is its own last backup, so a slow upload could have caused an abort.
- **Test:** `test_cell_is_aborted_if_only_its_outbound_only_voter_reaches_its_servers` in `tests/simulation/test_unreachable_holders.py`.
