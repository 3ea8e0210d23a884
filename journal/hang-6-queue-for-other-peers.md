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

**Cost.** A silent failure of such a server is noticed later: by 12 s at 128 kbit/s with one slice, and by under 1 s with 12 or more slices.

**Tests.** `test_fast_voter_keeps_its_thin_delegate` in `tests/simulation/test_thin_links.py`. The case that is left is expected to fail there.
