# trust-1: one message from a modified phone forges a round

## Symptom

In the simulator, one message from an intermittent peer was enough for each of these:

| message | effect |
| --- | --- |
| A `HistoryPage` that no one had requested | A server made the phone's own labels final, without a vote. |
| A `ConfirmationRequest` with `is_final` | The round was final with 5 of 15 peers. |
| A `CellReport` with false admissions | An abort, after 368 s |
| `StoreFragments` | 10 MB under 100 vote ids were kept. |

Reading every handler that a phone could reach showed more, which were not run. `Decided` applied a proposal that was only accepted. A `RelayReply` could
carry a proposal, or the highest possible ballot. A `FreshnessRequest` could name the incarnations of acceptors. `InputLost` and a `RestoreRequest` for an
unknown id caused aborts. `DispersalRequest` and `TaskRequest` carried suspicions, and a `Pong` added 60 s to the straggler timeout.
512 messages of the next height, of up to 48 MiB each, were stored before their authorization.

## Cause

The table of roles asked who may *have* a role, and every voter is the last candidate for leading its cell, dispersing its vote and serving history.
It checked few fields.

## Fix

- `phone_authorization.py` lists the types and fields for a sender that is no acceptor, and refuses all others. A new type is therefore closed by default.
- A correct phone never leads, disperses, announces a decision or reports a loss. Its delegate encodes its vector again, since the parity of two encodings would not match.
- Every peer takes a page only from a source that it has asked, and asks only acceptors. A phone's higher height is noted. It is fetched while the operator's
  order is repeated, which the recovering server tells the other servers.
- A sender that is not registered yet may be a server that has joined later. The handshake's certificate tells which.
- A peer keeps 8 vectors of each voter in an attempt, each fragment of a plausible size, and 256 freshness requests of each sender.
- An always-on peer behind NAT may name only itself and its own node in heartbeats and freshness requests. It stays trusted, since it is an acceptor.

| option for the history | verdict |
| --- | --- |
| Only refuse unrequested pages | A ping with a higher height makes the server request one. |
| Trust an unregistered source whose pages contain its own certificate | It needs no word from the runtime, but a phone could occupy the only source slot, and fill the disk with pages. |
| Note only the highest phone | The first version. A recovery then gave up a round if that phone had stopped and another had it. |
| Signed decisions | The right end, and part of the voter protocol. |

## Cost

- A server that has lost decisions which only phones have no longer heals by itself: it needs `cluster recover`. Most such cases had no quorum, and needed it before.
- A phone that reaches no delegate which reaches enough holders can no longer force another layout.
- A tally read on a phone no longer causes the abort that replaces a dead cell's holders. One on a server does.
- A phone is no longer the last source of its own fragment in the open round.

[Security](../../docs/security.md#what-a-modified-intermittent-phone-can-still-do) lists what remains.

## Test

`tests/simulation/test_modified_phone.py`, and the recoveries in `test_surviving_server.py`.

## Since then

The handshake refuses phones, so the second table and `chain/trust.py` are deleted ([running-phones.md](../decisions/running-phones.md)).
