"""Failure detection, and the replacement of a peer that has a role in the open round."""

import itertools
import math

import pytest
from msgspec import structs

from tallynet.consensus.messages import Accept, Ballot, Log, Prepare, compute_digest
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.request import MAX_REDIRECTION_COUNT, PendingRequest
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.interface import Table
from tallynet.protocol.messages.cell_log import (
    AppendReference,
    CellClosed,
    CellRequest,
    LogReference,
)
from tallynet.protocol.messages.monitoring import Heartbeat, HeartbeatReply
from tallynet.protocol.messages.reports import CellReport
from tallynet.protocol.messages.tallying import ClosedSetReply, RestoreRequest
from tallynet.protocol.placement import layout
from tallynet.protocol.records.cell_log import CellEntry
from tallynet.protocol.records.serialization import encode_value
from tallynet.protocol.replication.acceptors import CELL_LOG, read_acceptor_state
from tallynet.protocol.roles.leader.predecessor_watch import PredecessorWatch
from tallynet.simulation.frames import get_fault_type
from tallynet.simulation.network import Cut
from tallynet.simulation.scenario import build_member
from tests.protocol.support import PeerParts
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    count_sent_messages,
    deliver_message,
    get_status,
    list_running_peers,
    read_tally,
    run_round,
    start_network,
    start_peers,
    submit_votes,
)


def isolate_peer(simulation, peer, reachable_peers):
    others = PeerSet.from_indices(set(simulation.nodes) - {peer, *reachable_peers})
    simulation.network.cuts.append(Cut(PeerSet.from_indices([peer]), others))


@pytest.mark.parametrize(("stopped_count", "are_leaves"), [(0, False), (6, False), (6, True)])
def test_idle_peers_only_compare_heights(stopped_count, are_leaves):
    simulation = start_network(20, holders_per_cell=10)
    run_round(simulation, range(20))
    read_tally(simulation, 0, 1)
    peers = simulation.chain.epoch.layout.ranked if are_leaves else range(20)
    simulation.stop_peers(peers[20 - stopped_count :])
    simulation.scheduler.advance_time(120)

    counts = count_sent_messages(simulation)
    simulation.scheduler.advance_time(10 * Timing().heartbeat_interval_seconds)

    assert counts.keys() == {Heartbeat, HeartbeatReply}
    assert counts[Heartbeat] <= 10 * 20


def test_lost_leader_and_proposer_are_replaced_without_a_rebalance():
    members = [build_member(index, 1_000 if index % 5 else 256) for index in range(60)]
    simulation = start_network(members, FIXED_RATES, holders_per_cell=12)
    run_round(simulation, range(60))
    old_epoch, status = simulation.chain.epoch, get_status(simulation, 0)
    lost_peers = {status.cell_leader, status.proposer}
    simulation.stop_peers(list(lost_peers))
    voters = list_running_peers(simulation)
    run_round(simulation, voters)

    epoch = simulation.chain.epoch
    assert epoch.placement_height == old_epoch.placement_height
    assert lost_peers.isdisjoint(holder for cell in epoch.layout.cells for holder in cell.holders)
    assert next(epoch.layout.iterate_proposers(epoch.height)) not in lost_peers
    assert sorted(run_round(simulation, voters).counted) == voters
    start_peers(simulation, list(lost_peers))
    assert sorted(run_round(simulation, range(60)).counted) == list(range(60))
    for round_number in (1, 3):
        read_tally(simulation, status.proposer, round_number)


def test_cell_leader_notices_a_higher_ballot_while_it_waits_for_receipts():
    simulation = start_network(3)
    leader = get_status(simulation, 0).cell_leader
    competing_leader, holder = (peer for peer in range(3) if peer != leader)
    prepare = Prepare(Ballot(100, competing_leader, 0), Log().log_id)
    deliver_message(simulation, competing_leader, holder, CellRequest(2, prepare))

    assert len(run_round(simulation, range(3)).counted) == 3


def test_holder_that_missed_the_close_keeps_the_closed_set():
    simulation = start_network(5)
    epoch = simulation.chain.epoch
    leader = next(epoch.layout.cells[0].iterate_leaders(epoch.height))
    *_, holder = (peer for peer in epoch.layout.cells[0].holders if peer != leader)

    def lose_closed_set(_, destination, frame):  # so its own log is its only source
        if destination == holder:
            frame[:] = [item for item in frame if type(item) not in (CellClosed, ClosedSetReply)]

    simulation.hooks.on_send.insert(0, lose_closed_set)
    run_round(simulation, range(5))
    simulation.scheduler.advance_time(2 * simulation.scenario.timing.warm_up_delay_seconds)

    assert simulation.nodes[holder].storage.read_rows(Table.CLOSED_SET, epoch.height)


