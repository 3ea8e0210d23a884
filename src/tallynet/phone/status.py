"""The status of a running phone: that of its gateway, with the phone's own state."""

from typing import TypeVar

from msgspec.structs import replace

from tallynet.phone.running_phone import RunningPhone
from tallynet.protocol.diagnosis import DIVERGENCE_REASON
from tallynet.protocol.genesis import Settings
from tallynet.protocol.interface import Cause, Status
from tallynet.protocol.records.progress import Progress
from tallynet.protocol.records.registry import Registry

_Status = TypeVar("_Status", bound=Status)
_NETWORK_CAUSES = frozenset[Cause](
    {
        "no_quorum",
        "no_storage_quorum",
        "waiting_for_votes",
        "waiting_for_intermittent_peers",
        "deciding",
        "waiting_for_confirmations",
    }
)
_REMOVAL_REASON = "this peer was removed from the network"  # as a peer reports it
REFUSAL_CAUSES: dict[str, Cause] = {
    "revoked": "removed",
    "invalid_ticket": "void_certificate",
    "other_key": "duplicate_index",
    "other_result": "diverged",
    "other_list": "diverged",
}


def build_offline_status(index: int, registry: Registry, settings: Settings) -> Status:
    """Return what stands in for the status of a gateway. `registry` is that of the genesis."""
    return Status(
        peer=index,
        state="catching_up",
        last_final_round=0,
        first_missing_round=1,
        attempt=1,
        height=1,
        registered_count=len(registry.members),
        always_on_count=len(registry.acceptors),
        decision_quorum=registry.compute_decision_quorum(settings),
        target_vote_count=registry.compute_target(settings),
        proposer=None,
        cell=None,
        cell_leader=None,
        slice_count=1,
        conflicting_peers=[],
        progress=Progress(
            0, registry.compute_quorum(settings), None, "no gateway has answered yet"
        ),
        cause="catching_up",
        vote="none",
        pending_removals=None,
    )


def _clear_round_fields(status: _Status, phone: RunningPhone) -> _Status:
    """`status` describes another round than the phone's, of which no count is then known."""
    cause, old, held = status.cause, status.progress, phone.state.decided_result
    progress = Progress(0, old.quorum, old.reachable_count, old.reason, unreachable=old.unreachable)
    if cause in _NETWORK_CAUSES - {"no_quorum"}:
        cause = "waiting_for_votes" if held is None else "deciding"
        progress = replace(progress, reason="no count of this round has reached this peer")
    return replace(
        status,
        attempt=phone.attempt if held is None else held.statement.attempt,
        height=status.height + status.unconfirmed_decision_count,
        unconfirmed_decision_count=0,
        cause=cause,
        progress=progress,
    )


def adapt_status(status: _Status, phone: RunningPhone, is_connected: bool) -> _Status:
    """`status` is the last one of a gateway. `is_connected`: the last request for it succeeded."""
    if status.last_final_round != phone.state.last_final_round:
        status = _clear_round_fields(status, phone)
    state, cause, progress = phone.state, status.cause, status.progress
    if phone.refusal is not None:
        cause = REFUSAL_CAUSES.get(phone.refusal.code, "catching_up")
        reason = f"the gateways refuse this phone: {phone.refusal}"
        progress = replace(progress, reason=_REMOVAL_REASON if cause == "removed" else reason)
    elif state.contradiction is not None:
        cause, progress = "diverged", replace(progress, reason=DIVERGENCE_REASON)
    elif phone.is_enrolling:
        cause, progress = "not_registered", replace(progress, reason="this peer is not registered")
    elif not is_connected:
        reason = "this peer reaches no peer that accepts connections"
        cause, progress = "isolated", replace(progress, reason=reason, reachable_count=0)
    elif cause not in _NETWORK_CAUSES and status.peer != state.voter:
        reason = f"gateway {status.peer} reports: {progress.reason}"
        cause, progress = "catching_up", replace(progress, reason=reason)
    elif cause != "no_quorum" and not phone.is_ready:
        reason = "this peer is waiting for a quorum of the gateways to confirm the newest result"
        cause, progress = "catching_up", replace(progress, reason=reason)
    return replace(
        status,
        peer=state.voter,
        state="ready" if phone.is_ready else "catching_up",
        last_final_round=state.last_final_round,
        first_missing_round=None if phone.is_ready else state.last_final_round + 1,
        cell=None,
        cell_leader=None,
        conflicting_peers=[],
        progress=progress,
        cause=cause,
        vote=phone.vote_state,
        pending_removals=None,
    )
