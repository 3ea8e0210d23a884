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
