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

## After

`caf472da`, on the same machine and seed. Both runs passed their checks, with a valid emulator and no abort. One or two processes of the lowest priority ran beside them, and for the heal's first minute a small idle network.
The harness's clients now have the highest priority, which the runs above lacked.

| `mass_dropout --set is_silent=1` | 1: cut after the votes | 2: cut half-way | 3: no fault |
| --- | --- | --- | --- |
| p99; limit, s | 10.67; 4.28 | 11.93; 4.28 | 7.18; 4.28 |
| limit: upload, hops, labels, commits, ms | 3131; 355; 788; 8 | 3132; 355; 789; 8 | 3128; 355; 787; 7 |
| CPU time to 90%; per core, s | 167.25; 5.23 | 213.28; 6.66 | 136.36; 4.26 |
| acknowledged: 50%, 90%, last, s | 4.37; 4.84; 4.94 | 4.27; 7.19; 8.09 | 4.62; 5.15; 5.34 |
| closed: 50%, 90%, last, s | 4.71; 4.88; 4.91 | 9.78; 9.95; 9.97 | 5.25; 5.30; 5.36 |
| tallied: 50%, 90%, last, s | 6.67; 8.80; 9.56 | 9.83; 10.03; 10.28 | 5.33; 5.38; 5.48 |
| proposal received: 50%, 90%, last, s | 9.99; 10.24; 10.78 | 11.32; 11.51; 11.79 | 6.68; 6.86; 7.05 |
| labels read: 50%, 90%, last, s | 10.63; 10.67; 10.78 | 11.82; 11.89; 11.93 | 7.12; 7.18; 7.19 |
| long tail, s | 0.11 | 0.03 | 0.01 |
| frame: p50, p99, ms | 63; 1337 | 66; 1139 | 62; 1770 |
| commit: p50, p99, ms | 7; 388 | 6; 140 | 6; 157 |
| peers to 90%: computing, run queue, disk, sending, awaiting votes, the tally, the quorum, the decision, % | 1.8; 6.7; 2.0; 14.2; 27.0; 35.3; 11.7; 1.3 | 1.9; 10.0; 0.9; 14.1; 60.1; 2.8; 9.0; 1.2 | 2.1; 10.5; 1.2; 22.1; 42.1; 2.5; 17.4; 2.0 |
| paths to 90%: computing, run queue, disk, sending, propagation, timer, client, ms | 533; 1402; 3; 3811; 1136; 3106; 486 | 466; 1409; 38; 2401; 1176; 2618; 3640 | 285; 1371; 41; 1174; 627; 339; 3274 |
| slowest links among the last 10%, % | 79 | 100 | 100 |

| `partition_heal` | 1: 30% cut off, no heal | 2: halves, healed at 30.7 s | 4: halves after the votes, healed at 26.1 s |
| --- | --- | --- | --- |
| p99; limit, s | 11.03; 4.28 | 46.51; 4.28 | 34.08; 4.28 |
| limit: upload, hops, labels, commits, ms | 3131; 355; 788; 9 | 3133; 355; 785; 7 | 3128; 355; 788; 6 |
| CPU time to 90%; per core, s | 195.17; 6.10 | 798.85; 24.96 | 501.54; 15.67 |
| acknowledged: 50%, 90%, last, s | 5.76; 6.80; 8.83 | 39.88; 41.33; 41.71 | 5.09; 5.78; 6.07 |
| closed: 50%, 90%, last, s | 8.54; 8.76; 8.78 | 41.11; 41.65; 41.81 | 5.91; 6.02; 6.03 |
| tallied: 50%, 90%, last, s | 8.69; 8.99; 9.20 | 41.77; 42.78; 44.60 | 8.31; 19.39; 28.09 |
| proposal received: 50%, 90%, last, s | 10.37; 10.61; 11.02 | 45.91; 46.11; 46.33 | 30.66; 32.06; 35.04 |
| labels read: 50%, 90%, last, s | 10.98; 11.02; 11.03 | 46.41; 46.50; 46.57 | 31.33; 32.41; 36.71 |
| long tail, s | 0.01 | 0.08 | 4.30 |
| frame: p50, p99, ms | 72; 1244 | 86; 4010 | 80; 6123 |
| commit: p50, p99, ms | 8; 211 | 9; 591 | 5; 168 |
| peers to 90%: computing, run queue, disk, sending, awaiting votes, the tally, the quorum, the decision, % | 1.9; 16.1; 0.8; 14.5; 50.7; 4.1; 10.5; 1.4 | 1.7; 16.8; 0.8; 5.5; 65.9; 6.3; 2.7; 0.3 | 1.5; 8.7; 0.4; 7.2; 12.9; 61.0; 5.1; 3.1 |
| paths to 90%: computing, run queue, disk, sending, propagation, timer, client, ms | 378; 2153; 8; 3123; 1029; 3349; 823 | 1043; 8781; 166; 3271; 1656; 3600; 27761 | 839; 3514; 14; 8055; 2717; 8408; 7796 |
| slowest links among the last 10%, % | 27 | 15 | 37 |

