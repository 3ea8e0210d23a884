"""Submits different vectors of one voter, and waits for the answers."""

from tests.simulation.support import (
    PROBE_COUNT,
    start_network,
)

PEERS = range(8)
FIRST, SECOND, THIRD = ([value] * PROBE_COUNT for value in range(3))


def start_with_voter(**settings):
    """Return a simulation, and a peer without a leading role that votes `FIRST` in round 1."""
    simulation = start_network(len(PEERS), **settings)
    voter = simulation.chain.epoch.layout.cells[0].holders[-1]
    simulation.clients[voter].set_vector(1, FIRST)
    return simulation, voter
