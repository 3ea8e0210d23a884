"""Folds and repairs are bounded, and stay out of the open round's way."""

from collections import Counter, defaultdict
from unittest.mock import Mock

import pytest

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.genesis import Settings
from tallynet.protocol.interface import Table
from tallynet.protocol.messages.blobs import BlobReply, BlobRequest, StoreBlob
from tallynet.protocol.messages.relay import RelayReply
from tallynet.protocol.messages.tallying import FragmentsReply, RestoreRequest, TaskResult
from tallynet.protocol.placement import task_graph
from tallynet.protocol.records.serialization import encode_value
from tallynet.protocol.services.tallying.rebuild_window import MAX_PENDING_VOTE_COUNT, RebuildWindow
from tallynet.simulation.link import LinkClass
from tallynet.simulation.redundancy import check_redundancy, wait_for_shares
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.simulation import Simulation
from tests.simulation.support import (
    FIXED_RATES,
    PROBE_COUNT,
    TIMEOUT_SECONDS,
    count_sent_messages,
    get_status,
    read_tally,
    run_round,
    start_fleet,
    start_network,
    start_peers,
    submit_votes,
)

ERASURE_SECONDS = 600
READ_SECONDS = 30  # after which a client gets 503


def start_thin_network(server_count, uplink_kbps, stated_kbps, probe_count):
    members = [build_member(index, stated_kbps) for index in range(server_count)]
    genesis = build_genesis(Settings(probe_count=probe_count, class_count=32_000), members)
    links = (LinkClass(1, uplink_kbps, 20_000, 10),)
    simulation = Simulation(Scenario(seed=0, genesis=genesis, timing=FIXED_RATES, links=links))
    start_peers(simulation, range(server_count))
    return simulation


def list_recorded_rounds(simulation):
    return [
        item.round_number for decision in simulation.chain.decisions for item in decision.stored
    ]


def wait_for_sums(simulation, timeout=2 * TIMEOUT_SECONDS):
    def are_recorded():
        return len(list_recorded_rounds(simulation)) == simulation.last_final_round

    simulation.wait_until(are_recorded, timeout, "the sums")


def count_stored_bytes(simulation, peer):
    storage = simulation.nodes[peer].storage
    return sum(len(storage.read_row(key)) for key in storage.list_keys() if key.table is Table.BLOB)


def record_chunk_bytes(simulation, message_type):
    """Return a counter by receiver, which counts from now on."""
    counts = Counter()

    def count_frame(_, peer, frame):
        counts[peer] += sum(len(m.chunk.data) for m in frame if type(m) is message_type and m.chunk)

    simulation.hooks.on_send.append(count_frame)
    return counts


def test_folds_on_thin_links_end_in_turn_and_their_tallies_are_read_together():
    simulation = start_thin_network(7, uplink_kbps=256, stated_kbps=0, probe_count=10_000)
    for _ in range(14):
        run_round(simulation, range(7))
    wait_for_sums(simulation, ERASURE_SECONDS)
    assert list_recorded_rounds(simulation) == list(range(1, 15))

    simulation.wait_for_catch_up(range(7), TIMEOUT_SECONDS)
    simulation.stop_peers([5, 6])
    for round_number in range(1, 15):
        simulation.clients[round_number % 5].read_tally(round_number, range(250))
    simulation.wait_for_answers(READ_SECONDS)


@pytest.mark.parametrize("is_wiped", [False, True])
def test_fold_and_repair_queue_under_a_second_on_a_thin_link(is_wiped):
    simulation = start_thin_network(5, uplink_kbps=64, stated_kbps=64, probe_count=5_000)
    run_round(simulation, range(5))
    if is_wiped:
        wait_for_sums(simulation, ERASURE_SECONDS)
        simulation.scheduler.advance_time(3)
        simulation.stop_peers([4])
        simulation.nodes[4].storage.tables[Table.BLOB] = {}
        simulation.start_peers([4])
    simulation.scheduler.advance_time(1)
    queue_seconds = []

    def measure_queue(process, _, frame):
        if any(type(message) in (StoreBlob, BlobReply) for message in frame):
            link = simulation.network.transports[process.index].link
            duration = len(encode_value(frame)) * link.uplink_seconds_per_byte
            queue_seconds.append(
                max(0, link.uplink_idle_time - simulation.scheduler.now) + duration
            )

    simulation.hooks.on_send.append(measure_queue)
    wait_for_sums(simulation, ERASURE_SECONDS)
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    assert count_stored_bytes(simulation, 4) > 30_000
    assert max(queue_seconds) < 1


