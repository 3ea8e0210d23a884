# What the table led to, and what stands in the way

[The table](where-the-time-goes.md) has a third of a round's path in CPU time or the wait for a core, and two causes of slow rounds. None of the changes below was timed by itself at 1,000 peers.

## Each change by itself

| change | how it was found | gain |
| --- | --- | --- |
| A late vote's second copy waits for the first, if that exceeds TCP's initial window | The longest step of round 1 was a thin link's upload of 20 KB: 1.04 and 1.11 s in two runs, for 0.65 s of bytes. The copy's first 14.6 KB overtook its rest. | Beyond its bytes' time, the first copy took 0.57 s (1,000 real peers), and now 0.17 s (150 real peers on a busy machine, three uploads). Both are medians. |
| A restarted holder's request for a renewal yields to a round that is closing | In three of four steady rounds of seed 9901, a running server's `FreshnessRequest` polled the whole fleet during the last votes. Two of the three had restarted about 21 s earlier, which fits a renewal; no checkpoint followed. | A poll is 2,000 frames and about 2 s of that window's 24 to 41 s of CPU time (traced). Its effect on the round was not measured. |
| A leader that has noticed a failure tells its outbound-only voters of the decision, 2 s later | One peer had once taken 12.3 s. A peer whose three informants are lost *before* the proposal knows of nothing until its next heartbeat. That run has no trace, so this is only a likely cause. | 8.5 s to under 4 s for that peer (simulated, 60 peers). It costs each leader of `live_fleet` 0.25 V (calculated), although leaders are already the worst peers. |
| glibc keeps freed arrays in the heap | A peer took 700 page faults a round, where [an earlier count](runtime-cost.md) had 110. | 130 faults; CPU time -2.8% ± 0.8; PSS +0.7 MB |
| No system call for a connection whose bytes are known to be delivered, and four shortcuts in frames and checks | 0.5 to 1.5% each in a profile | With the previous row, -3.2% ± 0.7. So their own gain is within the error at 60 peers, which have fewer connections and checks than 1,000. |

The CPU figures are from `keyboard` with 60 real peers on a busy machine. Both versions ran in one cluster, on the even and the odd peers, and a second cluster swapped them.

Dropping the second copy would have been simpler than delaying it. By calculation, its hedge is worth 0.2 s a round on average, which is most of the gain.

## Tried, or estimated and not built

| idea | result |
| --- | --- |
| Huge pages for the heap (`MADV_COLLAPSE` after the start) | I expected much of a cold wake-up to be TLB misses. On half of 1,000 real peers it saved 0.4 to 4.5% of the CPU time. It needs Linux 6.1 and a parser of `/proc/self/maps`. |
| Sort each base's probes during the warm-up | It moves 2.4% of `keyboard`'s CPU time out of the round, and keeps 100 to 400 KB for each base. |
| A clock of their own for the maintenance components, so that most checks skip them | About 3.5% (from the profile), for a second kind of check. |
| No probes of delegates and consumers during a burst | They are 3,700 of a round's 5,200 pings, and about 10% of the CPU time before the close (estimated). On devices with cores of their own they cost no time, and `mass_dropout` is a burst too. |

## What stands in the way

**`live_fleet`: hops, and shared cores.** A path has 0.41 to 0.65 s of propagation against the limit's 0.36, and 0.28 to 0.50 s of sending. Computing takes 0.14 to 0.22 s, and the wait for a core 0.16 to 0.48 s.
The harness's one client thread adds 0.2 s. Without the last two, which a fleet of devices lacks, the traced rounds would be near twice the limit.
A lost packet costs a step about 0.3 s, and three of the seven steady rounds that were traced had such a step on the median peer's path.

**Round 1 and new probes: the relays' uplinks.** 100 relays of 5 Mbit/s send 58 KB to 1,000 peers, which takes 0.93 s without headers. The proposal reached half of the peers after 1.4 to 1.5 s.
All leaves then decode it at once, in 6 ms each against 2 ms for a steady round's, and one on the path waited 0.3 s for a core. If the decision comes later than about 3.6 s, the clients' long polls expire first, and that costs 1.4 s more.

**`keyboard`: CPU time, with no peak.** One traced run of `79114480`, with 1,000 peers and seed 9901, round 3:

| s from the submit | what happens |
| --- | --- |
| 0 to 0.6 | The harness sends its requests; the peers use under 2 s of CPU time. |
| 0.6 to 3.4 | The peers use 21 to 25 cores without a pause. |
| 3.4 to 4.3 | Tally, proposal and decision |
| 4.3 to 4.5 | The harness reads the labels. |

The limit of its links is 0.96 s, but its 81 s of CPU time need 2.5 s of 32 cores. The peers never got more than 25 of them; the harness, the emulator and the virtual machine's host account for some of the others, and I did not find the rest.
Of the CPU time, timers take 26%, fragments 19%, submits and uploads 17%, commits 7% and pings 8%. In a sampled profile at that size, no function of the project has over 2.4% of its own.
The release's 3.4 s would need about a third less CPU time before the close, and all of the ideas above add up to about a fifth. **The regression remains.**

**The worst upload** is [unchanged](worst-upload.md#floor), but for the 0.25 V above.

**Round 3** was slower than round 4 in both traced runs. In one it had a poll at the close, and the harness read no response for 0.2 s. The other had no more CPU time than its round 2, but its path waited 0.48 s for cores.
I found no cause that belongs to the third round.
