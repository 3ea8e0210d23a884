"""A new proposer, leader or height waits for each fact about the voters that it lacks."""

from functools import partial

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.messages.cell_log import CellReply
from tallynet.protocol.messages.dispersal import AdmitRequest
from tallynet.protocol.messages.relay import RelayRequest
from tallynet.protocol.messages.reports import CloseRequest, ClosingStage
from tallynet.protocol.records.settings_history import build_settings_order
from tallynet.simulation.frames import PhoneRequest
from tallynet.simulation.scenario import build_member
from tests.simulation.late_voters import KINDS, assert_vote_counts, start_with_late_voter
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    abort_attempt,
    admit_votes,
    cut_links,
    deliver_message,
    get_status,
    list_checkpoints,
    record_messages,
    request_checkpoint,
    run_round,
    start_fleet,
    start_network,
    start_peers,
    submit_votes,
    synchronize_unix_clocks,
)


def list_proposers(simulation):
    epoch = simulation.chain.epoch
    return list(dict.fromkeys(epoch.layout.iterate_proposers(epoch.height)))


def cut_power(simulation, peers):
    simulation.cut_off_peers(peers)
    simulation.stop_peers(peers)


def collect_attendances(simulation):
    """Return each set of all voters that any peer answers in the next 30 s; None if unknown."""
    answers = set()
    for _ in range(300):
        for process in simulation.list_processes():
            if process.peer.is_ready:
                requests = process.peer.requests
                if reply := process.call_peer(requests.fetch_attendance):
                    answers.add(tuple(reply.admitted) if requests.has_all_votes(reply) else None)
                process.request_flush()
        simulation.scheduler.advance_time(0.1)
    return answers


@pytest.mark.parametrize("count", [2, 3])
@pytest.mark.parametrize("is_silent", [False, True])
def test_later_proposer_waits_for_a_running_phone(count, is_silent):
    simulation, voter = start_with_late_voter("phone")
    admit_votes(simulation, range(voter))
    simulation.scheduler.advance_time(2)
    proposers = list_proposers(simulation)[:count]
    if is_silent:
        cut_power(simulation, proposers)
    else:
        simulation.stop_peers(proposers)
        simulation.scheduler.call_later(2, simulation.start_peers, proposers)

    assert_vote_counts(simulation, voter, 24)


@pytest.mark.parametrize("delay_seconds", range(0, 8, 2))
def test_round_waits_for_a_phone_whose_gateway_is_lost_at_a_checkpoint(delay_seconds):
    simulation, voter = start_with_late_voter("phone", straggler_timeout_seconds=300)
    gateway = simulation.nodes[voter].process.phone.list_gateways()[0]
    admit_votes(simulation, range(voter))
    simulation.scheduler.advance_time(delay_seconds)
    epoch = simulation.chain.epoch
    proposer = simulation.nodes[list_proposers(simulation)[0]].process
    proposer.peer._sequence.attempt._proposer.supervisor.begin_checkpoint()
    simulation.wait_until(lambda: simulation.chain.epoch is not epoch, 30, "the checkpoint")
    cut_power(simulation, [gateway])

    assert_vote_counts(simulation, voter, 24)


def test_gateway_that_the_last_round_missed_delays_no_round():
    simulation, voter = start_with_late_voter("phone")
    gateway, *servers = list_proposers(simulation)[::-1]
    simulation.stop_peers([gateway])
    run_round(simulation, [*servers, voter])
    simulation.stop_peers([voter])
    simulation.scheduler.advance_time(30)
    run_round(simulation, servers)

    assert simulation.chain.finals[2].quorum_age_ms < 3_000


@pytest.mark.parametrize("kind", KINDS)
def test_forgotten_checkpoint_does_not_end_the_round(kind):
    simulation, voter = start_with_late_voter(kind, straggler_timeout_seconds=300)
    admit_votes(simulation, range(voter))
    simulation.scheduler.advance_time(3)
    status = get_status(simulation, 0)
    simulation.network.lost_types = {RelayRequest}
    request = CloseRequest(
        status.height,
        0,
        PeerSet.from_indices([0]),
        ClosingStage.CHECKPOINT,
        status.progress,
    )
    deliver_message(simulation, status.proposer, status.cell_leader, request)
    simulation.scheduler.advance_time(1)
    simulation.stop_peers(roles := {status.proposer, status.cell_leader})
    simulation.network.lost_types = set()
    simulation.start_peers(roles)

    assert_vote_counts(simulation, voter, 60)
    assert list_checkpoints(simulation)


