"""After a mass dropout or a partition, each missing piece is recreated once, and early."""

import itertools

import pytest

from tallynet.consensus.messages import Accept
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.relay import RelayRequest
from tallynet.protocol.messages.reports import CellReport
from tallynet.protocol.messages.tallying import (
    FragmentsReply,
    FragmentsRequest,
    RestoreRequest,
    TaskRequest,
    TaskResult,
)
from tallynet.protocol.placement import delegation
from tallynet.protocol.services.tallying import reconstruction
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    deliver_message,
    run_round,
    start_network,
)

PEER_COUNT = 24


@pytest.fixture(autouse=True)
def treat_votes_as_large(monkeypatch):
    monkeypatch.setattr(delegation, "MAX_REPLICATED_VOTE_BYTES", 0)
    monkeypatch.setattr(delegation, "MAX_BATCHED_SLICE_BYTES", 0)
    monkeypatch.setattr(reconstruction, "MAX_BATCHED_SLICE_BYTES", 0)


def record_messages(simulation, message_type):
    """Return a list that gets (sender, destination, message) from now on."""
    records = []
    simulation.hooks.on_send.append(
        lambda process, destination, frame: records.extend(
            (process.index, destination, item) for item in frame if type(item) is message_type
        )
    )
    return records


def start_voting(members=PEER_COUNT):
    """Return the simulation, its only cell, and the voters other than the last holder."""
    simulation = start_network(members, FIXED_RATES, straggler_timeout_seconds=400)
    (cell,) = simulation.chain.epoch.layout.cells
    return simulation, cell, [voter for voter in cell.voters if voter != cell.holders[-1]]


def test_suspicion_from_before_a_heal_causes_no_rebuild():
    simulation, cell, voters = start_voting()
    holder = cell.holders[0]
    cut = simulation.cut_off_peers([holder])
    admit_votes(simulation, set(voters) - {holder})
    simulation.scheduler.advance_time(20)
    for voter in set(cell.voters) - {holder}:
        simulation.nodes[holder].process.report_failure(voter)
    simulation.network.remove_cut(cut)
    restore_requests = record_messages(simulation, RestoreRequest)

    assert len(run_round(simulation, [holder, cell.holders[-1]]).counted) == PEER_COUNT
    assert any(sender == holder for sender, _, _ in restore_requests)
    assert simulation.count_marks()[Mark.VOTE_REBUILT] == 0


def test_substitute_restores_its_slice_before_the_close():
    simulation, cell, voters = start_voting()
    admit_votes(simulation, voters)
    simulation.stop_peers(cell.holders[:1])
    simulation.scheduler.advance_time(5)
    restore_requests = record_messages(simulation, RestoreRequest)

    assert len(run_round(simulation, cell.holders[-1:]).counted) == PEER_COUNT
    assert restore_requests == []


def test_low_bandwidth_voter_is_not_asked_for_slices_of_a_large_vote():
    members = [build_member(index, 256 if index < 4 else 1_000) for index in range(PEER_COUNT)]
    simulation, cell, voters = start_voting(members)
    admit_votes(simulation, voters)
    restore_requests = record_messages(simulation, RestoreRequest)
    simulation.stop_peers(cell.holders[:1])

    assert len(run_round(simulation, cell.holders[-1:]).counted) == PEER_COUNT
    assert {request.voter for _, _, request in restore_requests} >= set(range(4))
    assert all(destination >= 4 for _, destination, _ in restore_requests)


def test_peer_that_reaches_too_few_holders_fetches_only_its_budget_and_refuses(monkeypatch):
    monkeypatch.setattr(reconstruction, "MAX_REBUILD_BYTES", 0)
    simulation, cell, voters = start_voting()
    admit_votes(simulation, voters)
    rebuilder, *requesters = cell.holders[-4:-1]
    simulation.cut_off_peers(cell.holders[-4:-1])
    fetches = record_messages(simulation, FragmentsRequest)
    replies = record_messages(simulation, FragmentsReply)
    stored = simulation.nodes[rebuilder].process.peer._height_states.get_store(2).fragments
    votes = [vote for vote in stored if vote[0] != rebuilder]
    for requester, (voter, vote_id) in zip(requesters, votes, strict=False):
        request = RestoreRequest(2, 2, voter, vote_id, 0, NO_PEERS)
        deliver_message(simulation, requester, rebuilder, request)
    simulation.scheduler.advance_time(15)

    assert len({request.voter for sender, _, request in fetches if sender == rebuilder}) == 1
    refusals = (record for record in replies if record[2].is_restored and not record[2].fragments)
    assert {peer for sender, peer, _ in refusals if sender == rebuilder} == set(requesters)


def test_substitute_stops_restoring_once_substitutes_are_no_longer_allowed():
    simulation, cell, _ = start_voting()
    simulation.network.lost_types |= {FragmentsReply, TaskRequest, TaskResult}
    admit_votes(simulation, cell.voters)
    simulation.scheduler.advance_time(3)
    epoch, owner = simulation.chain.epoch, PeerSet.from_indices(cell.holders[:1])
    proposer, consumer = itertools.islice(epoch.layout.iterate_proposers(2), 2)
    simulation.cut_off_peers([proposer])  # its own demands would interfere
    simulation.stop_peers(owner)
    simulation.network.lost_types ^= {CellReport, TaskRequest}
    simulation.scheduler.advance_time(1)
    restore_requests, counts = record_messages(simulation, RestoreRequest), []
    process = simulation.nodes[consumer].process
    for is_allowed in (True, False):
        runner = process.peer._height_states.get_state(2).runner
        runner.demand_task(epoch.graph.root, owner, is_allowed)
        process.request_flush()
        simulation.scheduler.advance_time(1)
        counts.append(len(restore_requests))
    simulation.scheduler.advance_time(10)

    assert 0 < counts[0] <= counts[1] == len(restore_requests)


def test_later_candidate_replaces_the_silent_leaders_of_a_closed_cell_by_itself():
    simulation = start_network(2 * PEER_COUNT, FIXED_RATES, holders_per_cell=PEER_COUNT)
    cell = simulation.chain.epoch.layout.cells[0]
    *lost_leaders, successor = itertools.islice(cell.iterate_leaders(2), 4)
    admit_votes(simulation, cell.voters)
    simulation.cut_off_peers(lost_leaders)
    reports = record_messages(simulation, CellReport)
    simulation.scheduler.advance_time(FIXED_RATES.ping_timeout_seconds)

    assert successor in {sender for sender, _, _ in reports}


def test_proposal_after_a_heal_is_sent_in_one_ballot():
    simulation = start_network(2 * PEER_COUNT, FIXED_RATES, holders_per_cell=PEER_COUNT)
    simulation.network.lost_types.add(TaskResult)
    admit_votes(simulation, simulation.nodes)
    proposer, backup = itertools.islice(simulation.chain.epoch.layout.iterate_proposers(2), 2)
    others = [peer for peer in simulation.nodes if peer not in (proposer, backup)]
    cut = simulation.cut_off_peers([backup, *others[::2]])
    simulation.network.lost_types.clear()
    simulation.scheduler.advance_time(20)
    requests = record_messages(simulation, RelayRequest)
    simulation.network.remove_cut(cut)
    simulation.wait_for_round(1, TIMEOUT_SECONDS)

    accepts = [item.request for _, _, item in requests if isinstance(item.request, Accept)]
    assert len({accept.ballot for accept in accepts}) == 1
