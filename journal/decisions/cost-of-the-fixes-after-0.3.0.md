# What the fixes after 0.3.0 cost the ordinary round

- **Problem:** The fixes after 0.2.0 made `live_fleet` seven times slower, and nobody noticed until later. So it ran once the changes of placement, closing, erasure and recovery had landed.
- **Method:** `python -m benchmarks.harness.run live_fleet --peers 1000 --rounds 4 --seed N`, on 32 otherwise idle virtual AMD EPYC cores, the release and `82110eae` in turn. All six runs passed their checks, with no abort.

| p99 from the last submit, rounds 1 to 4, in s | `85cca663` | `82110eae` |
| --- | --- | --- |
| seed 11001 | 4.32, 1.48, 1.41, 1.63 | 3.71, 1.59, 1.35, **3.91** |
| seed 11002 | 3.50, 1.46, 1.60, 1.38 | 3.60, 1.48, 1.84, **3.65** |
| seed 11003 | 3.52, 1.70, 2.34, 1.73 | 3.50, 1.60, 1.73, 1.57 (the host overloaded the link emulator) |
| median of rounds 2 to 4 | 1.60 | 1.60 |
| mean upload in those rounds | 157 to 173 KB | 157 to 173 KB |

The median is level, and so is the CPU time. But two of nine rounds took over 2 s longer, both in round 4, and none of the release's did. That is not traced. The release has had one such round ([3.65 s](measurements-0.3.0.md#beside-earlier-builds)).

## Not measured

- [Mass faults](mass-faults.md). [Unknown means wait](unknown-means-wait.md) adds up to 16 s after an abort or a checkpoint that newly lists outbound-only voters as absent, and [the holder tunnel](holder-tunnel.md) up to 4 s after an abort.
- A gateway's peak with [signed reads](signed-reads.md), which bypass the workers' cache.
- Fleets with few servers, which [store more parity](tolerated-loss.md).

## The record check

After the last fixes but that of hang-902, a tester's recorder and checker ran six fault presets on new seeds (7401 to 7403), on `46f355ff`, none repeated.
They had 241 rounds, 12 aborts, 4,995 acknowledgements, power losses, full disks and 5 recoveries, with Python and Java phones, and no violation.
