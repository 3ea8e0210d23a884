"""A round awaits the running phone of a silent gateway, also with a second fault."""

import pytest

from tests.simulation.late_voters import assert_vote_counts, start_with_late_voter
from tests.simulation.support import TIMEOUT_SECONDS, admit_votes, cut_links


def cut_off_gateway(simulation, voter, companion_offset):
    """Cut off the phone's gateway together with another server. Return the remaining servers."""
    gateway = simulation.nodes[voter].process.phone.list_gateways()[0]
    servers = sorted(set(range(voter)) - {gateway})
    cut_links(simulation, [gateway, servers.pop(companion_offset)], servers)
    return servers


@pytest.mark.parametrize("cut_seconds", [2, 30])
@pytest.mark.parametrize("companion_offset", range(8))
def test_round_waits_for_the_phone_of_two_servers_that_are_cut_off_together(
    companion_offset, cut_seconds
):
    simulation, voter = start_with_late_voter("phone")
    servers = cut_off_gateway(simulation, voter, companion_offset)
    simulation.scheduler.advance_time(cut_seconds)
    admit_votes(simulation, servers)

    assert_vote_counts(simulation, voter, 20)


@pytest.mark.parametrize("companion_offset", range(8))
def test_next_round_waits_for_the_phone_of_two_servers_that_are_cut_off_together(companion_offset):
    simulation, voter = start_with_late_voter("phone", straggler_timeout_seconds=120)
    admit_votes(simulation, [voter])
    servers = cut_off_gateway(simulation, voter, companion_offset)
    admit_votes(simulation, servers)
    simulation.wait_for_round(1, TIMEOUT_SECONDS)
    simulation.wait_for_catch_up(servers, TIMEOUT_SECONDS)
    admit_votes(simulation, servers)

    assert_vote_counts(simulation, voter, 60)
