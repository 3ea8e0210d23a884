"""A round whose listed votes suffice ends without its holders, although no voter is waiting."""

import pytest

from tests.simulation.support import (
    TIMEOUT_SECONDS,
    admit_votes,
    begin_checkpoint,
    cut_links,
    run_round,
    start_fleet,
    start_peers,
)


@pytest.mark.parametrize("is_stopped", [False, True])
def test_other_servers_end_a_round_whose_quorum_of_votes_is_in_a_stored_sum(is_stopped):
    """hang-944: no voter asks for an admission, and no fold misses an input."""
    simulation, servers, _ = start_fleet(5, 0, 10, straggler_timeout_seconds=40.0)
    holders, omitted, outbound_only = servers[:3], servers[3:], list(range(5, 15))
    chain = simulation.chain
    simulation.stop_peers(omitted)
    run_round(simulation, [*holders, *outbound_only])
    cut_links(simulation, holders, omitted)
    start_peers(simulation, omitted)
    admit_votes(simulation, [*holders, *outbound_only[:-1]])
    for _ in range(2):
        begin_checkpoint(simulation)
        simulation.scheduler.advance_time(10)
    assert chain.epoch.ledger.sum is not None and not chain.epoch.ledger.batches

    cut_links(simulation, holders, outbound_only[2:])
    simulation.stop_peers(holders if is_stopped else [])

    voters = set(simulation.wait_for_round(2, 4 * TIMEOUT_SECONDS).counted)
    assert voters >= {*outbound_only[:-1], *([] if is_stopped else holders)}
