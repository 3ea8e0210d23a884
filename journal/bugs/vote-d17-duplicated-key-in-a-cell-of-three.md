# vote-d17: two processes with one key dropped a vote in a cell of three

- **Found by:** the manual, which admitted it since [disk-5](disk-5-one-key-in-two-processes.md). The default settings have such a cell with three servers and eight outbound-only peers.
- **Symptom:** In the simulator, one process and a second holder admitted a vote. The other process and the third holder closed the cell without it, and no abort was recorded.
- **Cause:** Two quorums of such a cell can share one key. Decisions named incarnations only among up to 10 acceptors, so both processes counted as fresh.
- **Fix:** In cluster version 8, a holder of a cell of three is fresh only if the last decision names its incarnation. Decisions name those of the servers if there are at most 10, if `holders_per_cell` is at most 4, or if the cells have three holders.
- **Rejected:** Cells of at least four holders, which three servers cannot form; and a quorum of all three, which makes each failure an abort.
- **Cost:** About 11 bytes for each server in each such decision. If an outage leaves three of over 10 servers, their first height needs all three.
- **Tests:** `tests/simulation/test_duplicated_holder.py`. The simulator has one process for each key, so the second one is given the proof of an earlier start. It was not run on real processes.
