"""Ask the peers of a cluster for their state, and explain why the current round is not final."""

import time
from collections.abc import Collection, Mapping, Sequence
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from tallynet.client import ClientError, PeerStatus
from tallynet.cluster.decisions import RemovalReader
from tallynet.cluster.manifest import Cluster, PeerEntry
from tallynet.cluster.processes import find_peer_processes
from tallynet.formatting import format_count
from tallynet.protocol.interface import Cause
from tallynet.protocol.records.progress import Progress
from tallynet.protocol.records.registry import describe_missing_votes
from tallynet.runtime.api.bodies import Health
from tallynet.runtime.api.diagnosis import (
    HEALTHY_CAUSES,
    WAITING_CAUSES,
    attach_diagnosis,
    explain_status,
    record_newer_progress,
)
from tallynet.runtime.tasks import map_in_threads
from tallynet.tally.accuracy import FleetAccuracy

QUERY_TIMEOUT_SECONDS = 5.0
PROPOSER_TIMEOUT_SECONDS = 2.0
QUERY_THREAD_COUNT = 32

# "stopped": no process on this machine. "unresponsive": a process whose API does not answer.
PeerState = Literal["ready", "catching_up", "removed", "unresponsive", "stopped"]


class PeerReport(Struct, frozen=True):
    index: int
    host: str
    state: PeerState
    pid: int | None
    status: PeerStatus | None
    error: str | None
    intermittent: bool


class RoundStatus(Struct, frozen=True):
    """The round after the last final one, as its best-informed peer reports it."""

    round: int
    attempt: int
    registered_count: int
    proposer: int | None
    progress: Progress
    reported_by: int
    cause: Cause
    remedy: str
    health: Health
    estimated_final_time: float | None


class ClusterStatus(Struct, frozen=True):
    last_final_round: int | None  # None if no peer answers
    current_round: RoundStatus | None
    explanation: str
    peers: list[PeerReport]
    accuracy: FleetAccuracy | None = None  # of the last final round


def query_statuses(peers: Collection[PeerEntry]) -> dict[PeerEntry, PeerStatus | ClientError]:
    def query_status(peer: PeerEntry) -> PeerStatus | ClientError:
        try:
            return peer.create_client(QUERY_TIMEOUT_SECONDS).get_status()
        except ClientError as error:
            return error

    return dict(zip(peers, map_in_threads(query_status, peers, QUERY_THREAD_COUNT), strict=True))


def collect_cluster_status(cluster: Cluster) -> ClusterStatus:
    pids = {index: process.pid for index, process in find_peer_processes(cluster)}
    results = query_statuses(cluster.peers)
    removed_indices = _find_removed_indices(results)
    peers = [
        _build_peer_report(peer, pids.get(peer.index), result, peer.index in removed_indices)
        for peer, result in results.items()
    ]
    statuses = [peer.status for peer in peers if peer.status is not None]
    if not statuses:
        return ClusterStatus(None, None, _explain_silence(len(peers)), peers)
    best = max(statuses, key=_rank_status)
    best = _refresh_vote_count(best, next(peer for peer in results if peer.index == best.peer))
    too_old_peers = sorted({index for status in statuses for index in status.too_old_peers})
    best = attach_diagnosis(replace(best, too_old_peers=too_old_peers), time.time())
    current_round = RoundStatus(
        best.last_final_round + 1,
        best.attempt,
        best.registered_count,
        best.proposer,
        best.progress,
        best.peer,
        best.cause,
        best.remedy,
        best.health,
        best.estimated_final_time,
    )
    explanation = _explain_round(best, peers)
    return ClusterStatus(best.last_final_round, current_round, explanation, peers, best.accuracy)


def _refresh_vote_count(status: PeerStatus, peer: PeerEntry) -> PeerStatus:
    """Ask the proposer, which announces its count to the other peers only every few seconds."""
    if status.cause not in WAITING_CAUSES or status.peer == status.proposer:
        return status
    try:
        attendance = peer.create_client(QUERY_TIMEOUT_SECONDS).get_attendance(
            PROPOSER_TIMEOUT_SECONDS
        )
    except ClientError:
        return status
    if attendance.round != status.last_final_round + 1:
        return status
    vote_count = sum(cohort.vote_count for cohort in attendance.cohorts.values())
    if vote_count == (progress := status.progress).vote_count:
        return status
    reason = "the quorum has voted"
    if vote_count < progress.quorum:
        reason = describe_missing_votes(vote_count, status.registered_count, progress.quorum)
    return record_newer_progress(
        status, replace(progress, vote_count=vote_count, reason=reason), time.time()
    )


