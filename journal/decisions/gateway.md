# Gateways and the voter protocol

## Problem

A sleeping phone was a peer. It needed CPython and six native packages, held the whole registry, was trusted like a server, had to stay awake
68 s to join, and had to be upgraded together with all others. No keyboard can ship that. The protocol that replaces it must also carry 1,000,000
phones and 1,000 visits a second, so nothing on a phone, and no server's work for one visit, may grow with the fleet.

A prototype had shown that Java phones can vote through five real servers, with a patch of 31 lines. It had one cell, took keys from files, asked
the other servers over HTTPS, and had no enrollment, list updates, resumption or proof of counting. These are the decisions that it left open.

## How a phone learns that its vote was counted

| option | bytes for the phone | server's cost | when vote ids are lost |
| --- | --- | --- | --- |
| A Merkle root of (voter, vote id) in the result, and a path | 32 × log₂ N: 320 at 1,000 voters, 640 at 1,000,000 (calculated) | Every signer needs every closed set before it can sign the result: 2 million hashes and 24 MB a round (calculated) | No result certificate, so no confirmation, so no final round |
| **A certificate, as the answer to the confirmation** | Constant | One signature for each server and phone | Only that answer lacks the id |

The plan was the Merkle path. It grows with the fleet, puts the ids on the path to finality, and shows a phone its neighbor's hash, from which a sparse vote can be
guessed unless every vote is salted. The confirmation needs a signed answer anyway, since only a verified answer may count, so the proof costs no further round trip or signature.
What is lost: one root would commit the servers to one list for all phones. A quorum that lies could tell each phone that it was counted; it could also sign any labels.

## Who builds a statement

In the prototype the gateway proposed the bytes, and each server compared them with its own state. Then the gateway needs everything that any signer needs, and there are
two code paths that must agree. Now it names only the subject (type, round, voter). Each signer builds the statement, and the gateway groups signatures by equal bytes.
A release that appends a field must therefore do so by the cluster's version, not its own, or mixed servers never agree.

## Receipts with several cells

| option | verdict |
| --- | --- |
| Only holders of the cell sign | The phone would need the layout, or a list for each cell. |
| Listed servers learn the commit from a quorum of holders | Up to 96 × 15 messages for each batch, against a fault that the tally does not tolerate anyway. |
| **The leader tells the listed servers** | One message for each server, batch and gateway. The signer has the evidence on which a peer acknowledges its own vote. |

So a certificate stops a gateway that alters an answer, not a leader that lies. The manual says so.

The gateway announces first, and uploads only when the leader asks. That costs one round trip between servers, against a batch interval of 0.9 s. In return a repeated
vote, or a second vector, never reaches a holder's disk. Outside its own cell, a gateway sends one copy to a holder, so its connections do not grow with the cells' holders.

## Where server lists live

A file beside each peer would not reach a wiped server, and the proposer could not refuse a removal that breaks the list. A new field of `Decision` needs its own path to
the proposer. Key orders already have that path, a signature, a sequence, catch-up, and resubmission in a recovery, so a list is a key order with the action `publish`.
An order whose list is no valid successor is applied and ignored: making it unauthorized would have stopped later orders behind it.

The first list is in the genesis, so that a new network needs no step after its start. It cannot contain the genesis digest then, so `network_id` is random.

Each server statement names its list. Without that, a certificate from before a recovery would stay valid under the list that revokes it, since the same servers sign. A
change of list therefore makes gateways collect old results again, which any server can sign from its chain. So old certificates are a cache, not data to preserve.

"One result for each round" needs no record of what was signed: a server's chain changes only by a wipe or a recovery. After the first it signs nothing until a decision
has renewed it, and after the second nothing until a list names the first replaced round.

## Keys

A server's P-256 key is derived from `peer.key`, so existing directories and backups need no new secret. I first meant to derive the operator's in the same way. But `keys rotate` then changes
the TLS authority, whose old key must survive to issue certificates. So it is a second secret. The protocol can rotate the list key; no command does yet.

A ticket is the existing certificate of a joining member, for one key. A bearer ticket would let the phone skip sending its key to the backend, but could be stolen, and peers would have to verify
a second kind of join. The phone's `public_key` in the registry is a hash, for which nobody has a Noise key, so it cannot also connect as a peer.

