# Restores after a mass loss

## Problem

With votes of 94 KB, the tally was complete 4 to 5 s after a kill of 30% of 1,000 peers ([before](mass-faults.md)), and 7 s after a silent loss. A cell has 125 voters, 100 holders and about 50 slices of 1.9 KB.
37 holders are *fast* (5 Mbit/s), and the others *medium* (1 Mbit/s). The traces of `1a01f7e3` showed this:

| trace | finding |
| --- | --- |
| 1,000 peers, silent, round 1 | Only 12 of 150 parts of the labels were missing, and they needed 19 slices. That still took 245 rebuilds and 23,500 frames. The survivors used 5 of 32 cores meanwhile, so the time was waits and links. |
| the same, round 2 | 38,000 frames of restores and rebuilds. The lost MERGE executors were replaced only by the proposer's demand, so the tally ended 1.1 s after the last close. |
| the same, round 3, no fault | The proposal leaves 0.3 s after the last close. Nothing was changed there. |
| 250 peers, killed, round 1 | 2.4 s from the views to the proposal, with 10,600 frames. 20 slices were restored, although only 15 counts were requested. |

Every substitute was a medium holder, since slice *j* went to parity holder *j* + 50, and so were most rebuilders. The same uplinks of 125 KB/s therefore carried their fragments for 37 rebuilds, 15 slices of their own vote,
15 slices of a rebuilt one, and a count of 22 KB. Since [delegates batch large votes](batched-large-votes.md), two medium holders also need a handshake first.

## Floor

Calculated for one cell. The 15 lost slices are 3.5 MB. About 13 votes have neither a running voter nor a running delegate, and their fragments are 1.3 MB.

| step | s |
| --- | ---: |
| the request to a rebuilder, and its requests to the holders | 0.1 |
| 24 fragments of each vote from medium holders; meanwhile a medium voter sends its 15 slices | 0.25 |
| the rebuilt slices to the substitutes | 0.1 |
| COUNT, MERGE and GATHER | 0.15 |
| total | 0.6 |

## Design

No message is new. Messages of one event to one peer share a frame, so a batch needs only the same peers on both sides.

