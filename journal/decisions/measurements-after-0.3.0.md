# Measurements after 0.3.0

**Question:** With 1,000 peers, what does a mass failure cost before and after the work on it, what does each change gain by itself, and is the ordinary round any slower?
The development machine was busy, so the runs took place on borrowed idle machines of 32 cores, a fresh one for each batch of about 20 minutes. Runs marked † are from the development machine, once it was idle.

Figures are the p99 of each round, in seconds from the last submit, and uploads are in V. All runs but one, of the slow last voters, passed their checks without an abort. `1a01f7e3` is the commit before the work: 0.3.0 with its bug fixes.

## The workloads

`benchmarks/README.md` has the parameters. *Killed* and *silent* are `mass_dropout`. Three workloads gained parameters, and each choice affects its figures:

- **Vanishing voters.** Every three rounds have windows of 5, 13.4 and 36 s. Few lognormal submits fall into the last 5 s, so those of the vanishing voters are moved there. They return 24 s after the last submit, often during the next round.
- **Servers cut off.** The 50 servers have 10 Mbit/s, on which a round without a fault takes 3.5 to 4.6 s. They vote at once, and the others within 5 s; the cut comes 1 s before the last submit of round 3, for 15 s.
  A server that had not voted would be awaited for its lease, which is the first workload's case. The votes of `live_fleet_new_probes` are sparse, so the keyboard votes are rotated by one probe in each round instead.
- **Slow last voters.** 90% are behind NAT, and the roster declares 5,000 kbit/s for links of 128. The peers that fall silent have voted, so they delay only the next round.

## The ordinary round

`live_fleet`, in turn on one machine. `86f74b6f` precedes the final `caf472da` by a fix for large votes and the removal of the notice of a heal; it was not timed again.

| seed | `85cca663` | `86f74b6f` | CPU ms of a peer in rounds 2 and 3 |
| --- | --- | --- | --- |
| 12201 | 5.21, 1.45, 1.59 | 4.36, 1.55, 1.55 | 245, 257; 291, 279 |
| 12202 | 3.58, 1.46, 1.36 | 3.79, 1.52, 3.09 | 289, 266; 307, 290 |
| 12203 | 4.23, 1.71, 1.37 | 3.67, 1.56, 1.42 | 287, 280; 295, 281 |

