# api-230: a forked child that left `run_cluster` stopped its parent's peers

- **Found by:** the second tester of the clients, a model, on real processes.
- **Symptom:** After an `os.fork()` child called `sys.exit()` inside the block, the parent got `PeerUnreachableError`.
- **Cause:** `SystemExit` ran the block's clean-up in the child.
- **Fix:** Only the process that entered the block stops the peers. The watchdog needs no such check: `Popen.kill` does nothing in a process that is not its parent.
- **Test:** `test_exit_of_a_forked_child_does_not_stop_the_peers` in `tests/cli/test_cluster_processes.py`, in the main thread and in another.
