# Streaming the counts during the voting

## The problem

At 1,000 peers, 0.3 to 1.3 s passed between the last `Close` and the proposal. The simulator's critical
path showed one count of about 70 KB on its way to a MERGE task, in 0.2 to 0.7 s. Nearly all of its
votes had been admitted many seconds earlier.

## The design

Once 85% of a cell's votes have arrived, and it has been admitting them for 3 s, a slice's holder and
its standby send the count of the admitted votes to the MERGE executor. After the close they send the
rest, 3 to 5 KB. Each increment names the checksum of the votes before it and after it. The consumer
adds them in an `Accumulator`, and uses the sum only after the last one, whose checksum is the closed
set's. If one is missing, it requests the whole count at once.

- **Only admitted votes are streamed**, so a vote that is never admitted voids nothing. If a later
  ballot drops a streamed vote, the holder sends its whole count.
- **No single vote is shown.** Holders cut the log at the same multiples of four admissions, and hold
  back at least four. Cuts at each holder's own times would let a consumer subtract the counts of a
  holder and its standby, and get one vote. A dropped log entry, or a cell with under four votes, can
  still show fewer.
- **Nothing is speculative.** Labels from before the close would save two more hops. But two versions
  of them can differ by the one vote that arrives last.

## Results

Simulated: `simulate-fleet --peers 1000 --machines 1 32 1`, with the CPU times of a loaded machine,
and one run for each cell. Seconds from the last `Close` to the proposal:

| workload | whole counts | only the holder streams | its standby too |
| --- | --- | --- | --- |
| `live_fleet_control`, rounds 2 to 4 | 0.55, 0.34, 0.46 | 0.13, 0.27, 0.34 | |
| `live_fleet`, rounds 1 and 2, an earlier build | 0.53, 1.05 | 0.26, 0.83 | |
| `live_fleet`, rounds 1 and 2, seed 0 | 0.52, 0.53 | | 0.14, 0.21 |
| `live_fleet`, rounds 1 and 2, seed 1 | 0.31, 0.34 | | 0.35, 0.18 |
| tally traffic of the mean peer, KB | 6.5 | 8 to 10 | 17 to 18 |

In round 2, the p99 of the labels fell from 2.66 to 2.40 s, and from 2.51 to 2.20 s. The mean upload
rose by 0.11 V. It has not been timed on real processes.

## What failed

- The first build gained nothing, and doubled the bytes. It ended a stream above 200 KB of slices in
  all. With 60% of the peers behind NAT a cell has 250 voters and 24 slices, so most streams passed
  that limit just before the close. The limit now applies to one increment.
- With only the holder streaming, a late dropout put its standby's whole count on the critical path,
  after the wait for the holder to be overdue. A standby that streams needs neither.

## Next

- The substitute of a MERGE executor that is lost in the last second still gets whole counts.
  Streaming to it in advance would double the bytes again.
- A standby could send only its last increment, on top of the holder's, since their cuts coincide.
  That would save about 7 KB a peer.
