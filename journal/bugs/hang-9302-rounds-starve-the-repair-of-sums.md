# hang-9302: rounds without a pause starve the repair of sums

- **Found by:** `benchmarks/fault_check`, `phones_full_size` seed 9302 on `d1939b69` (`step_timed_out`). The removal of one of 8 servers turned 112 coded blobs into whole copies. Five servers had them within 45 s.
  The proposer had none of them after 140 s and the cell leader none after 200 s, so the removal waited. Rounds of 10 s followed each other without a fault.
- **Cause:** `TransferGate` bounds only an uninterrupted wait, to 30 s. The simulator shows two things that restart it:
  1. An idle moment between two phases. It lasts a few tenths of a second, in which little arrives.
  2. The repair's own pause after a transfer. If it exceeds 2 s, the gate takes it for an idle gap, so the next transfer waits for another 30 s.

  The gate's other bounds count rounds without a sum, so they help only the folds.
- **Fix:** `RepairGate` keeps a balance while `SumRepair` has work: the time for which the gate was closed, minus the time for which it was open. From 30 s on, the repair yields only to a closing round, and from 60 s on to none.

  | simulated, 50,000 probes, one seed | before | now |
  | --- | --- | --- |
  | Rounds until one of 8 servers is removed, with 5.7 s of voting | 20 | 10 |
  | Rounds until a wiped keeper has 8 sums, with an idle moment in each round | 15 | 8 |

- **Rejected, without a run:** A bound on the repair's age would let any long repair delay rounds that have long pauses. A balance inside `TransferGate` would also change when folds run, and thereby ordinary rounds.
- **Cost:** Where rounds occupy the link for more than half of the time, a long repair now overlaps them, within its window of 0.25 s and its pauses. That delay was not measured. A repair that has waited for under 30 s yields to the same phases as before.
- **Wrong guess:** The checker's first report had those two servers fetch nothing at all. They were a wiped one and a new one, and had to fetch rounds 1 to 9 first, which had expired from their disks by the end of the run.
  That is an inference. A run without faults, which logged the gate's phases, repeated the timeout: the gate was open for about 2 s of each round, and a new server took 10 to 20 s for each tally of 128 blobs.
- **Reruns:** Seed 9302 passed once with the fix, with one removal, on a copy with logging and a fixed choice of the removed server. A seed does not replay the timing, so that is weak evidence. A variant with 70,000 classes that only replaces a server passed once too.
- **On real processes:** On `65fd82eb`, seed 9302 passes. So does a seed of a directed fleet with tallies of 70,000 classes and two removals, which had timed out in three of its four runs before. Each ran once, and a seed does not replay the timing.
- **Not changed:** Downloads of task files still have only the bound of 30 s in a row.
- **Tests:** `test_removal_that_converts_fragments_ends_between_rounds_without_a_pause` and `test_repair_ends_between_rounds_with_short_idle_phases` in `tests/simulation/test_background_work.py`, and `tests/protocol/test_repair_gate.py`.
