# Rebuilds are paced by their replies, and checked by parity

## Problem

In [limits-2](../bugs/limits-2-lost-server-stalls-a-large-round.md), one server must restore a slice of 24,000 votes. The registered rate of its link decided how many were in transit, and it had none.

## The window

| option | votes in transit, at 62 KB each | why, or why not |
| --- | --- | --- |
| The default rate | 1 | The bug: 68 votes a second. |
| Report the measured rate in heartbeats | 13 | A measurement ends at 8 Mbit/s, and a batch needed 16. It also needs a new message. |
| A rate in the roster | 64 | One batch at a time, so its transfer and its job alternate. |
| Always allow one batch of 16 | 16 | That is 18 s of a link that really has 1 Mbit/s. |
| **Grow while replies are prompt** | up to 512 | It starts from the rate's window, or one vote. A batch that is complete within 1 s adds its votes, and one after 2 s halves the addition. |

The figures are calculated, except the 68. A link that is registered as thin keeps the single rebuilds, which bring it only the slice.

A batch had asked every holder. It now asks for one fragment more than the code needs, and turns to the others if that fails: four of six replies with seven servers.

## The check

A profile of one job of 64 votes gave 88% to decoding each vote and hashing it, only to detect a corrupt fragment. A spare fragment detects that too: it must equal the parity of the restored slices. Under the profiler, the job then took 17 ms instead of 260 to 290.

This trusts the disperser's encoding, as the count of a slice that was never lost does. Parity does not show which [form](code-rate.md) a vote has, so the check needs one bare slice. Without that or a spare fragment, or after a mismatch, the vote is decoded and compared with its id.

## What remains

Five seconds of samples, about 35 s after the kill, showed no rebuild on any of the three counting servers. One was busy for 80% of that time. Of its 346 samples in events, 164 merged counts and 112 encoded them for the other two, which were nearly idle and stored blobs.
So the rest of the 62 s is probably the recount of the earlier batches, and the fold that the lost server makes urgent, on the one server that has taken over the slice. Both are [open](folds.md#open-problems).

## With standby sums

With the first form of [standby sums](standby-sums.md), one run took 23 s; with the final one, two took 46 and 35 s. The seven servers and the phones shared 8 cores, half of what the servers alone should have, and other programs kept the machine at a load of 40 or more.
So these runs do not rank the two forms.

In the run of 35 s, the phones had saturated the servers, and the running sums were up to three batches behind at the close. Votes of 62 KB have no standby's copy, so one server rebuilt and counted the lost slice of those batches and of the last height, about 20,000 votes.
Its main process used 78% of a core: 29% merged, and 16% encoded pages. The others used 13 to 22%, and waited for it. Not tried: a different substitute for each batch.
