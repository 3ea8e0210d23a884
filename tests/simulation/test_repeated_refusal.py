"""A vector that got `already_voted` gets it again, also if the round ends without the voter."""

from tallynet.phone.state import VoteRecord
from tallynet.protocol.interface import VoteState
from tests.simulation.support import (
    PROBE_COUNT,
    TIMEOUT_SECONDS,
    poll_vote,
    run_round,
    start_fleet,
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
