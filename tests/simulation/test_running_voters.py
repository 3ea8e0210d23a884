"""A running voter keeps its straggler timeout, whatever happens to its connection to the leader."""

import pytest

from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    admit_votes,
    get_status,
    read_tally,
    run_round,
    start_network,
    start_peers,
)

KINDS = {
    "server": {},
    "outbound_only": {"accepts_inbound": False},
    "intermittent": {"is_intermittent": True},
}
LATE_SECONDS = 24  # after the quorum; the straggler timeout is 30 s
EARLY_LEASE_SECONDS = 60  # from a decision until a voter has sent its last message about that lease


def find_server(simulation, voter):
    """Return the one that knows whether `voter` is running: its cell's leader, or its gateway."""
    phone = simulation.nodes[voter].process.phone
    return phone.list_gateways()[0] if phone else get_status(simulation, voter).cell_leader


@pytest.fixture(params=[0, EARLY_LEASE_SECONDS], ids=["early_lease", "idle"])
def start_with_late_voter(request):
    def start_simulation(kind="outbound_only", server_count=8):
        """Return a simulation and its last peer."""
        voter = build_member(server_count, **KINDS[kind])
        simulation = start_network([*map(build_member, range(server_count)), voter], FIXED_RATES)
        simulation.scheduler.advance_time(request.param)
        return simulation, server_count

    return start_simulation


def assert_late_vote_counts(simulation, voter, seconds):
    last_final_round = simulation.last_final_round
    simulation.scheduler.advance_time(seconds)
    assert simulation.last_final_round == last_final_round
    assert voter in run_round(simulation, [voter]).counted


@pytest.mark.parametrize("kind", KINDS)
def test_reset_long_after_the_first_vote_excludes_no_voter(start_with_late_voter, kind):
    simulation, voter = start_with_late_voter(kind)
    admit_votes(simulation, range(voter))
    simulation.scheduler.advance_time(5)
    simulation.network.fail_connection(find_server(simulation, voter), voter)

    assert_late_vote_counts(simulation, voter, LATE_SECONDS - 5)


@pytest.mark.parametrize("kind", ["outbound_only", "intermittent"])
def test_reset_that_only_the_leader_sees_excludes_no_voter(start_with_late_voter, kind):
    simulation, voter = start_with_late_voter(kind)
    admit_votes(simulation, range(voter))
    simulation.scheduler.advance_time(3)
    cut = simulation.cut_off_peers([voter])
    simulation.network.fail_connection(find_server(simulation, voter), voter)
    simulation.scheduler.advance_time(0.1)
    simulation.network.remove_cut(cut)

    assert_late_vote_counts(simulation, voter, LATE_SECONDS - 3)


@pytest.mark.parametrize("idle_seconds", [0, 60])
def test_leader_that_returns_from_a_power_loss_waits_for_an_idle_voter(
    start_with_late_voter, idle_seconds
):
    simulation, voter = start_with_late_voter()
    leader = get_status(simulation, voter).cell_leader
    simulation.network.transports[leader].is_silent = True
    simulation.stop_peers([leader])
    start_peers(simulation, [leader])
    simulation.scheduler.advance_time(idle_seconds)
    admit_votes(simulation, range(voter))

    assert_late_vote_counts(simulation, voter, LATE_SECONDS)


def test_fourth_leader_waits_for_an_idle_voter_after_three_power_losses_and_a_reboot(
    start_with_late_voter,
):
    simulation, voter = start_with_late_voter(server_count=12)
    simulation.scheduler.advance_time(20)  # the voter has no ping outstanding
    epoch = simulation.chain.epoch
    leaders = epoch.layout.cells[0].list_connected_leaders(epoch.height)
    cut = simulation.cut_off_peers(leaders)
    simulation.stop_peers(leaders)
    simulation.network.remove_cut(cut)  # their hosts now refuse connections
    admit_votes(simulation, set(range(voter)) - set(leaders))

    assert_late_vote_counts(simulation, voter, LATE_SECONDS)


@pytest.mark.parametrize("pause_seconds", [3, EARLY_LEASE_SECONDS])
def test_voter_whose_tally_read_has_evicted_its_link_is_waited_for(
    start_with_late_voter, pause_seconds
):
    simulation, voter = start_with_late_voter(server_count=90)
    transport = simulation.network.transports[voter]
    run_round(simulation, range(voter + 1))
    simulation.scheduler.advance_time(pause_seconds)
    read_tally(simulation, voter, 1)
    for peer in range(voter):  # a read of a large tally opens as many connections
        transport.connect_peer(peer)
    simulation.scheduler.advance_time(3)
    if pause_seconds == EARLY_LEASE_SECONDS:  # before that, a renewal opens the link again
        assert get_status(simulation, voter).cell_leader not in transport._sockets
    admit_votes(simulation, range(voter))

    assert_late_vote_counts(simulation, voter, LATE_SECONDS)
