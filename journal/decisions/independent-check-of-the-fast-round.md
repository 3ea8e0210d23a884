# The independent check of the fast round

Revisions of votes, streamed and speculative counts, labels before the next height, stable leaders, folds and phones that run no peer
all followed the [check of the ledger](independent-check-of-the-ledger.md). Someone who had written none of that code repeated that check
on `a099bd73`, and again with new seeds on `325bd4a9`, which adds one fix to the releases of an abort.
That entry lists the promises and their rules, and says how to rebuild the harness.

**No run lost data, or gave wrong labels or a wrong tally. Two forced orders of events give a wrong HTTP answer on a running phone,
and `325bd4a9` has both.** No random run found either. Both came from reading the code, as in the last check.

## Promises beyond the earlier list

| promise | check |
| --- | --- |
| A running phone answers the HTTP API as a peer does | The rules for peers apply to it unchanged. |
| Labels that are served before the next height is built are final | No later answer of that process, or of a later one, calls the round not final. |
| Increments of a count add no vote twice and omit none | Every tally is recomputed. Two runs have cells of about 22 voters; the metrics of 82007 showed streamed counts. |
| An upload that is a revision decodes to the submitted vector | A quarter of the rounds have votes that differ little from the voter's last one. How many were sent as revisions was not counted. |
| What release `c73fe01` has stored opens whole | Three upgrades, each with an open round. |

## Wrong answers

### A vector that got 409 is counted

Seeds 82041 and 82042, both on `325bd4a9`: 12 servers in cells of 3, and one running phone. Both runs failed.

1. The phone's vector A is acknowledged. The phone loses its disk, and starts again.
2. Its gateway G, which is no holder of its cell, is cut off from the other servers.
3. The client submits vector B, once. B reaches G, and that connection is reset 0.4 s later.
4. Another gateway returns the receipt of A. The request for B gets 409 `already_voted`.
5. The holders of the phone's cell stop, and G's links heal. The attempt is aborted 3 s later.
6. G still has B, since it waits 10 s for a certificate. The second attempt admits B, and the final tally counts it.

