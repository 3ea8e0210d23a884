"""A server's removal applies while rounds continue and one other server at a time is stopped."""

import pytest

from tests.simulation.removals import submit_removals, wait_for_removal
from tests.simulation.support import FIXED_RATES, run_round, start_network, start_peers

SERVER_COUNT = 12
LEAVING_SERVER = SERVER_COUNT - 1
ROUND_COUNT = 20
ROUND_INTERVAL_SECONDS = 1


@pytest.mark.parametrize("stopped_servers", [[2], range(2, 10)], ids=["same", "different"])
def test_removal_applies_although_each_round_lacks_one_server(stopped_servers):
    simulation = start_network(SERVER_COUNT, FIXED_RATES)
    for _ in range(3):
        run_round(simulation, range(SERVER_COUNT))
    submit_removals(simulation, 0, [LEAVING_SERVER])

    for round_index in range(ROUND_COUNT):
        server = stopped_servers[round_index % len(stopped_servers)]
        simulation.stop_peers([server])
        run_round(simulation, [peer for peer in simulation.registered if peer != server])
        start_peers(simulation, [server])
        simulation.scheduler.advance_time(ROUND_INTERVAL_SECONDS)
        if LEAVING_SERVER not in simulation.registered:
            return

    assert LEAVING_SERVER in simulation.chain.epoch.layout.leaving
    wait_for_removal(simulation, [LEAVING_SERVER])
    pytest.fail(f"server {LEAVING_SERVER} was removed only after all {ROUND_COUNT} rounds")
