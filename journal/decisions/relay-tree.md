# The relay tree: rates, chunks and lost relays

## Problem

At 1,000 real peers, a proposal of 7.3 to 9 KB was chosen 0.65 to 0.83 s after it left (21367db). With 95% of the peers behind NAT it took 4.7 s (simulated),
because relays of 1 Mbit/s had as many children as those of 5 Mbit/s.

## Roofline

`live_fleet` has about 100 relays of 5 Mbit/s, so one copy of 7 KB takes 11.5 ms, and each sends ten. The last byte cannot reach the leaves before 115 ms
plus three hops of 20, 20 and 40 ms. The replies take 80 ms, the commit 10, and `Decided` 125 to a thin link: **0.41 s**, without CPU time or loss.
With 95% behind NAT, all servers together send 12.8 MB/s, so 7 KB need 0.55 s and the 57 KB of round 1 need 4.5 s. A peer behind NAT cannot help:
it reaches only servers, and they are not the ones that wait.
