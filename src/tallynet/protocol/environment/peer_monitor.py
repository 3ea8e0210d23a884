"""Keeps the health records up to date, at no cost while no one waits.

A component *watches* the peers that it is waiting for, by asking about them on every tick. Only
watched peers are pinged, and only after they have been silent, for longer as the wait goes on.
The monitor turns messages, failed connections and timeouts into the events of health.py.

A component that has a standby for a peer *probes* it instead. A probed peer is *overdue* after a
few measured round trips, long before it is suspected. That moves work to the standby, and nothing
else: no cell closes without an overdue voter. See journal/decisions/hedges.md.

Answering pings is not enough to keep a role. A peer is *impaired* if it lags (lagging_peers.py), or
is suspected and owes the answer to a path check (path_checks.py). Its messages count as silence.
"""

import math
import statistics
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.health import (
    MISSING,
    OVERDUE,
    RESPONSIVE,
    Disconnection,
    HealthEvent,
    HealthTable,
    PeerHealth,
)
from tallynet.protocol.environment.lagging_peers import LaggingPeers
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.outage import MIN_SILENT_COUNT, Outage
from tallynet.protocol.environment.path_checks import PADDING, repeat_path_check, start_path_check
from tallynet.protocol.environment.round_trips import RoundTrips
from tallynet.protocol.environment.suspect_pings import SuspectPings
from tallynet.protocol.environment.transfer_delays import DELAY_MULTIPLE, TransferDelays
from tallynet.protocol.environment.uplink_probe import PROBE_REQUEST_ID, UplinkProbe
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.links import Ping, Pong

# Failures arrive in bursts; one check handles all that arrive within this many seconds.
REACTION_DELAY_SECONDS = 0.02
# The budget for hedges: this many watched peers may be overdue, and one more for each so many.
# More new silence than that means an overload or a partition, which hedges would make worse.
MIN_HEDGE_COUNT = 3
WATCHES_PER_HEDGE = 8
# Probes slow down as a wait goes on: their interval is this share of its length.
PROBE_BACKOFF_FRACTION = 0.25
# TCP's first timeout follows a tail loss probe, so it expires after two round trips and 0.4 s.
MIN_STALL_SECONDS = 0.5
STALL_CHECK_SECONDS = 0.125  # the interval at which an awaited connection is examined from then on
_LINK_TYPES = (Ping, Pong)


@dataclass(slots=True)
class _Watch:
    start_time: float
    expiry: float
    ping_time: float
    suspicion_time: float = math.inf  # finite while a ping is unanswered
    ping_count: int = 0
    first_ping_time: float = math.inf  # of the unanswered ones
    request_time: float = math.inf  # the same, or that of an earlier request; see `expect_reply`
    is_optional: bool = False  # see `watch_peer`
    resume_time: float = -math.inf  # a ping before it would wait behind this peer's own data