def test_fourth_leader_waits_for_a_voter_that_has_returned():
    simulation, voter = start_with_late_voter("outbound_only", server_count=30)
    simulation.stop_peers([voter])
    run_round(simulation, range(voter))
    start_peers(simulation, [voter])
    simulation.scheduler.advance_time(15)
    epoch = simulation.chain.epoch
    assert voter in epoch.layout.absent
    cut_power(simulation, leaders := epoch.layout.cells[0].list_connected_leaders(epoch.height))
    admit_votes(simulation, set(range(voter)) - set(leaders))

    assert_vote_counts(simulation, voter, 20)


@pytest.mark.parametrize("end_height", [abort_attempt, request_checkpoint])
def test_round_waits_for_a_voter_that_one_poll_has_missed(end_height):
    simulation, voter = start_with_late_voter("outbound_only", server_count=30)
    epoch = simulation.chain.epoch
    cut = simulation.cut_off_peers([voter])
    simulation.stop_peers(leaders := epoch.layout.cells[0].list_connected_leaders(epoch.height))
    servers = sorted(set(range(voter)) - set(leaders))
    end_height(simulation, servers[0])
    assert voter in simulation.chain.epoch.layout.absent
    submit_votes(simulation, servers)
    simulation.scheduler.call_later(8, simulation.network.remove_cut, cut)

    assert_vote_counts(simulation, voter, 12)


def test_new_leader_waits_for_a_vote_that_only_its_predecessor_has_heard_of():
    simulation, voter = start_with_late_voter("outbound_only", server_count=12, holders_per_cell=6)
    status = get_status(simulation, voter)
    assert status.cell_leader != status.proposer
    admit_votes(simulation, range(voter))
    simulation.scheduler.advance_time(24)
    cut_power(simulation, [status.cell_leader])
    simulation.network.lost_types = {AdmitRequest}
    simulation.scheduler.call_later(6.8, simulation.network.lost_types.clear)

    assert_vote_counts(simulation, voter, 2)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_quorum_time_outlives_the_proposer(monkeypatch, is_restarted):
    simulation = start_network(7, FIXED_RATES)
    synchronize_unix_clocks(simulation, monkeypatch)
    proposer, *others = list_proposers(simulation)
    admit_votes(simulation, [proposer, *others[:4]])
    quorum_time = simulation.scheduler.now
    simulation.scheduler.advance_time(15)
    simulation.stop_peers(range(7) if is_restarted else [proposer])
    simulation.start_peers(range(7) if is_restarted else [])
    decision = simulation.wait_for_round(1, TIMEOUT_SECONDS).decision

    assert decision.quorum_time == pytest.approx(quorum_time, abs=1)
    assert 30_000 <= decision.quorum_age_ms < (55_000 if is_restarted else 36_000)


def test_order_is_recorded_during_a_long_straggler_wait():
    simulation = start_network(5, FIXED_RATES, straggler_timeout_seconds=600)
    admit_votes(simulation, range(4))
    process = simulation.nodes[0].process
    order = simulation.sign_change(build_settings_order({"retained_rounds": 7}, 1))
    process.add_event("order", process.peer.requests.submit_key_orders, [order])
    simulation.wait_until(lambda: simulation.chain.keyring.sequence == 1, 75, "the order")
    assert simulation.last_final_round == 0

    simulation.wait_for_round(1, 545)


@pytest.mark.parametrize("restarted", ["proposer", "proposer and leader", "all"])
def test_attendance_never_lacks_an_acknowledged_vote(restarted):
    simulation = start_network(12, FIXED_RATES, holders_per_cell=6)
    voters = list(simulation.chain.epoch.layout.cells[0].voters)[:4]
    admit_votes(simulation, voters)
    simulation.scheduler.advance_time(10)
    status = get_status(simulation, voters[0])
    peers = {
        "proposer": {status.proposer},
        "proposer and leader": {status.proposer, status.cell_leader},
        "all": set(range(12)),
    }[restarted]
    simulation.stop_peers(peers)
    simulation.start_peers(peers)
    if restarted != "proposer":  # the leader takes long to recover its log
        simulation.network.lost_types = {CellReply}
        simulation.scheduler.call_later(5, simulation.network.lost_types.clear)

    assert collect_attendances(simulation) == {tuple(voters)}


