# The cut of a zone, and the first decision

## Problem

With [a million phones](nine-machines.md), 35% of the visits failed while three of nine servers were cut off, and round 1 took 54 s from its quorum to its decision.

Both were run again with 100,000 to 150,000 phones on nine local servers. That machine had a load of 110 to 370 on 32 cores, and the phones' processes started visits up to 25 s late.
So no latency of those runs is a result. Their profiles and counts are usable.

## The cut

A cut can take both a slice's holder and its standby. Then that slice of every vote since the last fold must be rebuilt: for the standby of the open height, and for the fold that the lost redundancy makes urgent.

| cause | how it showed | change |
| --- | --- | --- |
| One vote was one rebuild: about 14 messages, and a decoding of the whole vote in an event loop. | `handle_fragments_reply` had 6 to 15% of a server's samples. | A request names 64 votes, and a worker decodes them (`batch_rebuilder.py`). |
| Each check offered 128 requests again, and tested every gap of the standby. At the open height, a count offered all of its missing votes. | `_fill_gaps` had 11%. | A check examines only what it can request. A gap is removed when its fragment arrives. |
| A row had all fragments of one commit, which are megabytes at 1,000 votes a second. Reading one fragment decoded its row. | Over half of the samples with a million phones. Not visible here, at 400 votes a second. | A row ends at 64 KB. |

The first two were measured together: during the cut, rebuilds had 16% of the connected servers' samples before, and 3% afterwards, in a run with half of the votes. The third has only its test: a read decodes 66 KB instead of 3 MB.
At most eight batches are under way for a height, and their jobs queue with the phones' own, which is their budget.

| option | why not |
| --- | --- |
| Requests in the order of the rows | Each holder has its own rows, and after a restart their order is lost. |
| A budget for the single rebuilds | It protects the visits, but leaves up to 300,000 votes at about 150 a second, for which the decision waits. |
| Asking only as many holders as there are slices | A holder that was absent has no fragment of those votes, so it needs a second pass. Asking all doubles the bytes instead. |
| No rebuild until the zone has been absent for minutes | The round could not end during the cut, and the votes would lack their redundancy for as long. |
| Standbys in other zones | The roster names no zones. |

## The first decision

The work queue ran 10 ms of steps in each check. A saturated server checked 4 to 10 times a second, so counting got a tenth of its time at most, and the open height's count went first.
Adding one batch to the running sums takes a slice's holder about 160 checks (calculated: 64 pages to encode, and 200 to merge). That is 16 to 40 s, and a height lasted 22 s. Locally, batches of a quarter of that size took 10 to 15 s.
The lag itself did not grow locally, so this cause is inferred. Round 1 is the worst, since its votes are not coded against earlier labels.

Those merges should have run in the workers. But a worker declined them once it had four jobs of any kind, and that count includes the results that a busy peer has not read yet. So exactly under saturation, they returned to the event loop.

Now waiting work gets a third of the time since the last check, up to 100 ms, in a network with phones, and only optional jobs count toward a worker's limit. Neither change was measured by itself.

## With a million phones

In [the next run](nine-machines.md#run-3-on-eaccc4d0-seed-9921), no visit failed during the cut, and their p99 was 19 s. There were 1,695 batches and no single rebuild. Round 1 decided in 3.6 s, and no sample of its running sums was more than one batch behind.

Of those batches, 1,405 were on the three servers that were cut off. Their own proposer began a fold that it could never record, and three holders with a standby's copies have enough fragments. They served no phone then, but the work went on for about 10 s after the heal.
The majority left them out at its next checkpoint, and listed them again 35 s later. Each of those decisions moved every running sum.

## A slow server

In round 4, the host of a slice's holder took a quarter of its cores' time, and after the overload its uncounted slices had grown to 65,000. Running sums demand one batch at a time, and a count was dropped 20 s after its height.
So from then on, that server counted each batch during the voting, dropped it, and counted it again when the sums had reached it. The lag grew with most heights, to eight batches, also at a normal load. The decision took 71 s, at 9 s for each batch.

Now a server keeps the counts of up to eight batches that its own running sums lack. In the test, that saves all 1,280 repeated counts of slices. It should let the lag shrink again after an overload; that is not measured.

It does not help a server that stays too slow. Not built:

- **The standby takes over.** It has counted the same slice if votes are small, but a consumer turns to it only for a silent or refusing executor. A holder with a backlog of a whole height could refuse.
- **The gateway of a lagging server refuses visits**, which had a sixth of its samples. Its phones would go to the others.

## Phones that return late

From the start of round 4, up to 20 visits a second failed, also outside the overload: about 3,000, beside 3,500 that waited for the late decision. Run 2 had 5,300 unexplained failures outside its peaks. The servers kept answering `overloaded` even while they waited idly for the decision, which pointed to a rate limit.

A phone confirms the round of its last vote. Confirmations of a round before the last two final ones shared the limit of four uncached reads a second, and round 4 is the first in which such a round exists. The records do not say which limit refused a visit, so this cause is inferred; a small test reproduces it.

The vote ids of three rounds are in memory, and now none of those is limited. Phones that return later still are, since each such request reads a closed set. The index would need 20 MB for each further round of a million phones.
