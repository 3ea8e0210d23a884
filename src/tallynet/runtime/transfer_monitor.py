"""Measures how long transfers on slow links have lasted, so that timeouts can allow for them.

Outbound, only TCP's acknowledgements show a delay. They are no sign of life, because the kernel of
a paused process sends them too. The monitor has no timer while no frame is in transit.
See journal/hang-6-thin-links-collapse.md and journal/hang-63-pings-fill-a-thin-uplink.md.
"""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from tallynet.runtime.connection import Connection, TransferState

CHECK_INTERVAL_SECONDS = 0.5
MIN_DELAY_SECONDS = 1.0  # the fixed timeouts allow for a shorter transfer
# Connections share the uplink's queue, whose losses can stop one of them for many seconds. So a
# connection without progress counts as slow if this share of those in use has a backlog, and one
# of the backlogs has advanced within `CONGESTION_SECONDS`.
CONGESTED_SHARE = 0.25
CONGESTION_SECONDS = 5.0
# With more connected peers than this, answers to their small requests can *overload* the uplink.
MAX_UNMONITORED_LINK_COUNT = 32
# It is overloaded if, in one interval, this many connections have late acknowledgements, and they
# are `CONGESTED_SHARE` of those that have any. A dead peer has none, and so does not count.
MIN_LATE_CONNECTION_COUNT = 4


class SlowTransfer(NamedTuple):
    peer: int  # the own index for an overload of the own uplink
    seconds: float  # for which it has lasted
    is_inbound: bool  # then it is a sign of life


@dataclass(slots=True)
class _Transfer:
    state: TransferState  # at the last check
    send_seconds: float = 0.0  # for how long written bytes have outlasted a check
    receive_seconds: float = 0.0  # for how long each check has found an incomplete frame


class TransferMonitor:
    def __init__(self, own_index: int, report_delay: Callable[[SlowTransfer], None]) -> None:
        self._own_index = own_index
        self._report_delay = report_delay
        self._transfers: dict[Connection, _Transfer] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._congestion_seconds = 0.0  # that remain
        self._overload_seconds = 0.0  # for which it has lasted

    @property
    def is_congested(self) -> bool:
        return self._congestion_seconds > 0

    def watch_connection(self, connection: Connection, starts_checks: bool) -> None:
        """Note a dial or a frame in transit; without `starts_checks`, only while checks run."""
        if starts_checks:
            self._schedule_check()
        if self._timer is not None and connection not in self._transfers:
            self._transfers[connection] = _Transfer(TransferState())

    def _schedule_check(self) -> None:
        if self._timer is None:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(CHECK_INTERVAL_SECONDS, self._check_transfers)

    def _check_transfers(self) -> None:
        transfers, self._transfers, self._timer = self._transfers, {}, None
        advancing, acknowledged_count, late_count = set(), 0, 0
        for connection, transfer in transfers.items():
            state = connection.read_transfer_state()
            self._check_reception(connection.peer, transfer, state)
            if state.delivered_bytes > transfer.state.delivered_bytes:
                acknowledged_count += 1
                late_count += bool(transfer.send_seconds)
            if _check_transmission(transfer, state):
                advancing.add(connection)
            transfer.state = state
            if state.is_receiving or state.delivered_bytes < state.written_bytes:
                self._transfers[connection] = transfer
        backlog_count = sum(bool(transfer.send_seconds) for transfer in transfers.values())
        self._congestion_seconds -= CHECK_INTERVAL_SECONDS
        is_overloaded = self._check_overload(late_count, acknowledged_count)
        if is_overloaded or (advancing and backlog_count >= CONGESTED_SHARE * len(transfers)):
            self._congestion_seconds = CONGESTION_SECONDS
        for connection, transfer in transfers.items():
            is_slow = self.is_congested or connection in advancing
            is_slow &= transfer.send_seconds >= MIN_DELAY_SECONDS
            connection.extend_timeouts(is_slow)
            if is_slow:
                self._report_delay(SlowTransfer(connection.peer, transfer.send_seconds, False))
        if self._transfers or self.is_congested:
            self._schedule_check()

    def _check_overload(self, late_count: int, acknowledged_count: int) -> bool:
        if late_count < max(MIN_LATE_CONNECTION_COUNT, CONGESTED_SHARE * acknowledged_count):
            if not self.is_congested:  # one interval can be an outlier
                self._overload_seconds = 0.0
            return False
        seconds = max(MIN_DELAY_SECONDS, self._overload_seconds + CHECK_INTERVAL_SECONDS)
        self._overload_seconds = seconds
        self._report_delay(SlowTransfer(self._own_index, seconds, False))
        return True

    def _check_reception(self, peer: int, transfer: _Transfer, state: TransferState) -> None:
        if not (state.is_receiving and transfer.state.is_receiving):
            transfer.receive_seconds = 0.0
        transfer.receive_seconds += CHECK_INTERVAL_SECONDS
        has_advanced = state.received_bytes > transfer.state.received_bytes
        if has_advanced and transfer.receive_seconds >= MIN_DELAY_SECONDS:
            self._report_delay(SlowTransfer(peer, transfer.receive_seconds, True))


def _check_transmission(transfer: _Transfer, state: TransferState) -> bool:
    """Return whether a backlog has outlasted the interval, and has advanced in it."""
    if state.delivered_bytes >= min(state.written_bytes, transfer.state.written_bytes):
        transfer.send_seconds = 0.0
        return False
    transfer.send_seconds = max(MIN_DELAY_SECONDS, transfer.send_seconds + CHECK_INTERVAL_SECONDS)
    return state.delivered_bytes > transfer.state.delivered_bytes
