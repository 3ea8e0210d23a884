"""A host that reboots without its peer refuses connections, although it has reset none."""

import pytest

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.simulation.scenario import build_member
from tests.simulation.support import FIXED_RATES, run_round, start_network, submit_votes

VOTER = 12


@pytest.mark.parametrize("reboot_seconds", [0.5, 8])
@pytest.mark.parametrize("rebooted_count", [1, 3])
@pytest.mark.parametrize("idle_seconds", [0, 60, 65])
def test_idle_voter_is_counted_after_a_power_loss_of_its_three_leaders(
    idle_seconds, rebooted_count, reboot_seconds
):
    members = [build_member(index, accepts_inbound=index != VOTER) for index in range(VOTER + 1)]
    simulation = start_network(members, FIXED_RATES)
    simulation.scheduler.advance_time(idle_seconds)
    epoch = simulation.chain.epoch
    leaders = epoch.layout.get_cell(VOTER).list_connected_leaders(epoch.height, NO_PEERS)
    for leader in leaders:
        simulation.network.transports[leader].is_silent = True
    simulation.stop_peers(leaders)
    submit_votes(simulation, set(range(VOTER)) - set(leaders))
    simulation.scheduler.advance_time(reboot_seconds)
    for leader in list(leaders)[:rebooted_count]:
        simulation.network.transports[leader].is_silent = False
    simulation.scheduler.advance_time(27 - reboot_seconds)

    assert VOTER in run_round(simulation, [VOTER]).counted