1. **Substitutes are fast holders**, also where those are fewer than the slices. They have a connection to every holder.
2. **A large vote comes from whoever sent this holder its own fragment**, else from its voter, else from one of about ten fast rebuilders. Each has 12 consecutive voters, and asks the same holders for all of them, the fast ones first.
3. **A count follows its sender's suspicions** to the substitute of its consumer, while other cells are still open.
4. **The proposer shares a mass loss with the tasks at once.** The first cell's report had begun an interval of 1 s.
5. **A closed cell restores only what is demanded.** If a mass loss is 1.5 s old and no proposal has arrived, it restores the rest.
6. A holder that returns [ends its substitute's count](../bugs/limits-930-substitute-restores-the-slice-of-a-returned-holder.md).

## Gains

**Real peers**, 250 on 8 cores, for parts 1, 2, 3 and 6 together (`a7ef5823` against `65715592`). It is the p99 from the last submit in seconds, for the seeds 12111 to 12113. The host was contended during the first.

| `mass_dropout` | before | after |
| --- | --- | --- |
| killed, round 1 | 13.3, 9.6, 11.1 | 12.3, 8.6, 10.2 |
| killed, round 2 | 13.1, 8.8, 10.9 | 9.6, **8.9**, 8.9 |
| silent, round 1 | 17.2, 11.1, 12.2 | 15.2, 10.4, 11.6 |
| silent, round 2 | 14.1, 12.4, 12.2 | 13.3, 9.1, **13.3** |

The two bold runs are slower. In one pair of traced runs (killed, round 1, seed 7301), the restores took 4,400 frames in place of 10,600, and those frames 2.4 s of CPU time in place of 5.0 s.

**Each part by itself, simulated** without CPU time: 250 peers, close votes, the mean of seeds 5 to 7. Each row removes one part from `3ace46e8`. It is the time from the last close to the proposal in seconds,
and in brackets the frames of restores and rebuilds for each peer, which include those of the fold.

| variant | killed after the votes | silent after the votes | killed half-way | silent half-way |
| --- | --- | --- | --- | --- |
| `65715592`, which also lacks others' later changes | 2.38 (57) | 4.10 (48) | 1.07 (68) | 1.28 (64) |
| all parts | 1.29 (15) | 2.80 (21) | 0.37 (20) | 0.40 (21) |
| without 1 | 1.99 (18) | 3.55 (24) | 0.50 (23) | 0.56 (24) |
| without the rebuilders of 2 | 1.64 (29) | 3.20 (35) | 0.36 (30) | 0.40 (31) |
| without 3 | 1.31 (15) | 2.92 (20) | 0.69 (20) | 0.77 (21) |
| without 4 | 1.39 (15) | 3.00 (21) | 0.37 (20) | 0.40 (21) |

Part 5 was chosen among three rules, with seeds 1 to 4. It is the mean time of the proposal after the last submit.

| a closed cell restores | killed after the votes | silent after the votes | silent half-way |
| --- | --- | --- | --- |
| every lost slice at once | 5.18 | 6.73 | 8.82 |
| only on demand | 5.26 | 6.53 | 9.25 |
| **on demand, and the rest after 1.5 s** | 5.26 | 6.50 | 8.91 |

It costs 0.08 s after a kill, and saves a sixth of those frames, whose CPU time the simulation omits.

## Failures and wrong guesses

- **Few rebuilders alone gain little, as [last time](mass-faults.md#failures-and-wrong-guesses).** With medium substitutes and no other change they gained about 0.2 s (simulated). The substitutes' links and waits stayed on the path.
  A rebuilder also fetched only four votes at a time, and each further one in frames of its own; its window is now 1.8 s of its uplink. Whether that was the cause last time was not tested.
- **The hedge timeout before a substitute's first request was taken for a main cost.** Skipping it changed no simulated round: during the voting it overlaps with the repeated uploads, and after the close a demand does not wait. It was removed again.
- **A copy of each slice for a substitute that counts two** saved 5% of the frames and no time. **Connecting to every consumer early** saved nothing with two cells. Both were removed; they are `b78747eb` and `8d781426`.
- **Rebuilding every vote of a lost delegate**, so that no medium voter is asked, moved 10 to 40% more bytes and was up to 0.2 s slower.
- **Four fast standbys for a slice were too few.** In one cell of eight some slice lost all four (calculated), and its medium substitute ended 0.4 s after the others. There are eight.

| not built | why |
| --- | --- |
| Three to five substitutes for all lost slices | About 800 frames for a cell (calculated), against 2,200. But each would receive 1 MB, and count five slices. |
| Sources push without a request | It saves a third of the frames, but every source must act on the same view, and it also moves the slices that nobody needs. |
| A second copy of each count | It helps only if the loss follows the close. |
| One mechanism with `batch_rebuilder.py` | There each substitute fetches all fragments, which for 15 slices is 15 times the bytes. |

## What stands in the way

- **After a kill, the proposal follows the close by 1.3 s** (simulated), against the floor of 0.6 s. The demand passes from the proposer to a MERGE substitute and on to a COUNT substitute, often with a handshake of 0.2 s for each.
  A medium holder can need 0.5 s for its fragments, since rebuilders and substitutes share its uplink.
- **After a silent loss it is 2.0 to 3.4 s.** In the slowest of those runs, the proposer had the report of a cell whose leader was lost only after 2.6 s.
- **Fast holders receive more.** One that counts three slices and rebuilds too received 24 V in its round, against 13 V for the worst peer before (simulated). Uploads changed by under 2 V.
- **A side without a quorum still rebuilds** while its view lists at most 40% as absent. In round 4 of `partition_heal` with 250 real peers that was 17 MB, most of it during the partition, and the worst peer received 46 V in that round.
- On links of 64 kbit/s, requests are repeated while their replies queue: a wiped holder fetched 1.5 MB for 12 votes of 19 KB (simulated by the lead). That was not worked on.
