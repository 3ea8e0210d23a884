"""Files of two disks or two releases in one `state/`, and what the files keep of erased rows."""

import contextlib
import fcntl
import itertools
import os
import random
import shutil
import sqlite3
import struct
from pathlib import Path

import pytest

from tallynet.errors import OperatorError
from tallynet.protocol.environment.disk import WIPED_HEIGHT_KEY, build_initial_batch
from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.runtime.database import DATABASE_NAME, Owner
from tallynet.runtime.state_directory import open_storage
from tests.runtime.databases import OWNER, execute_statement, open_database, write_batch
from tests.runtime.storage_faults import (
    COUNTER_NAME,
    NEVER_WIPED,
    ROWS,
    WAL_NAME,
    read_state,
    store_rows,
)
from tests.runtime.stored_peer import STORED_OWNER, STORED_PEER_PATH
from tests.runtime.support import run_async

KEYS = [Key(Table.ACCEPTOR, number) for number in range(12)]
SECRET = random.Random(0).randbytes(100)


async def write_version(state_path, owner, version):
    """Store rows of one size, so that all databases have the same pages."""
    with contextlib.closing(open_storage(state_path, owner)) as storage:
        rows = build_initial_batch().rows | dict.fromkeys(KEYS, bytes([version]) * 1_500)
        await write_batch(storage, WriteBatch(rows, {}))


async def copy_killed_state(source_path, state_path):
    """Leave a WAL that has the header row, and none of `KEYS`."""
    with open_database(source_path) as storage:
        await write_batch(storage, WriteBatch({}, {}))
        shutil.copytree(source_path, state_path)


def read_files(state_path):
    return b"".join(path.read_bytes() for path in state_path.iterdir())


@run_async
async def test_commit_counter_is_written_synchronously(tmp_path):
    with open_database(tmp_path) as storage:
        assert fcntl.fcntl(storage._counter._descriptor, fcntl.F_GETFL) & os.O_DSYNC


@pytest.mark.parametrize("other_owner", [OWNER._replace(peer=4), Owner(bytes([1]) * 32, 3)])
@run_async
async def test_foreign_main_file_under_the_own_wal_is_refused(tmp_path, other_owner):
    await write_version(tmp_path / "own", OWNER, 1)
    await write_version(tmp_path / "other", other_owner, 2)
    await copy_killed_state(tmp_path / "own", state_path := tmp_path / "state")
    shutil.copytree(tmp_path / "other", state_path, dirs_exist_ok=True)
    content = read_files(state_path)
    with pytest.raises(OperatorError, match="belongs to peer"):
        open_storage(state_path, OWNER).close()
    assert read_files(state_path) == content


@run_async
async def test_older_main_file_under_the_own_wal_counts_as_a_lost_disk(tmp_path):
    await write_version(tmp_path / "own", OWNER, 1)
    backup = (tmp_path / "own" / DATABASE_NAME).read_bytes()
    await write_version(tmp_path / "own", OWNER, 2)
    await copy_killed_state(tmp_path / "own", state_path := tmp_path / "state")
    (state_path / DATABASE_NAME).write_bytes(backup)
    with open_database(state_path) as storage:
        assert storage.read_row(WIPED_HEIGHT_KEY) is None


@pytest.mark.parametrize(
    ("counter_fields", "is_intact"),
    [((7,), True), ((7, 17), True), ((7, 18), False)],
    ids=["counter of format 3", "later height decided", "same height"],
)
@run_async
async def test_format_1_continues_after_a_downgrade_from_a_backup(
    tmp_path, counter_fields, is_intact
):
    state_path = shutil.copytree(STORED_PEER_PATH / "state", tmp_path / "state")  # decided up to 18
    record = b"".join(struct.pack("<qq", value, ~value) for value in counter_fields)
    (state_path / COUNTER_NAME).write_bytes(record)
    with contextlib.closing(open_storage(state_path, STORED_OWNER)) as storage:
        assert (storage.read_row(WIPED_HEIGHT_KEY) is not None) == is_intact


@run_async
async def test_truncated_rows_are_in_no_file(tmp_path):
    with open_database(tmp_path) as storage:
        await write_batch(storage, WriteBatch({Key(Table.FRAGMENT, 1): SECRET * 500}, {}))
        assert SECRET in read_files(tmp_path)
        await write_batch(storage, WriteBatch({Key(Table.VOTE, 2): b""}, {Table.FRAGMENT: 2}))
        assert SECRET not in read_files(tmp_path)


@run_async
async def test_upgrade_erases_the_pages_that_earlier_releases_freed(tmp_path):
    state_path = shutil.copytree(STORED_PEER_PATH / "state", tmp_path / "state")
    with contextlib.closing(sqlite3.connect(state_path / DATABASE_NAME)) as connection, connection:
        connection.execute("PRAGMA secure_delete = FAST")
        connection.execute("INSERT INTO entries VALUES (5, 999, x'', 0, ?)", [SECRET * 30_000])
        connection.commit()
        connection.execute("DELETE FROM entries WHERE number = 999")
    assert SECRET in read_files(state_path)
    row_count = execute_statement(state_path, "SELECT count(*) FROM entries")
    with contextlib.closing(open_storage(state_path, STORED_OWNER)) as storage:
        await write_batch(storage, WriteBatch({}, {}))
        assert SECRET not in read_files(state_path)
    assert execute_statement(state_path, "SELECT count(*) FROM entries") == row_count


@run_async
async def test_interrupted_repair_keeps_a_database_and_its_wal_together(tmp_path, monkeypatch):
    await store_rows(state_path := tmp_path / "state", is_killed=True)
    (state_path / WAL_NAME).write_bytes((state_path / WAL_NAME).read_bytes()[:9_000])
    rename, remaining_counts = Path.rename, itertools.count(2, -1)

    def rename_or_crash(source, destination):
        if next(remaining_counts) == 0:  # the main file has moved, and the WAL has not
            raise KeyboardInterrupt
        rename(source, destination)

    monkeypatch.setattr(Path, "rename", rename_or_crash)
    with pytest.raises(KeyboardInterrupt):
        read_state(state_path)
    read_state(state_path)
    (damaged_path,) = state_path.glob("damaged-*")
    assert {DATABASE_NAME, WAL_NAME} <= set(os.listdir(damaged_path))


@pytest.mark.parametrize("damage", [(b"SQLite format", b"SQLiTe format"), (b"CREATE", b"CREATD")])
@run_async
async def test_damage_to_the_first_page_loses_no_row(tmp_path, damage):
    await store_rows(state_path := tmp_path / "state")
    path = state_path / DATABASE_NAME
    path.write_bytes(path.read_bytes().replace(*damage))
    assert read_state(state_path) == (set(), NEVER_WIPED)


@run_async
async def test_truncated_file_keeps_the_rows_of_its_remaining_pages(tmp_path):
    await store_rows(state_path := tmp_path / "state")
    os.truncate(state_path / DATABASE_NAME, (state_path / DATABASE_NAME).stat().st_size - 4_096)
    lost_keys, _ = read_state(state_path)
    assert 0 < len(lost_keys) < len(ROWS) / 2
