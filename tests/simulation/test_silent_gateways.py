"""A round awaits the running phone of a silent gateway, also with a second fault."""

import pytest

from tests.simulation.late_voters import assert_vote_counts, start_with_late_voter
from tests.simulation.support import admit_votes, cut_links


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="votes-32: it still hears a server")
def test_round_waits_for_the_phone_of_two_servers_that_are_cut_off_together():
    simulation, voter = start_with_late_voter("phone")
    gateway = simulation.nodes[voter].process.phone.list_gateways()[0]
    companion, *servers = sorted(set(range(voter)) - {gateway})
    cut_links(simulation, [gateway, companion], servers)
    simulation.scheduler.advance_time(2)
    admit_votes(simulation, servers)

    assert_vote_counts(simulation, voter, 20)
