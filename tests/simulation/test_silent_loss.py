"""From a silent mass loss until every cell has closed, the waits of all roles overlap."""

from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    list_checkpoints,
    run_round,
    start_network,
)

PEER_COUNT = 48


def test_servers_that_return_to_an_idle_round_get_their_roles_without_the_wait_after_a_heal():
    simulation = start_network(PEER_COUNT, FIXED_RATES, holders_per_cell=16)
    cut = simulation.cut_off_peers(range(14))
    run_round(simulation, range(14, PEER_COUNT))
    simulation.scheduler.advance_time(10)
    simulation.network.remove_cut(cut)
    heal_time = simulation.scheduler.now
    simulation.wait_until(lambda: list_checkpoints(simulation), TIMEOUT_SECONDS, "the checkpoint")

    assert not simulation.chain.epoch.layout.absent
    assert simulation.scheduler.now - heal_time < FIXED_RATES.demand_lease_seconds
