# Where the time goes

The main job is a round of `live_fleet` with 1,000 peers, from the last submit until the clients hold the labels.

```sh
TRACE_DIRECTORY=$PWD/traces scripts/uv run python -m benchmarks.harness.run live_fleet --peers 1000 \
    --history-directory history --tallynet benchmarks/tracing/tallynet
scripts/uv run python -m benchmarks.tracing.table traces history
```

## How each row is counted

A *machine* is a peer process with its own emulated link. All share 32 cores and one disk. Times are seconds from the last scheduled submit, and cover the peers that no fault disturbed.

- **The limit** is calculated for peers that need no CPU time and links that lose nothing. It is the sum of four parts.
  *Upload:* the latest time at which a voter's upload, of its measured size, can have left its link. *Hops:* 14 between the fastest links (fragments, receipts, two of the cell's log, its report,
  and three each for the proposal, its replies and the decision), and the slowest link's delay. *Labels:* their measured size on the slowest downlink. *Commits:* three, each as fast as the fastest tenth of that round.
  It leaves out the copies that a relay or a delegate sends in a row, so it is below the floor of 1.0 s in [the earlier calculation](latency-measurements.md).
- **CPU time per core** is a second limit, which holds only where the peers share their cores.
- **A phase** has one time for each peer that takes part in it. *Acknowledged* and *labels read* are the clients' times; *labels served* is the peer's.
- **Peers to 90%** divides every peer's time until 90% have the labels. *Computing* is the process's CPU time, and *run queue* the kernel's count of the time without a core. *Disk* is the rest of an outstanding commit, and
  *sending* the time that its recorded frames need at its uplink's rate. The rest is idle, and is named after the phase that the round is in.
- **Paths to 90%** follows the causes of each peer's labels back to the last submit, and is the mean of the first 90% of the peers. A frame's and a commit's cause is exact; within a peer it is the most recent input.
  There *sending* is all of a frame's time beyond the links' delay and the receiver's CPU time and run queue: queues, handshakes and retransmissions.

## The table

`b3af844c`, seed 9902, one traced run on an otherwise idle virtual machine with 32 cores. It passed its checks. The tracer costs CPU time: untraced runs have a median of 1.43 s from round 2 on.

| round | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| **p99; limit, s** | **5.24; 1.80** | **1.87; 0.63** | **1.89; 0.57** | **1.64; 0.54** |
| limit: upload, hops, labels, commits, ms | 952; 355; 482; 11 | 171; 355; 93; 11 | 133; 355; 67; 10 | 128; 355; 51; 10 |
| CPU time to 90%; per core, s | 65.09; 2.03 | 29.01; 0.91 | 28.54; 0.89 | 24.88; 0.78 |
| acknowledged: 50%, 90%, last, s | -14.53; -6.35; 1.89 | -15.16; -7.35; 0.88 | -14.70; -6.60; 0.86 | -14.54; -6.81; 0.80 |
| closed: 50%, 90%, last, s | 1.74; 1.84; 2.20 | 0.65; 0.84; 0.93 | 0.78; 0.82; 1.15 | 0.61; 0.76; 1.06 |
| tallied: 50%, 90%, last, s | 1.83; 1.86; 1.91 | 0.83; 0.85; 0.87 | 0.76; 0.80; 0.83 | 0.74; 0.77; 0.80 |
| proposal received: 50%, 90%, last, s | 3.38; 3.87; 5.00 | 1.24; 1.42; 1.90 | 1.17; 1.41; 1.85 | 1.00; 1.10; 1.46 |
| decision received: 50%, 90%, last, s | 3.80; 3.85; 4.08 | 1.55; 1.60; 1.68 | 1.61; 1.67; 1.78 | 1.37; 1.42; 1.71 |
| labels served: 50%, 90%, last, s | 4.56; 5.02; 5.05 | 1.56; 1.62; 1.90 | 1.63; 1.69; 1.85 | 1.38; 1.43; 2.18 |
| labels read: 50%, 90%, last, s | 5.16; 5.24; 5.25 | 1.80; 1.85; 1.90 | 1.76; 1.87; 1.90 | 1.52; 1.61; 2.19 |
| long tail, s | 0.01 | 0.05 | 0.03 | 0.58 |
| PUT vote: p50, p99, ms | 2496; 5656 | 2021; 3332 | 2045; 3263 | 2088; 3317 |
| frame: p50, p99, ms | 78; 616 | 55; 272 | 57; 276 | 55; 212 |
| commit: p50, p99, ms | 6; 44 | 11; 75 | 43; 128 | 29; 121 |
| peers to 90%: computing, run queue, disk, sending, % | 1.2; 3.1; 0.1; 2.3 | 1.6; 5.5; 0.9; 1.8 | 1.5; 11.6; 3.1; 0.9 | 1.5; 6.4; 3.5; 1.2 |
| and awaiting votes, the tally, the quorum, the decision, % | 35.4; 1.1; 32.4; 24.3 | 49.7; 2.0; 30.5; 8.0 | 44.2; 1.0; 29.1; 8.7 | 49.1; 0.0; 29.1; 9.2 |
| paths to 90%: computing, run queue, disk, sending, propagation, timer, client, ms | 242; 554; 9; 2512; 442; 544; 169 | 221; 157; 16; 495; 645; 10; 14 | 139; 484; 93; 475; 407; 5; 17 | 157; 407; 58; 280; 438; 17; 20 |
| further on the last 10%'s paths, ms | 5; 12; 0; 8; 5; 533; 0 | 4; 43; 0; 13; 21; 1; 0 | 6; 63; -1; 5; 19; 2; 0 | 6; 20; 0; 39; 58; 5; 0 |
| slowest links among the last 10%, % | 16 | 38 | 47 | 48 |

