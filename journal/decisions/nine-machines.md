# A million phones on nine machines

## The question

Do nine servers of 8 cores, in three zones, serve 1,000,000 phones exactly, at 1,000 visits a second, also while the leader is killed or a zone is cut off?

One machine of 32 cores cannot answer that. The servers alone have 72 cores, the phones' TLS and signatures need about 30 more, and on loopback neither the
servers' links nor their separate disks show. The smallest cluster for it is the nine servers and four load machines of 8 cores each.

## Method

Thirteen virtual machines of 8 AMD EPYC cores, 2 to 3 ms apart, ran `benchmarks.voter_fleet` with the schedule `million`. The phones offered X25519. The machines' traffic went through
tunnels that use their own cores, and processors differ between such machines, so the figures are rough. Each build ran once. A fault hit the servers' processes or their ports, never a disk.

## Run 1, on `041b189d`: it collapsed

Nothing below had shown with 40,000 phones. The import took 49 s, and the first peak had a p99 of 1 to 4 s in the one shard that was logged. Then:

| what happened | cause | fix |
| --- | --- | --- |
| After a checkpoint that recorded a sum, no vote was admitted for 50 s, and three servers were silent for a minute. | About 150,000 votes were erased in one commit. That is inferred from the timing. | [hang-420](../bugs/hang-420-erasure-stops-the-votes.md) deletes 4 MB in a commit. |
| Those servers killed their healthy workers. | The timer for a hung worker ran before the blocked peer had read the replies. | [gateway-workers.md](gateway-workers.md) |
| No later checkpoint listed them as reachable. | A checkpoint for size only ever shrank the layout. | [scale-20](../bugs/scale-20-returned-servers-stay-out.md) |
| The decision took about 70 s. | The other servers counted the absent ones' ranges again. | None; see below. |
| In round 2's peak, no visit succeeded for two minutes. | A keeper listed all of its blobs for each one that it stored: 70 to 80% of every main process. | [hang-421](../bugs/hang-421-keepers-list-all-shares.md) |

The run was ended there. It was not checked, since that build wrote its records only at the end; the generator now has a file that stops it early.

## Run 2, on `faf4cbf5`, seed 9702: exact, with two misses

All four rounds were final in 40 minutes, with 2,500,568 votes and no abort. Every check passed, including each row of each tally, which had 321 to 335 million entries.

| | measured | target |
| --- | --- | --- |
| visit p99 at the peak | 2.2, 1.9 and 3.8 s | 10 s |
| the same while the leader is killed | 3.7 s, and no visit failed | 30 s |
| the same while its zone is cut off for 30 s | **14,255 of 40,270 visits failed** at their deadline of 60 s; the rest of that peak had a p99 of 47 s | 30 s |
| from the quorum to the decision | **54 s** in round 1; then 3.7, 4.2 and 5.4 s | 10 s |
| memory; disk of a server | 2.8 GB; 6.7 GB | 8 GB |
| votes per core-second | **49.6** | 50 |
| CPU time of the last votes, relative to the first | 1.18, 1.02, 0.80 and **1.38**, at unequal rates | 1.2 |

83,686 phones were installed and as many vanished. Four rounds are too few for expiry to keep up: the registry grew to 1,074,262. Three times the peak was not run.
Outside the peaks, the generator kept 4,000 visits open, and the servers completed 1,400 to 1,900 votes, or nearly 4,000 confirmations, a second.

### The cut of a zone

The servers recovered by themselves, but only about 50 s after the heal, when the peak had ended. All nine main processes were at 92 to 102% of a core. A profile of three of them,
40 s after the heal, had over half of the samples of two in `FragmentStore._load_row`, below `handle_fragments_request`. A server that rebuilds the slices of the returned ones asks for
one vote at a time, and each answer reads, checks and decodes a whole row of fragments, because the requests come in another order than the rows, and 8 MB of them are cached.
In the third, `BlobWriter.check_timeouts` had a fifth.

Not tried: requests for many votes in the order of their rows, and a budget for that work, as folds have. New votes should also not wait for it.

### The first decision

It was not profiled. Round 1 has votes of 37 KB instead of 13, and 15 s of the 54 came after the last receipt. The probable cause is counting that had fallen behind the saturating load.

### What breaks next

