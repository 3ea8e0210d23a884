"""Runs the dashboard of a real peer."""

import contextlib
import subprocess

from tests.cluster.support import (
    TALLYNET_COMMAND,
)


@contextlib.contextmanager
def run_dashboard(cluster):
    """Yield the URL. The process must then exit cleanly on SIGTERM."""
    command = [*TALLYNET_COMMAND, "dashboard", cluster.get_peer_directory(cluster.peers[0])]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process.stdout.readline().strip()
        finally:
            process.terminate()
    assert process.returncode == 0