def test_rebuild_for_a_fold_fetches_each_vote_about_once():
    members = [build_member(i, 8_000, accepts_inbound=i < 16) for i in range(60)]
    genesis = build_genesis(Settings(probe_count=10_000, class_count=32_000), members)
    links = (LinkClass(1, 8_000, 250, 10),)
    simulation = Simulation(Scenario(seed=0, genesis=genesis, timing=FIXED_RATES, links=links))
    start_peers(simulation, range(60))
    cell = simulation.chain.epoch.layout.cells[0]
    run_round(simulation, range(60))
    pairs = (cell.list_slice_holders(index, NO_PEERS) for index in range(cell.slice_count))
    proposer = get_status(simulation, 0).proposer
    simulation.stop_peers(next(pair for pair in pairs if proposer not in pair))
    counts = Counter()
    simulation.hooks.on_send.append(
        lambda _, __, frame: counts.update(
            message.voter
            for message in frame
            if type(message) is FragmentsReply and not message.is_restored
            for _ in message.fragments
        )
    )
    wait_for_sums(simulation, ERASURE_SECONDS)
    assert len(counts) > 30 and counts.total() <= 1.5 * cell.slice_count * len(counts)


def test_rebuild_on_a_fast_link_requests_few_votes_at_a_time():
    simulation = start_network([build_member(i, 1_000_000) for i in range(3)], FIXED_RATES)
    peer = simulation.nodes[0].process.peer
    store = Mock(current_height=99, is_round_open=True, epoch=simulation.chain.epoch)
    store.estimate_slice_bytes.return_value = 100
    batches = Mock(request_slices=lambda cell, slice_index, votes: votes)  # it takes none
    window = RebuildWindow(peer._environment, store, peer._blobs, batches)
    missing = [(voter, bytes(16)) for voter in range(10 * MAX_PENDING_VOTE_COUNT)]
    assert window.select_votes(Mock(), 0, missing) == missing[:MAX_PENDING_VOTE_COUNT]


def test_no_blob_travels_while_a_proposal_is_undecided():
    simulation = start_network(5, FIXED_RATES)
    simulation.network.lost_types = {StoreBlob}
    run_round(simulation, range(5))
    simulation.scheduler.advance_time(60)  # the writer has waited longer than it yields
    simulation.network.lost_types = {StoreBlob, RelayReply}
    submit_votes(simulation, range(5))
    simulation.scheduler.advance_time(2)
    counts = count_sent_messages(simulation)
    simulation.scheduler.advance_time(20)
    assert simulation.last_final_round == 1 and not counts[StoreBlob]

    simulation.network.lost_types = set()
    simulation.wait_for_round(2, TIMEOUT_SECONDS)
    wait_for_sums(simulation)


@pytest.mark.parametrize(("pause_seconds", "round_count"), [(0, 40), (1.5, 30)])
def test_sums_keep_up_with_rounds_without_a_pause(pause_seconds, round_count):
    simulation = start_network(10, FIXED_RATES)
    for _ in range(round_count):
        simulation.scheduler.advance_time(pause_seconds)
        run_round(simulation, range(10))
    assert set(range(1, round_count - 20)) <= set(list_recorded_rounds(simulation))


def test_old_rounds_are_counted_again_between_rounds_without_a_pause():
    simulation = start_network(10, FIXED_RATES)
    simulation.network.lost_types = {StoreBlob}
    for _ in range(14):
        run_round(simulation, range(10))
    simulation.scheduler.advance_time(3)
    simulation.stop_peers(range(10))
    simulation.network.lost_types = set()
    start_peers(simulation, range(10))
    while not set(range(1, 15)) <= set(list_recorded_rounds(simulation)):
        assert simulation.last_final_round < 100
        run_round(simulation, range(10))


def run_gradual_round(simulation, voters, voting_seconds):
    """Spread the votes evenly over `voting_seconds`."""
    for index, voter in enumerate(voters):
        simulation.scheduler.advance_time(voting_seconds / (len(voters) - 1) if index else 0)
        submit_votes(simulation, [voter])
    simulation.wait_for_round(simulation.last_final_round + 1, TIMEOUT_SECONDS)


def test_removal_that_converts_fragments_ends_between_rounds_without_a_pause():
    simulation, servers, _ = start_fleet(8, 0, probe_count=50_000, class_count=32_000)
    for _ in range(2):
        run_gradual_round(simulation, servers, voting_seconds=5.7)
    simulation.scheduler.advance_time(20)
    simulation.request_removal(simulation.nodes[0].process, [1])

    while 1 in simulation.registered:
        assert simulation.last_final_round < 2 + 14
        run_gradual_round(simulation, servers, voting_seconds=5.7)


