"""A failure detector that costs nothing while no one waits.

A component *watches* the peers that it is waiting for, by asking about them on every tick. Only
watched peers are pinged, and only after they have been silent, for longer as the wait goes on.
A suspicion changes who is asked, and never a result.

A component that has a standby for a peer *probes* it instead. A probed peer is *overdue* after a
few measured round trips, long before it is suspected. That moves work to the standby, and nothing
else: no cell closes without an overdue voter. See journal/decisions/hedges.md.

Answering pings is not enough to keep a role. A peer is *impaired* if it lags (lagging_peers.py), or
is suspected and owes the answer to a path check (path_checks.py). Its messages count as silence.
"""

import itertools
import math
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.lagging_peers import LaggingPeers
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.path_checks import PADDING, PathChecks
from tallynet.protocol.environment.retries import Retries
from tallynet.protocol.environment.round_trips import RoundTrips
from tallynet.protocol.environment.transfer_delays import TransferDelays
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.links import Ping, Pong

# Candidates that are pinged in parallel behind a silent one, so that timeouts do not add up.
LOOKAHEAD_COUNT = 3
# Failures arrive in bursts; one check handles all that arrive within this many seconds.
REACTION_DELAY_SECONDS = 0.02
# The budget for hedges: this many watched peers may be overdue, and one more for each so many.
# More new silence than that means an overload or a partition, which hedges would make worse.
MIN_HEDGE_COUNT = 3
WATCHES_PER_HEDGE = 8
# Probes slow down as a wait goes on: their interval is this share of its length.
PROBE_BACKOFF_SHARE = 0.25


@dataclass(slots=True)
class _Watch:
    start_time: float
    expiry: float
    ping_time: float
    suspicion_time: float = math.inf  # finite while a ping is unanswered
    ping_count: int = 0
    first_ping_time: float = math.inf  # of the unanswered ones
    resume_time: float = -math.inf  # a ping before it would wait behind this peer's own data


class Disconnection(NamedTuple):
    """The start of a suspicion of a peer that had been heard."""

    time: float
    is_timeout: bool  # otherwise its connection has failed
    has_exited: bool  # its host has closed the connection, or refused a new one


