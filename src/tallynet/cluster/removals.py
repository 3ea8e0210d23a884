"""Follows a submitted batch of removals through the decisions of the network."""

import contextlib
import math
import time
from collections.abc import Collection, Sequence
from typing import NamedTuple

from tallynet.client import ApiError, Client
from tallynet.consensus.peer_set import MAX_PEER_INDEX, NO_PEERS, PeerSet
from tallynet.errors import OperatorError
from tallynet.formatting import format_peers
from tallynet.protocol.genesis import Removal
from tallynet.protocol.records.decision import Decision
from tallynet.protocol.services.membership.removal_policy import collect_confirmed_indices
from tallynet.runtime.api.bodies import EnrollmentKeyEntry, MemberEntry, MemberList, PeerStatus
from tallynet.runtime.api.diagnosis import append_fault

POLL_SECONDS = 0.1
PROPOSAL_WARNING = (
    "If the next decision was already being proposed, it still records the batch; after it, "
    "pending_removals in the peer's status says which"
)


class BatchProgress(NamedTuple):
    """What the chain shows of a batch, by peer index."""

    registered: set[int]  # not removed yet
    unrecorded: set[int]  # of those: no decision has accepted their removal
    unconfirmed: set[int]  # of those: no decision since the submission has the confirmed loss
    is_reachable: bool = False  # whether the last decision lists all of `registered` as reachable

    @property
    def is_recorded(self) -> bool:
        return not (self.unrecorded or self.unconfirmed)

    def apply_decision(self, decision: Decision) -> "BatchProgress":
        registered = self.registered - {removal.index for removal in decision.removals}
        unrecorded = self.unrecorded - {removal.index for removal in decision.accepted_removals}
        confirmed = collect_confirmed_indices(decision.accepted_removals)
        unconfirmed = self.unconfirmed.difference(confirmed) & registered
        is_reachable = all(index in decision.reachable for index in registered)
        return BatchProgress(registered, unrecorded & registered, unconfirmed, is_reachable)


def submit_batch(
    client: Client, removals: list[Removal], listing: MemberList, timeout_seconds: float
) -> set[int]:
    """Return the peers that are leaving, once the chain has removed or recorded each of the batch.

    A peer that is unreachable cannot hand over, so the call waits for its removal. It raises
    `OperatorError` if the batch is refused, blocked, dropped, or not recorded in time.
    """
    deadline = time.monotonic() + timeout_seconds
    registered = {removal.index for removal in removals}.difference(listing.removed)
    progress = BatchProgress(registered, registered.difference(listing.leaving), set())
    height = listing.height
    last_decision = client.get_decision(height - 1, include_unconfirmed=True)
    progress = progress.apply_decision(Decision.decode_record(last_decision))  # for `is_reachable`
    progress.unconfirmed.update(registered.intersection(collect_confirmed_indices(removals)))
    client.submit_removals(removals)
    while True:
        status = client.get_status()
        while height < status.undecided_height:
            encoded = client.get_decision(height, include_unconfirmed=True)
            progress = progress.apply_decision(Decision.decode_record(encoded))
            height += 1
        if status.cause == "removed":
            progress.registered.discard(status.peer)
        pending, is_expired = status.pending_removals, time.monotonic() >= deadline
        state = pending.state if pending is not None and progress.is_recorded else None
        if not progress.registered or (
            state == "accepted" and (progress.is_reachable or is_expired)
        ):
            return progress.registered
        _check_pending_batch(status, progress, is_expired)
        time.sleep(POLL_SECONDS)


def find_unregistered_indices(listing: MemberList, indices: set[int]) -> list[int]:
    """Return those of `indices` that no decision has registered or removed."""
    members = (member.index for member in listing.members)
    return sorted(indices.difference(members, listing.expired, listing.removed, listing.leaving))


def require_issued_indices(listing: MemberList, unregistered: list[int]) -> None:
    """The operator's ledger reserves an enrollment key's range, and has none of its devices."""
    keys = [key for key in listing.enrollment_keys if not key.is_revoked]
    if unknown := [i for i in unregistered if any(k.first_index <= i < k.stop_index for k in keys)]:
        raise OperatorError(
            f"no device is registered as {format_peers(unknown)}, and an enrollment key may still "
            "issue such an index, so nothing was submitted. Check it with `tallynet membership "
            "list`. To revoke an unused ticket or certificate, pass --allow-unregistered"
        )


