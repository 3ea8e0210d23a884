# A gateway's worker processes

[The CPU time of a visit](gateway-cost.md) continues this entry: it replaces aiohttp and the batches of jobs, and answers `GET /v1/state` in the workers.

## Problem

A server could use one core. TLS and HTTP ran in a thread under the peer's interpreter lock, and each vote was decoded and encoded again in the protocol's loop.
Each vote and each confirmation also had its own frame to every server. A phone's round cost seven servers about 32 ms, where one copy of a vote needs 1 ms.

## Who accepts a connection

| option | verdict |
| --- | --- |
| `SO_REUSEPORT` | It cannot serve the port that a gateway shares with its peer, only Linux balances it, and each worker would see a part of an address's connections. |
| The peer passes each connection to the worker that its address selects | The limits need no coordination, but a proxy or a carrier's NAT then gets one core. |
| **The peer accepts, applies the limits, and passes the descriptor to the next worker** | One path for both kinds of port, and exact limits. |

Requests return to the peer as bytes, so `routes.py` stays the only implementation, and the simulator runs it. Partial uploads and a phone's rate limit therefore need no routing.

## What workers compute

A *job* is an effect of the protocol, like a write: a pure function, and a callback that gets its result or learns that it was lost. The simulator ends jobs after a random delay.
Codecs are large, so each goes to a worker once.

| work | cost in a tight loop | where it runs |
| --- | --- | --- |
| TLS, HTTP | 1.6 ms for a connection with two requests | worker |
| Decoding, digest, slices and parity | 1.5 ms | job |
| Verifying a phone's signature | 0.08 ms | peer: the round trip to a worker costs as much |
| Signing receipts and participations | 0.03 ms each | job, from 16 in a batch; that is 7% of a saturated loop |
| Decoding and sorting slices | 0.1 ms for each of four | job, for about 370 votes |

A computation in steps can offer *calls* (`tally/steps.py`). Its work queue turns them into optional jobs, and it runs those itself that no free worker takes. So a merge never waits in a long queue.

Transcoding in the frontend, before the peer has seen the request, would save a copy, but anybody without a key could then order that work.

## How many

One for each core would give `cluster start` 15 gateways × 32 processes. So there is one, and another whenever their own CPU time exceeds half a core each.
On an oversubscribed machine they never get that much, and more of them would not help.

Workers are never retired: at most one for each core stays, with about 60 MB and the heap that its busiest moment needed.

The first rule for a hung worker was 20 s without a reply. On nine machines, peers whose own loop had been blocked that long then killed up to six healthy workers, since timers run before reads.
The rule now counts 40 checks of the peer.

## What each change gains

Votes per core-second of `benchmarks.voter_fleet`: CPU time of all servers and workers, for two rounds with their confirmations and idle visits, at 250 visits a second with X25519. The machine was shared,
with load averages of 20 to 140, so these are no timings, and differences under 2 are noise. The commits ran in turn, three times each.

| change | 7 servers, 3,000 phones | 9 servers, 4,000 phones |
| --- | --- | --- |
| before | 41.0, 40.8, 42.3 | |
| Worker processes | 39.0, 39.5, 40.4 | |
| Announcements and signature requests every 0.2 s; waiting requests are scanned four times a second | 42.8, 43.1, 44.8 | |
| A confirmation is verified once, and one signature of each reply | 46.8, 45.5, 47.7 | |
| One message of fragments for each holder and batch | 47.9, 46.2, 47.3 | |
| [More slices](registry.md), and the leader's shorter interval for phones | | 40.4, 40.5, 43.3 |
| Standbys get the slices of every phone's vote, instead of having some rebuilt | | 42.7, 41.6, 44.6 |
| Counting in jobs | | 42.4, 39.9, 46.7 |
| All of the above, and the changes below | 43.8, 45.0, 40.9 | |

**So the target of 50 is missed at this rate.** The last row is below the fifth probably because of other work between them, which was not measured apart: the leader now makes four times as many batches, three slices are encoded instead of one, and keys are read from the disk.
The cost falls with the rate and with fewer servers: five saturated servers reached 50 to 54, and four reached 54 to 60. A confirming visit takes 7 to 9 ms, and a vote with a base 13 to 15.

| further change | gain |
| --- | --- |
| Transcoding in batches | 40.0 to 41.7, for 0.12 s more in the median visit (one pair of simultaneous runs) |
| Intervals of 0.3 s for the gateway and 0.45 s for the leader; not adopted | 41.7 to 44.1, for another 0.28 s |
| Merging pages in idle workers | The loop's CPU time for 34 million entries falls from 1.0 to 0.3 s, and for encoding their sum from 0.25 to 0.03 s. It needs three workers, since the copies cost as much as one more core gains. Its elapsed time on idle cores is not measured. |
| Fixed thresholds for glibc's `malloc` in the workers | Their CPU time for that work falls from 2.4 to 1.4 s. I had dismissed this, since it saves only 3 to 9% of a transcoding. |
| Signing in jobs; the leader's scans; subtracting in the order of the rows | 7%, about 16% and, after an overload, 50% of a loop in the profiles that showed them. None was measured again. |

