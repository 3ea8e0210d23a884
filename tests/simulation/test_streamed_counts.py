"""Counts that reach their MERGE tasks in increments during the voting, and ahead of the commit."""

from collections import defaultdict

import numpy as np
import pytest

from tallynet.consensus.messages import Accept
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.cell_log import AppendReference, CellClosed, CellRequest
from tallynet.protocol.messages.relay import RelayRequest
from tallynet.protocol.messages.tallying import (
    CountIncrement,
    IncrementRequest,
    RestoreRequest,
    TaskRequest,
    TaskResult,
)
from tallynet.protocol.placement.task_graph import Edge, Task
from tallynet.protocol.records.cell_log import compute_closed_set_checksum
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.services.tallying import count_stream
from tallynet.protocol.services.tallying.count_stream import MIN_VOTE_COUNT
from tallynet.protocol.services.tallying.slice_counter import estimate_counting_nanoseconds
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    cut_links,
    deliver_message,
    get_status,
    list_abort_reasons,
    read_tally,
    run_round,
    start_network,
    start_peers,
    submit_votes,
)

SERVER_COUNT, PEER_COUNT = 24, 96
COUNT_TASK, MERGE_TASK = Task(0, 0, 0), Task(1, 0, 0)
EMPTY_CHECKSUM = compute_closed_set_checksum({})


def start_voting(vote_interval_seconds=0.15, holders_per_cell=12, last_voter_count=1):
    """Return a round that lacks some votes in each cell, their voters, and the sent messages."""
    members = [build_member(i, accepts_inbound=i < SERVER_COUNT) for i in range(PEER_COUNT)]
    simulation = start_network(members, FIXED_RATES, holders_per_cell=holders_per_cell)
    cells, messages = simulation.chain.epoch.layout.cells, []
    assert len(cells) == SERVER_COUNT // holders_per_cell
    simulation.hooks.on_send.append(
        lambda process, destination, frame: messages.extend(
            (process.index, destination, message) for message in frame
        )
    )
    last_voters = [cell.other_voters[i] for i in range(last_voter_count) for cell in cells]
    for peer in sorted(set(range(PEER_COUNT)) - set(last_voters), reverse=True):
        submit_votes(simulation, [peer])
        simulation.scheduler.advance_time(vote_interval_seconds)
    simulation.scheduler.advance_time(3)
    return simulation, last_voters, messages


def list_executors(simulation, task):
    return list(dict.fromkeys(simulation.chain.epoch.graph.iterate_executors(task, 2)))


def select_messages(messages, message_type):
    return [item for item in messages if type(item[2]) is message_type]


def list_whole_counts(messages):
    return [m for _, _, m in select_messages(messages, TaskResult) if m.edge.task.stage == 0]


def check_no_single_vote_is_shown(messages):
    """The votes in two counts of one edge are prefixes of one log, so their numbers suffice."""
    totals, seen = {EMPTY_CHECKSUM: 0}, defaultdict(lambda: {0})
    for _, destination, increment in select_messages(messages, CountIncrement):
        if increment.vote_count:
            base = totals[increment.base_checksum]
            totals[increment.checksum] = base + increment.vote_count
            seen[destination, increment.edge] |= {base, base + increment.vote_count}
    for _, destination, result in select_messages(messages, TaskResult):
        if result.edge.task.stage == 0:
            seen[destination, result.edge].add(result.voter_count)
    assert seen
    for counts in seen.values():
        assert min(np.diff(sorted(counts))) >= MIN_VOTE_COUNT


def cut_off_at_the_close(simulation, peers):
    """Cut `peers` off once the last votes are durable, before they get a closing entry."""
    cuts = []

    def cut_at_the_close(_, __, frame):
        if is_closing_frame(frame) and not cuts:
            cuts.append(simulation.cut_off_peers(peers))

    simulation.hooks.on_send.append(cut_at_the_close)
    simulation.wait_until(lambda: cuts, 5, "the closing entry")


def is_closing_frame(frame):
    requests = [message.request for message in frame if type(message) is CellRequest]
    return any(type(item) is AppendReference and item.is_close for item in requests)