The tally is exact, but a 4xx must have no effect, and [a process that has uploaded a vector](../../docs/guarantees.md#aborts) must answer 202 until the
decision. `RunningPhone.submit_vote` instead discards its stored vote once a receipt names another. That stops its own
retransmission, but not the gateway's. The proposed fix, untested: keep a vector pending if this process has sent it.

Two earlier forms of this order passed. In 81042, G was paused with the request unread, and did not admit B afterwards. In 81043, the reset did not
take place, so the phone left G only after those 10 s.

### A phone calls a round that it has served not final

Seed 81041 on `a099bd73`, and 82043 on `325bd4a9`: 5 servers and 2 running phones. Both runs failed.

1. One server is cut off from the others, and round 1 becomes final without it.
2. The phone serves the round's record, labels, tally and decision.
3. The other servers stop, so the phone turns to the one that has missed the round.
4. The phone answers 404 `not_final` for the tally, and 404 `not_decided` for the decision. It still serves the labels.

`read_target` tries another gateway only after a 503. `read_record` compares the answer with the phone's last final round, and the other two routes do not.
The proposed fix, untested: treat that 404 as a stale gateway's failure, so that the phone tries the others and then answers 503.

## Random runs

Each ran once, with 600 probes and 300 classes unless noted, and 120 s of faults; 82001 to 82006 had 150 s. All shared eight cores. "Small cells" have 3 holders.

| seed | fleet | faults | rounds | aborts | checkpoints | wipes |
| --- | --- | --- | --- | --- | --- | --- |
| 81001 | 7 servers | all kinds | 121 | 0 | 1 | 0 |
| 81002 | 15 servers, small cells | broken cells, disks | 76 | 3 | 2 | 0 |
| 81003 | 8 servers | disks, membership | 36 | 0 | 1 | 2 |
| 81004 | 12 servers, small cells, long rounds | broken cells, membership, disks | 22 | 3 | 3 | 2 |
| 81005 | 10 servers, 22 phones, small cells | broken cells, lists, tickets | 16 | 4 | 2 | 0 |
| 81006 | 7 servers, 7 running phones, 2 votes for a label | all kinds | 30 | 0 | 1 | 0 |
| 81007 | 13 always-on peers, small cells | at decisions | 18 | 9 | 4 | 3 |
| 81008 | 9 servers, 57 phones, small cells | kills, cuts | 18 | 0 | 1 | 0 |
| 81009 | 10 servers, 8 running phones, small cells | broken cells, wiped voters | 22 | 2 | 4 | 10 |
| 82001 | as 81002 | as 81002 | 77 | 2 | 2 | 4 |
| 82002 | as 81007 | as 81007 | 17 | 4 | 4 | 0 |
| 82003 | 10 servers, 24 phones, small cells | at decisions | 16 | 8 | 8 | 7 |
| 82004 | 7 servers that do not vote, 20 phones | every disk in turn | 20 | 0 | 12 | 21 |
| 82005 | 5 servers, 8 retained rounds | all kinds | 72 | 0 | 1 | 1 |
| 82006 | 10 servers, 3,000 probes | lasting partial faults of 30% | 101 | 0 | 1 | 0 |
| 82007 | as 81008 | kills, cuts, a wipe | 23 | 0 | 1 | 1 |
| 82008 | 7 servers, 7 running phones | kills, cuts, a restore | 24 | 0 | 1 | 0 |

| in sum | `a099bd73` (81001 to 81009) | `325bd4a9` (82001 to 82008) |
| --- | --- | --- |
| requests | 77,506 | 84,757 |
| final rounds, each with its tally recomputed | 359 | 350 |
| acknowledgements; certificates | 7,925; 6,545 | 8,347; 9,553 |
| kills of always-on peers; pauses; packet filters | 144; 46; 25 | 100; 31; 22 |
| wipes; restores | 17; 4 | 34; 2 |
| right tallies after the loss of 30% and 75% of the servers | 676 of 676 | 570 of 570 |
| seconds until the last votes were erased | 24 to 34 | 28 to 38 |
| runs that failed a rule | 1 | 0 |

Twenty mutations of the history of 82003 each triggered a rule.

### What fired

- **81009 failed** the rule that a network without faults gives a definite answer to a repeated vote. Two phones that had lost their disks answered `vote_unknown`
  three times, for rounds 3 to 6. Gateways keep the vote ids of three rounds. The changelog states that limit, but `docs/guarantees.md` at `325bd4a9` does not. The rule was left as it is.
- Thirteen acknowledged votes of three aborted attempts were not recovered (81002, 81005, 82001), which an abort permits. Each time, at least three servers were stopped for the
  abort. In two cases, none returned before the round was decided. In 81002, two of four did, 3.2 s and 0.2 s before it; which of them had those votes was not traced.
- A running phone logs each failed request with the error's text as its `event`, such as `https://…: no_answer: …`. `docs/http-api.md` lists no such event.

## Other runs

| run | commit | result |
| --- | --- | --- |
| Upgrade from `c73fe01`: one cell, many cells, intermittent peers (81031 to 81033, 82031 to 82033) | both | 8,345 of 8,345 checks on each |
| The two wrong answers of the last check, on always-on voters (81044, 81045) | `a099bd73` | Neither recurs. |
| Every server is backed up while rounds run, restored and recovered (81046) | `a099bd73` | 17 of 17 rounds are intact. |
| 50 peers on emulated links, with crashes (82051) | `325bd4a9` | 3 of 3 rounds, no violation |
| 50 peers on emulated links, with a partition and its heal (82052) | `325bd4a9` | 3 of 3 rounds, no violation |

## Not covered

- Over 66 peers, so no cell of the default size beside another, and no deep relay tree.
- A failed speculation, in which a later ballot drops a closing entry that has been counted. That path was read, but not forced.
- The order that `325bd4a9` fixes was not forced either. Nothing was run in the simulator.
- The expiry of phones, thin links with limited rates, and key rotation were not aimed at. The runs had few restores (6) and removals (3).
- Of about 100 commits to the source, only these were read: the running phone, the gateway's votes and reads, revisions, streamed counts, the postponed step, the pre-vote and the releases.
- Real power loss, wrong clocks, damaged files, several machines, faults beyond the bounds, `cluster recover` with phones, learners, the Java phone, and the defenses of `docs/security.md` other than the permission for a tally.

## After the check

Both wrong answers are fixed in the phone's code: [vote-571](../bugs/vote-571-phone-refused-a-vector-that-it-had-sent.md) and [api-601](../bugs/api-601-phone-passed-on-a-stale-404.md).
The fixes' author ran each of the two directed scripts once, and both passed. The random runs were not repeated; the servers' code is unchanged.

The full suite then showed two races. A ready phone served the status of a gateway that was still catching up; it now asks the next one. And `gateway publish` refused right after a
restart of all servers, since a ready server still reported `no_quorum`, probably from a heartbeat count that predated the confirmations. That guess was [partly wrong](../bugs/hang-41-heartbeats-of-two-roots.md#after-a-restart-of-all-servers).