The main process. In run 1 it was at 80 to 110% with over half of each machine idle. On a counting server it spent about 15% of its samples on merging pages, 9% on signing receipts, and 9% on
verifying the phones' requests. The first two now run in workers, yet run 2 saturated at about the same rate of votes. So the wrong guess was that a few large items bound it; most of its time
is spread over messages. Several logs were not built. They would divide the leader's share, which was a quarter of one process, but every server would still handle every vote.

## Run 3: the question

With [batched rebuilds and a budget that follows the load](zone-cut.md), do visits stay within 30 s during the cut, and does round 1 decide within 10 s? Do the servers keep their throughput at three times the peak, and recover by themselves?
Nine local servers could not answer that: on shared cores the phones' processes saturate before the servers' event loops do. The cluster is the same as before.

## Run 3, on `eaccc4d0`, seed 9921

The cut and the first decision now meet their targets, and the servers survive the overload. Round 4 missed two targets. All four rounds were exact, with 2,498,598 votes and no abort.
Its peaks had a p99 of 2.1 to 5.4 s, and its first three decisions took 2.3 to 3.6 s. The output is in the history of `benchmarks/results/million.jsonl`. The build also had the [cheaper gateway](gateway-cost.md), so no gain here belongs to one change.
Each main process logged its counting backlog every 5 s, and was sampled 25 times a second. The cluster was held for 43 minutes, which is 75 core-hours.

### Where the time goes

**The run took 2,333 s. The limit is 35 s**: 1 ms for each vote, the [roofline](voter-fleet.md) of one copy without confirmations, on 72 cores. Three bounds lie between those:

| bound | seconds | how it is counted |
| --- | ---: | --- |
| This build's CPU time, on all cores | 590 | 42,255 core-seconds / 72 |
| The schedule | 1,190 and more | 4.8 million visits at its highest rate of 4,000 a second. Peaks and the last votes of each round have a quarter of that. |
| This build's event loops | 1,540 | 0.66 of a core each, for 2,333 s |

Times are seconds since the first visit, at which the servers saw the stage end; they were polled every 0.25 s. The other columns are means of the nine servers until the 90%, in cores of 8, from the kernel's counters.
"Network" is the time in interrupts, and "stolen" is the remainder, which the hosts gave to other machines.

| stage | 50% | 90% | last | event loop | computing | network | disk wait | stolen | idle | MB/s written; sent |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| round 1, voting | 418.5 | 418.5 | 418.6 | 0.70 | 2.63 | 0.11 | 0.03 | 0.29 | 4.94 | 43; 18 |
| confirming | 553.9 | 554.1 | 554.1 | 0.48 | 2.06 | 0.16 | 0.04 | 0.16 | 5.58 | 40; 22 |
| round 2, voting, with the killed leader | 969.6 | 969.7 | 969.7 | 0.66 | 2.27 | 0.10 | 0.02 | 0.11 | 5.51 | 22; 14 |
| confirming | 1,107.7 | 1,107.8 | 1,107.8 | 0.51 | 1.95 | 0.14 | 0.03 | 0.07 | 5.82 | 24; 14 |
| round 3, voting, with the cut | 1,514.3 | 1,514.4 | 1,514.5 | 0.73 | 2.46 | 0.10 | 0.03 | 0.11 | 5.31 | 24; 11 |
| confirming | 1,655.6 | 1,655.7 | 1,655.7 | 0.57 | 2.18 | 0.16 | 0.03 | 0.52 | 5.11 | 23; 10 |
| round 4, voting, with the overload | 2,185.1 | 2,185.2 | 2,185.2 | 0.70 | 2.42 | 0.13 | 0.02 | 0.46 | 4.98 | 16; 8 |
| confirming | 2,330.4 | 2,330.5 | 2,330.5 | 0.60 | 2.19 | 0.16 | 0.04 | 0.41 | 5.21 | 31; 10 |
| within round 4: the overload | | | | 0.88 | 3.19 | 0.16 | 0.03 | 0.63 | 3.99 | 16; 11 |
| within round 4: from the quorum to the decision | | | | 0.26 | 0.94 | 0.06 | 0.01 | 0.36 | 6.63 | 1; 1 |

| visits | typical, s | slowest 1%, s |
| --- | ---: | ---: |
| at the first two peaks | 0.76 and 0.93 | 2.1 and 2.7 |
| with the leader killed | 1.6 | 5.4 |
| with a zone cut off | 3.7 | 19 |
| at three times the peak | 16 | failed at 60 |
| all votes of rounds 1 to 3, most with 4,000 visits open | 1.8 | 6.9 |
| all confirmations | 0.55 | 1.9 |

