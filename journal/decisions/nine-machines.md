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
[million.jsonl](../../benchmarks/results/million.jsonl) has the output.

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
