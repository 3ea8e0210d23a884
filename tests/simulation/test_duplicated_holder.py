"""Two quorums of a cell of three can share one key, so only one process of that key is fresh."""

import pytest

from tallynet.protocol.environment.disk_record import DiskOrigin
from tallynet.protocol.replication.freshness import Freshness
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    list_abort_reasons,
    list_running_peers,
    record_order,
    run_round,
    start_network,
    start_peers,
)

PEER_COUNT = 16
FLEETS = pytest.mark.parametrize(("server_count", "holders_per_cell"), [(3, 96), (12, 3)])


def start_small_cells(server_count, holders_per_cell):
    members = [build_member(i, accepts_inbound=i < server_count) for i in range(PEER_COUNT)]
    simulation = start_network(members, FIXED_RATES, holders_per_cell=holders_per_cell)
    run_round(simulation, range(PEER_COUNT))
    simulation.scheduler.advance_time(60)  # until a decision has recorded the sum
    return simulation, simulation.chain.epoch.layout.get_cell(PEER_COUNT - 1).holders


def start_duplicate(simulation, peer, storage, monkeypatch):
    """The simulator has one process for each key. This one acts as if it had run all along."""
    initialize, height = Freshness.__init__, simulation.chain.epoch.height

    def initialize_with_proof(freshness, *arguments):
        initialize(freshness, *arguments)
        freshness._apply_proof(height - 1, is_held=False)

    simulation.stop_peers([peer])
    simulation.nodes[peer].replace_storage(storage)
    simulation.invariants._starts.pop(peer)
    simulation.invariants._earlier_heights.pop(peer)
    with monkeypatch.context() as patch:
        patch.setattr(Freshness, "__init__", initialize_with_proof)
        simulation.start_peers([peer])


@FLEETS
def test_duplicate_of_a_holder_drops_no_acknowledged_vote(
    server_count, holders_per_cell, monkeypatch
):
    simulation, (informed, duplicated, uninformed) = start_small_cells(
        server_count, holders_per_cell
    )
    voter, storage = PEER_COUNT - 1, simulation.nodes[duplicated].storage.copy_contents()
    storage.origin = DiskOrigin.UNVERIFIED
    cut = simulation.cut_off_peers([uninformed])
    admit_votes(simulation, [voter])
    simulation.stop_peers([voter, informed])
    start_duplicate(simulation, duplicated, storage, monkeypatch)
    simulation.network.remove_cut(cut)
    for peer in list_running_peers(simulation):
        simulation.clients[peer].submit_vote(2)

    final_round = simulation.wait_for_round(2, 3 * TIMEOUT_SECONDS)

    assert voter in final_round.counted or list_abort_reasons(simulation)


@FLEETS
def test_cell_of_three_continues_without_one_holder_after_a_reboot(server_count, holders_per_cell):
    simulation, holders = start_small_cells(server_count, holders_per_cell)
    simulation.stop_peers(holders[1:2])
    start_peers(simulation, holders[1:2])
    run_round(simulation, range(PEER_COUNT))
    simulation.stop_peers(simulation.chain.epoch.layout.get_cell(holders[1]).holders[-1:])

    run_round(simulation, list_running_peers(simulation))

    assert not list_abort_reasons(simulation)


@FLEETS
def test_first_height_of_version_8_continues_without_one_holder(server_count, holders_per_cell):
    """upgrade-32."""
    members = [build_member(i, accepts_inbound=i < server_count) for i in range(PEER_COUNT)]
    simulation = start_network(
        members, FIXED_RATES, holders_per_cell=holders_per_cell, cluster_version=7
    )
    record_order(simulation, cluster_version=8)
    run_round(simulation, range(PEER_COUNT))
    epoch = simulation.chain.epoch
    assert epoch.settings.cluster_version == 8
    simulation.stop_peers(epoch.layout.cells[0].holders[-1:])

    run_round(simulation, list_running_peers(simulation))

    assert not list_abort_reasons(simulation)
