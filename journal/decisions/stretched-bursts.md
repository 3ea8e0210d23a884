# All votes at once, on shared cores

## Problem

In `keyboard`, 1,000 processes vote at once. Without the tracer, rounds 2 to 5 took 4.9, 4.7, 3.8 and 5.3 s on 32 idle cores (`06c7ddb3`, seed 21), and the bare server 1.8 to 1.9 s.
The release took about 3.4 s, so it is a regression, and not the tracer's cost. The target is 2.25 s.

## Roofline

A trace of that size has the peers use about 20 ms of CPU time each in every second, without a pause, from the first submit until the cells close. So each millisecond of a peer adds about 0.045 s to the round.
The links alone allow 1.65 to 1.7 s, which 400 peers reach on the same cores.

| ms of a peer, first submit to labels | 400 peers, cores to spare | 1,000 peers |
| --- | --- | --- |
| timers, with counting | 10.5, in 9 checks | 21 to 24, in 16 |
| receiving fragments | 10.9, in 31 frames | 13 to 18, in 37 to 43 |
| sending | 6.1, in 57 frames | 10 to 11, in 76 to 79 |
| the submit, and a delegate's transcoding | 9.2 | 13 to 15 |
| pings and pongs | 1.2 | 2.7 to 3.4 |
| all | 51 | 80 to 89 |

Equal work costs about 1.4 times as much when all cores are busy. The driver needs 0.35 s to submit, and the hops after the last cell's receipts about 0.8 s. So 2.25 s allow a peer about 25 ms before the close, where it needs about 50 without any waste.
**The target is out of reach for this protocol in CPython on 32 cores.** A fleet of real devices has a core for each peer, and is bound by the links.

## The waste

Fixed times decided what a burst is. After 0.8 s delegates stopped batching, after 0.9 s the leader asked every holder for receipts, after 1.3 s standbys got copies, and after 2.3 s votes were offloaded.
Each adds work to a machine that lacks CPU time. On 250 peers with six cores, one such round sent 30,000 frames of fragments instead of 8,000, and took 5.1 s instead of 3.1.

A burst now lasts while 8% of the cell's votes have arrived in the last 0.4 s, and the leader starts no batch during that extension. `live_fleet` reaches half of that rate at its peak.

With that, rounds 2 to 5 of the same seed took 3.8, 4.4, 3.9 and 3.9 s, and 107 to 116 ms of CPU time a peer instead of 118 to 141. Round 1 took 6.7 s instead of 8.0.
Those are single untraced runs on two machines of one kind, and the later build has other changes too. About half of the regression is thus removed, but not all of it.

| option | verdict |
| --- | --- |
| Extend the window by the process's lag ([tried before](dispersal.md#a-stretched-burst-costs-more)) | After a dropout, a delegate would wait 2 s longer for a dead voter. |
| `SCHED_BATCH` for the peers, so that a wake-up preempts no other peer | No change in alternate rounds of one run of 250 peers |
| Sleep between fragments | A frame costs 0.14 ms directly after another, and 0.40 ms after a pause. But 40% already arrive that way under load, so it would save 2 to 5 ms (calculated), and delay every other message. Not built. |
| Half as many delegates | It saves about 9 ms, and costs each device's link 0.2 s (calculated). That would tune the fleet to its benchmark. |
| Medium voters upload slices, which the delegate need not transcode | It saves 3 ms, and costs 0.1 s of their link (calculated). |
| Shorter functions | A sampled profile of 65 ms has no function above 2 ms. The largest groups are the codecs with 11 ms, and the checks of idle components with about 5. |

## Pacing

A paced dispersal ran every component's check each 25 ms. It now uses a callback. A vote of 94 KB takes about a hundred such steps on a medium link, and a check about 0.5 ms; the gain was not measured by itself.