def find_proposal_index(messages):
    return next(
        index
        for index, (_, _, message) in enumerate(messages)
        if type(message) is RelayRequest and type(message.request) is Accept
    )


def test_only_the_last_votes_are_sent_after_the_last_submit():
    simulation, last_voters, messages = start_voting()
    assert not any(m.is_last for _, _, m in select_messages(messages, CountIncrement))
    start = len(messages)

    assert len(run_round(simulation, last_voters).counted) == PEER_COUNT

    increments = [m for _, _, m in select_messages(messages[start:], CountIncrement)]
    assert increments and all(item.is_last and item.vote_count < 16 for item in increments)
    assert not list_whole_counts(messages)
    check_no_single_vote_is_shown(messages)


def test_burst_of_votes_is_not_streamed():
    simulation = start_network(PEER_COUNT, FIXED_RATES, holders_per_cell=36)
    run_round(simulation, range(PEER_COUNT))
    assert not simulation.count_marks()[Mark.COUNT_STREAMED]


@pytest.mark.parametrize(("votes_per_step", "is_streamed"), [(5, True), (1, False)])
def test_increment_is_one_step_and_a_count_of_many_steps_is_not_streamed(
    monkeypatch, votes_per_step, is_streamed
):
    step_nanoseconds = votes_per_step * estimate_counting_nanoseconds(3, 4)
    monkeypatch.setattr(count_stream, "STEP_NANOSECONDS", step_nanoseconds)
    simulation, last_voters, messages = start_voting()

    assert len(run_round(simulation, last_voters).counted) == PEER_COUNT

    vote_counts = [m.vote_count for _, _, m in select_messages(messages, CountIncrement)]
    assert bool(vote_counts) == is_streamed != bool(list_whole_counts(messages))
    assert all(count < 2 * MIN_VOTE_COUNT for count in vote_counts)
    check_no_single_vote_is_shown(messages)


@pytest.mark.parametrize("vote_interval_seconds", [0, 0.15])
@pytest.mark.parametrize("holders_per_cell", [12, 24])
def test_counts_are_sent_before_the_close_is_committed(vote_interval_seconds, holders_per_cell):
    simulation, last_voters, messages = start_voting(vote_interval_seconds, holders_per_cell)
    messages.clear()

    run_round(simulation, last_voters)

    types = [type(message) for _, _, message in messages]
    assert {TaskResult, CountIncrement} & set(types[: types.index(CellClosed)])


@pytest.mark.parametrize("task", [COUNT_TASK, MERGE_TASK])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_substitute_or_new_process_gets_the_increments_too(task, is_restarted):
    simulation, last_voters, messages = start_voting()
    simulation.stop_peers([lost := list_executors(simulation, task)[0]])
    if is_restarted:
        start_peers(simulation, [lost])
    simulation.scheduler.advance_time(8)
    start = len(messages)

    assert len(run_round(simulation, last_voters).counted) == PEER_COUNT

    assert select_messages(messages[start:], CountIncrement) and not list_whole_counts(messages)
    assert not list_abort_reasons(simulation)
    check_no_single_vote_is_shown(messages)


@pytest.mark.parametrize("tasks", [[COUNT_TASK], [MERGE_TASK], [COUNT_TASK, MERGE_TASK]])
def test_silent_executor_at_the_close_costs_no_hedge_and_no_whole_count(tasks):
    simulation, last_voters, messages = start_voting()
    lost_peers = {list_executors(simulation, task)[0] for task in tasks}
    leaders = {get_status(simulation, voter).cell_leader for voter in last_voters}
    assert not lost_peers & {*leaders, get_status(simulation, 0).proposer}
    submit_votes(simulation, last_voters)
    simulation.scheduler.advance_time(0.001)
    simulation.cut_off_peers(lost_peers)
    messages.clear()

    assert len(simulation.wait_for_round(1, 90).counted) == PEER_COUNT

    messages = messages[: find_proposal_index(messages)]
    assert not list_whole_counts(messages)
    assert {to for _, to, _ in select_messages(messages, IncrementRequest)} <= lost_peers