def test_phone_has_time_to_reach_another_gateway_after_a_lost_answer():
    simulation, voter = start_with_late_voter("phone")
    admit_votes(simulation, range(voter))
    requests = record_messages(simulation, PhoneRequest)
    simulation.wait_until(lambda: requests, TIMEOUT_SECONDS, "the next presence")
    simulation.scheduler.advance_time(0.25)
    cut = simulation.cut_off_peers([voter])
    simulation.network.fail_connection(requests[0][1], voter)
    simulation.scheduler.advance_time(0.1)
    simulation.network.remove_cut(cut)
    transport = simulation.network.transports[voter]
    send_frame = transport.send_frame
    transport.send_frame = partial(simulation.scheduler.call_later, 3, send_frame)  # handshakes
    simulation.scheduler.advance_time(9)
    transport.send_frame = send_frame

    assert_vote_counts(simulation, voter, 8)


def test_timely_vote_outlasts_a_pause_of_its_gateway():
    simulation, voter = start_with_late_voter("phone")
    gateway = simulation.nodes[voter].process.phone.list_gateways()[0]
    status = get_status(simulation, 0)
    assert gateway not in (status.proposer, status.cell_leader)
    admit_votes(simulation, range(voter))
    simulation.scheduler.advance_time(26)
    simulation.nodes[gateway].process.pause()
    submit_votes(simulation, [voter])

    assert voter in simulation.wait_for_round(1, TIMEOUT_SECONDS).counted


def test_attendance_lacks_no_released_vote_that_can_be_recovered():
    simulation, servers, phones = start_fleet(7, 6)
    admit_votes(simulation, phones[:3])
    simulation.stop_peers(phones)
    simulation.scheduler.advance_time(3)
    simulation.request_abort(servers[0])

    assert collect_attendances(simulation) == {tuple(phones[:3])}
    assert simulation.chain.epoch.attempt == 2


@pytest.mark.parametrize("is_silent", [False, True])
@pytest.mark.parametrize(("peer_count", "holders_per_cell"), [(7, 96), (9, 3)])
def test_attendance_without_a_quorum_lacks_no_acknowledged_vote(
    peer_count, holders_per_cell, is_silent
):
    simulation = start_network(peer_count, FIXED_RATES, holders_per_cell=holders_per_cell)
    proposer, *others = list_proposers(simulation)
    leader = get_status(simulation, proposer).cell_leader
    admit_votes(simulation, voters := others[:2])
    lost = {proposer, leader, *others[:3]}
    cut_power(simulation, lost) if is_silent else simulation.stop_peers(lost)

    answers = collect_attendances(simulation) | collect_attendances(simulation)
    assert answers - {tuple(sorted(voters))} == {None}


@pytest.mark.parametrize(
    ("cell_index", "is_silent", "wait_seconds"),
    [*((index, is_silent, 60) for index in range(3) for is_silent in (False, True)), (2, True, 0)],
)
def test_attendance_is_unknown_if_the_proposer_is_lost_with_the_only_vote(
    cell_index, is_silent, wait_seconds
):
    simulation = start_network(9, FIXED_RATES, holders_per_cell=3)
    holders = simulation.chain.epoch.layout.cells[cell_index].holders
    admit_votes(simulation, holders[:1])
    lost = {list_proposers(simulation)[0], *holders}
    lost.add(min(set(range(9)) - lost))
    cut_power(simulation, lost) if is_silent else simulation.stop_peers(lost)
    simulation.scheduler.advance_time(wait_seconds)

    assert collect_attendances(simulation) | collect_attendances(simulation) == {None}


@pytest.mark.parametrize("is_restarted", [False, True])
def test_new_proposer_that_has_not_heard_of_the_first_vote_lists_no_voter(is_restarted):
    simulation = start_network(15, FIXED_RATES, holders_per_cell=3)
    holder = simulation.chain.epoch.layout.cells[1].holders[0]
    proposer, leader = list_proposers(simulation)[0], get_status(simulation, holder).cell_leader
    admit_votes(simulation, [leader])
    cut_power(simulation, {proposer, leader})
    if is_restarted:
        simulation.network.cuts.clear()
        simulation.start_peers([proposer])

    assert collect_attendances(simulation) - {None} == {(leader,)}


