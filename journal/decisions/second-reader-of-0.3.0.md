# A second reader of the last changes of 0.3.0

Random faults had found little, and reading had found most bugs. So a model that had written none of the code read every change of `src/` from `79114480` to `2274abc2`, except for
renames, the allocator's settings and the commands' messages, and the Java library's task change. For each it looked for an input or an order of events that breaks a promise. [The ported tests](ported-fault-tests.md) have their own review.

## Found

| finding | how | outcome |
| --- | --- | --- |
| Phones never voted again after a recovery that undoes a task switch, for two causes. | Reading, then real processes | Fixed: [hang-800](../bugs/hang-800-recovery-undoes-a-task-switch.md) |
| Each inquiry of a modified phone added an entry to every server's memory, until the next decision. | Reading | Fixed: a server denies 8 vectors of a phone, and then answers that one may exist. |
| A returning phone waited 30 s for its registration. | Seed 7702409 | [hang-711](../bugs/hang-711-arrived-burst-delays-a-registration.md). The reader wrongly blamed the simulator's limit. |
| Partial links of many servers cause repeated checkpoints. | Seed 7900249 | Known issue: [hang-801](../bugs/hang-801-renewals-under-partial-links.md) |

No loss and no wrong answer was found.

## Tried

The usual seeds are too small to reach the new paths, so two sweeps lowered their thresholds.

| mechanism | trial | result |
| --- | --- | --- |
| Batched rebuilds, split rows | 459 simulated seeds with phones, with batches of 1 or 2 votes and rows of 60 bytes; 271 rebuilt a batch | Only hang-711, which fails without those changes too |
| Paced proposals | 190 simulated seeds with few servers, a fifth of the rate and bursts of 2 ms; 189 queued a part | No failure |
| The relay tree of few servers | 2,500 random layouts, with rates of 0 to 1,000,000 kbit/s, and absent, leaving and demoted peers | Each node has a path to the root, and no outbound-only peer relays. |
| HTTP and TLS in the workers | 400 loopback connections with TLS 1.2 and 1.3: up to 5 pipelined requests of up to 300 KB, chunks, trailers, empty headers, `Expect`, records and segments from 1 byte, slow readers | Each echo was exact and ended with `close_notify`. No buffer or connection remained. |
| The tokenizer's shortcut | 99,456 chunks, against the general path | Equal |
| The manual of `c73fe01` | Its README, tutorial and `simulate-fleet` commands (with 24 peers) ran; its options and documented Python names were compared with today's. | They run, and the tutorial prints its output. No option or default changed. Its example programs are unchanged. |

The frontend's callbacks were compared with `parser.pyx` of httptools 0.9.0. For `ssl.SSLObject`, only the trial above was used, not its source.
The shortening of the changelog lost no upgrade step. Of the limits that it dropped, those that still hold are in the manual, except for two costs that were not checked against today's code: a second fsync in each commit, and a second fetch for a tally read that waits over 10 s.

## Suspected, and wrong

- That a restored fragment could change a standby's gaps while it iterates over them. Fragments arrive only in later events.
- That a worker's cached state could outlive a recovery or a new list. Both change the version, and a gateway that signs nothing has version 0.
- That proposers and acceptors use different quorums for an expiry. Both take the lowest planned one.

## Left, from reading only

- A connection keeps the body limit of the task at its start, for up to 120 s. After a switch from under 25,000 probes to a task whose votes exceed that limit, a vote on such a connection gets 413 `too_large`. The next connection works.
- No limit covers the answers that phones have not read, except for those on connections. With 1,000,000 probes, one address can hold a few GB for 120 s.
- A Java keyboard that skips rounds with `backlog` across a task switch learns nothing from the first round that it gets, since only that result names the task's file.
