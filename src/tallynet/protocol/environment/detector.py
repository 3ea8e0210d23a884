"""A failure detector that costs nothing while no one waits.

A component *watches* the peers that it is waiting for, by asking about them on every tick. Only
watched peers are pinged, and only after they have been silent. A suspicion changes who is asked,
and never a result.
"""

import itertools
import math
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.retries import Retries
from tallynet.protocol.messages.links import Ping, Pong

# Candidates that are pinged in parallel behind a silent one, so that timeouts do not add up.
LOOKAHEAD_COUNT = 3
# Failures arrive in bursts; one check handles all that arrive within this many seconds.
REACTION_DELAY_SECONDS = 0.02


@dataclass(slots=True)
class _Watch:
    expiry: float
    ping_time: float
    suspicion_time: float = math.inf  # finite while a ping is unanswered
    ping_count: int = 0


class FailureDetector:
    def __init__(self, environment: Environment, get_height: Callable[[], int]) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._get_height = get_height
        self.suspected = NO_PEERS
        self._watches: dict[int, _Watch] = {}
        self._heard_times: dict[int, float] = {}
        self._return_times: dict[int, float] = {}  # when a suspicion was last cleared
        self._failure_times: dict[int, float] = {}  # when a failure last confirmed a suspicion
        self._sessions: Counter[int] = Counter()
        self._reported = NO_PEERS  # suspected by others
        self._report_start_time = self._report_time = -math.inf  # of the first and the last report

    def create_retries(self) -> Retries:
        return Retries(self._clock, self._timing, self.get_session)

    def get_session(self, peer: int) -> int:
        """Return a number that changes whenever messages to `peer` may have been lost."""
        return self._sessions.get(peer, 0)

    def was_heard(self, peer: int) -> bool:
        return peer in self._heard_times

    def was_heard_since(self, peer: int, time: float) -> bool:
        return self._heard_times.get(peer, -math.inf) >= time

    def has_failed_since(self, peer: int, time: float) -> bool:
        return self._failure_times.get(peer, -math.inf) >= time

    def watch_peer(self, peer: int) -> bool:
        """Watch `peer` for the next few ticks. Return whether it is believed to be reachable."""
        if peer == self._index:
            return True
        now = self._clock.now
        if self._reported and peer in self._reported:
            self._adopt_suspicion(peer)
        is_suspected = peer in self.suspected
        expiry = now + self._timing.watch_lease_seconds
        if (watch := self._watches.get(peer)) is not None:
            watch.expiry = expiry
        else:
            watch = self._watches[peer] = _Watch(expiry, now + self._timing.ping_interval_seconds)
            self._clock.schedule_tick()
            if is_suspected:
                self._ping_watched_peer(peer, watch)
        return not is_suspected

    def select_peer(self, candidates: Iterable[int]) -> int | None:
        """Return the first reachable candidate, and watch it and those before it."""
        iterator = iter(candidates)
        for skipped_count, peer in enumerate(iterator):
            if self.watch_peer(peer):
                if self._is_overdue(peer):
                    for backup in itertools.islice(iterator, LOOKAHEAD_COUNT + skipped_count):
                        self._ping_peer(backup, self._timing.ping_timeout_seconds)
                return peer
        return None

    def select_substitute(self, candidates: Iterable[int], current: int | None) -> int | None:
        """Like `select_peer`, but leave `current` only for the first candidate or if it fails.

        Peers return one by one after a partition, and each new substitute starts its work afresh.
        """
        iterator = iter(candidates)
        preferred = [*itertools.islice(iterator, 1), *([] if current is None else [current])]
        return self.select_peer(itertools.chain(preferred, iterator))

    def ping_predecessors(self, candidates: Iterable[int]) -> None:
        """Use a short timeout for the candidates before this peer: another peer suspects them."""
        for peer in itertools.takewhile(lambda peer: peer != self._index, candidates):
            self._ping_peer(peer, self._timing.predecessor_timeout_seconds)

    def ping_peers(self, peers: Iterable[int]) -> None:
        """Ping `peers` without waiting for their silence first."""
        for peer in peers:
            self._ping_peer(peer, self._timing.ping_timeout_seconds)

    def delay_ping(self, peer: int, seconds: float) -> None:
        """Expect the watched `peer` to be silent for that much longer."""
        if (watch := self._watches.get(peer)) is not None:
            watch.ping_time += seconds
            watch.suspicion_time += seconds

    def adopt_suspicions(self, peers: PeerSet) -> None:
        """Suspect each of `peers` once it is watched, unless it was heard recently.

        Reports cover different parts of the fleet, so those of the last moments add up.
        """
        now = self._clock.now
        if peers:
            if now > self._report_start_time + self._timing.shared_suspicion_lifetime_seconds:
                self._reported, self._report_start_time = NO_PEERS, now
            self._reported, self._report_time = self._reported | peers, now

    def clear_suspicions(self, peers: PeerSet) -> None:
        self.suspected -= peers
        self._reported = NO_PEERS

    def send_ping(self, peer: int) -> None:
        self._outbox.send_message(peer, Ping(self._get_height(), peer in self.suspected))

    def handle_ping(self, sender: int, ping: Ping) -> None:
        # A peer that can send but not receive suspects everyone, and must not appear reachable.
        if not ping.is_suspected:
            self.record_message(sender)
        self._outbox.send_message(sender, Pong(self._get_height()))

    def record_message(self, sender: int) -> None:
        now = self._heard_times[sender] = self._clock.now
        if (watch := self._watches.get(sender)) is not None:
            watch.ping_time = now + self._timing.ping_interval_seconds
            watch.suspicion_time, watch.ping_count = math.inf, 0
        if self.suspected and sender in self.suspected:
            self.suspected -= PeerSet.from_indices([sender])
            self._return_times[sender] = now
            self._record_change(sender, Mark.SUSPICION_CLEARED)

    def handle_connection_failure(self, peer: int) -> None:
        if peer in self.suspected:  # the first failure may be the reset of a single connection
            self._failure_times[peer] = self._clock.now
        elif peer != self._index:
            self._suspect_peer(peer, Mark.PEER_SUSPECTED)
            self._watches.pop(peer, None)  # the next watch pings at once

    def check_timeouts(self) -> None:
        now = self._clock.now
        for peer, watch in list(self._watches.items()):
            if now > watch.expiry:
                del self._watches[peer]
                continue
            if now >= watch.suspicion_time and peer not in self.suspected:
                self._suspect_peer(peer, Mark.PEER_SUSPECTED)
            if now >= watch.ping_time:
                self._ping_watched_peer(peer, watch)
        if self._watches:
            self._clock.schedule_tick()

    def _is_overdue(self, peer: int) -> bool:
        watch = self._watches.get(peer)
        overdue_margin = self._timing.lookahead_margin_seconds
        return watch is not None and self._clock.now >= watch.suspicion_time - overdue_margin

    def _ping_peer(self, peer: int, timeout: float) -> None:
        """Ping `peer` now, unless it was heard recently, and suspect it after `timeout`."""
        now = self._clock.now
        if peer == self._index or not self.watch_peer(peer):
            return
        if not self.was_heard_since(peer, now - self._timing.ping_interval_seconds):
            watch = self._watches[peer]
            if watch.ping_count == 0:
                self._ping_watched_peer(peer, watch)
            watch.suspicion_time = min(watch.suspicion_time, now + timeout)

    def _ping_watched_peer(self, peer: int, watch: _Watch) -> None:
        now, timeout = self._clock.now, self._timing.ping_timeout_seconds
        watch.ping_count += 1
        watch.ping_time = now + timeout * min(1, watch.ping_count / 4)
        watch.suspicion_time = min(watch.suspicion_time, now + timeout)
        self.send_ping(peer)

    def _adopt_suspicion(self, peer: int) -> None:
        # Reports about a peer that has returned stay in circulation for a while.
        lease = self._timing.shared_suspicion_lifetime_seconds
        start_time = self._return_times.get(peer, -math.inf) + lease
        is_current = start_time <= self._clock.now < self._report_time + lease
        was_heard = self.was_heard_since(
            peer, self._report_time - self._timing.ping_interval_seconds
        )
        if is_current and not was_heard and peer not in self.suspected:
            self._suspect_peer(peer, Mark.SUSPICION_ADOPTED)

    def _suspect_peer(self, peer: int, mark: Mark) -> None:
        self.suspected |= PeerSet.from_indices([peer])
        self._record_change(peer, mark)

    def _record_change(self, peer: int, mark: Mark) -> None:
        self._sessions[peer] += 1
        self._outbox.count_mark(mark)
        self._clock.schedule_check(self._clock.now + REACTION_DELAY_SECONDS)
