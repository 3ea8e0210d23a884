# Failure detection and retransmission

## Problem

An idle peer may send 50 B/s, a killed leader may cost 5 s, and a thin link queues 2 s.

## Options

| option | result |
| --- | --- |
| Heartbeats from each leader | One exchange is about 250 B with TCP acknowledgements, so the idle budget allows one every 5 s or more, for one of the two leaders. That is too slow when a round needs it. Not built. |
| **Pings on demand** | A component watches the peers that it waits for. A reset connection is a suspicion at once. An idle peer only compares its height with its tree parent every 10 s: 20 to 28 B/s, measured. |

Every role belongs to the first unsuspected peer of a list, so there is no election protocol.
Components have no timers: each looks at its state on a tick and sends what is due. A lost message,
a restarted receiver and a new leader are then the same case.

A `Ping` from a peer that suspects the receiver is not a sign of life. Otherwise a peer that can
send but not receive would keep its role for ever.

## What was wrong

Times are p99 of single runs at 100 peers, on a machine with other load.

| symptom | cause | fix | after |
| --- | --- | --- | --- |
| `partition_heal` round 1 took 37 s | A thin voter tried cut-off delegates one after the other, each for a timeout and a 3 s upload. | Backups are pinged in parallel, and the leader's suspicions travel with its requests. | 17 s |
| `mass_dropout` round 3 took 10 s, of which 2 s passed between the last admission and `Close` | The proposer waited 1 s after everything was complete, and two ticks. | The delay runs from the last *arrival* of a peer, and leaders report on each commit. | 7.8 s |
| 100 KB/s from one peer while idle, after a partition | Background repair ran during the partition, failed, and fetched all fragments again every 2 s. | Repair waits 10 minutes and asks for 8 votes at a time. A failed rebuild keeps what it has. | not isolated |
| With the fastest 30% lost, the labels went down the tree twice | The retransmission timer ran while the subtree was still receiving. | Progress restarts the timer. | not isolated |

A ping to a delegate waits behind the upload on the same connection. On a link slow enough for the
upload to outlast the timeout, the voter would change delegates for ever. This was found by reading.
The grace is the upload's expected time, and doubles with each upload.

## A silent loss of 30%

Killed processes reset their connections; phones that lose their signal do not. Simulated p99 at 1,000
peers, with half of the votes acknowledged:

| change | seconds |
| --- | --- |
| before, in two layouts | 18.6 and 28.4 |
| A task repeats its requests as soon as it learns of new suspicions, reports add up in the detector, and a new cell leader pings all its voters at once | 15.2 and 15.4 (two seeds) |

Each level of the tally had waited for its retransmission timer, up to 8 s, and a report about one cell
had replaced the report about the fleet. What remains is two detections in a row: 6 s for a cell's
leader, and 5 s for its successor to find the other voters gone. The changes were not measured apart.

## A collapse after a partition

`partition_heal` at 1,000 peers on 20a5e76 and ee7dcf7 never finished its round 4, a 50/50 cut of 20 s
after the last acknowledgement. The first run exhausted the machine's memory. Counters showed a million
`FragmentsRequest`s in every 10 s, that is, ten rebuilds of each vote. Both sides had begun to
recompute each other's tasks. After the heal, the accumulated reports of the section above kept
returned peers suspected, each change of a suspicion chose another substitute, and the traffic caused
more suspicions. No seed can show this, since the simulator has neither link rates nor CPU time.

| changes, added in turn; single real runs at 1,000 peers | 50/50 cut: seconds, peak requests in 10 s | 70/30 cut of 15 s |
| --- | --- | --- |
| none | over 70 and growing; 1,072,000 | not run |
| No substitutes while the proposer sees no quorum, and for 8 s after. A returned peer ignores reports for 20 s. A message that has changed its destination 6 times waits for its timer. | 35 and 51; 87,000 | 65; 582,000 |
| A substitute is kept while it is reachable | 43; 32,000 | 37; 198,000 |

The 70/30 case still rebuilds each vote about twice. A backup proposer that starts during the heal has
not seen the minority, and can allow substitutes at once. A first regression test demanded that no vote
be rebuilt after a heal, and failed on that in one of three seeds. It now asserts the rule, that sides
without a quorum ask for no substitute, and a bound on the rebuilds. A second reader judged it less
strict than the first; only runs on real processes guard against the collapse itself.

On 0fa32ac, one of its three seeds exceeded that bound: 1,495 requests against 1,152. The trace showed a
backup proposer that started 0.8 s after the heal. The history now comes from the cell leaders: a report
counts the voters that returned in the last 8 s, and substitutes need a quorum without those. In 8 seeds
with a cut of 60 s, the requests after the heal fell from 430–1,495 to 0, and the round ended 2.2–4.5 s
after the heal, against 1.0–3.2 s. About 800 to 1,500 requests remain at the *start* of the cut, until
the reports show the minority. This was not run on real processes.

