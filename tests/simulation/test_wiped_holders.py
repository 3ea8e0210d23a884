"""A server without a role replaces a cell whose holders have lost their disks."""

import pytest

from tests.simulation.support import TIMEOUT_SECONDS, run_round, start_fleet, start_peers


@pytest.mark.parametrize("is_paused", [False, True])
@pytest.mark.parametrize(("server_count", "stopped_count"), [(3, 0), (6, 1)])
def test_wiped_holders_catch_up_in_an_idle_network(server_count, stopped_count, is_paused):
    """retest-43: the outbound-only peers reach the holders, as they would in a split."""
    simulation, (omitted, *holders), _ = start_fleet(server_count, 0, 10)
    process, wiped = simulation.nodes[omitted].process, holders[stopped_count:]
    run_round(simulation, simulation.nodes)
    simulation.scheduler.advance_time(3)
    if is_paused:
        process.pause()
    else:
        simulation.stop_peers([omitted])
    run_round(simulation, set(simulation.nodes) - {omitted})
    simulation.scheduler.advance_time(5)
    assert omitted in simulation.chain.epoch.layout.absent

    simulation.stop_peers(holders)
    for holder in wiped:
        simulation.wipe_peer(holder)
    if is_paused:
        process.resume()
    else:
        simulation.start_peers([omitted])
    simulation.scheduler.advance_time(2)  # it becomes the proposer
    start_peers(simulation, wiped)

    running = set(simulation.nodes) - set(holders[:stopped_count])
    simulation.wait_for_catch_up(running, TIMEOUT_SECONDS)
    assert run_round(simulation, running).counted.keys() == running
