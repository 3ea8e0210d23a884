"""Starts simulated peers that can tell a restart from a restore."""

from tests.simulation.support import (
    run_round,
    start_network,
)


def start_with_boot_records(peer_count):
    simulation = start_network(peer_count)
    for node in simulation.nodes.values():
        node.has_boot_record = True
    run_round(simulation, range(peer_count))
    simulation.scheduler.advance_time(3)  # until the decision is fsynced
    return simulation
