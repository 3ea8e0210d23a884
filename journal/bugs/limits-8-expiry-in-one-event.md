# limits-8: the end of the retention did unbounded work in one event

- **Found by:** the reviewer of the design, a model, by reading; and the open ends of [hang-420](hang-420-erasure-stops-the-votes.md) and [hang-421](hang-421-keepers-list-all-shares.md). None was seen on real processes.
- **Causes:**
  - The event that applied a `Final` replayed the ledger and read all closed sets of every round that expired with it. A lower retention could make that 99 large rounds. One commit then deleted their blobs, and any votes without a sum.
  - The eraser of removed peers' vote ids ran a step in every check. Each removal restarted its pass at round 1, so frequent removals starved the later rounds.
  - Each read of a blob listed all names of its round.
- **Fix:**
  - `RoundExpiry` archives about 20,000 ids in a step, and truncates the tables only behind itself. It skips the ledger of a round whose ids are recorded as archived, which is the normal case. Votes go to the paced `VoteEraser`. A small round still goes with its decision.
  - The eraser of ids waits between its steps, stores its round, and finishes a pass before the next.
  - The store's index has the names of each blob.
- **Rejected:** A stored position of the expiry. The rows themselves show it, so no format changes.
- **Cost:** The rows of many large rounds outlast their retention by seconds to minutes, although no client can read them. A start looks up the rows of each expired height in memory. A removal during a pass waits for that pass and its own. After a rollback to 0.3.0, closed sets that were not yet archived on that server are deleted.
- **Not covered:** The blobs of one round are deleted in one commit. A round that is not recorded as archived is replayed in one event.
- **Tests:** `tests/simulation/test_round_expiry.py`.
