"""Whose word this peer takes for a decision, which no signature covers."""

import math
from collections.abc import Callable

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.history import RecoveryNotice


class Trust:
    """That of any acceptor. That of a phone only while the operator recovers the network."""

    def __init__(
        self,
        environment: Environment,
        history: History,
        contacts: PeerSet,
        has_acceptor_certificate: Callable[[int], bool],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._history = history
        self._contacts = contacts
        self._has_acceptor_certificate = has_acceptor_certificate
        self._recovery_expiry = self._notice_time = -math.inf

    @property
    def is_recovering(self) -> bool:
        return self._clock.now < self._recovery_expiry

    def is_acceptor(self, peer: int) -> bool:
        """A peer that this one has not registered may have joined in a decision that it lacks."""
        registry = self._history.epoch.registry
        if peer in registry.indices:
            return peer in registry.acceptors
        return peer in self._contacts or self._has_acceptor_certificate(peer)

    def is_history_source(self, peer: int) -> bool:
        return self.is_acceptor(peer) or self.is_recovering

    def announce_recovery(self, lost_peers: PeerSet) -> None:
        """Call it for each repetition of a verified order. A phone may reach any survivor."""
        self._extend_recovery()
        if self._clock.now >= self._notice_time:
            self._notice_time = self._clock.now + self._timing.retry_delay_seconds
            for server in self._history.epoch.registry.servers - lost_peers:
                if server != self._index:
                    self._outbox.send_message(server, RecoveryNotice(self._history.height))

    def handle_recovery_notice(self, sender: int, notice: RecoveryNotice) -> None:
        self._extend_recovery()

    def _extend_recovery(self) -> None:
        self._recovery_expiry = self._clock.now + self._timing.demand_lease_seconds
        self._clock.schedule_check(self._clock.now)
