"""Which removals a decision accepts, and which it applies.

A batch is accepted or refused as a whole. The decision that accepts it applies some of its
removals, and records the others in `accepted_removals`. From then on they depend on no request.
A peer leaves the registry once the remaining servers have confirmed that they need none of its
data, or once it is silent and the operator has confirmed the loss. No timeout replaces either.
A decision that lists a server as reachable voids the confirmation of its loss.
"""

import bisect
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property
from itertools import islice
from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import Responders, count_decision_quorum
from tallynet.formatting import format_count, format_peers
from tallynet.protocol.chain.current_keepers import get_current_keepers
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.recent_removals import RecentRemovals, count_recent_removals
from tallynet.protocol.chain.released_votes import ReleasedVotes
from tallynet.protocol.genesis import Member, Removal, Settings
from tallynet.protocol.messages.membership import Verdict
from tallynet.protocol.placement.placement import count_required_fragments
from tallynet.protocol.records.handover import HandoverEvidence, format_ranges
from tallynet.protocol.records.registry import compute_fraction
from tallynet.protocol.services.membership.requested_batches import RequestedBatch

CONFIRMATION_COMMAND = "`tallynet membership revoke --confirm-loss`"
# Of registered peers. Accepted removals accumulate in the chain, and each has up to 112 bytes.
MAX_REMOVALS_PER_DECISION = 100_000


class FleetState(NamedTuple):
    """What the proposer knows of the registered peers. Its last poll has all but `reachable`."""

    reachable: PeerSet
    responders: Responders
    evidence: HandoverEvidence
    is_final: bool = False  # whether the decision ends the round
    has_enough_votes: bool = False  # only a server then joins before the `Final`
    # Those of a round that only awaits stragglers, and so must keep its quorum. Otherwise empty.
    sufficient_voters: PeerSet = NO_PEERS


class RemovalPlan(NamedTuple):
    applied: tuple[Removal, ...] = ()
    accepted: tuple[Removal, ...] = ()  # by this decision, and not applied
    leaving: PeerSet = NO_PEERS
    refusals: Mapping[PeerSet, str] = {}  # by batch
    # Why the accepted removals of this and earlier decisions wait.
    verdict: tuple[Verdict, str] = ("accepted", "")
    needs_layout: bool = False  # whether shares must move, since servers have failed or returned


def collect_indices(changes: Iterable[Removal | Member]) -> PeerSet:
    return PeerSet.from_indices(change.index for change in changes)


def collect_confirmed_indices(removals: Iterable[Removal]) -> PeerSet:
    return collect_indices(removal for removal in removals if removal.is_loss_confirmed)


def find_unsigned_leaving_peers(history: History) -> PeerSet:
    """Return the servers whose removal a decision of format 2 or 3 has begun.

    Those decisions lack the signed removal. The servers keep leaving until it is submitted again.
    """
    return history.unsigned_leaving_peers & history.epoch.registry.indices


def describe_duplicate_index(index: int) -> str:
    return (
        f"index {index} was issued twice. One of the two devices cannot join, and needs no "
        "removal; to remove the one that is registered, add --force to `membership revoke`"
    )


def merge_removals(removals: Iterable[Removal]) -> dict[int, Removal]:
    """Return one for each peer: the first of those that confirm the most."""
    merged: dict[int, Removal] = {}
    for removal in removals:
        known = merged.setdefault(removal.index, removal)
        flags = (removal.is_loss_confirmed, removal.is_forced)
        if flags > (known.is_loss_confirmed, known.is_forced):
            merged[removal.index] = removal
    return merged


