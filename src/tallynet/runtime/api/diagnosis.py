"""Judges a status: whether the round is healthy, what to do, and when it will be final.

The JSON, the metrics, `cluster status` and the dashboard all show this one diagnosis.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from tallynet.consensus.quorum import count_required_confirmations
from tallynet.formatting import format_duration, format_peers
from tallynet.protocol.interface import Cause, Status
from tallynet.protocol.records.progress import Progress
from tallynet.runtime.api.bodies import Health, PeerStatus

WAITING_CAUSES = frozenset[Cause]({"waiting_for_votes", "waiting_for_intermittent_peers"})
HEALTHY_CAUSES = WAITING_CAUSES | frozenset[Cause]({"deciding", "waiting_for_confirmations"})

REMEDIES: Mapping[Cause, str] = {
    "storage_failing": "Free space on this peer's disk, or repair it; the peer then resumes.",
    "removed": "Stop this peer. To return, its device makes a new membership request.",
    "diverged": "To follow their chain, stop this peer and move its state directory away.",
    "duplicate_key": "Stop the other copy, and restart this one. Each device needs its own key.",
    "duplicate_index": "Stop this peer, and make a new membership request. Do not revoke its "
    "index, which belongs to the other device.",
    "void_certificate": "Stop this peer. If its enrollment key is revoked, make a new request in "
    "another directory, and sign it with a current key. If the operator key has signed it, repeat "
    "`tallynet membership sign` and `install`, move its state directory away, and start it again.",
    "not_registered": "Keep it running; a quorum must be online. If this lasts, run `tallynet keys "
    "submit` for its signing key or, if the ledger lacks that key, make a new membership request.",
    "isolated": "Restore this peer's connectivity, or start the peers that accept connections.",
    "version_mismatch": "Install the same release on every always-on peer, by the upgrade steps "
    "of its changelog, and start those that are down.",
    "no_quorum": "Start or reconnect the missing peers. If their data is gone for good, see "
    "`tallynet cluster recover`.",
    "no_storage_quorum": "Start or reconnect the unreachable servers, or remove them.",
    "catching_up": "Wait. If this lasts, start more peers: one that has restarted counts for less. "
    "If there are no more, see `tallynet cluster recover`.",
    "waiting_for_votes": "Run a learner, or submit a vote, on each peer that has not voted.",
    "waiting_for_intermittent_peers": "Intermittent peers vote when they run. If the votes have "
    "stopped because too many are gone for good, find them with `tallynet membership list "
    "--not-voted`, sign their removal with `tallynet membership revoke --confirm-loss`, and "
    "submit that file.",
    "deciding": "No action is needed.",
    "waiting_for_confirmations": "Intermittent peers confirm when they run. If most are gone for "
    "good, find them with `tallynet membership list --not-confirmed`, sign their removal with "
    "`tallynet membership revoke --confirm-loss`, and submit that file.",
}
_GATEWAY_ADVICE = "Check that the phones run and reach the gateways."


class Diagnosis(NamedTuple):
    health: Health
    remedy: str
    outlook: str = ""
    estimated_final_time: float | None = None


def diagnose_status(status: PeerStatus, unix_time: float) -> Diagnosis:
    remedy, pace = REMEDIES[status.cause], status.pace
    unix_time = pace.read_time or unix_time
    if status.too_old_peers:
        advice = (
            f"The release on {format_peers(status.too_old_peers)} is too old for cluster version "
            f"{status.cluster_version}; install the current one there."
        )
        remedy = advice if status.cause == "deciding" else f"{advice} {remedy}"
    if status.cause not in HEALTHY_CAUSES:
        return Diagnosis("blocked", remedy)
    if _has_open_ended_wait(status) and pace.last_advance_time and pace.stall_seconds:
        idle_seconds = unix_time - pace.last_advance_time
        if idle_seconds > pace.stall_seconds:
            subject = "vote" if status.cause in WAITING_CAUSES else "confirmation"
            outlook = (
                f"No {subject} has arrived for {format_duration(idle_seconds)}, which is unusual "
                "for this network."
            )
            if status.cause != "waiting_for_votes":
                remedy = f"{_GATEWAY_ADVICE} {remedy}"
            return Diagnosis("stalled", remedy, outlook)
    if status.cause == "waiting_for_confirmations":
        return Diagnosis("healthy", remedy, *_forecast_confirmations(status, unix_time))
    if status.cause in WAITING_CAUSES:
        return Diagnosis("healthy", remedy, *_forecast_votes(status, unix_time))
    return Diagnosis("healthy", remedy)


def attach_diagnosis(status: PeerStatus, unix_time: float) -> PeerStatus:
    return replace(status, **diagnose_status(status, unix_time)._asdict())


def record_newer_progress(status: PeerStatus, progress: Progress, unix_time: float) -> PeerStatus:
    """`progress` has the proposer's count, which reaches a status only some seconds later."""
    pace = status.pace
    if progress.vote_count > status.progress.vote_count:
        time = pace.read_time or unix_time
        pace = replace(pace, last_vote_time=time, last_advance_time=time)
    return replace(status, progress=progress, pace=pace)


