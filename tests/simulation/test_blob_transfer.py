"""Blobs reach their keepers, and come back from any server that has fragments."""

import random
from collections import Counter
from unittest.mock import Mock

import pytest

from tallynet.protocol.chain.transfer_gate import BURST_SECONDS
from tallynet.protocol.environment.disk import Disk, EmptyStorage
from tallynet.protocol.interface import Table
from tallynet.protocol.messages.blobs import BlobReceipt, BlobRequest, StoreBlob
from tallynet.protocol.messages.relay import RelayRequest
from tallynet.protocol.records.blob import hash_blob
from tallynet.protocol.services.blobs.chunks import MAX_WINDOW_BYTES
from tallynet.protocol.services.blobs.store import BlobStore
from tallynet.protocol.services.blobs.writer import MAX_CHUNK_COUNT
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    cut_links,
    join_peers,
    request_checkpoint,
    run_round,
    start_fleet,
    start_network,
    submit_votes,
)

DATA = random.Random(0).randbytes(20_000)
BLOB_HASH = hash_blob(DATA)


def poll_service(simulation, peer, poll, seconds=TIMEOUT_SECONDS):
    """Return the first result of `poll(service)` that is neither None nor False."""
    process = simulation.nodes[peer].process
    for _ in range(round(10 * seconds)):
        process.peer._clock.advance_time(process.clock.read_time())
        result = poll(process.peer._blobs)
        process.request_flush()
        if result is not None and result is not False:
            return result
        simulation.scheduler.advance_time(0.1)
    return None


def store_blob(simulation, peer, seconds=TIMEOUT_SECONDS, round_number=1):
    return poll_service(simulation, peer, lambda s: s.store_blob(round_number, DATA), seconds)


def fetch_blob(simulation, peer):
    return poll_service(simulation, peer, lambda service: service.fetch_blob(1, BLOB_HASH))


def search_lost_blob(simulation, peer):
    def poll(service):
        assert service.fetch_blob(1, BLOB_HASH) is None
        return service.get_silent_sources(1, BLOB_HASH)

    return poll_service(simulation, peer, poll)


def list_keepers(simulation, round_number=1):
    return [
        peer
        for peer, node in simulation.nodes.items()
        if any(n.startswith(BLOB_HASH) for n in node.storage.list_names(Table.BLOB, round_number))
    ]


