"""Once `first_missing_round` is null on all running peers, retained rounds have full redundancy."""

import pytest

from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.dispersal import StoreFragments
from tallynet.protocol.messages.relay import RelayRequest
from tallynet.simulation.redundancy import check_redundancy, wait_for_shares
from tests.simulation.maintenance import read_all_tallies, remove_peers, replace_disk
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    allow_undersized_cells,
    get_status,
    join_peers,
    list_running_peers,
    read_tally,
    run_round,
    start_network,
    start_peers,
    submit_votes,
    synchronize_unix_clocks,
)


def run_rounds(simulation, count):
    for _ in range(count):
        run_round(simulation, list_running_peers(simulation))


def require_redundancy(simulation):
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    check_redundancy(simulation)


def test_rounds_have_their_redundancy_after_all_servers_are_replaced():
    simulation = start_network(10, FIXED_RATES)
    run_rounds(simulation, 8)
    join_peers(simulation, 10)
    remove_peers(simulation, range(10))
    require_redundancy(simulation)

    simulation.stop_peers([10, 11, 18])
    read_all_tallies(simulation)


def test_rounds_have_their_redundancy_after_failed_servers_are_replaced():
    simulation = start_network(10, FIXED_RATES)
    run_rounds(simulation, 8)
    simulation.stop_peers(range(3))
    join_peers(simulation, 3)
    remove_peers(simulation, range(3))
    require_redundancy(simulation)


def test_joins_add_redundancy_to_old_rounds():
    simulation = start_network(4, FIXED_RATES)
    run_rounds(simulation, 2)
    join_peers(simulation, 6)
    require_redundancy(simulation)

    simulation.stop_peers(range(3))
    read_all_tallies(simulation)


def test_round_from_an_outage_has_its_redundancy_before_the_holders_return():
    simulation = start_network(10, FIXED_RATES)
    simulation.stop_peers(range(3))
    run_rounds(simulation, 1)
    require_redundancy(simulation)

    start_peers(simulation, range(3))
    run_rounds(simulation, 1)
    for peer in range(3, 10):
        replace_disk(simulation, peer)
    require_redundancy(simulation)


def test_holder_fetches_a_single_fragment_that_it_missed():
    simulation = start_network(24, FIXED_RATES)

    def lose_fragments(_, destination, frame):
        if destination in simulation.chain.epoch.layout.cells[0].holders[-7:]:
            frame[:] = [message for message in frame if type(message) is not StoreFragments]

    simulation.hooks.on_send.insert(0, lose_fragments)
    admit_votes(simulation, [simulation.chain.epoch.layout.cells[0].holders[0]])
    simulation.hooks.on_send.remove(lose_fragments)
    run_rounds(simulation, 1)
    require_redundancy(simulation)


def test_wiped_repairer_restores_the_fragments_of_holders_that_are_long_absent(monkeypatch):
    simulation = start_network(10, Timing(repair_delay_seconds=300, measurement_interval_seconds=0))
    synchronize_unix_clocks(simulation, monkeypatch)
    run_rounds(simulation, 2)
    simulation.stop_peers(range(3))
    run_rounds(simulation, 1)
    simulation.scheduler.advance_time(300)
    run_rounds(simulation, 1)
    for peer in range(3):
        simulation.wipe_peer(peer)
    require_redundancy(simulation)

    for peer in range(3, 10):
        replace_disk(simulation, peer)
        check_redundancy(simulation)
        run_rounds(simulation, 1)


@pytest.mark.usefixtures("unrecorded_sums")
def test_absence_moves_no_fragment_and_leaves_an_earlier_round_missing(monkeypatch):
    synchronize_unix_clocks(simulation := start_network(10, FIXED_RATES), monkeypatch)
    run_rounds(simulation, 1)
    height = run_round(simulation, range(10)).decision.height
    simulation.stop_peers(range(3))
    run_rounds(simulation, 2)
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    peers = [process.peer.requests for process in simulation.list_processes()]

    assert 1 in {peer.get_status().first_missing_round for peer in peers}
    stores = [p.peer._height_states.get_store(height) for p in simulation.list_processes()]
    assert {len(indices) for store in stores for indices in store.fragments.values()} == {1}


def test_round_with_cells_of_one_holder_gets_a_second_copy(monkeypatch):
    with monkeypatch.context() as patch:
        allow_undersized_cells(patch)
        simulation = start_network(5, FIXED_RATES, holders_per_cell=1)
    run_rounds(simulation, 1)
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    for peer in range(5):
        replace_disk(simulation, peer)

    read_tally(simulation, 0, 1)


def test_handover_finds_fragments_on_more_than_64_leaving_servers():
    simulation = start_network(4, FIXED_RATES)
    run_rounds(simulation, 3)
    join_peers(simulation, 46)
    remove_peers(simulation, range(4))
    join_peers(simulation, 70)
    simulation.request_removal(simulation.nodes[119].process, range(4, 116))
    simulation.wait_until(lambda: len(simulation.registered) == 4, TIMEOUT_SECONDS, "the removal")
    simulation.stop_peers(range(4, 116))

    read_all_tallies(simulation)


def test_status_is_not_null_before_fetched_labels_are_fsynced():
    simulation = start_network(5, FIXED_RATES)
    peer = simulation.chain.epoch.layout.ranked[-1]
    storage, has_labels_in_memory = simulation.nodes[peer].storage, False

    def lose_proposal(_, destination, frame):
        if destination == peer:
            frame[:] = [message for message in frame if type(message) is not RelayRequest]

    simulation.hooks.on_send.insert(0, lose_proposal)
    submit_votes(simulation, range(5))
    while not storage.read_row(Key(Table.LABELS, 1)):
        if (status := get_status(simulation, peer)).last_final_round:
            has_labels_in_memory = True
            assert status.first_missing_round == 1
        simulation.scheduler.advance_time(0.001)
    assert has_labels_in_memory
