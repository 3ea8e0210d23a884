# api-173: a client that half-closes its connection gets no answer to a request that waits

- **Found by:** the tester of the clients, a model, on real processes.
- **Symptom:** After `shutdown(SHUT_WR)`, as in `nc -N`, a vote and a tally read got 0 bytes. The vote was counted.
- **Cause:** The end of the input closes the connection, and cancels its request.
- **No fix:** `shutdown(SHUT_WR)` and `close()` send the same FIN, and the manual promises that closing ends a wait. A server can tell them apart only by sending data.
  To keep serving would hold a descriptor for each abandoned wait for up to 7 days, and keep its tally fetch running. An interim 1xx response as a probe
  breaks clients: Python's `http.client` takes any but 100 as final, and 100 was not requested. A grace period would only move the failure to longer waits.
  Nothing is lost or wrong: no acknowledgement is sent, and a repeated request gets the answer. The manual now says that a half-close is a close.
- **Test:** `tests/runtime/test_half_close.py` checks the documented behaviour, which is unchanged.
