"""The rounds that lack full redundancy without the servers that are unreachable or absent.

No peer can tell whether the disk of a stopped server has been replaced. A server notices those
whose connections fail, and the root of the heartbeats notices all. Only the status depends on this.
"""

import math
from collections.abc import Callable

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.current_keepers import (
    find_essential_keepers,
    has_too_few_keepers,
    is_loss_raised_by_leaving_servers,
)
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.placement.redundancy import find_required_servers
from tallynet.protocol.roles.maintenance.unsummed_votes import UnsummedVotes

# In one check. After a mass dropout, every server would otherwise dial dozens during the round.
MAX_PINGED_COUNT = 2


class SilentServers:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        history: History,
        votes: UnsummedVotes,
        find_unreachable_peers: Callable[[], PeerSet],
    ) -> None:
        """`find_unreachable_peers` returns those that no heartbeat lists."""
        self._index = environment.identity.index
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._detector = detector
        self._history = history
        self._votes = votes
        self._find_unreachable_peers = find_unreachable_peers
        self._request = PendingRequest(detector)
        self._check_time = self._ping_time = -math.inf
        self._demand_time = -math.inf  # of the last status request, or change of the silent servers
        self._read_time = -math.inf  # of the last status request
        self._unlisted = NO_PEERS  # by the heartbeats, as of the last check
        self._pinged = NO_PEERS  # the suspected servers whose answers the last check awaited
        # The silent servers, and the result of `_find_dependent_round` for them.
        self._cache: tuple[PeerSet, tuple[int | None, PeerSet]] | None = None
        self._exposed_rounds: list[int] | None = None  # of `_list_exposed_rounds`, at this height

    @property
    def peers(self) -> PeerSet:
        servers = self._history.epoch.layout.placement.servers
        return (self._detector.suspected | self._unlisted) & servers

    def find_missing_round(self) -> int | None:
        """Only a server reports one: no other peer pings the servers that it suspects."""
        self._demand_time = self._read_time = self._clock.now
        if not self._history.epoch.is_server(self._index):
            return None
        self._unlisted = self._select_unheard(self._unlisted)  # some have answered since the check
        if self._exposed_rounds is None:
            self._exposed_rounds = self._list_exposed_rounds()
        rounds = (self._get_dependent_round()[0], *self._exposed_rounds)
        return min(filter(None, rounds), default=None)

    def handle_decisions(self) -> None:
        self._cache = self._exposed_rounds = None

    def check_timeouts(self, is_voting: bool) -> None:
        """Ping the servers on which a round depends: in an idle network, no other message ends a
        suspicion, and a server may send its heartbeats to another root. The pings pause while
        nothing changes and no client reads the status. They are rare while the round `is_voting`.
        Otherwise the next servers follow each answer at once.
        """
        now, timing = self._clock.now, self._timing
        start_time = now - timing.failover_timeout_seconds
        has_answer = self._read_time >= start_time and self._pinged - self._detector.suspected
        if now < self._check_time and (is_voting or not has_answer):
            return
        self._check_time, self._pinged = now + timing.retry_delay_seconds, NO_PEERS
        servers = self._find_unreachable_peers() & self._history.epoch.layout.placement.servers
        self._unlisted = self._select_unheard(servers)
        if is_voting and now < self._ping_time + timing.max_retry_delay_seconds:
            return
        _, peers = self._get_dependent_round()
        if self._demand_time < start_time:
            return
        self._ping_time = now
        pinged = sorted(peers, key=self._detector.get_ping_time)[:MAX_PINGED_COUNT]
        self._pinged = PeerSet.from_indices(pinged) & self._detector.suspected
        for peer in pinged:
            self._clock.schedule_check(self._check_time)
            if self._request.is_due(peer, peer):
                self._detector.send_ping(peer)

    def _select_unheard(self, servers: PeerSet) -> PeerSet:
        start_time = self._clock.now - self._timing.failover_timeout_seconds
        return PeerSet.from_indices(
            peer
            for peer in servers
            if peer != self._index and not self._detector.was_heard_since(peer, start_time)
        )

    def _list_exposed_rounds(self) -> list[int]:
        """Return the rounds whose keepers or holders need absent or leaving servers."""
        history = self._history
        is_raised = is_loss_raised_by_leaving_servers(history)
        rounds = list(history.recorded_sums) if is_raised or has_too_few_keepers(history) else []
        if is_raised or find_required_servers(history.epoch.layout):
            rounds += [*self._votes.list_rounds_before(history.height), history.epoch.round_number]
        return rounds

    def _get_dependent_round(self) -> tuple[int | None, PeerSet]:
        silent = self.peers
        if self._cache is None or self._cache[0] != silent:
            self._cache = (silent, self._find_dependent_round(silent))
            self._demand_time = self._clock.now
        return self._cache[1]

    def _find_dependent_round(self, silent: PeerSet) -> tuple[int | None, PeerSet]:
        """Return the first such round, and the servers of `silent` on which it depends."""
        history = self._history
        if not silent:
            return None, NO_PEERS
        candidates = [self._votes.find_essential_holders(silent)]
        if history.recorded_sums and (keepers := find_essential_keepers(history, silent)):
            candidates.insert(0, (min(history.recorded_sums), keepers))
        return min(filter(None, candidates), key=lambda item: item[0], default=(None, NO_PEERS))
