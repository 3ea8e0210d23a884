"""The database returns what was committed, or reports damage."""

import contextlib
import hashlib
import random
import shutil
import sqlite3
from pathlib import Path

import msgspec
import pytest

from tallynet.errors import OperatorError
from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.runtime import checkpointer, database
from tallynet.runtime.database import (
    DATABASE_NAME,
    DatabaseDamagedError,
    Owner,
    StorageUnavailableError,
)
from tallynet.runtime.state_directory import open_storage
from tallynet.runtime.storage import Storage
from tests.runtime.databases import (
    OWNER,
    ROWS,
    execute_statement,
    open_database,
    store_rows,
    write_batch,
)
from tests.runtime.support import run_async


@run_async
async def test_storage_matches_a_dictionary_across_restarts(tmp_path):
    generator, expected = random.Random(0), {}
    tables = [Table.VOTE, Table.FRAGMENT]
    groups = [(table, number) for table in tables for number in range(6)]
    keys = [Key(*group, name) for group in groups for name in (b"", b"\0", b"a")]
    for _ in range(10):
        with open_database(tmp_path / "state") as storage:
            for _ in range(5):
                rows = {
                    key: generator.randbytes(generator.randrange(9))
                    for key in generator.sample(keys, 9)
                }
                truncations = {generator.choice(tables): generator.randrange(4)}
                discards = {generator.choice(tables): generator.randrange(9)}
                await write_batch(storage, WriteBatch(rows, truncations, discards))
                expected = {
                    k: v for k, v in expected.items() if k.number < discards.get(k.table, 9)
                }
                expected = {
                    key: value
                    for key, value in (expected | rows).items()
                    if key.number >= truncations.get(key.table, 0)
                }
                assert [storage.read_row(key) for key in keys] == list(map(expected.get, keys))
                for group in groups:
                    assert storage.read_rows(*group) == {
                        key.name: value for key, value in expected.items() if key[:2] == group
                    }
            assert storage.read_row(Key(Table.VOTE, 2**64)) is None


@pytest.mark.parametrize("journal_mode", ["WAL", "DELETE"])
@run_async
async def test_commits_are_fsynced_to_a_write_ahead_log(tmp_path, journal_mode):
    await store_rows(tmp_path)
    execute_statement(tmp_path, f"PRAGMA journal_mode = {journal_mode}")
    with open_database(tmp_path) as storage:
        assert storage._writer.execute("PRAGMA journal_mode").fetchone() == (b"wal",)
        assert storage._writer.execute("PRAGMA synchronous").fetchone() == (2,)


@run_async
async def test_start_syncs_the_wal_if_a_reader_blocks_the_checkpoint(tmp_path, monkeypatch):
    """A killed process can leave a commit in it that was never fsynced."""
    synced_paths = []
    monkeypatch.setattr(checkpointer, "sync_path", synced_paths.append)
    await store_rows(tmp_path)
    with contextlib.closing(sqlite3.connect(tmp_path / DATABASE_NAME)) as reader:
        reader.executescript("BEGIN; SELECT count(*) FROM entries")
        execute_statement(tmp_path, "PRAGMA user_version = 1")
        with open_database(tmp_path):
            assert synced_paths == [tmp_path / f"{DATABASE_NAME}-wal"]


@run_async
async def test_truncation_bounds_the_disk_use(tmp_path):
    with open_database(tmp_path) as storage:
        for number in range(100):
            rows = {Key(Table.FRAGMENT, number): bytes(500_000)}
            await write_batch(storage, WriteBatch(rows, {Table.FRAGMENT: number - 1}))
        assert sum(path.stat().st_size for path in tmp_path.iterdir()) < 8_000_000


@run_async
async def test_batch_succeeds_on_retry_after_a_full_disk(tmp_path):
    await store_rows(tmp_path)
    key = Key(Table.VOTE, 1)
    batch = WriteBatch({key: bytes(200_000)}, {Table.ACCEPTOR: 1})
    with open_database(tmp_path) as storage:
        storage._writer.execute("PRAGMA max_page_count = 1").fetchall()
        with pytest.raises(StorageUnavailableError, match="full"):
            await write_batch(storage, batch)
        assert storage.read_row(key) is None
        storage._writer.execute("PRAGMA max_page_count = 100000").fetchall()
        await write_batch(storage, batch)
    with open_database(tmp_path) as storage:
        assert storage.read_row(key) == batch.rows[key]


@pytest.mark.parametrize(
    "statement",
    [
        "DELETE FROM entries WHERE number = 1 AND name = x'02'",
        "UPDATE entries SET number = 9 WHERE number = 1 AND name = x'02'",
        "UPDATE entries SET value = x'00' WHERE number = 1 AND name = x'02'",
        "UPDATE entries SET value = 5 WHERE number = 1 AND name = x'02'",
    ],
)
@run_async
async def test_changed_row_is_detected_by_reads_and_at_start(tmp_path, statement):
    await store_rows(tmp_path)
    with open_database(tmp_path) as storage:
        execute_statement(tmp_path, statement)
        with pytest.raises(DatabaseDamagedError):
            storage.read_row(Key(Table.ACCEPTOR, 1, b"\2"))
        with pytest.raises(DatabaseDamagedError):
            storage.read_rows(Table.ACCEPTOR, 1)
    with pytest.raises(DatabaseDamagedError):
        Storage(tmp_path / DATABASE_NAME, OWNER, 0)


@run_async
async def test_log_of_a_deleted_database_is_not_applied(tmp_path):
    wal_path = tmp_path / f"{DATABASE_NAME}-wal"
    with open_database(tmp_path) as storage:
        await write_batch(storage, WriteBatch(ROWS, {}))
        wal = wal_path.read_bytes()
    (tmp_path / DATABASE_NAME).unlink()
    wal_path.write_bytes(wal)
    with open_database(tmp_path) as storage:
        assert not storage.read_rows(Table.ACCEPTOR, 0)


def test_newer_format_version_is_refused_by_name(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(database, "OLDEST_VERSION", 99)
        image = database.build_database_image(OWNER, WriteBatch({}, {}))
    (tmp_path / DATABASE_NAME).write_bytes(image)
    with pytest.raises(OperatorError, match="format version 99"):
        open_storage(tmp_path, OWNER)


@run_async
async def test_database_of_another_peer_is_refused(tmp_path):
    await store_rows(tmp_path)
    with pytest.raises(OperatorError, match=r"belongs to peer 3 .* expected peer 4"):
        open_storage(tmp_path, OWNER._replace(peer=4))


@run_async
async def test_format_version_rises_with_the_first_commit(tmp_path):
    stored_path = Path(__file__).parents[1] / "formats/version_1/peer"
    owner = Owner(hashlib.sha256((stored_path / "genesis.msgpack").read_bytes()).digest(), 0)
    state_path = shutil.copytree(stored_path / "state", tmp_path / "state")

    def read_version():
        ((header,),) = execute_statement(state_path, "SELECT value FROM entries WHERE kind = -1")
        return msgspec.msgpack.decode(header)["format_version"]

    with contextlib.closing(open_storage(state_path, owner)) as storage:
        assert read_version() == 1
        await write_batch(storage, WriteBatch(ROWS, {}))
        assert read_version() == 7