class RemovalPolicy:
    """It is valid for the height at which it is created."""

    def __init__(self, settings: Settings, history: History, released: ReleasedVotes) -> None:
        self._settings = settings
        self._history = history
        self._released = released
        self._epoch = history.epoch
        self._registry = history.epoch.registry
        self._accepted = history.keyring.accepted_removals
        self._unsigned = find_unsigned_leaving_peers(history)
        self._unreachable_since_acceptance = history.keyring.unreachable_since_acceptance

    def plan_removals(
        self,
        batches: Sequence[RequestedBatch],
        joins: tuple[Member, ...],
        fleet: FleetState,
    ) -> RemovalPlan:
        """An earlier batch has priority. A refused one has no effect."""
        if not (batches or self._accepted or self._unsigned):
            return RemovalPlan()
        joined = collect_indices(member for member in joins if not member.is_intermittent)
        confirmed = collect_confirmed_indices(self._accepted.values())
        confirmed -= self._servers - self._unreachable_since_acceptance
        pending = PeerSet.from_indices(self._accepted)
        granted: list[Removal] = []
        refusals: dict[PeerSet, str] = {}
        for batch in batches:
            peers = (collect_indices(batch.removals) & self._registry.indices) - pending
            all_confirmed = confirmed | collect_confirmed_indices(batch.removals)
            forced = collect_indices(removal for removal in batch.removals if removal.is_forced)
            if duplicates := (peers & fleet.evidence.duplicate_indices) - forced:
                refusals[batch.peers] = describe_duplicate_index(duplicates.get_lowest())
            elif peers and (
                refusal := self._find_refusal(pending | peers, all_confirmed, joined, fleet)
                or self._find_single_server_refusal(batch.removals, pending)
            ):
                refusals[batch.peers] = refusal
            else:
                refusals.pop(batch.peers, None)  # of the same peers with other flags
                pending, confirmed = pending | peers, all_confirmed
                granted += batch.removals
        removals = merge_removals([*self._accepted.values(), *granted])
        # A repeated confirmation is recorded again, which ends its request.
        recorded = collect_indices(
            item for item in granted if item.is_loss_confirmed or item.index not in self._accepted
        )
        applied = self._select_applicable(pending, confirmed, joined, fleet)
        pending -= applied
        leaving = (pending | self._unsigned) - applied
        # These cost nothing, and would otherwise keep their devices from an answer.
        applied |= collect_indices(granted) - self._registry.indices
        # While no other server is reachable, the leaving ones must hold the new votes.
        has_successor = (self._servers & fleet.reachable) - applied - leaving
        return RemovalPlan(
            tuple(removals[index] for index in applied),
            tuple(removals[index] for index in pending & recorded),
            leaving & self._servers if has_successor else NO_PEERS,
            refusals,
            self._explain_delay(pending, confirmed, joined, fleet),
            bool(pending and has_successor) and self._is_layout_outdated(pending, fleet.reachable),
        )

    def limit_expiries(self, phones: PeerSet, fleet: FleetState) -> PeerSet:
        """Return the lowest of `phones`, as many as could be removed without a confirmation."""
        reachable_count = len(fleet.reachable & self._registry.acceptors)

        def is_refused(stop_index: int) -> bool:
            subset = phones & PeerSet.from_range(0, stop_index)
            return bool(self._find_minority_refusal(subset, subset, reachable_count))

        stop_indices = range(1, phones.index_limit + 1)
        return phones & PeerSet.from_range(0, bisect.bisect(stop_indices, False, key=is_refused))

    @cached_property
    def _servers(self) -> PeerSet:
        return self._registry.servers

    @cached_property
    def _keepers(self) -> PeerSet:
        """The servers among which this height's layout divides the shares of leaving peers."""
        return (self._servers & self._epoch.layout.reachable) - self._epoch.layout.leaving

    def _has_enough_keepers(self, peers: PeerSet) -> bool:
        """As many may be missing as holders when a vote is admitted: none of 11, or 8 of 96."""
        groups = [self._keepers, self._keepers & self._epoch.layout.repairers]
        if self._epoch.layout.leaving and self._history.recorded_sums:
            shares = get_current_keepers(self._history).shares
            groups.append(self._keepers & PeerSet.from_indices(shares))
        return bool(self._keepers) and all(
            len(peers & group) >= count_required_fragments(len(group)) for group in groups
        )

    def _has_most_servers(self, peers: PeerSet, pending: PeerSet) -> bool:
        """Otherwise the shares of an outage's few survivors would be the only copies."""
        remaining = self._servers - pending - self._unsigned
        return 2 * len(peers & remaining) > len(remaining)

    def _is_layout_outdated(self, pending: PeerSet, reachable: PeerSet) -> bool:
        has_most_keepers = self._has_most_servers(self._keepers & reachable, pending)
        return not self._has_enough_keepers(reachable) or (
            self._has_most_servers(reachable, pending) and not has_most_keepers
        )

    def _select_applicable(
        self, pending: PeerSet, confirmed: PeerSet, joined: PeerSet, fleet: FleetState
    ) -> PeerSet:
        answering = fleet.reachable | fleet.responders.members
        # The operator's confirmation does not spare a running server its handover.
        peers = (pending & confirmed) - (self._servers & answering)
        peers |= self._select_dispensable(pending, fleet)
        polled = fleet._replace(reachable=fleet.reachable & fleet.responders.members)
        for candidates in (peers, peers - answering, peers & confirmed):
            subset = PeerSet.from_indices(islice(candidates, MAX_REMOVALS_PER_DECISION))
            if not self._find_refusal(subset, confirmed, joined, polled):
                return subset
        return NO_PEERS

    def _select_dispensable(self, pending: PeerSet, fleet: FleetState) -> PeerSet:
        """Return those of `pending` whose data the poll shows to be on other servers."""
        evidence, responders = fleet.evidence, fleet.responders.members
        handed_over = NO_PEERS
        if self._has_enough_keepers(responders - evidence.taking_over):
            handed_over = pending - self._servers
            is_recovered = fleet.is_final or not self._needs_recovery(pending, fleet)
            if is_recovered and self._has_most_servers(self._keepers & responders, pending):
                handed_over |= self._select_non_holders(pending, responders)
        if (self._keepers & responders) - evidence.lacking_labels:
            return handed_over | (pending - self._servers)
        # No server has all labels, and any peer can have the last copy of the others.
        return handed_over & evidence.lacking_labels

    def _needs_recovery(self, pending: PeerSet, fleet: FleetState) -> bool:
        """Return whether a released cell may have a vote that no stored sum has."""
        return (
            self._epoch.ledger.has_recovered_batch
            or bool(self._released.find_recoverable_voters(fleet.evidence.inventory))
            or self._may_lose_votes(pending, fleet)
        )

    def _may_lose_votes(self, pending: PeerSet, fleet: FleetState) -> bool:
        responders, evidence = fleet.responders.members, fleet.evidence
        return self._released.blocks_removal(
            pending, responders, evidence.inventory, evidence.lacking_logs
        )

    def _select_non_holders(self, pending: PeerSet, responders: PeerSet) -> PeerSet:
        """Return the leaving servers that can have no vote of the open attempt."""
        layout = self._epoch.layout
        return PeerSet.from_indices(
            peer
            for peer in pending & layout.leaving
            if peer not in responders
            or (cell := layout.get_cell(peer)) is None
            or peer not in cell.rule.members
        )

    def _find_refusal(
        self, peers: PeerSet, confirmed: PeerSet, joined: PeerSet, fleet: FleetState
    ) -> str:
        """Return why the network cannot do without `peers` now, or "" if it can."""
        if not peers:
            return ""
        acceptors = (self._registry.acceptors - peers) | joined
        remaining = fleet.reachable & acceptors
        quorum = count_decision_quorum(len(acceptors), self._settings.quorum_percent)
        if len(remaining) < quorum:
            count = format_count(len(remaining), "reachable peer")
            return f"{count} would remain, and the quorum would be {quorum:,}"
        if 2 * len(fleet.responders.wiped & acceptors) > len(acceptors):
            return "over half of the remaining peers have lost their disks"
        if not remaining & self._servers:
            return "no reachable peer that accepts connections would remain"
        if refusal := self._find_list_refusal(peers):
            return refusal
        silent = peers - confirmed - fleet.reachable
        return self._find_minority_refusal(peers, silent, len(remaining))

    def _find_list_refusal(self, peers: PeerSet) -> str:
        """Without a quorum of the newest server list, no phone gets a receipt or a result."""
        keyring = self._history.keyring
        listed = keyring.listed_servers & self._servers
        count = len(listed - peers)
        if not (keyring.has_phones and listed & peers):
            return ""
        if count >= (quorum := keyring.server_lists[-1].content.quorum):
            return ""
        return (
            f"{format_count(count, 'server')} of the phones' server list would remain, and its "
            f"quorum is {quorum}. First publish a list without {format_peers(listed & peers)}, "
            "with `tallynet gateway publish`"
        )

    def _find_single_server_refusal(self, removals: Sequence[Removal], pending: PeerSet) -> str:
        peers = collect_indices(removals)
        remaining = self._registry.indices - pending - self._unsigned - peers
        if (
            not (peers - pending) & self._servers
            or len(remaining & self._servers) != 1
            or len(remaining) == 1
            or all(removal.allows_single_server for removal in removals)
        ):
            return ""
        return (
            f"{len(remaining):,} peers would remain with one server, whose disk would have the "
            "only copy of their votes and tallies. Add servers first, or sign the removal with "
            "`tallynet membership revoke --allow-single-server`"
        )

    def _find_minority_refusal(self, peers: PeerSet, silent: PeerSet, reachable_count: int) -> str:
        """Refuse if the peers that remain could be a cut-off minority, and yet be a quorum.

        A sleeping peer cannot be told from one on the other side of a partition.
        """
        if not silent:
            return ""
        has_intermittent_peers, removed_count, _, expired_count = self._recent_removals
        earlier_count = removed_count + expired_count
        remaining_count = len(self._registry.indices - peers)
        quorum = compute_fraction(
            remaining_count, self._history.keyring.settings.lowest_quorum_percent
        )
        total_count = remaining_count + len(silent) + earlier_count
        if not has_intermittent_peers or 2 * max(quorum, reachable_count) > total_count:
            return ""
        return (
            f"without {format_count(len(silent) + earlier_count, 'peer')} that may only be cut "
            f"off, the votes of {quorum:,} of {total_count:,} peers would make a round final. An "
            "intermittent peer counts as such even while it runs. If this is not the smaller side "
            f"of a partition, sign the removal with {CONFIRMATION_COMMAND}"
        )

    @cached_property
    def _recent_removals(self) -> RecentRemovals:
        return count_recent_removals(self._history)

    def _explain_delay(
        self, pending: PeerSet, confirmed: PeerSet, joined: PeerSet, fleet: FleetState
    ) -> tuple[Verdict, str]:
        if refusal := self._find_refusal(pending, confirmed, joined, fleet):
            return "blocked", refusal
        silent = (pending - fleet.reachable) | (self._servers - fleet.reachable)
        is_polled = pending & self._servers <= self._epoch.layout.leaving
        if silent and is_polled and (losses := self._list_losses(pending, fleet)):
            return "blocked", (
                f"without {format_peers(silent)}, the network may lose {' and '.join(losses)}. "
                "Start or reconnect each of those peers. If one is gone for good, sign its removal "
                f"with {CONFIRMATION_COMMAND}"
            )
        if pending & self._servers and not self._has_most_servers(fleet.reachable, pending):
            return "blocked", (
                "half or more of the servers that would remain are unreachable. Start, reconnect "
                f"or remove {format_peers(self._servers - pending - fleet.reachable)}"
            )
        return "accepted", "the other peers first copy labels and fragments"

    def _list_losses(self, pending: PeerSet, fleet: FleetState) -> list[str]:
        evidence, losses = fleet.evidence, []
        keepers = self._keepers & fleet.responders.members
        if evidence.blocked_labels:
            losses.append(f"the labels of {format_ranges(evidence.blocked_labels)}")
        elif (
            keepers <= evidence.lacking_labels - evidence.taking_over and pending - fleet.reachable
        ):
            losses.append("any copy of the labels that no server has")
        if evidence.blocked_tallies:
            losses.append(f"the tallies of {format_ranges(evidence.blocked_tallies)}")
        if evidence.blocked_task_files:
            losses.append(f"the task's file of {format_ranges(evidence.blocked_task_files)}")
        if self._may_lose_votes(pending, fleet):
            losses.append(f"any votes that they hold for the open round {self._epoch.round_number}")
        return losses
