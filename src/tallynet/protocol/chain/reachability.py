"""Which peers the decisions have listed as reachable lately. Every peer derives the same set."""

from functools import reduce

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.records.decision import Decision


class RecentReachability:
    """Time passes by the proposers' clocks, and never backward. A wrong one shifts only repair."""

    def __init__(self, window_seconds: float) -> None:
        self.peers = NO_PEERS  # listed less than `window_seconds` before the last decision
        self._window_ms = 1000 * window_seconds
        self._unix_ms = 0  # of the last decision
        self._elapsed_ms = 0.0
        # The peers by the `_elapsed_ms` of the last decision that lists them, oldest first.
        self._groups: list[tuple[float, PeerSet]] = []

    def add_decision(self, decision: Decision) -> None:
        unix_ms, reachable = decision.proposed_unix_ms, decision.reachable
        is_timed = unix_ms and self._unix_ms  # release 0.1.0 recorded no time
        self._elapsed_ms += max(0, unix_ms - self._unix_ms) if is_timed else self._window_ms
        self._unix_ms = unix_ms
        self._groups = [
            (time, absent)
            for time, peers in self._groups
            if self._elapsed_ms - time < self._window_ms and (absent := peers - reachable)
        ]
        self._groups.append((self._elapsed_ms, reachable))
        self.peers = reduce(PeerSet.__or__, (peers for _, peers in self._groups))
