"""A peer leaves only on evidence or the operator's confirmation, and the chain has its removal."""

import pytest

from tallynet.consensus.messages import Accept
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.dispersal import StoreFragments
from tallynet.protocol.messages.history import LabelsReply
from tallynet.protocol.messages.tallying import FragmentsReply
from tallynet.protocol.records.decision import decode_proposal
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.services.membership.removal_policy import RemovalPlan, RemovalPolicy
from tallynet.runtime.keys import generate_operator_key
from tallynet.simulation.network import Cut
from tallynet.simulation.scenario import build_member
from tests.simulation.removals import submit_removals, wait_for_removal, wait_for_state
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    join_peers,
    list_running_peers,
    read_tally,
    run_round,
    start_network,
    start_peers,
    submit_votes,
    unlist_servers,
)

OLD_SERVER, NEW_SERVERS = 0, [1, 2, 3]
OLD_ROUND_COUNT = 6


def grow_single_server(lost_type, **settings):
    """Return a network whose new servers have copied no `lost_type` from the first one."""
    simulation = start_network(1, FIXED_RATES, **settings)
    for _ in range(OLD_ROUND_COUNT):
        run_round(simulation, [OLD_SERVER])
    simulation.network.lost_types = {lost_type}
    join_peers(simulation, len(NEW_SERVERS))
    run_round(simulation, range(4))  # the new servers count in full
    return simulation


def finish_handover(simulation, retained_rounds=range(1, OLD_ROUND_COUNT + 1)):
    """End all faults, discard the old server after its removal, and read every old round."""
    assert OLD_SERVER in simulation.registered
    simulation.network.lost_types = set()
    simulation.start_peers(simulation.registered)
    wait_for_removal(simulation, [OLD_SERVER])
    simulation.stop_peers([OLD_SERVER])
    simulation.wait_for_catch_up(NEW_SERVERS, TIMEOUT_SECONDS)
    for round_number in range(1, OLD_ROUND_COUNT + 1):
        simulation.clients[1].read_round(round_number)
    simulation.wait_for_answers(TIMEOUT_SECONDS)
    for round_number in retained_rounds:
        read_tally(simulation, 1, round_number)


def test_leaving_server_that_is_paused_during_rounds_keeps_its_labels():
    simulation = grow_single_server(LabelsReply, retained_round_count=1)
    submit_removals(simulation, 1, [OLD_SERVER])
    for _ in range(3):
        run_round(simulation, range(4))
    simulation.nodes[OLD_SERVER].process.pause()
    for _ in range(3):
        run_round(simulation, NEW_SERVERS)
    simulation.nodes[OLD_SERVER].process.resume()

    finish_handover(simulation, retained_rounds=[])


@pytest.mark.parametrize("lost_type", [FragmentsReply, LabelsReply])
def test_server_that_is_down_at_the_first_decision_still_hands_over(lost_type, unrecorded_sums):
    simulation = grow_single_server(lost_type)
    submit_removals(simulation, 1, [OLD_SERVER])
    simulation.stop_peers([OLD_SERVER])
    unrecorded_sums()
    simulation.scheduler.advance_time(60)

    finish_handover(simulation)


def test_share_of_a_new_server_that_is_down_is_not_left_behind():
    simulation = grow_single_server(FragmentsReply)
    submit_removals(simulation, 1, [OLD_SERVER])
    simulation.wait_until(lambda: simulation.chain.epoch.layout.leaving, 30, "the first decision")
    simulation.stop_peers([3])
    simulation.network.lost_types = set()
    wait_for_removal(simulation, [OLD_SERVER])
    simulation.stop_peers([OLD_SERVER])

    for round_number in range(1, OLD_ROUND_COUNT + 1):
        read_tally(simulation, 1, round_number)


def test_removal_waits_while_most_remaining_servers_are_down():
    members = [build_member(index, accepts_inbound=index < 4) for index in range(10)]
    simulation = start_network(members, FIXED_RATES)
    run_round(simulation, range(10))
    simulation.stop_peers([2, 3])
    submit_removals(simulation, 1, [OLD_SERVER])
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert OLD_SERVER in simulation.registered
    assert "remove peers 2, 3" in wait_for_state(simulation, 1, "blocked")

    start_peers(simulation, [2, 3])
    wait_for_removal(simulation, [OLD_SERVER])


