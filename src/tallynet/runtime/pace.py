"""Observes when the open round advances, so that a status can tell a wait from a stall."""

import math
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

from tallynet.protocol.chain.round_records import RoundSpan
from tallynet.protocol.interface import Status
from tallynet.protocol.roles.proposer.quorum_estimator import QuorumEstimator
from tallynet.runtime.api.bodies import Pace

COMPARED_ROUND_COUNT = 3
MIN_STALL_SECONDS = 60.0  # above the time in which a count reaches every peer
# A pause is a stall once it has lasted as long as this many rounds, or this many mean intervals
# between votes. The second is shorter in a large fleet, and still allows for its quiet hours.
STALL_ROUND_COUNT = 2
STALL_VOTE_COUNT = 1_000


class Pause(NamedTuple):
    """The counts of the open round have been these since `start_time`."""

    counts: tuple[int, ...]  # the round, the attempt, the votes and the confirmations
    start_time: float


class _Observation(NamedTuple):
    """Consecutive statuses of a peer that reaches a quorum."""

    position: tuple[int, bool]  # the round after the last final one, and whether it is decided
    first_time: float
    last_time: float


class PaceMonitor:
    """Its times are of a monotonic clock, so a step of the time of day changes no duration."""

    def __init__(self, pause: Pause | None = None) -> None:
        """`pause` is the last one that an earlier process has observed."""
        self.pause = pause
        self._round_number: int | None = None
        self._vote_count = 0
        self._confirmation_count = 0
        self._last_vote_time: float | None = None
        self._last_advance_time: float | None = None
        self._target_time: float | None = None
        self._estimator: QuorumEstimator | None = None  # of the confirmations
        self._observations: deque[_Observation] = deque(maxlen=2 * COMPARED_ROUND_COUNT + 3)

    def record_status(self, status: Status, now: float) -> None:
        if status.state != "ready":  # it has not observed the round meanwhile
            self._last_advance_time = now
            return
        self._record_advance(status, now)
        progress, advance_time = status.progress, self._last_advance_time or now
        if progress.reachable_count is None:  # nor does it know the counts yet
            return
        if progress.reachable_count >= status.decision_quorum:
            self._record_position(status, now)
        numbers = (status.last_final_round + 1, status.attempt, progress.vote_count)
        counts = (*numbers, progress.confirmation_count or 0)
        if self.pause is not None and self.pause.counts == counts:
            self._last_advance_time = advance_time = min(advance_time, self.pause.start_time)
            if self._last_vote_time is not None:
                self._last_vote_time = min(self._last_vote_time, advance_time)
        if self.pause is None or counts >= self.pause.counts or counts[0] < self.pause.counts[0]:
            self.pause = Pause(counts, advance_time)

    def _record_position(self, status: Status, now: float) -> None:
        position = (status.last_final_round + 1, status.progress.confirmation_count is not None)
        is_same = bool(self._observations) and self._observations[-1].position == position
        first_time = self._observations.pop().first_time if is_same else now
        self._observations.append(_Observation(position, first_time, now))

    def _bound_duration(self, span: RoundSpan) -> float:
        """Its `seconds` are the difference of two Unix times, which may be of different hosts."""
        position, minimum = (span.round_number, False), 0.0
        start_time, end_time = -math.inf, math.inf
        for item in self._observations:
            if item.position < position:
                start_time = item.last_time
            elif item.position == position:
                minimum = item.last_time - item.first_time
            else:
                end_time = min(end_time, item.first_time)
        return max(minimum, min(span.seconds, end_time - start_time))

    def _record_advance(self, status: Status, now: float) -> None:
        """Only a rise above the round's highest count is an advance: a new height recounts."""
        progress = status.progress
        if self._round_number != status.last_final_round + 1:
            is_first = self._round_number is None
            self._round_number, self._last_advance_time = status.last_final_round + 1, now
            self._vote_count = progress.vote_count if is_first else 0
            self._confirmation_count, self._target_time, self._estimator = 0, None, None
        if progress.vote_count > self._vote_count:
            self._vote_count = progress.vote_count
            self._last_vote_time = self._last_advance_time = now
        if progress.vote_count >= status.target_vote_count:
            self._target_time = self._target_time or now
        if progress.confirmation_count is None or progress.confirmation_quorum is None:
            return
        if self._estimator is None:
            peer_count = max(status.registered_count, progress.confirmation_quorum)
            self._estimator = QuorumEstimator(peer_count, progress.confirmation_quorum)
        self._estimator.record_vote_count(progress.confirmation_count, now)
        if progress.confirmation_count > self._confirmation_count:
            self._confirmation_count, self._last_advance_time = progress.confirmation_count, now

    def describe_pace(
        self, opened_time: float | None, spans: Sequence[RoundSpan], unix_offset: float = 0.0
    ) -> Pace:
        """`spans` are of the last final rounds. `unix_offset` converts a time to a Unix time."""

        def convert_time(time: float | None) -> float | None:
            return None if time is None else time + unix_offset

        stall_limits = [
            self._bound_duration(span)
            * min(STALL_ROUND_COUNT, STALL_VOTE_COUNT / max(1, span.vote_count))
            for span in spans
        ]
        return Pace(
            opened_time,
            convert_time(self._last_vote_time),
            convert_time(self._last_advance_time),
            max(MIN_STALL_SECONDS, *stall_limits) if stall_limits else None,
            convert_time(self._target_time),
            convert_time(None if self._estimator is None else self._estimator.estimated_time),
        )
