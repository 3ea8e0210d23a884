"""A round with admitted votes goes on after any restart, although no running peer has a vote."""

import pytest

from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    start_network,
    start_peers,
)

PHONE_COUNT = 10


def start_with_offline_voters(server_count, voter_count):
    """Return a simulation in which only intermittent peers have voted, and all have stopped."""
    members = [
        build_member(index, is_intermittent=index >= server_count)
        for index in range(server_count + PHONE_COUNT)
    ]
    simulation = start_network(
        members, FIXED_RATES, target_participation_percent=100, target_timeout_seconds=40.0
    )
    phones = range(server_count, len(members))
    admit_votes(simulation, phones[:voter_count])
    simulation.stop_peers(phones)
    return simulation


@pytest.mark.parametrize("server_count", [1, 3, 5])
def test_round_becomes_final_after_all_always_on_peers_restart(server_count):
    simulation = start_with_offline_voters(server_count, PHONE_COUNT)
    leader = get_status(simulation, 0).cell_leader
    simulation.stop_peers(range(server_count))
    simulation.start_peers([leader])
    simulation.scheduler.advance_time(2)
    start_peers(simulation, range(server_count))

    assert len(simulation.wait_for_round(1, TIMEOUT_SECONDS).counted) == PHONE_COUNT


@pytest.mark.parametrize("is_wipe", [False, True])
def test_votes_are_reported_after_the_leader_and_the_proposer_restart(is_wipe):
    simulation = start_with_offline_voters(5, voter_count=4)
    status = get_status(simulation, 0)
    roles = {status.cell_leader, status.proposer}
    simulation.stop_peers(roles)
    if is_wipe:
        simulation.wipe_peer(status.cell_leader)
    simulation.start_peers(roles)
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)

    assert [get_status(simulation, peer).progress.vote_count for peer in range(5)] == [4] * 5
