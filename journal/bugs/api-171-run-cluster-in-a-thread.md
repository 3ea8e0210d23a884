# api-171: `run_cluster` in a thread left its peers after SIGTERM, or did not start

- **Found by:** the tester of the clients, a model, on real processes.
- **Symptom:** All peers outlived the application. If the main thread had returned, the start raised `cannot schedule new futures after interpreter shutdown`.
- **Cause:** Only the main thread can install a signal handler. `query_statuses` used a `ThreadPoolExecutor`, as in api-4.
- **Fix:** Outside the main thread, a watchdog process stops the peers once the application has exited. `query_statuses` uses daemon threads.
- **Rejected:** `PR_SET_PDEATHSIG` exists only on Linux, and needs `preexec_fn`, which is unsafe with threads.
- **Cost:** One more process for such a block. Its peers stop just after the application's exit, not before it.
- **Test:** `test_sigterm_stops_the_peers_of_a_thread_that_outlives_the_main_thread` in `tests/cli/test_cluster_processes.py`.
