"""Measures how long transfers on slow links have lasted, so that timeouts can allow for them.

Outbound, only TCP's acknowledgements show a delay. They are no sign of life, because the kernel of
a paused process sends them too. The monitor has no timer while no frame is in transit.

A backlog also ages during an outage, of either side. So only the time in which bytes flow is
measured: on its own connection or, if the own uplink is slow, on the others.
See journal/bugs/hang-300-outage-measured-as-slow-link.md,
journal/bugs/hang-6-thin-links-collapse.md and journal/bugs/hang-63-pings-fill-a-thin-uplink.md.
"""

import asyncio
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from tallynet.runtime.connection import Connection, TransferState
from tallynet.runtime.path_monitor import STALLED_TIMEOUT_COUNT
from tallynet.runtime.sockets import TcpState

CHECK_INTERVAL_SECONDS = 0.5
MIN_DELAY_SECONDS = 1.0  # the fixed timeouts allow for a shorter transfer
# A slow link queues a packet for up to this long. A longer gap is an outage, unless the transfer
# has already been slow for longer, since TCP's retransmission timeouts grow with the queue.
MAX_GAP_SECONDS = 2.0
# Connections share the uplink's queue, whose losses can stop one of them for many seconds. So a
# connection without progress counts as slow if this share of those in use has a backlog, and one
# of the backlogs has advanced within `CONGESTION_SECONDS`. This share of the acknowledgements must
# be late too: a mass loss leaves as many backlogs, but delays no other connection.
CONGESTED_FRACTION = 0.25
CONGESTION_SECONDS = 5.0
# The acknowledgements of so many checks count. Between two bursts, only slow peers send any.
RECENT_CHECK_COUNT = 3
# With more connected peers than this, answers to their small requests can *overload* the uplink.
MAX_UNMONITORED_LINK_COUNT = 32
# That takes this many connections with late acknowledgements in one interval. A dead peer has none.
# A full queue either drops packets, on `CONGESTED_FRACTION` of the acknowledged connections, or
# delays nearly all of them. If every peer has a slow link, only `TransferDelays` can tell which.
MIN_LATE_CONNECTION_COUNT = 4
MAX_TIMELY_FRACTION = 0.1  # of the late acknowledgements
COUNT_DECAY_FACTOR = 0.9  # for each interval: the acknowledgements of one burst arrive in several

_Acknowledgement = Literal["timely", "late", "lossy"]


class SlowTransfer(NamedTuple):
    peer: int  # the own index for an overload of the own uplink
    seconds: float  # for which it has lasted
    is_inbound: bool  # then it is a sign of life
    has_loss: bool = False  # of an overload: whether the uplink drops packets


@dataclass(slots=True)
class _Backlog:
    """Bytes of one direction that have outlasted a check."""

    seconds: float = 0.0  # without outages; 0 if there are none
    gap_seconds: float = 0.0  # since bytes last flowed
    is_interrupted: bool = False  # the gap is an outage; only own progress ends it

    def record_flow(self) -> None:
        if not self.is_interrupted:
            self.seconds += self.gap_seconds + CHECK_INTERVAL_SECONDS
        self.gap_seconds, self.is_interrupted = 0.0, False

    def record_gap(self, is_stalled: bool = False) -> None:
        """`is_stalled`: TCP has timed out repeatedly, which takes it longer on a slow link."""
        self.gap_seconds += CHECK_INTERVAL_SECONDS
        limit = MIN_DELAY_SECONDS if is_stalled else max(MAX_GAP_SECONDS, self.seconds)
        self.is_interrupted |= self.gap_seconds > limit


@dataclass(slots=True)
class _Transfer:
    state: TransferState  # at the last check
    has_large_frame: bool = False
    has_loss: bool = False  # since its backlog began
    outbound: _Backlog = field(default_factory=_Backlog)  # written bytes
    inbound: _Backlog = field(default_factory=_Backlog)  # an incomplete frame