@pytest.mark.parametrize("fault", ["pause", "restart", "rotation"])
def test_accepted_removal_needs_neither_its_submitter_nor_its_key(fault):
    simulation = grow_single_server(FragmentsReply)
    submit_removals(simulation, 1, [OLD_SERVER])
    run_round(simulation, range(4))
    run_round(simulation, range(4))
    process = simulation.nodes[1].process
    if fault == "pause":
        process.pause()
        run_round(simulation, [0, 2, 3])
        run_round(simulation, [0, 2, 3])
        assert list(simulation.chain.epoch.layout.leaving) == [OLD_SERVER]
        process.resume()
    elif fault == "restart":
        simulation.stop_peers([1])
        start_peers(simulation, [1])
    else:
        order = simulation.sign_change(KeyOrder(1, "rotate", generate_operator_key().public_key))
        process.call_peer(process.peer.requests.submit_key_orders, [order])
        simulation.wait_until(lambda: process.peer.keyring.sequence, TIMEOUT_SECONDS, "the order")

    finish_handover(simulation)
    simulation.wipe_peer(3)  # it verifies the signatures of the whole chain
    start_peers(simulation, [3])


@pytest.mark.parametrize(
    ("lost_type", "loss"),
    [
        (FragmentsReply, "the tallies of rounds 1 to 6"),
        (LabelsReply, "the labels of rounds 1 to 5"),
    ],
)
def test_dead_server_with_the_only_copy_is_removed_only_with_a_confirmation(
    lost_type, loss, unrecorded_sums
):
    simulation = grow_single_server(lost_type)
    simulation.stop_peers([OLD_SERVER])
    unrecorded_sums()
    simulation.network.lost_types = set()
    submit_removals(simulation, 1, [OLD_SERVER])
    simulation.scheduler.advance_time(3 * FIXED_RATES.repair_delay_seconds)
    assert OLD_SERVER in simulation.registered
    reason = wait_for_state(simulation, 1, "blocked")
    assert "without peer 0" in reason
    assert loss in reason
    submit_removals(simulation, 3, [OLD_SERVER])  # it must not pass for a handover in progress
    assert get_status(simulation, 3).pending_removals.state == "submitted"
    assert wait_for_state(simulation, 3, "blocked") == reason

    submit_removals(simulation, 2, [OLD_SERVER], is_loss_confirmed=True)
    wait_for_removal(simulation, [OLD_SERVER])


def test_confirmation_does_not_spare_a_running_server_its_handover(unrecorded_sums):
    simulation = grow_single_server(FragmentsReply)
    submit_removals(simulation, 1, [OLD_SERVER], is_loss_confirmed=True)
    simulation.scheduler.advance_time(60)

    unrecorded_sums()
    finish_handover(simulation)


def test_dead_servers_on_which_nothing_depends_need_no_confirmation():
    simulation = start_network(10, FIXED_RATES)
    for _ in range(3):
        run_round(simulation, range(10))
    simulation.stop_peers(range(3))
    submit_removals(simulation, 9, range(3))

    simulation.wait_until(lambda: len(simulation.registered) == 7, 45, "the removal")
    for round_number in range(1, 4):
        read_tally(simulation, 9, round_number)


def test_phone_that_may_have_the_last_labels_is_not_removed_while_it_is_away():
    members = [build_member(index, accepts_inbound=index == 0) for index in range(6)]
    simulation = start_network(members, FIXED_RATES)
    for _ in range(3):
        run_round(simulation, range(6))
    simulation.network.lost_types = {LabelsReply}
    simulation.wipe_peer(0)
    start_peers(simulation, [0])
    run_round(simulation, range(6))
    simulation.stop_peers([5])
    submit_removals(simulation, 0, [5])
    simulation.scheduler.advance_time(60)
    assert 5 in simulation.registered

    simulation.network.lost_types = set()
    wait_for_removal(simulation, [5])


