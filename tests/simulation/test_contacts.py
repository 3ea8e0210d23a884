"""A simulated peer keeps its contacts outside its storage, as a real one does."""

from tests.simulation.mixed_fleets import start_mixed_fleet
from tests.simulation.support import join_peers, run_round, start_peers


def test_wiped_phone_reaches_the_servers_that_joined_after_the_genesis():
    simulation = start_mixed_fleet(1, 2)
    join_peers(simulation, 5)
    run_round(simulation, simulation.nodes)
    simulation.stop_peers([0])
    simulation.wipe_peer(1)

    start_peers(simulation, [1])

    assert 1 in run_round(simulation, range(1, 7)).counted