## Why the last ones were last

- **A slower link.** The thin links are 20% of the fleet, and 38 to 48% of the last tenth. Their delay and transfers add 0.02 to 0.10 s.
- **Waiting for a core** adds 0.02 to 0.06 s. No peer in the tail had more work: its path has 4 to 6 ms more CPU time.
- **The very last** of rounds 2 and 4 had thin links. One waited 0.31 s longer for a `Decided` of 47 bytes, which fits a lost packet. The other's longest step was a timer of 0.33 s.
- **The clients.** One thread of the harness reads all 1,000 responses of 200 KB. That puts 0.18 to 0.23 s between *served* and *read* at the 90%, and hides most of the peers' tail.
- **Round 1** is decided just as the clients' long polls of 30 s expire. Each client then reads the status and polls again, so the labels are read 1.4 s after the decision has arrived. The path counts that as a timer.

## What it says

Peers are idle for 82 to 90% of a steady round, and the tail is short. A path's 1.4 to 1.6 s are about a third propagation, a quarter sending, and a third CPU time or the wait for a core.
Timers take 1%. So the coordination leaves little to gain, short of fewer hops, and what remains is to give each peer less to do. [What followed](after-the-table.md) has the changes, and what stands in the way.

## The table after the changes

`aa88ffb4`, seed 9940, one traced run on another idle machine of the same size. It passed its checks; round 4 took 1.44 s. The machines differ, so the two tables do not measure the changes' gain.

| round | 1 | 2 | 3 |
| --- | --- | --- | --- |
| **p99; limit, s** | **4.22; 1.92** | **1.48; 0.64** | **1.49; 0.56** |
| limit: upload, hops, labels, commits, ms | 1078; 355; 481; 7 | 181; 355; 93; 7 | 138; 355; 64; 7 |
| CPU time to 90%; per core, s | 44.17; 1.38 | 23.31; 0.73 | 26.32; 0.82 |
| acknowledged: 50%, 90%, last, s | -14.15; -5.94; 1.68 | -14.94; -6.20; 0.64 | -14.25; -5.32; 0.81 |
| closed: 50%, 90%, last, s | 1.34; 1.64; 1.95 | 0.58; 0.61; 0.75 | 0.54; 0.82; 0.95 |
| tallied: 50%, 90%, last, s | 1.62; 1.64; 1.71 | 0.58; 0.60; 0.61 | 0.64; 0.66; 0.69 |
| proposal received: 50%, 90%, last, s | 3.20; 3.53; 4.58 | 0.96; 1.12; 1.37 | 1.02; 1.14; 1.54 |
| decision received: 50%, 90%, last, s | 3.51; 3.56; 3.67 | 1.25; 1.30; 1.46 | 1.32; 1.36; 1.42 |
| labels served: 50%, 90%, last, s | 3.52; 3.61; 4.67 | 1.26; 1.31; 1.70 | 1.32; 1.36; 1.54 |
| labels read: 50%, 90%, last, s | 4.18; 4.21; 4.69 | 1.42; 1.46; 1.70 | 1.40; 1.47; 1.54 |
| long tail, s | 0.48 | 0.24 | 0.07 |
| PUT vote: p50, p99, ms | 2434; 4640 | 1962; 3070 | 2102; 4208 |
| frame: p50, p99, ms | 78; 651 | 55; 267 | 56; 220 |
| commit: p50, p99, ms | 3; 17 | 5; 56 | 5; 52 |
| peers to 90%: computing, run queue, disk, sending, % | 1.1; 1.2; 0.1; 3.3 | 1.7; 4.4; 0.3; 2.3 | 1.8; 4.7; 0.3; 1.9 |
| and awaiting votes, the tally, the quorum, the decision, % | 44.4; 0.7; 45.1; 4.2 | 44.6; 0.2; 37.2; 9.3 | 52.0; 0.0; 30.8; 8.4 |
| paths to 90%: computing, run queue, disk, sending, propagation, timer, client, ms | 188; 86; 2; 2548; 560; 127; 13 | 155; 85; 18; 376; 565; 44; 13 | 99; 174; 2; 470; 499; 63; 11 |
| further on the last 10%'s paths, ms | 11; 46; 0; 112; 21; 1; 0 | 2; 8; 0; 19; 45; 1; 0 | 1; 4; 0; 9; 43; 0; 0 |
| slowest links among the last 10%, % | 35 | 84 | 83 |

The rounds take 2.2 to 2.7 times their limit. With less waiting for cores, the last peers of a steady round are now mostly those on thin links, and the links take about 70% of a path.
[What stands in the way](after-the-table.md#what-stands-in-the-way) is unchanged.
