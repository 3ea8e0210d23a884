"""Tallies are added over the heights of a round, stored as blobs, and read from those."""

import pytest

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.interface import Table
from tallynet.protocol.messages.blobs import BlobReceipt, StoreBlob
from tallynet.protocol.messages.tallying import TaskRequest, TaskResult
from tallynet.protocol.placement.task_graph import CELL_KINDS, Edge, Task, iterate_sum_executors
from tallynet.protocol.records import manifest as manifests
from tallynet.protocol.services.blobs.service import BlobService
from tallynet.protocol.services.tallying import fold_driver, task_output
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    PROBE_COUNT,
    TIMEOUT_SECONDS,
    abort_attempt,
    admit_votes,
    count_sent_messages,
    deliver_message,
    list_abort_reasons,
    list_checkpoints,
    list_running_peers,
    read_tally,
    request_checkpoint,
    run_round,
    start_network,
    start_peers,
)

TIMING = Timing(measurement_interval_seconds=0, membership_delay_seconds=1)
SERVERS, PHONES = range(8), range(8, 24)
PEERS = range(PHONES.stop)
LAYOUTS = pytest.mark.parametrize("holders_per_cell", [96, 4])


@pytest.fixture(autouse=True)
def shrink_parts(monkeypatch):
    monkeypatch.setattr(manifests, "MAX_PART_ENTRY_COUNT", 8)
    monkeypatch.setattr(manifests, "MAX_BLOB_BYTES", 8)


def start_fleet(**settings):
    members = [build_member(index, is_intermittent=index in PHONES) for index in PEERS]
    return start_network(members, TIMING, gather_radix=3, straggler_timeout_seconds=5, **settings)


def list_sums(simulation):
    """Return the round and the batch count of each recorded sum."""
    sums = (stored for decision in simulation.chain.decisions for stored in decision.stored)
    return [(stored.round_number, stored.batch_count) for stored in sums]


def wait_for_sum(simulation, round_number, batch_count, timeout=2 * TIMEOUT_SECONDS):
    key = (round_number, batch_count)
    simulation.wait_until(lambda: key in list_sums(simulation), timeout, f"the sum {key}")
    simulation.wait_for_catch_up(list_running_peers(simulation), TIMEOUT_SECONDS)


def add_batch(simulation, voters):
    admit_votes(simulation, voters)
    request_checkpoint(simulation, list_running_peers(simulation)[0])
    simulation.scheduler.advance_time(3)


def get_proposer(simulation):
    epoch = simulation.chain.epoch
    return next(epoch.layout.iterate_proposers(epoch.height))


def demand_open_sum(simulation, seconds):
    for _ in range(seconds):
        process = simulation.nodes[get_proposer(simulation)].process
        process.peer._folds.demand_open_sum()
        simulation.scheduler.advance_time(1)


def delete_votes(simulation):
    """Restart every peer without the fragments and votes that it has stored."""
    simulation.scheduler.advance_time(3)
    simulation.stop_peers(PEERS)
    for node in simulation.nodes.values():
        node.storage.tables |= {Table.FRAGMENT: {}, Table.VOTE: {}}
    start_peers(simulation, PEERS)


def record_messages(simulation, message_type):
    messages = []
    simulation.hooks.on_send.append(
        lambda _, __, frame: messages.extend(m for m in frame if type(m) is message_type)
    )
    return messages


@LAYOUTS
def test_final_waits_for_no_count_of_an_earlier_batch(holders_per_cell):
    simulation = start_fleet(holders_per_cell=holders_per_cell)
    for voters in (PHONES[:5], PHONES[5:6], PHONES[6:10]):
        add_batch(simulation, voters)
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    height, results = simulation.chain.epoch.height, record_messages(simulation, TaskResult)

    assert len(run_round(simulation, [*SERVERS, *PHONES[10:]]).counted) == len(PEERS)
    assert {result.subject_height for result in results} == {height}


@LAYOUTS
def test_substitute_of_a_sum_executor_adds_all_batches(holders_per_cell):
    simulation = start_fleet(holders_per_cell=holders_per_cell)
    for voters in (PHONES[:5], PHONES[5:10]):
        add_batch(simulation, voters)
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    lost = next(iterate_sum_executors(simulation.chain.epoch.layout, 0))
    simulation.stop_peers([lost])

    final_round = run_round(simulation, [*(set(SERVERS) - {lost}), *PHONES[10:]])

    assert len(final_round.counted) == len(PEERS) - 1
    assert not list_abort_reasons(simulation)
    read_tally(simulation, PHONES[0], 1)