class PeerMonitor:
    def __init__(
        self,
        environment: Environment,
        get_height: Callable[[], int],
        is_server: Callable[[int], bool],
        estimate_queue_seconds: Callable[[int], float] = lambda _: 0.0,
        is_stalled: Callable[[int], bool] = lambda _: False,
    ) -> None:
        self.is_stalled = is_stalled  # whether the peer's host acknowledges nothing
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._get_height = get_height
        self._is_server = is_server
        self.environment = environment
        self._table = table = HealthTable()
        self.suspected = NO_PEERS  # the table's; every role reads it on each check
        self.delays = TransferDelays(
            self._clock, self._timing, table, self._index, estimate_queue_seconds
        )
        self.uplink = UplinkProbe(environment, self.delays, get_height)
        self._watches: dict[int, _Watch] = {}
        self._round_trips = RoundTrips(self._timing)
        self._suspect_pings = SuspectPings(self._clock, self._timing, table)
        self._outage = Outage(self._clock, self._timing)
        self._estimate_queue_seconds = estimate_queue_seconds
        self._upload_end_time = -math.inf  # until then, each ping waits behind this peer's data
        self._answered_time = -math.inf  # when the latest request that has an answer was sent
        self._message_time = -math.inf  # of the last one from any peer
        self.isolation_end_time = -math.inf  # the same, after a gap that causes a suspicion
        self._lagging = LaggingPeers(environment, get_height())
        self._has_labels = True  # whether this peer has those of the last final round
        self._reported = NO_PEERS  # suspected by others
        self._report_start_time = self._report_time = -math.inf  # of the first and the last report

    @property
    def hedge_timeout_seconds(self) -> float:
        """How long a reply can take without being a reason to turn to a standby."""
        return self._round_trips.hedge_timeout_seconds

    @property
    def overdue(self) -> PeerSet:
        """The probed peers that are late, and not suspected yet."""
        return self._table.overdue

    @property
    def has_outage(self) -> bool:
        """Whether many servers have just fallen silent, so that any other peer may have too."""
        return self._outage.is_active

    @property
    def outage_time(self) -> float:
        """When this peer learned of the present outage."""
        return self._outage.start_time

    @property
    def heal_time(self) -> float:
        """When many suspected servers have last returned."""
        return self._outage.heal_time

    @property
    def _has_outage_reports(self) -> bool:
        """Whether all reports have arrived during the present outage."""
        return self._outage.is_active and self._report_start_time >= self._outage.start_time

    @property
    def missing(self) -> PeerSet:
        """The suspected peers for which only the short timeout of an outage has passed."""
        return self._table.missing

    @property
    def refusing(self) -> PeerSet:
        """The suspected peers whose process has ended, which reset all of their connections."""
        return self._table.exited

    def get_session(self, peer: int) -> int:
        """Return a number that changes whenever messages to `peer` may have been lost."""
        return self._table.get_record(peer).session

    def was_heard(self, peer: int) -> bool:
        return self._table.get_record(peer).heard_time > -math.inf

    def get_ping_time(self, peer: int) -> float:
        return self._table.get_record(peer).ping_time

    def get_heard_time(self, peer: int) -> float:
        return self._table.get_record(peer).heard_time

    def was_heard_since(self, peer: int, time: float) -> bool:
        return self._table.get_record(peer).heard_time >= time

    def list_heard_peers(self) -> list[int]:
        return self._table.list_heard_peers()

    def is_impaired(self, peer: int) -> bool:
        """Return whether `peer` is running, although its messages count as silence."""
        time = self._table.get_record(peer).ignored_time
        return self._clock.now < time + self._timing.max_retry_delay_seconds

    def has_returned_since(self, peer: int, time: float) -> bool:
        return self._table.get_record(peer).return_time >= time

    def has_failed_since(self, peer: int, time: float) -> bool:
        return self._table.get_record(peer).failure_time >= time

    def get_disconnection(self, peer: int) -> Disconnection | None:
        """Return how `peer` was last lost. Suspicions without a message between them count once."""
        return self._table.get_record(peer).disconnection

    def get_first_suspicion_time(self, peer: int) -> float:
        return self._table.get_record(peer).first_suspicion_time

    def watch_peer(
        self, peer: int, wait_start: float = math.inf, is_optional: bool = False
    ) -> bool:
        """Watch `peer` for the next few ticks. Return whether it is believed to be reachable.

        `wait_start` is for a wait that began before the watch. A peer is pinged at once if it is
        suspected, or during an outage, unless it `is_optional`: many others can replace it.
        """
        if peer == self._index:
            return True
        now = self._clock.now
        if peer in self._reported and peer not in self.suspected:
            self._adopt_suspicion(peer)
        health = self._table.get_record(peer)
        is_suspected = peer in self.suspected
        expiry = now + self._timing.ping_interval_seconds
        if (watch := self._watches.get(peer)) is not None:
            watch.expiry = expiry
            watch.is_optional &= is_optional
        else:
            start_time = min(now, wait_start)
            interval = self._timing.compute_ping_interval(now - start_time)
            ping_time = max(expiry, health.heard_time + interval)
            watch = self._watches[peer] = _Watch(start_time, expiry, ping_time)
            watch.is_optional = is_optional
            self._clock.schedule_tick()
            if is_suspected and is_optional:
                watch.ping_time = now
            elif is_suspected:
                self._ping_watched_peer(peer, watch)
            elif self._outage.concerns_peer(peer):
                self._check_survival(peer, watch)
        if health.is_flapping:
            health.is_flapping, loss = False, health.disconnection
            self._check_path(peer, loss is not None and not (loss.is_timeout or loss.has_exited))
        return not is_suspected

    def probe_peer(self, peer: int, wait_start: float) -> bool:
        """Watch `peer`, which is awaited since `wait_start`. Return False if it is overdue."""
        if peer == self._index:
            return True
        if not self.watch_peer(peer) or (health := self._table.get_record(peer)).state is OVERDUE:
            return False
        watch, timeout = self._watches[peer], self.hedge_timeout_seconds
        if not watch.ping_count:
            interval = max(timeout / 2, PROBE_BACKOFF_FRACTION * (self._clock.now - wait_start))
            interval += self.delays.get_overload_delay(peer)
            if not self._clock.check_deadline(max(health.heard_time + interval, watch.resume_time)):
                return True
            self._ping_watched_peer(peer, watch)
        if not self._clock.check_deadline(
            watch.first_ping_time + timeout + self.delays.get_delay(peer)
        ):
            return True
        if len(self.overdue) >= MIN_HEDGE_COUNT + len(self._watches) // WATCHES_PER_HEDGE:
            return True
        self._table.apply_event(peer, HealthEvent.HEDGE_TIMEOUT, self._clock.now)
        self._outbox.count_mark(Mark.PEER_OVERDUE)
        return False

    def probe_peers(self, peers: Iterable[int], wait_start: float) -> PeerSet:
        """Probe all of `peers` in parallel. Return the overdue and the suspected ones."""
        return PeerSet.from_indices(p for p in peers if not self.probe_peer(p, wait_start))

    def ping_peers(self, peers: Iterable[int]) -> None:
        """Ping `peers` without waiting for their silence first."""
        for peer in peers:
            self._ping_peer(peer, self._timing.ping_timeout_seconds)

    def survey_peers(self, peers: Iterable[int]) -> None:
        """Ping `peers`, even those that have just been heard. That can show an outage."""
        for peer in peers:
            if peer != self._index and self.watch_peer(peer) and not self._watches[peer].ping_count:
                self._ping_watched_peer(peer, self._watches[peer])

    def record_stall(self, peer: int) -> None:
        """The connection to `peer` is stalled, although this peer's own link works."""
        self._apply_event(peer, HealthEvent.OUTAGE_TIMEOUT, Mark.PEER_MISSING)

    def expect_reply(self, peer: int) -> None:
        """Note a request that the watched `peer` answers promptly. It can show an outage."""
        if (watch := self._watches.get(peer)) is not None:
            watch.request_time = min(watch.request_time, self._clock.now)

    def delay_ping(self, peer: int, seconds: float) -> None:
        """Expect the watched `peer` to be silent for that much longer."""
        if (watch := self._watches.get(peer)) is not None:
            watch.resume_time = self._upload_end_time = self._clock.now + seconds
            watch.ping_time += seconds
            watch.suspicion_time += seconds

    def adopt_suspicions(self, peers: PeerSet) -> None:
        """Suspect each of `peers` once it is watched, unless it was heard recently.

        Reports cover different parts of the fleet, so those of the last moments add up.
        """
        now = self._clock.now
        if peers:
            is_old = self._outage.is_active and not self._has_outage_reports
            if is_old or now > self._report_start_time + self._timing.demand_lease_seconds:
                self._reported, self._report_start_time = NO_PEERS, now
            self._reported, self._report_time = self._reported | peers, now

    def adopt_returns(self, peers: PeerSet) -> None:
        """The cell's leader no longer misses `peers`. After a heal, that saves a ping to each."""
        if len(peers) >= MIN_SILENT_COUNT:
            for peer in peers & self.suspected:
                self._watches.pop(peer, None)  # its pings were lost
                self._outage.record_return()
            self._end_suspicions(peers)
            self._reported -= peers

    def handle_new_height(self, reachable: PeerSet, absent: PeerSet) -> None:
        """The decision lists the acceptors as `reachable` or `absent`."""
        self._end_suspicions(reachable)
        self._reported = NO_PEERS
        self._outage.handle_decision(absent, len(reachable) + len(absent))
        self._lagging.handle_new_height(self._get_height())

    def set_label_state(self, has_labels: bool) -> None:
        self._has_labels = has_labels

    def send_ping(self, peer: int, padding: bytes = b"") -> None:
        self.start_round_trip(peer)
        self._table.ensure_record(peer).ping_time = self._clock.now
        self.delays.record_ping()
        if peer not in self.suspected:
            self._outage.record_ping()
        outage_seconds = self._outage.remaining_seconds
        ping = Ping(self._get_height(), peer in self.suspected, None, padding, outage_seconds)
        self._outbox.send_message(peer, ping)

    def start_round_trip(self, peer: int) -> None:
        """Note a request that `peer` answers at once. The first one includes a handshake."""
        health = self._table.get_record(peer)
        if health.sample_time is None and self.was_heard(peer) and peer not in self.suspected:
            health.sample_time = self._clock.now

    def record_lag(self, seconds: float) -> None:
        self._round_trips.add_lag(seconds, self._clock.now)

    def end_round_trip(self, peer: int) -> None:
        if (time := (health := self._table.get_record(peer)).sample_time) is not None:
            health.sample_time = None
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
        overload_seconds = round(
            max(self.delays.own_overload_seconds, DELAY_MULTIPLE * self.uplink.queue_seconds)
        )
        own_state = not self._has_labels, overload_seconds, self._outage.remaining_seconds
        self._outbox.send_message(sender, Pong(height, request_id, padding, *own_state))
        # After a heal each side suspects the other. The pong ends only one of these suspicions.
        is_awaited = sender in self.suspected and sender in self._watches
        start_time = self._clock.now - self._timing.initial_hedge_timeout_seconds
        if is_awaited and self.get_ping_time(sender) < start_time:
            self.send_ping(sender)

    def handle_message(self, sender: int, message: Message) -> None:
        """Call it for each message, before the message's handler."""
        health = self._table.ensure_record(sender)
        now, timing = self._clock.now, self._timing
        if now > self._message_time + timing.ping_interval_seconds + timing.ping_timeout_seconds:
            self.isolation_end_time = now
        self._message_time = now
        if self._outage.first_ping_time < math.inf:
            self._outage.record_message()
        self._lagging.record_message(health, message, self._has_labels)
        if type(message) is Pong:
            if message.request_id == PROBE_REQUEST_ID:
                self.uplink.handle_reply(sender)
            if message.padding:
                health.path_check = health.path_check._replace(is_unanswered=False)
            if message.overload_seconds and self._is_server(sender):
                self.delays.add_overload(sender, message.overload_seconds)
        if isinstance(message, _LINK_TYPES) and message.outage_seconds and self._is_server(sender):
            self._outage.start_outage(message.outage_seconds)
        if type(message) is not Ping:
            self._record_message(sender, health)

    def record_message(self, sender: int) -> None:
        self._record_message(sender, self._table.ensure_record(sender))

    def handle_connection_failure(self, peer: int, is_refused: bool = False) -> None:
        if peer == self._index:
            return
        if peer in self.suspected:  # the first failure may be the reset of a single connection
            self._table.ensure_record(peer).failure_time = self._clock.now
            self._clock.schedule_check(self._clock.now + REACTION_DELAY_SECONDS)
        else:
            self._watches.pop(peer, None)  # the next watch pings at once
        event = HealthEvent.REFUSAL if is_refused else HealthEvent.RESET
        self._apply_event(peer, event, Mark.PEER_SUSPECTED)

    def check_timeouts(self) -> None:
        now, has_outage, request_times, suspects = self._clock.now, self._outage.is_active, [], []
        for peer, watch in list(self._watches.items()):
            if now > watch.expiry:
                del self._watches[peer]
                self._table.apply_event(peer, HealthEvent.WATCH_END, now)
                continue
            if now >= watch.suspicion_time - has_outage * self._timing.tick_interval_seconds:
                self._check_ping_timeout(peer, watch, has_outage)
            if now >= watch.ping_time + self.delays.get_overload_delay(peer):
                # Only its own unanswered ping lets a leader close without a missing voter.
                is_untried = peer in self.missing and not (watch.ping_count or watch.is_optional)
                if peer in self.suspected and self._is_server(peer) and not is_untried:
                    suspects.append(peer)
                else:
                    self._ping_watched_peer(peer, watch)
            if watch.request_time < math.inf and peer not in self.suspected:
                request_times.append(watch.request_time)
        for peer in self._suspect_pings.select_peers(suspects) if suspects else ():
            self._ping_watched_peer(peer, self._watches[peer])
        if len(request_times) >= MIN_SILENT_COUNT and not has_outage:
            stall_time = sorted(request_times)[MIN_SILENT_COUNT - 1] + MIN_STALL_SECONDS
            if self._clock.check_deadline(stall_time):
                self._find_outage()
        for peer, watch in self._watches.items() if self._outage.is_known else ():
            if peer not in self.suspected and self._outage.concerns_peer(peer):
                self._check_survival(peer, watch)
        if self._watches:
            self._clock.schedule_tick()

    def _check_ping_timeout(self, peer: int, watch: _Watch, is_urgent: bool) -> None:
        """If it `is_urgent`, the suspicion does not wait for the next tick."""
        deadline = watch.suspicion_time + self.delays.get_suspicion_delay(peer)
        if self._clock.check_deadline(deadline) if is_urgent else self._clock.now >= deadline:
            self._apply_event(peer, HealthEvent.PING_TIMEOUT, Mark.PEER_SUSPECTED)

    def _record_message(self, sender: int, health: PeerHealth) -> None:
        now, timing = self._clock.now, self._timing
        is_unchecked = health.path_check.is_unanswered and sender in self.suspected
        if is_unchecked and repeat_path_check(health, timing, now):
            self.send_ping(sender, PADDING)
        if is_unchecked or self._lagging.is_lagging(health):
            health.ignored_time = now
            return
        health.heard_time, health.ignored_time = now, -math.inf
        if (watch := self._watches.get(sender)) is not None:
            is_awaited = watch.request_time < math.inf
            if is_awaited:
                self._answered_time = max(self._answered_time, watch.request_time)
            if is_awaited and (health.state is MISSING or sender not in self.suspected):
                self._record_answer(sender, watch)
            interval = timing.compute_ping_interval(now - watch.start_time)
            watch.ping_time = max(now, watch.resume_time) + interval
            watch.suspicion_time = watch.first_ping_time = watch.request_time = math.inf
            watch.ping_count = 0
        if health.state is not RESPONSIVE:
            has_returned = now < health.return_time + timing.reminder_interval_seconds
            if self._apply_event(sender, HealthEvent.MESSAGE, Mark.SUSPICION_CLEARED):
                health.is_flapping |= has_returned
                if self._is_server(sender):
                    self._suspect_pings.handle_return()
                    self._outage.record_return()

    def _end_suspicions(self, peers: PeerSet) -> None:
        for peer in peers & self.suspected:
            if not self._table.get_record(peer).path_check.is_unanswered:
                self._table.apply_event(peer, HealthEvent.LISTED, self._clock.now)
        self.suspected = self._table.suspected

    def _is_prompt(self, peer: int) -> bool:
        """Return whether `peer` is a server whose answers wait behind no long transfer."""
        return self._is_server(peer) and not self._estimate_queue_seconds(peer)

    def _record_answer(self, peer: int, watch: _Watch) -> None:
        seconds = self._clock.now - max(watch.request_time, self._upload_end_time)
        if seconds > self._timing.tick_interval_seconds and self._is_prompt(peer):
            self._outage.record_answer(seconds)

    def _check_silence(self, peer: int, timeout: float) -> bool:
        """Return whether a request has waited for `timeout`, or its connection has stalled.

        A kernel acknowledges at once, so a stall needs no allowance for a shortage of CPU time.
        Nor does it need one for this peer's own queue, once a later request has passed that.
        """
        now, stall_time = self._clock.now, self._watches[peer].request_time
        start_time = max(stall_time, self._upload_end_time)
        if self._answered_time < stall_time:
            stall_time = start_time + self.delays.get_overload_delay(peer)
        if not self._clock.check_deadline(stall_time + MIN_STALL_SECONDS):
            return False
        if self.is_stalled(peer):
            return True
        if now < stall_time + self._timing.initial_hedge_timeout_seconds:
            self._clock.schedule_check(now + STALL_CHECK_SECONDS)
        return self._clock.check_deadline(start_time + timeout + self.delays.get_delay(peer))

    def _find_outage(self) -> None:
        known = self.suspected | self._outage.absent
        watched = [peer for peer in self._watches if peer not in known and self._is_prompt(peer)]
        timeout = self._outage.timeout_seconds
        if silent := [peer for peer in watched if self._check_silence(peer, timeout)]:
            # Earlier messages do not show that this peer's own link still works.
            ping_time = statistics.median(self._watches[peer].request_time for peer in silent)
            answered_count = sum(self.was_heard_since(peer, ping_time) for peer in watched)
            if self._outage.check_counts(len(silent), answered_count, len(watched)):
                self._outbox.count_mark(Mark.OUTAGE_FOUND)

    def _check_survival(self, peer: int, watch: _Watch) -> None:
        """Ping `peer` unless it has survived the outage, and has been told of it."""
        if watch.is_optional or not self._clock.check_deadline(watch.resume_time):
            return
        health, start_time = self._table.ensure_record(peer), self._outage.start_time
        is_unheard = health.heard_time < start_time
        is_untold = self._outage.is_active and health.outage_time < start_time
        is_untold = is_untold and self._is_server(self._index)  # no other peer's notice counts
        if is_untold or (is_unheard and not watch.ping_count):
            health.outage_time = start_time
            self._ping_watched_peer(peer, watch)
        if not (is_unheard and self._is_prompt(peer)):
            return
        # A peer that watches few servers has seen few answers.
        timeout = max(self._outage.timeout_seconds, self.hedge_timeout_seconds)
        if self._check_silence(peer, timeout):
            self._apply_event(peer, HealthEvent.OUTAGE_TIMEOUT, Mark.PEER_MISSING)

    def _check_path(self, peer: int, has_connection_failed: bool = False) -> None:
        is_needed = has_connection_failed or (
            self._is_server(self._index) and self._is_server(peer)
        )
        health = self._table.ensure_record(peer)
        if is_needed and start_path_check(health, self._timing, self._clock.now):
            self._outbox.count_mark(Mark.PATH_CHECKED)
            self.send_ping(peer, PADDING)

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
        elif not watch.ping_count:  # its silence counts from its last message, not from the watch
            time = self.get_heard_time(peer) + self._timing.ping_interval_seconds
            watch.ping_time = min(watch.ping_time, max(time, watch.resume_time))
        watch.suspicion_time = min(
            watch.suspicion_time, max(watch.first_ping_time, watch.resume_time) + timeout
        )
        self._clock.schedule_check(watch.suspicion_time + self.delays.get_suspicion_delay(peer))

    def _ping_watched_peer(self, peer: int, watch: _Watch) -> None:
        now, timeout = self._clock.now, self._timing.ping_timeout_seconds
        watch.ping_count += 1
        watch.first_ping_time = min(watch.first_ping_time, now)
        watch.request_time = min(watch.request_time, now)
        watch.ping_time = now + timeout * min(1, watch.ping_count / 4)
        watch.suspicion_time = min(watch.suspicion_time, now + timeout)
        self.send_ping(peer)

    def _adopt_suspicion(self, peer: int) -> None:
        # Reports about a peer that has returned stay in circulation for a while.
        lease = self._timing.demand_lease_seconds
        start_time = self._table.get_record(peer).return_time + lease
        is_current = start_time <= self._clock.now < self._report_time + lease
        silence_seconds = self._timing.ping_interval_seconds + self.delays.get_suspicion_delay(peer)
        # The reporter may have applied only the short timeout, which leaves out no voter.
        if self._has_outage_reports and not self.was_heard_since(peer, self._outage.start_time):
            self._apply_event(peer, HealthEvent.OUTAGE_TIMEOUT, Mark.SUSPICION_ADOPTED)
        elif is_current and not self.was_heard_since(peer, self._report_time - silence_seconds):
            self._apply_event(peer, HealthEvent.PING_TIMEOUT, Mark.SUSPICION_ADOPTED)

    def _apply_event(self, peer: int, event: HealthEvent, mark: Mark) -> bool:
        """Return whether `peer` is now suspected or has returned. Every component then checks."""
        if is_new_session := self._table.apply_event(peer, event, self._clock.now):
            self.suspected = self._table.suspected
            self._outbox.count_mark(mark)
            self._clock.schedule_check(self._clock.now + REACTION_DELAY_SECONDS)
        return is_new_session
