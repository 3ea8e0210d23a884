"""Estimates when votes that arrive over hours will complete the quorum.

Each peer without a vote is assumed to vote at one constant rate, so their number decays
exponentially. The rate is measured over the second half of the observed time, or for longer if that
has too few votes. That leaves out the peers that were online when the round opened, and the reports
that a new proposer receives at once.
See journal/decisions/target-participation.md.
"""

import math
from collections import deque

MIN_WINDOW_SECONDS = 10.0  # above the longest interval between two reports of a forwarder
MIN_WINDOW_VOTE_COUNT = 4
# The estimate moves only by more than this share of the remaining time; its error is larger.
MIN_CHANGE_FRACTION = 1 / 8
# The minimum time between two samples, as a share of the observed time. It bounds their number.
SAMPLE_INTERVAL_FRACTION = 1 / 64


class QuorumEstimator:
    def __init__(self, registered_count: int, quorum: int) -> None:
        self._registered_count = registered_count
        self._quorum = quorum
        self._start_time = math.inf
        self._samples: deque[tuple[float, int]] = deque()  # a time, and the vote count then
        self._vote_count = 0
        self.estimated_time: float | None = None

    def record_vote_count(self, vote_count: int, now: float) -> None:
        """Update `estimated_time`. It changes only with `vote_count`, so it causes no message."""
        self._start_time = min(self._start_time, now)
        samples, observed_seconds = self._samples, now - self._start_time
        if not samples or now > samples[-1][0] + SAMPLE_INTERVAL_FRACTION * observed_seconds:
            samples.append((now, vote_count))
        while len(samples) > 1 and samples[1][0] <= now - observed_seconds / 2:
            is_initial = samples[0][0] < self._start_time + MIN_WINDOW_SECONDS
            if not is_initial and vote_count - samples[1][1] < MIN_WINDOW_VOTE_COUNT:
                break
            samples.popleft()
        if vote_count == self._vote_count:
            return
        self._vote_count, previous = vote_count, self.estimated_time
        if (seconds := self._estimate_remaining_seconds(now)) is None:
            self.estimated_time = None
        elif previous is None or abs(now + seconds - previous) > MIN_CHANGE_FRACTION * seconds:
            self.estimated_time = float(math.ceil(now + seconds))

    def _estimate_remaining_seconds(self, now: float) -> float | None:
        time, earlier_count = self._samples[0]
        if (
            self._vote_count >= self._quorum
            or self._vote_count - earlier_count < MIN_WINDOW_VOTE_COUNT
            or now - time < MIN_WINDOW_SECONDS
        ):
            return None

        def compute_decay(vote_count: int) -> float:
            """The half vote corrects for continuity, and admits a quorum of all peers."""
            return -math.log(self._registered_count - vote_count + 0.5)

        decay = compute_decay(self._vote_count)
        rate = (decay - compute_decay(earlier_count)) / (now - time)
        return (compute_decay(self._quorum) - decay) / rate
