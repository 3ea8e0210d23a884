# Where the time goes

The main job is a round of `live_fleet` with 1,000 peers, from the last submit until the clients hold the labels.

```sh
TRACE_DIRECTORY=$PWD/traces scripts/uv run python -m benchmarks.harness.run live_fleet --peers 1000 \
    --history-directory history --tallynet benchmarks/tracing/tallynet
scripts/uv run python -m benchmarks.tracing.table traces history
```

## How each row is counted

A *machine* is a peer process with its own emulated link. All share 32 cores and one disk. Times are seconds from the last scheduled submit, and cover the peers that no fault disturbed.

- **The limit** is calculated for peers that need no CPU time and links that lose nothing. It is the sum of four parts.
  *Upload:* the latest time at which a voter's upload, of its measured size, can have left its link. *Hops:* 14 between the fastest links (fragments, receipts, two of the cell's log, its report,
  and three each for the proposal, its replies and the decision), and the slowest link's delay. *Labels:* their measured size on the slowest downlink. *Commits:* three, each as fast as the fastest tenth of that round.
  It leaves out the copies that a relay or a delegate sends in a row, so it is below the floor of 1.0 s in [the earlier calculation](latency-measurements.md).
- **CPU time per core** is a second limit, which holds only where the peers share their cores.
- **A phase** has one time for each peer that takes part in it. *Acknowledged* and *labels read* are the clients' times; *labels served* is the peer's.
- **Peers to 90%** divides every peer's time until 90% have the labels. *Computing* is the process's CPU time, and *run queue* the kernel's count of the time without a core. *Disk* is the rest of an outstanding commit, and
  *sending* the time that its recorded frames need at its uplink's rate. The rest is idle, and is named after the phase that the round is in.
- **Paths to 90%** follows the causes of each peer's labels back to the last submit, and is the mean of the first 90% of the peers. A frame's and a commit's cause is exact; within a peer it is the most recent input.
  There *sending* is all of a frame's time beyond the links' delay and the receiver's CPU time and run queue: queues, handshakes and retransmissions.