## Resumption

`Range` does not fit: the answer also has signatures and a status, which differ between servers and requests. A `Transfer` names the payload by its hash, so a download continues on any server, and an upload uses the same record.

## The HTTP server

[httptools has since replaced it](gateway-cost.md#tls-and-http).

aiohttp, which takes 9 MB that only gateways import ([comparison](http-server.md)). It runs in its own thread and event loop, because the peer stops on any exception in its loop, and a parser's
exception for bytes from the internet must not do that. Only bytes cross, which is where [worker processes](gateway-workers.md) were later cut in. Connections are accepted by our own loop: aiohttp has no limit on
their number, and a flood would take the descriptors of SQLite and of the other servers.

The local API polls on every progress event. With 1,000 waiting requests that is quadratic, so the gateway takes callbacks, and ends each request itself.

## Cost

CPU time of seven real servers together, for each request on a new TLS connection: 1,000 phones at 100 requests a second, 50,000 probes, 32,000 classes, and
synthetic votes that differ from the labels in a fifth of the probes. The machine was shared, with a load average of 35 to 50 on 32 cores, so these are upper bounds. Every
receipt was verified, and the first 500 labels were compared with a count of the votes.

| request | first version, ms (rounds 1; 2) | with confirmations merged every 0.2 s |
| --- | --- | --- |
| vote (50 KB without a base; 12 KB with one) | 25.1; 18.2 | 23.5; 17.6 |
| state, with labels | 7.0; 6.8 | 6.7; 6.6 |
| confirmation | 28.9; 26.0 | 13.6; 13.4 |

A whole round costs a phone's servers two connections, two states, a vote and a confirmation: about 32 ms (calculated), where the target of 50 votes per core-second allows 20.
In a profile of one follower, the HTTPS thread had 42% of the samples, and the TLS handshake alone 18%; re-encoding the vote into slices 7%; the storage thread 7%; signatures 5%. So the next step is
the frontend, and it is the part that worker processes can take over.

3,000 votes offered within 1.5 s by one client process were all counted, without an abort, and with 488 answers of 503. That client's own TLS limited the rate, so it shows no capacity.

What still grows with the fleet is in the cell, not in the gateway: the protocol code of seven simulated servers took 1.8 ms for each vote with 1,000 phones registered, and 3.2 ms with 40,000. The profile names
`ReceiptReporter.discard_votes`, `Heartbeats._select_positions` and `PeerSet.__contains__`, which shifts the whole bitmap. The same run with 1,000,000, under the profiler, did not end in 200 s. Besides, the registry is copied at each join,
`issue_tickets` rewrites the signer's whole ledger, and `gateway publish` reads the whole chain.

## Checks

Beyond the tests, 160 further seeds of the test with random faults passed. So did 31 seeds of a harsher variant, in which up to three servers at a time are killed or cut off, one is wiped, and checkpoints
fall between the votes: 25 aborts and 4,234 receipts, none violated, and every participation named the vote that the simulator had counted. The simulator's own seeds have no gateways yet.

## What failed

- The answer to a contradicting certificate left before its row was fsynced, so a server that was killed at once forgot it and signed again. The first simulator test of evidence found that.
- I expected a group commit to be batching enough for confirmations: one merge for each fsync. A fast disk makes that one merge for each confirmation, and each wakes every component of the peer. See the table.
- The first participation certificate looked its vote id up in the chain: a scan of the round's decisions, and the closed set of an old height, of which a peer caches three. With one checkpoint a minute, every
  confirmation would have loaded a height. No test showed it, since their rounds have one or two heights. `vote_id_index.py` now loads each closed set once, and only for three rounds, so that no phone can make servers load old ones.
- The first client that was written from the page passed every test vector, and still had to guess 13 rules of behavior. The page had accepted any result above `after`, with which one gateway could make a phone skip rounds.
  It had no answer for lost labels, and its jitter came before `Retry-After`, not after it. Vectors test formats; only an implementation tests the rest.

## Not built

**Task changes.** A vote, a result and the status already carry a `Task`, and `ChainView.task` is the only source. It must become a function of the round. Append the next task to the result, and whether the phone has it to `Confirmation`.

Keys for the directories of earlier releases are in [running-phones.md](running-phones.md), and expiry is in [expiry.md](expiry.md).
