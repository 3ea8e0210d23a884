"""hang-132: a tally that always takes longer than its first timeout still finishes."""

import pytest

from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.messages.links import Pong
from tallynet.protocol.messages.tallying import TaskResult
from tallynet.protocol.services.tallying import work_queue
from tallynet.protocol.services.tallying.slice_counter import SliceCounter
from tests.simulation.support import list_abort_reasons, start_network, submit_votes

TRANSFER_SECONDS = 50


def test_tally_timeout_doubles_until_a_slow_tally_finishes():
    simulation, start_times = start_network(6, Timing(tally_timeout_seconds=20)), {}

    def delay_results(_process, _destination, frame):
        now = simulation.scheduler.now
        for index, message in enumerate(frame):
            if type(message) is TaskResult and (
                now < start_times.setdefault(message.height, now) + TRANSFER_SECONDS
            ):
                frame[index] = Pong(message.height, chain_tag=message.chain_tag)

    simulation.hooks.on_send.insert(0, delay_results)
    for round_number in (1, 2):
        submit_votes(simulation, range(6))
        simulation.wait_for_round(round_number, 400)
        simulation.wait_for_catch_up(range(6), 10)

    assert list_abort_reasons(simulation) == 2 * [
        f"the tally has not finished {seconds} s after the last Close" for seconds in (20, 40)
    ]


@pytest.mark.parametrize(("counting_seconds", "is_aborted"), [(100, False), (300, True)])
@pytest.mark.parametrize("layout", [{}, {"holders_per_cell": 3, "merge_radix": 2}])
def test_advancing_tally_is_aborted_only_after_twelve_timeouts(
    monkeypatch, layout, counting_seconds, is_aborted
):
    simulation = start_network(12, Timing(tally_timeout_seconds=20), **layout)
    end_time, apply_set = (
        simulation.scheduler.now + counting_seconds,
        SliceCounter._apply_closed_set,
    )

    def apply_slowly(counter, closed_set):
        if simulation.scheduler.now < end_time:
            yield 10**9
        else:
            yield from apply_set(counter, closed_set)

    monkeypatch.setattr(work_queue, "RESUME_DELAY_SECONDS", 1)
    monkeypatch.setattr(SliceCounter, "_apply_closed_set", apply_slowly)
    submit_votes(simulation, range(12))
    simulation.wait_for_round(1, 400)

    reason = "the tally has not finished 240 s after the last Close"
    assert list_abort_reasons(simulation) == [reason] * is_aborted
