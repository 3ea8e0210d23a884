"""Selects the servers to which heartbeats go, and looks for those that it has had to skip."""

import itertools
from collections.abc import Iterator
from random import Random

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.holder_tunnel import MAX_DIALLING_PEER_COUNT
from tallynet.protocol.environment.detector import MAX_BACKUP_PROPOSER_COUNT, FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.placement.placement import mix_integers
from tallynet.protocol.placement.relay_tree import ROOT_NODE
from tallynet.protocol.roles.maintenance.heartbeat_counts import ServedNode

# Of a phone's parent. The limit keeps the phones of a large fleet from all dialling one server.
MAX_DIALLED_CANDIDATE_COUNT = 8
# In a large fleet, about so many dial each omitted server, and can carry its vote.
INTERMEDIARY_COUNT = 16


class HeartbeatServers:
    def __init__(
        self, environment: Environment, detector: FailureDetector, random: Random, history: History
    ) -> None:
        self._identity = environment.identity
        self._detector = detector
        self._random = random
        self._history = history
        self._search_index = environment.identity.index  # of the last server that was tried

    def iterate_servers(self, served: ServedNode) -> Iterator[int]:
        epoch = self._history.epoch
        if (parent := epoch.layout.tree.get_parent_node(served.node)) == ROOT_NODE:
            return epoch.layout.iterate_proposers(epoch.height)
        return epoch.layout.iterate_node_candidates(parent)

    def find_server(self, served: ServedNode) -> int | None:
        return self._detector.find_unsuspected(self.iterate_servers(served))

    def ping_missing_servers(self, served: ServedNode, server: int | None) -> None:
        """Look for better servers than `server`. Call it with each heartbeat."""
        self._ping_skipped_servers(served, server)
        self._ping_omitted_servers(served)
        if server is None and not self._identity.certificate.is_dialable:
            self._ping_next_servers()

    def _ping_skipped_servers(self, served: ServedNode, server: int | None) -> None:
        """Look for the first candidate and one other, so that a long outage stays cheap.

        A broadcast takes the first that runs, which cannot dial an outbound-only peer. So such a
        peer looks for each of them, unless it is offline.
        """
        candidates = self.iterate_servers(served)
        if skipped := list(itertools.takewhile(lambda peer: peer != server, candidates)):
            if server is None or self._identity.certificate.is_dialable:
                skipped = [skipped[0], self._random.choice(skipped)]
            if server is not None and not served.is_own:  # a substitute may serve many nodes
                skipped = [self._random.choice(skipped)]
            for peer in dict.fromkeys(skipped):
                self._detector.send_ping(peer)

    def _ping_next_servers(self) -> None:
        """Try each in turn: a survivor may lack this peer's decisions, and cannot dial it."""
        servers = list(self._history.epoch.registry.servers)
        for _ in servers[:MAX_DIALLED_CANDIDATE_COUNT]:
            self._search_index += 1
            self._detector.send_ping(servers[self._search_index % len(servers)])

    def _ping_omitted_servers(self, served: ServedNode) -> None:
        """Such a server may reach no other one, and its polls cannot dial an outbound-only peer."""
        layout, member = self._history.epoch.layout, self._identity.certificate
        omitted = layout.absent & layout.fleet_rule.servers
        if omitted and not member.is_dialable:
            for peer in self._list_dialled_candidates(served, omitted):
                if peer in omitted:
                    self._detector.send_ping(peer)

    def _list_dialled_candidates(self, served: ServedNode, omitted: PeerSet) -> list[int]:
        registry = self._history.epoch.registry
        if (count := len(registry.acceptors - registry.servers)) <= MAX_DIALLING_PEER_COUNT:
            return self._random.sample([*omitted], min(len(omitted), MAX_DIALLED_CANDIDATE_COUNT))
        index, parents = self._identity.index, list(dict.fromkeys(self.iterate_servers(served)))
        assigned = [
            peer for peer in omitted if mix_integers(peer, index) % count < INTERMEDIARY_COUNT
        ]
        return parents[:MAX_DIALLED_CANDIDATE_COUNT] + assigned[:MAX_DIALLED_CANDIDATE_COUNT]

    def select_next_candidates(self, served: ServedNode) -> list[int]:
        """Return the unsuspected candidates after the server. A phone pings a skipped one."""
        backups: list[int] = []
        skipped = []
        for peer in itertools.dropwhile(lambda p: p != served.server, self.iterate_servers(served)):
            if peer in self._detector.suspected:
                skipped.append(peer)
            elif peer != served.server and peer not in backups:
                backups.append(peer)
                if len(backups) == MAX_BACKUP_PROPOSER_COUNT:
                    break
        if skipped and not self._identity.certificate.is_dialable:  # a root can ask a server
            self._detector.send_ping(self._random.choice(skipped))
        return backups
