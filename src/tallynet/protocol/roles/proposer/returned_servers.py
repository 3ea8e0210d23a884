"""The servers that answer polls again, and whose shares the layout needs for its margin."""

from collections import Counter
from functools import cached_property

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.placement.margins import find_required_servers


class ReturnedServers:
    def __init__(self, environment: Environment, history: History) -> None:
        self.peers = NO_PEERS
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._history = history
        self._epoch = history.epoch
        self._start_time = self._clock.now

    @property
    def is_renewal_due(self) -> bool:
        return any(self._clock.now >= self._start_time + self._compute_delay(p) for p in self.peers)

    def handle_poll_quorum(self, responders: PeerSet, is_complete: bool) -> None:
        returned = responders & find_required_servers(self._epoch.layout)
        self.peers = returned if is_complete else self.peers | returned

    def _compute_delay(self, server: int) -> float:
        """An abort may have excluded `server` for its partial links, and the next one may again.

        So the delay doubles with each return of that server in this round.
        """
        if self._epoch.attempt == 1:
            return 0
        return self._timing.renewal_backoff_seconds * 2.0 ** self._return_counts[server]

    @cached_property
    def _return_counts(self) -> Counter[int]:
        heights, counts = self._epoch.aborted_heights, Counter[int]()
        previous = self._history.get_decision(heights.start - 1).reachable
        for height in heights:
            reachable = self._history.get_decision(height).reachable
            counts.update(reachable - previous)
            previous = reachable
        return counts
