# disk-8: with one peer lost, a plain restart stopped a small network

## Found

The documents admitted it. A model tester showed it with 3 to 6 servers, and at a first start.

## Cause

A process could not tell a restart from a rollback, so each restarted peer raised the quorum.

## Fix

An acceptor writes its commit count to `/dev/shm`, which no rollback of a volume changes. If the next process finds the same count and the same
files, it keeps the previous one's incarnation, and is fresh wherever the chain names that (disk-5). `cluster init` writes the first record.

The record alone, which was the first idea, lowers the tolerance of rollbacks. A directory is copied to another host and runs there; the
original is then started by mistake, and its own host vouches for it. With the names in the chain, the copy counts as fresh only after a
decision has replaced the original's incarnation.

A snapshot of a machine's memory also restores the record. If its peer was stopped at the time, that used to be a tolerated rollback, although
the documents excluded it. The record therefore has the boot's Unix time, which changes once the resumed machine's clock is set. A peer that starts
before that is not safe, like one that was running in the snapshot.

Peers that are ready now report such a stall as `no_quorum` once the round has a vote, with the numbers of restarted and wiped peers.

## Reboots

After a reboot, or in a new container, there is no proof. We concluded that 3 of 4 peers must then stop, since the disk is byte for byte what a rollback
would give. That was wrong: two sets of 3 of 4 share two peers, so one rollback is safe. The [new quorum rule](../decisions/quorum-size.md) lets the decision
quorum of four or more go on after any number of reboots (`test_decision_quorum_continues_after_reboots`). For 2 of 3 it is impossible.

## Cost

One page of memory for each acceptor's directory, until the host restarts.

## Test

`test_60_percent_continue_after_all_of_them_restart`, and in `tests/operations/test_restores.py`, the plain restart, the first start and the reboot.
