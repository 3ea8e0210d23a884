# A phone whose address changes

## Problem

In `benchmarks/nat.py` at 100 peers, a phone whose address changed mid-round missed that round and the
next, in both runs. The round closes 8 s after a peer falls silent. The phone found each dead connection
only by using it, and kept it until `TCP_USER_TIMEOUT`, 15 s. With its local address as `host`, it never
returned, because it kept binding that address.

Wrong guess, before those runs: such a phone would be late but counted.

## Options

| option | result |
| --- | --- |
| Redial when the detector suspects a peer | Not built. The suspicion comes after 6 s, when the leader suspects the phone too, and for one connection at a time. On a congested link it would discard an upload that is making progress, and a partition would make every peer redial. |
| A shorter `TCP_USER_TIMEOUT` | Not built: a thin link queues for 2 s, so it would break healthy connections. |
| TCP keepalives | Not built: they wake the radio once for each connection. |
| Netlink events | Not built: Linux only, and blind to a change at the NAT. |
| **Poll the local address, and probe a stalled connection** | Chosen. |

The probe is a bare TCP connect, after three consecutive retransmission timeouts. It waits in the same
queue as the retransmissions, so under congestion they are acknowledged first.
If the probe wins, all connections without a recent acknowledgement are replaced together. Only
outbound-only peers do this, with one probe at a time and about 32 connections at most, so it cannot
become a storm among the holders.

Both sides report a replaced connection to the protocol as a failure followed by a `Pong`, which makes it
retransmit at once and leaves no suspicion.

## False alarms

8 phones on 128 kbit/s uplinks, with incompressible votes of 94 KB; one run each.

| queue | timeouts before a probe | votes | needless replacements | votes that missed their round |
| --- | --- | --- | --- | --- |
| 2 s | 2 | 48 | 0 | 0 |
| 2 packets | 2 | 96 | 7 | 1 |
| 2 packets | **3** | 96 | 1 | 2 |
| 2 packets | never | 96 | 0 | 1 |

Wrong guess: two timeouts and a successful probe prove a dead connection. Under heavy loss, the probe can
pass where two retransmissions did not.

## Results

At a load average of 80 to 200 on 32 cores, with a probe after two timeouts. With three, at 100 peers, the
first two cases were counted too, in 5.7 and 8.2 s.

| event | before, 100 peers | after |
| --- | --- | --- |
| new local address | missed 2 rounds | counted; 4.8 and 5.6 s for the round instead of about 3 s (300 peers) |
| new public address only | not run | counted; 9.8 and 9.9 s (300 peers) |
| new local address, which was the `host` | never returned | counted; 1.3 s (20 peers) |
| the firewall forgets idle connections | 20 to 24 s a round | 7.1 to 7.3 s (100 peers) |

Most of the remaining delay is probably the upload that was lost with its connection. It is repeated only
when the leader asks for it.

## An idle phone

A phone that has not voted yet notices a new public address at its next ping, up to 10 s later, and can miss a
round that waits only for it. No acknowledged vote is affected. None of these options is built:

| option | cost |
| --- | --- |
| Ping every 3 s while the round lacks this phone's vote | A round is open all day, so the radio never sleeps. |
| Wait 15 s, not 8 s, for a silent outbound-only peer | 7 s more in every round in which one phone has gone offline. |
| Ping when the leader's pings stop | It covers only a change after the leader's first ping, and reconnects about when the leader suspects the phone. |
