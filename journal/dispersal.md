# Getting a vote to its holders

## Problem

A message trace of the baseline at 1,000 peers had 99,000 fragment messages of about 360 bytes in a
round, of 125,000 messages in all. The largest thin vote (23 KB) took 0.7 s to upload, and everything
else waits for the last vote. speed.md has the measurements of each option.

## Options

| option | cost | result |
| --- | --- | --- |
| Each peer disperses its own vote; only thin peers use a delegate | none | The baseline: 260 packets a peer. |
| **Medium peers use a fast delegate too, which sends one message for 3 to 4 votes** | One more copy of the vote, and up to 0.6 s of waiting for a batch | 160 packets a peer and equal bytes. The gain in time is within the noise. |
| The same for incompressible votes | 0.5 V more a peer (calculated) | Not done: above 1,000 bytes a slice, a peer disperses its own. |
| **A thin peer codes against its previous vote** | The delegate decodes and encodes again: about 11 ms | Uploads of 15 KB (largest 23) become 5 to 7 KB (largest 8 to 11). That is 0.45 s less for the last vote (calculated). At 1,000 processes on 32 cores no gain is measurable, because CPU time decides there. |
| The same for medium peers | 5 ms more a peer, for 0.09 s (calculated) | Not done. |
| Cells of 64 holders | A random loss of 30% of 1,000 peers costs some cell its majority in 0.44% of cases, not 0.007%, and can make retained tallies unreadable | About 10% faster, and 8% fewer bytes. Off by default: `--holders-per-cell 64`. |

The guess was that messages dominate the CPU time. They did not: removing 55% of them changed it
little. speed.md has the profile.

## Pacing

A dispersal writes to 96 connections at once, so TCP's congestion control does not limit its sum, and
an incompressible vote is three times a link's queue. It is paced by the registered uplink after a
burst of 48 KB. This was built from the start, and not measured by itself.

## Signatures

The reference design has a thin peer sign its upload. Instead, the voter names its vote's digest to
the cell leader over its own authenticated connection, and fragments alone admit nothing. That saves
a signature check for each of 96 holders. It stops a vote in another peer's name, and not a delegate
that alters the content; the trust model excludes that.

## The cell leader's uplink

An `Admit` for 125 votes has 1.6 KB, and went to 99 holders: 172 KB, or 0.28 s of a fast link, between
the last receipt and the tally. Holders already have each vote's id with its fragment. `CellAppend`
sends a bitmap and a hash to those that have reported every vote of the entry, and the whole entry to
the few others: 35 KB (simulated).

Counting before the `Close` commits would save about 0.25 s more (calculated). It was not built: it
helps only a cell in which every voter has voted, which a real fleet rarely has, and a wrong guess
would have to be recalled from every level of the butterfly.
