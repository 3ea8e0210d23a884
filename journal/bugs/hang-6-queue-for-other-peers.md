# hang-6, continued: a server is suspected while its pong waits behind data for other peers

**Found by** a model developer, in the simulator, while fixing the [collapse of thin links](hang-6-thin-links-collapse.md).

**Symptom.** 20 fast phones vote through 5 servers with uplinks of 128 kbit/s: 465 false suspicions, and 161 uploads of 20 votes.

**Cause.** A timeout grew only with a transfer to or from the suspected peer. These servers pace their dispersal, but one fragment takes 6 s,
and a phone sees none of the fragments.

**Fix.** The suspicion of a server that is registered below 512 kbit/s waits for twice the time of one uncompressed fragment at that rate, at
most 30 s. The same run has no suspicion and 36 uploads; 16 voters leave a delegate whose backlog exceeds its timeout of 60 s. It was not run
on real processes.

**Left.** A server whose thin uplink is not registered does not pace, and queues up to 40 s of data until its rate is measured. A peer that
first addresses it then receives nothing, not even TCP's acknowledgements, so it cannot tell it from a dead one. A notice before the data
would miss that peer. A send window would help, but would cost every fast server round trips; it was not built. The round still finishes.

On real processes, 5 such servers and 7 outbound-only voters finished in 106 s with a queue of 2 s, and in 135 s with one of 45 s. They had 35 and
63 false suspicions, and no `no_quorum` (one run each).

**Tried without success,** as simulated prototypes. The votes start 20 s after the peers, so each has measured its uplink. The figures are
seconds, false suspicions and uploads.

| prototype | 12 peers, 5 servers | 10 and 3 | 20 and 5 |
| --- | --- | --- | --- |
| none | 226, 134, 53 | 168, 77, 22 | 214, 289, 15 |
| A server paces by the true rate, which is the best that a send window could do | 106, 0, 9 | 167, 24, 17 | 288, 68, 37 |
| It paces by its own measurement | 113, 0, 9 | 182, 29, 14 | 442, 157, 60 |
| Likewise, and all peers allow it 30 s more | 113, 0, 9 | 169, 6, 11 | 493, 10, 27 |
| Likewise, and a voter keeps a delegate that has queued its fragments | 113, 0, 7 | 195, 6, 7 | 493, 10, 27 |

Some measurements were 2.5 times too high. Each prototype made the largest network slower, with more uploads, so none was kept.

**Cost.** A silent failure of such a server is noticed later: by 12 s at 128 kbit/s with one slice, and by under 1 s with 12 or more slices.

**Tests.** `test_fast_voter_keeps_its_thin_delegate` in `tests/simulation/test_thin_links.py`. 

## The unregistered rate is fixed

Nothing overtakes data that has left the process, so the only way to put a pong ahead is to keep the queue short. Four changes together do what the prototypes above did not:

1. A server without a rate sends its first large fragment alone, with a ping behind it, and paces by the result (`uplink_probe.py`). The uplink meter's result comes too late for a vote that follows the start.
2. A fragment that is still queued is not copied to another holder. The leader had taken the paced dispersal for a stall.
3. The server states twice the time of one fragment in its pongs, which is the allowance that a registered rate gives it.
4. It paces by the whole measured rate, which already excludes the headers.

Simulated seconds for one round at 128 kbit/s, with the votes directly after the start:

| peers, servers | before | 1 and 2 | and 3 | and 4 | false suspicions, before and after | uploads |
| --- | ---: | ---: | ---: | ---: | --- | --- |
| 8, 8 | 44 | 50 | 50 | 48 | 0, 0 | 0, 0 |
| 9, 4 | 93 | 91 | 91 | 85 | 28, 2 | 10, 5 |
| 10, 3 | 178 | 220 | 201 | 184 | 71, 11 | 24, 10 |
| 12, 5 | 193 | 117 | 116 | 108 | 102, 2 | 39, 7 |
| 16, 5 | 199 | 264 | 233 | 217 | 164, 19 | 18, 15 |
| 16, 7 | 179 | 102 | 102 | 96 | 146, 19 | 51, 9 |
| 20, 5 | 255 | 321 | 278 | 261 | 347, 38 | 28, 25 |

Four of the seven had a false `no_quorum` before, and none after. Four are 2 to 9% slower; there, false suspicions had probably moved votes to idle servers. On 12 real peers with 5 servers, whose
emulated queue is bounded, a round took 119 s before and 122 s after (one run each), so the gain is only for deep queues.

**Wrong guesses.** The first probe took any pong for its answer. An earlier ping's pong then showed a fast link, so it now has an id. The timeout of 60 s for a delegate was blamed for the repeated
uploads in the larger networks; without it, nothing changed.

**Cost and limit.** A fast server without a rate waits one round trip, once in the life of its process. A rate that is registered too high is not probed.

With 12 peers and 5 servers at 128 kbit/s, a stated rate of 100 Mbit/s costs 43 uploads for 7, and 224 s for 106 s (simulated). Probing a stated rate too was rejected: the first large message of every delegate would wait a
round trip, or a timeout if its holder has just failed. The next section limits that cost.

## The overstated rate is fixed

A server whose stated rate is not thin now probes as one without a rate does, but only if its next fragment exceeds TCP's initial window of 14.6 KB. Smaller fragments are paced by the stated rate, as before,
so a large fleet neither waits nor probes. Simulated at 128 kbit/s with a stated 100 Mbit/s; uploads and seconds:

| peers, servers | before | a probe that nothing waits for | waiting for it (kept) |
| --- | --- | --- | --- |
| 12, 5 | 43, 224 (the figure above) | 18, 108 | 7, 110 |
| 9, 4 | not run | 10, 110 | 5, 104 |
| 16, 7 | not run | 24, 114 | 9, 90 |

Without the wait, the first vote still fills the queue for 12 s. Probing fragments of every size was rejected: after one slow pong, small messages would give no second sample, and the server would stay throttled.

**Cost.** In cells of few holders, a server with a stated rate waits one round trip, or one timeout if that holder has just failed, once in the life of its process. It was not run on real processes.

**Test.** All cases of `test_each_voter_uploads_once_to_thin_servers_with_a_stated_rate` are ordinary tests.

`test_pacing.py` modelled a link without receivers. Since a stated rate is probed too, its model answers the probe; its assertions are unchanged.
