# Streaming the counts, and counting while the close commits

## The problem

At 1,000 peers, 0.3 to 1.3 s passed between the last `Close` and the proposal. The simulator's critical
path showed one count of about 70 KB on its way to a MERGE task, in 0.2 to 0.7 s. Nearly all of its
votes had been admitted many seconds earlier.

A first design streamed those votes ahead, from the slice's holder and from its standby, to one MERGE
executor. A trace of it on 1,000 real processes showed what was left:

- The counts left only when `CellClosed` arrived, two hops and an fsync after the closing entry.
- `live_fleet` silences 14 peers just before the tally, and 26 of the 1,000 run a MERGE task. So
  a third of the rounds lose one (calculated), and its substitute began with nothing. One such round spent 4 s
  on restores and on whole counts of 61 KB, one after the other.
- A new standby fetched the slices of all earlier votes, and a sender repeated its whole count for each
  new consumer: up to 10.7 V from one peer.

## The floor

The proposer needs each cell's report that its close is committed. After the leader has sent the closing
entry, that takes three hops and an fsync: to the holders, back, and on to the proposer. The labels also
need three: to the holders, to the MERGE executors, and to the proposer. So the tally can cost nothing,
if it starts with the entry and does not wait for the commit.

## The design

**Tasks start at the accept.** A holder counts as soon as its own log has a closing entry. Every output
already named its votes by a checksum, and the proposer already compared that with the cells' reports, so
no result depends on the guess. If a later ballot drops the entry, the checksums differ. The peer that sees
that forgets all of its jobs and takes no more speculative input, and its requests spread that state
down the graph. Outputs that a fold reuses are checked against the `Final` too.

**Increments fit together, whoever sends them.** An increment is named by the checksums of the log before
it and up to its end. A sender assumes that its consumer has the latest cut, and the consumer names its own
cut if that is wrong. So a new sender needs no earlier slices, and no sender keeps a tally.

**The holder streams to two executors.** Both compute the labels and send them. An inner GATHER task
has two executors as well.

**The standby sends only the last increment,** to both. It therefore needs copies only of the last votes.
In a network of one cell nothing is streamed, and the standby always sends its labels.

**No single vote is shown.** All cuts are multiples of four admissions, and at least four follow each.
A consumer cannot ask for any other position. A dropped log entry, or a cell with under four votes, can
still show fewer.

## The gain of each part

Simulated, without CPU time or packet loss: 150 peers on 5 Mbit/s links, two cells, 10,000 probes, and 12 s
of voting. Each row removes one part, and has three rounds for each column. The silent peer is cut off 0.5 s
before the last submit. Seconds from the last commit to the proposal, of which the report's own hop is 0.021:

| variant | no fault | a slice's holder is silent | a MERGE executor is silent | tally and restores, KB a peer |
| --- | --- | --- | --- | --- |
| all parts | 0.03, 0.03, 0.03 | 0.03, 0.04, 0.03 | 0.03, 0.04, 0.03 | 7.5 |
| tasks wait for the commit | 0.08, 0.07, 0.07 | 0.08, 0.08, 0.08 | 0.08, 0.09, 0.08 | 7.5 |
| one executor | 0.03, 0.03, 0.03 | 0.03, 0.04, 0.03 | 1.13, 1.14, 1.20 | 4.0 |
| the standby sends nothing | 0.03, 0.03, 0.03 | 0.03, 1.58, 0.03 | 0.04, 0.04, 0.03 | 6.3 |
| no streams | 0.06, 0.06, 0.06 | 0.06, 0.09, 0.07 | 1.11, 1.12, 0.40 | 3.8 |
| the first design | 0.07, 0.07, 0.07 | 0.07, 0.08, 0.07 | 1.12, 1.13, 0.30 | 7.2 |

In the fourth row, the two fast rounds were not traced. The slow one is also what the loss of both holders
cost at first.
With mobile links a commit takes 0.11 s and not 0.05, and the first part gains that much.

The second executor is the expensive part, and decides the worst round. Time ranks above bytes.

On real processes, `live_fleet` with 400 peers in three cells of 40 holders, on a busy machine: the proposal followed the last report after
0.03, 0.06, 0.02, 0.05 and 0.07 s in the five rounds of one run. Its slices are 2.7 times those of 1,000 peers. The increments were 0.20 V a peer,
against 0.13 V in the first design, which also needed restores and a standby's copy of every slice.

## CPU time