def explain_status(status: Status) -> str:
    """Return the reason and its remedy, as the end of a sentence."""
    return f"{status.progress.reason}. {REMEDIES[status.cause]}"


def append_fault(message: str, status: Status) -> str:
    """Return the error `message`, followed by the cause and its remedy unless that is healthy."""
    if status.cause in HEALTHY_CAUSES:
        return message
    return f"{message}. Peer {status.peer} reports {status.cause}: {explain_status(status)}"


def _has_open_ended_wait(status: PeerStatus) -> bool:
    """Return whether only further votes or confirmations can end the wait, and no timeout."""
    progress = status.progress
    if status.cause in WAITING_CAUSES:
        return progress.vote_count < progress.quorum or progress.obstacle == "cohort_minimum"
    return status.cause == "waiting_for_confirmations"


def _forecast_confirmations(status: PeerStatus, unix_time: float) -> tuple[str, float | None]:
    if (final_time := status.pace.estimated_confirmation_time) is None:
        return "Too few confirmations have arrived to estimate when the round is final.", None
    duration = format_duration(abs(final_time - unix_time))
    if final_time < unix_time:
        return f"Confirmations have slowed down: the last one was expected {duration} ago.", None
    return f"At the recent rate, the round is final in about {duration}.", final_time


def _forecast_votes(status: PeerStatus, unix_time: float) -> tuple[str, float | None]:
    progress = status.progress
    if progress.vote_count >= progress.quorum:
        return _describe_timeout(status, unix_time), None
    if progress.needs_always_on_votes:
        return "", None
    if (quorum_time := progress.estimated_quorum_time) is None:
        if status.always_on_count >= progress.quorum:
            return "", None
        return "The votes so far give no estimate of when the quorum is reached.", None
    duration = format_duration(abs(quorum_time - unix_time))
    if quorum_time < unix_time:
        return f"Votes have slowed down: the quorum was expected {duration} ago.", None
    final_time = quorum_time + _estimate_seconds_after_quorum(status, quorum_time)
    outlook = (
        f"At the recent rate, the quorum is reached in about {duration}, and the round is final "
        f"in about {format_duration(final_time - unix_time)}."
    )
    return outlook, final_time


def _estimate_seconds_after_quorum(status: PeerStatus, quorum_time: float) -> float:
    """Phones confirm at the rate at which they vote, and each step reaches a share of the rest."""
    peer_count = status.registered_count

    def compute_decay(count: float, first_count: float = 0) -> float:
        return math.log((peer_count - first_count + 0.5) / (peer_count - count + 0.5))

    opened_time = status.pace.opened_time or quorum_time
    time_constant = max(0.0, quorum_time - opened_time) / compute_decay(status.progress.quorum)
    target_decay = compute_decay(status.target_vote_count, status.progress.quorum)
    target_seconds = min(status.target_timeout_seconds, time_constant * target_decay)
    always_on_count = status.always_on_count  # they confirm at once
    required_count = count_required_confirmations(
        peer_count, always_on_count, status.progress.quorum
    )
    return target_seconds + time_constant * compute_decay(required_count, always_on_count)


def _describe_timeout(status: PeerStatus, unix_time: float) -> str:
    progress, target_time = status.progress, status.pace.target_time
    if progress.obstacle is not None:
        return ""
    if progress.vote_count < status.target_vote_count and progress.quorum_time is not None:
        seconds = progress.quorum_time + status.target_timeout_seconds - unix_time
        if seconds > 0:
            return f"The wait for the target ends in at most {format_duration(seconds)}."
    if target_time and (seconds := target_time + status.straggler_timeout_seconds - unix_time) > 0:
        return f"The wait for stragglers ends in about {format_duration(seconds)}, or earlier."
    return ""
