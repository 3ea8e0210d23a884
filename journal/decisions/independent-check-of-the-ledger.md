# The independent check of the ledger

Checkpoints, released cells, stored sums, the erasure of votes and the gateways replaced much of what the
[first check](independent-check.md) had covered. This check was made from the documented promises, by someone who had not written that code.
It records every request and answer on real processes while they fail, and checks the record afterwards. The harness is not part of this
repository, and imports no `tallynet` code; this entry says how to rebuild it.

**On `cd69f93`, no run lost data or gave a wrong answer.** Two wrong answers on earlier commits were found and fixed. One weakness
[remained](#sums-on-thin-links), and was [fixed later](background-work.md): thin links stored tallies much later than documented.

## Promises and their rules

| promise | rule |
| --- | --- |
| Final labels and records never change | All answers for a round are equal, on every peer and process. Each height has one decision, and the hashes link. |
| One vector of each participant | A vector is a function of seed, peer, round and variant, and a reserved probe names the variant. The checker sums them, and compares `tally_digest`, the labels, the count exponents and every row that was read. |
| An acknowledged vote counts, or its attempt is aborted | Each 200 and each receipt of the final attempt names the counted vector. No attempt acknowledges two. |
| A 4xx or 503 has no effect | The counted vector had a request that got 200, 202 or no answer, and never gets 409. |
| Votes of released cells are recovered | A missing one is a violation if under two servers were absent in the last 12 s or wiped since. Otherwise it is analysed by hand. |
| Strict order; no stale answer | Positions follow the chain. No process, and no later one, calls a served round not final. |
| 60% of the votes; no minority | Counted without removed voters. No side of a cut without the decision quorum learns a later decision. |
| Confirmations | No result is served as final before enough phones have begun to send their confirmation. |
| Certificates | Each verifies under the phone's list. Results equal the record, and participations and receipts the tally. |
| Margins and erasure | No status and no read says `lost`. Within 150 s of the last round, no database has a fragment of a final round. Then every retained tally is read without 30% of the always-on peers, and again without 75% of the servers. |
| Progress | A round ends within 150 s of the faults, and during an outage of 30%. `first_missing_round` becomes null on all peers within 200 s. No process exits. |
| Permissions | With a minimum of label votes, no tally is served without one. |

## Method

Each run has its own network namespace, with one loopback address for each peer, and runs an exported copy of one commit. Clients vote
on every peer: repeatedly, late, early, with other vectors at once, and with broken connections. Readers ask random peers for old and new rounds.
Up to three faults overlap for 240 s: kills, crash loops, pauses, partitions, one-way and partial links, loss, resets, full disks, wipes,
restores, joins and removals. Disk faults stay within the [bounds](../../docs/guarantees.md#bounds-for-safety).

### Ports of the earlier harness

| change in the product | port |
| --- | --- |
| `Checkpoint` | Outcome tag 3. It keeps the round and the attempt. The field `stored` has index 20 in a decision. |
| A removed voter stays a participant | Accepted only if a checkpoint or an abort of that round removed it. It counts for no quorum, target or cohort. A new mutation adds an unregistered participant. |
| Five acceptors need four | The rule for cuts uses that quorum. |
| Witnesses | A reboot overwrites bytes 72 to 103 of the host record. A volume snapshot hard-links `state/commit-N` and `state/stamp`, which keeps their inode and birth time, and copies the rest, with `blobs/` and `commits`. The restore does the reverse, and deletes the host record. In the final runs, `database_restored` was logged twice, for the two restores of `state/` alone, and not for the 10 of a volume. |
| `absent_cohorts` | Derived from `cohorts`, also for the records of the earlier release. |
| A refused batch is not repeated; `--allow-single-server` | None was needed: the harness repeats its batch, and keeps at least three servers. |

### Additions

- **Phones of the voter protocol**, written from its specification alone. Each request goes to a random gateway, and half of the phones are exempt from
  the packet filter, so they reach servers that are cut off. They send second vectors as a restored phone would. Tickets and new server lists are faults.
- **Faults at decisions.** Each of two to four faults stops half or more of a cell, 0 to 3 s after the decision that the previous one has caused. So it falls into a recovery, a fold or an erasure.
- **Every disk in turn.** Up to 30% of the servers are wiped at the first poll in which all report no missing round. No acknowledged vote may then be missing.
- **Votes every 1.5 s after the faults**, except in two runs. Without a pause, rounds take as little as 0.15 s, and expire before their sums are stored.

Twenty mutations of a valid history, such as a doubled vote or a changed receipt, must each trigger their rule. All do.

## Results on `cd69f93`

Seeds 72001 to 72021, in this order, each run once. Runs have 600 probes and 300 classes unless noted. "Small cells" have 3 to 5 holders.

| fleet | faults | rounds | aborts | checkpoints | wipes |
| --- | --- | --- | --- | --- | --- |
| 15 servers, small cells | broken cells, disks | 160 | 5 | 4 | 2 |
| 7 servers at 256 kbit/s, 20,000 probes | kills, pauses, cuts | 14 | 0 | 0 | 0 |
| 12 servers, small cells | every disk in turn | 86 | 0 | 1 | 12 |
| 7 servers that do not vote, 20 phones | every disk in turn | 14 | 0 | 16 | 28 |
| 14 servers, 20,000 probes | every disk in turn | 66 | 0 | 2 | 42 |
| 13 always-on peers, small cells | at decisions | 26 | 8 | 8 | 10 |
| 10 servers, 24 phones, small cells | at decisions | 9 | 9 | 9 | 4 |
| 7 servers, 20 phones | at decisions, membership | 18 | 0 | 4 | 9 |
| 12 servers, small cells, long rounds | broken cells, membership, disks | 14 | 5 | 5 | 8 |
| 7 servers, 20 phones | mixed, lists, tickets | 31 | 0 | 1 | 1 |
| 10 servers, 22 phones, small cells | broken cells, lists, tickets | 19 | 1 | 2 | 0 |
| 10 servers, 8 intermittent peers, small cells | broken cells, membership, one-way links | 31 | 3 | 2 | 1 |
| 3 servers that do not vote, 9 intermittent peers | all killed, wipes, joins | 13 | 0 | 4 | 8 |
| 14 always-on peers, small cells | all | 56 | 2 | 3 | 0 |
| 7 servers | all | 240 | 0 | 1 | 4 |
| 5 servers, 8 retained rounds | all | 86 | 0 | 1 | 2 |
| 7 servers, 7 intermittent peers, 2 votes for a label | all | 37 | 0 | 1 | 0 |
| 10 servers, 3,000 probes | lasting partial faults of 30% | 138 | 0 | 1 | 0 |
| 5 servers, 10 intermittent peers | a minority with all acceptors | 15 | 0 | 3 | 0 |
| 8 servers | disks, membership | 99 | 0 | 2 | 3 |
| 40 servers, 5,000 probes | mixed, outages | 47 | 0 | 1 | 3 |

In sum: 291,323 requests, 1,219 final rounds whose tallies were all recomputed, 24,985 acknowledgements, 10,301 certificates, 563 kills of always-on peers,
138 pauses and full disks, 101 packet filters, 137 wipes, 12 restores, 28 joins and 10 removals. In 20 runs, the last votes were erased 18 to 66 s after the final reads, and all 1,778 reads after losses were right.

| directed run | result |
| --- | --- |
| Upgrade from `c73fe01` with 19 final rounds and an open one: one cell, many cells, intermittent peers (seeds 72031 to 72033) | 8,343 of 8,343 checks, also after the erasure and without 30% of the peers |
| Every server is backed up while rounds run, restored and recovered (72043) | 26 of 26 records and tallies |
| The two wrong answers below (72041, 72042) | Neither recurs. |

After `6189b70`, which changes the keepers of recovered votes, nine runs with over 7 servers and 110 s of faults followed (seeds 73001 to 73009).
They had 859 rounds and 27 aborts, and no violation. Two votes of an aborted attempt were not recovered, during a cut (73007). Both directed orders passed again.

The simulator ran 380 new seeds of up to 12 peers on `cd69f93`, and 200 with long rounds. None broke a promise, and two of the 380 stalled ([hang-400](../bugs/hang-400-fold-waits-behind-partial-links.md)).

### What fired, and why

- The run on thin links failed the rules for erasure and for reads after losses; see below.
- The rule that a peer's status remembers its acknowledged vote fired twice in seed 72012. The rule was wrong: the attempt had been aborted while
  the voter was cut off, and the round was decided without it. `vote: none` describes the last attempt. The rule now exempts only that case.
- Eleven acknowledged votes of aborted attempts were not recovered. Each time, the holders that had the vote were stopped or cut off until the round's end, or until 1.3 s before it.
- Four times a round seemed to close before its straggler timeout. Each followed a checkpoint, which starts the record's `quorum_time` again while the timeout keeps running.
  An earlier case was traced by its acknowledgements, and had waited the whole timeout.

### Sums on thin links

With seven servers at 256 kbit/s, whose roster stated no rate, no sum of 14 rounds was recorded while they ran, nor in the next 177 s, although the network was idle.
The disks had some blobs of 12 rounds. The likely cause, from the code: a fold that misses its 60 s yields to another round, and each later proposer candidate starts folds too, so all share the links and few end.
Restarted and left idle, the same network stored the remaining 13 rounds in 510 s, 2 of them in the first 360 s. The doubling timeouts do end it.

Without two of the servers, 5 of 14 concurrent tally reads got 503 after 30 s. Nothing was lost: read one at a time, those five took 1 to 5 s, and were right.
Without five servers, 13 of 14 failed, as expected of tallies that are not stored. With uplinks of 256 and 1,000 kbit/s (seed 71204, `d91263f`), 37 of 39 rounds were stored after 150 s.

## Found on earlier commits

The same harness ran 21 times with the last phase, and 3,123 rounds, on `2043566`, `e80d995`, `d91263f` and `fea2046`. **No random run found either wrong answer.** Both came from
reading the code for an order of events that breaks a promise, and then forcing that order on real processes. Do that first next time.

| finding | order of events | fix |
| --- | --- | --- |
| The uncounted vector got 200 with the final attempt, and the counted one 409 | A checkpoint lists a vote, and its holders stop at once. An abort releases it. The voter, with a new disk, gets another vector counted. Once the sum was recorded, `find_batch` returned the released batch. | `f90624a` |
| A vector that got 409 was counted | One of three holders is cut off from the leader. A voter is acknowledged, loses its disk, and uploads a second vector. The other two holders stop, and the recovery takes the lower vote id. | `bc4151d`; `cd69f93` closes a narrower order, which was only read |
| A server listed a readable tally as lost for 22 s (seed 71122) | It restarted, and searched for a blob of a sum that the `Final` had replaced. | `7506f8a` |
| Rounds of under 1 s starved folds, repairs and a removal (71102) | Each decision closed the transfer gate for 1 s. | `4161e98` |
| A backup could lack both a sum and its votes (only read) | A `Final` replaces the open round's sum between the copies of the database and of the blobs. | `3899593` |

With several cells, `first_missing_round` is seldom null on all servers at once while rounds follow each other within seconds: disk replacements waited up to 100 s (71201). With rounds of under 1 s past the retention,
it never was in 200 s (71101, 71102 and 71121, on `e80d995`), since each expiring round is missing for a moment. It was null soon after the votes paused. The one such run on `cd69f93` passed, but no fix aims at that.

One run (71021) was void: its four paused peers were continued and stopped from outside when the shell that had started them ended. Start each run with `setsid`.

## Not covered

- Over 42 peers, so no cell of the default size beside another, no forwarders and no checkpoint for size. The 50,000 probes ran only in directed runs.
- Real power loss, wrong clocks, damaged files, several machines, and resumed snapshots of running machines.
- Faults beyond the bounds, lost labels, a dropped sum, and `cluster recover` under faults or with gateways.
- The product's own phones and votes in parts, which the [check of the gateways](independent-check-of-the-gateway.md) is about; learners; key rotation; modified peers.
- Few restores and removals happened, since each waits until no round is missing.
