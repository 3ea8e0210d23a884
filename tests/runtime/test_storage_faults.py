"""A damaged database keeps its intact rows, and no peer vouches for state that it has lost."""

import errno
import itertools
import os
import random
import shutil
from pathlib import Path

import pytest

from tallynet.errors import OperatorError
from tallynet.protocol.environment.disk import WIPED_HEIGHT_KEY
from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.runtime import state_directory, storage
from tallynet.runtime.database import DATABASE_NAME, DatabaseDamagedError, StorageUnavailableError
from tests.runtime.databases import open_database, write_batch
from tests.runtime.storage_faults import (
    COUNTER_NAME,
    NEVER_WIPED,
    ROWS,
    WAL_NAME,
    WIPED_WITHOUT_LIMIT,
    damage_row,
    read_state,
    store_rows,
)
from tests.runtime.support import run_async

FRAME_BYTES = 24 + 4_096


def flip_bit(content, offset, bit=0):
    return content[:offset] + bytes([content[offset] ^ 1 << bit]) + content[offset + 1 :]


def copy_with_file(state_path, name, content):
    copy_path = state_path.with_name("copy")
    shutil.rmtree(copy_path, ignore_errors=True)
    shutil.copytree(state_path, copy_path)
    (copy_path / name).write_bytes(content)
    return copy_path


@pytest.fixture
def state_path(tmp_path):
    return tmp_path / "state"


