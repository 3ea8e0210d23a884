# A leader that is resumed from a snapshot

## Problem

A ballot contains the process's nonce, so a restarted leader never uses one twice. A snapshot of a running machine has that nonce, and a ballot
whose phase 1 is complete. The resumed process proposed a second value in it. Acceptors kept the first value, but answered "one entry
accepted", and the proposer announced a decision that nobody had stored. Larger quorums do not help with that (disk-5).

## Options

| option | cost | result |
| --- | --- | --- |
| a new random ballot, and so a phase 1, for each proposal | one more pass through the relay tree in each round, and a round trip in each cell's batch | not built: every round would pay for a rare event |
| order the two values of one ballot by their hashes | none | unsafe: the chosen value can have the lower hash |
| an append names the hash of its prefix | 10 bytes for each Accept | not enough: a relay repeats its stored replies to the resumed process, so the reply must name the value |
| **the reply names the log's digest; a later leader rules one value out by counting** | 10 bytes for each reply to an Accept | built |

## The rule

1. Within a ballot, an acceptor only appends. A leader counts a reply only if its digest is that of a prefix of the leader's own log. Any other reply ends the ballot.
2. A promise names the acceptor's log by its digest. If two logs of the highest ballot conflict, the leader adopts one only if the acceptors of the others,
   the silent ones, the wiped ones, the ballot's owner and M − 1 restarted ones are together no quorum.
3. `CellClosed` names a digest instead of a ballot, and a relayed proposal is checked against its hash once its chunks are joined.

Adding M to the count, as first proposed, is safe but can stall for ever: with four acceptors and two for each value, neither is ruled out. But a conflict proves
who was rolled back, namely the ballot's owner. Counting it in place of one of the M leaves n − 1 acceptors, which cannot hold two values that each lack only one of a quorum.
So a fleet always continues once all answer with their disks, unless M > 1 and some have restarted, or the snapshot was resumed twice. Otherwise `cluster recover` continues the value that most have.

A cell's leader receives only logs that are at least as long as its own. If it needs a shorter one, the cell is blocked, and the attempt is aborted.

With the digest in the reply, an Accept needs no hash of its prefix. An acceptor's log can then mix the entries of both processes. Spin shows that this is safe: such a log counts for neither.

## What we got wrong

- The first model combined a peer's best status with its latest report, and found a fork that the code does not have. The code keeps every report and the worst status.
- The first selection took the log with the fewest opponents. In a tie that can be the one that needs the resumed peer's word, and an exhaustive test found the stall.
- A relay ignored a request of its current ballot with a lower poll number, taking it for a delayed one. A resumed proposer sends exactly that, and waited for ever. It is now refused.

## Evidence

`spec/resumed_leader.pml` with eight counterexamples, `tests/consensus/test_adoption.py` and `tests/simulation/test_resumed_leaders.py`. The simulator
cannot copy a process's memory, so the tests inject what the original would have sent. No real virtual machine was resumed.
