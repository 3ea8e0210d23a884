"""A step of the time of day changes no duration that a status reports."""

import pytest

from tallynet.protocol.environment.clock import PeerClock
from tallynet.runtime.pace import MIN_STALL_SECONDS, PaceMonitor
from tests.simulation.support import FIXED_RATES, admit_votes, run_round, start_network


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="history-10: spans use Unix times")
def test_step_during_a_round_does_not_lengthen_the_pause_that_counts_as_a_stall(monkeypatch):
    simulation, offset_seconds = start_network(3, FIXED_RATES), 1_000
    monkeypatch.setattr(
        PeerClock, "read_unix_time", lambda _: simulation.scheduler.now + offset_seconds
    )
    run_round(simulation, range(3))
    admit_votes(simulation, [0])
    offset_seconds += 3_600
    run_round(simulation, [1, 2])
    simulation.scheduler.advance_time(5)

    spans = simulation.nodes[0].process.peer.requests.list_round_spans(1)

    assert PaceMonitor().describe_pace(None, spans).stall_seconds == MIN_STALL_SECONDS
