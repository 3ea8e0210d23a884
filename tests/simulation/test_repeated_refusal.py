"""A vector that got `already_voted` gets it again, also if the round ends without the voter."""

import pytest

from tallynet.phone.state import VoteRecord
from tallynet.protocol.interface import VoteResult, VoteState
from tallynet.protocol.roles.voter.listed_vote import ListedVote
from tallynet.simulation.scenario import build_member
from tallynet.simulation.violation import ViolationError
from tests.simulation.repeated_votes import FIRST, SECOND, THIRD
from tests.simulation.support import (
    PROBE_COUNT,
    TIMEOUT_SECONDS,
    abort_attempt,
    admit_votes,
    join_peers,
    list_running_peers,
    poll_vote,
    run_round,
    start_fleet,
    start_network,
    start_peers,
    wait_for_answer,
)


def test_refusal_outlives_a_round_without_the_voter_and_its_retention():
    simulation, (*others, voter), _ = start_fleet(7, 0, retained_round_count=1)
    first, second = [1] * PROBE_COUNT, [2] * PROBE_COUNT
    simulation.cut_off_peers([voter])
    assert poll_vote(simulation, voter, first) is VoteState.PENDING
    assert poll_vote(simulation, voter, second) is VoteState.ALREADY_VOTED
    for _ in range(3):
        run_round(simulation, others)
    simulation.network.cuts.clear()
    simulation.stop_peers([voter])
    start_peers(simulation, [voter])
    simulation.wait_for_catch_up([voter], TIMEOUT_SECONDS)

    assert poll_vote(simulation, voter, second) is VoteState.ALREADY_VOTED
    assert poll_vote(simulation, voter, first) is VoteState.ROUND_CLOSED
    assert poll_vote(simulation, voter, second, round_number=2) is VoteState.ROUND_CLOSED


def test_phone_repeats_its_refusal_if_an_abort_has_lost_the_acknowledged_vote():
    simulation, servers, (voter,) = start_fleet(5, 1)
    first, second = [1] * PROBE_COUNT, [2] * PROBE_COUNT
    assert wait_for_answer(simulation, voter, first) is VoteState.ACKNOWLEDGED
    assert wait_for_answer(simulation, voter, second) is VoteState.ALREADY_VOTED
    run_round(simulation, servers)
    simulation.wait_for_catch_up([voter], TIMEOUT_SECONDS)
    records = simulation.nodes[voter].process.phone.phone.state.vote_records
    records[1] = VoteRecord(records[1].attempts, is_counted=False)  # as after that loss

    assert poll_vote(simulation, voter, second) is VoteState.ALREADY_VOTED


def start_with_acknowledged_vote():
    """Return the simulation and the voter, which is no holder."""
    members = [build_member(index, accepts_inbound=index < 12) for index in range(13)]
    simulation = start_network(members, holders_per_cell=3)
    assert wait_for_answer(simulation, 12, FIRST) is VoteState.ACKNOWLEDGED
    return simulation, 12


def finish_round_without_vote(simulation, voter):
    simulation.stop_peers([voter, *simulation.chain.epoch.layout.get_cell(voter).holders])
    assert voter not in run_round(simulation, list_running_peers(simulation)).counted


@pytest.mark.parametrize("is_wiped", [False, True])
def test_acknowledgement_of_an_aborted_attempt_never_becomes_round_closed(is_wiped):
    simulation, voter = start_with_acknowledged_vote()
    finish_round_without_vote(simulation, voter)
    run_round(simulation, list_running_peers(simulation))
    if is_wiped:
        simulation.wipe_peer(voter)
    start_peers(simulation, [voter])

    expected = VoteState.UNKNOWN if is_wiped else VoteState.ACKNOWLEDGED
    assert wait_for_answer(simulation, voter, FIRST) is expected
    assert poll_vote(simulation, voter, FIRST, round_number=2) is VoteState.ROUND_CLOSED


