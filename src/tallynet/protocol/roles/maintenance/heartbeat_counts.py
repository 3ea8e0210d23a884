"""What a node of the relay tree knows from heartbeats, and the reachable acceptors below it."""

import math
import operator
from collections import defaultdict
from dataclasses import dataclass, field
from functools import reduce
from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.monitoring import HeartbeatReply
from tallynet.protocol.placement.subsets import Subset


class Report(NamedTuple):
    positions: PeerSet  # of the reachable acceptors in the subtree
    expiry: float
    is_backup: bool


class BackupView(NamedTuple):
    fleet_count: int
    is_borrowed: bool
    is_requesting: bool  # whether it asks for further copies
    expiry: float


@dataclass
class ServedNode:
    """This peer's own node, or one for which heartbeats have addressed it as the server."""

    node: int
    fleet_count: int | None
    report_deadline: float  # until then, a silent child counts as the last decision lists it
    send_time: float  # of the next heartbeat
    is_own: bool = False
    expiry: float = math.inf
    reply_deadline: float = math.inf  # finite while the last heartbeat is unanswered
    server: int | None = None  # of the parent node; None if every candidate is suspected
    sent_count: int | None = None
    count_time: float = -math.inf  # when a heartbeat last caused a count
    unreachable: PeerSet = NO_PEERS  # the first of the fleet's, while it lacks a quorum
    quorum_reason: str = ""  # as the root last reported it
    primary_expiry: float = -math.inf  # of the last heartbeat that was no copy for a backup
    needs_backups: bool = False  # according to `server`
    server_view: HeartbeatReply | None = None  # its last reply that counts
    is_borrowed: bool = False  # see `HeartbeatReply`
    is_quorum_denied: bool = False  # by the last reply of `server`, whatever a backup counts
    denial_time: float = -math.inf  # from then a denial counts; the backups answer first
    backups: list[int] = field(default_factory=list)  # that have been sent the last heartbeat
    backup_views: dict[int, BackupView] = field(default_factory=dict)
    # By child node, then by sender.
    reports: defaultdict[int, dict[int, Report]] = field(default_factory=lambda: defaultdict(dict))


class SubtreeCounter:
    def __init__(
        self, environment: Environment, detector: FailureDetector, history: History
    ) -> None:
        self._clock = environment.clock
        self._identity = environment.identity
        self._timing = environment.identity.timing
        self._detector = detector
        self._history = history

    def count_subtree(self, served: ServedNode) -> int:
        children = self._history.epoch.layout.tree.get_child_nodes(served.node)
        counts = (len(self.select_positions(served, child)) for child in children)
        return served.is_own + sum(counts)

    def find_reachable_peers(self, served: ServedNode) -> PeerSet:
        layout = self._history.epoch.layout
        peers = PeerSet.from_indices([self._identity.index] if served.is_own else [])
        for child in layout.tree.get_child_nodes(served.node):
            if positions := self.select_positions(served, child):
                peers |= Subset.from_subtree(layout, child).unpack_set(positions)
        return peers

    def select_positions(self, served: ServedNode, child: int) -> PeerSet:
        """Return the positions of the reachable acceptors in the subtree of `child`."""
        layout, suspected = self._history.epoch.layout, self._detector.suspected
        owner = layout.ranked[child]
        if owner in suspected and self._is_lost(owner) and not layout.tree.get_child_nodes(child):
            return NO_PEERS
        if reports := self.list_reports(served, child):
            # A child that does not reach the owner reports to a substitute.
            senders = [peer for peer in reports if peer not in suspected] or reports
            return reduce(operator.or_, (reports[peer].positions for peer in senders))
        deadline = served.report_deadline
        if self._clock.now >= deadline and not self._is_heartbeat_delayed(owner, deadline):
            return NO_PEERS
        return Subset.from_subtree(layout, child).pack_set(layout.reachable)

    def list_reports(self, served: ServedNode, child: int) -> dict[int, Report]:
        """Return the unexpired reports by sender, and discard the others."""
        now, reports = self._clock.now, served.reports[child]
        for sender in [sender for sender, report in reports.items() if now > report.expiry]:
            if not self._is_heartbeat_delayed(sender, reports[sender].expiry):
                del reports[sender]
        return reports

    def _is_heartbeat_delayed(self, peer: int, deadline: float) -> bool:
        """Return whether a heartbeat that has missed `deadline` may still wait behind data."""
        delay = self._detector.delays.get_delay(peer)
        time = self._clock.now - delay
        was_heard = self._detector.was_heard_since(
            peer, time - self._timing.failover_timeout_seconds
        )
        return delay > 0 and (time < deadline or was_heard)

    def _is_lost(self, peer: int) -> bool:
        """The packet loss of an overloaded link breaks connections to peers that are running."""
        loss = self._detector.get_disconnection(peer)
        return loss is None or self._clock.now >= loss.time + self._detector.delays.get_delay(peer)
