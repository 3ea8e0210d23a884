# Blobs, their keepers, and the erasure of votes

## Problem

Tallies were recomputed from votes, so every server kept its fragments of each vote for 100 rounds, and repaired them vote by vote. A
[stored sum](folds.md) replaces them. It has 4 MB at 1,000 peers and 28 MB at 40,000, so a server of a small group keeps about 3 GB. It must survive the loss of 30% of the
always-on peers, on 5 servers and on 1,000, and no peer's fan-in may grow with the fleet.

## Keepers

This section describes the first design. [One group](keeper-group.md) has since replaced the four, and [another entry](background-work.md) the pacing below.

A sum is cut into *blobs* of up to 256 KB that are named by their SHA-256. A blob's hash selects one of 4 groups of up to 32 *keepers*, and any quarter
of a group rebuilds it. A group of up to 7 stores whole copies.

| question | options | choice |
| --- | --- | --- |
| How does the chain name the keepers? | A list in each `Sum` (the first plan: up to 3 KB in every decision, 4% of a peer's upload); explicit changes, with a second decision that retires the old keepers; a function of the chain | The function: a rendezvous hash over the servers that decisions have listed as reachable in the last 10 minutes. |
| When does an earlier keeper delete its fragments? | Once its successors have confirmed theirs, or only when the round expires | At expiry. A change of keepers then only adds copies, and needs no protocol. A reader asks the keepers, and then every other server. The cost is disk on earlier keepers, at most a whole sum for each retained round. |
| Which fragment does a keeper store? | Its position in the group; a hash of its index | The hash, into the code's 255 indices. With positions, one server that leaves shifts the fragments of half of the group. With the hash, the test allows two changed shares for each departure. No fragment is then a plain slice, so every read decodes. |
| How many groups? | One for each blob; a number that grows with the fleet; 4 | 4. Each keeper needs the manifest to know what it lacks. On all of 1,000 servers, a manifest of 12 KB would by itself be 16% of the mean upload; on 128 it is 2%. |
| How much parity? | 4 or 3 times the blob | 4 times. Calculated for 300 random losses among 1,000: a group of which 30 have stored their share fails with probability 1.1e-7, and at 3 times with 2.8e-5. |

The ranking ignores speed and cohort, so the loss of a cohort or of the fastest peers is one more random sample. If only some always-on peers are servers, the 30% may
all be servers. Shares double once a group would fail more often than 1e-5, from a loss of about 38% of the servers. If half of them are lost, a group then fails with
probability 7e-7, at 60% 9e-5, and at 75% 0.02. More parity there would cost more than the votes did, so that is a stated limit.

The first version always assumed that worst case. In `live_fleet`, where 60% of the peers are behind NAT whatever their speed, it doubled every share, and one executor
uploaded 13 V for each round (simulated). The share of the servers that the loss takes is now computed from the registry's rates and cohorts.

## Storage

Blobs are files in `state/blobs/`, and not rows of the database. A start checks every row of the database, and one damaged row makes it copy all others; neither is
acceptable for 3 GB. A second database would have kept one fsync for each commit and needed no file descriptor for a read, but damage to it would cost every blob.
The protocol still sees rows (`Table.BLOB`), so the simulator needed no change. A read that fails for lack of descriptors is answered with silence, since
"I lack it" can prove a loss. Nothing reads old blobs at start, so each peer checks one file every 10 s: 3 GB take about two days.

## Erasure

A peer deletes a height's fragments in the commit that stores the decision after which its round's ledger no longer needs them. Closed sets stay, since a repeated
vote needs its id. Vote repair used to copy them; now the 16 archivists of a height fetch them as soon as it is summed, and no longer at its expiry.

**The first rule lost data.** It let a decision record a sum as soon as enough keepers had sent receipts. The simulator's maintenance scenario found this on 3 of 12 seeds:

1. Seven keepers acknowledge a blob. The proposer keeps the result for its next decision.
2. The operator restores each disk in turn, and waits for the status after each. It is null at once, because nobody repairs a sum that is not recorded.
3. The decision records the sum, and every peer erases the votes.

| fix | verdict |
| --- | --- |
| Receipts expire | A clock would decide about safety, and the scenario replaced all disks within 5 s. |
| Erase only after a second decision confirms the recorded sum | It doubles the decisions, and a sum that is recorded but absent needs a new way to fold again. |
| A restarted keeper also copies unrecorded blobs | It needs a listing, and a proof that the listing is complete. |
| **Bind receipts to a height, and use the proposer's polls** | No new message. |

Every new process needs a poll before it is ready, and the replies name the peers that have started during the height. So a receipt counts only at its own height, and
the proposer records nothing while over a quarter of a group has answered as restarted or wiped. The decision then passes without sums, and the next height confirms
the blobs again with empty requests. Spin then found that a poll can confirm a new process that does not answer it, so the senders of the requests count too.

## Repair and removal

`SumRepair` is one more case of the loop that fetches labels and vote ids (`repair_backfill.py`). It covers the sum of the open round too. A sum needs no confirmations
between servers: a keeper that lacks its share says so while it runs, and once it is silent, the others compute the margin without it.

At first it fetched 4 blobs at once, and paused three times as long as they had taken. Small blobs consist of round trips, so a new server needed two minutes for 256 of them,
and a removal missed its limit in the simulator. It now fetches up to 16, and pauses for the time that their bytes take at the peer's declared rate, if that is less.

That fix was incomplete. The number of blobs still followed the duration of the last transfer. When 11 servers became 7, each expected whole copies, got three fragments from
each source, and so needed three round trips; the number stayed at one, and seed 158 missed the limit for a removal. The number now also follows the bytes of the last transfer.

A leaving server is no keeper, so its successors fetch their shares, and report that in the poll as before. The old rule let a twelfth of all servers be missing,
which among 1,000 could be every keeper. It now holds for each group.

Lost labels are elected again from their round's sum. Before, one lost row also took the following rounds that are stored as differences from it, and the tally of the next one.

## Yielding to the round

Transfers start 1 s after a decision, keep at most 32 KB unanswered, and pause while the peer sends or counts votes. That was not enough on 60 real peers whose rounds
followed each other after 1.5 s. The first version also stopped yielding after 8 s, so it sent nothing for five rounds, and then their backlog during the sixth, which took twice as long.
Transfers now also wait for the first 5 s of a round, and yield for 30 s at most. Rounds that never pause therefore do pay for their sums, but late.

The second after a decision had no such bound, so rounds of under a second starved every fold, repair and removal until their rounds expired; an independent check on real processes found that.
Transfers now skip it after 30 s of waiting, and folds after 60 s.

On uplinks of 64 kbit/s, a fold still filled every link for 150 s, and repeated shares after 2 s that took 15 s to leave. A repeat now waits for the link's declared rate, and a share that takes over
1 s is followed by a pause of three times its duration.

**Substitutes were the largest cost.** In a simulated `live_fleet` of 300 peers, 8% drop out for seconds in each round. A fold replaced such an executor as the open round does, and the
substitute rebuilt every vote to get one slice. Round 4 then took 26 s and 18 V a peer, where commit c73fe01 uploads 1.8 V. A final fold now waits for its executors: for 60 s within a
height, and 5 minutes in all, unless a server is leaving or a checkpoint has passed. It also prefers the substitute that counted a slice during the round to a holder that missed the decision.
My first guess was the old repair of votes; deferring that for 60 s changed nothing (143 and 141 KB a peer), and was dropped.

Rounds 3 to 5 then have a p99 of 1.9 to 2.6 s, and upload 2.2 to 2.6 V a peer, the worst 20 to 29 V. A fold often takes two rounds, since all of its executors must answer within one height.

A writer also forgot its receipts after 20 s without a demand, so a fold that spanned a decision sent every share twice. They now last until the sum is recorded, or 5 minutes.

## Cost

Simulated, for `keyboard` with 1,000 peers and 10 s between rounds (`tallynet simulate-fleet --peers 1000 --workload keyboard --idle-seconds 10 --traffic`), round 3:

| | commit c73fe01 | with stored sums |
| --- | --- | --- |
| labels after the last submit, p99 | 1.87 s | 1.88 s |
| mean upload; worst peer | 0.89; 3.2 V | 1.22; 6.0 V |

**That is 37% more upload, and the target was 20%.** The estimate of 15 KB counted only the fragments of a tally of 3.7 MB. The 31 KB are: shares 21.4, manifests 3.2, handshakes about 2.5, receipts 1.6,
pings about 1.5, vote ids 0.4. The tally has 144 parts and about 4.7 MB, since small parts without a reference compress worse.

## Not done

- Earlier sums of an open round are deleted only with its final sum. A fold in progress can share a blob with them, and no peer knows its blobs.
- A substitute that is no keeper deletes superseded blobs only when their round expires.
