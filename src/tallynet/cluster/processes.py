"""Find and stop the peer processes of a cluster on this machine.

There are no pid files, which outlive their process. A process belongs to a peer if it is a Python
interpreter that runs `tallynet peer run`, and has locked that peer's directory or is about to.
`psutil.Process` checks before each signal that its pid has not been reused.
"""

import contextlib
import os
import signal
import sys
import time
from collections.abc import Collection
from pathlib import Path

import psutil

from tallynet.cluster.locks import require_unlocked, stat_locked_directory
from tallynet.cluster.manifest import Cluster
from tallynet.errors import OperatorError

STOP_TIMEOUT_SECONDS = 30.0
EXIT_POLL_INTERVAL_SECONDS = 0.05


def build_peer_command(peer_directory: Path) -> list[str]:
    # -P keeps the working directory out of the module search path.
    return [sys.executable, "-P", "-m", "tallynet", "peer", "run", str(peer_directory)]


def find_peer_processes(cluster: Cluster) -> list[tuple[int, psutil.Process]]:
    """Return the peer index and the process of each `peer run` that this user can inspect."""
    indices: dict[tuple[int, int], int] = {}  # by device and inode
    for peer in cluster.peers:
        with contextlib.suppress(FileNotFoundError):
            status = cluster.get_peer_directory(peer).stat()
            indices[status.st_dev, status.st_ino] = peer.index
    processes = []
    for pid in psutil.pids():
        with contextlib.suppress(psutil.NoSuchProcess, psutil.AccessDenied, OSError):
            process = psutil.Process(pid)
            directory = _stat_peer_directory(process)
            if directory is not None and (key := (directory.st_dev, directory.st_ino)) in indices:
                processes.append((indices[key], process))
    return processes


def require_stopped(cluster: Cluster) -> None:
    if processes := find_peer_processes(cluster):
        index, process = min(processes, key=lambda item: item[0])
        raise OperatorError(
            f"peer {index} is already running (pid {process.pid}; {len(processes)} in total); "
            f"run `tallynet cluster stop {cluster.directory}` first, or select others with --peer"
        )
    require_unlocked(cluster)


def stop_cluster(cluster: Cluster, timeout_seconds: float = STOP_TIMEOUT_SECONDS) -> int:
    """Stop the running peers of `cluster`, and return their number once they have exited."""
    processes = [process for _, process in find_peer_processes(cluster)]
    stop_processes(processes, timeout_seconds)
    return len(processes)


def stop_processes(processes: Collection[psutil.Process], timeout_seconds: float) -> None:
    """Send SIGTERM, then SIGKILL to the processes that remain after `timeout_seconds`."""
    _send_signal(processes, signal.SIGTERM)
    _send_signal(processes, signal.SIGCONT)  # a paused process cannot handle SIGTERM
    try:
        _wait_for_exit(processes, timeout_seconds)
    finally:
        _send_signal(processes, signal.SIGKILL)
    if remaining := _wait_for_exit(processes, STOP_TIMEOUT_SECONDS):
        raise OperatorError(f"pid {remaining[0].pid} did not exit after SIGKILL")


def _stat_peer_directory(process: psutil.Process) -> os.stat_result | None:
    """The path in its command line may have been moved, or be in another mount namespace."""
    match _remove_run_options(process.cmdline()):
        case [interpreter, *_, program, "peer", "run", directory] if (
            Path(interpreter).name.lower().startswith("python") and Path(program).name == "tallynet"
        ):
            if sys.platform != "linux":
                return Path(process.cwd(), directory).stat()
            base = "root" if os.path.isabs(directory) else "cwd"
            return stat_locked_directory(process.pid) or os.stat(
                f"/proc/{process.pid}/{base}/{directory}"
            )
    return None


def _remove_run_options(arguments: list[str]) -> list[str]:
    """Each option of `peer run` has one value."""
    start = arguments.index("peer") if "peer" in arguments else len(arguments)
    kept, remaining = arguments[:start], iter(arguments[start:])
    for argument in remaining:
        if not argument.startswith("--"):
            kept.append(argument)
        elif "=" not in argument:
            next(remaining, None)
    return kept


def _send_signal(processes: Collection[psutil.Process], signal_number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def _wait_for_exit(
    processes: Collection[psutil.Process], timeout_seconds: float
) -> list[psutil.Process]:
    """Return the processes that still run after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    remaining = list(processes)
    while (remaining := list(filter(_is_running, remaining))) and time.monotonic() < deadline:
        time.sleep(EXIT_POLL_INTERVAL_SECONDS)
    return remaining


def _is_running(process: psutil.Process) -> bool:
    """Reap `process` if it is a child of this one. A zombie without threads holds no resources."""
    try:
        if not process.is_running():
            return False
        if process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
            return True
        process.wait(0)
    except (psutil.NoSuchProcess, psutil.TimeoutExpired):
        pass
    return False
