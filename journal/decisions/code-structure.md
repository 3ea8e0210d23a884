# Code structure and dependencies

## The protocol's directories

`protocol/` had 53 files in one directory, and only `docs/architecture.md` gave their order. It now has
one directory for each of a vote's six steps, and four for what serves every step. Grouping by role
(voter, holder, proposer) was the other option; a vote returns to the holders and to the proposer
twice, so a reader would go back and forth. The directories are no import layers: `messages.py` names
types of several steps, and every step imports it.

The move and the renames changed no behavior: the traces of four seeds (42,284 lines) kept their times,
senders and receivers, and the golden tests and the stored directory passed unchanged. `Probe` had also
meant a public input, and `slot` both a fragment's index and a voter's entry in the log. For `keeper`,
*replacement* and *fallback* were tried first; the layout already uses both, so it is *repairer*.

## Inputs

Of 65 variants of a roster and 23 of a text file, one kind was misread: a cohort in another letter case
or in full-width letters became a second cohort. Folding the case would change names that the API
returns, so the roster is refused. A rate such as `2.56E+02` stays refused, because a spreadsheet rounds
when it writes that form. `peer.json` had its own JSON reader, which refused a byte-order mark.

## Lower bounds

Nine dependencies had no lower bound. With uvloop 0.21, one peer of the test suite stopped on `EBADF` in
`connection_made`. The first guess, a race in our own abort, was wrong. Up to 0.23, uvloop attaches the
Python socket to its transport only after `connection_made`. If the connection is aborted there, as
when both peers dial at once, the socket object keeps the closed descriptor and closes it again when it
is collected, by which time another connection can own the number. A directed test fails on 0.21, 0.22
and 0.23, and passes on 0.24, which is the bound. msgspec up to 0.21 raises `TypeError`, not
`DecodeError`, for a map whose key is a map, so a malformed frame would stop a peer; its bound is 0.22.

aiohttp stays, although only the dashboard and the multi-host load generator use it. No peer imports
it, and without it the dashboard would need its own routing, static files and signal handling.

## Layers in place of steps

Grouping `protocol/` by the steps of a vote read well, but nine of its ten packages formed one import
cycle, and 31 files took one mutable `Context`. It is now a stack of layers that `lint-imports` checks.

| option for `Context` | verdict |
| --- | --- |
| keep it, with read-only properties | A reader still cannot tell what a component touches. |
| a frozen `Environment` (identity, clock, outbox), and the detector, disk, generator and verifier as parameters | Chosen. Constructors are longer, and say exactly what a component can reach. |
| `Clock.now` as a property | It is read on every message. `Clock` and `Outbox` are `typing.Protocol`s instead, so mypy refuses a write and the attribute stays plain. |

Three components wrote another's fields (`VoteStore.on_change`, `DispersalTracker.announced`,
`PendingChanges.registry`); each now calls a method. One timeout, `ping_timeout_seconds`, served eight
files; its unrelated uses became 23 derived properties of `Timing` with the same values.

Check: a SHA-256 over the virtual time, sender, receiver and encoded bytes of every frame, and over every
written row, is equal before and after for seeds 0 to 199. So is the output of `simulate-fleet --peers 200
--cpu-scale 0`, which covers the codec and the pacing. A text trace would have changed with each rename.

## Fewer message types

The work on latency had raised 47 message types to 54. Six merges leave 46.

| types | became | cost on the wire |
| --- | --- | --- |
| `LeadRequest` | an `AdmitRequest` without a vote | 2 bytes, on a rare message |
| `DeltaUpload` | an `Upload` with a base | 1 byte for each upload |
| `MeasurementRequest`, `MeasurementReply` | the payload of a `Ping`, whose id the `Pong` returns | 1 byte for each ping and pong |
| `ProgressReport` | a field of `CellView` | 1 or 2 bytes |
| `RestoreReply` | a `FragmentsReply` with `is_restored` | 3 to 5 bytes beside a fragment |
| `CellAppend`, `CellAdopt` | references in a `CellRequest` | 2 bytes |

The last one removes two handlers and two rules, but the references are still two structs, and the simulator still loses each by
itself. The new fields were expected to cost nothing at their defaults; but the chain tag is encoded after them, and
`omit_defaults` left an array-like struct unchanged even when they came last.

Not merged: progress as a field of `Admission`, since it also goes to voters that are not admitted, and an `Admission`
without a vote means that the cell has closed; `CellView` into `ReceiptRequest`, since it also goes to voters that hold nothing.

Four derived timeouts became `transfer_timeout_seconds` or `demand_lease_seconds`. `AbortPolicy` and `FreshnessProver` left
`Proposer`, and `Dispatcher` left `Peer`. The remaining retry loops do not use `Fetch`: it skips the peer itself and moves on after a
refusal, whereas they address a role, which the peer itself may hold, or several peers at once.

Check: the times, senders, receivers and message counts of all frames, and all written rows, are equal before and after for the 53
seeds below 60 that have at most 20 peers. For that, every message counted as 60 bytes, and no fault selected a merged type.
With real sizes, one run of `simulate-fleet --peers 200 --workload live_fleet --rounds 3 --cpu-scale 0` uploads 1.61 V per peer in
round 3 before, and 1.59 V after (simulated).