def find_unavailable_peers(client: Client, listing: MemberList) -> set[int]:
    """Return those that are leaving, or unreachable for the last decision or for the proposer."""
    encoded = client.get_decision(listing.height - 1, include_unconfirmed=True)
    reachable = Decision.decode_record(encoded).reachable
    peers = {member.index for member in listing.members}.difference(reachable)
    with contextlib.suppress(ApiError):  # `submit_batch` reports a missing proposer
        for cohort in client.get_attendance().cohorts.values():
            peers.update(cohort.unreachable)
    return peers.union(listing.leaving)


def list_stranded_peers(
    members: list[MemberEntry],
    indices: Collection[int],
    first_peer_count: int,
    unavailable_peers: Collection[int] = (),
    enrollment_keys: Sequence[EnrollmentKeyEntry] = (),
) -> list[int]:
    """Return the devices that may know no server outside `indices` and `unavailable_peers`.

    A device knows the first peers, the contacts of its certificates, and the servers that joined
    in a round before one in which it has voted.
    """
    if (available := _list_available_servers(members, indices, unavailable_peers)) is None:
        return []
    if any(server.index < first_peer_count for server in available):
        return []
    informed = _find_indices_with_contacts(available, enrollment_keys)
    first_round = min((server.first_round for server in available), default=math.inf)
    devices = PeerSet.from_indices(
        member.index
        for member in members
        if not member.is_server
        and member.index not in indices
        and (member.last_round or 0) <= first_round
    )
    return list(devices - informed)


def list_stranded_enrollment_keys(
    listing: MemberList, indices: Collection[int], unavailable_peers: Collection[int]
) -> list[EnrollmentKeyEntry]:
    """Return the unrevoked keys whose directories may know no server that stays available."""
    if (available := _list_available_servers(listing.members, indices, unavailable_peers)) is None:
        return []
    informed = _find_indices_with_contacts(available, listing.enrollment_keys)
    return [
        key
        for key in listing.enrollment_keys
        if not (key.is_revoked or key.stop_index - 1 in informed)
    ]


def _find_indices_with_contacts(
    servers: list[MemberEntry], enrollment_keys: Sequence[EnrollmentKeyEntry]
) -> PeerSet:
    """Return the indices whose certificates list one of `servers`, even if signed offline.

    An enrollment directory copies the operator's ledger when its range is reserved. A server that
    it signs is known only to the higher indices of that range.
    """
    informed, operator_servers = NO_PEERS, PeerSet.from_indices(m.index for m in servers)
    for key in enrollment_keys:
        key_servers = operator_servers & PeerSet.from_range(key.first_index, key.stop_index)
        if key_servers:
            informed |= PeerSet.from_range(key_servers.get_lowest(), key.stop_index)
            operator_servers -= key_servers
    if operator_servers:
        informed |= PeerSet.from_range(operator_servers.get_lowest(), MAX_PEER_INDEX + 1)
    return informed


def _list_available_servers(
    members: list[MemberEntry], indices: Collection[int], unavailable_peers: Collection[int]
) -> list[MemberEntry] | None:
    """Return None if the removal of `indices` leaves all servers, or none."""
    servers = [m for m in members if m.is_server]
    remaining = [server for server in servers if server.index not in indices]
    if len(remaining) in (0, len(servers)):
        return None
    return [server for server in remaining if server.index not in unavailable_peers]


def _check_pending_batch(status: PeerStatus, progress: BatchProgress, is_expired: bool) -> None:
    subject, pending = (
        f"the removal of {format_peers(progress.registered)}",
        status.pending_removals,
    )
    if status.cause == "removed":
        raise OperatorError(
            f"peer {status.peer} is removed, and cannot follow {subject}; "
            "submit the file through another peer"
        )
    # These two states describe the chain's earlier removals if the peer no longer has the batch.
    if pending is None or (pending.state in ("accepted", "blocked") and not progress.is_recorded):
        message = (
            f"{subject} has not taken effect, and peer {status.peer} has dropped it: the operator "
            "key was rotated, the peer has restarted, or 9 minutes have passed. Submit it again; "
            "after a rotation, sign it again first"
        )
        raise OperatorError(append_fault(message, status))
    if pending.state == "blocked":
        raise OperatorError(f"{subject} is recorded, but cannot take effect: {pending.reason}")
    if pending.state == "refused":
        raise OperatorError(
            f"the network has not accepted {subject}: {pending.reason}. The batch has no effect, "
            "now or later, unless it is submitted again"
        )
    if pending.state == "withdrawn":
        raise OperatorError(
            f"peer {status.peer} has withdrawn {subject}: {pending.reason}. {PROPOSAL_WARNING}"
        )
    if is_expired:
        message = (
            f"{subject} has no result within the timeout: {pending.reason}. The batch can still "
            "take effect, unless `tallynet membership cancel` withdraws it; see pending_removals "
            f"in the status of peer {status.peer}"
        )
        raise OperatorError(append_fault(message, status))
