"""What this peer knows about each other one: a `PeerHealth` record, and one transition table.

Only peer_monitor.py applies events; every role reads the result. A state changes who is asked,
and never a result. docs/protocol.md explains the states.
"""

import enum
import math
from dataclasses import dataclass
from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet


class HealthState(enum.Enum):
    RESPONSIVE = enum.auto()  # also a peer that has never been addressed
    OVERDUE = enum.auto()  # its work goes to a standby, but no cell closes without its vote
    MISSING = enum.auto()  # every role passes over it, but no cell closes without its vote
    SUSPECTED = enum.auto()
    EXITED = enum.auto()  # suspected, and its host refuses connections


class HealthEvent(enum.Enum):
    MESSAGE = enum.auto()  # one that counts as a sign of life
    HEDGE_TIMEOUT = enum.auto()
    OUTAGE_TIMEOUT = enum.auto()  # see outage.py
    PING_TIMEOUT = enum.auto()  # of this peer, or of one that has reported it
    RESET = enum.auto()  # a connection or a dial has failed
    REFUSAL = enum.auto()  # the host has closed the connection, or refused a new one
    WATCH_END = enum.auto()
    LISTED = enum.auto()  # a decision or the cell's leader lists the peer as reachable


RESPONSIVE, OVERDUE, MISSING, SUSPECTED, EXITED = HealthState

# An event that a state does not list leaves it unchanged.
TRANSITIONS: dict[HealthState, dict[HealthEvent, HealthState]] = {
    RESPONSIVE: {
        HealthEvent.HEDGE_TIMEOUT: OVERDUE,
        HealthEvent.OUTAGE_TIMEOUT: MISSING,
        HealthEvent.PING_TIMEOUT: SUSPECTED,
        HealthEvent.RESET: SUSPECTED,
        HealthEvent.REFUSAL: EXITED,
    },
    OVERDUE: {
        HealthEvent.MESSAGE: RESPONSIVE,
        HealthEvent.OUTAGE_TIMEOUT: MISSING,
        HealthEvent.PING_TIMEOUT: SUSPECTED,
        HealthEvent.RESET: SUSPECTED,
        HealthEvent.REFUSAL: EXITED,
        HealthEvent.WATCH_END: RESPONSIVE,
    },
    MISSING: {
        HealthEvent.MESSAGE: RESPONSIVE,
        HealthEvent.PING_TIMEOUT: SUSPECTED,
        HealthEvent.RESET: SUSPECTED,
        HealthEvent.REFUSAL: EXITED,
        HealthEvent.LISTED: RESPONSIVE,
    },
    SUSPECTED: {
        HealthEvent.MESSAGE: RESPONSIVE,
        HealthEvent.REFUSAL: EXITED,
        HealthEvent.LISTED: RESPONSIVE,
    },
    EXITED: {
        HealthEvent.MESSAGE: RESPONSIVE,
        HealthEvent.RESET: SUSPECTED,
        HealthEvent.LISTED: RESPONSIVE,
    },
}


class Disconnection(NamedTuple):
    """The start of a suspicion of a peer that had been heard."""

    time: float
    is_timeout: bool  # otherwise its connection has failed
    has_exited: bool


class PathCheck(NamedTuple):
    """The last padded ping; see path_checks.py."""

    time: float
    retry_delay_seconds: float
    is_unanswered: bool


_NO_PATH_CHECK = PathCheck(-math.inf, 0.0, is_unanswered=False)


@dataclass(slots=True)
class PeerHealth:
    state: HealthState = RESPONSIVE
    session: int = 0  # changes with each suspicion and return, when messages may have been lost
    heard_time: float = -math.inf  # of the last message that counted
    ignored_time: float = -math.inf  # of a later one that did not
    return_time: float = -math.inf  # when a message last ended a suspicion
    failure_time: float = -math.inf  # when a failed connection last confirmed a suspicion
    disconnection: Disconnection | None = None
    first_suspicion_time: float = math.inf
    reset_times: tuple[float, ...] = (-math.inf,) * 3  # of the last disconnections by a failure
    ping_time: float = -math.inf  # of the last one that this peer has sent it
    sample_time: float | None = None  # of the request whose reply is a round-trip sample
    outage_time: float = -math.inf  # the start of the last outage in which it was pinged
    # Why its messages may not count; see lagging_peers.py and path_checks.py.
    is_behind: bool = False
    label_expiry: float = -math.inf  # until then, it lacks the labels
    path_check: PathCheck = _NO_PATH_CHECK
    is_flapping: bool = False  # its path is checked once it is watched
    refusal_time: float = -math.inf  # when it last answered that it finds no quorum as a proposer
    # When the allowances for a slow link have decayed; see transfer_delays.py.
    delay_end_time: float = -math.inf
    delay_time: float = -math.inf  # of the last sample
    overload_end_time: float = -math.inf


_UNKNOWN = PeerHealth()


class HealthTable:
    def __init__(self) -> None:
        self._records: dict[int, PeerHealth] = {}
        # Indices of the records by their states.
        self.overdue = NO_PEERS
        self.suspected = NO_PEERS  # includes the next two
        self.missing = NO_PEERS
        self.exited = NO_PEERS

    def get_record(self, peer: int) -> PeerHealth:
        """Return a record to read. The peers without one share a default."""
        return self._records.get(peer, _UNKNOWN)

    def ensure_record(self, peer: int) -> PeerHealth:
        """Return a record to write. Only `apply_event` sets its `state` and `session`."""
        if (record := self._records.get(peer)) is None:
            record = self._records[peer] = PeerHealth()
        return record

    def list_heard_peers(self) -> list[int]:
        """Return the unsuspected peers that have been heard, the most recent one first."""
        keys = ((-record.heard_time, peer) for peer, record in self._records.items())
        return [peer for key, peer in sorted(keys) if key < math.inf and peer not in self.suspected]

    def apply_event(self, peer: int, event: HealthEvent, now: float) -> bool:
        """Return whether the event has started a session: a suspicion of `peer`, or its return."""
        record = self.ensure_record(peer)
        if (state := TRANSITIONS[record.state].get(event)) is None:
            return False
        was_suspected, is_suspected = peer in self.suspected, state not in (RESPONSIVE, OVERDUE)
        record.state, peers = state, PeerSet.from_index(peer)
        self.overdue = self.overdue | peers if state is OVERDUE else self.overdue - peers
        self.suspected = self.suspected | peers if is_suspected else self.suspected - peers
        self.missing = self.missing | peers if state is MISSING else self.missing - peers
        self.exited = self.exited | peers if state is EXITED else self.exited - peers
        if was_suspected == is_suspected or event is HealthEvent.LISTED:
            return False
        record.session += 1
        if was_suspected:
            record.return_time = now
            return True
        record.first_suspicion_time = min(record.first_suspicion_time, now)
        record.sample_time, last = None, record.disconnection
        if record.heard_time > -math.inf and (last is None or record.heard_time >= last.time):
            is_timeout = event not in (HealthEvent.RESET, HealthEvent.REFUSAL)
            record.disconnection = Disconnection(now, is_timeout, state is EXITED)
            if not is_timeout:
                record.reset_times = (*record.reset_times[1:], now)
        return True
