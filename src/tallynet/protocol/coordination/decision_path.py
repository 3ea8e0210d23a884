"""The way of the result from this peer onward: probed after the close, and used for `Decided`.

Up to four peers tell each other one of a decision: its parent and its standby parent in the relay
tree, its delegate, and its cell's leader if it is a holder. After failures, the leader also tells
the outbound-only ones. See journal/decisions/relay-tree.md.
"""

import itertools
import math

from msgspec.structs import replace

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.coordination.peer_services import PeerServices
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.history import (
    Decided,
)
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.placement.relay_tree import ROOT_NODE
from tallynet.protocol.replication.acceptors import FleetAcceptor
from tallynet.protocol.roles.holder.holder import Holder
from tallynet.protocol.roles.leader.cell_leader import CellLeader
from tallynet.protocol.services.dispersal.disperser import Disperser
from tallynet.protocol.services.routing.chunked_request import compute_chunk_wait
from tallynet.protocol.services.routing.relay import Relay
from tallynet.protocol.services.tallying.task_runner import TaskRunner

# After a longer transfer, a silent subtree is probably only slow, and copies would delay it.
MAX_PUSHED_TRANSFER_SECONDS = 0.4


class DecisionPath:
    def __init__(
        self,
        services: PeerServices,
        cell: Cell,
        acceptor: FleetAcceptor,
        relay: Relay,
        runner: TaskRunner,
        disperser: Disperser,
        holder: Holder,
        cell_leader: CellLeader,
    ) -> None:
        self._clock = services.environment.clock
        self._outbox = services.environment.outbox
        self._index = services.environment.identity.index
        self._timing = services.environment.identity.timing
        self._incumbents = services.environment.incumbents
        self._epoch = services.history.epoch
        self._detector = services.detector
        self._cell = cell
        self._acceptor = acceptor
        self._relay = relay
        self._runner = runner
        self._disperser = disperser
        self._holder = holder
        self._cell_leader = cell_leader
        self._decided: Decided | None = None
        self._transfer_seconds = 0.0  # for how long the proposal has been seen incomplete
        self._silent_nodes = NO_PEERS
        self._ping_count = 0  # since the decision is overdue

    def handle_decided(self, message: Decided) -> None:
        inner_nodes = PeerSet.from_range(0, self._epoch.layout.tree.inner_count)
        self._silent_nodes |= message.silent_nodes & inner_nodes  # it is passed on
        self._relay.handle_decided()
        if message.entry and self._acceptor.find_proposal(message.decision_hash) is None:
            self._acceptor.verify_entry(message.entry)

    def announce_decision(self, decision_hash: bytes) -> None:
        """A delegate also sends the proposal to those of its voters whose parent is silent.

        The children of a lost relay have different delegates, so none of these sends many copies.
        """
        if self._decided is not None:
            return
        self._decided = Decided(self._epoch.height + 1, decision_hash)
        self._relay.end_broadcasts()
        self._disperser.stop_sending()
        self._silent_nodes |= self._relay.find_silent_nodes()
        for_servers = replace(self._decided, silent_nodes=self._silent_nodes)
        peers = [*self._relay.list_downstream_peers(), *self._disperser.voters]
        if self._cell_leader.is_leading:
            peers += [*self._cell.holders, *self._cell_leader.list_waiting_voters()]
            self._schedule_outbound_notices(self._decided)
        peers = [peer for peer in peers if peer in self._epoch.registry.acceptors]
        entry = self._acceptor.find_entry(decision_hash) if self._silent_nodes else b""
        orphans, servers = self._list_orphans(entry), self._epoch.registry.servers
        for peer in dict.fromkeys(peers):
            if peer != self._index and peer not in orphans:
                self._outbox.send_message(peer, for_servers if peer in servers else self._decided)
        for peer in orphans:
            self._outbox.send_message(peer, replace(for_servers, entry=entry))
            self._outbox.count_mark(Mark.PROPOSAL_PUSHED)

    def send_decided(self, peer: int) -> None:
        assert self._decided is not None
        self._outbox.send_message(peer, self._decided)

    def is_proposal_timely(self) -> bool:
        """Return whether a proposal is spreading. A probe of its sender would wait behind it."""
        if not self._relay.has_proposal():
            return False
        timeout = self._detector.hedge_timeout_seconds
        chunk_seconds = compute_chunk_wait(timeout, self._relay.tail_count)
        if chunk_seconds and self._relay.get_transfer_deadline() > -math.inf:
            self._transfer_seconds = self._relay.delivery_seconds
            if not self._detector.has_outage:
                return True  # an incomplete one is too costly to repeat for less than a suspicion
        # Other peers may have slower links than this one.
        transfer_seconds = 0 if self._detector.has_outage else 2 * self._transfer_seconds
        seconds = timeout + chunk_seconds + transfer_seconds
        remaining_seconds = seconds - self._relay.delivery_seconds
        if remaining_seconds > 0 and self._cell_leader.is_leading:
            self._clock.schedule_check(self._clock.now + max(remaining_seconds, timeout / 4))
        return remaining_seconds > 0

    def check_timeouts(self) -> None:
        if self._relay.has_proposal() and self._holder.has_closed_set:
            self._disperser.stop_sending()  # its fragments would only delay the labels
        self._probe_successors()
        self._probe_parent()
        self._check_overdue_decision()

    def _schedule_outbound_notices(self, decided: Decided) -> None:
        """No substitute can dial a voter whose informants were lost before the proposal reached it.

        It would wait for its next heartbeat. The delay keeps the others from fetching from here.
        """
        voters = (self._cell.voters & self._epoch.layout.reachable) - self._epoch.registry.servers
        index, detector, outbox = self._index, self._detector, self._outbox
        has_silent_nodes = bool(self._silent_nodes)

        def send_notices() -> None:  # without `self`, which would keep the ended attempt in memory
            suspected = detector.suspected
            if has_silent_nodes or suspected:
                for voter in voters - suspected:
                    if voter != index:
                        outbox.send_message(voter, decided)

        if voters:
            self._clock.call_at(self._clock.now + self._timing.retry_delay_seconds, send_notices)

    def _list_orphans(self, entry: bytes) -> list[int]:
        layout = self._epoch.layout
        if not entry or len(entry) * layout.tree.seconds_per_byte > MAX_PUSHED_TRANSFER_SECONDS:
            return []
        return [
            voter
            for voter in self._disperser.voters
            if voter != self._index
            and voter in self._epoch.registry.acceptors
            and (node := layout.get_node(voter)) is not None
            and (parent := layout.tree.get_parent_node(node)) != ROOT_NODE
            and parent in self._silent_nodes
            and layout.ranked[parent] != self._index
        ]

    def _check_overdue_decision(self) -> None:
        """All who tell this peer may be lost. Ping others, until a heartbeat would notice that."""
        delay = self._timing.retry_delay_seconds * (2**self._ping_count - 1)
        if delay >= self._timing.heartbeat_interval_seconds:
            return
        if self._clock.check_deadline(self._relay.get_idle_deadline() + delay):
            layout = self._epoch.layout
            leader = next(self._incumbents.iterate_leaders(self._cell, self._epoch.height))
            peers = itertools.chain([leader], layout.iterate_sources(self._index, self._clock.now))
            others = (peer for peer in peers if peer != self._index)
            for peer in itertools.islice(others, self._ping_count, self._ping_count + 1):
                self._detector.send_ping(peer)
            self._ping_count += 1
            self._outbox.count_mark(Mark.DECISION_OVERDUE)
            self._clock.schedule_tick()

    def _probe_parent(self) -> None:
        """In an outage, an outbound-only peer connects to the server of its parent node.

        A substitute cannot dial it, and its next heartbeat would come after the proposal.
        """
        detector, layout = self._detector, self._epoch.layout
        if not detector.has_outage or self._epoch.is_server(self._index):
            return
        node = layout.get_node(self._index)
        if node is None or (parent := layout.tree.get_parent_node(node)) == ROOT_NODE:
            return
        server = detector.find_unsuspected(layout.iterate_node_candidates(parent))
        if server is not None and not detector.was_heard_since(server, detector.outage_time):
            detector.select_peer(layout.iterate_node_candidates(parent))

    def _probe_successors(self) -> None:
        """Find the silent peers on the way of the tally and the labels before those are sent."""
        closing_time = self._holder.closing_time
        if not self._relay.has_proposal():
            self._runner.replace_lost_consumers()
        is_recent = self._clock.now < closing_time + 2 * self._detector.hedge_timeout_seconds
        if is_recent and not self._relay.has_proposal():
            self._runner.probe_consumers(closing_time)
            self._relay.probe_children(closing_time)