def test_cell_leaders_that_suspect_all_voters_do_not_shrink_the_next_layout():
    simulation = start_network(12, holders_per_cell=3)
    cells = simulation.chain.epoch.layout.cells

    def report_all_unreachable(process, destination, frame):
        for position, message in enumerate(frame):
            if isinstance(message, CellReport) and message.closed_set_checksums:
                voters = PeerSet.from_range(0, len(cells[min(message.cells)].voters))
                frame[position] = structs.replace(message, unreachable=voters)

    simulation.hooks.on_send.insert(0, report_all_unreachable)

    reachable = run_round(simulation, range(12)).decision.reachable
    assert len(reachable) >= simulation.chain.compute_decision_quorum(height=2)


def test_holder_that_missed_the_close_fetches_the_closed_set():
    simulation = start_network(5)
    simulation.stop_peers([0])
    height = run_round(simulation, range(1, 5)).decision.height
    start_peers(simulation, [0])
    simulation.scheduler.advance_time(30)
    assert simulation.nodes[0].storage.read_rows(Table.CLOSED_SET, height)


def test_peer_never_suspects_itself():
    simulation = start_network(10, quorum_percent=100, holders_per_cell=4, relay_fanout=2)
    for process in simulation.list_processes():
        process.report_failure(process.index)

    assert len(run_round(simulation, range(10)).counted) == 10
    assert not any(p.peer.marks[Mark.PEER_SUSPECTED] for p in simulation.list_processes())


@pytest.mark.parametrize(("peer", "bridge"), list(itertools.permutations(range(5), 2)))
def test_peer_that_reaches_one_other_peer_does_not_stall_the_round(peer, bridge):
    simulation = start_network(5)
    isolate_peer(simulation, peer, [bridge])
    submit_votes(simulation, range(5))
    counted = simulation.wait_for_round(1, 2 * TIMEOUT_SECONDS).counted
    assert set(range(5)) - {peer} <= counted.keys()


@pytest.mark.parametrize("peer_count", [20, 40])
def test_leader_that_reaches_only_its_backup_is_replaced(peer_count):
    simulation = start_network(peer_count)
    epoch = simulation.chain.epoch
    leader, backup, *_ = epoch.layout.cells[0].iterate_leaders(epoch.height)
    isolate_peer(simulation, leader, [backup])
    submit_votes(simulation, range(peer_count))
    counted = simulation.wait_for_round(1, 2 * TIMEOUT_SECONDS).counted
    assert set(range(peer_count)) - {leader} <= counted.keys()


@pytest.mark.parametrize(("peer_count", "stalled_count"), [(5, 1), (24, 3)])
def test_fsync_that_never_returns_does_not_stall_the_round(peer_count, stalled_count):
    simulation = start_network(peer_count)
    for peer in range(stalled_count):
        simulation.nodes[peer].disk_stall_end_time = math.inf
    voters = range(stalled_count, peer_count)
    assert sorted(run_round(simulation, voters).counted) == list(voters)


def test_offline_voter_does_not_ping_the_whole_fleet(monkeypatch):
    monkeypatch.setattr(layout, "FALLBACK_CANDIDATE_COUNT", 4)
    simulation = start_network(60, holders_per_cell=10)
    voter, destinations = simulation.chain.epoch.layout.ranked[-1], set()
    simulation.cut_off_peers([voter])
    simulation.hooks.on_send.append(
        lambda process, destination, _: process.index == voter and destinations.add(destination)
    )
    submit_votes(simulation, [voter])
    simulation.scheduler.advance_time(120)

    cell_peers = set(simulation.chain.epoch.layout.get_cell(voter).voters) - {voter}
    assert destinations & cell_peers
    # Beyond its cell: candidates for the proposer and its parent, and one random peer per interval.
    interval_count = 120 / simulation.scenario.timing.heartbeat_interval_seconds
    max_count = 3 * layout.FALLBACK_CANDIDATE_COUNT + interval_count
    assert len(destinations - cell_peers) <= max_count < (60 - len(cell_peers)) / 2


def test_message_whose_destination_keeps_changing_waits_for_its_timer():
    request = PendingRequest(PeerParts().detector)
    sent_count = sum(request.is_due(peer) for peer in range(100))
    assert sent_count == 1 + MAX_REDIRECTION_COUNT