def test_new_sender_needs_no_slice_that_its_consumers_have_counted():
    simulation, last_voters, messages = start_voting()
    cell = simulation.chain.epoch.layout.cells[0]
    simulation.stop_peers(list_executors(simulation, COUNT_TASK)[:2])
    messages.clear()
    simulation.scheduler.advance_time(8)

    assert len(run_round(simulation, last_voters).counted) == PEER_COUNT

    messages = messages[: find_proposal_index(messages)]
    requests = select_messages(messages, RestoreRequest)
    assert (
        0 < len({m.voter for _, _, m in requests if m.fragment_index == 0}) < len(cell.voters) / 3
    )
    assert not list_whole_counts(messages)


def test_standby_fetches_and_sends_what_a_silent_holder_has_not_within_round_trips():
    """The standby has got no copies of the slices, and no peer suspects the holder yet."""
    simulation, last_voters, messages = start_voting(last_voter_count=16)
    holder, standby = list_executors(simulation, COUNT_TASK)[:2]
    store = simulation.nodes[standby].process.peer._attempt.store.fragment_store
    simulation.cut_off_peers([holder])
    submit_votes(simulation, last_voters[2:])
    simulation.scheduler.advance_time(2)
    for vote in [vote for vote, indices in store.locations.items() if 0 in indices]:
        store.discard_fragment(vote, 0)
    messages.clear()
    submit_votes(simulation, last_voters[:2])

    assert len(simulation.wait_for_round(1, 90).counted) == PEER_COUNT

    types = [type(message) for _, _, message in messages[: find_proposal_index(messages)]]
    assert IncrementRequest in types and RestoreRequest in types
    assert not list_whole_counts(messages)


def test_third_holder_sends_only_the_last_votes_if_two_are_silent():
    simulation, last_voters, messages = start_voting()
    cell = simulation.chain.epoch.layout.cells[0]
    lost_peers = list_executors(simulation, COUNT_TASK)[:2]
    submit_votes(simulation, last_voters)
    start = len(messages)
    cut_off_at_the_close(simulation, lost_peers)

    assert len(simulation.wait_for_round(1, 90).counted) == PEER_COUNT

    last_messages = messages[start : find_proposal_index(messages)]
    requests = select_messages(last_messages, RestoreRequest)
    voters = {m.voter for _, _, m in requests if m.fragment_index == 0}
    assert 0 < len(voters) < len(cell.voters) / 3
    assert not any(m.edge.task == COUNT_TASK for m in list_whole_counts(last_messages))
    check_no_single_vote_is_shown(messages)


def test_substitute_for_silent_executors_does_not_wait_for_them_again():
    simulation, last_voters, messages = start_voting()
    *lost_peers, substitute = list_executors(simulation, MERGE_TASK)[:3]
    submit_votes(simulation, last_voters)
    cut_off_at_the_close(simulation, lost_peers)

    assert len(simulation.wait_for_round(1, 90).counted) == PEER_COUNT

    requests = select_messages(messages[: find_proposal_index(messages)], TaskRequest)
    receivers = {to for peer, to, m in requests if (peer, m.edge.task) == (substitute, MERGE_TASK)}
    assert any(peer == substitute for peer, _, _ in requests) and not receivers


def test_consumers_that_lack_an_increment_request_it_at_once():
    simulation, last_voters, messages = start_voting()
    for executor in list_executors(simulation, MERGE_TASK)[:2]:
        peer = simulation.nodes[executor].process.peer
        peer._height_states.get_state(2).runner.streams.buffers.clear()
    start_time = simulation.scheduler.now

    assert len(run_round(simulation, last_voters).counted) == PEER_COUNT

    assert simulation.count_marks()[Mark.INCREMENT_MISSED]
    assert simulation.scheduler.now < start_time + FIXED_RATES.ping_timeout_seconds
    check_no_single_vote_is_shown(messages)


