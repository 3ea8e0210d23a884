# vote-260: a half-open dial excludes a running server from a round (open)

- **Found by:** the tester of the last check, a model, on real processes.
- **Symptom:** For 3 s, one of 5 servers got a reset for each data packet, and its peers got none. 8 s later it voted, and got `round_closed` without the straggler timeout.
  No acknowledged vote was lost.
- **Cause:** The dial of a lower index waits 20 s for a handshake that the other side has forgotten. `Transport.handle_request` defers each dial of the higher index behind it,
  so that server counts as unreachable.
- **Not tried:** Answering a deferred dial after about 2 s. Handshakes on thin links take longer, and would then often establish two connections.
- **Test:** `test_half_open_dial_does_not_block_the_dial_of_the_remote_peer` in `tests/runtime/test_transport.py` is expected to fail. It passes if no dial is deferred.
