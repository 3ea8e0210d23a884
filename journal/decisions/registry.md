# The registry of a million phones

## Problem

Each join encoded all earlier joins again, sorted the fleet and ranked every phone in a new placement. The registry of an earlier height, which each fold and each confirmation needs, was replayed from the genesis.
A decision took 1,000 joins and then waited 6 s, each enrollment made its gateway resend all pending ones, and each ticket rewrote the signer's JSON ledger. So the only way to a large fleet was the genesis, which every peer holds in memory.

## Where a phone's entry lives

| option | verdict |
| --- | --- |
| Packed in memory, as the genesis | 190 MB for 1,000,000, and it grows with every install ever made. |
| In the decision that has the join, with an offset in memory | SQLite would read up to 1 MB for one key, or bypass the row's checksum. |
| One row for each phone | A start verifies every row. |
| **Rows of 32 consecutive indices** | Chosen. The index is the locator, so nothing about a phone is in memory but a few bits. |

The rows are derived. They share a commit with their decision, and a start rewrites those that damage has destroyed. An entry of an abandoned chain can stay in a row: the set of enrolled phones guards each read, and a later join overwrites it.

Only phones that join with a signing key are stored so. Their entry never changes, and no released format has one. Phones of the genesis and of format 6 stay in the `MemberTable`, which old placements need as it was.

## Earlier heights

I first planned a snapshot of the registry at every 32nd change. But a replay decodes up to 128,000 joins, and snapshots grow without limit. Membership only toggles, so a log of the toggled indices, at 4 bytes each, turns the present sets into those of any height with one `bincount`.

## Placement

Phones have no role, so version 2 ranks only acceptors, and a phone's cell is its index modulo the number of cells. I tried to compute version 1's result from counts alone, which would have needed no new version. That fails where a network has fewer servers than
relays and proposers: the phones' uplink rates then enter the choice of the fan-out.

Phones also counted toward the tolerated loss of holders. Each of 7 servers therefore stored every vote whole, and one counted them all. From 1,000 phones on they no longer count. With 4,000 phones on 7 real servers, one run each, that alone took the largest disk
from 358 to 93 MB and the largest memory from 422 to 242 MB; the servers' CPU times went from 26–39 s to 30–35 s. The price: until a fold has stored them, votes need 3 of 7 servers instead of 1. Smaller fleets keep the whole copies, which cost them little.

The new cells moved one test's voter into the cell of the only relay, and its vote was no longer recovered. The old placement lost the same vote for another phone: a relay that misses under half of its children is not bypassed, so no poll reaches those holders ([hang-710](../bugs/hang-710-relay-hides-a-released-holder.md), since fixed).

## Enrollment

| path | bytes in the chain | cost |
| --- | --- | --- |
| A ticket, shown by the phone | 190 | One Ed25519 verification on each server, 0.1 ms; 0.2 ms in all. Seven simulated servers kept up with 1,000 a second, in one decision each 1.7 s. |
| A batch under one signature | 65 | 1,000,000 in 37 s on five real servers, of which 22 s were the signer's checks of the keys and its ledger; 7 to 10 s of CPU time on each server. |

I did not want a second kind of join. But 1,000,000 signatures are 100 s on every server, again on each wiped one, and an operator who has the keys of an existing fleet should not wait for each phone to visit. A batch may overlap phones that have enrolled with
the same key. My first version skipped any used index, which made the signer's ledger take the registered phone for the duplicate.

[The manual](../../docs/sizing.md#register-a-million-phones) has the figures of an idle machine. Its 670 enrollments a second, 25 minutes for 1,000,000, come from 48 clients that each wait for their answer;
in a profile of one client, the TLS handshake took 60% of the time. I did not find the servers' own limit.

On nine machines under a load of 1,700 visits a second, reading keys from the disk took 3.5% of the servers' main threads, and all code of the registry and the peer sets 9%.

## The number of heights

I had assumed a checkpoint a minute. But a round without a vote applies joins at once, so during the hours of confirmations, an install every 4 s makes a decision every few seconds. In a synthetic chain, a round of 1,440 heights cost 165 MB and 1.4 s of every later start.
Checkpoints for phones alone are now spaced by the size of the fleet, and the 300 checkpoints that 600,000 votes need anyway carry most joins. Such a round has 6 MB of decisions, with its 20,000 joins, and costs 45 MB and 0.45 s.

## Not solved

- A start still replays the chain and verifies the whole database, so it grows by about 0.5 s with each round of 1,000,000 phones. That needs a snapshot of `History`.
- A wiped server fetches in bounded pages, but applies them in one event of several seconds, before it is ready.
- `GET /v1/members` is one body of 130 MB. It is built in steps, in 4.6 s.
