"""Once `erased_height` covers a vote, no byte sequence of it is in any file of `state/`."""

import asyncio
import contextlib
import random
import subprocess
import sys

from tallynet.protocol.interface import Key, Table, WriteBatch
from tests.runtime.databases import open_database, write_batch
from tests.runtime.support import run_async

READER_SCRIPT = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1])
connection.execute("BEGIN")
print(connection.execute("SELECT count(*) FROM entries").fetchall(), flush=True)
sys.stdin.read()
"""


def build_marker(height):
    return b"<vote %05d>" % height


def build_height_batch(height, generator):
    rows = {Key(Table.DECISION, height): generator.randbytes(generator.randrange(50, 300))}
    for name in range(7):
        marker_count = generator.randrange(5, 60)
        rows[Key(Table.FRAGMENT, height, bytes([name]))] = build_marker(height) * marker_count
        rows[Key(Table.ADMISSION, height, bytes([name]))] = generator.randbytes(20)
    return WriteBatch(rows, {})


def build_erasure_batch(height):
    return WriteBatch({}, {}, deletions={Key(Table.FRAGMENT, height, bytes([n])) for n in range(7)})


def list_readable_heights(state_path, heights):
    """Another process reads, since closing a descriptor here would release SQLite's locks."""
    paths = [path for path in state_path.rglob("*") if path.is_file()]
    content = subprocess.run(["cat", *paths], capture_output=True, check=True).stdout
    return [height for height in heights if build_marker(height) in content]


@contextlib.contextmanager
def hold_read_transaction(state_path):
    """Block the checkpoints, as a slow backup does."""
    command = [sys.executable, "-c", READER_SCRIPT, state_path / "peer.sqlite"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline()
        yield


async def write_and_erase_heights(storage, height_count):
    generator = random.Random(0)
    for height in range(1, height_count + 1):
        await write_batch(storage, build_height_batch(height, generator))
        if height > 3:
            await write_batch(storage, build_erasure_batch(height - 3))
            yield height - 3


@run_async
async def test_no_file_has_a_moved_copy_of_an_erased_vote(tmp_path):
    """core-2."""
    with open_database(tmp_path) as storage:
        async for height in write_and_erase_heights(storage, 150):
            assert storage.erased_height == height
            assert list_readable_heights(tmp_path, range(1, height + 2)) == [height + 1]
    with open_database(tmp_path):
        assert not list(tmp_path.glob("damaged-*"))


@run_async
async def test_start_erases_the_copies_that_an_earlier_release_has_left(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("tallynet.runtime.page_eraser.PageEraser._erase_page", lambda *_: None)
        with open_database(tmp_path) as storage:
            heights = [height async for height in write_and_erase_heights(storage, 150)]
    assert list_readable_heights(tmp_path, heights)

    with open_database(tmp_path) as storage:
        assert storage.erased_height == heights[-1]
        assert not list_readable_heights(tmp_path, heights)


@run_async
async def test_votes_of_an_abandoned_chain_are_erased(tmp_path):
    with open_database(tmp_path) as storage:
        await write_batch(storage, build_height_batch(1, random.Random(0)))
        await write_batch(storage, WriteBatch({}, {}, {Table.FRAGMENT: 1}))
        assert (storage.erased_height, list_readable_heights(tmp_path, [1])) == (1, [])


@run_async
async def test_start_erases_the_blob_that_a_killed_process_was_writing(tmp_path):
    (tmp_path / "blobs").mkdir()
    (tmp_path / "blobs/partial").write_bytes(build_marker(1))
    with open_database(tmp_path):
        assert not list_readable_heights(tmp_path, [1])


async def retry_checkpoint(storage):
    storage.retry_checkpoint()
    done = asyncio.get_running_loop().create_future()
    storage._thread.submit_job(lambda: None, done.set_result)
    await done


@run_async
async def test_erasure_that_a_reader_has_blocked_ends_without_a_commit(tmp_path):
    """core-4."""
    with open_database(tmp_path) as storage:
        await write_batch(storage, build_height_batch(1, random.Random(0)))
        with hold_read_transaction(tmp_path):
            await write_batch(storage, build_erasure_batch(1))
            await retry_checkpoint(storage)
            assert (storage.erased_height, list_readable_heights(tmp_path, [1])) == (0, [1])
        await retry_checkpoint(storage)
        assert (storage.erased_height, list_readable_heights(tmp_path, [1])) == (1, [])


@run_async
async def test_database_opens_and_commits_while_a_backup_reads_it(tmp_path):
    """operator-17."""
    key = Key(Table.ACCEPTOR, 2)
    with contextlib.ExitStack() as resources:
        with open_database(tmp_path) as storage:
            await write_batch(storage, build_height_batch(1, random.Random(0)))
            resources.enter_context(hold_read_transaction(tmp_path))
            await write_batch(storage, build_erasure_batch(1))
        for value in (b"first", b"second"):
            with open_database(tmp_path) as storage:
                await write_batch(storage, WriteBatch({key: value}, {}))
                assert storage.erased_height == 0
    with open_database(tmp_path) as storage:
        assert (storage.read_row(key), storage.erased_height) == (b"second", 1)
    assert not list(tmp_path.glob("damaged-*"))
