"""No setting creates a cell that one lost disk destroys."""

import pytest

from tallynet.protocol.genesis import Settings
from tallynet.simulation.runner import run_scenario
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tests.simulation.maintenance import replace_disk
from tests.simulation.support import (
    FIXED_RATES,
    admit_votes,
    allow_undersized_cells,
    read_tally,
    run_round,
    start_network,
)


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


@pytest.mark.parametrize("seed", range(12))
def test_documented_maintenance_loses_nothing_with_small_cells(seed):
    settings = Settings(probe_count=5, class_count=3, holders_per_cell=1 + seed % 4)
    genesis = build_genesis(settings, map(build_member, range(3 + seed % 11)))
    scenario = Scenario(seed=seed, genesis=genesis, is_maintenance=True)

    assert run_scenario(scenario).failure is None
