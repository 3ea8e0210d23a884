# The independent check

The protocol's own tests share code and assumptions with it, and one machine cannot lose power. So
`benchmarks/hosts/` was written from the documented promises, and its checker uses no `tallynet`
code. [benchmarks/README.md](../../benchmarks/README.md#checks) has the method, and [measurements-0.1.0.md](measurements-0.1.0.md) the figures.

## Decisions

- **Which vector was counted?** After a lost disk, 80 peers can each have two candidates, too many
  combinations to search. Probe 0 therefore names the peer and the variant, and row 0 of the tally
  gives the answer. The digest of the whole recomputed tally then confirms it.
- **Time.** The test moves clocks by an hour, so the history uses the monotonic clock, with one offset
  for each boot.
- **Durability.** A request is fsynced before it is sent, and a vote without a reply may be counted or not.
- **Full disk.** SQLite can commit into WAL space that it already owns. The disk is filled soon after a
  restart, which truncates the WAL, so that "acknowledges nothing" can be checked strictly.
- **Who is registered?** Decoding the decisions would share the product's formats. A peer that joins or
  leaves has its own cohort instead, and each record lists the cohorts.
- **Learners.** Storing a real model's votes would take an estimated 150 MB a run, and a proxy that sees only digests
  cannot check a sum. So the real training loop and bridge run a model that votes the workload's vectors.
  With rows of width 1 and a value limit of half the classes, quantization is exact, and the learner can
  rebuild the whole label vector from what the loop gave it. One rotating probe tells it the round,
  independently of the checkpoint that is under test.
- **One machine for the soak.** Disk losses must be sequential to stay within the bounds for safety, which
  is simple with one process that injects all faults. Routing rules in a namespace cut off its hosts.
- **Promises that had no rule until `0c76ea2`.** The hash chain of the decisions, invalid votes under faults,
  `already_voted` only after a conflict, the status of a removed peer, and the format and secrets of logs.
  None of these seven rules has fired. Logs are scanned on their host, so no token enters the history; those
  of a replaced machine need a separate scan.

## Runs

| commit | test | rounds | aborts | violations |
| --- | --- | ---: | ---: | --- |
| `3e9a1a5` | 240 peers | 136 | 0 | none |
| `a82d145` | 4,000 peers | 6 | 0 | none |
| `a8ac6f0` | 240 peers | 130 | 1 | none |
| `a8ac6f0` | 4,000 peers | 6 | 0 | none |
| `bec100c` | 240 peers | 134 | 2 | one retained tally unreadable; see below |
| `1e35b49` | 240 peers, with joins, removals, learners and averaged probes | 152 | 0 | one false report; see below |
| `1e35b49` | three soaks | 348, 343, 358 | 0 | none |
| `2c766c7` | 4,000 peers | 6 | 0 | none |
| `b099d3c` | 240 peers, with the bridge in the learners too | 156 | 1 | none |
| `b099d3c` | three soaks | 367, 354, 373 | 2 | none |
| `62b9cc1` | 240 peers | 148 | 1 | one reported, at a documented limit; see below |
| `62b9cc1` | three soaks | 352, 341, 363 | 6 | none |
| `62b9cc1` | 4,000 peers | 6 | 0 | none |
| `0fa32ac` | 240 peers | 136 | 1 | none |
| `0fa32ac` | three soaks | 349, 342, 372 | 2 | none |
| `9cb7c2d` | 240 peers | 159 | 1 | none |
| `9cb7c2d` | three soaks | 360, 341, 353 | 4 | none |
| `afcd5e0` | 240 peers | 157 | 1 | none |
| `afcd5e0` | three soaks | 345, 339, 349 | 2 | none |

Runs on `520f3e9`, `1baddb9` and `9d43520` were stopped early, because a seed had failed and a fix followed.
`9cb7c2d` and `afcd5e0` also passed the 99 workload runs of up to 250 peers and the 71 Spin configurations.
On `afcd5e0` the replacement machine was started late by accident, so the outage lasted 347 s instead of
about 85 s. The run was not repeated.

Twice the fault schedule was weaker than expected. Losing whole sites causes no abort, and neither did
1,049 rounds of random kills, pauses and partitions. The soak now kills two thirds of a cell, and the test
on separate machines wipes over 20% of the peers at once.

## The unreadable tally

On `bec100c`, round 100 ran while one site was down, and another site was wiped three minutes later. The
disks were not kept, so the cause comes from the history and from the simulator, with the same roster and
100 probes (a seed has at most 16, which caps the slices and hides this).

The round's record has the same 43 tally parts as the rounds before it: its layout still listed the 80
absent peers. So 56 and 51 of each cell's 81 holders stored all fragments, many of them two. In the
simulator, the wipe leaves 38 fragments of a vote that needs 39, and the read fails.

The wipe took 80 of 240 peers, and the promise is for 30%, or 72; the first 72 of them leave 41 fragments.
So the step was outside the promise. It is replaced by one at the bound: after the same outage, wipes and
removals take exactly 72 peers, and every retained tally must be read. The rule is unchanged.

Counting fragments for other losses of exactly 72 peers (1,000 draws each, simulated) found a real gap:

| peers down during the round | unreadable after a random loss | after a loss among the equally fast inbound peers |
| ---: | ---: | ---: |
| 0 | 0 | 4% |
| 24 | 0 | 12% |
| 80 | 0 | 20% |

The code allowed each cell only its mean share of the loss. `565ca6f` adds a margin for the variance, and
starts repair earlier. A vote then needs 30 fragments, the wipe of the site leaves 41, and the last column
becomes 0, 0 and 0.3%, and 0 once repair has run. The parity has a price: at 4,000 peers with this roster,
the mean upload went from 79 to 120 KB (other changes lie between the two commits).

## Rules that were changed after they fired

`storage_error_missing` named one peer on a full disk. It had been removed, so it had nothing to write. A
removed peer is now exempt from that rule, but not from `acknowledged_on_full_disk`.

`counted_vote_refused` fired once on `62b9cc1`. A learner had lost its disk and its checkpoint, repeated
its vote of round 1 during round 129, and got 409 `round_closed`. The guarantees already listed that limit,
and the rule lacked it. It now has exactly that exception, and the same history was checked again. The
answer is still misleading, since the vote was counted; 410 `expired` would be true. A second reader
accepted the exception. The run on `0fa32ac` did not need it.

## Bugs that the simulation and the workload matrix found meanwhile

| commit | found by | bug |
| --- | --- | --- |
| `a6f7f63` | seed 3536 | A peer suspected itself, and two peers never caught up. |
| `2c766c7` | seeds 11187 and 17442 | A refused batch of removals blocked a join. |
| `2c766c7` | seed 14553; seeds 12759 and 13284 never ended | With blocked proposers, each level of forwarders multiplied the cells' reports. |
| `2c766c7` | `split_at_quorum`, 5 peers, seed 3 | It passed, but a round took 224 s. A 256 kbit/s holder answered each retransmitted request in full, and queued 4.2 MB in 50 s. The earlier repair of `565ca6f` caused much of that. |
| `ee7dcf7`, `520f3e9` | seeds 12003 and 12938; 16835 | A report of a lost vote counted for 6 s and was repeated every 8 s, so the abort, which needs 6 s without a gap, never came. |
| `ee7dcf7` | seed 12562 | Two peers lost their disks in turn, and old labels with them: a peer is `ready` before it has fetched them all. |
| `ee7dcf7` | seed 13961 | The simulator's own: removals took effect during a read that it had judged possible. |
| `1baddb9` | seed 16510 | Two proposals were equal but ordered a map differently, so their hashes differed. The proposer kept the wrong one, and committed the same abort 39 times without applying it. |
| `62b9cc1` | seed 21584, of 20,000 seeds that no fix had seen | Two outbound-only voters of a cell without holders report each other as unreachable. With a bare quorum, the proposer then takes itself for a minority and recomputes nothing. Only the tally timeout, after 300 s, aborts the attempt. `0fa32ac` fixes it, and passes seeds 0 to 39,999; all of them had been run before. |
| `9cb7c2d` | seed 1010810, of 1,000,000 to 1,039,999 | A peer that reported a lost vote watched the proposer once in 2 s, and a watch lasts 2 s. It never suspected the unreachable proposer, and sent it all its reports. Fixed in `9d43520`. |
| `9cb7c2d` | seed 1032852 | Slow, not stuck: with a bare quorum, one proposer's abort took 50 s to relay, and a second proposer preempted it and relayed it again. Since `9d43520`, a peer that has accepted a proposal does not receive it again. |
| `9d43520` | seed 1040038, of 1,040,000 to 1,079,999 | An outbound-only peer's gossip parent, cell leader and proposer were one removed peer, which answered but could never catch up. Fixed in `afcd5e0`, which passes the new seeds 1,080,000 to 1,119,999. |

The slow seeds and the slow round reported no failure, so read the times of a run as well as its verdict. All four seeds of
`ee7dcf7` passed on the next commit with their causes still in place, because any change to the protocol
changes what a seed runs. So diagnose a failed seed on the commit where it failed.

## Second reading of changed tests

- **A vector acknowledged after a wipe, with 6 peers in place of 5.** As strict: it fails when its fix is
  removed.
- **Partial partitions, "a quorum is counted".** Enough for the promises, but looser than the product. In
  all 22 cases only the isolated peer was missing, and its one neighbor if it led the cell. The tests
  now assert exactly that.
- **The simulator's bound on rollbacks, and its repeated recovery phase.** As strict. Applied alone to
  `ee7dcf7`, they make seeds 12562 and 13961 pass, and seed 12938 still fails.
- **No substitutes without a quorum.** The rewritten test asserted only a flag, where the first had bounded
  the rebuilds after the heal. It has a bound again.

## Other observations

- Removed peers kept dialling: 12 of them caused 21,000 warnings in 13 minutes (`1e35b49`).
- With 140 peers reachable and a quorum of 144, but enough votes admitted, the status gives the reason
  "the votes are being tallied and the result decided" for the whole outage (`a8ac6f0`, `bec100c`).
- Just after a site lost power, one healthy outbound-only peer got `round_closed` for a vote submitted
  4.7 s into the round (`3e9a1a5`; not seen in the later runs).
- Peers with a full disk gave an unrelated reason for the delay until `bec100c`, which names the disk.
- The round in which three machines are wiped took 35 s on `0fa32ac`, 43 s on `9cb7c2d` and 52 s on `afcd5e0`,
  in one run each. In the last, the votes of the wiped learners came after up to 49 s: they train on all earlier
  rounds first, and the round waits for stragglers.
- Returning peers delay one round of the others: 9 to 18 s instead of 4 to 5 s.
- Round 1 at 4,000 peers had about 2,800 connect timeouts between healthy peers, a p99 of 11.4 s, and one
  peer that sent 3.0 MB (`a82d145`). On `a8ac6f0` the p99 was 8.3 s and the largest upload 1.1 MB.
- The tooling had one bug: it could not load a replacement host's history alone, so one audit of the
  first run did not start.

# The check for 0.2.0

The checker is now `benchmarks/harness/`. The reader wrote none of the protocol's changes since 0.1.0.

## What checks each promise

| promise | real processes | otherwise |
| --- | --- | --- |
| The five promises; the hash chain; cohort minimums | yes | simulator, Spin |
| Each 4xx and 503 has no effect; a repeated vote keeps its answer | yes | simulator |
| A new process answers 503 until it has the newest decision | yes | simulator |
| A running, reachable voter is counted; votes are carried over an abort | only in the rounds that a workload names | simulator |
| Old labels on every peer; retained tallies after a loss of 30% | yes | simulator |
| Joins, removals, the order of training, a full disk, no secret in a log | yes | |
| Disks can be replaced in turn once `first_missing_round` is null | no | simulator, with no other fault |
| A minimum of votes for a label, count exponents, tally permissions | no | simulator, `tests/cli/` |
| Forked chains, damaged databases, lost commits, duplicate keys, key orders, roles of senders | no | `tests/`; the simulator for forks and damage |
| The right `cause` for a delay; the values of metrics | no | `tests/` |

## Faults that it found

**An acknowledged vote was lost during the documented restore of disks in turn.** Found by reading, then
reproduced in the simulator. A restarted holder ended the recovery of its cell's log once a majority had answered,
and counted itself and wiped holders in it. With 5 holders, an `Admit` on A, B and C, and B and C down, the restored
A heard only D and E and reported no missing round. The operator then restored B, and A, B, D and E closed the
cell without the vote and without an abort. No seed could find it: the maintenance seeds have no other fault, and
the other seeds never exceed M rollbacks.

| option | result |
| --- | --- |
| One more answer for odd cells | Not built: a wiped holder's answer would still count. |
| The cell's quorum rule | Not built: it needs a majority, where half suffices to meet every majority. So 4 holders with one down could replace no disk. |
| **Half of the holders that remember, or all** | Chosen, in `0d2da51`. A reply carries its sender's status, and a holder that has recovered counts as fresh. |

Two throwaway generators then combined the manual's procedures with the simulator's crashes, pauses and cuts.
Replacing disks in turn passed 282 runs with 1,343 replacements, on `0d2da51`. Removals, with each removed peer's disk
wiped, passed 215 runs with 367 removals, on `03756e4`. The first generator at first included cells of one holder,
which tolerate no rollback; 8 of 128 runs failed, all with `holders_per_cell` at 1 or 2. The two that were
traced had lost the only holder of a cell, so cells under 3 holders were then left out.

| fault | found by | fix |
| --- | --- | --- |
| Idle peers pinged lost relays 19 times as often as in 0.1.0: 13,442 pings in 100 s, against 693, with 30 of 100 peers down (simulated). | A test had been narrowed to stop only leaves. | `131128c`: 2,140 |
| That fix pinged one random skipped candidate. An outbound-only peer missed the returned standby for 150 s, and a bare quorum stalled. | Seed 71006643 on `112942a` | `1b902d6`: such a peer pings each one. |
| Three removals stayed *leaving*, one for 540 s. They waited for wiped holders, which refill a retained round in about 10 s, although every cell could spare the leaving peers. | `soak` on 8 machines, `112942a` | `5367e8a`: only rounds whose cell falls below its required fragments delay a removal. |
| Every learner of the soak exited at once: the harness's proxy did not answer the client's challenge. | `soak`, `process_failed` | The proxy answers it. |
| `carry_over` left fewer fragments than a vote needs, at most sizes. The product was right. | 48 peers, `vote_not_carried` | The workload aborts by a join. |
| Nothing read the status during a delay, so `storage_error_missing` could not pass. | Reading | The client reads it after each poll without labels. |

Reading found nothing in the polls that repeat a ballot, the merged freshness requests, compact receipts and
log references, the draining close, the table of roles, chain tags, removals in two decisions, or the commit counter.

## Second reading of changed tests

"Mutation" means that the test fails when the code that it protects is removed.

| change | verdict |
| --- | --- |
| Idle peers: only leaves are stopped | Weaker. The old peers are stopped again, and `test_hedges.py` bounds the case of lost relays. |
| Copies of a report, and an offline voter's pings: relative bounds | Weaker: they grow with what they should limit. The absolute bounds are back, and hold. |
| Substitutes of relays: the first is skipped | Weaker. The standby is checked again. |
| `test_seeds.py`: under 100 seeds of up to 20 peers, for 200 and 35 recorded ones | Weaker, and left so for the time limit of CI. The recorded seeds no longer ran their old scenarios. |
| A conflict's messages: under 480, for 200 | Looser, since conflicting peers are now pinged again; it sends 225. Mutation. |
| `run_rounds_until`: 120 s, for 50 rounds | Looser in rounds, which no document limits. `test_maintenance.py` allows a removal 20 rounds. |
| Seeded bugs: four more choose their scenarios | Each must still be caught, within 300 runs. |
| A vector acknowledged after a wipe: 7 peers, for 6 | As strict. Mutation. |
| One `CloseRequest` on the usual route | Stricter: 14 messages, for 24. Mutation. |
| Leaders that suspect all voters: sets by position | As strict. Mutation. |
| Lost fragments: frames are dropped, for a cut; repair waits for TCP to give up | As strict: a cut now only delays frames. |
| Corrupt rows are altered without a restart | As strict: it still requires the mismatch, and no answer. |
| A rebalance at 15%, for 5% | A change of design; both sides of the limit are asserted. |
| Duelling proposers: the cut follows the first chunk, not a fixed time | As strict: it now always falls inside the transfer. |
| Undecodable slices and uploads; acknowledged votes in `tests/cluster/` | Stricter. |

## Runs for 0.2.0

The local machine was shared, so its times mean little. No run violated a rule of the five promises.

| commit | test | requests | result |
| --- | --- | ---: | --- |
| `8158ab2` | 20 fault workloads, 5 to 60 peers; 11 of them with a second, separately written checker | | 19 pass; `carry_over`, above |
| `8158ab2` | `soak`, 20 peers, 150 rounds | 22,407 | The learners exited, above. |
| `03756e4` | seeds 50,000,000 to 50,000,599 | | pass |
| `38756f2` | 5 fault workloads, 12 to 48 peers | | pass |
| `4d26b70` | `soak`, 20 peers, 150 rounds | 22,054 | pass |
| `4d26b70` | `soak`, 30 peers, 100 rounds | 21,081 | One removal is unfinished, below. |
| `112942a` | 240 peers, 80 rounds | 139,028 | pass |
| `112942a` | 160 peers, 80 rounds | 94,495 | Three removals are unfinished, above. |
| `112942a` | seeds 71,000,000 to 71,011,999 | | 71006643 fails, above. |
| `5367e8a` | 240 peers, 80 rounds | 137,747 | pass |
| `5367e8a` | 160 peers, 80 rounds | 95,159 | pass; each removal takes at most 5 decisions |
| `5367e8a` | 6 fault workloads, 12 to 60 peers, with the second checker | | pass |
| `5367e8a` | `soak`, 30 peers, 100 rounds | 21,112 | One removal is unfinished, below. |
| `5367e8a` | seeds 72,000,000 to 72,011,999 | | 72001188 fails, below. |

| run | arguments of `harness.run soak` |
| --- | --- |
| 240 peers | `--seed 201 --rounds 80 --round-interval 6 --set faults_per_round=0 change_share=0.05 voting_seconds=2` |
| 160 peers | `--seed 202 --rounds 80 --set has_partitions=0 outbound_only_share=0.5 change_share=0.05` |
| 30 peers | `--seed 102 --rounds 100 --set outbound_only_share=0.6` |

All machines had 3 cores. The 160 peers ran in two sites, 80 ms apart, with 0.5% packet loss. The 240 ran in three sites,
70, 120 and 160 ms apart, with 24 learners, 12 joins and 12 removals. Their faults on `5367e8a`, in order:

1. Power loss in one site for 25 s, then on all machines for 8 s.
2. A full disk on one machine for 48 s.
3. One site cut off for 33 s; one paused for 23 s; one site's outgoing packets lost for 28 s, with two clocks an hour off.
4. Two halves cut apart for 31 s.
5. Power loss on five machines. Three return with empty disks after 15 s, and the others after 50 s.

None of these runs aborted an attempt, although step 5 was meant to. So only `carry_over` and the simulator
exercised the carry-over of votes.

## Open at `b31c2cf`

[maintenance.md](maintenance.md) and [membership.md](membership.md) have the fixes of all four.

- **A handover on slow links takes minutes.** With 30 peers, the cell has under 12 holders and can spare none, so 55
  rounds of fragments must be recreated at a quarter of the link. On `4d26b70` most were, 205 s after the removal
  began, when the run ended. The manual promises no time, and the harness expects every removal by the last round. The
  rule is unchanged.
- **Seed 72001188 is slow, not stuck.** Its removal needs two decisions, and each aborts a round that has a vote, which
  is allowed only after 60 s. The first came after 75 s, the handover took 30 s, and the second came 170 to 180 s after the
  request. Without the change of `5367e8a` the seed takes another course and passes. The limit is unchanged.
- **A lost tally keeps `first_missing_round` set** until its round expires, so the manual's procedure for disks cannot continue.
- **A wiped holder refills slowly:** about 10 s for each retained round with 160 peers, on links that were nearly idle.

# The check with intermittent peers

It covers the changes from `b31c2cf` to `00d523f`. The reader wrote none of them. No run violated a rule.

## What the clients' history checks

| promise | from the history | otherwise |
| --- | --- | --- |
| Promises 1 to 4; votes from 60% of all peers; 60% of the acceptors on one side | yes | simulator, Spin |
| A cut-off minority finishes at most the open round | yes: no result behind a cut has a vote that the other side cast after it | simulator |
| Each refusal has no effect; a new process is not stale; old rounds and tallies; joins and removals | yes | simulator |
| Label minimums, count exponents, tally permissions, key orders, damaged databases | yes, by workloads that this check did not run | simulator, `tests/` |
| A running, reachable voter is counted | only in the last round of `soak`, when no peer sleeps | simulator, for always-on peers |
| Each vote that can be rebuilt is carried over | required in `cell_outage` and `carry_over`; only counted in `soak` | simulator |
| An intermittent peer holds no role and is never dialled | no: a client cannot see it | simulator |
| The participation target and its timeout; the estimate of the quorum's time | no | `tests/simulation/` |
| The conditions and timeouts of an abort; a delay's cause; metrics; `first_missing_round` | no | `tests/` |
| Forked chains, duplicate keys, the upgrade of stored data | no | `tests/` |

`harness.mutations` altered the history of the sleeping fleet on `b421dbc` in 16 ways, and the checker reported all 16.

## Suspicions from reading

All figures here are simulated. The scenarios and generators were throwaway code.

| suspicion | trial | result |
| --- | --- | --- |
| The faster placement moves holders, tally parts or repairers, so stored fragments are not found. | 400 random registries of 1 to 9,000 peers, on `b31c2cf` and `03d2ddb` | Equal |
| A leader does not wait for a phone that is awake, above all after the leader's own failure. | 48 runs: no fault, or a killed, restarted or cut-off leader, in rounds up to 20 minutes old | Every vote is counted. |
| A minority with the acceptors finishes a second round. | 8 runs, cut for 10 minutes | Only the open round |
| Longer ping intervals hide a failure in a quiet round. | 24 runs: after an hour, all acceptors restart, 40% are killed or cut off, or 20% are wiped | A visit is acknowledged within 14 s, and the round is final within 41 s (`03d2ddb`). |
| Sleeping voters lose their votes in repeated aborts, or when their holders are replaced. | 3 runs with 15 joins; 6 that replace five of six holders | Every vote is carried. |
| Wiping all phones stops the network or aborts a round. | 4 runs | Neither |
| Repair gives a vote up as lost too early, so `first_missing_round` is null too early. | Disks replaced in turn during crashes and cuts: 380 runs, 1,589 replacements | Nothing is lost. |
| The new handover removes a holder too early. | Removed peers are wiped at once, during crashes and cuts: 313 runs, 581 removals | Nothing is lost. |

In the last two, odd seeds make all but five dialable peers intermittent, where there are that many.

**Repeated aborts of one round cost quadratic traffic.** For each peer that has not voted, `VoteMigration` searches every
aborted attempt in turn, and in a sleeping fleet each join aborts the open attempt. With 80 peers, 8 of them always on,
and the same 20 votes, the first abort took 4,897 messages and the twelfth 24,097. It is not fixed; the manual says to add phones in batches.

**The tolerated loss of 30% was stated for all peers.** With a tenth always on, the fastest 30% can include every holder. The
guarantees now count the always-on peers.

Not tried: since `00d523f`, a holder with two vectors of one voter, and no `Admit` for either, offers neither for a carry-over.
If the holders with the `Admit` are lost, an acknowledged vote may stay behind although its fragments exist. Promise 3 still holds, as the abort is recorded.

## Second reading of changed tests

No existing workload's limits, timing or seed changed. These verdicts come from reading and from the measured values, without mutations.

| change | verdict |
| --- | --- |
| Copies of a report: a bound on hops, for a total of 3,000 | Stricter: at most 1,200; it sends 400. |
| An offline voter's pings: a derived bound, for at most 34 | As strict: at most 33; it pings 27. |
| Voters that a rebalance moves: cells squared, for under 100 | Stricter: at most 64; it moves 34. |
| A slow proposal: no chunk is sent twice, for equal totals with a fast one | As strict |
| A removed contact: heartbeat replies are lost too | Stricter |
| Two seeded bugs choose other scenarios; four are new | Each must still be caught. |
| Three tests of the sizing simulation are gone | Its own scheduler and checks went with them. It now runs the simulator's checks. |
| Equal traces in every process: seeds 9 and 10, without 3 | Weaker by one seed; not a fault test |
| `test_seeds.py`: 160 seeds, for 88 | Broader, but 29 of the old seeds now have intermittent peers. A round may take four short days longer there, and without faults only the always-on peers must be counted. Other seeds keep their limits. |

## Runs

Each machine had 2 cores, and added 25 to 35 ms and 0.2% loss to what it sent.

| commit | run | requests | rounds | aborts | votes carried (from offline voters) |
| --- | --- | ---: | ---: | ---: | ---: |
| `b421dbc` | always on | 86,941 | 60 | 1 | 113 of 113 (0) |
| `b421dbc` | sleeping | 61,540 | 36 | 1 | 112 of 113 (14); the other voter was being removed |
| `00d523f` | always on | 87,638 | 60 | 1 | 113 of 113 (0) |
| `00d523f` | sleeping | 64,047 | 36 | 1 | 114 of 114 (12) |
| `00d523f` | sleeping, with the workload's own faults | 51,533 | 36 | 0 | |
| `00d523f` | `cell_outage` | 7,446 | 4 | 2 | 200 of 200 (40) |
| `00d523f` | the 30 peers that failed on `5367e8a`, on one shared machine | 21,215 | 100 | 0 | |

| run | machines | arguments of `harness.run` |
| --- | ---: | --- |
| always on | 10 | `soak --peers 200 --seed 301 --rounds 60 --round-interval 7 --set faults_per_round=0 change_share=0.05 voting_seconds=2 outbound_only_share=0.6` |
| sleeping | 10 | `soak --peers 200 --seed 2402 --rounds 36 --round-interval 11.5 --set faults_per_round=0 change_share=0.04 voting_seconds=2 intermittent_share=0.7` |
| own faults | 8 | `soak --peers 160 --seed 304 --rounds 36 --set has_partitions=0 intermittent_share=0.6 outbound_only_share=0.5 change_share=0.04` |
| `cell_outage` | 8 | `cell_outage --peers 200 --seed 303` |

The first two had 10 and 8 joins, as many removals, and these faults:

1. Power loss on two machines for 20 s.
2. Four machines cut off for 32 s.
3. Power loss on all machines for 8 s.
4. Two machines cut off for 24 s; two paused for 20 s; the outgoing packets of two lost for 22 s.
5. The four machines cut off again, for 25 s.
6. Power loss on four machines. Two return with empty disks after 15 s, and the others after 40 s. This caused the abort.
7. Only the sleeping fleet on `00d523f`: the four machines cut off twice more, for 28 s.

Seed 2402 was chosen before any run, so that those four machines have 40% of the peers and 38 of the 59 acceptors. A random
split almost never gives a minority the acceptors' quorum. On `00d523f`, that minority finished the open round in three of its
four cuts, 6 to 17 s after the cut, and never a second one; the majority finished none. The next round was final 12 to 13 s after
each heal. Without intermittent peers, neither side of the same cut finished a round, since the larger one had under 60% of the registry.
Until the last round, which waits on purpose, the rounds of the soaks on `00d523f` were at most 46 s apart.

Full disks and wrong clocks were not repeated on separate machines, and no run there had a participation target.

## Repeated on `034c60d`

Since `00d523f`, the proposer no longer shares the suspicion of a peer that has answered it. A second reader, who wrote none of the
code, repeated the first two runs once each, with the same arguments, machine counts, link conditions and checker. The fault plan was
rebuilt from the recorded faults: the order is the same, the durations are within 3 s, and each fault began at most 14 s later. On each
of the 20 machines, the imported `Proposer` had the change, and the running peers had that code on their path. No run violated a rule.

| run | requests | rounds | aborts | votes carried (from offline voters) | longest gap between rounds, before the last |
| --- | ---: | ---: | ---: | ---: | ---: |
| always on | 86,511 | 60 | 1 | 113 of 113 (0) | 40 s |
| sleeping | 63,481 | 36 | 1 | 112 of 113 (10); the other voter was being removed | 38 s |

The minority with 38 of the 59 acceptors finished the open round in all four cuts, after 9 to 22 s, and never a second one; the
majority finished none. The next round was final 12 to 14 s after each heal. The runs took 9.7 core-hours.

**Reading.** The change only removes peers from the suspicions that a broadcast shares, and leaves the quorum rule alone. But
`_refuted` never shrinks during an attempt, so the relays must detect by themselves a refuted peer that fails later. In 8 simulated
runs of 100 peers, 38 were cut off, returned, and were then killed; in three runs, 13 to 35 peers had been refuted. The round was final
after 1.5 to 5.5 s, as on `00d523f` for each seed, and within 1.8 s with every peer marked as refuted. Deeper relay trees were not tried.
