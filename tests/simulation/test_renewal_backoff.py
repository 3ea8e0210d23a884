"""Servers that come and go cost an open round few checkpoints."""

from random import Random

from tests.simulation.support import (
    FIXED_RATES,
    list_checkpoints,
    list_running_peers,
    request_checkpoint,
    run_round,
    start_network,
)

SERVERS = range(30)
FLAPPING_SERVERS = SERVERS[12:]


def test_renewals_back_off_although_each_has_other_servers():
    """hang-801."""
    simulation, random = start_network(len(SERVERS), FIXED_RATES, holders_per_cell=10), Random(0)

    for step in range(15):
        running = list_running_peers(simulation)
        simulation.stop_peers(random.sample([p for p in running if p in FLAPPING_SERVERS], 5))
        simulation.start_peers([peer for peer in SERVERS if peer not in running])
        if not step:
            request_checkpoint(simulation)
        simulation.scheduler.advance_time(20)

    # The delays are 0, 30, 60 and 120 s, except for a server that lacks data.
    renewals = [item for item in list_checkpoints(simulation) if item.returned_servers]
    assert 0 < len(renewals) <= 6
    run_round(simulation, list_running_peers(simulation))