class TransferMonitor:
    def __init__(self, own_index: int, report_delay: Callable[[SlowTransfer], None]) -> None:
        self._own_index = own_index
        self._report_delay = report_delay
        self._transfers: dict[Connection, _Transfer] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._congestion_seconds = 0.0  # that remain
        self._recent_counts = deque[Counter[_Acknowledgement]](maxlen=RECENT_CHECK_COUNT)
        self._overload_seconds = 0.0  # for which it has lasted
        self._late_sum = self._timely_sum = 0.0  # decaying counts of acknowledgements
        self._timely_seconds = 0.0  # since the last check that found an overload

    @property
    def is_congested(self) -> bool:
        return self._congestion_seconds > 0

    def watch_connection(
        self, connection: Connection, is_large: bool, has_many_links: bool = False
    ) -> None:
        """Note a dial or a frame in transit. Either flag starts the checks."""
        if is_large or has_many_links:
            self._schedule_check()
        if self._timer is not None:
            if connection not in self._transfers:
                self._transfers[connection] = _Transfer(TransferState())
            self._transfers[connection].has_large_frame |= is_large

    def _schedule_check(self) -> None:
        if self._timer is None:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(CHECK_INTERVAL_SECONDS, self._check_transfers)

    def _check_transfers(self) -> None:
        transfers, self._transfers, self._timer = self._transfers, {}, None
        states = {connection: connection.read_transfer_state() for connection in transfers}
        kinds = map(_classify_acknowledgement, transfers.values(), states.values())
        advancing, acknowledged = set(), Counter[_Acknowledgement](filter(None, kinds))
        is_uplink_slow = self._check_uplink(acknowledged)
        for connection, transfer in transfers.items():
            state = states[connection]
            self._check_reception(connection.peer, transfer, state)
            has_advanced = _check_transmission(connection, transfer, state, is_uplink_slow)
            if has_advanced and transfer.has_large_frame:
                advancing.add(connection)
            transfer.state = state
            if state.is_receiving or state.delivered_bytes < state.written_bytes:
                self._transfers[connection] = transfer
            if state.is_receiving:
                connection.check_progress()
        backlogs = [transfer.outbound for transfer in transfers.values()]
        backlog_count = sum(bool(item.seconds) and not item.is_interrupted for item in backlogs)
        self._congestion_seconds -= CHECK_INTERVAL_SECONDS
        is_overloaded = self._check_overload(acknowledged)
        if advancing and is_uplink_slow and backlog_count >= CONGESTED_FRACTION * len(transfers):
            self._congestion_seconds = CONGESTION_SECONDS
        for connection, transfer in transfers.items():
            is_late = transfer.outbound.seconds >= MIN_DELAY_SECONDS
            is_slow = is_late and (self.is_congested or connection in advancing)
            connection.extend_timeouts(is_slow or (is_late and is_overloaded))
            if is_slow:
                self._report_delay(SlowTransfer(connection.peer, transfer.outbound.seconds, False))
        if self._transfers or self.is_congested or is_overloaded:
            self._schedule_check()

    def _check_uplink(self, counts: Counter[_Acknowledgement]) -> bool:
        """Return whether this check has late acknowledgements, and the recent ones have enough."""
        self._recent_counts.append(counts)
        recent = sum(self._recent_counts, Counter[_Acknowledgement]())
        is_slow = recent.total() - recent["timely"] >= CONGESTED_FRACTION * recent.total()
        return is_slow and counts.total() > counts["timely"]

    def _check_overload(self, counts: Counter[_Acknowledgement]) -> bool:
        """Return whether the uplink may have been overloaded within `CONGESTION_SECONDS`."""
        self._timely_seconds += CHECK_INTERVAL_SECONDS
        late_count = counts["late"] + counts["lossy"]
        self._late_sum = COUNT_DECAY_FACTOR * self._late_sum + late_count
        self._timely_sum = COUNT_DECAY_FACTOR * self._timely_sum + counts["timely"]
        is_delaying = self._timely_sum <= MAX_TIMELY_FRACTION * self._late_sum
        is_dropping = counts["lossy"] >= CONGESTED_FRACTION * counts.total()
        if late_count >= MIN_LATE_CONNECTION_COUNT and (is_delaying or is_dropping):
            if is_dropping:
                self._congestion_seconds = CONGESTION_SECONDS
            seconds = max(MIN_DELAY_SECONDS, self._overload_seconds + CHECK_INTERVAL_SECONDS)
            self._overload_seconds, self._timely_seconds = seconds, 0.0
            self._report_delay(SlowTransfer(self._own_index, seconds, False, is_dropping))
        elif self._timely_seconds >= CONGESTION_SECONDS:
            self._overload_seconds = 0.0
        return self._overload_seconds > 0

    def _check_reception(self, peer: int, transfer: _Transfer, state: TransferState) -> None:
        if not (state.is_receiving and transfer.state.is_receiving):
            transfer.inbound = _Backlog(CHECK_INTERVAL_SECONDS)
        elif state.received_bytes <= transfer.state.received_bytes:
            transfer.inbound.record_gap()
        else:
            transfer.inbound.record_flow()
            if transfer.inbound.seconds >= MIN_DELAY_SECONDS:
                self._report_delay(SlowTransfer(peer, transfer.inbound.seconds, True))


def _check_transmission(
    connection: Connection, transfer: _Transfer, state: TransferState, is_uplink_slow: bool
) -> bool:
    """Return whether a backlog has outlasted the interval, and has advanced in it."""
    if state.delivered_bytes >= min(state.written_bytes, transfer.state.written_bytes):
        transfer.outbound, transfer.has_loss = _Backlog(), False
        return False
    backlog, has_advanced = (
        transfer.outbound,
        state.delivered_bytes > transfer.state.delivered_bytes,
    )
    if backlog.is_interrupted and not has_advanced:  # a partition leaves dozens of these
        return False
    tcp_state = connection.read_tcp_state() if connection.is_connected else TcpState()
    transfer.has_loss |= bool(tcp_state.timeout_count or tcp_state.probe_count)
    if has_advanced and backlog.is_interrupted:  # its losses were those of the outage
        backlog.record_flow()
        transfer.has_loss = False
        return False
    if not backlog.seconds:
        backlog.seconds = MIN_DELAY_SECONDS
    elif has_advanced or (is_uplink_slow and not backlog.is_interrupted):
        backlog.record_flow()
    else:
        backlog.record_gap(is_stalled=tcp_state.timeout_count >= STALLED_TIMEOUT_COUNT)
    return has_advanced


def _classify_acknowledgement(transfer: _Transfer, state: TransferState) -> _Acknowledgement | None:
    """Return None if none has arrived since the last check, or if it ends an outage.

    At the first check, return None if one is missing.
    """
    if not transfer.state.written_bytes:
        return "timely" if 0 < state.written_bytes == state.delivered_bytes else None
    if state.delivered_bytes <= transfer.state.delivered_bytes or transfer.outbound.is_interrupted:
        return None
    if not transfer.outbound.seconds:
        return "timely"
    return "lossy" if transfer.has_loss else "late"
