"""A fleet in which some servers are absent, and others lose their disks."""

from tests.simulation.support import (
    start_peers,
)

SERVERS, PHONES = range(3), range(3, 12)
ABSENT_SERVERS, VOTER = [1, 2], 11


def lose_disks(simulation, peers):
    for peer in peers:
        simulation.wipe_peer(peer)
    start_peers(simulation, peers)
