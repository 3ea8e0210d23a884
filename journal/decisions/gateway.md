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

aiohttp, which takes 9 MB that only gateways import ([comparison](http-server.md)). It runs in its own thread and event loop, because the peer stops on any exception in its loop, and a parser's
exception for bytes from the internet must not do that. Only bytes cross, which is where worker processes can be cut in. Connections are accepted by our own loop: aiohttp has no limit on
their number, and a flood would take the descriptors of SQLite and of the other servers.

The local API polls on every progress event. With 1,000 waiting requests that is quadratic, so the gateway takes callbacks, and ends each request itself.

## What failed

- The answer to a contradicting certificate left before its row was fsynced, so a server that was killed at once forgot it and signed again. The first simulator test of evidence found that.