def test_lost_labels_of_one_round_do_not_end_the_handover_of_the_others():
    simulation = start_network(1, FIXED_RATES, retained_round_count=1)
    for _ in range(20):
        run_round(simulation, [OLD_SERVER])
    simulation.scheduler.advance_time(3)
    simulation.stop_peers([OLD_SERVER])
    simulation.nodes[OLD_SERVER].storage.destroy_rows([Key(Table.LABELS, 5)])
    start_peers(simulation, [OLD_SERVER])
    simulation.network.lost_types = {LabelsReply}
    join_peers(simulation, len(NEW_SERVERS))
    run_round(simulation, range(4))
    submit_removals(simulation, 1, [OLD_SERVER])
    simulation.scheduler.advance_time(60)
    simulation.network.lost_types = set()
    simulation.wait_until(lambda: OLD_SERVER not in simulation.registered, 300, "the removal")
    simulation.stop_peers([OLD_SERVER])

    for round_number in (1, 2, 3, 4, *range(16, 21)):  # 6 to 15 are deltas on round 5
        simulation.clients[1].read_round(round_number)
    simulation.wait_for_answers(TIMEOUT_SECONDS)


def test_acknowledged_vote_of_a_sleeping_phone_survives_the_replacement_of_its_holder():
    members = [build_member(index, is_intermittent=index > 0) for index in range(5)]
    simulation = start_network(members, FIXED_RATES)
    admit_votes(simulation, [1])
    simulation.stop_peers(range(1, 5))
    simulation.network.lost_types = {FragmentsReply, StoreFragments}  # nothing is recovered
    join_peers(simulation, 1)
    unlist_servers(simulation, [OLD_SERVER])
    submit_removals(simulation, 5, [OLD_SERVER])
    simulation.scheduler.advance_time(200)
    simulation.network.lost_types = set()
    wait_for_removal(simulation, [OLD_SERVER])
    simulation.stop_peers([OLD_SERVER])
    start_peers(simulation, [2, 3])

    assert 1 in run_round(simulation, [2, 3, 5]).counted


def test_refused_batch_cancels_no_other():
    simulation = start_network(8, FIXED_RATES)
    run_round(simulation, range(8))
    admit_votes(simulation, [0])  # no decision follows at once
    simulation.stop_peers([5, 6, 7])
    submit_removals(simulation, 0, [7])
    submit_removals(simulation, 0, [1, 2, 3, 4])
    wait_for_state(simulation, 0, "refused")
    submit_removals(simulation, 0, [6])
    run_round(simulation, range(5))

    wait_for_removal(simulation, [6, 7])
    assert list(simulation.registered) == [0, 1, 2, 3, 4, 5]


@pytest.mark.parametrize("second_submitter", [0, 1])
def test_batches_that_together_leave_no_quorum_are_not_both_applied(second_submitter):
    """After one batch, 4 of 6 peers run. After both, 2 of 4 would, and the quorum is 3."""
    simulation = start_network(8, FIXED_RATES)
    run_round(simulation, range(8))
    simulation.stop_peers([6, 7])
    submit_removals(simulation, 0, [2, 3])
    submit_removals(simulation, second_submitter, [4, 5])
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)

    assert simulation.chain.epoch.registry.removed in ({2, 3}, {4, 5})
    refused_submitter = 0 if 2 in simulation.registered else second_submitter
    assert get_status(simulation, refused_submitter).pending_removals.state == "refused"
    voters = [peer for peer in simulation.registered if peer < 6]
    assert sorted(run_round(simulation, voters).counted) == voters


def test_batch_that_includes_its_submitter_is_applied_whole():
    members = [build_member(index, accepts_inbound=index < 6) for index in range(7)]
    simulation = start_network(members, FIXED_RATES)
    run_round(simulation, range(7))
    submit_removals(simulation, 6, [5, 6])
    wait_for_removal(simulation, [6])
    simulation.stop_peers([6])

    wait_for_removal(simulation, [5])


