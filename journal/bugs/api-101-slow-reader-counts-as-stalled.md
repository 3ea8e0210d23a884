# api-101: a client that read at 200 kB/s counted as stalled, and was disconnected

- **Found by:** the tester of the clients, a model, on real processes.
- **Cause:** The peer sees progress only when the socket becomes writable. The kernel's send buffer grew to 4 MB, and a third of it had to drain first.
- **Fix:** API connections have a fixed, small send buffer. Progress is still counted in chunks of 256 KiB, which the manual now states.
- **Test:** `test_progress_is_recorded_before_a_slow_reader_has_read_a_megabyte` in `tests/runtime/test_http_server.py`.
