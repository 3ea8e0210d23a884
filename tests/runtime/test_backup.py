"""`tallynet peer backup`, and copies of a running peer that other tools have torn (disk-190)."""

import asyncio
import contextlib
import errno
import itertools
import os
import shutil
import stat
import subprocess
import sys

import pytest

from tallynet.phone.directory import PhoneDirectory
from tallynet.protocol.environment.disk import WIPED_HEIGHT_KEY
from tallynet.protocol.environment.disk_record import DiskOrigin
from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.protocol.versions import VERSION_8
from tallynet.runtime import backup, host_record
from tallynet.runtime.commit_counter import RECORD_BYTES, CommitRecord, write_commit_record
from tallynet.runtime.database import Owner
from tallynet.runtime.directory import load_peer_directory
from tallynet.runtime.files import create_staging_directory
from tallynet.runtime.state_directory import open_storage
from tests.cluster.support import run_command
from tests.gateway.processes import create_network
from tests.runtime.databases import write_batch
from tests.runtime.support import run_async

BACKUP_COMMAND = (sys.executable, "-m", "tallynet", "peer", "backup")
KEYS = [Key(Table.ACCEPTOR, number) for number in range(8)]
VALUE_WORD_COUNT = 25_000  # the WAL is folded into the main file after every third commit


