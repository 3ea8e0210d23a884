# Naming the chain in every message, and hashing stored bytes

## A vote that was counted for another class

Four servers were restored from one backup and decided round 2 again. A phone that had the first round 2
returned at the same height. Its vote was coded against its own labels and decoded against the servers', so
the tally was wrong, every digest matched, and `audit` found nothing. Messages carried a height but no hash.

| option | verdict |
| --- | --- |
| Compare hashes in the handshake | A connection outlives a fork of a running peer, and the simulator has no handshake. |
| One tag for each frame, or each connection and height | Most frames hold one message. It needs link state in a protocol whose messages may be lost or reordered. |
| Put the reference's digest in each slice | It protects the codec only. A foreign peer could still accept, lead and relay. |
| **4 bytes of the previous decision's hash in each message** | Chosen: 5 bytes in MessagePack. |

With `simulate-fleet --peers 200 --cpu-scale 0` (simulated), the mean upload is 1.62 and 0.87 V in rounds 1 and 2,
against 1.61 and 0.86 V with a one-byte constant in the tag's place. The time to labels is the same.

No message type reports a conflict. The answer is a `Pong` at the offending height, in which the other side finds
the mismatch by the same rule. So a stale answer cannot mislead a peer that has been wiped since.

**Which side is wrong?** Neither can know. A first idea, "not ready after any conflict", lets one stale phone take a
healthy server out of service. A peer now calls itself `diverged` only if the conflicting peers leave it no quorum,
or are most of its cell's holders. That changes what clients get, and not its roles, which the other side ignores anyway.

Wrong guesses:
- I expected a conflict to end by itself with the next message. Seed 213 (27 peers, a quorum of 100%) kept half of the
  fleet `diverged` after the foreign disk was gone, because those peers never hear from each other. Conflicting peers are
  now pinged again. That missed outbound-only peers, which cannot be dialled (seed 3101869); their conflicts now expire.
- Setting the tag on the message itself would have made each `ProgressReport` differ from the last one. It is set on a copy.

A peer from before the fork can follow either side. A diverged peer therefore serves no history. The simulator's
`DIVERGENCE` fault runs a peer from a forked disk, and is drawn only with faults that leave no peer before the fork.

## Hashes of stored bytes

The genesis and the decisions were hashed by encoding them again, so adding a field changed every old hash. They now keep
the bytes from which they were decoded (`HashedRecord`), and travel as those bytes.

Certificates are different: format 1 stores them in JSON, so their MessagePack bytes were never stored. Wrapping each in
opaque bytes would have changed five file formats and a documented request. msgspec's `omit_defaults` does not shorten
an array. The signed array therefore leaves out appended fields that have their default, and such a default must never change.
