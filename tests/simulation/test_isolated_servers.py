"""A few servers that lose their links to the other servers take no role from those."""

import pytest

from tests.simulation.support import (
    TIMEOUT_SECONDS,
    cut_links,
    list_abort_reasons,
    run_round,
    start_fleet,
    submit_votes,
)


@pytest.mark.parametrize("isolated", [[1], [2], [1, 2]])
@pytest.mark.parametrize("delay_seconds", [0, 120])
def test_isolated_servers_abort_no_attempt_of_the_other_servers(isolated, delay_seconds):
    """retest-24: with the outbound-only peers, they are a quorum too."""
    simulation, servers, _ = start_fleet(6, 0, 10)
    others = set(simulation.nodes) - set(isolated)
    run_round(simulation, simulation.nodes)
    simulation.scheduler.advance_time(3)
    cut_links(simulation, isolated, others.intersection(servers))

    for round_number in (2, 3):
        submit_votes(simulation, isolated)
        simulation.scheduler.advance_time(delay_seconds)
        submit_votes(simulation, others)
        counted = simulation.wait_for_round(round_number, TIMEOUT_SECONDS).counted
        assert counted.keys() >= (simulation.nodes.keys() if delay_seconds else others)
        simulation.wait_for_catch_up(simulation.nodes, TIMEOUT_SECONDS)

    assert not list_abort_reasons(simulation)
    assert others.intersection(servers) <= set(simulation.chain.epoch.layout.cells[0].holders)


def test_isolated_server_aborts_no_attempt_that_is_open_for_half_an_hour():
    simulation, servers, _ = start_fleet(6, 0, 10)
    cut_links(simulation, [1], set(servers) - {1})

    submit_votes(simulation, [1])
    simulation.scheduler.advance_time(1_800)

    assert not list_abort_reasons(simulation)
