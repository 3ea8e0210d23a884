"""Start each peer of a cluster as its own process, and wait until the peers are ready."""

import contextlib
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple

import psutil

from tallynet.cluster.decisions import RemovalReader
from tallynet.cluster.manifest import LOGS_NAME, Cluster, PeerEntry
from tallynet.cluster.preflight import check_machine
from tallynet.cluster.processes import (
    STOP_TIMEOUT_SECONDS,
    build_peer_command,
    require_stopped,
    stop_cluster,
    stop_processes,
)
from tallynet.cluster.status import QUERY_TIMEOUT_SECONDS, query_statuses
from tallynet.cluster.watchdog import get_uncaught_interrupt, run_watchdog, stop_on_interrupt
from tallynet.errors import OperatorError
from tallynet.runtime.api.diagnosis import explain_status
from tallynet.runtime.handshake import EXCLUSION_REASONS
from tallynet.runtime.signals import defer_interruption, interrupt_on_termination

START_TIMEOUT_SECONDS = 600.0
MINIMUM_POLL_INTERVAL_SECONDS = 0.1
LOG_TAIL_BYTES = 16_384
POLLS_PER_SECOND = 500  # over all peers; limits the CPU time that polling takes from them


class StartProgress(NamedTuple):
    peer_count: int
    listening_count: int  # peers whose HTTP API has answered
    ready_count: int


ProgressCallback = Callable[[StartProgress], None]


def start_cluster(
    cluster: Cluster,
    *,
    timeout_seconds: float = START_TIMEOUT_SECONDS,
    wait_until_ready: bool = True,
    report_progress: ProgressCallback = lambda progress: None,
) -> list[int]:
    """Start the peers, which outlive this process. On any exception, stop them again.

    A peer becomes ready only once a quorum of the acceptors runs. With `wait_until_ready` false,
    the call returns once the HTTP API of every peer answers.

    A peer that the network has removed never becomes ready. Such peers are stopped again, and their
    indices are the result.
    """
    require_stopped(cluster)
    check_machine(cluster)
    (cluster.directory / LOGS_NAME).mkdir(exist_ok=True)
    processes: dict[PeerEntry, psutil.Process] = {}
    with interrupt_on_termination():
        try:
            for peer in cluster.peers:
                with defer_interruption():
                    processes[peer] = _spawn_peer(cluster, peer)
            removed_peers = _wait_for_peers(
                cluster, processes, timeout_seconds, wait_until_ready, report_progress
            )
            stop_processes([processes[peer] for peer in removed_peers], STOP_TIMEOUT_SECONDS)
            return sorted(peer.index for peer in removed_peers)
        except BaseException:
            with defer_interruption():
                stop_processes(list(processes.values()), STOP_TIMEOUT_SECONDS)
            raise


@contextlib.contextmanager
def run_cluster(
    cluster: Cluster,
    *,
    timeout_seconds: float = START_TIMEOUT_SECONDS,
    report_progress: ProgressCallback = lambda progress: None,
) -> Iterator[Cluster]:
    """Run the peers during the block. Ctrl-C, SIGTERM and SIGHUP stop them too."""
    owner_pid, previous_interrupt = os.getpid(), get_uncaught_interrupt()
    with interrupt_on_termination(), run_watchdog(cluster):
        start_cluster(cluster, timeout_seconds=timeout_seconds, report_progress=report_progress)
        try:
            with stop_on_interrupt(cluster, previous_interrupt):
                yield cluster
        finally:
            if os.getpid() == owner_pid:  # a forked child can also leave the block
                with defer_interruption():
                    stop_cluster(cluster)


def _spawn_peer(cluster: Cluster, peer: PeerEntry) -> psutil.Process:
    command = build_peer_command(cluster.get_peer_directory(peer))
    (log_path := cluster.get_log_path(peer)).touch(0o600)
    with log_path.open("ab") as log:
        # In its own session, the peer receives no signal from the launcher's terminal, and no
        # SIGHUP if it is paused when the launcher exits.
        child = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
        )
    child.returncode = 0  # `child` must neither reap the peer nor warn that it still runs
    return psutil.Process(child.pid)


def _wait_for_peers(
    cluster: Cluster,
    processes: dict[PeerEntry, psutil.Process],
    timeout_seconds: float,
    wait_until_ready: bool,
    report_progress: ProgressCallback,
) -> set[PeerEntry]:
    """Return the peers that the network has removed, once no other peer is awaited."""
    deadline = time.monotonic() + timeout_seconds
    count, removals = len(cluster.peers), RemovalReader()
    silent_peers, ready_peers = set(cluster.peers), list[PeerEntry]()
    awaited_peers, removed_peers = set(cluster.peers), set[PeerEntry]()
    while True:
        previous_ready_count, explanation = len(ready_peers), ""
        for peer, status in query_statuses(awaited_peers).items():
            if not isinstance(status, Exception):
                silent_peers.discard(peer)
                if status.state == "ready":
                    ready_peers.append(peer)
                if status.state == "ready" or not wait_until_ready:
                    awaited_peers.discard(peer)
                elif status.cause == "removed":
                    awaited_peers.discard(peer)
                    removed_peers.add(peer)
                elif status.cause in EXCLUSION_REASONS:  # waiting cannot help
                    raise OperatorError(f"peer {peer.index}: {explain_status(status)}")
                else:
                    explanation = f"Peer {peer.index} reports: {explain_status(status)} "
        for peer, process in processes.items():
            _check_running(cluster, peer, process)
        progress = StartProgress(count, count - len(silent_peers), len(ready_peers))
        report_progress(progress)
        if not silent_peers and len(ready_peers) == previous_ready_count > 0:
            removals.read_new_decisions(ready_peers[0].create_client(QUERY_TIMEOUT_SECONDS))
        if all(peer.index in removals.removed_indices for peer in awaited_peers):
            return awaited_peers | removed_peers
        if time.monotonic() >= deadline:
            raise OperatorError(
                f"after {timeout_seconds:g} s, {progress.listening_count} of {count} peers answer "
                f"and {progress.ready_count} are ready, so they were stopped again. {explanation}"
                "A peer is ready only once a quorum of the always-on peers runs; to start fewer, "
                f"use --no-wait. The logs are in {cluster.directory / LOGS_NAME}"
            )
        time.sleep(max(MINIMUM_POLL_INTERVAL_SECONDS, len(awaited_peers) / POLLS_PER_SECOND))


def _check_running(cluster: Cluster, peer: PeerEntry, process: psutil.Process) -> None:
    pid, wait_status = os.waitpid(process.pid, os.WNOHANG)
    if pid:
        log_path = cluster.get_log_path(peer)
        with log_path.open("rb") as log:
            log.seek(max(0, log_path.stat().st_size - LOG_TAIL_BYTES))
            last_line = log.read().decode(errors="replace").rstrip().rpartition("\n")[2]
        exit_code = os.waitstatus_to_exitcode(wait_status)
        cause = f"status {exit_code}" if exit_code >= 0 else f"signal {-exit_code}"
        raise OperatorError(f"peer {peer.index} exited with {cause}; {log_path} ends: {last_line}")
