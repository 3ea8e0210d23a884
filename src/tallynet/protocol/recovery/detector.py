"""A failure detector that costs nothing while no one waits.

A component *watches* the peers that it is waiting for, by asking about them on every tick. Only
watched peers are pinged, and only after they have been silent. A suspicion changes who is asked,
and never a result.
"""

import itertools
import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from typing import TYPE_CHECKING

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.marks import Mark
from tallynet.protocol.messages import Ping, Pong

if TYPE_CHECKING:
    from tallynet.protocol.context import Context

# A watch that is not renewed for this many ticks ends. That also restarts all timeouts after this
# process was paused, when the silence of others means nothing.
WATCH_LEASE_TICKS = 4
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
    def __init__(self, context: "Context") -> None:
        self.suspected = NO_PEERS
        self._context = context
        self._timing = context.timing
        self._watches: dict[int, _Watch] = {}
        self._heard_times: dict[int, float] = {}
        self._return_times: dict[int, float] = {}  # when a suspicion was last cleared
        self._failure_times: dict[int, float] = {}  # when a failure last confirmed a suspicion
        self._sessions: Counter[int] = Counter()
        self._reported = NO_PEERS  # suspected by others
        self._report_start_time = self._report_time = -math.inf  # of the first and the last report

    def get_session(self, peer: int) -> int:
        """Return a number that changes whenever messages to `peer` may have been lost."""
        return self._sessions.get(peer, 0)

    def was_heard_since(self, peer: int, time: float) -> bool:
        return self._heard_times.get(peer, -math.inf) >= time

    def has_failed_since(self, peer: int, time: float) -> bool:
        return self._failure_times.get(peer, -math.inf) >= time

    def watch_peer(self, peer: int) -> bool:
        """Watch `peer` for the next few ticks. Return whether it is believed to be reachable."""
        context = self._context
        if peer == context.index:
            return True
        now = context.now
        if self._reported and peer in self._reported:
            self._adopt_suspicion(peer)
        is_suspected = peer in self.suspected
        expiry = now + WATCH_LEASE_TICKS * self._timing.tick_interval_seconds
        if (watch := self._watches.get(peer)) is not None:
            watch.expiry = expiry
        else:
            watch = self._watches[peer] = _Watch(expiry, now + self._timing.ping_interval_seconds)
            context.schedule_tick()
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
        for peer in itertools.takewhile(lambda peer: peer != self._context.index, candidates):
            self._ping_peer(peer, self._timing.ping_timeout_seconds / 4)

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
        now = self._context.now
        if peers:
            if now > self._report_start_time + self._timing.demand_lease_seconds:
                self._reported, self._report_start_time = NO_PEERS, now
            self._reported, self._report_time = self._reported | peers, now

    def clear_suspicions(self, peers: PeerSet) -> None:
        self.suspected -= peers
        self._reported = NO_PEERS

    def send_ping(self, peer: int) -> None:
        self._context.send_message(peer, Ping(self._context.height, peer in self.suspected))

    def handle_ping(self, sender: int, ping: Ping) -> None:
        # A peer that can send but not receive suspects everyone, and must not appear reachable.
        if not ping.is_suspected:
            self.record_message(sender)
        self._context.send_message(sender, Pong(self._context.height))

    def record_message(self, sender: int) -> None:
        now = self._heard_times[sender] = self._context.now
        if (watch := self._watches.get(sender)) is not None:
            watch.ping_time = now + self._timing.ping_interval_seconds
            watch.suspicion_time, watch.ping_count = math.inf, 0
        if self.suspected and sender in self.suspected:
            self.suspected -= PeerSet.from_indices([sender])
            self._return_times[sender] = now
            self._record_change(sender, Mark.SUSPICION_CLEARED)

    def handle_connection_failure(self, peer: int) -> None:
        if peer in self.suspected:  # the first failure may be the reset of a single connection
            self._failure_times[peer] = self._context.now
        elif peer != self._context.index:
            self._suspect_peer(peer, Mark.PEER_SUSPECTED)
            self._watches.pop(peer, None)  # the next watch pings at once

    def check_timeouts(self) -> None:
        now = self._context.now
        for peer, watch in list(self._watches.items()):
            if now > watch.expiry:
                del self._watches[peer]
                continue
            if now >= watch.suspicion_time and peer not in self.suspected:
                self._suspect_peer(peer, Mark.PEER_SUSPECTED)
            if now >= watch.ping_time:
                self._ping_watched_peer(peer, watch)
        if self._watches:
            self._context.schedule_tick()

    def _is_overdue(self, peer: int) -> bool:
        watch = self._watches.get(peer)
        overdue_margin = 0.75 * self._timing.ping_timeout_seconds
        return watch is not None and self._context.now >= watch.suspicion_time - overdue_margin

    def _ping_peer(self, peer: int, timeout: float) -> None:
        """Ping `peer` now, unless it was heard recently, and suspect it after `timeout`."""
        now = self._context.now
        if peer == self._context.index or not self.watch_peer(peer):
            return
        if not self.was_heard_since(peer, now - self._timing.ping_interval_seconds):
            watch = self._watches[peer]
            if watch.ping_count == 0:
                self._ping_watched_peer(peer, watch)
            watch.suspicion_time = min(watch.suspicion_time, now + timeout)

    def _ping_watched_peer(self, peer: int, watch: _Watch) -> None:
        now, timeout = self._context.now, self._timing.ping_timeout_seconds
        watch.ping_count += 1
        watch.ping_time = now + timeout * min(1, watch.ping_count / 4)
        watch.suspicion_time = min(watch.suspicion_time, now + timeout)
        self.send_ping(peer)

    def _adopt_suspicion(self, peer: int) -> None:
        # Reports about a peer that has returned stay in circulation for a while.
        lease = self._timing.demand_lease_seconds
        start_time = self._return_times.get(peer, -math.inf) + lease
        is_current = start_time <= self._context.now < self._report_time + lease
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
        self._context.count_mark(mark)
        self._context.schedule_check(self._context.now + REACTION_DELAY_SECONDS)
