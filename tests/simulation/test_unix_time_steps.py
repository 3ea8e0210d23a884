"""A step of the time of day changes no duration that a status reports."""

import pytest

from tallynet.protocol.environment.clock import PeerClock
from tallynet.runtime.driver import FILE_CHECK_INTERVAL_SECONDS
from tallynet.runtime.pace import MIN_STALL_SECONDS, STALL_ROUND_COUNT, PaceMonitor
from tests.simulation.support import FIXED_RATES, admit_votes, get_status, run_round, start_network


@pytest.mark.parametrize("round_seconds", [0, 600])
@pytest.mark.parametrize("step_seconds", [3_600, -3_600])
def test_step_during_a_round_does_not_change_the_pause_that_counts_as_a_stall(
    step_seconds, round_seconds, monkeypatch
):
    simulation, offset_seconds, monitor = start_network(3, FIXED_RATES), 10_000, PaceMonitor()
    scheduler = simulation.scheduler

    def record_status():
        monitor.record_status(get_status(simulation, 0), scheduler.now)
        scheduler.call_later(FILE_CHECK_INTERVAL_SECONDS, record_status)

    monkeypatch.setattr(PeerClock, "read_unix_time", lambda _: scheduler.now + offset_seconds)
    record_status()
    scheduler.advance_time(FILE_CHECK_INTERVAL_SECONDS)
    run_round(simulation, range(3))
    admit_votes(simulation, [0])
    offset_seconds += step_seconds
    scheduler.advance_time(round_seconds)
    run_round(simulation, [1, 2])
    scheduler.advance_time(FILE_CHECK_INTERVAL_SECONDS)

    spans = simulation.nodes[0].process.peer.requests.list_round_spans(1)
    stall_seconds = monitor.describe_pace(None, spans).stall_seconds

    if round_seconds:
        tolerance = 2 * FILE_CHECK_INTERVAL_SECONDS
        assert stall_seconds / STALL_ROUND_COUNT == pytest.approx(round_seconds, abs=tolerance)
    else:
        assert stall_seconds == MIN_STALL_SECONDS