**Why the last were last.** No server ends a stage more than 0.3 s after the median one, since all learn one decision. The tail lies before the decision: in round 4, eight servers waited about 70 s for server 3.
It was a slower machine with more work: it held a slice, and 2.05 of its 8 cores were stolen in that round. The slowest visits of the cut began in its first 10 s.

**What the idle cores wait for.** Not the disks, which were busy for 5 to 9% of the time. While votes are unlimited, they wait for the event loops: in round 1, the leader's was mostly at 95 to 97% of a core, and those of the slices' holders at 70 to 90%.
While phones confirm, they wait for the schedule's rate.

**What stands in the way** is that one process for each server, through which every vote passes on all nine. In round 1, its samples were:

| | leader, which also counted | holders or standbys of a slice | a holder of parity |
| --- | ---: | ---: | ---: |
| the cell's leader; checking receipts is over half of it | 26% | | |
| phones' requests; their signatures are a third to a half of it | 9% | 12 to 15% | 17% |
| fragments, receipts and the log | 7% | 10 to 14% | 10% |
| counting | 7% | 3 to 10% | 1% |
| sending its effects, with messages to itself | 22% | 12 to 13% | 14% |

The rows overlap. `encode_frames` has 4 to 7%, partly because it encodes a large list of messages again for each halving. Several logs would divide the first row, but then the holders are within a third of their limit.
So twice the throughput needs several cells, in which a server sees only a part of the votes; that costs the tolerance of a lost zone unless there are 18 servers.

