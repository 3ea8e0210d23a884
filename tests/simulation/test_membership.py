"""Removals and registry changes while peers fail."""

from collections import defaultdict

import pytest
from msgspec import structs

from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.history import FreshnessReply, LabelsReply
from tallynet.protocol.messages.membership import ChangeRequest
from tallynet.protocol.messages.monitoring import HeartbeatReply
from tallynet.protocol.placement import layout
from tallynet.protocol.records.decision import Abort, Decision, Proposal, encode_proposal
from tallynet.simulation.budgets import count_interruptions
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    join_peers,
    list_running_peers,
    run_round,
    start_network,
    start_peers,
)


def test_removal_that_leaves_no_reachable_quorum_is_refused():
    simulation = start_network(7)
    simulation.stop_peers([5, 6])
    simulation.request_removal(simulation.nodes[0].process, [1, 2])
    run_round(simulation, range(5))

    assert simulation.count_marks()[Mark.REMOVAL_REFUSED]
    assert len(simulation.registered) == 7


def test_removal_that_leaves_most_peers_wiped_waits_until_they_count_again():
    simulation = start_network(7)
    for peer in range(3):
        simulation.wipe_peer(peer)
    simulation.network.lost_types = {FreshnessReply}
    simulation.start_peers(range(3))
    simulation.request_removal(simulation.nodes[6].process, [3, 4])
    simulation.scheduler.advance_time(60)
    assert len(simulation.registered) == 7
    assert not simulation.chain.epoch.layout.leaving  # it is refused, not only handing data over
    simulation.network.lost_types = set()
    simulation.wait_for_catch_up(range(3), TIMEOUT_SECONDS)

    run_round(simulation, list(simulation.registered))
    simulation.repeat_refused_removal(simulation.nodes[6].process, [3, 4])
    simulation.wait_until(lambda: len(simulation.registered) == 5, TIMEOUT_SECONDS, "the removal")


def test_removal_waits_until_the_remaining_peers_have_all_labels():
    simulation = start_network(3)
    for _ in range(3):
        run_round(simulation, range(3))
    simulation.network.lost_types = {LabelsReply}
    join_peers(simulation, 2)
    simulation.request_removal(simulation.nodes[3].process, range(3))
    simulation.scheduler.advance_time(60)
    assert len(simulation.registered) == 5

    simulation.network.lost_types = set()
    simulation.wait_until(lambda: len(simulation.registered) == 2, TIMEOUT_SECONDS, "the removal")
    simulation.clients[4].read_round(1)
    simulation.wait_for_answers(TIMEOUT_SECONDS)


def test_refused_removal_is_accepted_if_repeated_once_a_partition_has_healed():
    simulation = start_network(10)
    cut = simulation.cut_off_peers([0, 1, 2, 3])
    simulation.request_removal(simulation.nodes[9].process, [8])
    simulation.scheduler.advance_time(60)
    assert 8 in simulation.registered

    simulation.network.remove_cut(cut)
    simulation.scheduler.advance_time(30)
    assert 8 in simulation.registered
    simulation.repeat_refused_removal(simulation.nodes[9].process, [8])
    simulation.scheduler.advance_time(30)
    assert 8 not in simulation.registered


def test_refused_removal_does_not_hold_up_that_of_an_unregistered_peer():
    simulation = start_network(3)
    simulation.request_removal(simulation.nodes[0].process, [0, 1, 2])
    simulation.request_removal(simulation.nodes[0].process, [3])
    simulation.scheduler.advance_time(30)

    assert get_status(simulation, 0).pending_removals.state == "refused"
    registry = simulation.chain.epoch.registry
    assert (registry.removed, list(registry.members)) == ({3}, [0, 1, 2])


def test_uplink_of_an_unregistered_peer_is_never_decided():
    simulation = start_network(5)
    epoch = simulation.chain.epoch
    decision = Decision(*epoch.position, Abort(""), epoch.registry.indices)
    acceptor = simulation.nodes[0].process.peer._attempt.fleet_acceptor
    for peer, is_valid in ((4, True), (5, False)):
        proposal = Proposal(structs.replace(decision, uplinks={peer: 1_000}))
        assert acceptor.verify_entry(encode_proposal(proposal)) is is_valid


def test_peer_catches_up_although_its_only_contact_is_removed_and_still_answers():
    members = [build_member(index, accepts_inbound=index < 8) for index in range(12)]
    simulation = start_network(members, FIXED_RATES, relay_fanout=3)
    layout, height = simulation.chain.epoch.layout, simulation.chain.epoch.height
    leader = next(layout.cells[0].iterate_leaders(height))
    child = layout.ranked[layout.tree.get_child_nodes(layout.get_node(leader))[-1]]
    assert not members[child].accepts_inbound
    simulation.stop_peers([child])
    cut = simulation.cut_off_peers([leader])
    other_peers = sorted(set(range(12)) - {leader, child})
    simulation.request_removal(simulation.nodes[other_peers[0]].process, [leader])
    run_round(simulation, other_peers)
    simulation.wait_until(lambda: leader not in simulation.registered, 30, "the removal")
    simulation.network.remove_cut(cut)
    # Only its missing readiness may make the child ping others, not a report of a lost quorum.
    simulation.network.lost_types = {HeartbeatReply}

    start_peers(simulation, [child])

    assert get_status(simulation, child).last_final_round == 1
    assert get_status(simulation, leader).height == height