Wrong guesses:

- I expected workers to cost nothing. They cost CPU time, since each request now wakes two processes; they only raise the limit.
- The commit that merges a batch's fragments claims that holders then count them together. They already did, in steps of 10 ms. Its gain is the dispatch of fewer messages.
- With two slices of nine, each vote was encoded twice, to find out whether the compact form is smaller. That was half of the transcoding on saturated servers, and it ended with [more slices](registry.md).
- The profile first showed 3.7 ms for a TLS handshake. In memory it took 2.9 ms, and 0.38 ms with X25519: that machine's OpenSSL configuration prefers P-384, so the load generator offered that key share, and
  OpenSSL 3.0 has no fast code for it. The gateway pins no curve. That would override the operator's policy, exclude post-quantum groups, and cost a client with another share a round trip.

Not done:

| idea | why not |
| --- | --- |
| Storing a phone's vote as bitmaps and plain classes | It would save most of the encoding and part of the counting, under a fifth of the total, for 31 KB a vote instead of 11 (calculated). |
| One signature for a Merkle root of a batch's receipts | Signing is 4% of the total, and every client would need another check. |
| Answering `GET /v1/state` in the worker | The handler is 1.5% of the total, and its two wake-ups perhaps 6%, so it is the next step. The peer must then invalidate the workers' copies before it serves a later status, and the pacing of labels must stay in one process. |
| Verifying a phone's signature in its transcoding job | 5% of a saturated loop. The phone's rate limit and its partial uploads need the verdict first. |

## Where the rest goes

A sampling profile of nine servers at 400 visits a second, about 320 of them votes with a base, on a machine with a load average of 40. It precedes the counting jobs, which move that work and do not remove it.

| part | share | why it exceeds the roofline of one copy |
| --- | --- | --- |
| TLS and HTTP | 19% | A round needs two connections and four requests, through aiohttp. |
| Transcoding | 17% | The roofline stores the phone's bytes. Slices by probe let four servers share the counting. |
| Counting | 15% | Each slice is counted twice, so that a lost server delays no decision. |
| Routes: parsing, the phone's key and signature, answers | 9% | The key is read from a page on the disk. |
| Accepting, and the channels to the workers | 6% | |
| Signing, and collecting signatures | 6% | Nine servers sign each receipt and each participation. |
| Storage threads | 3% | Thirteen fragments, of which four rebuild the vote |
| Frames, the log, timers, status requests | 25% | Mostly for each batch or second, so it shrinks with the rate. |

The total was 11 ms for a visit. The same code costs half as much in a tight loop: a lightly loaded server runs each part with cold caches, after a wake-up.

## Overload

The first version refused in the peer: when 1,024 requests waited for certificates, or 256 for a worker. Seven servers of one core then got 1,200 visits a second, several times their capacity.
They recovered by themselves, but one of the 16 load processes alone saw 22,000 reset connections, and visits ran into their timeout of 60 s. Each refused phone had tried all seven servers in each pass,
so the refusals took the cores. Four changes, measured only together:

- While the peer refuses votes, it marks each new connection, and the worker answers 503 by itself.
- When the workers are behind too, the peer stops accepting. A closed connection sent its phone to the next server at once; one that waits in the kernel costs nothing.
- `Retry-After` grows with the rate of refusals, to 10 s.
- A phone ends its pass after two `overloaded` answers.

A gateway also refuses once 128 requests have waited 3 s. On slow servers, the last of 1,024 would expire after all of its work.

Five servers of one core, on a busy machine, were then offered 600 votes a second for 25 s, about 1.5 times their capacity. In three runs they kept 310 to 370 visits a second, no visit failed, p99 was 24 to 27 s,
and the visits after the peak were normal within 5 s. A worker grew to 550 MB: a waiting connection takes 0.2 to 0.4 MB, much of it uvloop's TLS buffer.

Counting jobs queue with new votes. With at most three in flight, they fell behind on saturated servers, and the decision came 6.7 s after the last receipt; with twelve, after 0.2 s (one run each, five servers of one core).

## One log, not several

The plan was several logs over the same holders, so that no leader carries every vote and a lost zone breaks no cell. Neither reason holds:

- Up to 143 servers are one cell, so three lost servers of nine leave it a majority, whichever they are. `test_lost_zone_of_nine_servers_aborts_nothing` loses each zone. In the simulator, votes waited up to 9 s when the leader's zone was cut off.
- The leader sees ids, never data. Its work took about 0.08 s a second at 320 votes a second. On nine separate machines, saturated at 1,700 a second, it took a quarter of its loop.
  Two thirds of that were scans of all votes in flight, for each receipt and each check, and those now run once for each batch. The loops of the eight others were saturated too.

What one server did carry alone was the counting, which more slices and the jobs have spread. Several logs would cut the votes that wait for a failover to a fraction, at the price of a cell index in every message, row and task of a cell, and of more batches.
They become worthwhile once a holder takes several thousand votes a second.
