"""Decides when a batch of fragments or votes is flushed.

A fixed delay would cut a slow burst into more batches, whose fsyncs and messages slow it further.
So the delay restarts with each new item, up to a limit. See journal/speed.md.
"""

import math

from tallynet.protocol.context import Context


class BatchTimer:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.start_batch()

    def start_batch(self) -> None:
        self._item_count = 0
        self._flush_time = self._latest_flush_time = math.inf

    def should_flush(self, item_count: int) -> bool:
        """Return whether a batch of now `item_count` items is due. If not, schedule a check."""
        now, timing = self._context.now, self._context.timing
        if item_count > self._item_count:
            if not self._item_count:
                self._latest_flush_time = now + timing.max_batch_delay_seconds
            self._item_count = item_count
            self._flush_time = min(now + timing.batch_delay_seconds, self._latest_flush_time)
        return self._context.wait_until(self._flush_time)
