# The round at the bare server's time

After [the stalls](after-the-stalls.md), `live_fleet` took 2.4 to 4 s. `benchmarks/tracing/` then showed each stage on real processes, and each stage got its own work:
[late votes](late-votes.md), [streamed counts](streamed-counts.md), [the relay tree](relay-tree.md), [labels first](labels-first.md) and [no vote repair](votes-are-folded.md).

The surprise of the first trace was the last stage. From the decision to the p99 of the labels took 1.5 to 2.0 s, against a floor of 0.13 s. No link was busy: 1,000 processes built their next height and
started repairs on 32 cores, and the answers to the clients queued behind that. The simulator, which had guided the earlier small changes, did not show it.

All runs have 1,000 real peers and the tracer, and **each is one run**. None had a violation or an abort. `21367db` ran on seed 11, beside light other work; the others on seed 21, on an idle machine.

| `live_fleet`, s from the last submit | `21367db`, rounds 3 to 5 | `df05d123`, rounds 2 to 5 | `34f7dc04`, rounds 2 to 5 |
| --- | --- | --- | --- |
| what it adds | | labels first; uploads as revisions | two delegates; counts beside the commit; the tree; no vote repair |
| cells closed | 0.9 to 1.9 | 0.90 to 1.41 | 0.59 to 0.64 |
| proposed | 1.0, 1.35 and 5.9 | 1.03 to 1.89 | 0.64 to 0.70 |
| chosen | 1.65, 2.2 and 6.7 | 1.65 to 2.33 | 1.09 to 1.18 |
| p99 at the clients | 8.2, 3.7, 3.9 | 2.3, 2.7, 2.5, 2.7 | 1.5, 1.5, 1.5, 1.6 |
| CPU time of all peers in that window | 42 to 62 | 24 to 30 | 19 to 22 |

| p99 of each round, s | `df05d123` | `34f7dc04` | where the time goes on `34f7dc04` |
| --- | --- | --- | --- |
| `live_fleet`, round 1 | 5.7 | 4.9 | 58 KB of labels for each peer |
| `live_fleet_new_probes` | 4.3, 4.6, 4.5, 3.8 | 3.8, 3.1, 3.3, 4.3 | The proposal takes 1.3 to 1.6 s, and the last peers 1 to 2 s more. |
| `keyboard` | 5.9, 5.1, 4.9, 4.5 | 5.6, 5.5, 4.5, 4.9 | CPU: 0.14 to 0.16 s for each peer, tracer included. The last peer handles its vote only after 1.6 to 3.7 s. |
| `mass_dropout` | 16.2, 18.4, 8.8 | 15.1, 19.5, 7.6 | 4 to 5 s from the close to the proposal in rounds 1 and 2; 100 to 220 s of CPU time |

`keyboard` took 3.7 to 3.9 s without the tracer on earlier code. The code explains the difference: see [stretched bursts](stretched-bursts.md). [Large proposals](large-proposals.md) and [the highest upload](worst-upload.md) continue the other rows.

[Performance](../../docs/performance.md) has three untraced runs of `e6549683` beside the release and the bare server. Their one slow round, of 3.1 s, was not traced.
