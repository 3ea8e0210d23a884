"""What a peer finds out about its disk at start."""

import asyncio
import contextlib
import errno
import os
import shutil
import time

import pytest

from tallynet.protocol.environment.disk_record import DiskOrigin
from tallynet.protocol.genesis import Member
from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.runtime import witness
from tallynet.runtime.commit_counter import CommitRecord, write_commit_record
from tallynet.runtime.state_directory import open_storage
from tests.runtime.databases import OWNER, ROWS, open_database, write_batch
from tests.runtime.support import run_async
from tests.runtime.test_mixed_files import STORED_OWNER, STORED_PEER_PATH

SERVER = Member(OWNER.peer, bytes(32), "127.0.0.1", 1)
PRIVATE_KEY = bytes(range(32))


@pytest.fixture
def peer_path(tmp_path, monkeypatch):
    for name in ("BOOT_DIRECTORY", "HOST_DIRECTORY"):
        (tmp_path / name).mkdir()
        monkeypatch.setattr(witness, name, tmp_path / name)
    (tmp_path / "peer").mkdir()
    return tmp_path / "peer"


async def run_process(peer_path, commit_count=1):
    """Return the origin that the process finds."""
    with open_database(peer_path / "state") as storage:
        storage.attach_witness(SERVER, PRIVATE_KEY)
        for _ in range(commit_count):
            await write_batch(storage, WriteBatch(ROWS, {}))
    return storage.origin


@run_async
async def test_disk_is_current_only_within_one_boot(peer_path, monkeypatch):
    await run_process(peer_path)
    assert await run_process(peer_path) is DiskOrigin.CURRENT
    read_time = time.time
    monkeypatch.setattr(time, "time", lambda: read_time() + 60)  # a snapshot was resumed
    assert await run_process(peer_path, commit_count=0) is DiskOrigin.UNVERIFIED
    assert await run_process(peer_path) is DiskOrigin.UNVERIFIED
    shutil.rmtree(witness.BOOT_DIRECTORY)
    assert await run_process(peer_path) is DiskOrigin.UNVERIFIED


@run_async
async def test_renamed_directory_is_no_copy_and_a_copy_stays_one_until_a_commit(peer_path):
    await run_process(peer_path)
    renamed_path = peer_path.rename(peer_path.with_name("renamed"))
    assert await run_process(renamed_path) is DiskOrigin.UNVERIFIED
    copy_path = shutil.copytree(renamed_path, peer_path.with_name("copy"))
    assert await run_process(copy_path, commit_count=0) is DiskOrigin.COPIED
    assert await run_process(copy_path) is DiskOrigin.COPIED
    assert await run_process(copy_path) is DiskOrigin.CURRENT


@run_async
async def test_state_without_its_witness_file_is_a_restore(peer_path):
    await run_process(peer_path, commit_count=3)
    new_path = peer_path.with_name("replacement")
    shutil.copytree(peer_path / "state", new_path / "state")
    assert await run_process(new_path) is DiskOrigin.RESTORED


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("last_user_id", [0, 65534])
@run_async
async def test_records_survive_starts_as_root_and_as_the_owner(
    peer_path, monkeypatch, last_user_id
):
    await run_process(peer_path)
    os.chown(peer_path, 65534, -1)
    monkeypatch.setattr(os, "geteuid", lambda: 65534)
    await run_process(peer_path)
    backup_path = shutil.copytree(peer_path, peer_path.with_name("backup"))
    monkeypatch.setattr(os, "geteuid", lambda: last_user_id)
    assert await run_process(peer_path, commit_count=2) is DiskOrigin.CURRENT
    shutil.copytree(backup_path, peer_path, dirs_exist_ok=True)
    monkeypatch.setattr(os, "geteuid", lambda: 65534)
    assert await run_process(peer_path) is DiskOrigin.RESTORED


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("user_ids", [(1000, 1000, 0), (0, 0, 1000), (0, 1000, 0), (1, 1, 2)])
@run_async
async def test_restore_is_detected_under_another_owner(peer_path, user_ids):
    os.chown(peer_path, user_ids[0], -1)
    await run_process(peer_path)
    backup_path = shutil.copytree(peer_path, peer_path.with_name("backup"))
    os.chown(peer_path, user_ids[1], -1)
    await run_process(peer_path, commit_count=3)
    shutil.rmtree(peer_path)
    os.chown(shutil.copytree(backup_path, peer_path), user_ids[2], -1)
    assert await run_process(peer_path) is DiskOrigin.RESTORED
    assert await run_process(peer_path) is DiskOrigin.CURRENT


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@run_async
async def test_record_that_another_user_has_forged_is_ignored(peer_path):
    await run_process(peer_path)
    (path,) = witness.HOST_DIRECTORY.iterdir()
    os.mkfifo(f"{path}1")
    descriptor = os.open(shutil.copy(path, f"{str(path)[:-1]}1000"), os.O_RDWR)
    os.fchown(descriptor, 1000, -1)
    write_commit_record(descriptor, CommitRecord(commit_count=99))
    os.close(descriptor)
    assert await run_process(peer_path) is DiskOrigin.CURRENT


@run_async
async def test_chmod_makes_no_copy(peer_path):
    await run_process(peer_path, commit_count=3)
    await asyncio.sleep(0.05)  # beyond the resolution of a ctime
    (peer_path / "state" / witness.STAMP_NAME).chmod(0o600)
    assert await run_process(peer_path) is DiskOrigin.CURRENT


