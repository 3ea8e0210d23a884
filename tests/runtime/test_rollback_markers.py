"""What a peer finds out about its disk at start."""

import asyncio
import contextlib
import errno
import os
import shutil
import stat
import subprocess
import time

import pytest

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.environment.disk_record import DiskOrigin
from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.protocol.records.decision import Bootstrap, Decision
from tallynet.runtime import commit_marker, host_record
from tallynet.runtime.commit_counter import CommitRecord, write_commit_record
from tallynet.runtime.database import DatabaseDamagedError
from tallynet.runtime.file_identity import FileIdentity, read_file_identity
from tallynet.runtime.state_directory import open_storage
from tests.formats.stamps import restamp_peers
from tests.runtime.databases import ROWS, open_database, write_batch
from tests.runtime.stored_peer import STORED_OWNER, STORED_PEER_PATH
from tests.runtime.support import run_async

PRIVATE_KEY = bytes(range(32))


@pytest.fixture
def peer_path(tmp_path, monkeypatch):
    (tmp_path / "host").mkdir()
    monkeypatch.setattr(host_record, "HOST_DIRECTORY", tmp_path / "host")
    (tmp_path / "peer").mkdir()
    return tmp_path / "peer"


async def run_process(peer_path, commit_count=1):
    """Return the origin that the process finds."""
    with open_database(peer_path / "state") as storage:
        storage.attach_rollback_markers(PRIVATE_KEY)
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
    assert await run_process(peer_path) is DiskOrigin.CURRENT
    monkeypatch.setattr(host_record, "read_boot_digest", lambda: bytes([1]) * 32)
    assert await run_process(peer_path) is DiskOrigin.UNVERIFIED
    shutil.rmtree(host_record.HOST_DIRECTORY)
    assert await run_process(peer_path) is DiskOrigin.UNVERIFIED


@run_async
async def test_renamed_directory_is_no_copy_and_a_copy_stays_one_until_a_commit(peer_path):
    await run_process(peer_path)
    renamed_path = peer_path.rename(peer_path.with_name("renamed"))
    assert await run_process(renamed_path) is DiskOrigin.UNVERIFIED
    copy_path = shutil.copytree(renamed_path, peer_path.with_name("copy"))
    assert await run_process(copy_path, commit_count=0) is DiskOrigin.RESTORED
    assert await run_process(copy_path) is DiskOrigin.RESTORED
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
    (path,) = host_record.HOST_DIRECTORY.iterdir()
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
    (peer_path / "state" / commit_marker.STAMP_NAME).chmod(0o600)
    assert await run_process(peer_path) is DiskOrigin.CURRENT


@run_async
async def test_start_on_an_empty_disk_does_not_hide_a_later_restore(peer_path):
    for has_backup in (True, False, True):
        if has_backup:
            shutil.copytree(STORED_PEER_PATH / "state", peer_path / "state")
            restamp_peers(peer_path)
        with contextlib.closing(open_storage(peer_path / "state", STORED_OWNER)) as storage:
            storage.attach_rollback_markers(PRIVATE_KEY)
            await write_batch(storage, WriteBatch({Key(Table.VOTE, 1): b"vote"}, {}))
        shutil.rmtree(peer_path / "state")
    assert storage.origin is DiskOrigin.RESTORED


@pytest.mark.parametrize("restored_name", ["state", "."])
@run_async
async def test_backup_of_an_earlier_release_is_a_restore(peer_path, restored_name):
    shutil.copytree(STORED_PEER_PATH / "state", peer_path / "state")
    for expected_origin in (DiskOrigin.UNVERIFIED, DiskOrigin.RESTORED):
        restamp_peers(peer_path)  # only the counts can reveal the second one
        with contextlib.closing(open_storage(peer_path / "state", STORED_OWNER)) as storage:
            storage.attach_rollback_markers(PRIVATE_KEY)
            await write_batch(storage, WriteBatch(ROWS, {}))
        assert storage.origin is expected_origin
        shutil.rmtree(peer_path / restored_name)
        shutil.copytree(STORED_PEER_PATH / "state", peer_path / "state")


@run_async
async def test_backup_of_an_earlier_release_is_a_restore_on_another_host(peer_path):
    for path in (peer_path, peer_path.with_name("replacement")):
        shutil.copytree(STORED_PEER_PATH / "state", path / "state")
        with contextlib.closing(open_storage(path / "state", STORED_OWNER)) as storage:
            storage.attach_rollback_markers(PRIVATE_KEY)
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
    assert await run_process(peer_path, commit_count=3) is DiskOrigin.UNVERIFIED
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


def forget_host():
    """As on a new host, or in a new container."""
    for path in host_record.HOST_DIRECTORY.iterdir():
        path.unlink()


def run_shell(command, directory):
    subprocess.run(command, shell=True, cwd=directory, check=True)


