"""After a mass dropout or a partition, each missing piece is recreated once, and early."""

import itertools
import math
from collections import Counter

import pytest

from tallynet.consensus.messages import Accept, Ballot, Log, Prepare
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.cell_log import CellRequest
from tallynet.protocol.messages.dispersal import (
    AdmitRequest,
    CellView,
    DispersalRequest,
    StoreFragments,
    Upload,
)
from tallynet.protocol.messages.history import Decided, HistoryPage
from tallynet.protocol.messages.links import Ping
from tallynet.protocol.messages.relay import RelayChunk, RelayReply, RelayRequest
from tallynet.protocol.messages.reports import CellReport, InputLost
from tallynet.protocol.messages.tallying import (
    FragmentsReply,
    FragmentsRequest,
    RestoreRequest,
    TaskRequest,
    TaskResult,
)
from tallynet.protocol.placement import delegation
from tallynet.protocol.roles.maintenance import catch_up
from tallynet.protocol.services.routing import chunked_request, relay_servers
from tallynet.protocol.services.tallying import reconstruction
from tallynet.simulation.budgets import count_interruptions
from tallynet.simulation.network import Cut
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    deliver_message,
    record_messages,
    run_round,
    start_network,
    submit_votes,
)

PEER_COUNT = 24


@pytest.fixture(autouse=True)
def treat_votes_as_large(monkeypatch):
    monkeypatch.setattr(delegation, "MAX_REPLICATED_VOTE_BYTES", 0)
    monkeypatch.setattr(delegation, "MAX_BATCHED_SLICE_BYTES", 0)
    monkeypatch.setattr(reconstruction, "MAX_BATCHED_SLICE_BYTES", 0)


def start_voting(members=PEER_COUNT, seed=0, **settings):
    """Return the simulation, its only cell, and the voters other than the last holder."""
    simulation = start_network(
        members, FIXED_RATES, seed, straggler_timeout_seconds=400, **settings
    )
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
    admit_votes(simulation, [holder])

    assert len(run_round(simulation, cell.holders[-1:]).counted) == PEER_COUNT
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