Round 4 also showed [a slow server's backlog](zone-cut.md#a-slow-server) and [a limit on returning phones](zone-cut.md#phones-that-return-late). Their two fixes came after this run, and have not run at this size.

## Run 4: the question

Since run 3, a slow holder refuses its count, rebuilds are paced by their replies, reads must be signed, and much of the protocol has changed. None of that has run with more than 40,000 phones.

- Are the rounds of 1,000,000 phones still exact, also with three times the peak, a zone cut off, a replaced disk and reads of a tally during a peak?
- Does a round decide within 10 s of its quorum if a counting server is lost just before, and within 30 s if one runs at a quarter of its speed?
- Which events take over 100 ms at that size?

One machine cannot answer that, for the reasons above: a server that is slow because nine share 32 cores with the phones says nothing about one slow server among eight fast ones. The cluster is the same as before.
A build that misses a target is fixed, and run again.

## Runs 4 to 6

The machines were of the same kind as in run 3, but their hosts were busier: while phones voted, the servers lost 0.6 to 0.9 of their 8 cores on average, and server 4, a holder and often the leader, 1.3 to 2.6.
Signals sampled each main thread every 20 ms. Each run happened once, so a difference of a few seconds is no result.

| | run 4 | run 5 | run 6 |
| --- | --- | --- | --- |
| build | `c398aa10`, before [standby sums](standby-sums.md) | `d5608441` with the change of `80ae1fe9`: their first form | `72377c3a` with the changes of `1ed17240` to `1651da4f` |
| schedule; seed | `million`, stopped after round 2; 7201 | `million`; 7202 | `million_close`; 7203 |
| exact rounds, none with an abort | 2 | 4 | 2 |
| decision without a fault; of that, after the last receipt | 8.8 s; 3.0 s | 10.2 s; 6.2 s | |
| decision after a counting server was killed; failed visits | 37 s; 246 | 13 s; 0 | 14 s; 0 |
| decision with a server at a quarter of its speed | | 11 s | 21 s |
| visit p99 in the first peak; with the leader killed | 7.0 s; 18 s | 11 s; 23 s | 11 s |
| CPU time of a vote in rounds 1 and 2, ms | 15.2; 13.7 | 15.6; 14.1 | 16.4; 14.6 |
| events over 100 ms; over 500 ms without starts | 1,035; 8 | 2,972; 34 | 868; 11 |

[Sizing](../../docs/sizing.md#measured-with-1000000-phones) has the other figures of runs 5 and 6. Server 4 got a new machine before run 6. Together with the run of full-size votes, the cluster was held for 190 core-hours.

In run 5 the slow server fell up to 45 s behind its messages, and checkpoints left it out twice, so it had no task at the decision. In run 6 it was slow only from 95% of the quorum on, and kept its tasks.
The visits were slower than in run 3 already in run 4. The busier hosts explain a part: the leader's process is the bottleneck. Whether the changes since run 3 explain the rest is unknown, since that build did not run on these machines.
The standby sums may add to it; the first peak's p99 rose in both runs with them.

### Where the time goes in run 5

The run took 2,941 s, against the same limit of 35 s; its 51,186 core-seconds would take 711 s on all cores. The columns are those of run 3, but the means cover each server's whole stage.

| stage | 50% | 90% | last | event loop | computing | network | disk wait | stolen | idle |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| round 1, voting | 561.8 | 561.8 | 561.8 | 0.68 | 2.14 | 0.10 | 0.02 | 0.57 | 5.16 |
| confirming | 701.6 | 701.7 | 701.8 | 0.79 | 2.50 | 0.17 | 0.04 | 0.78 | 4.51 |
| round 2, voting; the last server was killed | 1,202.5 | 1,202.6 | 1,262.1 | 0.75 | 2.21 | 0.11 | 0.02 | 0.57 | 5.09 |
| confirming | 1,353.0 | 1,353.2 | 1,353.2 | 0.82 | 2.44 | 0.16 | 0.03 | 0.67 | 4.70 |
| round 3, voting; the last server was slowed | 1,933.4 | 1,933.6 | 1,939.3 | 0.75 | 2.14 | 0.11 | 0.03 | 0.58 | 5.15 |
| confirming | 2,087.2 | 2,087.4 | 2,087.4 | 0.79 | 2.36 | 0.16 | 0.02 | 1.22 | 4.23 |
| round 4, voting | 2,757.7 | 2,757.9 | 2,758.0 | 0.80 | 2.30 | 0.12 | 0.02 | 0.85 | 4.71 |
| confirming | 2,927.9 | 2,928.1 | 2,928.4 | 0.78 | 2.28 | 0.15 | 0.02 | 1.28 | 4.27 |

At three times the peak, the leader was at 96% of a core: 12% checked receipts, 10% encoded frames, 7% served phones, and 7% counted. It admitted about 1,000 votes a second, which is the peak itself, so the backlog did not drain within the phones' 60 s.
Six of the 10% encoded the same set of voters for each holder; run 6 has a cache for that. It also had another leader, so its fewer failures are no measure of that change.

### Where the decision waits

The 10 s with a lost server are missed by 3 to 4 s, and no batch was counted again. In run 6, the kill came 10 s before the quorum, just before a checkpoint. By the servers' states, logged every 2 s:

| seconds after the quorum | what the round waits for |
| --- | --- |
| 0 to 4 | The cell closes. |
| until 5; on server 4, until 9 | The previous batch enters the running sums. Server 4 also has a backlog of 6,000 slices to count. |
| until 13 | The last counts travel, and each part is merged, hashed and labeled. |

In those 10 s, server 4 used 64% of a core: 13% encoded its count, 7% wrote to its workers, and 9% merged, decoded and hashed. So the round waits for the slowest machine, which has a batch of lag besides its last one. Run 3, on quieter hosts, took 3 s for all of it.
Not tried: encoding the pages of a count in the workers, and pausing the open round's fold during the close. The 21 s with the slow server had the same form: the running sums waited 25 s for the previous batch, probably for that server's count.

### Events over 100 ms

| run 6 | count | the longest, s |
| --- | ---: | ---: |
| Garbage collections | 349 | 0.65 |
| One height's closed set: its checksum, its decoding, and a holder's passes over it | 271 | 0.46 |
| Steps of the work queue, whose budget is 100 ms on a busy server | 124 | 0.34 |
| Others | 111 | 0.36 |
| A start; a new disk's registration of all phones | 12; 1 | 4.3; 2.0 |

The first three grow with the votes of a height, 20,000 to 60,000 here, and the start with the database. Run 5 also had the events of [limits-13](../bugs/limits-13-new-disk-blocks-and-recounts.md).

### Votes of the full size

Seven of those machines, with 2 cores each, served 40,000 phones with uniformly random votes (seed 7204, `ba9b6541` with the changes of `1ed17240` and `1dd8edeb`). The round was exact, with 852 million entries, and took 120 s from the quorum.
Nothing merges in such votes, so each batch of 9,500 has about 400 million entries, which three holders encode in their main processes. One of them used 65% of a core in that time: 17% encoded pages, 11% merged, and 8% decoded. The standby sums doubled those transfers, and have yielded since; that was not run again.

### Not run

A lower retention over many large rounds, full-size votes of 1,000,000 phones, the removal of a server and the join of another during a large round, and a zone that is lost just before the quorum.
