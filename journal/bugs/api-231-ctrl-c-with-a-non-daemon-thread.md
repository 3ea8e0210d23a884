# api-231: one Ctrl-C did not stop the peers of `run_cluster` in a non-daemon thread

- **Found by:** the second tester of the clients, a model, on real processes.
- **Symptom:** `KeyboardInterrupt` ended the main thread, and all 3 peers kept running.
- **Cause:** The interpreter waits for non-daemon threads, and the watchdog of api-171 waits for the exit of the process.
- **Fix:** Outside the main thread, a daemon thread polls `sys.last_value`, and stops the peers once a new `KeyboardInterrupt` has ended the main program. The block's next request then raises.
- **Limit:** Only the main thread can install a handler, so the block cannot observe an interrupt that the application catches. One that an interactive shell survives is treated alike. The manual says so.
- **Cost:** One polling thread for such a block.
- **Test:** `test_uncaught_sigint_stops_the_peers_of_a_non_daemon_thread` in `tests/cli/test_cluster_processes.py`.
