# Where the time goes in a silent dropout and a heal

[The rows are defined here](where-the-time-goes.md#how-each-row-is-counted). Each table is one traced run of 1,000 peers on 32 otherwise idle virtual cores; the tracer costs CPU time. Times are seconds from the last scheduled submit.
The limit has no fault in it.

## Before

`1a01f7e3`, seed 12001. Both runs passed their checks, with a valid emulator and no abort.

| `mass_dropout --set is_silent=1` | 1: cut after the votes | 2: cut half-way | 3: no fault |
| --- | --- | --- | --- |
| p99; limit, s | 17.53; 4.27 | 23.04; 4.27 | 9.34; 4.27 |
| limit: upload, hops, labels, commits, ms | 3118; 355; 787; 12 | 3118; 355; 790; 8 | 3116; 355; 787; 12 |
| CPU time to 90%; per core, s | 269.99; 8.44 | 393.18; 12.29 | 215.48; 6.73 |
| acknowledged: 50%, 90%, last, s | 6.89; 7.60; 7.80 | 9.35; 14.67; 17.92 | 7.02; 7.32; 7.40 |
| closed: 50%, 90%, last, s | 7.53; 7.75; 7.77 | 1.68; 2.19; 19.08 | 7.29; 7.37; 7.38 |
| tallied: 50%, 90%, last, s | 7.68; 12.32; 14.75 | 18.95; 19.58; 20.16 | 7.28; 7.40; 7.44 |
| proposal received: 50%, 90%, last, s | 16.21; 16.63; 17.03 | 22.06; 22.46; 23.42 | 8.69; 8.93; 9.06 |
| labels read: 50%, 90%, last, s | 17.48; 17.53; 17.53 | 22.79; 22.84; 23.43 | 9.26; 9.32; 9.34 |
| long tail, s | 0.01 | 0.59 | 0.02 |
| frame: p50, p99, ms | 131; 1919 | 123; 1870 | 102; 1152 |
| commit: p50, p99, ms | 19; 382 | 7; 1133 | 28; 482 |
| peers to 90%: computing, run queue, disk, sending, awaiting votes, the tally, the quorum, the decision, % | 1.6; 22.1; 1.1; 8.1; 17.0; 38.5; 10.6; 1.0 | 1.8; 21.3; 2.6; 10.7; 3.5; 0.0; 59.4; 0.6 | 2.6; 29.9; 7.1; 15.9; 28.3; 0.8; 13.9; 1.5 |
| paths to 90%: computing, run queue, disk, sending, propagation, timer, client, ms | 614; 5741; 45; 2527; 1437; 6184; 413 | 705; 4518; 12; 9772; 2220; 4066; 1426 | 308; 4578; 3; 2119; 610; 124; 1454 |
| slowest links among the last 10%, % | 30 | 65 | 84 |

The early closes of round 2 are those of a checkpoint.

| `partition_heal` | 1: 30% cut off, no heal | 2: halves, healed at 30.5 s | 4: halves after the votes, healed at 28.7 s |
| --- | --- | --- | --- |
| p99; limit, s | 20.80; 4.27 | 45.44; 4.27 | 33.50; 4.27 |
| limit: upload, hops, labels, commits, ms | 3118; 355; 787; 8 | 3118; 355; 786; 7 | 3119; 355; 785; 6 |
| CPU time to 90%; per core, s | 348.21; 10.88 | 841.42; 26.29 | 366.64; 11.46 |
| acknowledged: 50%, 90%, last, s | 10.05; 16.28; 17.20 | 39.00; 40.37; 41.98 | 7.31; 8.29; 8.74 |
| closed: 50%, 90%, last, s | 14.70; 17.18; 17.20 | 39.43; 41.98; 41.99 | 8.37; 8.70; 8.71 |
| tallied: 50%, 90%, last, s | 17.36; 17.80; 20.11 | 41.67; 43.48; 44.86 | 8.71; 29.98; 30.14 |
| proposal received: 50%, 90%, last, s | 19.65; 20.11; 20.66 | 44.59; 44.82; 45.02 | 31.76; 32.07; 34.38 |
| labels read: 50%, 90%, last, s | 20.76; 20.80; 20.80 | 45.33; 45.42; 45.44 | 32.29; 32.34; 35.85 |
| long tail, s | 0.01 | 0.02 | 3.50 |
| frame: p50, p99, ms | 106; 1716 | 90; 2683 | 93; 9954 |
| commit: p50, p99, ms | 8; 457 | 8; 336 | 5; 300 |
| peers to 90%: computing, run queue, disk, sending, awaiting votes, the tally, the quorum, the decision, % | 1.7; 23.4; 0.9; 7.8; 51.9; 4.4; 9.0; 0.8 | 1.9; 18.4; 0.5; 7.1; 66.5; 2.5; 2.7; 0.3 | 1.1; 11.1; 0.3; 6.5; 0.3; 0.0; 80.3; 0.4 |
| paths to 90%: computing, run queue, disk, sending, propagation, timer, client, ms | 835; 4695; 12; 3295; 1220; 2614; 7678 | 2311; 14020; 18; 3340; 2008; 1437; 21835 | 625; 1864; 24; 6387; 4082; 16727; 2383 |
| slowest links among the last 10%, % | 34 | 18 | 50 |

From the heals, the p99 is 14.9 and 4.8 s, and the worst peer sends 43 and 32 V in those rounds. Round 3 took 21.0 s. The paths' *client* time in a partition is a wait that a repeated PUT has ended.

### Why the last ones were last

The labels have almost no tail: all peers wait for the same decision. What is last is a cell or a task.

- **Without a fault, the cores are the limit.** Half of a path is the wait for a core, and the last vote is acknowledged at 7.4 s although the thinnest link needs 3.1 s.
- **After a silent cut, the peers mostly wait.** The outage is found 2.3 s after the cut, and the leaders share it at 2.8 s. Substitutes then wait twice more before they restore a slice, and each finds the dead sources by itself.
- **In round 2, a checkpoint for the returned servers began 0.3 s before the votes**, so all were dispersed twice. The last cell closed 9.6 s after the cut, for the allowance of a thin voter that was dead.
- **After the heal the cores are saturated for 9 s**, by 245,000 frames and 31,000 new connections. Of 14,000 restores, 10,400 were for slices with a live holder. The rivals were not the two sides' leaders, but backups whose delay ended after the heal.
- **The labels take 1.8 s without a fault, and up to 2.9 s with one**, since the substitute of a lost relay sends 11 to 23 copies.