@pytest.fixture
def peer_path(create_stopped_cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(host_record, "HOST_DIRECTORY", tmp_path / "absent")
    cluster = create_stopped_cluster(1)
    return cluster.get_peer_directory(cluster.peers[0])


def write_phone_state(path):
    directory = PhoneDirectory(path)
    directory.write_state(directory.load_phone(None)[1])


@contextlib.contextmanager
def open_peer(path):
    directory = load_peer_directory(path)
    owner = Owner(directory.genesis_digest, directory.config.member.index)
    with contextlib.closing(open_storage(directory.state_path, owner)) as storage:
        storage.attach_rollback_markers(directory.private_key)
        yield storage


def encode_version(version):
    return version.to_bytes(8) * VALUE_WORD_COUNT


async def write_version(storage, version):
    await write_batch(storage, WriteBatch(dict.fromkeys(KEYS, encode_version(version)), {}))


async def store_versions(peer_path, count):
    with open_peer(peer_path) as storage:
        for version in range(1, count + 1):
            await write_version(storage, version)


@run_async
async def test_backup_during_commits_and_checkpoints_is_one_whole_recent_commit(
    peer_path, tmp_path
):
    output_path = tmp_path / "backup"
    with open_peer(peer_path) as storage:
        await write_version(storage, 1)
        process = await asyncio.create_subprocess_exec(*BACKUP_COMMAND, peer_path, output_path)
        first_version = 1
        for version in itertools.count(2):
            if process.returncode is not None:
                break
            await write_version(storage, version)
            # In the other order, both checks would miss a backup that is renamed between them.
            if not list(tmp_path.glob(".backup.*")) and not output_path.exists():
                first_version = version
    assert process.returncode == 0
    assert stat.S_IMODE(output_path.stat().st_mode) == 0o700
    with open_peer(output_path) as backup:
        assert backup.origin is DiskOrigin.RESTORED
        assert backup.commit_count >= first_version
        assert set(map(backup.read_row, KEYS)) == {encode_version(backup.commit_count)}
    assert not list(output_path.glob("state/damaged-*"))


@run_async
async def test_backup_has_a_commit_that_is_only_in_the_wal(peer_path, tmp_path):
    with open_peer(peer_path) as storage:
        await write_version(storage, 1)
        assert (peer_path / "state/peer.sqlite").stat().st_size < len(encode_version(1))
        process = await asyncio.create_subprocess_exec(
            *BACKUP_COMMAND, peer_path, tmp_path / "backup"
        )
        assert await process.wait() == 0
    with open_peer(tmp_path / "backup") as backup:
        assert set(map(backup.read_row, KEYS)) == {encode_version(1)}


def test_backup_of_a_peer_that_has_never_run_counts_as_wiped(peer_path, tmp_path):
    async def read_origin(path):
        with open_peer(path) as storage:
            return storage.origin

    run_command("peer", "backup", peer_path, tmp_path / "backup")
    assert asyncio.run(read_origin(tmp_path / "backup")) is DiskOrigin.RESTORED
    assert asyncio.run(read_origin(peer_path)) is DiskOrigin.UNVERIFIED


@pytest.mark.parametrize("fault", ["flipped bit", "lost commit", "no database", "used output"])
def test_failed_backup_leaves_no_output(peer_path, tmp_path, fault):
    asyncio.run(store_versions(peer_path, 1))
    path, message = peer_path / "state/peer.sqlite", "is damaged"
    (output_path := tmp_path / "backup").mkdir()
    if fault == "flipped bit":
        path.write_bytes(path.read_bytes().replace((1).to_bytes(8) * 9, bytes(72), 1))
    elif fault == "lost commit":
        with open(f"{path}-commits", "r+b") as file:
            write_commit_record(file.fileno(), CommitRecord(2))
    elif fault == "no database":
        shutil.rmtree(path.parent)
        message = "no state to back up"
    else:
        (output_path / "earlier").touch()
        message = "not an empty directory"
    names = sorted(output_path.iterdir())
    assert message in run_command("peer", "backup", peer_path, output_path, exit_code=1)
    assert sorted(output_path.iterdir()) == names


@pytest.mark.parametrize("is_in_place", [False, True])
@pytest.mark.parametrize("old_name", ["peer.sqlite", "peer.sqlite-wal", "peer.sqlite-commits"])
@run_async
async def test_torn_copy_counts_as_wiped(peer_path, tmp_path, old_name, is_in_place):
    """One file is from before a checkpoint, and the others are from after it."""
    with open_peer(peer_path) as storage:
        await write_version(storage, 1)
        old_content = (peer_path / "state" / old_name).read_bytes()
        for version in range(2, 6):
            await write_version(storage, version)
        torn_path = shutil.copytree(peer_path, tmp_path / "torn")
        (torn_path / "state" / old_name).write_bytes(old_content)
        await write_version(storage, 6)
    if is_in_place:
        torn_path = shutil.copytree(torn_path, peer_path, dirs_exist_ok=True)
    with open_peer(torn_path) as storage:
        assert storage.origin is DiskOrigin.RESTORED or storage.read_row(WIPED_HEIGHT_KEY) is None


@run_async
async def test_backup_has_every_table(peer_path, tmp_path):
    rows = {Key(table, 1, b"name"): table.name.encode() for table in Table}
    with open_peer(peer_path) as storage:
        await write_batch(storage, WriteBatch(rows, {}))
    await asyncio.to_thread(run_command, "peer", "backup", peer_path, tmp_path / "backup")
    with open_peer(tmp_path / "backup") as storage:
        assert {key: storage.read_row(key) for key in rows} == rows


@run_async
async def test_backup_has_a_blob_that_is_deleted_after_the_copy_of_the_database(
    peer_path, tmp_path, monkeypatch
):
    key, copy_database = Key(Table.BLOB, 1, b"name"), backup._copy_database
    with open_peer(peer_path) as storage:
        await write_batch(storage, WriteBatch({key: b"value"}, {}))

    def copy_and_delete_blobs(*paths):
        copy_database(*paths)
        shutil.rmtree(peer_path / "state/blobs")

    monkeypatch.setattr(backup, "_copy_database", copy_and_delete_blobs)
    await asyncio.to_thread(run_command, "peer", "backup", peer_path, tmp_path / "backup")
    with open_peer(tmp_path / "backup") as storage:
        assert storage.read_row(key) == b"value"


@pytest.mark.parametrize("name", ["blobs", "blobs/1"])
def test_backup_fails_if_it_cannot_list_a_directory(peer_path, tmp_path, monkeypatch, name):
    """outside-7."""
    (peer_path / "state/blobs/1").mkdir(parents=True)
    scan_directory = os.scandir

    def fail_listing(path):
        if str(path) == str(peer_path / "state" / name):
            raise OSError(errno.EIO, os.strerror(errno.EIO), str(path))
        return scan_directory(path)

    monkeypatch.setattr(os, "scandir", fail_listing)
    output = run_command("peer", "backup", peer_path, tmp_path / "backup", exit_code=1)
    assert f"state/{name}: Input/output error" in output
    assert not (tmp_path / "backup").exists()


@pytest.mark.parametrize("has_wal", [False, True])
@run_async
async def test_backup_of_a_stopped_peer_creates_no_file_in_its_directory(
    peer_path, tmp_path, has_wal
):
    """outside-12. A read-only mount refuses SQLite's `-wal` and `-shm` files."""
    with open_peer(peer_path) as storage:
        await write_version(storage, 1)
        if has_wal:
            ignore = shutil.ignore_patterns("*-shm")
            peer_path = shutil.copytree(peer_path, tmp_path / "snapshot", ignore=ignore)
    paths = set(peer_path.rglob("*"))
    await asyncio.to_thread(run_command, "peer", "backup", peer_path, tmp_path / "backup")
    assert set(peer_path.rglob("*")) == paths
    with open_peer(tmp_path / "backup") as storage:
        assert set(map(storage.read_row, KEYS)) == {encode_version(1)}


def test_backup_is_whole_if_the_stopped_peer_starts_during_the_copy(
    peer_path, tmp_path, monkeypatch
):
    asyncio.run(store_versions(peer_path, 1))
    copy_file = shutil.copyfile

    def copy_torn_database(source, destination, **options):
        if not str(source).endswith(".sqlite"):
            return copy_file(source, destination, **options)
        asyncio.run(store_versions(peer_path, 2))
        return destination.write_bytes(b"torn")

    async def read_rows():
        with open_peer(tmp_path / "backup") as storage:
            return set(map(storage.read_row, KEYS))

    monkeypatch.setattr(shutil, "copyfile", copy_torn_database)
    run_command("peer", "backup", peer_path, tmp_path / "backup")
    assert asyncio.run(read_rows()) == {encode_version(2)}


def test_backup_removes_what_a_killed_one_has_left_under_another_name(peer_path, tmp_path):
    """leads-9."""
    (parent := tmp_path / "backups").mkdir()
    for name in (".monday.k2x_9abc.partial", ".notes.partial"):
        (parent / name).mkdir()
        (parent / name / "peer.key").touch()
    with create_staging_directory(parent, parent / "running") as running_path:
        (parent / ".sunday.k2x_9abc.partial").mkdir()
        (parent / ".sunday.k2x_9abc.partial/peer.key").touch()
        (running_path / "peer.key").touch()
        run_command("peer", "backup", peer_path, parent / "tuesday")
        assert set(os.listdir(parent)) == {".notes.partial", running_path.name, "tuesday"}


@pytest.mark.parametrize("has_config", [False, True])
def test_backup_of_a_phone_has_all_of_its_files(tmp_path, has_config):
    """clients-11. A phone that has enrolled with a ticket may have no `peer.json`."""
    rows = (f"127.0.0.1,{7000 + i},{8000 + i},{'yes' * (i == 2)}" for i in range(3))
    (roster_path := tmp_path / "roster.csv").write_text(
        "\n".join(["host,port,api_port,intermittent", *rows])
    )
    sizes = ("--probes", 4, "--classes", 10)
    run_command("cluster", "init", tmp_path / "network", "--roster", roster_path, *sizes)
    path = tmp_path / "network/peers/0002"
    write_phone_state(path)
    if not has_config:
        (path / "peer.json").unlink()
    (path / "state/labels").mkdir()
    for name in ("state/labels/1.npz", "state/task-00", "newest_server_list.bin"):
        (path / name).write_text(name)

    run_command("peer", "backup", path, tmp_path / "backup")

    def read_files(root):
        return {p.relative_to(root): p.read_bytes() for p in root.rglob("*") if p.is_file()}

    assert read_files(tmp_path / "backup") == read_files(path)


@pytest.mark.parametrize(
    ("index", "name"), [(0, "gateway.key"), (1, "ticket.bin"), (1, "state/phone.bin")]
)
def test_backup_fails_if_a_file_that_no_start_repairs_is_damaged(tmp_path, index, name):
    """admin-2."""
    with create_network(tmp_path / "network", 1, 1) as network:
        write_phone_state(network.get_path(1))
        peer_path = network.get_path(index)
    (path := peer_path / name).write_bytes(path.read_bytes()[:40])

    output = run_command("peer", "backup", peer_path, tmp_path / "backup", exit_code=1)

    assert name in output
    assert not (tmp_path / "backup").exists()


@run_async
async def test_backup_fails_if_a_blob_is_damaged(peer_path, tmp_path):
    with open_peer(peer_path) as storage:
        await write_batch(storage, WriteBatch({Key(Table.BLOB, 1, b"a"): b"value"}, {}))
    (path := peer_path / "state/blobs/1/61").write_bytes(path.read_bytes()[:-1])
    arguments = ("peer", "backup", peer_path, tmp_path / "backup")
    assert f"{path} is damaged" in await asyncio.to_thread(run_command, *arguments, exit_code=1)
    assert not (tmp_path / "backup").exists()


PAUSED_BACKUP_SCRIPT = """
import os, sys
from pathlib import Path
from tallynet.runtime import backup

scan_directory, connect_database, counts = os.scandir, backup.connect_database, {}

def pause(name, call_number):
    counts[name] = counts.get(name, 0) + 1
    if counts[name] == call_number:
        print(flush=True)
        input()

def scan_after_pause(path):
    if str(path) == f"{sys.argv[1]}/state/blobs":
        pause("listing", 2)
    return scan_directory(path)

def connect_after_pause(*arguments, **options):
    pause("connection", 1)
    return connect_database(*arguments, **options)

os.scandir, backup.connect_database = scan_after_pause, connect_after_pause
backup.back_up_peer(*map(Path, sys.argv[1:]))
"""


def start_process(command):
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


@run_async
async def test_slow_backup_has_the_sum_that_its_database_names(peer_path, tmp_path):
    """operator-22. A sum is stored after the first copy of the blobs, and is replaced."""
    command = [sys.executable, "-c", PAUSED_BACKUP_SCRIPT, peer_path, tmp_path / "backup"]
    with open_peer(peer_path) as storage:
        await write_batch(storage, WriteBatch({Key(Table.BLOB, 1, b"0"): b""}, {}))
        with start_process(command) as process:
            for height in (1, 2):
                assert process.stdout.readline()
                name, old_name = b"%d" % height, b"%d" % (height - 1)
                rows = {Key(Table.BLOB, 1, name): b"sum", Key(Table.DECISION, height): name}
                deletions = {Key(Table.BLOB, 1, old_name)}
                await write_batch(storage, WriteBatch(rows, {}, deletions=deletions))
                process.stdin.write(b"\n")
                process.stdin.flush()
    assert process.returncode == 0
    with open_peer(tmp_path / "backup") as storage:
        name = storage.read_row(Key(Table.DECISION, 2)) or storage.read_row(Key(Table.DECISION, 1))
        assert storage.read_row(Key(Table.BLOB, 1, name)) == b"sum"


@pytest.mark.skipif(sys.platform != "linux", reason="macOS does not sync with fsync")
@pytest.mark.parametrize("has_run", [False, True])
@run_async
async def test_start_syncs_each_file_of_a_copied_directory(
    peer_path, tmp_path, monkeypatch, has_run
):
    """core-24. One that has never run counts as current on the host that has created it."""
    if has_run:
        with open_peer(peer_path) as storage:
            await write_batch(storage, WriteBatch({Key(Table.BLOB, 1, b"a"): b"value"}, {}))
    else:
        monkeypatch.setattr(host_record.HostRecord, "read_count_of_this_boot", lambda _: 0)
    copy_path = shutil.copytree(peer_path, tmp_path / "copy")
    paths, synced_inodes = [tmp_path, copy_path, *copy_path.rglob("*")], set()
    monkeypatch.setattr(os, "fsync", lambda item: synced_inodes.add(os.fstat(item).st_ino))

    with open_peer(copy_path):
        assert [path for path in paths if path.stat().st_ino not in synced_inodes] == []


def test_phone_syncs_each_file_of_a_copied_directory(tmp_path, monkeypatch):
    """known-2."""
    with create_network(tmp_path / "network", 1, 1) as network:
        copy_path = shutil.copytree(network.get_path(1), tmp_path / "copy")
    paths, synced_inodes = [tmp_path, copy_path, *copy_path.rglob("*")], set()
    monkeypatch.setattr(os, "fsync", lambda item: synced_inodes.add(os.fstat(item).st_ino))

    PhoneDirectory(copy_path).load_phone(None)

    assert [path for path in paths if path.stat().st_ino not in synced_inodes] == []


@pytest.mark.parametrize("name", ["blobs", "blobs/1", "blobs/2/62"])
@pytest.mark.parametrize("is_running", [False, True])
@run_async
async def test_backup_fails_if_blob_files_were_deleted(peer_path, tmp_path, name, is_running):
    """backup-40. After a start, the peer's status reports the missing data instead."""
    command = [*BACKUP_COMMAND, peer_path, tmp_path / "backup"]
    with contextlib.ExitStack() as resources:
        storage = resources.enter_context(open_peer(peer_path))
        storage.format_version = VERSION_8
        for key in (Key(Table.BLOB, 1, b"a"), Key(Table.BLOB, 2, b"b")):
            await write_batch(storage, WriteBatch({key: b"value"}, {}))
        if not is_running:
            resources.close()
        (peer_path / "state" / name).rename(tmp_path / "deleted")

        result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)

    assert result.returncode == 1 and "blob files; expected 2" in result.stderr
    assert not (tmp_path / "backup").exists()
    with open_peer(peer_path):
        pass
    await asyncio.to_thread(run_command, "peer", "backup", peer_path, tmp_path / "backup")


