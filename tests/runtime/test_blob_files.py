"""Blobs are files beside the database: a start reads none, and damage costs only that one."""

import errno
import os
from pathlib import Path

import pytest

from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.runtime.blob_files import BLOB_DIRECTORY_NAME, find_damaged_blob
from tests.runtime.databases import open_database, write_batch
from tests.runtime.support import run_async

FIRST, SECOND, LATER = Key(Table.BLOB, 1, b"a"), Key(Table.BLOB, 1, b"b"), Key(Table.BLOB, 2, b"a")
VOTE = Key(Table.FRAGMENT, 2, b"a")
ROWS = {FIRST: b"first", SECOND: b"", LATER: b"later", VOTE: b"the fragment of a vote"}


async def store_rows(state_path):
    with open_database(state_path) as storage:
        await write_batch(storage, WriteBatch(ROWS, {}))


def list_files(state_path):
    root = state_path / BLOB_DIRECTORY_NAME
    return sorted(str(path.relative_to(root)) for path in root.rglob("*") if path.is_file())


def fail_reads(monkeypatch, code):
    def read_bytes(path):
        raise OSError(code, "injected")

    monkeypatch.setattr(Path, "read_bytes", read_bytes)


@run_async
async def test_blobs_survive_a_restart_and_are_deleted_by_name_or_round(tmp_path):
    await store_rows(tmp_path)
    assert list_files(tmp_path) == ["1/61", "1/62", "2/61"]
    with open_database(tmp_path) as storage:
        assert {key: storage.read_row(key) for key in ROWS} == ROWS
        await write_batch(storage, WriteBatch({}, {}, deletions={FIRST}))
        assert (storage.list_names(Table.BLOB, 1), storage.read_row(FIRST)) == ([b"b"], None)
        assert list_files(tmp_path) == ["1/62", "2/61"]
        await write_batch(storage, WriteBatch({}, {Table.BLOB: 2}))
        assert not storage.list_names(Table.BLOB, 1)
    assert list_files(tmp_path) == ["2/61"]


@run_async
async def test_deleted_vote_leaves_no_trace_in_the_database(tmp_path):
    await store_rows(tmp_path)
    with open_database(tmp_path) as storage:
        await write_batch(storage, WriteBatch({}, {}, deletions={VOTE, VOTE._replace(number=3)}))
        assert storage.read_row(VOTE) is None
    with open_database(tmp_path) as storage:
        assert not storage.list_names(Table.FRAGMENT, 2)
    assert not list(tmp_path.glob("damaged-*"))
    assert not any(ROWS[VOTE] in path.read_bytes() for path in tmp_path.glob("peer.sqlite*"))


@pytest.mark.parametrize("damage", ["flipped", "emptied", "deleted", "swapped"])
@run_async
async def test_damaged_blob_is_found_by_its_read_and_can_be_written_again(tmp_path, damage):
    await store_rows(tmp_path)
    path = tmp_path / BLOB_DIRECTORY_NAME / "1/61"
    contents = {
        "flipped": path.read_bytes().replace(b"first", b"firsu"),
        "swapped": (tmp_path / BLOB_DIRECTORY_NAME / "2/61").read_bytes(),
    }
    path.write_bytes(contents.get(damage, b""))
    with open_database(tmp_path) as storage:
        if damage == "deleted":
            path.unlink()
        assert sorted(storage.list_names(Table.BLOB, 1)) == [b"a", b"b"]
        assert storage.read_row(FIRST) is None
        assert storage.list_names(Table.BLOB, 1) == [b"b"]
        await write_batch(storage, WriteBatch({FIRST: ROWS[FIRST]}, {}))
        assert {key: storage.read_row(key) for key in ROWS} == ROWS
    assert not list(tmp_path.glob("damaged-*"))


@pytest.mark.parametrize(
    ("code", "is_kept"),
    [(errno.EMFILE, True), (errno.EIO, False), (errno.EBADMSG, False), (errno.EACCES, False)],
)
@run_async
async def test_only_a_failing_device_makes_a_blob_count_as_lost(
    tmp_path, monkeypatch, code, is_kept
):
    await store_rows(tmp_path)
    with open_database(tmp_path) as storage:
        fail_reads(monkeypatch, code)
        assert storage.read_row(LATER) is None
        assert bool(storage.list_names(Table.BLOB, 2)) == is_kept


@pytest.mark.parametrize(("name", "expected_names"), [("", []), ("1", []), ("1/61", [b"b"])])
@run_async
async def test_deleted_files_are_found_without_a_read(tmp_path, name, expected_names):
    """leads-3."""
    await store_rows(tmp_path)
    with open_database(tmp_path) as storage:
        assert not storage.discard_missing_blobs()
        (tmp_path / BLOB_DIRECTORY_NAME / name).rename(tmp_path / "deleted")
        assert storage.discard_missing_blobs()
        assert storage.list_names(Table.BLOB, 1) == expected_names
        assert bool(storage.list_names(Table.BLOB, 2)) == bool(name)
        assert not storage.discard_missing_blobs()


@run_async
async def test_blob_is_listed_again_once_its_read_error_has_passed(tmp_path, monkeypatch):
    await store_rows(tmp_path)
    with open_database(tmp_path) as storage:
        with monkeypatch.context() as patch:
            fail_reads(patch, errno.EIO)
            assert storage.read_row(LATER) is None
            assert not storage.discard_missing_blobs()
        assert storage.discard_missing_blobs()
        assert storage.read_row(LATER) == ROWS[LATER]


@run_async
async def test_damaged_blob_stays_unlisted_after_a_restart(tmp_path):
    await store_rows(tmp_path)
    path = tmp_path / BLOB_DIRECTORY_NAME / "1/61"
    path.write_bytes(path.read_bytes().replace(b"first", b"firsu"))
    with open_database(tmp_path) as storage:
        storage.read_row(FIRST)
    with open_database(tmp_path) as storage:
        assert storage.list_names(Table.BLOB, 1) == [b"b"]
    assert find_damaged_blob(tmp_path) == path.relative_to(tmp_path)

    await store_rows(tmp_path)
    with open_database(tmp_path) as storage:
        assert storage.read_row(FIRST) == ROWS[FIRST]


@run_async
async def test_damaged_blob_is_deleted_by_the_next_commit(tmp_path):
    """phonetest-5."""
    await store_rows(tmp_path)
    path = tmp_path / BLOB_DIRECTORY_NAME / "1/61"
    path.write_bytes(path.read_bytes().replace(b"first", b"firsu"))
    with open_database(tmp_path) as storage:
        storage.read_row(FIRST)
    with open_database(tmp_path) as storage:
        await write_batch(storage, WriteBatch({VOTE: b"another fragment"}, {}))

    assert list_files(tmp_path) == ["1/62", "2/61"]


@run_async
async def test_start_syncs_the_directories_of_the_blobs_that_it_lists(tmp_path, monkeypatch):
    """core-25: the previous process may have been killed between a rename and its fsync."""
    await store_rows(tmp_path)
    synced_inodes = set()
    monkeypatch.setattr(os, "fsync", lambda file: synced_inodes.add(os.fstat(file).st_ino))
    root = tmp_path / BLOB_DIRECTORY_NAME
    with open_database(tmp_path):
        directories = (tmp_path, root, root / "1", root / "2")
        assert synced_inodes >= {path.stat().st_ino for path in directories}
