"""Publishes the server lists that phones need, as the operator and `cluster recover` do."""

import hashlib
from collections.abc import Callable, Iterable

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.records.decision import Decision
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.simulation.chain import Chain
from tallynet.simulation.node import Environment
from tallynet.simulation.server_lists import NETWORK_ID, sign_server_list

_REPEAT_SECONDS = 2.0  # a server forgets an order when it stops


class ListPublisher:
    def __init__(
        self, environment: Environment, chain: Chain, sign_order: Callable[[KeyOrder], KeyOrder]
    ) -> None:
        self._environment = environment
        self._chain = chain
        self._sign_order = sign_order
        self._leaving = NO_PEERS
        self._order: KeyOrder | None = None
        chain.on_decision.append(self._handle_decision)

    def prepare_removal(self, peers: Iterable[int]) -> bool:
        """Return whether the list allows the removal of `peers`. If not, publish another."""
        self._leaving |= PeerSet.from_indices(peers)
        self._publish_list()
        return self._order is None

    def _handle_decision(self, _: Decision) -> None:
        keyring = self._chain.keyring
        if keyring.server_lists:
            self._environment.server_lists[:] = [item.content for item in keyring.server_lists]
        if self._order is not None and self._order.sequence <= keyring.sequence:
            self._order = None
        self._publish_list()

    def _publish_list(self) -> None:
        keyring, registry = self._chain.keyring, self._chain.epoch.registry
        if self._order is not None or not keyring.has_phones or keyring.network_id != NETWORK_ID:
            return
        servers = registry.servers - self._leaving - PeerSet.from_indices(keyring.accepted_removals)
        has_quorum = (
            len(keyring.listed_servers & servers) >= keyring.server_lists[-1].content.quorum
        )
        if not servers or (has_quorum and not keyring.first_replaced_round):
            return
        first_round = keyring.first_replaced_round
        for process in filter(None, (self._environment.nodes[peer].process for peer in servers)):
            first_round = min(first_round, process.peer.last_final_round + 1)
        settings, sequence = self._chain.epoch.settings, len(keyring.server_lists) + 1
        encoded = sign_server_list(settings, servers, sequence, first_round)
        digest = hashlib.sha256(encoded).digest()
        order = KeyOrder(keyring.sequence + 1, "publish", digest, server_list=encoded)
        self._order = self._sign_order(order)
        self._environment.scheduler.call_later(0, self._submit_order, self._order)

    def _submit_order(self, order: KeyOrder) -> None:
        if order is self._order:
            self._environment.scheduler.call_later(_REPEAT_SECONDS, self._submit_order, order)
            for peer in self._chain.epoch.registry.servers:
                if (process := self._environment.nodes[peer].process) and process.peer.is_ready:
                    process.add_event("order", process.peer.requests.submit_key_orders, [order])
