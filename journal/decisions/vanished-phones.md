# Servers keep the connections of phones that vanish silently

- **Found by:** a tester, a model: 72 phones left 280 connections.
- **Cause:** A connection to a peer that cannot be dialled is never evicted, and only unacknowledged data ends it. A
  server that has nothing to send keeps it until the phone returns, so descriptors can run out.
- **Fix:** Those connections have TCP keepalives after 10 minutes of silence. On Linux a dead one ends after 20.
- **Cost:** One probe in 10 minutes for each idle connection of a running phone, whose heartbeats wake its radio every
  10 s anyway. If a probe is lost and no data follows, the connection is reset and the phone dials again when it needs it.
- **Test:** `test_server_closes_the_idle_connection_of_a_phone_that_has_vanished` in `tests/runtime/test_path_monitor.py`.
