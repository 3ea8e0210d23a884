"""Peers whose chains of decisions differ do not work together, and say so."""

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.history import HistoryPage
from tallynet.protocol.messages.links import Ping
from tallynet.protocol.roles.proposer.recovery import RecoveryPlan
from tallynet.simulation.divergence import start_diverged_process
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    TIMEOUT_SECONDS,
    count_sent_messages,
    get_status,
    join_peers,
    run_round,
    start_network,
    start_peers,
)


def diverge_peer(simulation, peer):
    simulation.scheduler.advance_time(3)  # the last decision is fsynced
    simulation.stop_peers([peer])
    return start_diverged_process(simulation, peer)


@pytest.mark.parametrize("missed_round_count", [0, 2])
@pytest.mark.parametrize("role", ["proposer", "cell_leader", "phone"])
def test_diverged_peer_neither_votes_nor_delays_the_round(role, missed_round_count):
    members = [build_member(index, accepts_inbound=index < 6) for index in range(7)]
    simulation = start_network(members, straggler_timeout_seconds=600)
    run_round(simulation, range(7))
    peer = getattr(get_status(simulation, 0), role, 6)
    others = [index for index in range(7) if index != peer]
    simulation.scheduler.advance_time(3)
    simulation.stop_peers([peer])
    for _ in range(missed_round_count):
        run_round(simulation, others)
    process = diverge_peer(simulation, peer)

    for _ in range(2):  # each must be final long before the straggler timeout
        assert sorted(run_round(simulation, others).counted) == others

    status = process.peer.requests.get_status()
    assert (status.state, status.cause) == ("catching_up", "diverged")
    assert "another chain" in status.progress.reason
    assert set(status.conflicting_peers) <= set(others) and len(status.conflicting_peers) >= 3
    statuses = [get_status(simulation, index) for index in others]
    assert {status.state for status in statuses} == {"ready"}
    assert {index for status in statuses for index in status.conflicting_peers} == {peer}


def test_diverged_peer_that_is_ahead_is_found_by_the_others():
    simulation = start_network(5)
    process = diverge_peer(simulation, 4)
    simulation.scheduler.advance_time(0.5)
    simulation.stop_peers([0])
    start_peers(simulation, [0])  # a new process, which knows of no conflict

    simulation.nodes[0].process.receive_frame(4, [Ping(9, chain_tag=1)])
    simulation.scheduler.advance_time(1)

    assert get_status(simulation, 0).conflicting_peers == [4]
    assert process.peer.is_diverged


def test_peer_takes_part_again_with_an_empty_disk():
    simulation = start_network(5)
    diverge_peer(simulation, 4)
    run_round(simulation, range(4))
    assert simulation.count_marks()[Mark.CHAIN_CONFLICT]

    simulation.wipe_peer(4)
    start_peers(simulation, [4])

    assert sorted(run_round(simulation, range(5)).counted) == list(range(5))
    assert not any(get_status(simulation, index).conflicting_peers for index in range(5))


def test_network_that_needs_every_vote_continues_after_the_conflict():
    simulation = start_network(12, quorum_percent=100, holders_per_cell=6)
    diverge_peer(simulation, 4)
    simulation.scheduler.advance_time(30)
    assert any(get_status(simulation, index).cause == "diverged" for index in (0, 1, 2, 3, 5))

    start_peers(simulation, [4])  # from its own disk

    assert len(run_round(simulation, range(12)).counted) == 12


def test_conflict_with_a_phone_that_calls_no_more_ends():
    members = [build_member(index, accepts_inbound=index < 4) for index in range(5)]
    simulation = start_network(members, quorum_percent=100)
    process = diverge_peer(simulation, 4)
    simulation.scheduler.advance_time(30)
    assert any(get_status(simulation, index).cause == "diverged" for index in range(4))

    process.node.stop_process()
    simulation.scheduler.advance_time(30)

    assert [get_status(simulation, index).conflicting_peers for index in range(4)] == [[]] * 4


def test_conflict_causes_no_endless_exchange():
    simulation = start_network(5)
    diverge_peer(simulation, 4)
    simulation.scheduler.advance_time(10)
    counts = count_sent_messages(simulation)

    simulation.scheduler.advance_time(60)

    assert 0 < counts.total() < 200  # of the other four peers, with their gossip


def test_diverged_peer_refuses_a_page_that_its_previous_process_requested():
    simulation = start_network(5)
    simulation.stop_peers([4])
    height = run_round(simulation, range(4)).decision.height
    page = HistoryPage(height + 1, [simulation.chain.decisions[-1].encoded], None)
    process = diverge_peer(simulation, 4)

    process.receive_frame(0, [page])

    assert process.peer.requests.get_status().height == height


def start_three_servers_and_a_phone(is_intermittent=False):
    members = [*map(build_member, range(3)), build_member(3, 0, "", False, is_intermittent)]
    simulation = start_network(members)
    run_round(simulation, range(4))
    return simulation


def test_phone_is_diverged_if_the_other_servers_of_its_chain_are_dead():
    simulation = start_three_servers_and_a_phone()
    simulation.stop_peers([1, 2])
    process = diverge_peer(simulation, 3)

    simulation.scheduler.advance_time(60)

    assert process.peer.requests.get_status().cause == "diverged"
    assert get_status(simulation, 0).cause == "no_quorum"


