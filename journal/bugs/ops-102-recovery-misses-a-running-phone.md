# ops-102: a recovery decided a final round again although a running phone had it

## Found

The tester of the operator's tools, a model, on real processes, in 4 of 4 runs. Of 16 servers in several cells, one survived, from a backup.
After the manual's minute the only phone with round 2 was still `isolated`, and `cluster recover` went on without that round.

## Cause

An idle, isolated phone tried two random servers every 10 s, and a server cannot dial a phone. By reading, there was a second gap:
a restored server defers a phone's decisions until the other servers have timed out, and a recovery did not wait for that.

## Fix

- An isolated phone tries all servers in turn, 8 with each heartbeat.
- A recovery does not start while its peer, or any responder of its poll, knows of a source of later decisions. The first fix asked only that peer,
  and its tester, a model, changed a final round while another survivor was fetching it.
- A minute covers 48 servers, so the manual now says to wait until no phone is `isolated`.

## Cost

A phone without a network makes 8 more dials in 10 s.

## Test

`tests/simulation/test_surviving_server.py`.
