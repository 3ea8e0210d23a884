"""The end of the retention, and the erasure of removed peers' vote ids, take bounded steps."""

from collections import Counter

import pytest

from tallynet.protocol.chain import round_expiry, vote_erasure
from tallynet.protocol.environment.disk import Disk, EmptyStorage
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.records.cell_log import Admissions
from tallynet.protocol.records.serialization import decode_value
from tallynet.protocol.services.blobs.store import BlobStore
from tests.simulation.support import (
    FIXED_RATES,
    PROMPT_CHANGES,
    TIMEOUT_SECONDS,
    admit_votes,
    record_order,
    request_checkpoint,
    run_round,
    start_network,
    start_peers,
)


def list_numbers(simulation, table):
    return {number for number, rows in simulation.nodes[0].storage.tables[table].items() if rows}


def read_archived_voters(simulation):
    archive = simulation.nodes[0].storage.tables[Table.VOTE_IDS]
    return [set(decode_value(archive[h][b""], Admissions)) for h in sorted(archive) if h]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_lower_retention_expires_one_step_at_a_time(monkeypatch, is_restarted):
    monkeypatch.setattr(round_expiry, "IDS_PER_STEP", 25)
    monkeypatch.setattr(round_expiry, "STEP_INTERVAL_SECONDS", 2)
    simulation = start_network(3, PROMPT_CHANGES)
    for _ in range(8):
        run_round(simulation, range(3))
    record_order(simulation, retained_round_count=1)
    simulation.scheduler.advance_time(60)
    run_round(simulation, range(3))
    run_round(simulation, range(3))
    history = simulation.nodes[0].process.peer._history
    first_round = history.first_retained_round
    assert first_round >= 9
    assert len(list_numbers(simulation, Table.BLOB) & set(range(first_round))) >= 5

    if is_restarted:
        simulation.stop_peers([0])
        start_peers(simulation, [0])
    simulation.scheduler.advance_time(60)

    assert min(list_numbers(simulation, Table.BLOB)) >= first_round
    assert min(list_numbers(simulation, Table.CLOSED_SET)) >= history.list_heights(first_round)[0]
    assert read_archived_voters(simulation)[: first_round - 1] == [{0, 1, 2}] * (first_round - 1)


def test_votes_that_expire_without_a_sum_are_deleted_in_several_commits(monkeypatch):
    monkeypatch.setattr(vote_erasure, "ERASED_BYTES_PER_COMMIT", 1)
    monkeypatch.setattr(vote_erasure, "STEP_INTERVAL_SECONDS", 2)
    monkeypatch.setattr(BlobStore, "write_share", lambda *_: None)
    simulation = start_network(5, FIXED_RATES, retained_round_count=1)
    for voter in range(5):
        admit_votes(simulation, [voter])
    height = simulation.wait_for_round(1, TIMEOUT_SECONDS).decision.height
    row_counts = set()

    def is_erased():
        row_counts.add(count := len(simulation.nodes[0].storage.list_names(Table.FRAGMENT, height)))
        return not count

    is_erased()
    for voter in range(5):
        admit_votes(simulation, [voter])
    simulation.wait_until(is_erased, TIMEOUT_SECONDS, "the erasure")

    assert len(row_counts) > 3


@pytest.mark.parametrize("is_expired", [False, True])
def test_blobs_of_a_superseded_or_expired_sum_are_deleted_in_several_commits(
    monkeypatch, is_expired
):
    simulation = start_network(3, PROMPT_CHANGES, retained_round_count=1)
    admit_votes(simulation, [0])
    if not is_expired:
        request_checkpoint(simulation)
    else:
        run_round(simulation, range(3))
        simulation.scheduler.advance_time(60)
    node, deleted_counts = simulation.nodes[0], []
    for index in range(1_000):
        node.process.peer._blobs.store.write_share(1, index.to_bytes(32), b"\x01", b"share")
    apply_batch = node.storage.apply_batch

    def record_deletions(batch):
        names = set(node.storage.list_names(Table.BLOB, 1))
        apply_batch(batch)
        deleted_counts.append(len(names.difference(node.storage.list_names(Table.BLOB, 1))))

    monkeypatch.setattr(node.storage, "apply_batch", record_deletions)

    run_round(simulation, range(3))
    simulation.scheduler.advance_time(120)

    assert sum(deleted_counts) >= 1_000 and max(deleted_counts) <= 250


def test_frequent_removals_do_not_starve_the_last_rounds(monkeypatch):
    monkeypatch.setattr(vote_erasure, "IDS_PER_STEP", 1)
    monkeypatch.setattr(vote_erasure, "STEP_INTERVAL_SECONDS", 30)
    simulation = start_network(14, PROMPT_CHANGES, retained_round_count=1)
    for _ in range(5):
        run_round(simulation, range(14))
    read_times, read_vote_ids = [], vote_erasure.read_vote_ids
    disk = simulation.nodes[0].process.peer._disk

    def record_read(reader, height):
        if reader is disk:
            read_times.append((height, simulation.scheduler.now))
        return read_vote_ids(reader, height)

    monkeypatch.setattr(vote_erasure, "read_vote_ids", record_read)
    for peer in (13, 12):
        simulation.request_removal(simulation.nodes[0].process, [peer])
        simulation.wait_until(lambda p=peer: p not in simulation.registered, 300, "the removal")
    simulation.scheduler.advance_time(600)

    heights, times = zip(*read_times, strict=True)
    assert set(Counter(heights).values()) == {2} and heights[:4] == tuple(sorted(set(heights))[:4])
    assert times[-1] - times[0] >= 30 * 7
    assert read_archived_voters(simulation)[:4] == [set(range(12))] * 4


def test_read_of_a_blob_lists_no_round_again(monkeypatch):
    disk, expired_rounds = Disk(EmptyStorage()), set()
    store, blob_hash = BlobStore(disk, expired_rounds.__contains__), bytes(32)
    assert store.read_fragments(1, blob_hash) == {}
    store.write_share(1, blob_hash, b"\x01", b"share")

    with monkeypatch.context() as patch:
        patch.setattr(disk, "list_names", lambda *_: pytest.fail("the round is listed"))
        assert store.read_fragments(1, blob_hash) == {1: b"share"}

    expired_rounds.add(1)
    disk.delete_row(Key(Table.BLOB, 1, blob_hash + b"\x01"))
    assert store.read_fragments(1, blob_hash) == {} and not store.damage_count
