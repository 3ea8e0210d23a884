"""Outbound-only voters reach a leader that is no holder, and none of their cell's holders."""

from tests.simulation.support import list_abort_reasons, submit_votes
from tests.simulation.test_connected_quorum import cut_links, start_mixed_fleet

SERVER_COUNT, PEER_COUNT, QUORUM = 10, 20, 12


def test_abort_gives_other_holders_to_the_voters_that_the_quorum_needs():
    simulation = start_mixed_fleet(
        SERVER_COUNT, PEER_COUNT, holders_per_cell=3, straggler_timeout_seconds=2
    )
    phones = set(range(SERVER_COUNT, PEER_COUNT))
    cell = next(c for c in simulation.chain.epoch.layout.cells if set(c.other_voters) - phones)
    cut_links(simulation, cell.holders, phones)
    others = [peer for peer in range(PEER_COUNT) if peer not in cell.voters]
    submit_votes(simulation, [*cell.other_voters, *others][:QUORUM])

    simulation.wait_for_round(1, 300)
    assert len(list_abort_reasons(simulation)) <= 2
