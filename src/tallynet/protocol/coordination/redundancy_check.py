"""Finds the first round that lacks full redundancy because of this peer's part in the attempt."""

import math
from collections.abc import Callable
from functools import cached_property

from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.chain.current_keepers import find_required_keepers
from tallynet.protocol.coordination.peer_services import PeerServices
from tallynet.protocol.placement.redundancy import (
    find_required_servers,
    find_unused_servers,
)
from tallynet.protocol.roles.proposer.proposer import Proposer


class RedundancyCheck:
    def __init__(
        self, services: PeerServices, proposer: Proposer, is_voting: Callable[[], bool]
    ) -> None:
        self._is_voting = is_voting
        self._index = services.environment.identity.index
        self._clock = services.environment.clock
        self._timing = services.environment.identity.timing
        self._epoch = services.history.epoch
        self._history = services.history
        self._heartbeats = services.heartbeats
        self._detector = services.detector
        self._freshness = services.freshness
        self._repair = services.repair
        self._inventory = services.inventory
        self._proposer = proposer
        self._first_retained_round = services.history.first_retained_round
        self._has_unused_servers, self._heartbeat_check_time = False, -math.inf

    def find_missing_round(self) -> int | None:
        """Return the first round that lacks full redundancy until a new height, or a recovery."""
        if self._lacks_redundancy:
            return self._first_retained_round
        is_incomplete = self._has_unstored_recovery() or self._needs_own_renewal(may_yield=False)
        return self._epoch.round_number if is_incomplete else None

    def needs_renewal(self) -> bool:
        """Return whether this peer knows of `ReturnedServers`. Its requests cause their polls."""
        return self._needs_own_renewal(may_yield=True) or self._check_unused_servers()

    @cached_property
    def _is_required(self) -> bool:
        layout = self._epoch.layout
        return self._index in layout.absent & layout.fleet_rule.servers and (
            self._index in find_required_servers(layout) | find_required_keepers(self._history)
        )

    @cached_property
    def _lacks_redundancy(self) -> bool:
        layout = self._epoch.layout
        if self._index not in layout.fleet_rule.servers:
            return False
        is_only_holder = len(layout.repairers) == 1 and bool(find_required_servers(layout))
        return self._is_required or is_only_holder

    def _check_unused_servers(self) -> bool:
        """Only the root of the heartbeats can tell how many of the absent servers have returned.

        A round without votes is not urgent, and a later checkpoint could coincide with its votes.
        """
        if (now := self._clock.now) >= self._heartbeat_check_time:
            self._heartbeat_check_time = now + self._timing.retry_delay_seconds
            running = self._heartbeats.find_reachable_peers()
            self._has_unused_servers = bool(find_unused_servers(self._epoch.layout, running))
        return self._has_unused_servers and not self._is_round_urgent(self._is_voting())

    def _needs_own_renewal(self, may_yield: bool) -> bool:
        """Return whether this is one of `ReturnedServers`.

        With `may_yield`, a holder that only lacks fragments waits while the round is closing,
        and after a heal.
        """
        layout, status = self._epoch.layout, self._freshness.get_acceptor_status(self._epoch.height)
        if status is AcceptorStatus.WIPED:
            return self._index in layout.fleet_rule.servers
        return self._is_required or (
            self._repair.is_renewal_due and not (may_yield and self._is_round_urgent())
        )

    def _is_round_urgent(self, may_have_votes: bool = True) -> bool:
        heal_end_time = self._detector.heal_time + self._timing.demand_lease_seconds
        is_healing = may_have_votes and not self._clock.check_deadline(heal_end_time)
        return is_healing or not self._repair.check_renewal_gate()

    def _has_unstored_recovery(self) -> bool:
        """Return whether an acknowledged vote of a released cell may be in no stored sum."""
        if not (self._epoch.ledger.released and self._epoch.is_server(self._index)):
            return False
        proposers = self._proposer.election.iterate_candidates()
        return (
            self._epoch.ledger.has_recovered_batch
            or self._inventory.may_have_logged_votes()
            or (
                self._detector.find_unsuspected(proposers) == self._index
                and self._proposer.lacks_inventory
            )
        )
