"""Destroys rows of a simulated disk."""

from tests.simulation.support import (
    run_round,
    start_network,
)


def destroy_rows(simulation, peer, *keys):
    node = simulation.nodes[peer]
    node.stop_process()
    node.storage.destroy_rows(keys)


def start_with_rounds(peer_count, round_count):
    simulation = start_network(peer_count)
    for _ in range(round_count):
        run_round(simulation, range(peer_count))
    simulation.scheduler.advance_time(3)  # until the last decision is fsynced
    return simulation
