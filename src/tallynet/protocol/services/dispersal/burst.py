"""When the *burst* ends: the start of a voting, in which a whole cell may vote at once.

A shortage of CPU time stretches a burst. If its batching ended at a fixed time, each later vote
would get its own frames, second copies and receipts, which add to that shortage. So it lasts while
votes arrive at a high rate. See journal/decisions/stretched-bursts.md.
"""

import math
from collections import deque

from tallynet.protocol.environment.environment import Environment

# It goes on while this fraction of the cell's votes has arrived within half of the burst window.
RECENT_VOTE_PERCENT = 8
MIN_RECENT_VOTE_COUNT = 8


class Burst:
    def __init__(self, environment: Environment, voter_count: int) -> None:
        self._clock = environment.clock
        self._window_seconds = environment.identity.timing.burst_window_seconds
        count = max(MIN_RECENT_VOTE_COUNT, voter_count * RECENT_VOTE_PERCENT // 100)
        self._arrival_times: deque[float] = deque(maxlen=count)
        self._remaining_count = voter_count  # repeated fragments cannot extend it for ever
        self._window_end_time = math.inf
        self.start_time = self.end_time = math.inf  # finite once a vote of the cell has been seen

    def record_votes(self, vote_count: int) -> None:
        """Fragments of `vote_count` votes have arrived. With 0, only the voting has begun."""
        now, times = self._clock.now, self._arrival_times
        if self.end_time == math.inf:
            self.start_time = now
            self.end_time = self._window_end_time = now + self._window_seconds
        if now < self.end_time and self._remaining_count > 0:
            self._remaining_count -= vote_count
            times.extend([now] * vote_count)
            if len(times) == times.maxlen:
                self.end_time = max(self.end_time, times[0] + self._window_seconds / 2)

    def check_extension(self) -> bool:
        """Return whether it is going on beyond its window. If so, schedule a check for its end."""
        is_extended = self._clock.now >= self._window_end_time
        return is_extended and not self._clock.check_deadline(self.end_time)