def test_request_for_a_position_between_cuts_shows_no_single_vote():
    simulation, last_voters, messages = start_voting()
    holder, consumer, increment = select_messages(messages, CountIncrement)[-1]
    acceptor = simulation.nodes[holder].process.peer._attempt.holder
    votes = list(acceptor._standby._admissions.items())

    for count in range(len(votes) + 2):
        checksum = compute_closed_set_checksum(dict(votes[:count]))
        request = IncrementRequest(2, 2, increment.edge, count, checksum)
        deliver_message(simulation, consumer, holder, request)
        simulation.scheduler.advance_time(0.1)
    run_round(simulation, last_voters)

    checksums = {compute_closed_set_checksum(dict(votes[:n])): n for n in range(len(votes) + 1)}
    sent = [m for _, _, m in select_messages(messages, CountIncrement) if m.edge == increment.edge]
    assert all(checksums[m.base_checksum] % MIN_VOTE_COUNT == 0 for m in sent)
    assert all(m.vote_count >= MIN_VOTE_COUNT for m in sent if m.vote_count)


@pytest.mark.parametrize(
    ("vote_count", "payload", "error"),
    [(0, b"", "vote_count is 0"), (9999, b"", "vote_count is 9999"), (4, b"\x07", "invalid")],
)
def test_malformed_increment_is_an_error(vote_count, payload, error):
    simulation, _, _ = start_voting()
    edge = Edge(COUNT_TASK, *simulation.chain.epoch.graph.get_range(MERGE_TASK))
    increment = CountIncrement(2, 2, edge, EMPTY_CHECKSUM, 1, vote_count, payload)
    sender, receiver = (list_executors(simulation, task)[0] for task in (COUNT_TASK, MERGE_TASK))

    with pytest.raises(RemoteProtocolError, match=error):
        deliver_message(simulation, sender, receiver, increment)


@pytest.mark.parametrize("vote_interval_seconds", [0, 0.15])
@pytest.mark.parametrize("holders_per_cell", [12, 24])
def test_dropped_closing_entry_is_in_no_tally(vote_interval_seconds, holders_per_cell):
    """Only the slices' holders accept the last vote, and a successor closes the cell without it."""
    simulation, last_voters, _ = start_voting(vote_interval_seconds, holders_per_cell)
    cell, voter = simulation.chain.epoch.layout.cells[0], last_voters[0]
    leader = get_status(simulation, voter).cell_leader
    informed = set(cell.holders[: cell.slice_count]) - {leader}
    uninformed, cuts = set(cell.holders) - informed - {leader}, []

    def cut_at_the_close(process, _, frame):
        if is_closing_frame(frame) and process.index == leader and not cuts:
            cuts.append(cut_links(simulation, [leader], uninformed))

    simulation.hooks.on_send.append(cut_at_the_close)
    submit_votes(simulation, last_voters)
    simulation.wait_until(lambda: cuts, 5, "the closing entry")
    simulation.scheduler.advance_time(0.2)
    simulation.stop_peers([leader, voter])
    cuts += [
        cut_links(simulation, informed, uninformed),
        cut_links(simulation, uninformed, informed),
    ]
    survivor = simulation.nodes[min(uninformed)].process.peer
    simulation.wait_until(
        lambda: survivor._attempt.store.get_closed_set(0) is not None, 90, "the other close"
    )
    for cut in cuts:
        simulation.network.remove_cut(cut)

    assert voter not in simulation.wait_for_round(1, 30).counted
    assert simulation.count_marks()[Mark.SPECULATION_FAILED] and not list_abort_reasons(simulation)
    read_tally(simulation, min(informed), 1)


def test_standby_in_a_single_cell_sends_its_labels_without_a_failure():
    simulation, last_voters, messages = start_voting(holders_per_cell=24)
    holders = list_executors(simulation, COUNT_TASK)[:2]
    assert get_status(simulation, 0).proposer not in holders

    run_round(simulation, last_voters)

    results = select_messages(messages, TaskResult)
    assert {peer for peer, _, m in results if m.edge.task == Task(1, 0, 0)} == set(holders)