@pytest.mark.parametrize("minority_percent", [30, 50])
def test_proposal_after_a_heal_is_sent_in_one_ballot(minority_percent):
    simulation = start_network(2 * PEER_COUNT, FIXED_RATES, holders_per_cell=PEER_COUNT)
    simulation.network.lost_types.add(TaskResult)
    admit_votes(simulation, simulation.nodes)
    layout = simulation.chain.epoch.layout
    proposer, backup = itertools.islice(layout.iterate_proposers(2), 2)
    others = [peer for peer in layout.ranked if peer not in (proposer, backup)]
    if minority_percent == 50:
        cut = simulation.cut_off_peers([backup, *others[::2]])
        simulation.network.lost_types.clear()
    else:
        cut = simulation.cut_off_peers([backup, *others[: len(others) * minority_percent // 100]])
    simulation.scheduler.advance_time(20)
    requests = record_messages(simulation, RelayRequest)
    simulation.network.remove_cut(cut)
    if simulation.network.lost_types:
        simulation.scheduler.advance_time(10)
        simulation.network.lost_types.clear()
    simulation.wait_for_round(1, TIMEOUT_SECONDS)

    accepts = [item.request for _, _, item in requests if isinstance(item.request, Accept)]
    assert len({accept.ballot for accept in accepts}) == 1


def test_loss_that_is_reported_only_briefly_causes_no_abort():
    simulation, cell, voters = start_voting()
    admit_votes(simulation, voters)
    proposer = next(simulation.chain.epoch.layout.iterate_proposers(2))
    for _ in range(2):
        deliver_message(simulation, cell.holders[0], proposer, InputLost(2, 1, 0, voters[0]))
        simulation.scheduler.advance_time(FIXED_RATES.retry_delay_seconds + 1)
    simulation.scheduler.advance_time(10)

    assert count_interruptions(simulation) == 0


def test_leader_without_a_majority_redirects_no_fragment():
    simulation, cell, _ = start_voting()
    leader = next(cell.iterate_leaders(2))
    side = [leader, *[peer for peer in cell.holders if peer != leader][: PEER_COUNT // 2 - 1]]
    simulation.stop_peers(set(cell.voters) - set(side))
    simulation.scheduler.advance_time(1)
    requests = record_messages(simulation, DispersalRequest)
    submit_votes(simulation, side)
    simulation.scheduler.advance_time(10)

    assert requests == []


def test_preempted_leader_sends_its_view_again():
    simulation, cell, voters = start_voting()
    leader, rival = itertools.islice(cell.iterate_leaders(2), 2)
    holder, *others = (voter for voter in voters if voter not in (leader, rival))
    admit_votes(simulation, others)
    simulation.scheduler.advance_time(3)
    prepare = CellRequest(2, Prepare(Ballot(100, rival, 0), Log().log_id))
    for peer in (holder, *others):
        deliver_message(simulation, rival, peer, prepare)
    views = record_messages(simulation, CellView)
    admit_votes(simulation, [holder])
    admit_votes(simulation, [rival])

    assert any(peer == holder and view.absent == NO_PEERS for _, peer, view in views)


def test_second_upload_skips_a_delegate_that_is_silent_too():
    members = [build_member(index, 256 if index < 4 else 1_000) for index in range(PEER_COUNT)]
    simulation, cell, _ = start_voting(members)
    delegates = delegation.iterate_delegates(simulation.chain.epoch.layout, cell, 2, 0)
    first, second, third = itertools.islice(delegates, 3)
    simulation.network.lost_types |= {AdmitRequest}  # so the leader reports no absent peer
    simulation.cut_off_peers([first, second])
    uploads = record_messages(simulation, Upload)
    submit_votes(simulation, [0])
    simulation.scheduler.advance_time(15)

    assert [destination for _, destination, _ in uploads] == [first, third]


@pytest.mark.parametrize(("has_groups", "max_count_per_mbps"), [(True, 2), (False, 1)])
def test_large_rebuilds_are_spread_over_the_holders_by_their_rates(
    monkeypatch, has_groups, max_count_per_mbps
):
    settings = {"probe_count": 50_000, "class_count": 32_000} if has_groups else {}
    if not has_groups:  # one vote takes a holder's uplink longer than `GROUP_UPLOAD_SECONDS`
        monkeypatch.setattr("tallynet.protocol.placement.rebuilders.GROUP_UPLOAD_SECONDS", 0)
    members = [build_member(index, 5_000 if index % 4 == 0 else 1_000) for index in range(48)]
    simulation, cell, voters = start_voting(members, **settings)
    stored = record_messages(simulation, StoreFragments)
    admit_votes(simulation, voters)
    fetches = record_messages(simulation, FragmentsRequest)
    simulation.stop_peers(lost := cell.holders[0:12:2] + cell.holders[20:40:2])
    simulation.scheduler.advance_time(5)

    rebuilds = {(sender, request.voter) for sender, _, request in fetches}
    kept = {item.voter for peer, _, sent in stored if peer not in lost for item in sent.fragments}
    assert sorted(voter for _, voter in rebuilds) == sorted(set(lost) - kept)
    assert len(rebuilds) > len(lost) // 2
    counts = Counter(sender for sender, _ in rebuilds)
    for peer, count in counts.items():
        assert count <= max_count_per_mbps * members[peer].uplink_kbps / 1_000


def start_network_with_chunks(chunk_seconds=0.0, **settings):
    """A proposal has about 8 chunks."""
    settings |= {"relay_chunk_bytes": 16, "relay_fanout": 3}
    return start_network(40, FIXED_RATES, 0, chunk_seconds, **settings)


def test_substitute_that_has_accepted_the_proposal_sends_its_chunks_at_once():
    simulation = start_network_with_chunks()
    layout = simulation.chain.epoch.layout
    node = layout.tree.get_child_nodes(0)[0]
    _, standby = itertools.islice(layout.iterate_node_candidates(node), 2)
    requests = record_messages(simulation, RelayRequest)
    simulation.network.lost_types.add(RelayReply)
    admit_votes(simulation, simulation.nodes)
    simulation.scheduler.advance_time(2)
    chunks = record_messages(simulation, RelayChunk)
    *_, request = (item for _, _, item in requests if item.node == node)
    deliver_message(simulation, layout.ranked[0], standby, request)
    simulation.scheduler.advance_time(0.1)

    nodes = {chunk.node for sender, _, chunk in chunks if sender == standby}
    assert nodes >= set(layout.tree.get_child_nodes(node)) - {layout.get_node(standby)}


def test_large_proposal_goes_to_a_spare_and_not_to_the_standby(monkeypatch):
    """Cluster version 7 has no plan of sources; test_chunk_sources.py covers that."""
    monkeypatch.setattr(relay_servers, "LARGE_CHUNK_COUNT", 0)
    simulation = start_network_with_chunks(cluster_version=7)
    layout = simulation.chain.epoch.layout
    node = layout.tree.get_child_nodes(0)[0]
    owner, standby, spare = itertools.islice(layout.iterate_node_candidates(node), 3)
    simulation.stop_peers([owner])
    chunks = record_messages(simulation, RelayChunk)
    run_round(simulation, set(simulation.nodes) - {owner})

    assert {peer for _, peer, chunk in chunks if chunk.node == node} == {spare} != {standby}


def test_backup_starts_no_ballot_while_large_labels_spread(monkeypatch):
    monkeypatch.setattr(chunked_request, "CHUNKS_PER_TIMEOUT", 1)
    simulation = start_network_with_chunks(chunk_seconds=0.3)
    proposer, backup = itertools.islice(simulation.chain.epoch.layout.iterate_proposers(2), 2)
    process, requests = simulation.nodes[backup].process, record_messages(simulation, RelayRequest)
    submit_votes(simulation, simulation.nodes)
    simulation.wait_until(process.peer._attempt.relay.has_proposal, 10, "the proposal")
    simulation.network.cuts.append(Cut(*(PeerSet.from_indices([p]) for p in (proposer, backup))))
    process.report_failure(proposer)
    report = CellReport(2, level=1, cells=PeerSet.from_indices([0]), is_voting=True)
    deliver_message(simulation, backup, backup, report)
    simulation.scheduler.advance_time(2)

    assert {item.request.ballot.peer for _, _, item in requests} == {proposer}


def test_decision_has_effects_although_it_does_not_change_the_deadline():
    simulation, cell, _ = start_voting()
    simulation.network.lost_types.add(Decided)
    admit_votes(simulation, cell.voters)
    simulation.wait_for_round(1, TIMEOUT_SECONDS)
    process = next(p for p in simulation.list_processes() if not p.peer.last_final_round)
    peer, decision = process.peer, simulation.chain.decisions[-1]
    deadline = peer.collect_effects().deadline
    peer._sequence.handle_decided(0, Decided(3, decision.compute_hash()))

    assert peer.has_effects(deadline)


def test_poll_without_a_quorum_starts_again_with_the_suspicions_of_the_cells():
    simulation = start_network(2 * PEER_COUNT, FIXED_RATES, holders_per_cell=PEER_COUNT)
    layout = simulation.chain.epoch.layout
    proposer, backup = itertools.islice(layout.iterate_proposers(2), 2)
    simulation.network.lost_types.add(RelayReply)
    simulation.stop_peers([proposer])
    admit_votes(simulation, [backup])
    simulation.scheduler.advance_time(3)
    requests = record_messages(simulation, RelayRequest)
    lost_peers = [peer for peer in layout.ranked[-8:] if peer != backup]
    simulation.stop_peers(lost_peers)
    admit_votes(simulation, set(simulation.nodes) - {proposer, *lost_peers})
    simulation.scheduler.advance_time(3)

    assert any(item.unreachable & PeerSet.from_indices(lost_peers) for _, _, item in requests)


def run_staggered_heal(seed):
    """Return the cell, and each (fragment index, holder) that a leader requests after the heal."""
    simulation, cell, _ = start_voting(seed=seed)
    leader = next(cell.iterate_leaders(2))
    others = [peer for peer in cell.holders if peer != leader]
    first_cut, second_cut = map(simulation.cut_off_peers, (others[:4], others[4:13]))
    submit_votes(simulation, [leader, *others[13:]])
    simulation.scheduler.advance_time(20)
    requests = record_messages(simulation, DispersalRequest)
    for cut, peers in ((first_cut, others[:4]), (second_cut, others[4:13])):
        simulation.network.remove_cut(cut)
        submit_votes(simulation, peers)
        simulation.scheduler.advance_time(0.6)
    simulation.wait_for_answers(TIMEOUT_SECONDS)

    return cell, [item for _, _, request in requests for item in request.placements.items()]


def test_leader_redirects_no_fragment_while_the_first_holders_return():
    cell, placements = run_staggered_heal(seed=0)
    assert placements
    assert all(holder == cell.holders[index] for index, holder in placements)


@pytest.mark.parametrize("seed", range(1, 17))
def test_returned_holder_that_takes_the_lead_redirects_no_fragment(seed):
    cell, placements = run_staggered_heal(seed)
    assert all(holder == cell.holders[index] for index, holder in placements)


def test_reported_peer_that_no_leader_lists_any_more_is_not_skipped():
    simulation, cell, _ = start_voting()
    process = simulation.nodes[cell.holders[0]].process
    first, second = cell.holders[1:3]
    process.peer._detector.adopt_suspicions(PeerSet.from_indices([first]))
    process.peer._detector._table.ensure_record(first).heard_time = -math.inf
    store, now = process.peer._height_states.get_store(2), process.peer._clock.now

    assert store.select_source([first, second], None, now, NO_PEERS) == first
    assert store.select_source([first, second], None, now, PeerSet.from_indices([first])) == second


def test_backoff_of_a_dispersal_request_starts_again_after_progress():
    simulation, cell, _ = start_voting()
    *_, voter = cell.iterate_leaders(2)
    missed_holders = set(cell.holders) - {voter}

    def lose_fragments(_, destination, frame):
        if destination in missed_holders:
            frame[:] = [item for item in frame if type(item) is not StoreFragments]

    simulation.hooks.on_send.insert(0, lose_fragments)
    submit_votes(simulation, [voter])
    simulation.scheduler.advance_time(20)  # the backoff reaches its limit
    missed_holders = set(sorted(missed_holders)[:8])
    requests = record_messages(simulation, DispersalRequest)
    simulation.wait_until(lambda: bool(requests), TIMEOUT_SECONDS, "a request")
    simulation.scheduler.advance_time(FIXED_RATES.max_retry_delay_seconds - 1)

    assert len(requests) > 1


def test_peers_that_ask_one_busy_source_get_the_labels_from_others(monkeypatch):
    monkeypatch.setattr(catch_up, "estimate_upload_seconds", lambda _, size: 0.4 * size)
    simulation = start_network(PEER_COUNT, FIXED_RATES)
    source, *_ = ranked = list(simulation.chain.epoch.layout.ranked)
    cut = simulation.cut_off_peers(returning := ranked[-6:])
    run_round(simulation, ranked[:-6])
    simulation.network.remove_cut(cut)
    pages = record_messages(simulation, HistoryPage)
    for peer in returning:
        deliver_message(simulation, source, peer, Ping(3))
    simulation.wait_for_catch_up(returning, TIMEOUT_SECONDS)

    assert sum(sender == source and page.labels is not None for sender, _, page in pages) <= 2