@pytest.mark.parametrize(
    "command",
    [
        "rm -r peer && cp -a backup peer",  # ext4 reuses the inode numbers
        "rm -r peer && mv backup peer",
        "cp -a backup/. peer",
        "cp backup/commits peer && cp backup/state/peer.sqlite* peer/state",
        "cp -a backup/. peer && rm peer/state/commit-4",
        "tar -C backup -c . | tar -C peer -x",
        "tar -C backup -c . | tar -C peer -x --overwrite",
        "rsync -ac backup/ peer",
        "rsync -ac --inplace --delete backup/ peer",
    ],
)
@run_async
async def test_restore_is_detected_without_a_host_record(peer_path, command):
    """disk-300, disk-301."""
    if not shutil.which(command.split()[0]):
        pytest.skip("the program is not installed")
    await run_process(peer_path, commit_count=2)
    await asyncio.sleep(0.05)  # beyond the resolution of a birth time
    run_shell("cp -a peer backup", peer_path.parent)
    await run_process(peer_path, commit_count=2)
    run_shell(command, peer_path.parent)
    forget_host()
    assert await run_process(peer_path, commit_count=0) is DiskOrigin.RESTORED
    assert await run_process(peer_path) is DiskOrigin.RESTORED
    assert await run_process(peer_path) is DiskOrigin.CURRENT
    assert len(list(peer_path.glob("state/commit-*"))) == 1


@run_async
async def test_state_that_was_moved_away_and_back_is_a_restore(peer_path):
    await run_process(peer_path)
    old_path = (peer_path / "state").rename(peer_path / "old")
    await run_process(peer_path)
    shutil.rmtree(peer_path / "state")
    old_path.rename(peer_path / "state")
    forget_host()
    assert await run_process(peer_path) is DiskOrigin.RESTORED


@pytest.mark.parametrize(
    "command", ["chown -R $(id -u) peer", "chmod -R u+w peer", "touch peer/*/*"]
)
@run_async
async def test_change_of_metadata_makes_no_copy_without_a_host_record(peer_path, command):
    """disk-302."""
    await run_process(peer_path, commit_count=3)
    await asyncio.sleep(0.05)  # beyond the resolution of a ctime
    run_shell(command, peer_path.parent)
    forget_host()
    assert await run_process(peer_path) is DiskOrigin.UNVERIFIED


@run_async
async def test_marker_whose_renames_a_power_loss_has_undone_makes_no_copy(peer_path):
    await run_process(peer_path, commit_count=5)
    (peer_path / "state/commit-5").rename(peer_path / "state/commit-2")
    forget_host()
    assert await run_process(peer_path) is DiskOrigin.UNVERIFIED


@run_async
async def test_marker_that_is_deleted_under_a_running_peer_fails_the_commit(peer_path):
    with open_database(peer_path / "state") as storage:
        storage.attach_rollback_markers(PRIVATE_KEY)
        (peer_path / "state/commit-0").unlink()
        with pytest.raises(DatabaseDamagedError, match="deleted or replaced"):
            await write_batch(storage, WriteBatch(ROWS, {}))


@pytest.mark.parametrize(
    ("stored", "actual", "is_stamp_changed", "expected_origin"),
    [
        ((7, 0, 0), (7, 0, 0), False, DiskOrigin.CURRENT),
        ((7, 0, 0), (7, 0, 0), True, DiskOrigin.RESTORED),
        ((7, 0, 0), (7, 9, 256), False, DiskOrigin.CURRENT),
        ((7, 9, 256), (7, 9, 257), False, DiskOrigin.RESTORED),
    ],
    ids=["no birth time", "no birth time and a copy", "newer kernel", "Btrfs snapshot"],
)
@run_async
async def test_identity_on_other_file_systems(
    peer_path, monkeypatch, stored, actual, is_stamp_changed, expected_origin
):
    monkeypatch.setattr(commit_marker, "read_file_identity", lambda _: FileIdentity(*stored))
    await run_process(peer_path)
    if is_stamp_changed:
        await asyncio.sleep(0.05)  # beyond the resolution of a ctime
        (peer_path / "state" / commit_marker.STAMP_NAME).touch()
    monkeypatch.setattr(commit_marker, "read_file_identity", lambda _: FileIdentity(*actual))
    assert await run_process(peer_path) is expected_origin


@run_async
async def test_deleted_host_record_is_created_again_and_reveals_a_volume_rollback(peer_path):
    """disk-301. A rollback keeps the marker's identity, and restores its name."""
    await run_process(peer_path)
    run_shell("cp -a peer backup", peer_path.parent)
    with open_database(peer_path / "state") as storage:
        storage.attach_rollback_markers(PRIVATE_KEY)
        forget_host()
        await write_batch(storage, WriteBatch(ROWS, {}))
    (record_path,) = host_record.HOST_DIRECTORY.iterdir()
    assert record_path.stat().st_mode & stat.S_ISVTX
    run_shell("mv peer/state/commit-2 peer/state/commit-1 && cp -a backup/. peer", peer_path.parent)
    assert await run_process(peer_path, commit_count=0) is DiskOrigin.RESTORED
    forget_host()
    assert await run_process(peer_path) is DiskOrigin.UNVERIFIED


@pytest.mark.parametrize(
    ("age_ms", "expected_origin"),
    [(-50, DiskOrigin.UNVERIFIED), (50, DiskOrigin.RESTORED)],
    ids=["decided after the file was created", "decided before"],
)
@run_async
async def test_database_without_a_stamp_is_a_copy_if_its_last_decision_is_older(
    peer_path, age_ms, expected_origin
):
    """disk-52."""
    with open_database(peer_path / "state") as storage:
        storage.format_version = 3
        birth_time_ms = read_file_identity(peer_path / "state/peer.sqlite").birth_time_ns // 10**6
        decision = Decision(
            1, b"", 0, 1, Bootstrap(), NO_PEERS, proposed_unix_ms=birth_time_ms - age_ms
        )
        await write_batch(storage, WriteBatch({Key(Table.DECISION, 1): decision.encoded}, {}))
    assert await run_process(peer_path, commit_count=0) is expected_origin