@pytest.mark.parametrize(("peer_count", "failed_count"), [(3, 1), (5, 1), (7, 2)])
def test_failed_peers_can_be_replaced_by_joins_and_a_removal(peer_count, failed_count):
    simulation = start_network(peer_count, FIXED_RATES)
    simulation.stop_peers(range(failed_count))
    run_round(simulation, list_running_peers(simulation))
    join_peers(simulation, failed_count)
    run_round(simulation, list_running_peers(simulation))
    simulation.request_removal(simulation.nodes[peer_count].process, range(failed_count))

    assert len(run_round(simulation, list_running_peers(simulation)).counted) == peer_count
    simulation.wait_until(lambda: 0 not in simulation.registered, TIMEOUT_SECONDS, "the removal")


def test_new_contact_does_not_restart_the_delay_of_a_join(monkeypatch):
    monkeypatch.setattr(layout, "SOURCE_ROTATION_SECONDS", 20)
    simulation = start_network(5, FIXED_RATES)
    admit_votes(simulation, [0])  # the round stays below its quorum

    join_peers(simulation, 10)  # three decisions in `TIMEOUT_SECONDS`, less than two delays

    assert len(simulation.registered) == 15


def test_both_decisions_of_a_removal_share_one_delay_for_a_round_below_its_quorum(unrecorded_sums):
    simulation = start_network(8, FIXED_RATES)
    run_round(simulation, range(8))
    admit_votes(simulation, [0])
    simulation.request_removal(simulation.nodes[1].process, [7])
    simulation.scheduler.advance_time(FIXED_RATES.membership_delay_seconds)
    assert count_interruptions(simulation) == 0

    unrecorded_sums()  # earlier, the checkpoint for a sum would have begun the removal
    simulation.wait_until(
        lambda: 7 not in simulation.registered, FIXED_RATES.membership_delay_seconds, "the removal"
    )
    assert 0 in run_round(simulation, range(1, 7)).counted


def test_each_round_gets_the_whole_delay_before_an_old_removal_interrupts_it(unrecorded_sums):
    simulation = start_network(5, FIXED_RATES)
    simulation.network.lost_types = {ChangeRequest}
    admit_votes(simulation, [0])
    simulation.request_removal(simulation.nodes[0].process, [2])
    simulation.scheduler.advance_time(2 * FIXED_RATES.membership_delay_seconds)
    run_round(simulation, range(3))
    admit_votes(simulation, [0])
    interruption_count = count_interruptions(simulation)
    simulation.network.lost_types = set()
    simulation.scheduler.advance_time(FIXED_RATES.membership_delay_seconds - 10)

    assert count_interruptions(simulation) == interruption_count
    unrecorded_sums()  # earlier, the checkpoint for a sum would have begun the removal
    simulation.wait_until(lambda: 2 not in simulation.registered, TIMEOUT_SECONDS, "the removal")


def test_changes_are_merged_on_their_way_to_the_proposer_and_the_refusal_returns():
    simulation = start_network(32, FIXED_RATES, holders_per_cell=4, merge_radix=2)
    senders = defaultdict(set)

    def record_senders(process, destination, frame):
        for message in frame:
            if type(message) is ChangeRequest:
                senders[message.height, destination].add(process.index)

    simulation.hooks.on_send.append(record_senders)
    join_peers(simulation, 16)
    assert len(set().union(*senders.values())) >= 12
    assert max(map(len, senders.values())) <= 6  # the other voters of a cell, and a few forwarders

    simulation.request_removal(simulation.nodes[5].process, range(48))
    simulation.request_removal(simulation.nodes[40].process, range(49))
    simulation.scheduler.advance_time(15)
    for peer in (5, 40):
        assert get_status(simulation, peer).pending_removals.state == "refused"


@pytest.mark.parametrize("is_silent", [False, True])
@pytest.mark.parametrize("run_seconds", [1, 4, 8])
def test_devices_that_exit_while_they_join_never_cost_the_quorum(run_seconds, is_silent):
    simulation = start_network(14, FIXED_RATES)
    simulation.stop_peers(range(2))
    devices = range(14, 24)
    for index in devices:
        simulation.add_node(build_member(index)).start_process()
    simulation.scheduler.advance_time(run_seconds)
    simulation.cut_off_peers(devices).is_buffering = is_silent
    simulation.stop_peers([] if is_silent else devices)
    simulation.scheduler.advance_time(60)

    assert len(simulation.registered) <= (14 if run_seconds == 1 else 20)
    assert len(run_round(simulation, range(2, 14)).counted) == 12


def test_device_finds_the_network_through_a_contact_after_every_genesis_peer_is_gone():
    simulation = start_network(1)
    join_peers(simulation, 3)
    simulation.request_removal(simulation.nodes[1].process, [0])
    simulation.wait_until(lambda: 0 not in simulation.registered, TIMEOUT_SECONDS, "the removal")
    simulation.wait_for_catch_up([1, 2, 3], TIMEOUT_SECONDS)
    simulation.stop_peers([0])

    simulation.add_node(build_member(4, accepts_inbound=False))
    start_peers(simulation, [4])
    assert sorted(run_round(simulation, range(1, 5)).counted) == [1, 2, 3, 4]


def test_join_takes_effect_within_fifty_rounds_without_a_pause():
    """Real processes on loopback can finish that many during the ping interval of a join."""
    simulation = start_network(3)
    simulation.add_node(build_member(3))
    simulation.start_peers([3])
    while 3 not in simulation.registered:
        assert simulation.last_final_round < 50
        run_round(simulation, range(3))