@LAYOUTS
@pytest.mark.parametrize("minimum_label_votes", [1, 2])
@pytest.mark.parametrize("batch_count", [1, 3])
def test_final_tally_is_read_from_its_sum(batch_count, minimum_label_votes, holders_per_cell):
    simulation = start_fleet(
        holders_per_cell=holders_per_cell, minimum_label_votes=minimum_label_votes
    )
    for index in range(batch_count - 1):
        add_batch(simulation, PHONES[3 * index : 3 * index + 3])
    height = run_round(simulation, [*SERVERS, *PHONES[3 * (batch_count - 1) :]]).decision.height
    results, graph = (
        record_messages(simulation, TaskResult),
        simulation.chain.get_epoch(height).graph,
    )
    wait_for_sum(simulation, 1, batch_count)
    assert len(list_checkpoints(simulation)) == batch_count
    tasks = [result.edge.task for result in results if result.subject_height == height]
    assert not any(graph.get_kind(task) in CELL_KINDS for task in tasks)  # nothing is merged again
    delete_votes(simulation)
    counts = count_sent_messages(simulation)

    read_tally(simulation, PHONES[0], 1)
    simulation.clients[SERVERS[0]].read_tally(1, range(3, 8))
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    simulation.wait_for_answers(0)

    assert not counts[TaskRequest] and not counts[StoreBlob]
    assert len(list_checkpoints(simulation)) == batch_count + 1  # for the restarted holders


def test_next_round_records_the_sum_without_a_checkpoint():
    simulation = start_fleet()
    for _ in range(3):
        run_round(simulation, PEERS)
        simulation.scheduler.advance_time(5)
    assert list_sums(simulation) == [(1, 1), (2, 1)]
    assert not list_checkpoints(simulation)


@LAYOUTS
@pytest.mark.parametrize("minimum_label_votes", [1, 2])
def test_fold_counts_again_after_the_loss_of_the_proposer_and_of_all_memory(
    minimum_label_votes, holders_per_cell
):
    simulation = start_fleet(
        holders_per_cell=holders_per_cell, minimum_label_votes=minimum_label_votes
    )
    add_batch(simulation, PHONES[:5])
    simulation.network.lost_types.add(StoreBlob)
    run_round(simulation, [*SERVERS, *PHONES[5:]])
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert not list_sums(simulation)
    simulation.stop_peers(PEERS)
    simulation.network.lost_types.clear()
    start_peers(simulation, sorted(set(PEERS) - {get_proposer(simulation)}))

    wait_for_sum(simulation, 1, 2)

    read_tally(simulation, PHONES[0], 1)


def test_fold_of_another_tally_than_the_final_one_is_not_recorded(monkeypatch):
    simulation = start_fleet()
    run_round(simulation, PEERS)
    monkeypatch.setattr(task_output, "hash_digests", lambda digests: digests[0])
    reasons = []
    simulation.hooks.on_violation[:] = [reasons.append]
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert "the fold of round 1 has" in reasons[0]
    assert simulation.count_marks()[Mark.TALLY_DIGEST_MISMATCH] and not list_sums(simulation)


def test_round_that_cannot_be_folded_blocks_no_other(monkeypatch):
    monkeypatch.setattr(fold_driver.FoldDriver, "_is_recent", lambda *_: False)
    simulation = start_fleet()
    simulation.network.lost_types.add(StoreBlob)
    for _ in range(3):
        run_round(simulation, PEERS)

    store_blob = BlobService.store_blob
    monkeypatch.setattr(
        BlobService,
        "store_blob",
        lambda self, number, data, **flags: number == 3 and store_blob(self, number, data, **flags),
    )
    simulation.network.lost_types.clear()
    wait_for_sum(simulation, 3, 1)
    assert list_sums(simulation) == [(3, 1)]
    monkeypatch.setattr(BlobService, "store_blob", store_blob)
    wait_for_sum(simulation, 1, 1)
    wait_for_sum(simulation, 2, 1)


