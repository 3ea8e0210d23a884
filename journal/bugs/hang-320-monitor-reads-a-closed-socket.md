# hang-320: the transfer monitor read a closed socket

- **Found by:** one failure of `test_send_queue_and_frame_size_are_bounded` on a loaded machine: a timer raised "file descriptor cannot be a negative integer".
- **Cause:** When `create_connection` is cancelled after `connection_made`, uvloop closes the socket, but `is_closing` stays False and `connection_lost` is
  not called. Only the end of an event loop cancels that call, so the timer had to fire during the shutdown. The new test gives the same error in that way.
- **Fix:** A stream also counts as closing if its descriptor is negative.
- **Test:** `tests/runtime/test_sockets.py`.
