# One consensus for two levels, and the freshness proof

Superseded by [The size of a quorum](quorum-size.md) for the number of answers, and extended for [a resumed leader](resumed-leader.md).

## Problem

A cell needs a log (`Admit`, then `Close`), the fleet needs one decision per attempt, and any disk
can come back old or empty. The reference design asks for one implementation for both levels.

## The log

| option | for | against |
| --- | --- | --- |
| Multi-Paxos with a slot per entry | well known | Holes, no-ops and per-slot recovery, for a log of 1 to 5 entries |
| No cell consensus: a sealable store, with the closed set chosen by the fleet decision | one round trip less | A half-dispersed vote looks "possibly acknowledged" and cannot be rebuilt, so a voter that dies while sending aborts the round. Two leaders can compute two closed sets, so tasks are no longer functions of the height alone. |
| **Sequence Paxos**: the value is the whole log, and a leader only extends it | The acceptor is one pure function of 20 lines. The fleet's log has one entry. | The first Accept of a ballot carries the whole log: 1.5 KB in a cell. |

The options were compared on paper; only the last was built.

The labels are part of the fleet's entry. The reference design has a new proposer fetch the labels of
a reported `Final`, with a rule for when that fails. Here a promise carries the accepted log, labels
included, but only if it is newer than the one that the leader names in its Prepare. The next
proposer has usually accepted the entry itself, so nothing is sent, and there is no failure case.

## Freshness

The reference design lists each process's nonce in a decision or a closed set. That is 8 bytes a
peer in the bootstrap record, to every peer: 320 KB at 40,000. It also needs a separate quorum read
before a peer reports `ready`.

| option | result |
| --- | --- |
| A bitmap of the peers that promised the deciding ballot | Wrong. An earlier process can have promised, gone on to the next height, and been rolled back; the new process then answers a delayed copy of the same Prepare. |
| Nonces in the record | Correct, but large, and two mechanisms. |
| **The quorum read is the proof** | A ballot that starts after the nonce arrived, and finds nothing accepted at height h, shows that h was undecided when the process started. The process is fresh above h. No record has a nonce. |

The marker of a wiped disk is the *absence* of a row, so there is no write whose order could be wrong.

Each poll is a new ballot. A poll number inside one ballot would save an fsync per peer and poll,
but needs a second kind of reply matching. Polls happen only after a restart or during a stall.

## What was wrong

- **"All n members are a quorum" forked the history.** A wiped peer restarts with the genesis
  registry. In a network that began with one peer, it is all n by itself. The rule now allows at most
  half of the fleet to be wiped, and none of a cell. See model-checking.md.
- **M = n / 10 is 0 in a cell of under 10 holders.** It is at least 1.
- **The bootstrap did not wait for `Welcome`.** It waited until all peers had promised. A peer whose
  `Hello` came later was suspect in round 1, so 4 peers with one down stalled in 3 of 24 starts. It
  now waits until all are welcomed.
- simulation.md lists the bugs that the simulator found.

## Content from the wire

A test alters one field of real messages and delivers the copy. In 1,100 runs it found five ways to
raise an exception other than `RemoteProtocolError`, each of which would have stopped the process:
a peer index of 2^40 (a bitmap of 128 GB), a ballot counter at the format's limit, a request for
part of a label range, a decision with a wrong round number, and a log entry with a foreign voter.
After the fixes, 1,500 runs raised none. `tests/protocol/test_invalid_messages.py` runs 20.