@pytest.mark.parametrize("seed", range(3))
def test_remaining_peers_continue_after_a_power_loss_at_the_first_report_of_a_removal(seed):
    simulation = start_network(7, FIXED_RATES, seed)
    run_round(simulation, range(7))
    submit_removals(simulation, 0, range(3, 7))
    informed = []

    def record_disks(decision):
        if decision.removals:
            informed.extend(node.storage.copy_contents() for node in simulation.nodes.values())

    simulation.chain.on_decision.append(record_disks)
    wait_for_removal(simulation, range(3, 7))
    simulation.stop_peers(range(7))
    for peer in range(3):  # the disks as they were when the first peer applied the decision
        simulation.nodes[peer].storage = informed[peer]

    start_peers(simulation, range(3))
    assert get_status(simulation, 0).registered_count == 3


def test_no_peer_applies_a_removal_that_only_the_removed_peers_have_accepted():
    simulation = start_network(12, FIXED_RATES)
    run_round(simulation, range(12))
    submit_removals(simulation, 11, range(9))
    simulation.wait_until(lambda: simulation.chain.epoch.layout.leaving, 30, "the first decision")
    height, stalled = simulation.chain.epoch.height, []

    def stall_remaining_disks(process, _, frame):
        if not stalled and any(type(getattr(m, "request", None)) is Accept for m in frame):
            stalled.extend({9, 10, 11} - {process.index})
            for peer in stalled:
                simulation.nodes[peer].disk_stall_end_time = simulation.scheduler.now + 6

    simulation.hooks.on_send.append(stall_remaining_disks)
    simulation.wait_until(lambda: stalled, TIMEOUT_SECONDS, "the proposal")
    simulation.scheduler.advance_time(5)
    assert len(simulation.registered) == 12

    wait_for_removal(simulation, range(9))
    disks = [simulation.nodes[peer].storage for peer in range(9, 12)]
    assert sum(disk.read_row(Key(Table.CHOSEN, height)) is not None for disk in disks) >= 2


def cut_off_four_servers():
    members = [build_member(index, is_intermittent=index >= 5) for index in range(15)]
    simulation = start_network(members, FIXED_RATES)
    run_round(simulation, range(15))
    simulation.cut_off_peers(range(4))
    return simulation


@pytest.mark.parametrize("batch_size", [1, 3, 10])
def test_minority_does_not_become_a_quorum_by_removals(batch_size):
    simulation = cut_off_four_servers()
    for start in range(5, 15, batch_size):
        submit_removals(simulation, 0, range(start, min(start + batch_size, 15)))
        simulation.scheduler.advance_time(30)
    assert "--confirm-loss" in wait_for_state(simulation, 0, "refused")
    submit_votes(simulation, range(4))
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)

    assert 2 * get_status(simulation, 0).progress.quorum > 15
    assert simulation.last_final_round == 1


@pytest.mark.parametrize("genesis_count", [5, 6])
@pytest.mark.parametrize("round_count", [0, 1])
def test_minority_does_not_become_a_quorum_by_removing_recent_joins(genesis_count, round_count):
    members = [build_member(index, is_intermittent=index >= 5) for index in range(20)]
    simulation = start_network(members[:genesis_count], FIXED_RATES, has_gateways=True)
    for member in members[genesis_count:]:
        simulation.add_node(member)
    start_peers(simulation, range(genesis_count, 20))
    for _ in range(round_count):
        run_round(simulation, range(20))
    simulation.scheduler.advance_time(30)
    simulation.cut_off_peers(range(6))
    for phone in range(6, 16):
        submit_removals(simulation, 0, [phone])
        simulation.scheduler.advance_time(30)
    submit_votes(simulation, range(6))
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)

    status = get_status(simulation, 0)
    assert (status.last_final_round, status.registered_count) == (round_count, 17)
    assert "--confirm-loss" in status.pending_removals.reason


def test_phones_that_are_gone_are_removed_with_a_confirmation():
    simulation = cut_off_four_servers()
    simulation.stop_peers(range(4, 15))
    submit_removals(simulation, 0, range(5, 15), is_loss_confirmed=True)
    wait_for_removal(simulation, range(5, 15))

    assert len(run_round(simulation, list_running_peers(simulation)).counted) == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="record-1: a `Final` polls nobody")