@LAYOUTS
def test_open_round_goes_on_from_its_sum_without_the_votes(holders_per_cell):
    simulation = start_fleet(holders_per_cell=holders_per_cell)
    for voters in (PHONES[:3], PHONES[3:6]):
        add_batch(simulation, voters)
    for batch_count, voters in ((2, PHONES[6:9]), (3, [])):
        demand_open_sum(simulation, 5)
        add_batch(simulation, voters)
        assert list_sums(simulation)[-1] == (1, batch_count)
    delete_votes(simulation)

    assert len(run_round(simulation, [*SERVERS, *PHONES[9:]]).counted) == len(PEERS)

    assert not list_abort_reasons(simulation)
    wait_for_sum(simulation, 1, 4)
    read_tally(simulation, PHONES[0], 1)


@pytest.mark.parametrize("is_aborted", [False, True])
def test_open_fold_outlives_a_checkpoint_and_an_abort_that_keeps_its_batch(is_aborted):
    simulation = start_fleet()
    add_batch(simulation, PHONES[:3])
    simulation.network.lost_types.add(BlobReceipt)
    demand_open_sum(simulation, 2)
    if is_aborted:
        abort_attempt(simulation)
    else:
        add_batch(simulation, PHONES[3:6])
    simulation.network.lost_types.clear()
    demand_open_sum(simulation, 10)

    assert len(run_round(simulation, PEERS).counted) == len(PEERS)
    assert list_sums(simulation) == [(1, 1)]


def test_fold_of_the_open_round_ends_with_the_final():
    simulation = start_fleet()
    add_batch(simulation, PHONES[:3])
    height, writes = simulation.chain.epoch.height - 1, record_messages(simulation, StoreBlob)
    simulation.network.lost_types.add(StoreBlob)
    demand_open_sum(simulation, 5)
    blob_hashes = {message.blob_hash for message in writes}
    run_round(simulation, [*SERVERS, *PHONES[3:]])
    writes.clear()
    results = record_messages(simulation, TaskResult)
    simulation.network.lost_types.clear()
    wait_for_sum(simulation, 1, 2)

    assert blob_hashes and not blob_hashes <= {message.blob_hash for message in writes}
    assert height not in {result.subject_height for result in results}


def test_tallies_of_an_open_round_reach_only_their_consumers():
    simulation = start_fleet()
    add_batch(simulation, PHONES[:1])
    epoch, results = simulation.chain.get_epoch(2), record_messages(simulation, TaskResult)
    (batch,), holder = simulation.chain.epoch.ledger.batches, epoch.layout.cells[0].holders[0]
    server = max(set(SERVERS) - {holder})

    def is_served(sender, stage, stop, checksum):
        results.clear()
        edge = Edge(Task(stage, 0, 0), 0, stop)
        request = TaskRequest(3, 2, edge, NO_PEERS, 1, True, batch_checksum=checksum)
        deliver_message(simulation, sender, holder, request)
        simulation.scheduler.advance_time(5)
        return bool(results)

    assert is_served(server, 0, 1, batch.checksum)
    assert not is_served(PHONES[1], 0, 1, batch.checksum)
    assert not is_served(server, 0, PROBE_COUNT // 2, batch.checksum)  # no SUM task needs that
    assert not is_served(server, 0, 1, batch.checksum + 1)
    assert not is_served(server, 0, 1, None) and not is_served(server, 1, 1, None)


def test_failed_search_in_a_replaced_sum_is_no_loss():
    simulation = start_fleet()
    add_batch(simulation, PHONES[:5])
    demand_open_sum(simulation, 10)
    request_checkpoint(simulation)
    wait_for_sum(simulation, 1, 1)
    peer, missing_hash = simulation.nodes[SERVERS[-1]].process.peer, bytes(32)

    def renew_search():
        peer._blobs.fetch_blob(1, missing_hash)
        simulation.scheduler.call_later(1, renew_search)

    renew_search()
    run_round(simulation, [*SERVERS, *PHONES[5:]])
    wait_for_sum(simulation, 1, 2)

    assert peer._blobs.get_silent_sources(1, missing_hash) == NO_PEERS
    assert peer.requests.list_lost_rounds() == ([], [])
