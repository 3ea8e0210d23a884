"""Observes when the open round advances, so that a status can tell a wait from a stall."""

from collections.abc import Sequence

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


class PaceMonitor:
    def __init__(self) -> None:
        self._round_number: int | None = None
        self._vote_count = 0
        self._confirmation_count = 0
        self._last_vote_time: float | None = None
        self._last_advance_time: float | None = None
        self._target_time: float | None = None
        self._estimator: QuorumEstimator | None = None  # of the confirmations

    def record_status(self, status: Status, now: float) -> None:
        """Only a rise above the round's highest count is an advance: a new height recounts."""
        progress = status.progress
        if status.state != "ready":  # it has not observed the round meanwhile
            self._last_advance_time = now
            return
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

    def describe_pace(self, opened_time: float | None, spans: Sequence[RoundSpan]) -> Pace:
        """`spans` are those of the last final rounds."""
        stall_limits = [
            span.seconds * min(STALL_ROUND_COUNT, STALL_VOTE_COUNT / max(1, span.vote_count))
            for span in spans
        ]
        return Pace(
            opened_time,
            self._last_vote_time,
            self._last_advance_time,
            max(MIN_STALL_SECONDS, *stall_limits) if stall_limits else None,
            self._target_time,
            None if self._estimator is None else self._estimator.estimated_time,
        )
