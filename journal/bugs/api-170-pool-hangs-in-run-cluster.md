# api-170: `multiprocessing.Pool` hung inside `run_cluster`

- **Found by:** the tester of the clients, a model, on real processes.
- **Symptom:** The 10th to 13th pool hung in `terminate()`, and earlier ones printed tracebacks.
- **Cause:** Forked workers inherited the handler that turns SIGTERM into `KeyboardInterrupt`, so the signal did not reliably end them.
- **Fix:** A fork hook restores the replaced handlers in the child. The signals are blocked during the fork, because Python discards one that it handles before the hook has run.
- **Test:** `test_sigterm_ends_a_forked_child_even_during_its_fork_hooks` in `tests/runtime/test_signals.py`.
