# The last votes of a round

## Problem

In `live_fleet`, 30 of 1,000 peers vote at the last moment, and the round waits for the slowest of them. A trace of real processes had the
cells close 0.8 to 1.1 s after that. The last upload was nearly always a whole vote of 16 to 22 KB on a thin link, although thin voters were
meant to send a difference: about a fifth of the voters find no base at their delegate, because one of the two has restarted or was
absent in the last round. With six thin last voters, that is three rounds of four.
