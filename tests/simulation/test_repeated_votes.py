"""A repeated vote gets an answer that agrees with the tally, whatever its peer has forgotten."""

import pytest

from tallynet.protocol.chain.saved_vote import SavedVote
from tallynet.protocol.interface import Key, Table, VoteState
from tallynet.protocol.messages.dispersal import Admission
from tallynet.protocol.messages.tallying import ClosedSetReply
from tallynet.protocol.records.serialization import decode_value
from tallynet.simulation.reference import hash_integers
from tallynet.simulation.scenario import build_member
from tests.simulation.repeated_votes import FIRST, PEERS, SECOND, THIRD, start_with_voter
from tests.simulation.support import (
    TIMEOUT_SECONDS,
    abort_attempt,
    admit_votes,
    get_status,
    join_peers,
    list_running_peers,
    poll_vote,
    run_round,
    start_network,
    start_peers,
    wait_for_answer,
)


@pytest.mark.parametrize("fault", ["lost_admission", "wipe"])
def test_counted_vote_is_acknowledged_past_the_retention(fault):
    simulation, voter = start_with_voter(retained_round_count=1, holders_per_cell=4)
    simulation.network.lost_types = {Admission} if fault == "lost_admission" else set()
    run_round(simulation, PEERS)
    simulation.clients[voter].cancel_requests()
    simulation.network.lost_types = set()
    for _ in range(3):
        run_round(simulation, PEERS)
    simulation.scheduler.advance_time(60)
    if fault == "wipe":
        simulation.wipe_peer(voter)
        start_peers(simulation, [voter])

    assert wait_for_answer(simulation, voter, SECOND) is VoteState.ALREADY_VOTED
    assert wait_for_answer(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED

    simulation.scheduler.advance_time(1)
    simulation.stop_peers([voter])
    start_peers(simulation, [voter])
    simulation.cut_off_peers([voter])  # it has stored what it learned
    assert poll_vote(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED


@pytest.mark.parametrize("is_wipe", [True, False])
def test_vector_from_before_a_lost_disk_is_not_refused_and_then_counted(is_wipe):
    simulation, voter = start_with_voter()
    snapshot = simulation.nodes[voter].storage.copy_contents()
    admit_votes(simulation, [voter])
    if is_wipe:
        simulation.wipe_peer(voter)
    else:
        simulation.nodes[voter].replace_storage(snapshot)
    start_peers(simulation, [voter])

    assert poll_vote(simulation, voter, SECOND) is VoteState.PENDING
    assert poll_vote(simulation, voter, FIRST) is not VoteState.ALREADY_VOTED
    assert wait_for_answer(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED
    run_round(simulation, [peer for peer in PEERS if peer != voter])
    simulation.wait_for_catch_up([voter], TIMEOUT_SECONDS)
    assert wait_for_answer(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED
    assert wait_for_answer(simulation, voter, SECOND) is VoteState.ALREADY_VOTED


def test_vector_from_before_a_lost_disk_is_acknowledged_only_after_its_own_fsync():
    simulation, voter = start_with_voter()
    node = simulation.nodes[voter]
    admit_votes(simulation, [voter])
    simulation.wipe_peer(voter)
    start_peers(simulation, [voter])

    def stall_write(process, _batch):
        if process.index == voter:
            node.disk_stall_end_time = simulation.scheduler.now + 2

    simulation.hooks.on_write.append(stall_write)
    assert poll_vote(simulation, voter, SECOND) is VoteState.PENDING
    simulation.wait_until(
        lambda: get_status(simulation, voter).vote == "admitted", TIMEOUT_SECONDS, "the admission"
    )

    assert wait_for_answer(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED
    saved = decode_value(node.storage.read_row(Key(Table.VOTE, 1)), SavedVote)
    assert saved.digest == hash_integers(FIRST)


def test_second_vector_is_refused_in_the_open_round_also_after_a_restart():
    simulation, voter = start_with_voter()
    assert poll_vote(simulation, voter, FIRST) is VoteState.PENDING
    assert poll_vote(simulation, voter, SECOND) is VoteState.ALREADY_VOTED
    admit_votes(simulation, [voter])
    simulation.stop_peers([voter])
    start_peers(simulation, [voter])

    assert wait_for_answer(simulation, voter, THIRD) is VoteState.ALREADY_VOTED
    assert simulation.last_final_round == 0


def test_restarted_voter_refuses_another_vector_after_an_abort():
    simulation, voter = start_with_voter()
    assert wait_for_answer(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED
    simulation.stop_peers([voter])
    start_peers(simulation, [voter])
    assert wait_for_answer(simulation, voter, SECOND) is VoteState.ALREADY_VOTED
    abort_attempt(simulation)
    assert wait_for_answer(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED

    assert poll_vote(simulation, voter, THIRD) is VoteState.ALREADY_VOTED


def test_voter_that_restarts_after_an_abort_refuses_another_vector():
    simulation, voter = start_with_voter()
    assert wait_for_answer(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED
    abort_attempt(simulation)
    assert wait_for_answer(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED
    simulation.stop_peers([voter])
    start_peers(simulation, [voter])

    assert get_status(simulation, voter).attempt == 2
    assert wait_for_answer(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED
    assert wait_for_answer(simulation, voter, SECOND) is VoteState.ALREADY_VOTED


def test_acknowledgement_survives_a_stop_and_the_loss_of_every_other_copy():
    simulation, voter = start_with_voter(retained_round_count=1)
    others = [peer for peer in PEERS if peer != voter]
    simulation.hooks.on_answer.append(
        lambda process, *_: process.index == voter and simulation.stop_peers([voter])
    )
    admit_votes(simulation, [voter])
    assert simulation.nodes[voter].storage.read_row(Key(Table.ADMISSION, 2)) is not None
    run_round(simulation, others)
    simulation.network.lost_types = {ClosedSetReply}
    start_peers(simulation, [voter])

    assert poll_vote(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED


def test_second_vector_is_refused_in_the_open_round_after_a_lost_disk():
    simulation, voter = start_with_voter()
    admit_votes(simulation, [voter])
    simulation.wipe_peer(voter)
    start_peers(simulation, [voter])

    assert wait_for_answer(simulation, voter, SECOND) is VoteState.ALREADY_VOTED
    join_peers(simulation, 1)
    assert wait_for_answer(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED
    abort_attempt(simulation)  # it must not revive the refused vector
    assert wait_for_answer(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED


@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_vote_whose_holders_are_all_gone_gets_a_definite_answer(is_disk_lost):
    members = [build_member(index, accepts_inbound=index != 12) for index in range(13)]
    simulation = start_network(members, holders_per_cell=3)
    simulation.clients[12].set_vector(1, FIRST)
    cell = simulation.chain.epoch.layout.get_cell(12)
    run_round(simulation, range(13))
    simulation.stop_peers(cell.voters)
    if is_disk_lost:
        simulation.wipe_peer(12)
    start_peers(simulation, [12])

    expected = VoteState.UNKNOWN if is_disk_lost else VoteState.ACKNOWLEDGED
    assert wait_for_answer(simulation, 12, FIRST) is expected


@pytest.mark.parametrize("is_restarted", [False, True])
def test_voter_without_an_admission_or_a_closed_set_knows_its_only_vector(is_restarted):
    voter = PEERS[-1]  # it is no holder, so it stores no closed set
    simulation = start_network([build_member(i, accepts_inbound=i != voter) for i in PEERS])
    simulation.clients[voter].set_vector(1, FIRST)
    simulation.network.lost_types = {Admission, ClosedSetReply}
    run_round(simulation, PEERS)
    simulation.wait_for_catch_up([voter], TIMEOUT_SECONDS)
    if is_restarted:
        simulation.stop_peers([voter])
        start_peers(simulation, [voter])
    simulation.cut_off_peers([voter])

    expected = VoteState.UNKNOWN if is_restarted else VoteState.ACKNOWLEDGED
    assert wait_for_answer(simulation, voter, FIRST) is expected
    expected = VoteState.UNKNOWN if is_restarted else VoteState.ALREADY_VOTED
    assert wait_for_answer(simulation, voter, SECOND) is expected


def test_acknowledgement_is_repeated_although_the_abort_has_lost_the_vote():
    members = [build_member(index, is_intermittent=index == 12) for index in range(13)]
    simulation = start_network(members, holders_per_cell=3)
    assert wait_for_answer(simulation, 12, FIRST) is VoteState.ACKNOWLEDGED
    simulation.stop_peers([12, *simulation.chain.epoch.layout.get_cell(12).holders])
    assert 12 not in run_round(simulation, list_running_peers(simulation)).counted
    start_peers(simulation, [12])

    assert poll_vote(simulation, 12, FIRST) is VoteState.ACKNOWLEDGED
    assert poll_vote(simulation, 12, SECOND) is VoteState.ALREADY_VOTED  # history-9


def test_refused_vector_stays_refused_while_the_acknowledged_one_is_unreachable():
    members = [build_member(index, accepts_inbound=index < 9) for index in range(10)]
    simulation, voter = start_network(members, holders_per_cell=3), 9
    simulation.clients[voter].set_vector(1, FIRST)
    admit_votes(simulation, [voter])
    simulation.wipe_peer(voter)
    start_peers(simulation, [voter])
    assert wait_for_answer(simulation, voter, SECOND) is VoteState.ALREADY_VOTED

    simulation.stop_peers(simulation.chain.epoch.layout.get_cell(voter).holders)
    simulation.wait_until(
        lambda: get_status(simulation, voter).attempt > 1, TIMEOUT_SECONDS, "the abort"
    )

    assert wait_for_answer(simulation, voter, SECOND) is VoteState.ALREADY_VOTED


@pytest.mark.xfail(strict=True, reason="vote-35: a vector that no disk has keeps its voter's slot")
def test_quorum_can_include_a_voter_whose_admitted_vector_is_lost():
    members = [build_member(index, accepts_inbound=index < 9) for index in range(10)]
    simulation, voter = start_network(members, holders_per_cell=3, quorum_percent=70), 9
    simulation.clients[voter].set_vector(1, FIRST)
    admit_votes(simulation, [voter])
    simulation.wipe_peer(voter)
    start_peers(simulation, [voter])
    wait_for_answer(simulation, voter, SECOND)
    simulation.stop_peers(holders := simulation.chain.epoch.layout.get_cell(voter).holders)
    simulation.wait_until(
        lambda: get_status(simulation, voter).attempt > 1, TIMEOUT_SECONDS, "the abort"
    )

    wait_for_answer(simulation, voter, SECOND)

    run_round(simulation, [peer for peer in range(voter) if peer not in holders])


@pytest.mark.parametrize(
    ("values", "expected_state"),
    [(FIRST, VoteState.ACKNOWLEDGED), (SECOND, VoteState.ALREADY_VOTED)],
)
def test_answer_for_a_final_round_survives_an_immediate_crash(values, expected_state):
    voter = PEERS[-1]  # it is no holder, so it stores no closed set
    simulation = start_network([build_member(i, accepts_inbound=i != voter) for i in PEERS])
    simulation.clients[voter].set_vector(1, FIRST)
    run_round(simulation, PEERS)
    simulation.wipe_peer(voter)
    start_peers(simulation, [voter])
    simulation.scheduler.advance_time(30)
    simulation.nodes[voter].disk_stall_end_time = simulation.scheduler.now + 3
    assert wait_for_answer(simulation, voter, values) is expected_state

    simulation.nodes[voter].stop_process(is_batch_kept=False)
    start_peers(simulation, [voter])
    simulation.cut_off_peers([voter])
    assert wait_for_answer(simulation, voter, values) is expected_state


def test_vector_from_a_lost_disk_is_acknowledged_only_after_its_fsync():
    simulation, voter = start_with_voter()
    admit_votes(simulation, [voter])
    simulation.wipe_peer(voter)
    start_peers(simulation, [voter])
    assert wait_for_answer(simulation, voter, SECOND) is VoteState.ALREADY_VOTED

    assert poll_vote(simulation, voter, FIRST) is VoteState.PENDING
    assert wait_for_answer(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED


def test_simulator_records_the_admission_that_a_leader_sends_to_itself():
    simulation = start_network(len(PEERS))
    leader, height = get_status(simulation, 0).cell_leader, simulation.chain.epoch.height
    assert poll_vote(simulation, leader, FIRST) is VoteState.PENDING
    simulation.scheduler.advance_time(10)

    assert simulation.invariants.get_admitted_id(height, leader) is not None