@pytest.mark.parametrize("is_old_release", [False, True])
@run_async
async def test_backup_expects_no_blob_that_the_peer_has_deleted(
    peer_path, tmp_path, is_old_release
):
    """Release 0.3.0 overwrites only the start of the commit counter."""
    keys = [Key(Table.BLOB, number, b"a") for number in (1, 2, 3)]
    counter_path = peer_path / "state/peer.sqlite-commits"
    with open_peer(peer_path) as storage:
        storage.format_version = VERSION_8
        await write_batch(storage, WriteBatch(dict.fromkeys(keys, b"value"), {}))
        old_content = counter_path.read_bytes()
        rows = dict.fromkeys(keys[::2], b"value")
        await write_batch(storage, WriteBatch(rows, {Table.BLOB: 2}, deletions={keys[1]}))
    if is_old_release:
        content = counter_path.read_bytes()
        counter_path.write_bytes(content[:RECORD_BYTES] + old_content[RECORD_BYTES:])

    await asyncio.to_thread(run_command, "peer", "backup", peer_path, tmp_path / "backup")


def test_backup_gives_up_if_each_snapshot_meets_a_decision(peer_path, tmp_path, monkeypatch):
    """backup-40."""
    asyncio.run(store_versions(peer_path, 1))
    heights = iter(range(1_000))  # an unlimited repetition exhausts them
    monkeypatch.setattr(backup, "_read_commit_record", lambda _: CommitRecord(1, next(heights)))
    monkeypatch.setattr(backup, "_copy_closed_database", lambda _, path: path.touch())

    output = run_command("peer", "backup", peer_path, tmp_path / "backup", exit_code=1)

    assert "during each of 100 listings" in output
    assert not (tmp_path / "backup").exists()


@pytest.mark.parametrize(("format_version", "record_count"), [(7, 1), (8, 2)])
@run_async
async def test_commit_counter_has_the_blob_count_only_from_format_8(
    peer_path, format_version, record_count
):
    counter_path = peer_path / "state/peer.sqlite-commits"
    with open_peer(peer_path) as storage:
        assert counter_path.stat().st_size == RECORD_BYTES
        storage.format_version = format_version
        await write_batch(storage, WriteBatch({Key(Table.BLOB, 1, b"a"): b"value"}, {}))
        assert counter_path.stat().st_size == record_count * RECORD_BYTES
    with open_peer(peer_path):
        assert counter_path.stat().st_size == record_count * RECORD_BYTES
