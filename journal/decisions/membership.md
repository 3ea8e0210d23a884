# Joins and removals

## Signatures

Problem: signatures were checked only in the handshake and the HTTP API. One enrolled peer removed another
from 8 real peers with an unsigned `ChangeRequest`.

| option | result |
| --- | --- |
| Verify in the driver | Not built: a proposal arrives in chunks, and only the protocol assembles it. Requests alone would leave the proposal and the history page open. |
| Verify in a thread | Not built: the simulator could not run it. |
| One signature for a batch | Not built: a certificate must be valid alone in a handshake. |
| **Verify in the protocol, 64 changes a step** | Chosen. With 40,000 removals on 12 real peers, the slowest status request took 0.07 to 0.22 s in four runs. |

Wrong guess: the cache of verified changes could be cleared at each height. With 2,000 removals and very
short rounds, every height ended before the verification did, and the removals had not taken effect after
50 rounds. The cache now expires 20 s after its last use.

## Joining without the genesis

A certificate file lists the later peers that accept connections. They come from the operator's ledger, so
signing stays offline, and they are signed, so a device need not trust an address that someone types.

## Batches

The figures are in [measurements-0.1.0.md](measurements-0.1.0.md). No frame came near the limit of 48 MiB.

- `PendingChanges` sorted all changes for every request and tick. It now stops at the first pending one.
- A decision had no limit on joins. With 4,000 simulated joins, the limit of 1,000 cut the largest frame from
  498 to 125 KB and the busiest peer's upload from 17.4 to 9.6 MB, and raised the time on links without a
  rate from 6 to 35 virtual seconds. Removals have no limit, because a part of a batch can be refused where
  the whole is acceptable.
- A device on 1 Mbit/s that joined behind 40,000 changes (a page of 2.8 MB) took 69 s and received 8.0 MB.
  The source's answers to pings wait behind the page, so the device suspects it and asks another. Counting
  each record of a long frame as activity gave 36 s and 4.3 MB. Not repeating a page that is in transit
  gave 32 s and 2.8 MB on top of that. One run each.
- Wrong guess: `FramesInTransit` has made `CatchUp._page_times` redundant. It drops only equal frames, and a page
  carries its sender's height. While rounds continue, each repeated request would queue another copy.

## Changes travel up the router's tree

Any peer can be a joining device's contact, and each contact addressed the proposer, so its fan-in grew with the fleet.
A contact now addresses its cell's leader. Each level merges its children's requests and passes the proposer's verdict down.

| option | result |
| --- | --- |
| Only joins use the tree, since an operator submits removals through one peer | Not built: two paths for one message. |
| Only the proposer verifies signatures | Not built: one unsigned change would have the whole merged request refused. |
| Wait 50 ms for the other children, then send at most every 2 s | Built first. On loopback a height can be shorter than that. |
| **Send the first at once, and double the delay from 50 ms to 2 s** | Chosen. Each message has all changes, so that it also withdraws the others. |

## One delay for a removal

Seed 72001188 took 170 to 180 s for a removal, against 150 s. Both of its decisions had to abort a round with one vote, and
the proposer counted the 60 s from the first request of each attempt. Joins already carried their age; removals now do too.
An age alone would let an old change abort each new round at once, so it restarts with the round. The seed passes with the
generator of `b31c2cf`.

## The list of members

`/v1/members` held the event loop for 0.19 to 0.24 s of CPU at 40,000 peers. It now yields every 500 members, and its
longest step takes 0.016 s (three runs each, shared machine).