def test_vote_unknown_after_an_abort_without_a_disk_loss_is_a_violation(monkeypatch):
    simulation, voter = start_with_acknowledged_vote()
    finish_round_without_vote(simulation, voter)
    run_round(simulation, list_running_peers(simulation))
    start_peers(simulation, [voter])
    monkeypatch.setattr(ListedVote, "check_final_vote", lambda *_: VoteResult(VoteState.UNKNOWN))

    with pytest.raises(ViolationError, match="refusal"):
        wait_for_answer(simulation, voter, SECOND)


def test_refusal_after_a_lost_disk_outlives_the_loss_of_the_admitted_vector():
    simulation, voter = start_with_acknowledged_vote()
    simulation.wipe_peer(voter)
    start_peers(simulation, [voter])
    assert wait_for_answer(simulation, voter, SECOND) is VoteState.ALREADY_VOTED
    finish_round_without_vote(simulation, voter)
    start_peers(simulation, [voter])

    assert wait_for_answer(simulation, voter, SECOND) is VoteState.ALREADY_VOTED
    assert wait_for_answer(simulation, voter, FIRST) is VoteState.ACKNOWLEDGED


def test_peer_that_has_joined_after_an_aborted_round_answers_round_closed():
    simulation, voter = start_with_acknowledged_vote()
    finish_round_without_vote(simulation, voter)
    join_peers(simulation, 1)
    simulation.wait_for_catch_up([voter + 1], TIMEOUT_SECONDS)

    assert wait_for_answer(simulation, voter + 1, FIRST) is VoteState.ROUND_CLOSED


def test_acknowledgement_of_an_aborted_attempt_never_becomes_already_voted():
    """retest-1."""
    simulation, voter = start_with_acknowledged_vote()
    simulation.stop_peers(simulation.chain.epoch.layout.get_cell(voter).holders)
    simulation.wipe_peer(voter)
    abort_attempt(simulation, list_running_peers(simulation)[0])
    start_peers(simulation, [voter])
    simulation.clients[voter].set_vector(1, SECOND)
    admit_votes(simulation, [voter])
    assert voter in run_round(simulation, list_running_peers(simulation)).counted

    assert wait_for_answer(simulation, voter, SECOND) is VoteState.ACKNOWLEDGED
    assert wait_for_answer(simulation, voter, FIRST) is VoteState.UNKNOWN


LOST_ANSWER = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="answers-2: only the lost disk recorded the answer"
)


@LOST_ANSWER
def test_refusal_of_an_uncounted_voter_outlives_its_disk():
    simulation, (*others, voter), _ = start_fleet(7, 0)
    simulation.cut_off_peers([voter])
    poll_vote(simulation, voter, FIRST)
    first_answer = poll_vote(simulation, voter, SECOND)
    run_round(simulation, others)
    simulation.wipe_peer(voter)
    simulation.network.cuts.clear()
    start_peers(simulation, [voter])

    assert wait_for_answer(simulation, voter, SECOND) is first_answer


@LOST_ANSWER
def test_acknowledged_vector_is_not_refused_after_the_refusal_of_another_one():
    """The limit of retest-1: the voter stores that it has refused a vector, but not which."""
    simulation, voter = start_with_acknowledged_vote()
    wiped = [voter, *simulation.chain.epoch.layout.get_cell(voter).holders]
    for peer in wiped:
        simulation.wipe_peer(peer)
    abort_attempt(simulation, list_running_peers(simulation)[0])
    start_peers(simulation, wiped)
    simulation.clients[voter].set_vector(1, SECOND)
    admit_votes(simulation, [voter])
    wait_for_answer(simulation, voter, THIRD)
    run_round(simulation, list_running_peers(simulation))

    assert wait_for_answer(simulation, voter, FIRST) in (VoteState.ACKNOWLEDGED, VoteState.UNKNOWN)