@run_async
async def test_commit_lost_from_the_wal_counts_as_a_lost_disk(state_path):
    await store_rows(state_path, is_killed=True)
    wal = (state_path / WAL_NAME).read_bytes()
    last_frame = len(wal) - FRAME_BYTES
    offsets = [0, 17, 30, *range(40, last_frame, 5 * FRAME_BYTES + 7), last_frame - 1]
    for variant in [b"", wal[: len(wal) // 2], *(flip_bit(wal, offset) for offset in offsets)]:
        copy_path = copy_with_file(state_path, WAL_NAME, variant)
        lost_keys, wiped_height = read_state(copy_path)
        assert Key(Table.ACCEPTOR, 5) in lost_keys
        assert wiped_height is WIPED_WITHOUT_LIMIT
        assert (copy_path / "damaged-1" / WAL_NAME).read_bytes() == variant
    assert lost_keys == {Key(Table.ACCEPTOR, 5)}  # the damage was in the last commit


@run_async
async def test_torn_end_of_the_wal_loses_nothing(state_path):
    await store_rows(state_path, is_killed=True)
    wal = (state_path / WAL_NAME).read_bytes()
    variants = [
        (WAL_NAME, wal[:-1]),
        (WAL_NAME, flip_bit(wal, len(wal) - 2_000)),
        (WAL_NAME, wal + wal[-FRAME_BYTES:-100]),
        (COUNTER_NAME, b""),
        (COUNTER_NAME, flip_bit((state_path / COUNTER_NAME).read_bytes(), 5)),
    ]
    for name, content in variants:
        assert read_state(copy_path := copy_with_file(state_path, name, content)) == (set(), 0)
        assert not (copy_path / "damaged-1").exists()


@pytest.mark.parametrize(
    ("key", "expected_height"),
    [
        (Key(Table.LABELS, 2), NEVER_WIPED),
        (Key(Table.FRAGMENT, 5), NEVER_WIPED),
        (Key(Table.DECISION, 1), 4),
        (Key(Table.DECISION, 4), 4),
        (Key(Table.ACCEPTOR, 5), 5),
        (WIPED_HEIGHT_KEY, WIPED_WITHOUT_LIMIT),
        (Key(-1, 0), WIPED_WITHOUT_LIMIT),
    ],
)
@run_async
async def test_damaged_row_costs_that_row_and_the_heights_that_need_it(
    state_path, key, expected_height
):
    await store_rows(state_path)
    damage_row(state_path, key)
    assert read_state(state_path) == read_state(state_path) == ({key} & set(ROWS), expected_height)
    assert [path.name for path in state_path.glob("damaged-*")] == ["damaged-1"]


@run_async
async def test_any_damage_to_the_file_is_repaired_or_harmless(state_path):
    await store_rows(state_path)
    image, generator = (state_path / DATABASE_NAME).read_bytes(), random.Random(0)
    pages = range(0, len(image), 4_096)
    offsets = [*range(120), *range(3_850, 4_120, 3), *generator.sample(range(len(image)), 150)]
    offsets += [start + offset for start in pages for offset in (0, 4, 9, 4_090)]
    variants = [flip_bit(image, offset, generator.randrange(8)) for offset in offsets]
    variants += [image[:size] for size in (0, 50, 4_096, len(image) - 4_096)]
    variants += [image[:start] + bytes(4_096) + image[start + 4_096 :] for start in pages]
    for variant in variants:
        copy_path = copy_with_file(state_path, DATABASE_NAME, variant)
        lost_keys, wiped_height = read_state(copy_path)
        if wiped_height is not WIPED_WITHOUT_LIMIT:
            assert wiped_height >= 5 * (Key(Table.ACCEPTOR, 5) in lost_keys)
            assert wiped_height >= 4 * any(key.table is Table.DECISION for key in lost_keys)
        with open_database(copy_path) as opened:
            await write_batch(opened, WriteBatch({Key(Table.VOTE, 1): b""}, {}))


@run_async
async def test_read_error_is_not_damage(state_path, monkeypatch):
    """SQLite reports the `EIO` of a read as corruption."""
    await store_rows(state_path)
    verify_row, failure_count = storage.verify_row, 1

    def verify_or_fail(row):
        nonlocal failure_count
        if (failure_count := failure_count - 1) >= 0:
            raise DatabaseDamagedError("database disk image is malformed")
        verify_row(row)

    def fail_read(*_):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    monkeypatch.setattr(storage, "verify_row", verify_or_fail)
    assert read_state(state_path) == (set(), NEVER_WIPED)
    failure_count = 100
    monkeypatch.setattr(state_directory, "os", type("", (), vars(os) | {"pread": fail_read}))
    with pytest.raises(StorageUnavailableError, match="Input/output error"):
        read_state(state_path)
    assert not (state_path / "damaged-1").exists()


@run_async
async def test_repair_survives_a_crash_at_each_rename(state_path, monkeypatch):
    await store_rows(state_path, is_killed=True)
    wal = (state_path / WAL_NAME).read_bytes()
    rename = Path.rename

    def rename_or_crash(source, destination):
        if next(remaining_counts) == 0:
            raise KeyboardInterrupt
        rename(source, destination)

    monkeypatch.setattr(Path, "rename", rename_or_crash)
    for rename_count in range(6):
        copy_path = copy_with_file(state_path, WAL_NAME, wal[: -FRAME_BYTES - 1])
        remaining_counts = itertools.count(rename_count, -1)
        with pytest.raises(KeyboardInterrupt):
            read_state(copy_path)
        assert read_state(copy_path) == ({Key(Table.ACCEPTOR, 5)}, WIPED_WITHOUT_LIMIT)


@run_async
async def test_quarantined_files_can_be_restored(state_path):
    await store_rows(state_path, is_killed=True)
    wal = (state_path / WAL_NAME).read_bytes()
    (state_path / WAL_NAME).write_bytes(flip_bit(wal, 100))
    assert read_state(state_path) == (set(ROWS), WIPED_WITHOUT_LIMIT)
    (state_path / "damaged-1" / WAL_NAME).write_bytes(wal)
    for path in (state_path / "damaged-1").iterdir():
        shutil.copy(path, state_path)
    assert read_state(state_path) == (set(), NEVER_WIPED)


@pytest.mark.parametrize(
    ("fault", "expected_state"),
    [
        ("deleted", (set(ROWS), WIPED_WITHOUT_LIMIT)),
        ("renamed", (set(ROWS), WIPED_WITHOUT_LIMIT)),
        ("replaced", (set(), WIPED_WITHOUT_LIMIT)),
        ("overwritten", (set(), WIPED_WITHOUT_LIMIT)),
        ("wal_deleted", (set(), NEVER_WIPED)),
    ],
)
@run_async
async def test_commit_fails_once_the_files_are_not_those_in_state(
    state_path, fault, expected_state
):
    await store_rows(state_path)
    backup_path = shutil.copytree(state_path, state_path.with_name("backup"))
    batch = WriteBatch({Key(Table.VOTE, 1): b"vote"}, {})
    with open_database(state_path) as opened:
        await write_batch(opened, batch)
        if fault in ("deleted", "replaced"):
            shutil.rmtree(state_path)
        if fault in ("replaced", "overwritten"):
            shutil.copytree(backup_path, state_path, dirs_exist_ok=True)
        if fault == "renamed":
            state_path.rename(state_path.with_name("old"))
        if fault == "wal_deleted":
            (state_path / WAL_NAME).unlink()
        with pytest.raises(DatabaseDamagedError, match=r"deleted or replaced|overwritten"):
            await write_batch(opened, batch)
    assert read_state(state_path, opened.commit_count) == expected_state


@run_async
async def test_linked_state_is_opened_by_one_peer_only(state_path):
    (link_path := state_path.with_name("link")).symlink_to(state_path)
    with open_database(state_path), pytest.raises(OperatorError, match="another process"):
        read_state(link_path)