def test_final_keeps_the_confirmed_loss_of_a_server_that_has_voted():
    simulation = start_network(19, FIXED_RATES, holders_per_cell=8)
    run_round(simulation, range(19))
    lost = max(peer for peer in range(19) if not simulation.chain.epoch.layout.is_holder(peer))
    others = [peer for peer in range(19) if peer != lost]
    admit_votes(simulation, [lost])
    simulation.cut_off_peers([lost])
    submit_removals(simulation, others[0], [lost], is_loss_confirmed=True)
    simulation.scheduler.advance_time(6)

    run_round(simulation, others)

    keyring = simulation.chain.keyring
    assert lost not in keyring.accepted_removals or lost in keyring.unreachable_since_acceptance


@pytest.mark.xfail(strict=True, reason="min-51: no poll shows that an intermittent peer runs")
def test_running_phone_is_removed_without_a_confirmation():
    members = [build_member(index, is_intermittent=index > 0) for index in range(4)]
    simulation = start_network(members, FIXED_RATES)
    run_round(simulation, range(4))
    submit_removals(simulation, 0, [3])

    wait_for_removal(simulation, [3])


def test_minority_does_not_remove_phones_that_ran_until_the_partition():
    """The partition begins before a proposal of the removals reaches any peer, or after 60 s."""
    members = [build_member(index, is_intermittent=index >= 3) for index in range(15)]
    simulation = start_network(members, FIXED_RATES)
    run_round(simulation, range(15))

    def partition_at_proposal(_process, _recipient, frame):
        for request in (getattr(message, "request", None) for message in frame):
            if type(request) is Accept and decode_proposal(*request.entries).decision.removals:
                simulation.cut_off_peers(range(3))

    simulation.hooks.on_send.append(partition_at_proposal)
    submit_removals(simulation, 0, range(3, 15))
    simulation.scheduler.advance_time(60)
    simulation.hooks.on_send.remove(partition_at_proposal)
    simulation.cut_off_peers(range(3))
    submit_votes(simulation, range(3))
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)

    assert (simulation.last_final_round, len(simulation.registered)) == (1, 15)
    assert get_status(simulation, 0).pending_removals.state == "refused"


def test_refused_removal_of_a_running_phone_names_a_working_remedy():
    """Without peer 3, the votes of 2 of these 4 peers make a round final."""
    members = [build_member(index, is_intermittent=index > 0) for index in range(4)]
    simulation = start_network(members, FIXED_RATES)
    run_round(simulation, range(4))
    submit_removals(simulation, 0, [3])
    reason = wait_for_state(simulation, 0, "refused")
    assert "even while it runs" in reason
    assert "--confirm-loss" in reason

    submit_removals(simulation, 0, [3], is_loss_confirmed=True)
    wait_for_removal(simulation, [3])


def test_refused_batch_does_not_remove_a_device_that_has_not_joined():
    simulation = start_network(3, FIXED_RATES)
    submit_removals(simulation, 0, [0, 1, 2, 9])
    wait_for_state(simulation, 0, "refused")
    run_round(simulation, range(3))

    assert not simulation.nodes[0].process.peer.registry.removed


def test_refused_batch_does_not_confirm_the_loss_of_a_leaving_server():
    simulation = grow_single_server(LabelsReply)
    simulation.stop_peers([OLD_SERVER])
    submit_removals(simulation, 1, [OLD_SERVER])
    wait_for_state(simulation, 1, "blocked")
    submit_removals(simulation, 1, range(4), is_loss_confirmed=True)
    wait_for_state(simulation, 1, "refused")
    run_round(simulation, NEW_SERVERS)

    finish_handover(simulation)


def test_server_that_has_answered_after_the_confirmation_of_its_loss_hands_over():
    simulation = grow_single_server(LabelsReply)
    submit_removals(simulation, NEW_SERVERS[0], [OLD_SERVER], is_loss_confirmed=True)
    wait_for_state(simulation, NEW_SERVERS[0], "accepted")
    simulation.stop_peers([OLD_SERVER])
    for _ in range(2):
        run_round(simulation, NEW_SERVERS)

    assert OLD_SERVER in simulation.registered


