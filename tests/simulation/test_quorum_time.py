"""The time of a round's quorum outlives a proposer that did not see it."""

import pytest

from tests.simulation.support import (
    FIXED_RATES,
    admit_votes,
    get_status,
    start_network,
    start_peers,
    synchronize_unix_clocks,
)

TARGET_TIMEOUT_SECONDS = 120


@pytest.mark.xfail(strict=True, reason="hang-40: no report carries the quorum time")
def test_target_timeout_does_not_restart_when_the_first_proposer_returns(monkeypatch):
    simulation = start_network(
        5,
        FIXED_RATES,
        target_participation_percent=100,
        target_timeout_seconds=TARGET_TIMEOUT_SECONDS,
    )
    synchronize_unix_clocks(simulation, monkeypatch)
    proposer = get_status(simulation, 0).proposer
    simulation.stop_peers([proposer])
    admit_votes(simulation, set(range(5)) - {proposer})
    quorum_time = simulation.scheduler.now
    simulation.scheduler.advance_time(TARGET_TIMEOUT_SECONDS - 30)
    start_peers(simulation, [proposer])
    simulation.wait_for_round(1, 70)

    assert simulation.chain.decisions[-1].quorum_time == pytest.approx(quorum_time, abs=5)
