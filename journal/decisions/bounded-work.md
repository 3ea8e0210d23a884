# Work that grew with the votes

## Problem

The ledger's first version left five costs that grow with the votes so far, or with the length of an upload. Only the checkpoint at 2,000 votes a cell bounded some of them, and that waits 30 s,
in which a peak of 1,000 visits a second brings 30,000 votes. In a trickle, each vote is an entry of its cell's log, so a cost for each entry is a cost for each vote.

| cost | cause | change |
| --- | --- | --- |
| Each entry rewrote the whole log | One row for each acceptor | Segments of 8 KB, each written once. The log of a round of 1,000 peers has none. |
| Each entry, and each request for receipts, scanned all fragments, all admissions and all registered voters | Dictionaries and sets that were rebuilt | An index by voter; a bitmap of the awaited voters; the standby examines only new admissions |
| A restart read every fragment of the open height in one call | The keys were only in the rows of the data | An index row beside each row of 8 KB or more |
| One poll listed every released vote | A tally timeout releases all batches | Windows of 2,000 voters |
| An upload started again at a checkpoint | Messages of an ended height are dropped | The delegate renews it |

## The index of the fragments

| option | verdict |
| --- | --- |
| Index in steps, and answer nothing until that is done | Every caller needs a state for "not yet", the poll's inventory included. |
| The keys in the row's name | A row of 900 votes would have a primary key of 27 KB. |
| **A second row** | Chosen. Rows of earlier formats, and rows whose index is damaged, are read as before. |

## The inventory

| option | verdict |
| --- | --- |
| List a released batch again as a whole, by its checksum | Running voters have voted again by then, so the batch must shrink, which needs its vote ids. |
| The lowest 2,000 unlisted voters, without a cursor | Votes that cannot be rebuilt stay unlisted, and fill the window for ever. |
| Windows by height | The choice between two vectors of one voter needs all heights. |
| **A start index in the poll, and a stop index in the reply** | Chosen. A merge keeps the lower stop, so every entry below it is complete. |

A `Final` needs one pass over all windows that began after the close. A server that has not read its released heights yet answers with an empty window that ends at its start, so that is bounded too.
A server's removal waits for the `Final` while unrecoverable votes fill more than one window.

## The upload

The voter kept its vote, but sent it again at the new height, up to three times in a test with 32 kbit/s. The attempt and the codec survive a checkpoint, so the delegate now takes an `Upload` of the ended height, and
those that it had received for voters that the checkpoint does not list. The voter keeps its delegate if that is a holder of its new cell, and the connection is the same. If the delegate lacks the vote
after all, the leader's request for the fragments brings it, as after a restart. A delegate that a rebalance has moved to another cell cannot disperse, and forwarding would need a new authorization; that upload starts again, as does one whose number of slices has changed.

## Rounds that expire before their fold

With rounds of 60 ms and two retained ones, the folds of expired rounds never finished. Their stores stayed until their leases ended, and their blob writes for five minutes:
255 allocations a round on the proposer. Both now end with the round. The writer must also refuse a new write of such a round: dropping it in each check while a fold
renewed it made rounds ten times slower. `test_rounds_leak_no_memory_and_no_file_descriptors` covers the leak.

## Measured at 40,000 phones

Real servers on one busy machine, over loopback. 24,005 phones, the quorum, sent keyboard votes of 50,000 probes through the gateways, 150 a second. Times are indications.

| | 7 servers, two runs | 10 servers in two cells, one cell killed after 19,770 votes |
| --- | --- | --- |
| Until every receipt was in the ledger again | | 7 s, one abort |
| From the last receipt to the decision | 0.9 and 1.8 s | 12 s, at 41 s after the loss |
| Read of 250 rows | 0.05 to 0.11 s | |
| Erasure after the decision | 44 and 47 s | |
| Stored tally of one round, on one server | 26.5 MB | |
| Memory of the largest server | 125 MB before the round, 500 at 14,000 votes, 660 at 24,000 | 650 MB |
| Iterations of the event loop above 100 ms of CPU time | 46, the longest 273 ms (second run) | 50, the longest 283 ms |

