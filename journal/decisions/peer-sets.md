# Peer sets in chunks

## Problem

A `PeerSet` was one Python integer. With 1,000,000 indices, `index in peers` shifted 125 KB, and adding one voter copied as much. A server with the index 5,000,000, which the operator
issues after an enrollment key's range, would have made every set of servers 625 KB long. Seven simulated servers took 71 ms of CPU time for one vote, against 12 ms with 1,000 phones.

## Options

| option | verdict |
| --- | --- |
| A compressed bitmap library | Not tried. Each operation on the sets of a fleet of 1,000 would cross into an extension, and those are nearly all operations. It also has no immutable update that shares memory. |
| A subclass for large sets, with reflected operators | No cost for small sets, but `PeerSet(1 << index)` would build an object of the wrong class, and silently compare unequal. |
| **One integer for the indices below 8,192, and a dictionary of such integers for the rest** | Chosen. A small set costs one more test of an empty dictionary. |

An operation takes one step for each chunk of the smaller operand, and the result shares the other chunks. That sharing is also how a difference of two versions of one set is cheap: equal chunks are
the same object. The leader's reports and the holders' counts of awaited voters rely on it.

## What it gains

CPU time of seven simulated servers for one vote that arrives alone, on a busy machine; the column of 1,000 shows the noise. The phones are in the genesis.

| ms, with registered phones | 1,000 | 40,000 | 1,000,000 |
| --- | --- | --- | --- |
| before | 11.8 | 13.6 | 70.9 |
| chunks | 15.1 | 19.8 | 39.6 |
| and [phones out of the placement](registry.md) | 11.6 | 11.4 | 14.2 |
| and [incremental counts](bounded-work.md#a-million-phones) | 13.6 | 16.8 | 14.8 |

The last step shows nothing here, because these 100 voters are in one chunk. Scattered voters make every set of a round as wide as the fleet. So `tests/gateway/test_bounded_work.py` puts
phones in 120 chunks, and counts the chunks that are computed.

Simulated rounds of 200 always-on peers first took 2.5% more CPU time, mostly for the phones' cases in `get_cell` and in the holders' count. With those behind a test, the two versions are within 1%.

## What it does not solve

- An operation on two fleet-wide sets takes about 50 µs at 1,000,000, and encoding one 0.3 ms. They stay out of the path of a vote by design of their callers, not by this type.
- A batch of 2,000 scattered voters takes 125 KB in memory, although 6 KB in a decision. A round's ledger of 300 batches takes 40 MB, and four are kept. An array for sparse chunks would cut that, at the price of a second representation in every operation.
- The limit of 2²⁴ indices bounds what a set from the wire can allocate. Indices are never reused, so 20,000 installs a day reach it in two years. No format depends on it; raising it needs only a larger `MAX_DECODED_SET_BYTES`.
