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

**Tests.** `test_fast_voter_keeps_its_thin_delegate` in `tests/simulation/test_thin_links.py`. The case that is left is expected to fail there.
