"""A process that stops the peers of a cluster once its parent has exited."""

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
    """Run the process during the block, except in the main thread, which can handle signals."""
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


def _stop_after_parent_exit(cluster: Cluster, parent_pid: int) -> None:
    while os.getppid() == parent_pid:
        time.sleep(EXIT_POLL_INTERVAL_SECONDS)
    stop_cluster(cluster)


if __name__ == "__main__":
    _stop_after_parent_exit(pickle.load(sys.stdin.buffer), int(sys.argv[1]))