@pytest.mark.parametrize("is_repeated", [False, True])
def test_void_confirmation_is_renewed_only_by_a_new_submission(is_repeated):
    simulation = grow_single_server(LabelsReply)
    for submitter in NEW_SERVERS[: 1 + is_repeated]:
        submit_removals(simulation, submitter, [OLD_SERVER], is_loss_confirmed=True)
        wait_for_state(simulation, submitter, "accepted")
    simulation.stop_peers([OLD_SERVER])
    simulation.scheduler.advance_time(3 * FIXED_RATES.repair_delay_seconds)
    assert "--confirm-loss" in wait_for_state(simulation, 1, "blocked")

    submit_removals(simulation, 1, [OLD_SERVER], is_loss_confirmed=True)
    wait_for_removal(simulation, [OLD_SERVER])


def run_round_with_unsigned_removal(simulation, monkeypatch, leaving_peers):
    """Decide as formats 2 and 3 do: `leaving` is set, and `accepted_removals` is empty."""
    plan = RemovalPlan(leaving=PeerSet.from_indices(leaving_peers))
    with monkeypatch.context() as patch:
        patch.setattr(RemovalPolicy, "plan_removals", lambda *_: plan)
        run_round(simulation, simulation.registered)
    assert list(simulation.chain.epoch.layout.leaving) == leaving_peers


def test_unsigned_removal_outlives_a_decision_without_a_remaining_server(monkeypatch):
    members = [build_member(index, accepts_inbound=index < 3) for index in range(8)]
    simulation = start_network(members, FIXED_RATES)
    run_round_with_unsigned_removal(simulation, monkeypatch, [0, 1])
    simulation.stop_peers([2])
    run_round(simulation, list_running_peers(simulation))
    assert not simulation.chain.epoch.layout.leaving  # they hold the new votes
    simulation.stop_peers([3])
    start_peers(simulation, [2, 3])
    run_round(simulation, range(8))

    assert list(simulation.chain.epoch.layout.leaving) == [0, 1]
    for peer in range(8):
        pending = get_status(simulation, peer).pending_removals
        assert (pending.count, pending.state) == (2, "blocked")
    submit_removals(simulation, 2, [0, 1])
    wait_for_removal(simulation, [0, 1])
    simulation.wait_for_catch_up(range(2, 8), TIMEOUT_SECONDS)
    assert get_status(simulation, 2).pending_removals is None


def test_unsigned_removal_that_an_earlier_release_has_dropped_stays_dropped(monkeypatch):
    simulation = start_network(4, FIXED_RATES)
    run_round_with_unsigned_removal(simulation, monkeypatch, [0])
    run_round_with_unsigned_removal(simulation, monkeypatch, [])
    run_round(simulation, range(4))

    assert not simulation.chain.epoch.layout.leaving
    assert get_status(simulation, 1).pending_removals is None


@pytest.mark.parametrize("is_voting", [False, True])
@pytest.mark.parametrize(("server_count", "leader_count"), [(5, 1), (7, 2)])
@pytest.mark.parametrize("change", ["removal", "key_order"])
def test_change_from_a_phone_passes_leaders_that_reach_no_other_server(
    change, server_count, leader_count, is_voting
):
    members = [
        build_member(i, accepts_inbound=i < server_count, is_intermittent=i > server_count)
        for i in range(12)
    ]
    simulation = start_network(members, FIXED_RATES)
    epoch = simulation.chain.epoch
    leaders = list(epoch.layout.cells[0].iterate_leaders(epoch.height))[:leader_count]
    connected = sorted(set(range(server_count)).difference(leaders))
    simulation.network.cuts.append(Cut(*map(PeerSet.from_indices, (leaders, range(server_count)))))
    simulation.scheduler.advance_time(15)
    if is_voting:
        submit_votes(simulation, connected[:1])

    if change == "removal":
        submit_removals(simulation, server_count, [11])
        wait_for_removal(simulation, [11])
    else:
        order = simulation.sign_change(KeyOrder(1, "rotate", generate_operator_key().public_key))
        process, server = (
            simulation.nodes[server_count].process,
            simulation.nodes[connected[0]].process.peer,
        )
        process.call_peer(process.peer.requests.submit_key_orders, [order])
        process.request_flush()
        simulation.wait_until(lambda: server.keyring.sequence, TIMEOUT_SECONDS, "the order")