@pytest.mark.parametrize(("peer_count", "keeper_count"), [(1, 1), (5, 5), (12, 12), (32, 32)])
def test_blob_is_fetched_from_a_quarter_of_its_keepers(peer_count, keeper_count):
    simulation = start_network(peer_count, FIXED_RATES)
    assert store_blob(simulation, 0)
    assert len(list_keepers(simulation)) >= keeper_count - keeper_count // 12
    simulation.scheduler.advance_time(2)
    keepers = list_keepers(simulation)
    assert len(keepers) == keeper_count

    surviving_count = -(-keeper_count // 4)
    simulation.stop_peers(keepers[surviving_count:])
    assert fetch_blob(simulation, keepers[0]) == DATA


def test_healthy_fetch_asks_only_the_keepers_that_it_needs():
    simulation = start_network(50, FIXED_RATES)
    store_blob(simulation, 0)
    simulation.scheduler.advance_time(2)
    reader, requests = min(set(range(50)) - set(list_keepers(simulation))), Counter()
    simulation.hooks.on_send.append(
        lambda _, peer, frame: requests.update(peer for m in frame if type(m) is BlobRequest)
    )
    assert fetch_blob(simulation, reader) == DATA
    assert list(requests.values()) == [1] * 12  # each has 2 of the 24 fragments


def test_substitutes_store_the_shares_of_silent_keepers():
    simulation = start_network(50, FIXED_RATES)
    simulation.stop_peers(range(35, 50))
    assert store_blob(simulation, 0)
    assert len(list_keepers(simulation)) >= 30

    simulation.stop_peers(list_keepers(simulation)[12:])
    assert fetch_blob(simulation, list_keepers(simulation)[0]) == DATA


def test_share_starts_again_if_its_keeper_restarts_between_two_chunks():
    simulation, offsets = start_network([build_member(i, 64) for i in range(3)], FIXED_RATES), []

    def restart_keeper():
        simulation.stop_peers([1])
        simulation.start_peers([1])

    def record_chunks(_, peer, frame):
        for message in frame:
            if peer == 1 and type(message) is StoreBlob and message.chunk:
                offsets.append(message.chunk.offset)
                if len(offsets) == 4:
                    simulation.scheduler.call_later(0, restart_keeper)

    simulation.hooks.on_send.append(record_chunks)
    assert store_blob(simulation, 0)
    simulation.scheduler.advance_time(10)
    assert offsets[3] > 0 and offsets.count(0) == 2
    simulation.stop_peers([0, 2])
    assert fetch_blob(simulation, 1) == DATA


def test_blob_on_a_minority_of_the_servers_is_not_stored():
    simulation = start_network(6, FIXED_RATES)
    simulation.stop_peers(range(3, 6))
    assert not store_blob(simulation, 0, seconds=30)
    simulation.start_peers([3])
    assert store_blob(simulation, 0)


@pytest.mark.parametrize("is_majority_running", [True, False])
def test_manifest_reaches_a_majority_through_another_keeper(is_majority_running):
    simulation = start_network(7, FIXED_RATES)
    cut_links(simulation, [0], range(3, 7))
    simulation.stop_peers([] if is_majority_running else range(3, 7))
    is_stored = poll_service(simulation, 0, lambda s: s.store_blob(1, DATA, is_manifest=True), 30)
    assert bool(is_stored) == is_majority_running
    assert len(list_keepers(simulation)) == (7 if is_majority_running else 3)


def test_returned_servers_store_recovered_votes_while_a_server_is_leaving():
    simulation, servers, (voter,) = start_fleet(10, 1, outbound_only_count=20)
    admit_votes(simulation, [voter])
    simulation.stop_peers([voter, *servers[5:]])
    submit_votes(simulation, [*servers[:5], *range(10, voter)])
    simulation.wait_until(
        lambda: simulation.chain.epoch.ledger.has_recovered_batch, TIMEOUT_SECONDS, "the recovery"
    )
    simulation.request_removal(simulation.nodes[0].process, [4])
    simulation.wait_until(lambda: simulation.chain.epoch.layout.leaving, 300, "the acceptance")
    simulation.wait_for_catch_up(servers[:5], TIMEOUT_SECONDS)
    simulation.network.lost_types = {RelayRequest}  # no decision lists the returned servers
    simulation.start_peers(servers[5:])
    simulation.scheduler.advance_time(60)
    assert all(simulation.nodes[peer].storage.list_names(Table.BLOB, 1) for peer in servers[5:])

    simulation.network.lost_types = set()
    assert voter in simulation.wait_for_round(1, TIMEOUT_SECONDS).counted


def test_blob_is_fetched_from_earlier_keepers_after_the_network_has_grown():
    simulation = start_network(3, FIXED_RATES)
    store_blob(simulation, 0)
    join_peers(simulation, 40)
    assert fetch_blob(simulation, 42) == DATA


def test_failed_search_names_its_silent_sources_and_continues():
    simulation = start_network(5, FIXED_RATES)
    assert not search_lost_blob(simulation, 0)
    simulation.stop_peers([0])
    store_blob(simulation, 1)
    simulation.stop_peers(range(1, 5))
    simulation.start_peers([0])
    assert list(search_lost_blob(simulation, 0)) == [1, 2, 3, 4]
    simulation.start_peers([2])
    assert fetch_blob(simulation, 0) == DATA


def test_transfers_start_two_seconds_after_a_decision():
    simulation, times = start_network(5, FIXED_RATES), []
    simulation.chain.on_decision.append(lambda _: times.append(simulation.scheduler.now))
    simulation.hooks.on_send.append(
        lambda _, __, frame: times.extend(
            simulation.scheduler.now for message in frame if type(message) is StoreBlob
        )
    )
    run_round(simulation, range(5))
    assert store_blob(simulation, 0)
    assert times[1] - times[0] >= 2


def test_transfers_yield_to_the_first_seconds_of_a_round():
    simulation = start_network(5, FIXED_RATES)
    admit_votes(simulation, [0])
    assert not store_blob(simulation, 1, seconds=BURST_SECONDS - 1)
    assert store_blob(simulation, 1, seconds=3)


def test_rounds_without_a_pause_do_not_starve_their_sums():
    simulation = start_network(5, FIXED_RATES)
    end_time = simulation.scheduler.now + 60
    while simulation.scheduler.now < end_time:
        admit_votes(simulation, [0])
        simulation.scheduler.advance_time(2)
        run_round(simulation, range(5))
    assert any(decision.stored for decision in simulation.chain.decisions)


def test_later_height_confirms_a_blob_without_sending_it_again():
    simulation = start_network(5, FIXED_RATES)
    store_blob(simulation, 0)
    simulation.scheduler.advance_time(60)
    request_checkpoint(simulation, 0)
    simulation.wait_for_catch_up(range(5), TIMEOUT_SECONDS)
    chunks = []
    simulation.hooks.on_send.append(
        lambda _, __, frame: chunks.extend(m.chunk for m in frame if type(m) is StoreBlob)
    )
    assert store_blob(simulation, 0)
    assert chunks == [None] * 4


def test_recorded_blobs_are_not_confirmed_again():
    simulation = start_network(5, FIXED_RATES)
    run_round(simulation, range(5))
    simulation.scheduler.advance_time(5)
    rounds = set()
    simulation.hooks.on_send.append(
        lambda _, __, frame: rounds.update(m.round_number for m in frame if type(m) is StoreBlob)
    )
    assert run_round(simulation, range(5)).decision.stored
    simulation.scheduler.advance_time(10)
    assert rounds == {2}


def test_blobs_expire_with_their_round():
    simulation = start_network(3, FIXED_RATES, retained_round_count=1)
    store_blob(simulation, 0)
    for _ in range(2):
        run_round(simulation, range(3))
    simulation.scheduler.advance_time(3)
    assert not list_keepers(simulation)
    assert not store_blob(simulation, 1, seconds=10)


@pytest.mark.parametrize("blob_bytes", [100, 200_000])
def test_fast_link_has_a_larger_but_limited_window(blob_bytes):
    simulation = start_network([build_member(i, 1_000_000) for i in range(3)], FIXED_RATES)
    blobs, chunk_sizes = [random.Random(seed).randbytes(blob_bytes) for seed in range(50)], {}

    def store_blobs(service):
        return [service.store_blob(1, data) for data in blobs].count(True) == len(blobs)

    simulation.hooks.on_send.append(
        lambda _, peer, frame: chunk_sizes.update(
            ((peer, message.blob_hash), len(message.chunk.data))
            for message in frame
            if type(message) is StoreBlob and message.chunk
        )
    )
    simulation.network.lost_types = {BlobReceipt}
    poll_service(simulation, 0, store_blobs, seconds=1)
    byte_count = sum(chunk_sizes.values())
    assert len(chunk_sizes) <= MAX_CHUNK_COUNT and byte_count <= MAX_WINDOW_BYTES + blob_bytes
    assert byte_count >= min(MAX_WINDOW_BYTES, MAX_CHUNK_COUNT * blob_bytes) // 2

    simulation.network.lost_types = set()
    assert poll_service(simulation, 0, store_blobs)


def test_keeper_lists_its_shares_once_until_one_is_lost():
    disk, other_hash = Mock(wraps=Disk(EmptyStorage())), hash_blob(b"other")
    store = BlobStore(disk)
    for index in range(3):
        assert store.list_blob_indices(1, BLOB_HASH) == set(range(index))
        store.write_share(1, BLOB_HASH, bytes([index]), b"share")
    store.write_share(1, other_hash, bytes([7]), b"share")
    assert store.list_blob_indices(1, other_hash) == {7} and disk.list_names.call_count == 1

    store.delete_blobs(1, {BLOB_HASH})
    assert store.list_blob_indices(1, BLOB_HASH) == set()

    disk.read_row.side_effect = disk.delete_row  # as the storage does with a damaged row
    store.verify_next_row(range(1, 2))
    assert store.list_blob_indices(1, other_hash) == set()