From the heals, the p99 is 15.8 and 8.0 s, and the worst peer sends 59 and 74 V in those rounds. Round 3 took 13.6 s. **So the onset of a partition is faster, but both heals are worse than before**, above all in the upload.

| `live_fleet`, seed 12202 | 1 | 2 | 3 |
| --- | --- | --- | --- |
| p99; limit, s | 3.50; 1.72 | 1.49; 0.60 | 1.37; 0.57 |
| limit: upload, hops, labels, commits, ms | 874; 355; 485; 8 | 150; 355; 91; 8 | 141; 355; 65; 6 |
| CPU time to 90%; per core, s | 39.84; 1.25 | 22.12; 0.69 | 20.94; 0.65 |
| acknowledged: 50%, 90%, last, s | -14.26; -6.07; 1.47 | -15.17; -6.91; 0.74 | -15.23; -7.75; 0.63 |
| closed: 50%, 90%, last, s | 1.14; 1.43; 1.76 | 0.53; 0.70; 0.79 | 0.50; 0.59; 0.95 |
| tallied: 50%, 90%, last, s | 1.40; 1.43; 1.48 | 0.65; 0.68; 0.71 | 0.55; 0.64; 0.85 |
| proposal received: 50%, 90%, last, s | 2.77; 3.09; 4.02 | 1.01; 1.15; 1.38 | 0.95; 1.21; 1.43 |
| labels read: 50%, 90%, last, s | 3.31; 3.35; 4.02 | 1.37; 1.46; 1.53 | 1.28; 1.35; 1.60 |
| long tail, s | 0.67 | 0.06 | 0.24 |
| frame: p50, p99, ms | 69; 531 | 54; 249 | 53; 235 |
| commit: p50, p99, ms | 3; 17 | 5; 38 | 4; 30 |
| peers to 90%: computing, run queue, disk, sending, awaiting votes, the tally, the quorum, the decision, % | 1.2; 1.3; 0.2; 4.2; 43.3; 0.0; 45.6; 4.3 | 1.6; 3.9; 0.7; 2.4; 47.8; 0.0; 34.7; 8.9 | 1.5; 2.4; 0.7; 2.0; 43.5; 4.5; 35.1; 10.3 |
| paths to 90%: computing, run queue, disk, sending, propagation, timer, client, ms | 171; 50; 4; 2372; 483; 39; 17 | 87; 22; 2; 616; 549; 12; 10 | 97; 25; 4; 526; 553; 22; 8 |
| slowest links among the last 10%, % | 49 | 82 | 64 |

### Why the last ones were last

- **Without a fault, the last peers are those on the thinnest links.** A path waits 1.4 s for a core, against 4.6 s before. The thin uploads take 3.1 s, and the labels 1.8 s. The round is within twice its limit.
- **After a cut that follows the votes, the last tasks restore slices**, and end 4.7 s after the close. In round 2 the cells close 1.9 s after the last acknowledgement, since a silent voter has 4 s to answer a ping.
- **After the heal of round 2, a path still waits 8.8 s for a core.** The round's CPU time has hardly fallen.
- **In round 4, tasks finish during the partition**, although neither side can decide. The round uses 502 s of CPU time, against 367 s. The faster [restores](restores.md) are the probable cause; that was not separated.

## What stands in the way

| case | obstacle | measurement |
| --- | --- | --- |
| A heal | Every disperser must connect to every holder of the other side, on cores that 1,000 peers share. | Handshakes take [31% of the CPU time](cpu-of-a-mass-failure.md). With twice the cores for each peer, a heal takes [7.6 to 10.3 s](heal.md). |
| Its worst upload | Delegates take over the votes of cut-off ones without a limit, and a side without a quorum restores slices. | Four fifths of it are [fragments](heal.md#what-stands-in-the-way). |
| A silent loss | The 4 s for a ping are what a slow voter is promised. | They are 4 of the [5 to 6 s](silent-loss.md#what-stands-in-the-way) from the cut to the close. |
| CPU time | The profile is flat, and the caches are cold. | A frame costs 0.7 ms, and a connection 2.4 ms. Four small changes saved [5 to 6%](cpu-of-a-mass-failure.md). |
