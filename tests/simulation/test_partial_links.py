"""Peers that cannot reach some of the others: broken routes, and outbound-only voters."""

import pytest

from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    run_round,
    start_network,
    start_peers,
    submit_votes,
)


@pytest.mark.parametrize("fault", ["restart", "silent loss", "silent loss of the standby too"])
def test_new_leader_waits_for_outbound_only_voters(fault):
    members = [build_member(index, accepts_inbound=index < 12) for index in range(20)]
    simulation = start_network(members, FIXED_RATES)
    epoch = simulation.chain.epoch
    leader, standby, *_ = epoch.layout.cells[0].iterate_leaders(epoch.height)
    lost_peers = {"restart": [], "silent loss": [leader]}.get(fault, [leader, standby])
    admit_votes(simulation, range(16))
    if lost_peers:
        simulation.cut_off_peers(lost_peers)
    else:
        simulation.stop_peers([leader])
        start_peers(simulation, [leader])
    simulation.scheduler.advance_time(20)

    assert simulation.last_final_round == 0
    submit_votes(simulation, range(16, 20))
    assert len(simulation.wait_for_round(1, TIMEOUT_SECONDS).counted) == 20


def test_round_does_not_wait_for_a_stopped_outbound_only_voter():
    members = [build_member(index, accepts_inbound=index < 12) for index in range(20)]
    simulation = start_network(members, FIXED_RATES)
    simulation.stop_peers([19])
    start_time = simulation.scheduler.now
    run_round(simulation, range(19))

    assert simulation.scheduler.now - start_time < FIXED_RATES.call_timeout_seconds
