# Measuring a fleet of sleeping phones

## Problem

The earlier load ran each phone's whole `Peer`, at 30 ms a visit, with a fixed number of phones awake. A server that slowed down therefore slowed its load, and 1,000,000 phones were out of reach.
`benchmarks.voter_fleet` had to be open-loop, cost a few milliseconds a visit, check every tally, and run on machines that share nothing but a command line.

## A light phone

| option | verdict |
| --- | --- |
| The product's `Phone` | It sorts and encodes the labels several times in a visit, at 3 ms for each sort, and fsyncs its state. |
| A client of its own | A second copy of the retries and the backoff, which are what an overload tests. |
| **`Visit`, `Session`, `Failover` and `Confirmer` on an asyncio `Platform`, with shared results** | Chosen. It replaces the acceptance of a result, and the stored vote. A visit costs 6 ms, or 9 ms with P-384. |

Using the real `Failover` paid at once: the generator found a slow timeout in the clients (below), and got the clients' new rule for `overloaded` without a change.

## Votes, and their count

A real `keyboard` vote costs 9 ms, so 600,000 take 90 core-minutes a round.

| option | verdict |
| --- | --- |
| Repeat the votes of a pool, or splice them | The exact tally is a weighted sum of the pool. But it stops growing, and its size is what strains a server. |
| **A pool of 256 models, and each phone's own words where no other model agrees** | Chosen: 0.1 ms a vote. |

The tally is somewhat larger than that of real models, so the load errs on the hard side. Entries, in millions, from a tenth of the probes:

| votes | 256 | 1,000 | 4,000 | 24,000 |
| --- | --- | --- | --- | --- |
| real models | 0.93 | 2.3 | 6.6 | not run |
| this generator | 0.95 | 2.8 | 9.6 | 44, all probes |

An exact second count would need as much memory as the servers' own. The checker instead gives each class a random 64-bit weight. A row's weighted sum is linear, so the votes yield it in 400 KB, and any wrong count changes it.
The labels are checked against the served rows. The checker derives the participants' votes from the seed again, so it does not trust the phones' processes either.

## No coordination

Each machine derives the keys and the genesis from the seed. The TLS root would have made the genesis differ, since its serial number and signature are random; so the list has no root, and each machine makes its own from the same key.
Peaks and faults count from the start of a stage of a round, which each process sees for itself.

Mistakes of the generator:

- Round 1 is open from the start, so its faults first waited for `vote_count`, which lags by 15 s on most servers. They now wait for the first acknowledged vote.
- A victim was chosen 1 s before the fault. That killed two leaders in a row when the servers' stage clocks differed by more.
- A zone cut that failed, for a missing `nft`, was reported as a fault that the fleet had survived. An exception in a supervisor's thread now fails the run.
- Purely open-loop quiet hours need a rate below a capacity that is not known before the run. They now stop while 1,000 visits run; peaks do not.

## What it found