Those are the figures before the next two sections. [Performance](../../docs/performance.md#other-costs) has the current ones.

### What grew

| in a census of the largest server | | change |
| --- | --- | --- |
| The counts' accumulators | 107 to 166 MB | Entries of 4 bytes instead of 8. They merge at half of the sum's size, and end with their height. |
| Running sums | up to 57 MB | The same entries |
| Dispersed votes | 35 MB, and 40 of garbage | A phone's fragments are dropped after 8 s. Equal fragments share one object. |
| Memory that `malloc` had free | up to 289 MB | It followed the peaks above. |

Memory still grows with the votes: a server keeps its part of the tally, which has an entry for each distinct pair of a probe and a class. For keyboards that is about votes^0.7. Keeping it on disk was rejected, since the `Final` would
wait for those reads. The earlier merges cost CPU time: an entry is sorted about three times instead of twice.

### What blocked

- A full garbage collection visited 3 to 5 objects for each vote, and took up to 209 ms. Those records are now untracked, and it takes up to 67 ms.
- Each event had its own budget of work, and one iteration can have many events. Only a check renews the budget now.
- A checkpoint elected the labels of its height, which delayed votes by 2.7 s at a join. It does so only near the quorum.

Wrong guesses: my first narrowing skipped tallies of one page, and so all running sums. The census forked the server, which lengthened the collections that it measured. The client's own pause after `unavailable` was in the first delays.

### Changes during a round

About 60 joins, removals, key orders, restarts and lost disks aborted nothing. The aim, no receipt later than 2 s, is met for a key order, a returning server and a join. A removal took 2.3 s.
A lost disk took 0.9 to 2.2 s on a quiet machine, and up to 8.8 s on an overloaded one. The other holders rebuild that server's slices in their event loops, in iterations of up to 175 ms.

## A million phones

I counted the operations on two fleet-wide sets by their caller, with phones in 20 chunks. One vote made about 90, an idle second 80, and one confirmation 110. A profile had hidden them, since each takes only 50 µs.

| cost | change |
| --- | --- |
| Each check of the proposer united, intersected and counted the voters | `VoteCounter` adds each report's new voters. |
| Each commit reported all voters of the height | Only the new ones, and all whenever a retry is due. The proposer already united the reports. |
| The leader and the holders computed who is missing among all phones | Among the acceptors; a running count |
| Each merge of confirmations wrote 125 KB twice, for the round and for the expiry | Up to 512 new members go to a second row. |
| Servers exchanged all confirmations and idle phones every second or two | At most 16 KB a second. Phones confirm to all listed servers themselves, so the exchange only repairs. |
| The ledger of an earlier height, and the recent removals, replayed the round's decisions | A snapshot every 16 heights; running sets |
| Each sum and each start decoded all archived vote ids | A height is examined once, and a row marks a complete round. |
| Each checkpoint examined all heights for votes to erase | Only a sum, an abort or a `Final` does. |
| A removal rewrote the archived ids of all expired rounds in one event | Steps of 50,000 ids |
| The first confirmations loaded every closed set in one event | Each batch is loaded when it is listed. |
| The cache of verified signatures was cleared only after 20 idle seconds, which a stream of installs never leaves | Two generations |

What remains for a vote is the repetition of the whole report, every 8 s.

Three simulated servers with 1,000,000 imported phones, votes of a few probes and no signatures ran one whole round: 601,860 votes in random order at 60 a second, in 294 batches, and then 499,980 confirmations.
The peers' CPU time for one vote was 821 µs for the first 50,000 and 875 µs for the last, and never above 931; for one confirmation, 392 to 468 µs. The longest event took 203 ms of CPU time, on a machine that was overloaded several times.
Samples of such events showed two causes, which are fixed: the repair of vote ids replayed a ledger for each height, and each listing of a height's rows scanned all pending deletions. I did not repeat the whole round after that.
