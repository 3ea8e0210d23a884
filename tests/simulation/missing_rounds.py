"""Checks `first_missing_round` on simulated peers."""

from unittest.mock import patch

from tallynet.protocol.roles.maintenance.silent_servers import SilentServers
from tests.simulation.support import (
    get_status,
)


def is_round_missing(simulation, peers):
    return any(get_status(simulation, peer).first_missing_round == 1 for peer in peers)


def check_round_stays_missing(simulation, peers, seconds, summed_voter=None):
    """With `summed_voter`, a recorded sum that has its vote may end the wait."""
    for _ in range(2 * seconds):
        simulation.scheduler.advance_time(0.5)
        if summed_voter is None or summed_voter not in simulation.chain.epoch.ledger.summed_voters:
            assert is_round_missing(simulation, peers)


def list_unrepaired_rounds(simulation):
    """Return the rounds that running peers report for another cause than an unreachable server."""
    with patch.object(SilentServers, "find_missing_round", return_value=None):
        statuses = [item.peer.requests.get_status() for item in simulation.list_processes()]
    rounds = {status.first_missing_round for status in statuses}
    return sorted(rounds - {None})
