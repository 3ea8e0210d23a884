"""Heartbeats up the relay tree, which are all that an idle peer sends.

They keep an outbound-only peer connected to its parent, they carry heights, so that whichever side
is behind finds out, and they count the reachable acceptors: each node reports those of its
subtree, and the replies bring the root's count back down. See journal/decisions/status.md.

Partial links can split the tree between several roots. So a peer also sends copies to *backups*:
to the next candidates of its parent if its server denies the quorum, and to a root that asks for
them. No root can ask an outbound-only peer, so that sends them while its root misses a server.
"""

import itertools
import math
from collections.abc import Callable
from random import Random

from msgspec.structs import replace

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.outage import MIN_SILENT_COUNT
from tallynet.protocol.messages.monitoring import Heartbeat, HeartbeatReply
from tallynet.protocol.placement.relay_tree import ROOT_NODE
from tallynet.protocol.placement.subsets import Subset, check_set_limit
from tallynet.protocol.roles.maintenance.heartbeat_counts import (
    BackupView,
    Report,
    ServedNode,
    SubtreeCounter,
)
from tallynet.protocol.roles.maintenance.heartbeat_servers import HeartbeatServers

MAX_NAMED_PEER_COUNT = 32  # unreachable peers in a reply, which every phone receives


class Heartbeats:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        random: Random,
        history: History,
        explain_quorum: Callable[[], str],
    ) -> None:
        """The root passes the result of `explain_quorum` down the tree."""
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._identity = environment.identity
        self._timing = environment.identity.timing
        self._detector = detector
        self._random = random
        self._history = history
        self._explain_quorum = explain_quorum
        self._own: ServedNode | None = None  # None while this peer is not registered
        self._nodes: dict[int, ServedNode] = {}
        self._is_server_missing, self._server_check_time = False, -math.inf  # of the root's tree
        self._counter = SubtreeCounter(environment, detector, history)
        self._servers = HeartbeatServers(environment, detector, random, history)
        self._start_height(fleet_count=None)

    @property
    def reachable_count(self) -> int | None:
        """The peers that are connected to the root of this peer's tree; None until it is known."""
        return None if self._own is None else self._own.fleet_count

    @property
    def first_unreachable_peers(self) -> PeerSet:
        """Empty unless `lacks_quorum`."""
        return NO_PEERS if self._own is None else self._own.unreachable

    @property
    def quorum_reason(self) -> str:
        """Why the root's proposer cannot trust the reachable acceptors, or "" if it may."""
        return "" if self._own is None else self._own.quorum_reason

    @property
    def lacks_quorum(self) -> bool:
        return self._is_below_quorum(self.reachable_count)

    @property
    def is_isolated(self) -> bool:
        return self._own is not None and self._own.server is None

    @property
    def is_degraded(self) -> bool:
        """Whether this peer's tree may be separate from the one that makes the decisions."""
        own = self._own
        if own is None or self.lacks_quorum or own.is_quorum_denied:
            return True
        return own.server != next(self._servers.iterate_servers(own))

    def find_reachable_peers(self) -> PeerSet:
        """Return the acceptors that the heartbeats list, if this peer serves the root."""
        root = self._nodes.get(ROOT_NODE)
        return NO_PEERS if root is None else self._counter.find_reachable_peers(root)

    def find_unreachable_peers(self) -> PeerSet:
        """Return the acceptors that no heartbeat lists, if this peer serves the root."""
        if (root := self._nodes.get(ROOT_NODE)) is None:
            return NO_PEERS
        return self._history.epoch.registry.acceptors - self._counter.find_reachable_peers(root)

    def list_parents(self) -> list[int]:
        """Return the other peers to which this one sends heartbeats."""
        servers = (served.server for served in self._nodes.values())
        return [peer for peer in servers if peer is not None and peer != self._identity.index]

    def list_recipients(self) -> list[int]:
        """Return the parents, and the other peers that get copies of the heartbeats."""
        backups = (peer for served in self._nodes.values() for peer in served.backups)
        return self.list_parents() + [peer for peer in backups if peer != self._identity.index]

    def handle_new_height(self) -> None:
        self._start_height(len(self._history.epoch.layout.reachable))

    def handle_quorum_proof(self) -> None:
        """A poll has just reached a quorum, so any denial that this peer knows is outdated.

        Its parent may still miss this peer, and gets a heartbeat at once.
        """
        if any(
            served.quorum_reason
            or served.is_quorum_denied
            or self._is_below_quorum(served.fleet_count)
            for served in self._nodes.values()
        ):
            self._start_height(fleet_count=None)
        if (own := self._own) is not None:
            send_time = own.send_time
            self._send_heartbeat(own, self._servers.find_server(own))
            own.send_time = send_time  # its random phase spreads the heartbeats of the fleet

    def handle_heartbeat(self, sender: int, heartbeat: Heartbeat, is_voting: bool) -> None:
        epoch, now = self._history.epoch, self._clock.now
        reply = HeartbeatReply(epoch.height, heartbeat.node, fleet_count=None)
        if heartbeat.height == epoch.height and sender in epoch.registry.members:
            subtree = Subset.from_subtree(epoch.layout, heartbeat.node)
            check_set_limit(heartbeat.reachable, len(subtree.peers), "positions")
            parent = epoch.layout.tree.get_parent_node(heartbeat.node)
            served = self._ensure_node(parent, heartbeat.is_backup)
            expiry = now + self._timing.failover_timeout_seconds
            if not heartbeat.is_backup:
                served.primary_expiry = expiry
            previous = served.reports[heartbeat.node].get(sender)
            served.reports[heartbeat.node][sender] = Report(
                heartbeat.reachable, expiry, heartbeat.is_backup
            )
            if served is not self._own:
                served.expiry = expiry
            # A count takes a step for each child, so an unchanged report rarely causes one.
            is_changed = previous is None or previous.positions != heartbeat.reachable
            if is_changed or now >= served.count_time + self._timing.retry_delay_seconds:
                self._update_count(served)
            reply = self._build_reply(served, heartbeat.node, sender, heartbeat.is_backup)
        self._outbox.send_message(sender, replace(reply, is_voting=is_voting))

    def handle_reply(self, sender: int, reply: HeartbeatReply) -> None:
        self._detector.end_round_trip(sender)
        served = self._nodes.get(reply.node)
        if served is None or self._detector.is_impaired(sender):
            return
        if sender == served.server:
            served.reply_deadline = math.inf
            self._clock.schedule_check(self._clock.now)  # cancels the wake-up for that deadline
        if reply.height != self._history.height or reply.fleet_count is None:
            return
        quorum_reason = served.quorum_reason
        if sender == served.server:
            was_denied = served.is_quorum_denied
            served.is_quorum_denied = self._is_below_quorum(reply.fleet_count)
            if served.is_quorum_denied and not was_denied:
                self._send_copies(served)
                served.denial_time = self._clock.now + self._timing.retry_delay_seconds
            if served.is_quorum_denied and self._clock.now < served.denial_time:
                served.send_time = min(served.send_time, served.denial_time)
                return
            served.server_view = reply
            served.needs_backups, quorum_reason = reply.needs_backups, reply.quorum_reason
        elif sender in served.backups or reply.needs_backups:
            expiry = self._clock.now + self._timing.failover_timeout_seconds
            served.backup_views[sender] = BackupView(
                reply.fleet_count, reply.is_borrowed, reply.needs_backups, expiry
            )
            if sender not in served.backups:  # it denies the quorum until it has the copy
                self._send_copies(served)
        else:
            return
        self._merge_counts(served, quorum_reason)

    def check_timeouts(self) -> None:
        for served in list(self._nodes.values()):
            if self._clock.now > served.expiry:
                del self._nodes[served.node]
            elif served.node != ROOT_NODE:
                self._check_server(served)
            else:
                self._check_root(served)

    def _check_root(self, root: ServedNode) -> None:
        if root.quorum_reason and not self._explain_quorum():  # a later poll has had a quorum
            self._count_as_root(root)
        if (
            self._clock.now >= root.send_time
            and self._is_primary_root()
            and (self._is_below_quorum(root.fleet_count) or self._is_quorum_expiring(root))
        ):
            self._request_copies(root)

    def _update_count(self, served: ServedNode) -> None:
        served.count_time = now = self._clock.now
        if served.node == ROOT_NODE:
            self._count_as_root(served)
        elif served.sent_count not in (None, self._counter.count_subtree(served)):
            served.send_time = min(served.send_time, now + self._timing.retry_delay_seconds)
            self._clock.schedule_check(served.send_time)

    def _start_height(self, fleet_count: int | None) -> None:
        previous, now, layout = self._own, self._clock.now, self._history.epoch.layout
        self._own, self._nodes = None, {}
        if (node := layout.get_node(self._identity.index)) is None:
            return
        own = self._own = self._ensure_node(node)
        own.is_own = True
        own.fleet_count, own.server = fleet_count, self._servers.find_server(own)
        if previous is None:
            own.send_time = now + self._random.uniform(0, self._timing.heartbeat_interval_seconds)
        else:
            own.send_time = previous.send_time
        # A new parent cannot dial an outbound-only peer. The others spare the labels a handshake.
        has_new_server = previous is None or previous.server != own.server
        if has_new_server and not self._identity.certificate.is_dialable:
            own.send_time = now
        # The root asks for a checkpoint once many servers have returned; see redundancy_check.py.
        absent_count = len(layout.absent & layout.fleet_rule.servers)
        if self._identity.index in layout.absent and absent_count >= MIN_SILENT_COUNT:
            own.send_time = now

    def _ensure_node(self, node: int, is_backup: bool = False) -> ServedNode:
        """A backup counts no silent child, which would hide a lost quorum."""
        if node not in self._nodes:
            now = self._clock.now
            report_deadline = now if is_backup else now + self._timing.failover_timeout_seconds
            self._nodes[node] = ServedNode(
                node, self.reachable_count, report_deadline, send_time=now, is_borrowed=True
            )
            self._clock.schedule_check(now)
        return self._nodes[node]

    def _check_server(self, served: ServedNode) -> None:
        """Watch candidates only after a failure, since a watch wakes the peer on every tick."""
        server, now = self._servers.find_server(served), self._clock.now
        if server != served.server or now >= served.send_time:
            self._servers.ping_missing_servers(served, server)
            self._send_heartbeat(served, server)
        self._clock.schedule_check(served.send_time)
        if server is not None and self._clock.check_deadline(served.reply_deadline):
            if self._detector.was_heard_since(server, now - self._timing.ping_interval_seconds):
                served.reply_deadline = math.inf
            else:
                self._detector.ping_peers([server])
                self._detector.select_peer(self._servers.iterate_servers(served))

    def _send_heartbeat(self, served: ServedNode, server: int | None) -> None:
        now, count = self._clock.now, self._counter.count_subtree(served)
        deadline = now + self._timing.ping_interval_seconds
        if server == served.server:
            deadline = min(deadline, served.reply_deadline)
        else:
            served.server_view, served.is_quorum_denied = None, False
        served.server, served.sent_count = server, count
        served.send_time = now + self._timing.heartbeat_interval_seconds
        served.reply_deadline = deadline
        if server is None:
            self._count_as_root(served)
        else:
            self._detector.start_round_trip(server)
            self._outbox.send_message(server, self._build_heartbeat(served, is_backup=False))
            self._send_copies(served)

    def _send_copies(self, served: ServedNode) -> None:
        served.backups = self._select_backups(served)
        for backup in served.backups:
            self._outbox.send_message(backup, self._build_heartbeat(served, is_backup=True))

    def _build_heartbeat(self, served: ServedNode, is_backup: bool) -> Heartbeat:
        subtree = Subset.from_subtree(self._history.epoch.layout, served.node)
        positions = subtree.pack_set(self._counter.find_reachable_peers(served))
        return Heartbeat(self._history.height, served.node, positions, is_backup)

    def _select_backups(self, served: ServedNode) -> list[int]:
        views, member = served.backup_views.items(), self._identity.certificate
        backups = [p for p, view in views if view.is_requesting and self._clock.now < view.expiry]
        if served.is_quorum_denied or (served.needs_backups and not member.is_dialable):
            backups += self._servers.select_next_candidates(served)
        return [peer for peer in dict.fromkeys(backups) if peer != served.server]

    def _merge_counts(self, served: ServedNode, quorum_reason: str) -> None:
        """Adopt the server's count, unless only a backup has found a quorum."""
        if (view := served.server_view) is None:
            return
        count, unreachable = view.fleet_count, view.unreachable
        served.is_borrowed = view.is_borrowed
        views = sorted(served.backup_views.items(), key=lambda item: item[1].is_borrowed)
        for peer, (backup_count, is_borrowed, _, expiry) in views:
            is_current = self._clock.now < expiry and peer not in self._detector.suspected
            if (
                is_current
                and self._is_below_quorum(count)
                and not self._is_below_quorum(backup_count)
            ):
                count, unreachable, served.is_borrowed = backup_count, NO_PEERS, is_borrowed
        self._set_fleet_count(served, count, unreachable, quorum_reason)

    def _build_reply(
        self, served: ServedNode, child: int, recipient: int, is_backup: bool
    ) -> HeartbeatReply:
        epoch, count, unreachable = self._history.epoch, served.fleet_count, served.unreachable
        # The recipient may reach no root that counts the quorum. A phone passes no count on, and a
        # server borrows none that is borrowed, so none can circulate.
        own, is_borrowed = self._own, served.is_borrowed
        has_quorum = self.reachable_count is not None and not self.lacks_quorum
        may_borrow = not epoch.is_server(recipient) or (is_backup and own and not own.is_borrowed)
        if has_quorum and self._is_below_quorum(count) and may_borrow:
            count, unreachable, is_borrowed = self.reachable_count, NO_PEERS, True
        needs_backups = self._is_primary_root() and (
            served.node == ROOT_NODE if is_backup else self._check_missing_servers()
        )
        return HeartbeatReply(
            epoch.height,
            child,
            count,
            unreachable=unreachable,
            quorum_reason=served.quorum_reason,
            needs_backups=needs_backups,
            is_borrowed=is_borrowed,
        )

    def _is_primary_root(self) -> bool:
        """Return whether some peer has chosen this one as its root, and not as a backup."""
        root = self._nodes.get(ROOT_NODE)
        return root is not None and self._clock.now <= root.primary_expiry

    def _is_quorum_expiring(self, root: ServedNode) -> bool:
        """Return whether the quorum needs children without a report, which soon stop counting."""
        time = root.report_deadline - self._timing.heartbeat_interval_seconds
        if self._clock.now >= root.report_deadline or not self._clock.check_deadline(time):
            return False
        children = self._history.epoch.layout.tree.get_child_nodes(ROOT_NODE)
        reported = (child for child in children if self._counter.list_reports(root, child))
        return self._is_below_quorum(
            sum(len(self._counter.select_positions(root, c)) for c in reported)
        )

    def _request_copies(self, root: ServedNode) -> None:
        """Ask the servers that may report to another root."""
        epoch, root.send_time = (
            self._history.epoch,
            self._clock.now + self._timing.heartbeat_interval_seconds,
        )
        for child in epoch.layout.tree.get_child_nodes(ROOT_NODE):
            owner = epoch.layout.ranked[child]
            if epoch.is_server(owner) and owner not in self._counter.list_reports(root, child):
                self._outbox.send_message(
                    owner, self._build_reply(root, child, owner, is_backup=True)
                )

    def _check_missing_servers(self) -> bool:
        now = self._clock.now
        if now >= self._server_check_time:  # it takes a step for each child of the root
            self._server_check_time = now + self._timing.retry_delay_seconds
            servers = self._history.epoch.layout.fleet_rule.servers
            self._is_server_missing = bool(servers & self.find_unreachable_peers())
        return self._is_server_missing

    def _count_as_root(self, served: ServedNode) -> None:
        """Take the subtree of `served` for all that is reachable."""
        count, unreachable = self._counter.count_subtree(served), NO_PEERS
        if self._is_below_quorum(count):
            missing = self._history.epoch.registry.acceptors - self._counter.find_reachable_peers(
                served
            )
            unreachable = PeerSet.from_indices(itertools.islice(missing, MAX_NAMED_PEER_COUNT))
        served.is_borrowed = False
        quorum_reason = self._explain_quorum() if served.node == ROOT_NODE else ""
        self._set_fleet_count(served, count, unreachable, quorum_reason)

    def _set_fleet_count(
        self, served: ServedNode, count: int | None, unreachable: PeerSet, quorum_reason: str
    ) -> None:
        """A change goes down with the next replies, or at once if the quorum is lost or back."""
        was_below_quorum, served.fleet_count = self._is_below_quorum(served.fleet_count), count
        is_trusted_again = served.quorum_reason and not quorum_reason
        served.unreachable, served.quorum_reason = unreachable, quorum_reason
        if is_trusted_again or was_below_quorum != self._is_below_quorum(count):
            self._outbox.notify_progress()
            for child in served.reports:
                for sender, report in self._counter.list_reports(served, child).items():
                    reply = self._build_reply(served, child, sender, report.is_backup)
                    self._outbox.send_message(sender, reply)

    def _is_below_quorum(self, count: int | None) -> bool:
        epoch = self._history.epoch
        return count is not None and count < epoch.registry.compute_decision_quorum(epoch.settings)
