# min-52: a server below a partly connected root never learned that a round was final

## Found

The simulator, seed 40 without its handover, after an unrelated change. A developer, a model, traced it. Server 3 reached every
peer, but stayed one round behind for 660 s, and the next round needed its vote. Seed 1003829 had the same symptom, and the tester of the core, a model, found it on real processes.

## Cause

Its root reached no other server, so the two merged confirmations only with each other. A peer also gossips them if its tree
may be separate. Since [hang-41](hang-41-heartbeats-of-two-roots.md), a backup's count of a quorum replaced the root's count, and
so ended that gossip. The other servers were final, and had stopped theirs.

## Fix

`Heartbeats.is_degraded` holds whenever the peer's own server denies the quorum. The search for missed decisions uses it too.

## Test

`tests/simulation/test_confirmations.py`: `test_server_learns_of_finality_although_its_root_reaches_no_other_server`.