def _rank_status(status: PeerStatus) -> tuple[int, ...]:
    """The proposer collects the counts of all cells; other peers know only what it told them."""
    is_ready, is_proposer = status.state == "ready", status.peer == status.proposer
    is_connected, is_on_chain = status.cause != "isolated", status.cause != "diverged"
    vote_count = status.progress.vote_count
    return (is_on_chain, status.height, is_connected, is_ready, is_proposer, vote_count)


def _find_removed_indices(results: Mapping[PeerEntry, PeerStatus | ClientError]) -> set[int]:
    """A peer may not know of its removal. Read the decisions only if some peer is catching up."""
    peers_by_state = {s.state: peer for peer, s in results.items() if isinstance(s, PeerStatus)}
    removals = RemovalReader()
    if {"ready", "catching_up"} <= peers_by_state.keys():
        removals.read_new_decisions(peers_by_state["ready"].create_client(QUERY_TIMEOUT_SECONDS))
    return removals.removed_indices


def _build_peer_report(
    peer: PeerEntry, pid: int | None, result: PeerStatus | ClientError, is_removed: bool
) -> PeerReport:
    state: PeerState
    if isinstance(result, PeerStatus):
        state = "removed" if is_removed or result.cause == "removed" else result.state
        status = result
        error = result.progress.reason if result.cause == "diverged" else result.storage_error
    elif pid is None:
        state, status, error = "stopped", None, None
    else:
        state, status, error = "unresponsive", None, str(result)
    return PeerReport(peer.index, peer.host, state, pid, status, error, peer.intermittent)


def _explain_silence(peer_count: int) -> str:
    subject = (
        "The peer does not answer" if peer_count == 1 else f"None of the {peer_count} peers answers"
    )
    return f"{subject}. `tallynet cluster start` starts the stopped ones."


def _explain_round(current: PeerStatus, peers: Sequence[PeerReport]) -> str:
    progress, statuses = current.progress, [peer.status for peer in peers if peer.status]
    reachable = "unknown" if progress.reachable_count is None else str(progress.reachable_count)
    if current.always_on_count < current.registered_count:
        reachable += (
            f" of {format_count(current.always_on_count, 'always-on peer')}, "
            f"and a decision needs {current.decision_quorum}"
        )
    position = (current.last_final_round, current.attempt)
    members = (peer.status for peer in peers if peer.status and peer.state != "removed")
    current_statuses = [
        s for s in members if (s.last_final_round, s.attempt) == position and s.cause != "diverged"
    ]
    admitted_count = sum(status.vote == "admitted" for status in current_statuses)
    quorum = str(progress.quorum)
    if not current.unconfirmed_decision_count:  # otherwise the round had an earlier registry
        quorum += f" of {format_count(current.registered_count, 'registered peer')}"
    lines = [
        f"Round {current.last_final_round + 1} (attempt {current.attempt}) is not final. "
        f"Peer {current.peer} reports: {progress.reason}. {current.remedy}",
        f"Acknowledged votes: {max(progress.vote_count, admitted_count)}; "
        f"quorum: {quorum}; reachable: {reachable}.",
    ]
    if current.outlook:
        lines.append(current.outlook)
    if pending_count := sum(status.vote == "pending" for status in current_statuses):
        subject = "1 vote is" if pending_count == 1 else f"{pending_count} votes are"
        lines.append(f"{subject} waiting on these peers to be acknowledged.")
    for cause in sorted({s.cause for s in statuses} - HEALTHY_CAUSES - {current.cause}):
        first, *others = [status for status in statuses if status.cause == cause]
        subject = f"Peer {first.peer} and {len(others)} more" if others else f"Peer {first.peer}"
        lines.append(f"{subject}: {explain_status(first)}")
    return "\n".join(lines)