def test_attendance_is_unknown_while_all_holders_of_a_cell_are_down_in_a_round_without_reports():
    simulation = start_network(15, FIXED_RATES, holders_per_cell=3)
    holders = simulation.chain.epoch.layout.cells[1].holders
    assert list_proposers(simulation)[0] not in holders
    cut = simulation.cut_off_peers(holders)
    admit_votes(simulation, holders[:1])
    simulation.stop_peers(holders)
    simulation.network.remove_cut(cut)
    simulation.scheduler.advance_time(60)

    assert collect_attendances(simulation) == {None}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="operator-9: heartbeats lag a cut")
@pytest.mark.parametrize("cut_side", ["cell", "proposer"])
def test_attendance_lacks_no_first_vote_that_follows_a_partition(cut_side):
    simulation = start_network(15, FIXED_RATES, holders_per_cell=3)
    holders = simulation.chain.epoch.layout.cells[1].holders
    simulation.cut_off_peers(holders if cut_side == "cell" else list_proposers(simulation)[:1])
    admit_votes(simulation, holders[:1])

    assert collect_attendances(simulation) <= {None, (holders[0],)}


def test_attendance_of_a_round_without_votes_is_complete_a_minute_after_a_restart():
    simulation = start_network(5, FIXED_RATES)
    assert collect_attendances(simulation) == {()}
    simulation.stop_peers(range(5))
    start_peers(simulation, range(5))
    collect_attendances(simulation)
    simulation.scheduler.advance_time(31)

    assert collect_attendances(simulation) == {()}


def test_attendance_names_the_stopped_server_while_another_one_is_wiped():
    simulation = start_network(5, FIXED_RATES)
    proposer, stopped, wiped, *voters = list_proposers(simulation)
    admit_votes(simulation, voters)
    simulation.stop_peers([stopped])
    simulation.wipe_peer(wiped)
    simulation.start_peers([wiped])
    simulation.scheduler.advance_time(60)

    assert collect_attendances(simulation) == {None}
    process = simulation.nodes[proposer].process
    process.call_peer(process.peer.requests.fetch_attendance)
    process.request_flush()
    simulation.scheduler.advance_time(0.1)
    assert list(process.call_peer(process.peer.requests.fetch_attendance).unreachable) == [stopped]


@pytest.mark.parametrize("change", ["removal", "join"])
def test_change_takes_no_quorum_from_a_round_in_a_long_straggler_wait(change):
    simulation, servers, _ = start_fleet(10, 0, straggler_timeout_seconds=120)
    admit_votes(simulation, servers[:6])
    if change == "removal":
        simulation.request_removal(simulation.nodes[0].process, servers[4:6])
    else:
        simulation.add_node(build_member(10)).start_process()

    simulation.wait_for_round(1, 130)


def test_returning_phone_takes_no_quorum_from_a_round_in_a_long_straggler_wait():
    simulation, servers, phones = start_fleet(
        7, 4, straggler_timeout_seconds=120, expire_after_rounds=1
    )
    simulation.stop_peers(phones[-1:])
    while phones[-1] not in simulation.chain.epoch.registry.expired:
        run_round(simulation, servers + phones[:-1])
    admit_votes(simulation, servers[:6])
    simulation.start_peers(phones[-1:])

    simulation.wait_for_round(simulation.last_final_round + 1, 130)


def test_round_waits_for_the_phone_of_a_gateway_that_is_cut_off_from_the_servers():
    simulation, voter = start_with_late_voter("phone")
    gateway = simulation.nodes[voter].process.phone.list_gateways()[0]
    servers = sorted(set(range(voter)) - {gateway})
    cut_links(simulation, [gateway], servers)
    simulation.scheduler.advance_time(2)
    admit_votes(simulation, servers)

    assert_vote_counts(simulation, voter, 20)


def test_round_waits_for_the_phone_of_a_gateway_that_was_paused_in_the_previous_round():
    simulation, voter = start_with_late_voter("phone")
    admit_votes(simulation, [voter])
    simulation.scheduler.advance_time(7)
    gateway = simulation.nodes[voter].process.phone.list_gateways()[0]
    simulation.nodes[gateway].process.pause()
    servers = sorted(set(range(voter)) - {gateway})
    submit_votes(simulation, servers)
    simulation.wait_for_round(1, TIMEOUT_SECONDS)
    admit_votes(simulation, servers)

    assert_vote_counts(simulation, voter, 24)
