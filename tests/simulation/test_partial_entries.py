"""`first_missing_round` is set while too few holders store a vote of the open attempt."""

import pytest

from tallynet.protocol.messages.dispersal import Receipts, StoreFragments
from tallynet.protocol.records.cell_log import CellState
from tallynet.simulation.redundancy import wait_for_shares
from tests.simulation.maintenance import start_servers_and_phones
from tests.simulation.missing_rounds import (
    check_round_stays_missing,
    is_round_missing,
    list_unrepaired_rounds,
)
from tests.simulation.outages import PHONES, SERVERS, VOTER, lose_disks
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    list_checkpoints,
    list_running_peers,
    run_round,
    start_network,
    submit_votes,
)


def start_idle_network(seed=0):
    """Return the simulation, and its servers in the order in which they lead."""
    simulation = start_servers_and_phones(len(SERVERS), len(PHONES), seed)
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    epoch = simulation.chain.epoch
    return simulation, list(epoch.layout.cells[0].iterate_leaders(epoch.height))[: len(SERVERS)]


def check_holder_preserves_vote(simulation, holder):
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    lose_disks(simulation, set(SERVERS) - {holder})
    assert VOTER in run_round(simulation, range(VOTER)).counted


@pytest.mark.parametrize("rank", range(3))
def test_holder_misses_a_vote_during_a_short_cut(rank):
    simulation, leaders = start_idle_network()
    cut = simulation.cut_off_peers([leaders[rank]])
    admit_votes(simulation, [VOTER])
    simulation.stop_peers([VOTER])
    simulation.network.remove_cut(cut)
    check_holder_preserves_vote(simulation, leaders[rank])


def test_holder_misses_only_the_log_entry(monkeypatch):
    simulation, (leader, _, holder) = start_idle_network()
    peer, cuts = simulation.nodes[leader].process.peer, []
    handle_message = peer.handle_message

    def cut_off_after_receipt(sender, message, now):
        if sender == holder and type(message) is Receipts and message.receipts and not cuts:
            cuts.append(simulation.cut_off_peers([holder]))
        handle_message(sender, message, now)

    monkeypatch.setattr(peer, "handle_message", cut_off_after_receipt)
    admit_votes(simulation, [VOTER])
    simulation.stop_peers([VOTER])
    simulation.network.remove_cut(cuts[0])
    check_holder_preserves_vote(simulation, holder)


def test_round_stays_missing_after_the_leader_has_stopped():
    simulation, (leader, witness, holder) = start_idle_network()
    simulation.cut_off_peers([holder])
    admit_votes(simulation, [VOTER])
    simulation.stop_peers([VOTER, leader])
    check_round_stays_missing(simulation, [witness], 60)


def test_stopped_holder_that_the_redundancy_does_not_need_leaves_no_round_missing():
    simulation = start_servers_and_phones(5, 0)
    simulation.stop_peers([4])
    admit_votes(simulation, [0])
    wait_for_shares(simulation, TIMEOUT_SECONDS)


def test_leader_that_stops_after_a_vote_leaves_no_round_unrepaired():
    simulation, leaders = start_idle_network()
    admit_votes(simulation, [VOTER])
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    simulation.stop_peers([VOTER, leaders[0]])
    simulation.scheduler.advance_time(60)
    assert not list_unrepaired_rounds(simulation)
    assert is_round_missing(simulation, leaders[1:])  # the loss can take both of them


def test_votes_without_a_fault_leave_no_round_missing():
    simulation = start_servers_and_phones(10, 0)
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    submit_votes(simulation, range(3))
    for _ in range(500):
        simulation.scheduler.advance_time(0.01)
        assert not is_round_missing(simulation, list_running_peers(simulation))
    assert get_status(simulation, 0).vote == "admitted"


def test_votes_without_a_fault_cause_no_checkpoint_with_scarce_holders():
    simulation, _ = start_idle_network()
    admit_votes(simulation, [VOTER])
    simulation.scheduler.advance_time(60)
    assert not is_round_missing(simulation, SERVERS)
    assert not list_checkpoints(simulation)


def test_vote_that_is_admitted_before_its_last_receipts_causes_no_checkpoint():
    simulation = start_servers_and_phones(14, 16)
    holders = simulation.chain.epoch.layout.cells[0].holders

    def lose_receipts(process, _, frame):
        if process.index in holders[2:4]:
            frame[:] = [message for message in frame if type(message) is not Receipts]

    simulation.hooks.on_send.insert(0, lose_receipts)
    admit_votes(simulation, [29])
    simulation.scheduler.advance_time(60)
    acceptor = simulation.nodes[holders[0]].process.peer._sequence.attempt.holder._acceptor
    assert CellState(acceptor.state.log.entries).lacking_holders
    assert not is_round_missing(simulation, range(14)) and not list_checkpoints(simulation)


@pytest.mark.parametrize("is_round_final", [False, True])
def test_reachable_holder_that_gets_no_fragment_reports_the_round(is_round_final, unrecorded_sums):
    simulation, (_, _, holder) = start_idle_network()

    def lose_fragments(_, destination, frame):
        if destination == holder:
            frame[:] = [message for message in frame if type(message) is not StoreFragments]

    simulation.hooks.on_send.insert(0, lose_fragments)
    admit_votes(simulation, [VOTER])
    simulation.hooks.on_send.remove(lose_fragments)
    if is_round_final:
        run_round(simulation, range(VOTER))
    simulation.scheduler.advance_time(5)
    assert is_round_missing(simulation, [holder])

    unrecorded_sums()
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    assert not simulation.chain.get_ledger(1).batches and simulation.chain.get_ledger(1).sum


@pytest.mark.parametrize(("peer_count", "holders_per_cell"), [(7, 96), (6, 3), (24, 4), (40, 10)])
def test_fast_rounds_leave_no_round_missing(peer_count, holders_per_cell, request):
    if holders_per_cell == 4:  # a random loss can take such a cell, which the status reports
        request.getfixturevalue("unreported_small_cells")
    simulation = start_network(
        peer_count, FIXED_RATES, holders_per_cell=holders_per_cell, retained_round_count=10
    )
    missing_count = 0
    for _ in range(15):
        run_round(simulation, range(peer_count))
        for _ in range(4):
            simulation.scheduler.advance_time(0.5)
            rounds = [get_status(simulation, p).first_missing_round for p in range(peer_count)]
            missing_count += any(rounds)
    assert missing_count == 0
