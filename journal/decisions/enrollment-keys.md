# Enrollment keys and rotation

## Problem

An enrollment service had to hold `operator.key`, which can also remove every peer and could never be replaced.

## Options

| option | why not, or why |
| --- | --- |
| A certificate chain inside each certificate, and only revocations in decisions | Every join grows by a second signature, on every peer, and the chain would not show which keys exist. |
| Each order carries the whole set of keys | Simple to apply, but the proof of one certificate would outgrow the 4 KiB of a handshake. |
| **Small orders (`enroll`, `revoke`, `rotate`), folded into a `Keyring` by decisions** | Chosen. A change is verified with the keys of its height. |

Only the last was built.

## Details that mattered

- Two signers must not issue one index, and they share no ledger. So each enrollment key owns a range, which
  peers enforce. It also bounds what a stolen key can add. An unused index costs one bit in a bitmap.
- A wiped server knows only the genesis. If its peers are all outbound-only and were enrolled by a later key, it
  would refuse the only peers that could give it the history. So a handshake carries the certificate's proof:
  the rotations and one `enroll` order, about 115 bytes each. A peer ignores orders that its own have overtaken.
- Consecutive sequence numbers would collide after a restored ledger. They are Unix times, and only rise. A gap
  could then hide an order that was never submitted, so every file repeats all orders, and the API refuses a
  last order that has been overtaken.
- One stale removal makes the proposer refuse a whole request, so an agent drops what a new keyring voids.
- A rotation changes two files. The new key is written beside the old one, then the ledger, and whichever command
  next finds them matching renames the key.
- A peer that was off during a rotation and its own removal could not verify the removal, so the refusal carries
  the rotations too.