@run_async
async def test_start_on_an_empty_disk_does_not_hide_a_later_restore(peer_path):
    for has_backup in (True, False, True):
        if has_backup:
            shutil.copytree(STORED_PEER_PATH / "state", peer_path / "state")
        with contextlib.closing(open_storage(peer_path / "state", STORED_OWNER)) as storage:
            storage.attach_witness(SERVER, PRIVATE_KEY)
            await write_batch(storage, WriteBatch({Key(Table.VOTE, 1): b"vote"}, {}))
        shutil.rmtree(peer_path / "state")
    assert storage.origin is DiskOrigin.RESTORED


@pytest.mark.parametrize("restored_name", ["state", "."])
@run_async
async def test_backup_of_an_earlier_release_is_a_restore(peer_path, restored_name):
    shutil.copytree(STORED_PEER_PATH / "state", peer_path / "state")
    for expected_origin in (DiskOrigin.UNVERIFIED, DiskOrigin.RESTORED):
        with contextlib.closing(open_storage(peer_path / "state", STORED_OWNER)) as storage:
            storage.attach_witness(SERVER, PRIVATE_KEY)
            await write_batch(storage, WriteBatch(ROWS, {}))
        assert storage.origin is expected_origin
        shutil.rmtree(peer_path / restored_name)
        shutil.copytree(STORED_PEER_PATH / "state", peer_path / "state")


@pytest.mark.xfail(strict=True, reason="disk-52: the files equal those of a move before an upgrade")
@run_async
async def test_backup_of_an_earlier_release_is_a_restore_on_another_host(peer_path):
    for path in (peer_path, peer_path.with_name("replacement")):
        shutil.copytree(STORED_PEER_PATH / "state", path / "state")
        with contextlib.closing(open_storage(path / "state", STORED_OWNER)) as storage:
            storage.attach_witness(SERVER, PRIVATE_KEY)
            await write_batch(storage, WriteBatch(ROWS, {}))
    assert storage.origin is DiskOrigin.RESTORED


def allow_writes_only_in_state(monkeypatch, error_number=errno.EROFS):
    open_file = os.open

    def open_only_in_state(path, flags, *arguments):
        if flags & os.O_ACCMODE != os.O_RDONLY and "state" not in os.fspath(path).split(os.sep):
            raise OSError(error_number, os.strerror(error_number))
        return open_file(path, flags, *arguments)

    monkeypatch.setattr(os, "open", open_only_in_state)


@run_async
async def test_peer_starts_if_it_may_write_only_to_its_state(peer_path, monkeypatch):
    allow_writes_only_in_state(monkeypatch)
    assert [await run_process(peer_path) for _ in range(2)] == [DiskOrigin.UNVERIFIED] * 2
    assert os.listdir(peer_path) == ["state"]


@pytest.mark.parametrize("error_number", [errno.EROFS, errno.EACCES], ids=errno.errorcode.get)
@pytest.mark.parametrize("read_only_names", [["peer"], ["replacement"], ["peer", "replacement"]])
@run_async
async def test_restore_is_detected_without_a_writable_witness_file(
    peer_path, monkeypatch, read_only_names, error_number
):
    for path in (peer_path, peer_path.with_name("replacement")):
        if path != peer_path:
            shutil.copytree(peer_path / "state", path / "state")
        with monkeypatch.context() as context:
            if path.name in read_only_names:
                allow_writes_only_in_state(context, error_number)
            origin = await run_process(path, commit_count=3)
    assert origin is DiskOrigin.RESTORED


@run_async
async def test_restore_that_skips_the_stamp_is_detected_without_any_record(peer_path, monkeypatch):
    allow_writes_only_in_state(monkeypatch)
    await run_process(peer_path)
    backup_path = shutil.copytree(peer_path / "state", peer_path.with_name("backup") / "state")
    await run_process(peer_path)
    for path in backup_path.glob("peer.sqlite*"):  # as rsync does
        path.replace(peer_path / "state" / path.name)
    assert await run_process(peer_path) is DiskOrigin.RESTORED
    assert await run_process(peer_path) is DiskOrigin.UNVERIFIED


@run_async
async def test_witness_file_that_has_become_read_only_proves_no_move(peer_path, monkeypatch):
    await run_process(peer_path, commit_count=3)
    backup_path = shutil.copytree(peer_path / "state", peer_path.with_name("backup"))
    allow_writes_only_in_state(monkeypatch)
    assert await run_process(peer_path, commit_count=3) is DiskOrigin.COPIED
    assert await run_process(peer_path) is DiskOrigin.UNVERIFIED
    (peer_path / "state").rename(peer_path.with_name("discarded"))
    backup_path.rename(peer_path / "state")
    assert await run_process(peer_path) is DiskOrigin.RESTORED


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@run_async
async def test_change_of_the_owner_makes_no_copy(peer_path):
    await run_process(peer_path, commit_count=3)
    await asyncio.sleep(0.05)  # beyond the resolution of a ctime
    for path in (peer_path, *peer_path.rglob("*")):
        os.chown(path, 1000, -1)
    assert await run_process(peer_path) is DiskOrigin.UNVERIFIED
