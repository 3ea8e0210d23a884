import math

import pytest

from tallynet.protocol.environment.batch_timer import BatchTimer
from tests.protocol.support import PeerParts


def list_flush_times(arrival_times):
    parts = PeerParts(1_000)
    timer, pending_times, flush_times, item_count = (
        BatchTimer(parts.environment),
        [*arrival_times],
        [],
        0,
    )
    parts.begin_check(0)
    while (now := min([parts.clock.deadline, *pending_times])) < math.inf:
        parts.begin_check(now)
        if now in pending_times:
            pending_times.remove(now)
            item_count += 1
        if timer.should_flush(item_count):
            flush_times.append(now)
            timer.start_batch()
            item_count = 0
    return flush_times


@pytest.mark.parametrize(
    ("arrival_times", "expected_flush_times"),
    [
        pytest.param([1, 5], [1.4, 5.4], id="single items"),
        pytest.param([1, 1.3, 1.6], [2], id="a burst is one batch"),
        pytest.param([1, 1.35, 1.7, 2.05, 2.4], [2.2, 2.8], id="a stream is flushed at the limit"),
    ],
)
def test_batch_is_flushed_after_its_last_item_or_at_the_limit(arrival_times, expected_flush_times):
    assert list_flush_times(arrival_times) == pytest.approx(expected_flush_times)