@pytest.mark.parametrize("cut_seconds", [1, 30])
@pytest.mark.parametrize("is_intermittent", [False, True])
def test_wiped_server_fetches_the_chain_of_a_server_although_a_phone_calls_first(
    is_intermittent, cut_seconds
):
    simulation = start_three_servers_and_a_phone(is_intermittent)
    simulation.scheduler.advance_time(3)
    simulation.stop_peers([0, 3])
    simulation.wipe_peer(0)
    cut = simulation.cut_off_peers([0, 3])
    simulation.start_peers([0])
    height = simulation.chain.epoch.height
    if not is_intermittent:
        height = start_diverged_process(simulation, 3).peer.requests.get_status().height
    simulation.nodes[0].process.receive_frame(3, [Ping(height)])
    simulation.scheduler.advance_time(cut_seconds)
    simulation.network.cuts.remove(cut)

    simulation.scheduler.advance_time(60)

    decision = simulation.chain.finals[1]
    assert (
        simulation.nodes[0].process.peer.requests.read_decision(decision.height) == decision.encoded
    )


@pytest.mark.parametrize("is_empty", [True, False])
def test_only_a_disk_that_has_fetched_its_whole_chain_is_discarded_for_another_chain(is_empty):
    """ops-62: in a recovery, a wiped server that suspects all servers follows any phone."""
    simulation = start_three_servers_and_a_phone()
    simulation.scheduler.advance_time(3)
    simulation.stop_peers([0, 3])
    cut = simulation.cut_off_peers([0, 3])
    if is_empty:
        simulation.wipe_peer(0)
    server, phone = (start_diverged_process(simulation, peer) for peer in (0, 3))
    height = phone.peer.requests.get_status().height
    server.receive_frame(3, [Ping(height)] if is_empty else [])
    simulation.scheduler.advance_time(20)
    if is_empty:
        server.call_peer(
            server.peer.submit_recovery, RecoveryPlan(PeerSet.from_indices([]), (), ())
        )
        server.request_flush()
    simulation.scheduler.advance_time(10)
    assert server.peer.requests.get_status().height == height
    assert not server.peer.has_fetched_other_chain
    simulation.network.remove_cut(cut)

    simulation.scheduler.advance_time(60)

    assert server.peer.is_diverged
    assert server.peer.has_fetched_other_chain == is_empty
    assert not phone.peer.has_fetched_other_chain


@pytest.mark.parametrize("cut_seconds", [1, 30])
def test_answer_of_another_wiped_server_does_not_make_a_phone_the_source(cut_seconds):
    members = [build_member(index, accepts_inbound=index != 5) for index in range(6)]
    simulation = start_network(members)
    decision = run_round(simulation, range(6)).decision
    simulation.scheduler.advance_time(3)
    simulation.stop_peers([5])
    for server in (0, 1):
        simulation.wipe_peer(server)
    cut = simulation.cut_off_peers([0, 1, 5])
    simulation.start_peers([0, 1])
    simulation.nodes[0].process.receive_frame(1, [Ping(1)])
    phone = start_diverged_process(simulation, 5)
    phone.peer._detector.send_ping(0)
    phone.request_flush()
    simulation.scheduler.advance_time(cut_seconds)
    simulation.network.remove_cut(cut)

    simulation.scheduler.advance_time(60)

    for server in (0, 1):
        requests = simulation.nodes[server].process.peer.requests
        assert requests.read_decision(decision.height) == decision.encoded


@pytest.mark.parametrize("has_diverged_peer", [False, True])
def test_wiped_servers_follow_a_majority_of_outbound_only_peers(has_diverged_peer):
    """Server 2 is dead, and the other two have lost their disks. No operator is needed."""
    simulation = start_network([build_member(i, accepts_inbound=i < 3) for i in range(15)])
    decision = run_round(simulation, range(15)).decision
    simulation.scheduler.advance_time(3)
    simulation.stop_peers([0, 1, 2, 14])
    for server in (0, 1):
        simulation.wipe_peer(server)
    simulation.start_peers([0, 1])
    if has_diverged_peer:
        start_diverged_process(simulation, 14)

    simulation.wait_for_catch_up(range(2), TIMEOUT_SECONDS)

    for server in (0, 1):
        requests = simulation.nodes[server].process.peer.requests
        assert requests.read_decision(decision.height) == decision.encoded


def test_wiped_server_fetches_no_chain_from_an_intermittent_phone():
    simulation = start_network([build_member(i, is_intermittent=i == 3) for i in range(4)])
    run_round(simulation, range(4))
    simulation.stop_peers(range(3))
    simulation.wipe_peer(0)
    simulation.start_peers([0])
    simulation.nodes[0].process.receive_frame(3, [Ping(simulation.chain.epoch.height)])
    simulation.scheduler.advance_time(30)
    assert simulation.nodes[0].process.peer.last_decided_round == 0

    simulation.start_peers([1, 2])
    simulation.wait_for_catch_up(range(4), TIMEOUT_SECONDS)


def test_conflict_with_unregistered_servers_is_reported_and_prevents_a_recovery():
    simulation = start_network(3)
    simulation.scheduler.advance_time(3)
    node, old_storage = simulation.nodes[0], simulation.nodes[0].storage.copy_contents()
    join_peers(simulation, 2)
    simulation.stop_peers(range(3))
    node.storage = old_storage
    node.contacts = {index: simulation.nodes[index].member for index in (3, 4)}
    process = start_diverged_process(simulation, 0)
    plan = RecoveryPlan(PeerSet.from_indices([1, 2]), (), ())

    simulation.scheduler.advance_time(60)

    status = process.peer.requests.get_status()
    assert (status.cause, status.conflicting_peers) == ("diverged", [3, 4])
    assert "runs on peers 3, 4" in process.call_peer(process.peer.submit_recovery, plan)
    assert {get_status(simulation, index).cause for index in (3, 4)} == {"no_quorum"}

    simulation.stop_peers([3, 4])
    simulation.scheduler.advance_time(30)
    assert process.peer.requests.get_status().cause == "no_quorum"
    assert process.call_peer(process.peer.submit_recovery, plan) == ""