| finding | evidence | outcome |
| --- | --- | --- |
| A stream of votes [kept the cell open](../bugs/scale-1-stream-of-phones-keeps-a-cell-open.md). | 40,000 phones: 5,700 votes beyond the quorum, and 30 s | From the quorum to the decision, 2,000 phones took 4 to 5.6 s before, and 3,500 took 0.2 to 1.1 s with only this fix, at a lower rate. |
| One server counted every vote in the background of its loop, and fell behind. | The decision came 85 s after the quorum. | [Slices](registry.md) and [jobs](gateway-workers.md) |
| While one server was down, receipts took 3.5 s or 7 s in bursts. | The leader asked a gateway for a vote that was still on its way. The answer withdrew *all* of that gateway's votes, until it repeated them. | The leader waits for a first receipt, and the answer names one voter. |
| With a zone cut off, p99 was 8.4 s even on idle servers. | One visit in 21 meets both dead servers of seven, at 4 s each; Java's timeout was 10 s. | The first two servers get 1.5 s. |
| A cut zone more than doubled the others' CPU use. | New standbys rebuilt their slice of every earlier vote at once. | They pull 128 at a time. |
| Expiry by rounds can run away. | Simulated: with 10 rounds, 2% churn a day and 1.5 visits a day, the rounds stop. | See [the hours of a round](../../docs/sizing.md#hours-of-a-round). |

For the slow receipts, I first suspected the machine's fsyncs, and then the holders' receipts. The simulator did not show them. A trace of one vote through all seven processes did.
I did not race two connections in the clients: it would cut the wait further, but Java's `HttpsURLConnection` cannot hand over a socket.

## Runs with 40,000 phones

Seven servers of 2 cores, on an idle machine. [Sizing](../../docs/sizing.md) has the three final runs. The gains between these rows came from many changes at once.

| build and load | peak p99 | leader killed | zone cut off | decision | votes per core-second |
| --- | --- | --- | --- | --- | --- |
| `0d909753` and the named withdrawal; `faults` at 500 visits a second between the peaks; P-384 | 1.1 s | 2.3 s | **17.7 s** | 1.9 s | 26 |
| the same; two rounds at saturation, 670 visits a second; X25519 | | | | 2.4 s | 45 |
| `fc345bf6`; `faults`; X25519; the worst of three | 1.2 s | 2.2 s | 5.7 s | 3.5 s | **41** |

The target of 50 votes per core-second is missed. Over half of each of those runs is spent at low rates or in a fault, where batches are small; a run without faults was not repeated on the final build.
At saturation, the last fifth of a round's votes cost 1.3 to 1.4 times the first, above the target of 1.2. I did not find out how much of that is the fold of the open round.
The slowest visits of a zone cut, at 17 s, were probably in flight on a cut server, where a phone waits for its socket timeout of 15 s.

The month ran on `00e4edea`, on ten shared cores and with 10,000 probes. I had planned 29 rounds, and stopped it after 19, at 33 days, so only the check of completeness failed. It had 1.2 million visits and 26,603 installs.
The rounds grew from 26 h to 58 h, and the registry from 40,000 to 56,752, of which 40,000 were installed. Both were still growing, as the simulation predicts for an expiry after 10 rounds.

## Where the difference to 1,000 votes per core-second goes

The roofline, 1 ms, is one copy of one vote in a tight loop. A counted vote really comes with two visits, since a majority must confirm, and each visit has a TLS connection and two requests.

Seven servers spent 22 ms on each counted vote, so 45 votes per core-second (`00e4edea`, X25519, 5,000 phones at 300 visits a second, on a busy machine). The shares are from a sampling profile of all their processes,
which cannot tell uvloop's own C code from idle time.

| part | share | ms | in the roofline |
| --- | --- | --- | --- |
| The protocol: batches, the log, routes, timers | 19% | 4.2 | no |
| HTTP, accepting, passing descriptors | 17% | 3.8 | 0.05 to receive |
| Channels to the workers, mostly the wake-up in `send` | 17% | 3.8 | no |
| Decoding a vote, and encoding its slices and parity | 10% | 2.2 | no |
| TLS handshakes | 7% | 1.6 | 0.2, for one |
| Counting, twice | 7% | 1.6 | 0.6 |
| Frames between servers | 7% | 1.4 | no |
| Storage, on seven servers | 5% | 1.0 | 0.08 |
| The phones' signatures | 4% | 0.9 | 0.07, for one |
| Receipts and participations: seven signatures each | 4% | 0.8 | no |
| Folds and stored tallies | 3% | 0.6 | no |

So the work of the roofline is a quarter of the total, and replication and certificates are not the main cost. Over half is Python's handling of four requests and their messages, each after a wake-up with cold caches.
A bare server that does only the roofline's work, through the same aiohttp and TLS, reaches about a third of the roofline on these machines (below). What would gain most is a vote that also confirms the previous round, which halves the visits.

## TLS key shares

The measuring machines' OpenSSL prefers P-384, for which version 3.0 has no fast code: a handshake costs the server 2.9 ms instead of 0.4 ms. BoringSSL, which Android uses, lists X25519 first.
So a schedule can set `tls_group`, and each figure names its group.

## Baselines

**A bare server** is one process that decodes, appends and counts the same votes, with no registry, signature, replica or confirmation.
With an fsync for each vote it took 5 ms a vote, and could not keep up with 170 visits a second under P-384. It now commits in groups, and counts only the differences from the base: 346 votes per core-second with X25519, and 173 with P-384, which saturates it at that rate.

**Flower 1.42** has no sleeping clients: a message for an offline node fails, and so does the reply of a node that has deactivated itself, which lost 85 of 115 votes in an early run. The baseline's ServerApp polls for nodes that have come online, and
its phones fall silent instead of deactivating. A visit then takes about twenty HTTP requests, those of the ServerApp included, since each part of a message is a separate object. Its rate was 5.4 votes a second with 1,000 registered nodes and 5.2 with 10,000, so it has no largest size as such:
at 5 votes a second, 24,000 votes take 77 minutes, and a peak of 170 a second is beyond it. The older API with one gRPC stream for each client has 1,000 threads by default, and needs every client awake.
