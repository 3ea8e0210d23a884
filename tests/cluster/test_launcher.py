import subprocess
import sys

from tests.cluster.support import HANG_TIMEOUT_SECONDS, create_clients, get_processes, submit_votes

START_AND_PAUSE_PROGRAM = """
import os, pathlib, sys
from tallynet.cluster.manifest import load_cluster
from tallynet.cluster.launcher import start_cluster
from tallynet.cluster.processes import find_peer_processes

def reject_setsid(*arguments, spawn=os.posix_spawn, **options):  # as conda-forge's Python does
    assert not options.get("setsid")
    return spawn(*arguments, **options)

os.posix_spawn = reject_setsid
start_cluster(cluster := load_cluster(pathlib.Path(sys.argv[1])))
for _, process in find_peer_processes(cluster):
    process.suspend()
    os.waitpid(process.pid, os.WUNTRACED)
"""


def test_paused_peer_outlives_its_launcher(create_stopped_cluster):
    """ops-100: the kernel sends SIGHUP and SIGCONT to a stopped group that becomes an orphan."""
    cluster = create_stopped_cluster(1)
    command = [sys.executable, "-c", START_AND_PAUSE_PROGRAM, cluster.directory]
    subprocess.run(command, check=True, timeout=HANG_TIMEOUT_SECONDS, start_new_session=True)

    (process,) = get_processes(cluster).values()
    assert process.status() == "stopped"
    process.resume()
    assert len(submit_votes(create_clients(cluster), 1)) == 1
