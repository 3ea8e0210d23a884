"""Tallies and labels of final rounds stay readable, with bounded memory."""

import itertools

import pytest

from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.interface import Table, VoteState
from tallynet.protocol.messages.history import LabelsRequest
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.protocol.services.tallying.height_states import MAX_FINISHED_HEIGHT_COUNT
from tallynet.simulation.redundancy import check_redundancy
from tallynet.simulation.reference import hash_integers
from tallynet.simulation.scenario import build_member
from tallynet.tally.vector import parse_vector
from tests.simulation.support import (
    FIXED_RATES,
    PROBE_COUNT,
    TIMEOUT_SECONDS,
    admit_votes,
    count_sent_messages,
    get_status,
    join_peers,
    read_tally,
    run_round,
    start_network,
    start_peers,
)

REPAIR_SECONDS = Timing().repair_delay_seconds + 10 * Timing().retry_delay_seconds


def test_overlapping_reads_hold_a_bounded_number_of_rows():
    simulation = start_network(20)
    run_round(simulation, range(20))
    peer, now = simulation.nodes[0].process.peer, simulation.scheduler.now
    ranges = list(itertools.combinations(range(0, PROBE_COUNT + 1, PROBE_COUNT // 10), 2))
    for start, stop in ranges:
        peer.requests.read_tally(1, start, stop, now)
    jobs = peer._height_states.get_state(peer.requests.get_record(1).height).runner._jobs
    assert sum(len(key) for key in jobs if isinstance(key, range)) <= 4 * PROBE_COUNT
    simulation.clients[0].read_tally(1, range(1, PROBE_COUNT - 1))
    read_tally(simulation, 0, 1)


def test_peer_that_missed_500_rounds_catches_up_and_serves_them():
    simulation = start_network(3)
    simulation.stop_peers([2])
    for _ in range(500):
        run_round(simulation, [0, 1])

    label_counts = []  # on its disk, at each progress from the moment at which it is ready

    def record_label_count(process):
        if process.index == 2 and process.peer.is_ready:
            label_counts.append(len(process.node.storage.tables[Table.LABELS]))

    simulation.hooks.on_progress.append(record_label_count)
    start_peers(simulation, [2])

    assert label_counts[0] <= 3
    for round_number in (1, 250, 499, 500):
        simulation.clients[2].read_round(round_number)
    read_tally(simulation, 2, 401)
    assert 2 in run_round(simulation, [0, 1, 2]).counted


@pytest.mark.parametrize(("peer_count", "holders_per_cell"), [(20, 10), (40, 96)])
def test_repair_keeps_a_tally_readable_while_its_holders_are_replaced(peer_count, holders_per_cell):
    simulation = start_network(peer_count, holders_per_cell=holders_per_cell)
    run_round(simulation, range(peer_count))
    lost_count = peer_count * 3 // 10
    for start in range(0, 3 * lost_count, lost_count):
        lost_peers = range(start, start + lost_count)
        simulation.stop_peers(lost_peers)
        simulation.request_removal(simulation.nodes[peer_count - 1].process, lost_peers)
        join_peers(simulation, lost_count)
        simulation.scheduler.advance_time(REPAIR_SECONDS)

    assert list(simulation.registered) == list(range(3 * lost_count, 3 * lost_count + peer_count))
    read_tally(simulation, max(simulation.registered), 1)


def test_repair_keeps_a_tally_readable_while_every_disk_is_lost_in_turn():
    simulation = start_network(20, holders_per_cell=20)
    run_round(simulation, range(20))
    for lost_peers in (range(6), range(6, 12), range(12, 18), range(18, 20)):
        for peer in lost_peers:
            simulation.wipe_peer(peer)
        start_peers(simulation, lost_peers)
        run_round(simulation, range(20))
        simulation.scheduler.advance_time(REPAIR_SECONDS)

    read_tally(simulation, 0, 1)


def test_status_names_the_first_round_whose_labels_are_missing():
    simulation = start_network(5)
    for _ in range(12):
        run_round(simulation, range(5))
    simulation.wipe_peer(0)
    start_peers(simulation, [0])
    assert 1 <= get_status(simulation, 0).first_missing_round < 12

    simulation.wait_for_catch_up([0], TIMEOUT_SECONDS)
    simulation.scheduler.advance_time(20)
    assert get_status(simulation, 0).first_missing_round is None


def test_tally_survives_the_fastest_peers_when_half_are_outbound_only():
    members = [build_member(i, 20_000 if i < 12 else 2_000, "", i < 20) for i in range(40)]
    simulation = start_network(members, FIXED_RATES)
    run_round(simulation, range(40))
    simulation.stop_peers(range(12))
    read_tally(simulation, 15, 1)


def test_tally_survives_the_fastest_peers_when_slow_ones_were_absent():
    uplinks = [20_000] * 12 + [2_000] * 8 + [256] * 20
    simulation = start_network(
        list(itertools.starmap(build_member, enumerate(uplinks))), FIXED_RATES
    )
    simulation.stop_peers(range(28, 40))
    run_round(simulation, range(28))
    run_round(simulation, range(28))
    start_peers(simulation, range(28, 40))
    simulation.stop_peers(range(12))
    read_tally(simulation, 15, 2)


def test_overlapping_reads_are_not_taken_for_retransmissions():
    simulation = start_network(10)
    run_round(simulation, range(10))
    for stop in range(PROBE_COUNT, PROBE_COUNT - 5, -1):
        simulation.clients[0].read_tally(1, range(stop))
        simulation.wait_for_answers(Timing().retry_delay_seconds)


def test_counted_vote_is_acknowledged_again_after_the_retention():
    simulation = start_network(5, retained_round_count=2)
    simulation.clients[0].set_vector(1, [0] * PROBE_COUNT)
    admit_votes(simulation, [0])
    simulation.scheduler.advance_time(0.1)
    simulation.stop_peers([0])
    for _ in range(4):
        run_round(simulation, range(1, 5))
    start_peers(simulation, [0])

    vector = parse_vector(bytes(4 * PROBE_COUNT), PROBE_COUNT, 5)
    process, vote = simulation.nodes[0].process, Vote(vector, hash_integers([0] * PROBE_COUNT))
    result = process.peer.requests.submit_vote(1, vote, process.clock.read_time())
    assert result.state is VoteState.ACKNOWLEDGED


def test_round_that_holders_have_missed_has_its_redundancy_within_minutes(unrecorded_sums):
    simulation = start_network(20, FIXED_RATES)
    for _ in range(5):
        run_round(simulation, range(20))
    simulation.stop_peers(range(6))
    run_round(simulation, range(6, 20))
    start_peers(simulation, range(6))
    unrecorded_sums()
    simulation.scheduler.advance_time(150)

    assert all(simulation.nodes[peer].storage.read_rows(Table.BLOB, 6) for peer in range(6))
    check_redundancy(simulation)


def test_reading_many_tallies_keeps_few_in_memory():
    simulation = start_network(5)
    for _ in range(8):
        run_round(simulation, range(5))
    for round_number in [*range(1, 9), 1]:
        read_tally(simulation, 0, round_number)

    loaded_heights = simulation.nodes[0].process.peer._height_states._stores
    assert len(loaded_heights) <= MAX_FINISHED_HEIGHT_COUNT + 2  # the newest read, and the attempt


def test_finished_read_is_not_unloaded_before_its_client_polls():
    simulation = start_network(5)
    for _ in range(8):
        run_round(simulation, range(5))
    process = simulation.nodes[0].process
    assert process.call_peer(process.peer.requests.read_tally, 8, 0, PROBE_COUNT) is None
    process.request_flush()
    simulation.scheduler.advance_time(3)
    for round_number in range(1, 8):  # a read whose base labels are missing loads only the store
        process.peer._height_states.get_store(process.peer.requests.get_record(round_number).height)

    assert process.call_peer(process.peer.requests.read_tally, 8, 0, PROBE_COUNT) is not None


@pytest.mark.parametrize(("page_bytes", "request_count"), [(64_000, 4), (1, 39)])
def test_missed_labels_arrive_in_pages(monkeypatch, page_bytes, request_count):
    monkeypatch.setattr("tallynet.protocol.chain.labels.MAX_PAGE_BYTES", page_bytes)
    members = [build_member(0), build_member(1), build_member(2, accepts_inbound=False)]
    simulation = start_network(members)
    simulation.stop_peers([2])
    for _ in range(40):
        run_round(simulation, [0, 1])
    start_peers(simulation, [2])
    counts = count_sent_messages(simulation)

    for round_number in range(1, 41):
        simulation.clients[2].read_round(round_number)
        simulation.wait_for_answers(TIMEOUT_SECONDS)

    assert counts[LabelsRequest] == request_count
    assert simulation.count_marks()[Mark.LABELS_FETCHED] == 39
