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

The first two were measured together: neither function was among the profiles' entries above 5% of any connected server afterwards. The third has only its test: a read decodes 66 KB instead of 3 MB.
At most eight batches are under way for a height, and their jobs queue with the phones' own, which is their budget.

| option | why not |
| --- | --- |
| Requests in the order of the rows | Each holder has its own rows, and after a restart their order is lost. |
| A budget for the single rebuilds | It protects the visits, but leaves 300,000 votes at about 150 a second, for which the decision waits. |
| Asking only as many holders as there are slices | A holder that was absent has no fragment of those votes, so it needs a second pass. Asking all doubles the bytes instead. |
| No rebuild until the zone has been absent for minutes | The round could not end during the cut, and the votes would lack their redundancy for as long. |
| Standbys in other zones | The roster names no zones. |

## The first decision

The work queue ran 10 ms of steps in each check. A saturated server checked 4 to 10 times a second, so counting got a tenth of its time at most, and the open height's count went first.
Adding one batch to the running sums takes a slice's holder about 160 checks (calculated: 64 pages to encode, and 200 to merge). That is 16 to 40 s, and a height lasted 22 s. Locally, batches of a quarter of that size took 10 to 15 s.
The lag itself did not grow locally, so this cause is inferred. Round 1 is the worst, since its votes are not coded against earlier labels.

Those merges should have run in the workers. But a worker declined them once it had four jobs of any kind, and that count includes the results that a busy peer has not read yet. So exactly under saturation, they returned to the event loop.

Now waiting work gets a third of the time since the last check, up to 100 ms, in a network with phones, and only optional jobs count toward a worker's limit. Neither change was measured by itself.
