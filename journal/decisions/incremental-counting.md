# Counting in bounded steps, as the votes arrive

## The problem

With 5 to 7 servers a vote has one slice, so one holder counted a whole round in one call, after the
last vote. With 24,000 sparse votes that took 101 s and 10.6 GB. The server stopped answering, its
substitutes began the same count, and a tally read repeated it on every server.

## The design

- **Steps.** A long computation is a generator that yields an estimate of each step's CPU time
  (`tally/steps.py`). The estimates come from sizes, so the protocol still reads no clock and a seed
  replays. `WorkQueue` starts no further step after 10 ms in one event. Small work therefore runs
  inside the event that submits it, and the round of 1,000 peers gains no hop through a timer.
- **Pages.** A tally is a tuple of CSR pages of at most 2^18 entries. Merging, labels, the digest,
  encoding and transfer each take one page in a step.
- **One accumulator.** Added tallies wait until they have as many entries as the sum, and are then
  merged into it page by page. COUNT, MERGE and SUM all use it.
- **Count on arrival, subtract at the close.** A holder counts fragments as they come, 25 ms at a
  time, and so does the slice's standby. When the closed set is known, it subtracts the votes that
  were not admitted. So the count depends on neither the cell's log nor its leader.
- **Fragments stay on the disk.** Memory has their index and 8 MB of rows.
- **With one slice, every fragment is the vote.** Any holder rebuilds and verifies it locally. Before,
  a substitute requested each vote from another holder, which fetched four more fragments for it.