The tally of a `keyboard` round at 1,000 peers has 400 counts, each of 125 slices and split in three, and 150 merges. CPU time on a shared machine:

| step | ms each | s in all |
| --- | --- | --- |
| count 125 slices | 2.8 | 1.1 |
| encode its three parts | 1.4 | 0.6 |
| decode them | 1.2 | 0.5 |
| merge eight parts; labels and digest | 0.5 | 0.1 |

That is 2.3 s, or 0.07 s on 32 cores, where [decoding the votes alone](incremental-counting.md#roofline) takes 0.55 to 0.77 s. No holder spends over 5 ms.
A trace of 400 real peers had 12 s of CPU time before the proposal, a third of it for receiving fragments. So the counting was left as it is.
A last increment of 16 votes takes 1 ms to count and encode.

## Two failures at once

I calculated that both holders of a slice, or both executors, are lost in about one round of thirty. Of the first twelve simulated rounds
with 620 peers and 3% late dropouts, two had that, and their tallies took 1.9 and 2.2 s. The requests had three serial waits:

| wait | fix |
| --- | --- |
| A consumer waited one hedge timeout for a last increment, and then probed its sender for another. | Both at once gave 1.07 s in place of 1.58 above. Now it does not wait: a request that crosses the increment costs only another copy. |
| A third holder was asked for its whole count. It restored 300 slices, some from delegates that were silent too. | It is asked for the votes after the consumer's last increment, about 15. The whole count follows after 4 s. |
| A third executor was asked for labels, and asked the first two for its own input. | It runs the MERGE task itself. |

In the small fleet above, the last two fixes cut the loss of both executors from 1.84, 1.84 and 1.77 s to 1.20, 1.19 and 1.13 s, and that of
both holders from 1.60 to 1.13 s in the one round that it delayed. About three hedge timeouts remain: the proposer's wait before it demands
anything, which it skips if any peer is known to be lost, and one for each silent peer.

## Options that were not taken

| option | verdict |
| --- | --- |
| Count the votes that a holder *has*, ahead of the log | It would start two hops earlier, but the proposer waits for the reports anyway. Two versions would often differ by one vote, and show it. |
| Send only what can change a label | The `Final` has the digest of the whole tally. Without it, the top class of each cell would prove most labels, but the ties of sparse rows need a second round trip, and the fold the whole count after all. A last increment is about 5 KB, or 8 ms. |
| Holder to the first executor, standby to the second | The same bytes. But the standby needs every slice, and a new one must fetch them all. |
| Dispersers send slices straight to the MERGE executors | One hop less, off the critical path. Each executor would have every disperser as a sender, and see single votes. |
| Stream a burst of votes | Its log has one or two entries, and the holders' links are busy with fragments until the close. |

## What failed

- The very first build gained nothing, and doubled the bytes. It ended a stream above 200 KB of slices in
  all. With 60% of the peers behind NAT a cell has 250 voters, so most streams passed that limit just before
  the close. A large increment is now sent in several.
- A message was bounded by the bytes of its slices. With 40,000 phones, a thousand nearly empty votes then took up to 0.28 s
  in one call, and a consumer would keep a thousand increments. It is now bounded by the estimated CPU time, and a count of
  over 32 steps is not streamed. Its holder has counted the votes as they arrived.
- A restored slice did not wake its stream, which then waited up to 0.5 s for a tick.
- Whether votes are small enough for hedges was judged by the first stored fragment. One large first vote
  switched them off for its whole cell. It is now the mean.
- Random seeds have too few votes in a cell to stream: 7 increments in 200 seeds. With the minimum of four
  votes patched to one, 87 seeds of several cells sent 6,800 increments, missed a base 595 times and ended a
  speculation 17 times. One seed failed, on a stored sum after partial links; it was not traced.
  After the fixes for two failures, 116 such seeds passed.

## What remains

- A burst is not streamed, and its counts of 17 to 24 KB take 0.2 s from a slice holder with 1 Mbit/s. At 1,000
  peers that all accept connections, a quarter of the slices has such a holder. The commit hides half of that time.
  A MERGE executor that is lost in a burst still costs a hedge timeout.
- Above nine cells nothing is streamed: each holder would watch over six executors.
- After a checkpoint, the SUM tasks have one executor each. With one cell nothing is streamed to them: on servers of
  0.25 to 1 Mbit/s, the whole count then took 3.1 s after the commit (real, one round).