def test_repair_ends_between_rounds_with_short_idle_phases():
    simulation = start_network(5, FIXED_RATES, probe_count=50_000, class_count=32_000)
    for _ in range(8):
        run_round(simulation, range(5))
    wait_for_sums(simulation)
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    simulation.stop_peers([4])
    simulation.nodes[4].storage.tables[Table.BLOB] = {}
    start_peers(simulation, [4])

    while (get_status(simulation, 4).first_missing_round or 9) <= 8:
        assert simulation.last_final_round < 8 + 12
        simulation.scheduler.advance_time(2.1)  # the labels' delivery takes 2 s
        run_gradual_round(simulation, range(5), voting_seconds=4.9)


def test_returning_keeper_downloads_only_its_share():
    simulation = start_network(40, FIXED_RATES, probe_count=600, class_count=1000)
    run_round(simulation, range(40))
    wait_for_sums(simulation)
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    keeper = min(
        simulation.chain.get_keeper_shares(), key=lambda p: count_stored_bytes(simulation, p)
    )
    share_bytes, counts = (
        count_stored_bytes(simulation, keeper),
        record_chunk_bytes(simulation, BlobReply),
    )
    simulation.stop_peers([keeper])
    simulation.nodes[keeper].storage.tables[Table.BLOB] = {}
    start_peers(simulation, [keeper])

    wait_for_shares(simulation, TIMEOUT_SECONDS)
    assert counts.total() == counts[keeper] == share_bytes == count_stored_bytes(simulation, keeper)
    check_redundancy(simulation)


def test_fold_that_misses_no_keeper_leaves_nothing_to_fetch():
    simulation = start_network(40, FIXED_RATES)
    counts = count_sent_messages(simulation)
    run_round(simulation, range(40))
    wait_for_sums(simulation)
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    assert counts[StoreBlob] and not counts[BlobRequest]


def test_standby_stores_the_part_of_a_lost_executor_without_a_rebuild():
    simulation = start_network(30, FIXED_RATES, holders_per_cell=10)
    epoch = simulation.chain.epoch
    run_round(simulation, range(30))
    edges = epoch.graph.list_tally_edges(0, PROBE_COUNT)
    owners = {next(epoch.graph.iterate_executors(edge.task, epoch.height)) for edge in edges}
    simulation.stop_peers([lost := min(owners - {get_status(simulation, 0).proposer})])
    counts = count_sent_messages(simulation)
    simulation.scheduler.advance_time(10)

    assert not counts[RestoreRequest]
    assert run_round(simulation, set(range(30)) - {lost}).decision.stored


@pytest.fixture
def three_store_tasks(monkeypatch):
    monkeypatch.setattr(task_graph, "MAX_STORE_TASK_COUNT", 3)
    task_graph._plan_stages.cache_clear()
    task_graph.build_task_graph.cache_clear()
    yield
    task_graph._plan_stages.cache_clear()
    task_graph.build_task_graph.cache_clear()


@pytest.mark.usefixtures("three_store_tasks")
@pytest.mark.parametrize("minimum_label_votes", [1, 2])
@pytest.mark.parametrize("is_executor_lost", [False, True])
def test_keeper_hears_from_a_bounded_number_of_writers(is_executor_lost, minimum_label_votes):
    simulation = start_network(
        60,
        FIXED_RATES,
        probe_count=40,
        holders_per_cell=12,
        gather_radix=3,
        minimum_label_votes=minimum_label_votes,
    )
    graph, writers = simulation.chain.epoch.graph, defaultdict(set)
    simulation.hooks.on_send.append(
        lambda process, peer, frame: writers[peer].update(
            process.index for message in frame if type(message) is StoreBlob
        )
    )
    height = run_round(simulation, range(60)).decision.height
    if is_executor_lost:
        edge = graph.list_tally_edges(0, 40)[1]
        simulation.stop_peers([next(graph.iterate_executors(edge.task, height))])
    counts = count_sent_messages(simulation)
    wait_for_sums(simulation)

    assert len(graph.tally_part_starts) == 6 and counts[TaskResult]
    assert not simulation.count_marks()[Mark.TALLY_DIGEST_MISMATCH]
    assert max(map(len, writers.values())) <= 3 + 1  # and the proposer, with the manifest
    reader = next(process.index for process in simulation.list_processes())
    simulation.wait_for_catch_up([reader], TIMEOUT_SECONDS)
    read_tally(simulation, reader, 1)