def record_entry_recipients(simulation):
    """Return a list to which each recipient of complete cell log entries is appended."""
    recipients = []

    def record_frame(_, destination, frame):
        requests = [item.request for item in frame if isinstance(item, CellRequest)]
        recipients.extend(destination for r in requests if isinstance(r, Accept) and r.entries)

    simulation.hooks.on_send.append(record_frame)
    return recipients


def test_new_cell_leader_sends_its_log_only_to_the_holder_that_lacks_it():
    simulation = start_network(24, FIXED_RATES)
    epoch = simulation.chain.epoch
    leader, backup, *_, lagging_holder = epoch.layout.cells[0].iterate_leaders(epoch.height)
    cut = Cut(PeerSet.from_indices([leader]), PeerSet.from_indices([lagging_holder]))
    simulation.network.cuts.append(cut)
    admit_votes(simulation, [leader, backup])
    simulation.scheduler.advance_time(1)
    recipients = record_entry_recipients(simulation)
    simulation.stop_peers([leader])
    simulation.scheduler.advance_time(FIXED_RATES.retry_delay_seconds)

    assert recipients == [lagging_holder]
    assert len(run_round(simulation, list_running_peers(simulation)).counted) == 24


@pytest.mark.parametrize(("adopted_voter", "expected_counter"), [(0, 101), (1, 100)])
def test_holder_adopts_its_log_only_if_the_hash_matches(adopted_voter, expected_counter):
    simulation = start_network(3)
    peer, now = simulation.nodes[0].process.peer, simulation.scheduler.now
    logs = [(encode_value(CellEntry({voter: bytes(8)})),) for voter in range(2)]
    peer.handle_message(
        1, peer.tag_message(CellRequest(2, Accept(Ballot(100, 1, 0), 0, logs[0]))), now
    )
    log_hash = compute_digest(logs[adopted_voter])
    peer.handle_message(
        2, peer.tag_message(CellRequest(2, LogReference(Ballot(101, 2, 0), 1, log_hash))), now
    )

    state = read_acceptor_state(peer._disk, 2, CELL_LOG)
    assert (state.promised.counter, state.log.entries) == (101, logs[0])
    assert state.log.ballot.counter == expected_counter


def test_cell_leader_repeats_no_entry_while_replies_arrive(monkeypatch):
    monkeypatch.setattr(PredecessorWatch, "check_predecessors", lambda *_: False)
    timing = Timing(ping_timeout_seconds=60, measurement_interval_seconds=0)
    simulation = start_network(8, timing)
    epoch = simulation.chain.epoch
    leader, *holders = epoch.layout.cells[0].iterate_leaders(epoch.height)
    source = PeerSet.from_indices([leader])
    cuts = [Cut(source, PeerSet.from_indices([peer]), is_buffering=True) for peer in holders]

    def delay_entry(_, destination, frame):
        if AppendReference in map(get_fault_type, frame):
            simulation.network.cuts.append(cuts[holders.index(destination)])

    simulation.hooks.on_send.append(delay_entry)
    recipients = record_entry_recipients(simulation)
    submit_votes(simulation, [leader])
    simulation.wait_until(lambda: simulation.network.cuts, TIMEOUT_SECONDS, "the first entry")
    for cut in cuts:  # like an uplink that sends one message per second
        simulation.scheduler.advance_time(1)
        simulation.network.remove_cut(cut)

    simulation.wait_for_answers(TIMEOUT_SECONDS)
    assert recipients == []


def test_lost_fragments_of_a_partly_stored_vote_are_requested_after_half_of_the_timeout():
    simulation = start_network(12, Timing(ping_timeout_seconds=100, measurement_interval_seconds=0))
    epoch = simulation.chain.epoch
    _, _, *holders, voter = epoch.layout.cells[0].iterate_leaders(epoch.height)

    def lose_frame(process, destination, frame):
        if process.index == voter and destination in holders:
            frame.clear()

    simulation.hooks.on_send.insert(0, lose_frame)
    submit_votes(simulation, [voter])
    simulation.scheduler.advance_time(1)
    simulation.hooks.on_send.remove(lose_frame)
    simulation.wait_for_answers(TIMEOUT_SECONDS)
    assert simulation.count_marks()[Mark.FRAGMENT_SENT_AGAIN] == len(holders)


def test_slice_of_a_holder_that_stopped_before_the_round_is_not_restored():
    simulation = start_network(24, FIXED_RATES)
    simulation.stop_peers(simulation.chain.epoch.layout.cells[0].holders[:1])
    simulation.scheduler.advance_time(1)
    message_counts = count_sent_messages(simulation)
    assert len(run_round(simulation, list_running_peers(simulation)).counted) == 23
    assert message_counts[RestoreRequest] == 0
