"""The failure detector that the roles use: it chooses among candidates by their health.

Each role belongs to the first reachable peer of an ordered list. The candidates behind a late one
are pinged in parallel, so that their timeouts do not add up.
"""

import itertools
from collections.abc import Iterable, Iterator

from tallynet.protocol.environment.peer_monitor import MIN_STALL_SECONDS, PeerMonitor

# So many candidates are pinged behind a late one, and one more for each that has been skipped.
LOOKAHEAD_COUNT = 3
# If the fleet has no quorum, every proposer is blocked, and each one that is asked polls all peers.
MAX_BACKUP_PROPOSER_COUNT = 2
# Three resets within this many job timeouts are a crash loop. A slower one lets most jobs finish.
CRASH_LOOP_TIMEOUT_COUNT = 2


class FailureDetector(PeerMonitor):
    def find_unsuspected(self, candidates: Iterable[int]) -> int | None:
        """Like `select_peer`, but watch no peer."""
        return next((peer for peer in candidates if peer not in self.suspected), None)

    def select_peer(self, candidates: Iterable[int], wait_start: float | None = None) -> int | None:
        """Return the first reachable candidate, and watch it and those before it.

        With `wait_start`, probe them, and skip the overdue ones too.
        """
        iterator = iter(candidates)
        for skipped_count, peer in enumerate(iterator):
            is_watched = peer in self._watches
            if self.watch_peer(peer) if wait_start is None else self.probe_peer(peer, wait_start):
                if peer == self._index:
                    return peer
                if skipped_count and not is_watched:  # a failure is rarely the only one
                    self.ping_peers([peer])
                self._look_ahead(peer, iterator, skipped_count)
                delay = self._timing.takeover_delay_seconds
                if self._clock.now >= self._watches[peer].start_time + delay:
                    self._check_path(peer)
                return peer
        return None

    def select_backup(
        self, candidates: Iterable[int], wait_start: float, period_seconds: float
    ) -> int | None:
        """Return a second recipient for a request that is unanswered since `wait_start`.

        The first reachable candidate may itself reach no quorum. The backup is the n-th reachable
        server after it, where n is 1, 2, 1, 3, 1, 2, 1, 4... in successive periods. So each is
        asked eventually, and few are at once. This peer follows the servers.
        """
        period = int((self._clock.now - wait_start) / period_seconds)
        if not period:
            return None
        servers = (p for p in candidates if p not in self.suspected and self._is_server(p))
        peers = itertools.chain(servers, [self._index])
        return self.select_peer(itertools.islice(peers, (period & -period).bit_length(), None))

    def select_responder(self, candidates: Iterable[int], start_time: float) -> int | None:
        """Like `select_peer`, but probe each candidate only until it answers after `start_time`."""
        iterator = iter(candidates)
        for skipped_count, peer in enumerate(iterator):
            if self.was_heard_since(peer, start_time) or peer == self._index:
                if self.watch_peer(peer):
                    return peer
            elif self.probe_peer(peer, start_time):
                self._look_ahead(peer, iterator, skipped_count)
                return peer
        return None

    def select_substitute(
        self, candidates: Iterable[int], current: int | None, wait_start: float | None = None
    ) -> int | None:
        """Like `select_peer`, but leave `current` only for the first candidate or if it fails.

        Peers return one by one after a partition, and each new substitute starts its work afresh.
        """
        iterator = iter(candidates)
        preferred = [*itertools.islice(iterator, 1), *([] if current is None else [current])]
        return self.select_peer(itertools.chain(preferred, iterator), wait_start)

    def defer_crashing_peers(self, candidates: Iterable[int]) -> Iterator[int]:
        """Yield those last whose connections keep failing: each restart discards their work."""
        start_time = self._clock.now - CRASH_LOOP_TIMEOUT_COUNT * self._timing.job_timeout_seconds
        crashing_peers = []
        for peer in candidates:
            if self._table.get_record(peer).reset_times[0] > start_time:
                crashing_peers.append(peer)
            else:
                yield peer
        yield from crashing_peers

    def record_blocked_proposer(self, peer: int) -> None:
        self._table.ensure_record(peer).refusal_time = self._clock.now

    def is_blocked(self, peer: int) -> bool:
        """Return whether the proposer `peer` finds no quorum. It repeats that while it is true."""
        expiry = self._table.get_record(peer).refusal_time + self._timing.max_request_gap_seconds
        return self._clock.now < expiry

    def ping_predecessors(self, candidates: Iterable[int]) -> None:
        """Use a short timeout for the candidates before this peer: another peer suspects them."""
        for peer in itertools.takewhile(lambda peer: peer != self._index, candidates):
            self._ping_peer(peer, self._timing.initial_hedge_timeout_seconds, is_reported=True)

    def _look_ahead(self, peer: int, later_candidates: Iterable[int], skipped_count: int) -> None:
        """Ping the candidates behind a late one, so that their timeouts overlap with its own.

        Each silent candidate makes a further one likelier, so more are pinged, and earlier.
        """
        watch, delay = self._watches[peer], self._timing.initial_hedge_timeout_seconds
        time = max(watch.first_ping_time, watch.resume_time)
        if self.has_outage:
            is_late = self._clock.check_deadline(time + MIN_STALL_SECONDS / 2)
        elif skipped_count and not self.was_heard_since(peer, watch.start_time):
            is_late = self._clock.check_deadline(time + min(delay, self.hedge_timeout_seconds) / 2)
        else:
            is_late = self._clock.now >= time + delay
        if is_late:
            self.ping_peers(itertools.islice(later_candidates, LOOKAHEAD_COUNT + skipped_count))
