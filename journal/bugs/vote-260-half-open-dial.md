# vote-260: a half-open dial excludes a running server from a round

- **Found by:** the tester of the last check, a model, on real processes.
- **Symptom:** For 3 s, one of 5 servers got a reset for each data packet, and its peers got none. 8 s later it voted, and got `round_closed` without the straggler timeout.
  No acknowledged vote was lost.
- **Cause:** A dial whose request TCP has acknowledged sends nothing more. So it waited 20 s for a handshake that the other side had forgotten.
  If it was that of the lower index, `Transport.handle_request` also deferred each dial of the higher index behind it.
- **Fix:** Until its response, a dial has TCP keepalives every 2 s. A host that has forgotten the connection resets it, and a slow one only acknowledges them.
  A deferred dial is answered after 2 s, which covers a proxy that keeps the first connection open.
- **Rejected:** Only answering the deferred dial. An outbound-only voter gets no dial, and would still wait 20 s. That fits a voter that once addressed
  a backup leader 14 s after random resets had ended, although that run was not traced. A shorter handshake timeout would fail thin links.
- **Cost:** Four more system calls for a dial. Simultaneous dials on a thin link can establish two connections, which the transport already allows.
- **Test:** `test_half_open_dial_does_not_block_the_dial_of_the_remote_peer` and `test_dial_fails_if_the_remote_host_has_silently_dropped_its_connection`
  in `tests/runtime/test_transport.py`.
