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

### Fast links

The window ended at 250 KB, the rate of the fastest measurable link, so a large fold moved that much for each commit of its keepers. A stated rate now raises it to 2 MB at most. At most 64 chunks are unanswered, since each share
costs its keeper an fsync, and at most 128 votes are being rebuilt. No run has compared the two windows.

I first blamed a delay of 3.75 s on a window of 31 MB, which never existed, and allowed two chunks for each keeper. That saved no time, and a writer then encoded all of its blobs in one check.

## One peer downloaded 11 to 19 MB

[Real runs](after-the-stalls.md) at 1,000 peers had shown that in a few rounds, with up to 16 s of CPU time. I could not repeat those runs, so I simulated the earlier code with 400 peers and 22% dropouts (seed 2), and counted
each peer's `FragmentsReply` bytes by height and by cause. The worst peer downloaded 2.9 MB in one round, and five others 1.4 to 2.4 MB. All of it was for a round that was already final:

1. Vote repair, and a fold's substitute for a slice, asked other holders to rebuild hundreds of votes.
2. Each of those rebuilt up to 400 KB of votes at once. That filled its own downlink, so every source looked late.
3. A late source is replaced by a further one, so in the end nearly all holders answered. With fourfold parity, 30 votes took 90 KB each.

The real peaks would be 120 to 210 such votes. That fits, but it is an inference. My first guess, keepers that rebuild whole blobs, was a real but smaller cost.

Vote repair is [deleted](votes-are-folded.md). For a final round, a peer now rebuilds at most 32 KB of votes at a time, and a source is late only after 4 s. In `test_rebuild_for_a_fold_fetches_each_vote_about_once`, a vote took about 2.4 times
its size before, and 1.3 times now. The open round still hedges, and can still amplify in this way.

## The oldest round first

The proposer ran two folds, the newest first, and replaced each after 60 s. On thin links neither ended in that time. Now each writer sends the blobs of the oldest round first, and the proposer never drops that round.

- Rounds that have just ended are demanded at once too. Their executors then encode the tallies that they still have in memory, and need no recount later.
- One more old round takes turns with the others, so a blocked fold blocks no other.

## A lost executor

A fold does not replace a slice's holder at once, since the substitute rebuilds every vote. It used to wait for *any* executor, for 60 s within a height and 5 minutes in all. Between frequent rounds, one device that was gone for good
therefore held a round's votes for 5 minutes, although the second MERGE executor had the same tally in memory. The fold now asks that standby as soon as the first one is suspected. The standby still fetches no vote until 60 s after the round.

The first version of that rebuilt every vote anyway: a new COUNT job set its own demand, which the request then took for a client's read.

## When work yields

`transfer_gate.py` knows three phases. *Closing* lasts from the last 15% of a cell's votes until 2 s after the decision, or until the next round's votes arrive.
*Voting* is the first 5 s of a round, and whenever this peer sends a vote. Shares and repairs wait in both; encoding, rebuilds and the manifest only while closing.

Yielding must end, or rounds without a pause would keep their votes. Each bound has a test in `test_background_work.py`:

| bound | why the others are not enough |
| --- | --- |
| 30 s of one phase in a row | A cell can be closed for minutes while the round waits for other cells. |
| A round has no sum 60 s after the next one has ended | The gaps between phases can be shorter than a fold, whose receipts count only within one height. |
| 12 rounds have no sum | With rounds of 0.5 s, 30 s of waiting left 60 tallies in memory, and each height asked for all of them again. |
| A repair has waited 30 s longer than it could run (60 s for closing) | An idle moment, or the repair's own pause, restarts the first bound ([hang-9302](../bugs/hang-9302-rounds-starve-the-repair-of-sums.md)). |

Wrong guesses:

- I first timed a phase by the calls of the work that waits. The proposer changes every 16 heights, so with short rounds no proposer ever waited for 30 s. A decision now counts as a call.
- With the 2 s after a decision always closing, rounds of under 2 s had no voting phase at all.
- The proposer's own queries for a new height overtook the decision, so keepers answered for the old height, and the repeat came after 4 s. Old rounds then never ended between short rounds. A keeper now keeps such a query until it has the decision.
- The driver reported its work at the decision, and only waited afterwards. That alone made the proposer poll the fleet during the labels' delivery.

## Result

| simulated | before | now |
| --- | --- | --- |
| 7 servers at 256 kbit/s without a stated rate, 14 rounds of 10,000 probes | not all sums after 600 s | all, in order; then 14 concurrent reads without two servers |
| longest queue behind a share or a reply, at 64 kbit/s | 8.6 s | under 1 s |

On 300 real peers, a trace of `live_fleet` (seed 11, 5 rounds) has no blob message between the last submit and the last labels. In `keyboard`, whose rounds followed each other after 3 s, the end of the previous fold
still arrived in the first second of two rounds of nine (438 and 134 KB in all), and never after the cell had closed.

## Not done

- A recount after a restart keeps its share of the CPU (a third, in steps of about 10 ms) while a round closes. Client reads use the same work, and would wait too.
- The partial tallies of a recount travel in pages of up to 262,144 entries, not in windows.
- A keeper answers whenever it is asked. Only the writer's or the requester's phase pauses a transfer, and cells close at slightly different times.
