# hang-300: an outage is measured as a slow link

**Found by** a trace of every frame of `live_fleet` at 1,000 real peers: all 4,822 delay samples of 8 s or more overlapped an outage.

**Symptom.** Rounds took 8 to 18 s where others took 2 s. A holder waited 20 s before it asked a returned peer for a slice, and a leader that had been cut off
excused no absent voter for 9 s.

**Cause.** `TransferMonitor` reported the *age* of a backlog. Twice that age, up to 30 s, is added to a peer's timeouts, and decays over two minutes.
Three paths turned silence into such a sample:

1. After an outage, the first acknowledgement made the backlog advance, and its whole age was reported.
2. Backlogs to dead peers counted as congestion. One slow transfer beside them was enough for all to be reported, so their suspicion receded faster than time passed.
3. The late acknowledgements after a heal looked like an overload of the own uplink, which the peer then announced to all others.

**Fix.** A backlog counts only the time in which bytes flow: on its connection or, while a quarter of the acknowledgements are late, on any. A gap is an outage
if it exceeds 2 s and the time measured so far, or if TCP has timed out three times in it. An outage adds nothing, its backlog is no sign of congestion,
and the acknowledgement that ends it is no sign of an overload. No limit or timeout has changed.

| option | verdict |
| --- | --- |
| Cap the delay at 1 s | It removed the stalls, and failed four tests of thin links. |
| Count only the intervals with own progress | A full uplink stops single connections for many seconds ([hang-6](hang-6-thin-links-collapse.md)). |
| Any gap above a fixed 5 s is an outage | Shorter outages would add 10 s, and a slow transfer's retransmission timeouts grow past any fixed limit. |
| Never report an interrupted backlog | It then gets no longer timeout if the uplink really is congested. It is reported with the time measured before the gap. |

**Gain.** `slow_last_voter` with 60 real peers, of which 15% fall silent in each round, took 8.4 to 26.9 s with the release, and 9.3 to 10.8 s with this fix and the
[leases](../decisions/voter-leases.md), in one run of six rounds each on a busy machine. That page has this fix's own figures at 1,000 peers.

**Cost.** None was measurable on `thin_links`, in one run each on a busy machine: 47.4 s before and 49.0 s after with 8 real peers at 128 kbit/s, and 72.1 and 71.4 s with 20.
An outage of under 3 s can still pass for a queue, if TCP times out less than three times in it.

**Test.** `tests/runtime/test_transfer_outages.py`. The simulator never had this bug, which is one reason why it predicted 1.3 s for rounds that took longer.