Counting the peers that promised the current ballot as reachable was rejected: the warm-up ballot is
older than the cut, and a new one finds a quorum while a third of the peers are still suspected. The poll
after 40 s therefore stays.

## A cell leader killed after the last acknowledgement

It cost 13.4 s at 1,000 processes. The guesses were timeouts that add up, and the rule against
substitutes. Both were wrong. A sweep of the kill instant in the sizing simulator showed nothing, until
an *earlier* leader of the same cell was absent, as in the workload. A thin voter had then replaced it as
the last holder, and the last holder was the first backup leader. On 256 kbit/s it sent the whole log to
98 holders, and twice more while the first copies were queued.

| changes, added in turn; 250 simulated peers, 16 kill instants | worst p99, s |
| --- | --- |
| none | 26.8 |
| Holders adopt the log by its hash, and each new reply restarts the retransmission timer | 11.9 |
| No `close_delay` (below), which moves the instants | 16.6 |
| The first backup is a strong holder, and thin holders come last; the simulator's fix below | 2.5 |

The simulator had delivered frames after the reset of their connection. Each cleared the suspicion of
the dead leader, and cost another phase 1. A round without a kill takes 1.0 s there. A killed proposer
costs at most 1.1 s. A relay that is killed between its Accept and `Decided` delays its subtree by up to
4.1 s; that remains.

One run of `cell_leader_killed` at 1,000 processes, as a diagnostic with tracing and other load: 5.7 and
5.4 s with a kill, against 5.2 and 4.2 s in the rounds before.

## Absent voters

The proposer waited 2 s after voting began, in case a suspicion was stale. Only the leader knows whether
one can be. It now waits unless a dial has failed since the voting began, or the last decision lists the
voter as unreachable. Such a voter pings its leader once it has caught up. One that has returned but not
caught up must answer the leader's ping before the other votes are admitted, or it misses one more round.

| simulated p99, s | none absent | before | without the delay | and with slices copied to the substitute |
| --- | --- | --- | --- | --- |
| 250 peers, small votes, one absent for good | 0.86 | 2.62 | 1.00 | 1.00 |
| 1,000 peers, another 1% absent in each round | 1.63 | 4.17 | 3.76 | 2.88 |

So `close_delay` was not most of the cost of churn, as scale.md guessed. What remains is the batch
timeouts of delegates and holders. Letting a delegate skip its suspected voters gained 0.08 s or less,
and was dropped.

## `mass_dropout`

Message traces of single runs at 1,000 processes, seed 7. They are diagnostics: other work used about a
quarter of the cores. Phases are in seconds from the first vote.

| | 0179953 | 404d001 | with the fixes below, and shorter bursts |
| --- | --- | --- | --- |
| round 1: admission | 6.7 | 11.9 | 9.4 |
| the harness kills 300 processes; the first demand | 1.1 | 1.3 | 1.5 |
| rebuilding 300 votes, and the tally | 3.4 | 4.0 | 3.6 |
| Accept | 5.2 | 2.6 | 2.6 |
| **p99** | **16.9** | **20.2** | **17.8** |
| round 2: until the first ballot after the kill | 7.9 | 8.8 | 9.0 |
| abort | 6.5 | 4.0 | 4.1 |
| second attempt | 13.2 | 16.6 | 11.5 |
| **p99** | **28.8** | **30.7** | **25.7** |

- **Accept.** The owner and all four strong substitutes of a top relay node were lost, and a 1 Mbit/s peer
  served it. With 166 nodes, that happens to some node in one loss of three. There are now eight substitutes.
- **Abort.** The 6 s cover reports that lag behind a heal. Without returning voters, 3 s suffice. In one
  run, the unacknowledged vote of one killed peer was then not carried over.
- **Carrying votes before phase 1 first made it worse.** The `AdmitRequest`s of running voters took over
  2 s, so 647 votes were carried for 300 absent voters. Running voters now get 8 s.
  A leader that took over later in the attempt also carried the admitted votes, since it knew of none
  before phase 1 (simulated, 25 peers: 11 of 12 votes). It now skips those in its own log.
- **Taking any reply without progress for a gap in the log** sent 400 to 600 needless copies an attempt,
  since an empty Accept has such a reply too. It now applies only after an adoption.
- **Taking any connection failure for a failed dial** closed the cells without a healthy voter whose
  connection was reset once (simulated: 20 of 20 seeds). Only a failure of a suspected peer counts now.
  A reset more than 2 s after the voting began still has that effect if all others have voted.
- **One voter's dials timed out**, and its lost fragments were requested after 4 s; now after 2 s.

One run of dbdf9b7 without tracing, also with other load, took 13.7, 23.1 and 6.9 s in its three rounds,
against 19.6, 26.1 and 7.9 s on 0fa32ac. That commit has other speed changes too.

Round 1 has little margin. Its admission is 4.0 s in the simulator, where peers do not share cores; in the
traces, a tenth of the thin voters began their 3 s upload only after 2.4 to 5 s. In the tally, adjacent lost
slices go to one 1 Mbit/s substitute, which counted up to three. Spreading them was not tried.