The median of rounds 2 and 3 rose from 1.46 to 1.55 s. Four of the six pairs are slower, and all six need more CPU time, 7% on average. Six pairs cannot tell a small cost from noise, so "no slower" is not shown.
The round of 3.09 s was late for the whole fleet (p50 3.02 s), and was not traced. `aa88ffb4` had [such a round](measurements-0.3.0.md#beside-earlier-builds) too.

Not in turn: `caf472da`†, traced, took 3.50, 1.49 and 1.37 s with seed 12202, so that round did not repeat. `d32943d4`, half-way through the work, took 3.96, 1.81, 1.48 and 1.47 s with seed 12101. `d6ff1d6` took 20.30, 15.76 and 15.19 s with seed 12201, under an external harness, since it lacks options that this one passes.

## After the later bug fixes

`live_fleet` with 1,000 peers and three rounds, without a warm-up run. Each pair ran in turn, under the later commit's harness. Seeds 12301 to 12303 shared a machine whose host was contended; 12304 had a second machine, and the rest a third.
A run is invalid if the link emulator delivered over 1% of the packets late. All runs passed their checks without an abort.

| seed | build | rounds | late packets | mean/worst upload in rounds 2 and 3 | CPU ms of a peer in them |
| --- | --- | --- | --- | --- | --- |
| 12301 | `85cca663` | 4.68, 1.45, 2.65 | 0.01% | 1.63/15.6, 1.63/14.3 | 263, 261 |
| | `d1939b69` | 5.74, 1.80, 1.90 | 7.1%, invalid | 1.65/13.8, 1.68/15.3 | 301, 309 |
| 12302 | `85cca663` | 4.13, 1.81, 1.58 | 1.4%, invalid | 1.74/18.6, 1.75/16.6 | 293, 295 |
| | `d1939b69` | 4.14, 1.85, 1.80 | 2.0%, invalid | 1.64/15.1, 1.75/16.5 | 274, 290 |
| 12303 | `85cca663` | 3.81, 3.81, 1.57 | 2.7%, invalid | 1.85/15.2, 1.66/15.6 | 332, 251 |
| | `d1939b69` | 3.50, 1.77, 1.57 | 1.2%, invalid | 1.78/15.3, 1.81/15.4 | 295, 299 |
| 12304 | `85cca663` | 4.49, 4.68, 1.46 | 0.03% | 1.76/16.5, 1.65/14.7 | 304, 260 |
| | `0c02bfff` | 3.80, 2.13, 1.50 | 0 | 1.78/15.0, 1.82/15.2 | 330, 299 |
| 12305 | `bfeab27d` | 3.48, 1.68, 5.54 | 0.02% | 1.83/13.9, 1.94/16.3 | 270, 308 |
| 12306 | `bfeab27d` | 3.88, 1.54, 1.55 | 0 | 1.84/21.6, 1.78/15.4 | 316, 286 |

In turn, the median of rounds 2 and 3 is 1.80 s against the release's 1.70 s, with 6% more CPU time. Of the eight pairs of rounds, four are slower, three faster and one equal. Only seed 12304 has two valid runs, so neither a slowdown nor "no slower" is shown.
The median of `bfeab27d`, the last change to the protocol, is 1.6 s over four rounds; it did not run in turn with the release.

Four later rounds took over 2.5 s: three of the release's eight, and one of the later commits' twelve. Each was late for the whole fleet (p50 within 0.3 s of the p99), and three had a valid emulator.
The round of 5.54 s is the slowest of them. None was traced, so whether they share a cause is unknown.

`mass_dropout` (killed) ran once on `bfeab27d`, with seed 12201 and a valid emulator: 8.50, 10.82 and 6.91 s, and worst uploads of 21, 31 and 25 V. The earlier runs of that seed, below, were on other machines.

## After the last bug fixes

`live_fleet` with 1,000 peers and four rounds, without a warm-up run. Each pair ran in turn on one machine, under the harness of `dd0b2717`. All runs had a valid emulator, and passed their checks without an abort.
The bug fixes that follow `dd0b2717` were not timed.

| seed | build | rounds | late packets | mean/worst upload in rounds 2 to 4 | CPU ms of a peer in them |
| --- | --- | --- | --- | --- | --- |
| 12401 | `85cca663` | 5.77, 1.75, 1.61, 1.43 | 0.23% | 1.61/14.0, 1.65/14.6, 1.64/15.2 | 278, 296, 291 |
| | `dd0b2717` | 5.73, 1.68, 1.83, 1.49 | 0.13% | 1.62/14.4, 1.77/16.9, 1.65/14.2 | 300, 385, 296 |
| 12402 | `85cca663` | 4.21, 1.61, 1.58, 1.84 | 0.48% | 1.68/13.8, 1.71/15.1, 1.67/14.7 | 299, 321, 297 |
| | `dd0b2717` | 3.83, 1.66, 1.50, 1.60 | 0.33% | 1.83/13.5, 1.77/13.9, 1.79/15.4 | 297, 288, 295 |
| 12403 | `85cca663` | 3.44, 1.58, 1.33, 1.79 | 0.04% | 1.76/15.1, 1.75/15.9, 1.70/14.2 | 272, 290, 293 |
| | `dd0b2717` | 3.64, 1.47, 1.56, 1.44 | 0.04% | 1.70/13.6, 1.87/18.0, 1.74/15.9 | 277, 328, 284 |

The median of rounds 2 to 4 is 1.56 s against the release's 1.61 s. Of the nine pairs of rounds, four are slower and five faster, so neither a gain nor a loss is shown.
The mean upload is 1.75 against 1.69 V, and higher in eight pairs. CPU time is 4% higher on average, mostly from one round, and higher in five pairs.
None of these 18 later rounds was one of the slow ones above. Nothing was changed to remove those, so this does not show that they are gone.

### Simulated

These figures are **simulated**, without CPU time: `tallynet simulate-fleet --workload live_fleet --rounds 4 --cpu-scale 0`.

| peers | seed | `85cca663` | `c9f2268e` |
| --- | --- | --- | --- |
| 1,000 | 1 | 3.14, 1.24, 1.18, 1.12 | 3.13, 1.23, 1.24, 1.14 |
| 1,000 | 2 | 3.31, 1.41, 1.17, 1.22 | 3.18, 1.33, 1.17, 1.30 |
| 200 | 0 | 2.83, 1.25, 1.30, 1.09 | 3.01, 1.56, 1.54, 1.37 |

At 1,000 peers the protocol's hops are level, with 0 to 5% more mean upload, and none of the 12 later rounds was a slow one.
At 200 peers the later commit is 0.2 to 0.3 s slower on this one seed, and its mean upload in rounds 3 and 4 is 2.07 V against 1.73 V.
The extra bytes are mostly `StoreFragments`, so the likely cause is the [larger parity](tolerated-loss.md); it was not isolated.

## The hard cases

One run in each line. The runs of `85cca663` and `1a01f7e3` with the same seed were in turn, and the others were not. There was no time for three seeds of each workload.

| workload | build | seed | rounds | worst peer's upload |
| --- | --- | --- | --- | --- |
| killed | `85cca663` | 12201 | 13.03, 14.95, 8.43 | 19, 27, 17 |
| | `1a01f7e3` | 12201 | 16.13, 15.58, 8.26 | 20, 27, 17 |
| | `caf472da` | 12201 | 10.56, 11.39, 7.44 | 23, 31, 25 |
| silent | `85cca663` | 12201 | 15.94, 23.85, 11.10 | 25, 51, 20 |
| | `d32943d4` | 12101 | 10.27, 13.07, 7.57 | 22, 31, 23 |
| | `caf472da` | 12201 | 10.28, 13.78, 7.63 | 24, 30, 22 |
| | `1a01f7e3`†, traced | 12001 | 17.53, 23.04, 9.34 | 20, 35, 16 |
| | `caf472da`†, traced | 12001 | 10.67, 11.93, 7.18 | 23, 29, 22 |
| `partition_heal`; from the heals | `85cca663` | 12201 | 15.91, 50.76, 19.54, 42.64; 20.73, 7.92 | 27, 50, 30, 48 |
| | `d32943d4` | 12101 | 10.69, 46.47; 14.62 | 31, 50 |
| | `eb1d4794` | 12102 | 10.69, 46.79; 15.41 | 28, 48 |
| | `85c839ae`, with the notice of a heal | 12101 | 11.05, 51.03; 19.63 | 28, 54 |
| | the same, in turn with `eb1d4794` | 12102 | 10.85, 45.38; 13.73 | 27, 46 |
| | `caf472da` | 12201 | 10.37, 49.14, 18.11, 39.24; 16.48, 4.96 | 34, 63, 33, 50 |
| | `1a01f7e3`†, traced | 12001 | 20.80, 45.44, 20.99, 33.50; 14.9, 4.8 | 24, 43, 25, 32 |
| | `caf472da`†, traced | 12001 | 11.03, 46.51, 13.63, 34.09; 15.8, 8.0 | 30, 58, 34, 74 |
| vanishing voters | `85cca663` | 12101 | 13.22, 17.47, 10.88 | 28, 36, 22 |
| | `1a01f7e3` | 12101 | 13.00, 14.38, 10.62 | 30, 43, 21 |
| | `caf472da` | 12201 | 12.86, 12.74, 11.98 | 41, 48, 37 |
| servers cut off in round 3 | `85cca663`; 2.7% of the packets were late | 12101 | 3.82, 4.02, 8.73 | 54, 58, 100 |
| | `1a01f7e3`; it ended 1.6 s after the heal | 12101 | 3.75, 4.07, 15.67 | 76, 85, 129 |
| | `d32943d4` | 12101 | 3.52, 4.63, 5.98 | 77, 87, 102 |
| | `caf472da`† | 12201 | 3.83, 4.16, 7.19 | 81, 92, 113 |
| slow last voters | `85cca663` | 12101 | 7.03, 12.98, 2.03 | 65, 44, 47 |
| | `1a01f7e3` | 12101 | 6.80, 14.57, 4.76 | 86, 57, 55 |
| | `85cca663` | 12201 | 8.34 | 84 |
| | `caf472da`† | 12201 | **failed:** round 1 was not final 120 s after the last submit | 942 |

The failed run came last, and its cause was not known when this was written. `85cca663` finished that round with the same seed, so it is probably a regression. Its mean upload was 13.7 V, and it violated only the rules of progress.
The heal is not reliably faster, and its worst peer uploads more in all four pairs.

[The traced runs](mass-fault-tables.md) show where the time goes. With 90% or more behind NAT, `1a01f7e3` already uploads 28 to 42% more than `85cca663` on average, also without a fault (3.4 against 2.6 V).
The speed work left that as it was, and the fix that causes it was not identified.

## Each change by itself

250 peers on 8 cores have the load of 1,000 on 32, so four builds ran side by side on one machine, and changed cores with each seed. The three figures are seeds 12111 to 12113; the parent is in parentheses.
The host was contended during the first runs of seed 12111. A seed moves a figure by up to 6 s, so only pairs can be compared.

| change | workload, round | parent | with it |
| --- | --- | --- | --- |
| `2d7d4a10` batches at delegates (`221bba9e`) | killed, 1 | 13.45, 10.47, 12.54 | 13.74, 9.78, 11.68 |
| | CPU ms per peer | 221, 223, 242 | 185, 167, 187 |
| | upload V, mean/worst | 4.7/17, 4.4/15, 4.5/15 | 5.0/22, 4.8/20, 4.8/20 |
| `bf746329` stalls, four commits (`2d7d4a10`) | silent, 1 | 19.52, 13.40, 15.99 | 15.87, 12.43, 12.99 |
| | silent, 2 | 17.53, 13.78, 16.38 | 18.50, 10.31, 13.10 |
| `9c723143` streamed uploads (`0cc41a28`) | killed, 1 | 13.33, 8.94, 11.63 | 12.77, 9.75, 11.25 |
| | killed, 2 | 12.33, 10.35, 12.10 | 10.99, 8.96, 11.08 |
| `65715592` early leases (`9c723143`) | vanishing voters, with windows of 5 s, 1 | 14.99, 15.08, 14.83 | 13.11, 13.56, 12.78 |
| | the same, 2 | 13.06, 12.95, 12.91 | 11.64, 11.17, 10.46 |
| | killed, 1 (no gain expected) | 12.77, 9.75, 11.25 | 13.28, 9.62, 11.11 |
| | killed, 2 (no gain expected) | 10.99, 8.96, 11.08 | 13.05, 8.81, 10.91 |
| `a7ef5823` restores, four commits (`65715592`) | killed, 1 | 13.28, 9.62, 11.11 | 12.33, 8.64, 10.23 |
| | killed, 2 | 13.05, 8.81, 10.91 | 9.57, 8.94, 8.90 |
| | silent, 1 | 17.19, 11.13, 12.18 | 15.21, 10.39, 11.56 |
| | silent, 2 | 14.09, 12.38, 12.24 | 13.28, 9.12, 13.25 |
| `84d34d35` plan of sources (`c7f1b307`) | killed, 1 | 11.68, 8.82, 10.23 | 8.11, 7.19, 7.88 |
| | killed, 2 | 9.83, 7.62, 8.76 | 10.75, 8.50, 8.82 |
| `29c99c06` voters silent since a decision (`84d34d35`) | slow last voters, with windows of 5 s, 1 | 15.87, 12.66, 13.49 | 16.03, 13.72, 11.20 |
| | the same, 2 | 13.40, 14.44, 13.48 | 13.86, 14.37, 13.40 |

The two lines without an expected gain show the noise of a pair: usually under 0.5 s, and once 2 s.
Better on all three seeds are the batches' CPU time, the stalls and the restores in round 1, the streamed uploads in round 2, the early leases, and the plan of sources in round 1. That plan is worse in round 2 on all three.
`29c99c06` shows no gain here, nor does the notice of a heal above, which was removed. The changes to the CPU time were not timed by themselves.

## The harness's own delay

In the first traced runs, the clients' one thread fell 1.4 to 3.1 s behind, and the p99 of the submits was 0.3 to 1.3 s late. At a niceness of -10 it gets about a quarter of a core that 30 runnable peers share.
At -20 (`4557a825`) it fell 0.5 to 1.4 s behind, and submits were 0.3 to 1.0 s late. Those were other runs without the tracer, so the change's own share is unknown.
The remaining delay counts in every figure of a burst. The runs of `85cca663` and `1a01f7e3` with seed 12101 precede the change; their votes arrive over a window. The link emulator was left as it is.

## Earlier figures with 100 peers

Commit `ef0f9e09` ran each once on seeds 7301 and 7302, with **100 peers on a busy machine** (a load of 50 to 95 on 32 cores). No run had a violation or an abort. The table has each seed's p99; the target of `vanishing_voters` was 6 s.

| behind NAT | workload | round 1 | worst of rounds 2 to 6 | round 1's labels alone, calculated |
| --- | --- | --- | --- | --- |
| 90% | `vanishing_voters` | 4.9; 4.8 s | 2.0; 2.5 s | 2.3; 2.2 s |
| 90% | `slow_last_voter` | 6.2; 4.5 s | 2.6; 2.3 s | the same |
| 95% | `vanishing_voters` | **7.0; 8.8 s** | 3.0; 4.9 s | 3.7; 5.6 s |
| 95% | `slow_last_voter` | 7.8; 8.4 s | 3.9; 3.8 s | the same |
