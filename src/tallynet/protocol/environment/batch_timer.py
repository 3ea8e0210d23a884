"""Decides when a batch of fragments or votes is flushed.

A fixed delay would cut a slow burst into more batches, whose fsyncs and messages slow it further.
So the delay restarts with each new item, up to a limit. See journal/speed.md.
"""

import math

from tallynet.protocol.environment.environment import Environment


class BatchTimer:
    def __init__(self, environment: Environment) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self.start_batch()

    def start_batch(self) -> None:
        self._item_count = 0
        self._flush_time = self._latest_flush_time = math.inf

    def should_flush(self, item_count: int) -> bool:
        """Return whether a batch of now `item_count` items is due. If not, schedule a check."""
        now, timing = self._clock.now, self._timing
        if item_count > self._item_count:
            if not self._item_count:
                self._latest_flush_time = now + timing.max_batch_delay_seconds
            self._item_count = item_count
            self._flush_time = min(now + timing.batch_delay_seconds, self._latest_flush_time)
        return self._clock.check_deadline(self._flush_time)
