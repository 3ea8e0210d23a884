"""Counts that reach their MERGE task in increments, during the voting."""

from collections import defaultdict

import numpy as np
import pytest

from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.tallying import TaskResult
from tallynet.protocol.placement.task_graph import Edge, Task
from tallynet.protocol.services.tallying.count_stream import MIN_VOTE_COUNT, CountStream
from tallynet.simulation.scenario import build_member
from tallynet.tally.codec import VectorCodec
from tests.simulation.support import (
    FIXED_RATES,
    list_abort_reasons,
    run_round,
    start_network,
    start_peers,
    submit_votes,
)

SERVER_COUNT, PEER_COUNT = 12, 72
COUNT_TASK, MERGE_TASK = Task(0, 0, 0), Task(1, 0, 0)


def start_voting():
    """Return two cells in which all but the last two phones have voted, and the sent counts."""
    members = [build_member(i, accepts_inbound=i < SERVER_COUNT) for i in range(PEER_COUNT)]
    simulation = start_network(members, FIXED_RATES, holders_per_cell=6)
    cells, results = simulation.chain.epoch.layout.cells, []
    assert len(cells) == 2
    simulation.hooks.on_send.append(
        lambda process, destination, frame: results.extend(
            (process.index, destination, m)
            for m in frame
            if type(m) is TaskResult and m.edge.task.stage == 0
        )
    )
    last_voters = [max(cell.voters) for cell in cells]
    for peer in sorted(set(range(PEER_COUNT)) - set(last_voters)):
        submit_votes(simulation, [peer])
        simulation.scheduler.advance_time(0.15)
    simulation.scheduler.advance_time(3)
    return simulation, last_voters, results


def get_executor(simulation, task):
    return next(simulation.chain.epoch.graph.iterate_executors(task, 2))


def check_no_single_vote_is_shown(results):
    """The votes in two counts of one edge are prefixes of one log, so their numbers suffice."""
    totals, seen = {}, defaultdict(set)
    for _, destination, result in results:
        base = 0 if result.base_checksum is None else totals[result.base_checksum]
        totals[result.closed_set_checksum] = base + result.voter_count
        seen[destination, result.edge] |= {0, base + result.voter_count}
    for counts in seen.values():
        assert min(np.diff(sorted(counts))) >= MIN_VOTE_COUNT


def test_only_the_last_votes_are_sent_after_the_close():
    simulation, last_voters, results = start_voting()
    assert results and all(result.is_provisional for _, _, result in results)
    provisional_count = len(results)

    assert len(run_round(simulation, last_voters).counted) == PEER_COUNT

    last_results = [result for _, _, result in results[provisional_count:]]
    assert last_results and all(result.voter_count < 16 for result in last_results)
    check_no_single_vote_is_shown(results)


def test_burst_of_votes_is_not_streamed():
    simulation = start_network(PEER_COUNT, FIXED_RATES, holders_per_cell=36)
    run_round(simulation, range(PEER_COUNT))
    assert not simulation.count_marks()[Mark.COUNT_STREAMED]


@pytest.mark.parametrize("task", [COUNT_TASK, MERGE_TASK])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_substitute_or_new_process_gets_the_increments_too(task, is_restarted):
    simulation, last_voters, results = start_voting()
    simulation.stop_peers([lost := get_executor(simulation, task)])
    if is_restarted:
        start_peers(simulation, [lost])
    simulation.scheduler.advance_time(8)
    provisional_count = len(results)

    assert len(run_round(simulation, last_voters).counted) == PEER_COUNT

    is_streamed = [
        result.base_checksum is not None
        for _, destination, result in results[provisional_count:]
        if (is_restarted or destination != lost) and not result.is_provisional
    ]
    assert any(is_streamed) and not list_abort_reasons(simulation)
    check_no_single_vote_is_shown(results)


def test_loss_of_a_holder_at_the_close_costs_no_whole_count():
    simulation, last_voters, results = start_voting()
    simulation.cut_off_peers([get_executor(simulation, COUNT_TASK)])
    results.clear()

    submit_votes(simulation, last_voters)
    assert len(simulation.wait_for_round(1, 90).counted) == PEER_COUNT

    assert results and all(result.base_checksum is not None for _, _, result in results)


def test_consumer_that_lacks_an_increment_gets_the_whole_count_at_once():
    simulation, last_voters, _ = start_voting()
    peer = simulation.nodes[get_executor(simulation, MERGE_TASK)].process.peer
    peer._height_states.get_state(2).runner._stream_buffers.clear()
    start_time = simulation.scheduler.now

    assert len(run_round(simulation, last_voters).counted) == PEER_COUNT

    assert simulation.count_marks()[Mark.INCREMENT_MISSED]
    assert simulation.scheduler.now < start_time + FIXED_RATES.transfer_timeout_seconds


class UniformFragments:
    """The first slice of every vote, which is the same."""

    def __init__(self, payload, votes):
        self.locations, self._payload = {vote: {0: None} for vote in votes}, payload

    def read_fragment(self, vote, fragment_index):
        return self._payload


@pytest.mark.parametrize("dropped_voter", [None, 0, 19])
def test_stream_ends_if_the_closed_set_lacks_a_streamed_vote(dropped_voter):
    codec, admissions = VectorCodec(4, 3, None), dict.fromkeys(range(20), bytes(20))
    fragments = UniformFragments(
        codec.encode_slices(np.ones(4, np.int32), 1)[0], admissions.items()
    )
    stream, edge = CountStream(fragments, codec, 0, 0, 4), Edge(COUNT_TASK, 0, 4)
    assert stream.add_admissions(admissions)
    assert stream.take_increment(1, edge, 0).output.voter_count == 16
    closed_set = {voter: bytes(20) for voter in range(21) if voter != dropped_voter}

    increment = stream.take_last_increment(1, edge, 0, closed_set)

    if dropped_voter == 0:
        assert increment is None
    else:
        assert increment.output.voter_count == len(closed_set) - 16
