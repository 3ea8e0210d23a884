# Keeping folds and repairs out of the round's way

## Problem

- On uplinks of 64 kbit/s, a fold delayed a wiped server's catch-up by over 90 s ([hang-222](../bugs/hang-222-fold-delays-the-catch-up.md)).
- At 256 kbit/s, the folds of 14 rounds shared the links, and none ended for minutes ([check](independent-check-of-the-ledger.md#sums-on-thin-links)).
- In a trace of 1,000 real peers, shares and fetches of manifests began 1 s after a decision, while a third of the peers still waited for its labels.

## One window

A share was one message of up to 256 KB, which is 32 s of such a link, and every other message queued behind it. A pause after each share lowered the mean load, but not that queue.

Now a share travels in chunks, each after the answer to the previous one, and a writer keeps at most **0.25 s of its registered rate** unanswered, for all of its blobs together.
That bounds the delay of any other message without a timer, and the link is otherwise used in full. The pauses of the writer are deleted.

| how the window follows the link | verdict |
| --- | --- |
| Grow and shrink it so that an answer takes 0.5 s | On a satellite link the round trip alone takes that long, so the window would collapse. |
| Subtract each keeper's lowest round trip, as LEDBAT does | A writer exchanges one message with most keepers, so it has no such minimum. |
| **The registered rate, divided by 1 + the delay in seconds that the transport has measured** | The uplink meter corrects the rate. Until then, a slow transfer shrinks the window. |

The rebuild of votes for a decided height has the same window (`rebuild_window.py`), and asks no spare holder if a fragment is the whole vote. Before, a wiped holder asked five holders for every vote at once.
My first version paced only a `Final`'s own height. The trace showed that the traffic came from an earlier batch of that round; with that paced too, the round of that test ended after 331 s instead of 486 s (simulated).

## The oldest round first

The proposer ran two folds, the newest first, and replaced each after 60 s. On thin links neither ended in that time. Now each writer sends the blobs of the oldest round first, and the proposer never drops that round.

- Rounds that have just ended are demanded at once too. Their executors then encode the tallies that they still have in memory, and need no recount later.
- One more old round takes turns with the others, so a blocked fold blocks no other.

## When work yields

`transfer_gate.py` knows three phases. *Closing* lasts from the last 15% of a cell's votes until 2 s after the decision, or until the next round's votes arrive.
*Voting* is the first 5 s of a round, and whenever this peer sends a vote. Shares and repairs wait in both; encoding, rebuilds and the manifest only while closing.

Yielding must end, or rounds without a pause would keep their votes. Each bound has a test in `test_background_work.py`:

| bound | why the others are not enough |
| --- | --- |
| 30 s of one phase in a row | A cell can be closed for minutes while the round waits for other cells. |
| A round has no sum 60 s after the next one has ended | The gaps between phases can be shorter than a fold, whose receipts count only within one height. |
| 12 rounds have no sum | With rounds of 0.5 s, 30 s of waiting left 60 tallies in memory, and each height asked for all of them again. |

Wrong guesses:

- I first timed a phase by the calls of the work that waits. The proposer changes every 16 heights, so with short rounds no proposer ever waited for 30 s. A decision now counts as a call.
- With the 2 s after a decision always closing, rounds of under 2 s had no voting phase at all.
- The proposer's own queries for a new height overtook the decision, so keepers answered for the old height, and the repeat came after 4 s. Old rounds then never ended between short rounds. A keeper now keeps such a query until it has the decision.
- The driver reported its work at the decision, and only waited afterwards. That alone made the proposer poll the fleet during the labels' delivery.