class FailureDetector:
    def __init__(
        self,
        environment: Environment,
        get_height: Callable[[], int],
        is_server: Callable[[int], bool],
        estimate_queue_seconds: Callable[[int], float] = lambda _: 0.0,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._get_height = get_height
        self._is_server = is_server
        self.suspected = NO_PEERS
        self.delays = TransferDelays(self._clock, self._index, estimate_queue_seconds)
        self._refusing = NO_PEERS
        self._watches: dict[int, _Watch] = {}
        self._overdue: set[int] = set()  # watched, and not suspected yet
        self._round_trips = RoundTrips(self._timing)
        self._ping_times: dict[int, float] = {}  # of the pings whose replies are samples
        self._heard_times: dict[int, float] = {}
        self._return_times: dict[int, float] = {}  # when a suspicion was last cleared
        self._failure_times: dict[int, float] = {}  # when a failure last confirmed a suspicion
        self._disconnections: dict[int, Disconnection] = {}
        self._lagging = LaggingPeers(environment, get_height())
        self._has_labels = True  # whether this peer has those of the last final round
        self._path_checks = PathChecks(environment, is_server)
        self._flapping: set[int] = set()  # their paths are checked once they are watched
        self._impaired_times: dict[int, float] = {}  # of the last message that counted as silence
        self._sessions: Counter[int] = Counter()
        self._reported = NO_PEERS  # suspected by others
        self._report_start_time = self._report_time = -math.inf  # of the first and the last report

    @property
    def hedge_timeout_seconds(self) -> float:
        """How long a reply can take without being a reason to turn to a standby."""
        return self._round_trips.hedge_timeout_seconds

    @property
    def refusing(self) -> PeerSet:
        """The suspected peers whose process has ended, which reset all of their connections."""
        return self._refusing & self.suspected

    def create_retries(self) -> Retries:
        return Retries(self._clock, self._timing, self.get_session)

    def get_session(self, peer: int) -> int:
        """Return a number that changes whenever messages to `peer` may have been lost."""
        return self._sessions.get(peer, 0)

    def was_heard(self, peer: int) -> bool:
        return peer in self._heard_times

    def get_heard_time(self, peer: int) -> float:
        return self._heard_times.get(peer, -math.inf)

    def was_heard_since(self, peer: int, time: float) -> bool:
        return self._heard_times.get(peer, -math.inf) >= time

    def list_heard_peers(self) -> list[int]:
        """Return the unsuspected peers that have been heard, the most recent one first."""
        peers = self._heard_times.keys() - set(self.suspected)
        return sorted(peers, key=lambda peer: (-self._heard_times[peer], peer))

    def is_impaired(self, peer: int) -> bool:
        """Return whether `peer` is running, although its messages count as silence."""
        time = self._impaired_times.get(peer, -math.inf)
        return self._clock.now < time + self._timing.max_retry_delay_seconds

    def has_returned_since(self, peer: int, time: float) -> bool:
        return self._return_times.get(peer, -math.inf) >= time

    def has_failed_since(self, peer: int, time: float) -> bool:
        return self._failure_times.get(peer, -math.inf) >= time

    def get_disconnection(self, peer: int) -> Disconnection | None:
        """Return how `peer` was last lost. Suspicions without a message between them count once."""
        return self._disconnections.get(peer)

    def find_unsuspected(self, candidates: Iterable[int]) -> int | None:
        """Like `select_peer`, but watch no peer."""
        return next((peer for peer in candidates if peer not in self.suspected), None)

    def watch_peer(self, peer: int, wait_start: float = math.inf) -> bool:
        """Watch `peer` for the next few ticks. Return whether it is believed to be reachable.

        `wait_start` is for a wait that began before the watch.
        """
        if peer == self._index:
            return True
        now = self._clock.now
        if self._reported and peer in self._reported:
            self._adopt_suspicion(peer)
        is_suspected = peer in self.suspected
        expiry = now + self._timing.ping_interval_seconds
        if (watch := self._watches.get(peer)) is not None:
            watch.expiry = expiry
        else:
            timing, start_time = self._timing, min(now, wait_start)
            ping_time = max(
                now + timing.ping_interval_seconds,
                self._heard_times.get(peer, -math.inf)
                + timing.compute_ping_interval(now - start_time),
            )
            watch = self._watches[peer] = _Watch(start_time, expiry, ping_time)
            self._clock.schedule_tick()
            if is_suspected:
                self._ping_watched_peer(peer, watch)
        if peer in self._flapping:
            self._flapping.remove(peer)
            loss = self._disconnections.get(peer)
            self._check_path(peer, loss is not None and not (loss.is_timeout or loss.has_exited))
        return not is_suspected

    def probe_peer(self, peer: int, wait_start: float) -> bool:
        """Watch `peer`, which is awaited since `wait_start`. Return False if it is overdue."""
        if not self.watch_peer(peer) or peer in self._overdue:
            return False
        if peer == self._index:
            return True
        watch, timeout = self._watches[peer], self.hedge_timeout_seconds
        if not watch.ping_count:
            interval = max(timeout / 2, PROBE_BACKOFF_SHARE * (self._clock.now - wait_start))
            interval += self.delays.get_overload_delay(peer)
            ping_time = max(self._heard_times.get(peer, -math.inf) + interval, watch.resume_time)
            if not self._clock.check_deadline(ping_time):
                return True
            self._ping_watched_peer(peer, watch)
        if not self._clock.check_deadline(
            watch.first_ping_time + timeout + self.delays.get_delay(peer)
        ):
            return True
        if len(self._overdue) >= MIN_HEDGE_COUNT + len(self._watches) // WATCHES_PER_HEDGE:
            return True
        self._overdue.add(peer)
        self._outbox.count_mark(Mark.PEER_OVERDUE)
        return False

    def select_peer(self, candidates: Iterable[int], wait_start: float | None = None) -> int | None:
        """Return the first reachable candidate, and watch it and those before it.

        With `wait_start`, probe them, and skip the overdue ones too.
        """
        iterator = iter(candidates)
        for skipped_count, peer in enumerate(iterator):
            if self.watch_peer(peer) if wait_start is None else self.probe_peer(peer, wait_start):
                if self._is_nearly_suspected(peer):
                    for backup in itertools.islice(iterator, LOOKAHEAD_COUNT + skipped_count):
                        self._ping_peer(backup, self._timing.ping_timeout_seconds)
                watch, delay = self._watches.get(peer), self._timing.takeover_delay_seconds
                if watch is not None and self._clock.now >= watch.start_time + delay:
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
        for peer in candidates:
            is_heard = self.was_heard_since(peer, start_time)
            if self.watch_peer(peer) if is_heard else self.probe_peer(peer, start_time):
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

    def ping_predecessors(self, candidates: Iterable[int]) -> None:
        """Use a short timeout for the candidates before this peer: another peer suspects them."""
        for peer in itertools.takewhile(lambda peer: peer != self._index, candidates):
            self._ping_peer(peer, self._timing.initial_hedge_timeout_seconds, is_reported=True)

    def ping_peers(self, peers: Iterable[int]) -> None:
        """Ping `peers` without waiting for their silence first."""
        for peer in peers:
            self._ping_peer(peer, self._timing.ping_timeout_seconds)

    def delay_ping(self, peer: int, seconds: float) -> None:
        """Expect the watched `peer` to be silent for that much longer."""
        if (watch := self._watches.get(peer)) is not None:
            watch.resume_time = self._clock.now + seconds
            watch.ping_time += seconds
            watch.suspicion_time += seconds

    def adopt_suspicions(self, peers: PeerSet) -> None:
        """Suspect each of `peers` once it is watched, unless it was heard recently.

        Reports cover different parts of the fleet, so those of the last moments add up.
        """
        now = self._clock.now
        if peers:
            if now > self._report_start_time + self._timing.demand_lease_seconds:
                self._reported, self._report_start_time = NO_PEERS, now
            self._reported, self._report_time = self._reported | peers, now

    def clear_suspicions(self, peers: PeerSet) -> None:
        self.suspected -= peers - self._path_checks.unanswered
        self._reported = NO_PEERS

    def handle_new_height(self) -> None:
        self._lagging.handle_new_height(self._get_height())

    def set_label_state(self, has_labels: bool) -> None:
        self._has_labels = has_labels

    def send_ping(self, peer: int, padding: bytes = b"") -> None:
        self.start_round_trip(peer)
        self.delays.record_ping()
        ping = Ping(self._get_height(), peer in self.suspected, padding=padding)
        self._outbox.send_message(peer, ping)

    def start_round_trip(self, peer: int) -> None:
        """Note a request that `peer` answers at once. The first one includes a handshake."""
        if peer in self._heard_times and peer not in self.suspected:
            self._ping_times.setdefault(peer, self._clock.now)

    def record_lag(self, seconds: float) -> None:
        self._round_trips.add_lag(seconds, self._clock.now)

    def end_round_trip(self, peer: int) -> None:
        if (time := self._ping_times.pop(peer, None)) is not None:
            self._round_trips.add_sample(self._clock.now - time)

    def handle_ping(self, sender: int, ping: Ping) -> None:
        # A peer that can send but not receive suspects everyone, and must not appear reachable.
        if not ping.is_suspected:
            self.record_message(sender)
        elif not self._has_labels and self._is_server(self._index) and not self._is_server(sender):
            # `sender` suspects this server until it has the labels. A pong makes `sender` a source.
            self.send_ping(sender)
        self.delays.record_ping()
        request_id = None if ping.payload is None else ping.payload.request_id
        height, padding = self._get_height(), ping.padding and PADDING
        own_state = not self._has_labels, round(self.delays.own_overload_seconds)
        self._outbox.send_message(sender, Pong(height, request_id, padding, *own_state))

    def handle_message(self, sender: int, message: Message) -> None:
        """Call it for each message, before the message's handler."""
        self._lagging.record_message(sender, message, self._has_labels)
        if type(message) is Pong and message.padding:
            self._path_checks.finish_check(sender)
        if type(message) is Pong and message.overload_seconds and self._is_server(sender):
            self.delays.add_overload(sender, message.overload_seconds)
        if type(message) is not Ping:
            self.record_message(sender)

    def record_message(self, sender: int) -> None:
        is_unchecked = sender in self._path_checks.unanswered and sender in self.suspected
        if is_unchecked and self._path_checks.repeat_check(sender):
            self.send_ping(sender, PADDING)
        if is_unchecked or sender in self._lagging:
            self._impaired_times[sender] = self._clock.now
            return
        self._impaired_times.pop(sender, None)
        now = self._heard_times[sender] = self._clock.now
        if (watch := self._watches.get(sender)) is not None:
            interval = self._timing.compute_ping_interval(now - watch.start_time)
            watch.ping_time = max(now, watch.resume_time) + interval
            watch.suspicion_time = watch.first_ping_time = math.inf
            watch.ping_count = 0
            self._overdue.discard(sender)
        if self.suspected and sender in self.suspected:
            self.suspected -= PeerSet.from_indices([sender])
            interval = self._timing.reminder_interval_seconds
            if now < self._return_times.get(sender, -math.inf) + interval:
                self._flapping.add(sender)
            self._return_times[sender] = now
            self._record_change(sender, Mark.SUSPICION_CLEARED)

    def handle_connection_failure(self, peer: int, is_refused: bool = False) -> None:
        if peer in self.suspected:  # the first failure may be the reset of a single connection
            self._failure_times[peer] = self._clock.now
            self._clock.schedule_check(self._clock.now + REACTION_DELAY_SECONDS)
        elif peer != self._index:
            self._suspect_peer(peer, Mark.PEER_SUSPECTED, is_timeout=False, has_exited=is_refused)
            self._watches.pop(peer, None)  # the next watch pings at once
        peers = PeerSet.from_indices([peer])
        self._refusing = self._refusing | peers if is_refused else self._refusing - peers

    def check_timeouts(self) -> None:
        now = self._clock.now
        for peer, watch in list(self._watches.items()):
            if now > watch.expiry:
                del self._watches[peer]
                self._overdue.discard(peer)
                continue
            is_late = now >= watch.suspicion_time and (
                now >= watch.suspicion_time + self.delays.get_suspicion_delay(peer)
            )
            if is_late and peer not in self.suspected:
                self._suspect_peer(peer, Mark.PEER_SUSPECTED)
            if now >= watch.ping_time + self.delays.get_overload_delay(peer):
                self._ping_watched_peer(peer, watch)
        if self._watches:
            self._clock.schedule_tick()

    def _check_path(self, peer: int, has_connection_failed: bool = False) -> None:
        if self._path_checks.start_check(peer, has_connection_failed):
            self._outbox.count_mark(Mark.PATH_CHECKED)
            self.send_ping(peer, PADDING)

    def _is_nearly_suspected(self, peer: int) -> bool:
        watch = self._watches.get(peer)
        margin = self._timing.ping_timeout_seconds - self._timing.initial_hedge_timeout_seconds
        return watch is not None and self._clock.now >= watch.suspicion_time - margin

    def _ping_peer(self, peer: int, timeout: float, is_reported: bool = False) -> None:
        """Ping `peer` now, unless it was heard recently, and suspect it after `timeout`."""
        now = self._clock.now
        if peer == self._index or not self.watch_peer(peer):
            return
        watch = self._watches[peer]
        recent_seconds = timeout / 4 if is_reported else self._timing.ping_interval_seconds
        recent_seconds += self.delays.get_overload_delay(peer)
        if not (watch.ping_count or self.was_heard_since(peer, now - recent_seconds)):
            self._ping_watched_peer(peer, watch)
        watch.suspicion_time = min(
            watch.suspicion_time, max(watch.first_ping_time, watch.resume_time) + timeout
        )
        self._clock.schedule_check(watch.suspicion_time + self.delays.get_suspicion_delay(peer))

    def _ping_watched_peer(self, peer: int, watch: _Watch) -> None:
        now, timeout = self._clock.now, self._timing.ping_timeout_seconds
        watch.ping_count += 1
        watch.first_ping_time = min(watch.first_ping_time, now)
        watch.ping_time = now + timeout * min(1, watch.ping_count / 4)
        watch.suspicion_time = min(watch.suspicion_time, now + timeout)
        self.send_ping(peer)

    def _adopt_suspicion(self, peer: int) -> None:
        # Reports about a peer that has returned stay in circulation for a while.
        lease = self._timing.demand_lease_seconds
        start_time = self._return_times.get(peer, -math.inf) + lease
        is_current = start_time <= self._clock.now < self._report_time + lease
        silence_seconds = self._timing.ping_interval_seconds + self.delays.get_suspicion_delay(peer)
        was_heard = self.was_heard_since(peer, self._report_time - silence_seconds)
        if is_current and not was_heard and peer not in self.suspected:
            self._suspect_peer(peer, Mark.SUSPICION_ADOPTED)

    def _suspect_peer(
        self, peer: int, mark: Mark, is_timeout: bool = True, has_exited: bool = False
    ) -> None:
        last = self._disconnections.get(peer)
        if self.was_heard(peer) and (last is None or self.was_heard_since(peer, last.time)):
            self._disconnections[peer] = Disconnection(self._clock.now, is_timeout, has_exited)
        self.suspected |= (peers := PeerSet.from_indices([peer]))
        self._refusing -= peers
        self._overdue.discard(peer)
        self._ping_times.pop(peer, None)
        self._record_change(peer, mark)

    def _record_change(self, peer: int, mark: Mark) -> None:
        self._sessions[peer] += 1
        self._outbox.count_mark(mark)
        self._clock.schedule_check(self._clock.now + REACTION_DELAY_SECONDS)
