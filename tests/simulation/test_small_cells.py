"""No setting creates a cell that one lost disk destroys."""

import pytest

from tests.simulation.support import (
    FIXED_RATES,
    admit_votes,
    allow_undersized_cells,
    read_tally,
    run_round,
    start_network,
)
from tests.simulation.test_maintenance import replace_disk


def list_cell_sizes(simulation, height):
    return [len(cell.holders) for cell in simulation.chain.get_epoch(height).layout.cells]


@pytest.mark.parametrize("holders_per_cell", [1, 2, 3])
@pytest.mark.parametrize("peer_count", [5, 8])
def test_disks_can_be_replaced_in_turn_with_any_cell_size(peer_count, holders_per_cell):
    simulation = start_network(peer_count, FIXED_RATES, holders_per_cell=holders_per_cell)
    run_round(simulation, range(peer_count))
    admit_votes(simulation, [0])
    for peer in range(peer_count):
        replace_disk(simulation, peer)

    read_tally(simulation, 0, 1)
    assert 0 in run_round(simulation, range(1, peer_count)).counted


def test_network_with_undersized_cells_keeps_their_layout_and_creates_no_more(monkeypatch):
    with monkeypatch.context() as patch:
        allow_undersized_cells(patch)
        simulation = start_network(6, FIXED_RATES, holders_per_cell=1)
        run_round(simulation, range(6))
    height = run_round(simulation, range(6)).decision.height

    assert list_cell_sizes(simulation, height) == [1] * 6
    assert list_cell_sizes(simulation, height + 1) == [3, 3]
    for round_number in (1, 2):
        read_tally(simulation, 0, round_number)
