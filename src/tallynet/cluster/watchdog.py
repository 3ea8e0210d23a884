"""Stop the peers of a thread that receives no signals, after the application's exit or Ctrl-C."""

import contextlib
import os
import pickle
import subprocess
import sys
import threading
import time
from collections.abc import Iterator

from tallynet.cluster.manifest import Cluster
from tallynet.cluster.processes import EXIT_POLL_INTERVAL_SECONDS, stop_cluster


@contextlib.contextmanager
def run_watchdog(cluster: Cluster) -> Iterator[None]:
    """Outside the main thread, run a process that stops the peers if this process exits."""
    if threading.current_thread() is threading.main_thread():
        yield
        return
    command = [sys.executable, "-P", "-m", __name__, str(os.getpid())]
    with subprocess.Popen(command, stdin=subprocess.PIPE, start_new_session=True) as process:
        try:
            assert process.stdin is not None
            pickle.dump(cluster, process.stdin)
            process.stdin.close()
            yield
        finally:
            process.kill()


def get_uncaught_interrupt() -> KeyboardInterrupt | None:
    """Return the KeyboardInterrupt that ended the main program; an interactive shell continues."""
    error = getattr(sys, "last_value", None)
    return error if isinstance(error, KeyboardInterrupt) and not hasattr(sys, "ps1") else None


@contextlib.contextmanager
def stop_on_interrupt(
    cluster: Cluster, previous_interrupt: KeyboardInterrupt | None
) -> Iterator[None]:
    """Stop the peers if an interrupt other than `previous_interrupt` ends the main program.

    The interpreter then waits for its non-daemon threads, so `run_watchdog` detects no exit.
    """
    if threading.current_thread() is threading.main_thread():
        yield
        return
    has_exited = False  # not an Event, whose lock a forked child could inherit in the locked state

    def poll_interrupt() -> None:
        while not has_exited:
            if get_uncaught_interrupt() not in (None, previous_interrupt):
                stop_cluster(cluster)
                return
            time.sleep(EXIT_POLL_INTERVAL_SECONDS)

    (thread := threading.Thread(target=poll_interrupt, daemon=True)).start()
    try:
        yield
    finally:
        has_exited = True
        thread.join()


def _stop_after_parent_exit(cluster: Cluster, parent_pid: int) -> None:
    while os.getppid() == parent_pid:
        time.sleep(EXIT_POLL_INTERVAL_SECONDS)
    stop_cluster(cluster)


if __name__ == "__main__":
    _stop_after_parent_exit(pickle.load(sys.stdin.buffer), int(sys.argv[1]))
