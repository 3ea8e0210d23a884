"""A consistent copy of a peer directory, whether or not its peer runs.

It copies every file except those that it names, so a new kind of data needs no change here.
"""

import asyncio
import contextlib
import os
import shutil
import sqlite3
from collections.abc import Iterable
from fnmatch import fnmatchcase
from pathlib import Path

from tallynet.errors import OperatorError
from tallynet.runtime.blob_files import PARTIAL_NAME, find_damaged_blob, is_blob_path
from tallynet.runtime.commit_counter import (
    CommitRecord,
    get_counter_path,
    read_blob_count,
    read_commit_record,
)
from tallynet.runtime.commit_marker import STAMP_NAME, UNMATCHED_STAMP
from tallynet.runtime.database import (
    DATABASE_NAME,
    HEADER_KEY,
    SELECT_ROW,
    DatabaseDamagedError,
    Owner,
    StorageUnavailableError,
    connect_database,
    replace_stamp,
    translate_errors,
)
from tallynet.runtime.directory import (
    CONFIG_NAME,
    PHONE_STATE_NAME,
    STATE_NAME,
    TICKET_NAME,
    load_peer_directory,
)
from tallynet.runtime.files import (
    PRIVATE_DIRECTORY_MODE,
    STAGING_PATTERN,
    create_file,
    stage_directory,
)
from tallynet.runtime.gateway.config import TLS_CERTIFICATE_NAME
from tallynet.runtime.gateway.tls import load_tls_context
from tallynet.runtime.rollback_markers import COMMITS_NAME
from tallynet.runtime.state_directory import QUARANTINE_NAME
from tallynet.runtime.storage import Storage

_MAX_SNAPSHOT_COUNT = 100
# Entries of `state/`: databases, rollback markers, and incomplete files.
_OMITTED_PATTERNS = (
    *("*.sqlite", "*.sqlite-*", "damaged-*", QUARANTINE_NAME),
    *(STAMP_NAME, "commit-*"),
    *(PARTIAL_NAME, STAGING_PATTERN, "lost+found"),
)


def back_up_peer(peer_path: Path, output_directory: Path) -> None:
    """Write a peer directory that has every commit from before this call, and counts as wiped.

    `output_directory` gets its content only once that is verified and durable. The peer must not
    run in this process, since closing a second descriptor of a file releases SQLite's locks.
    """
    state_path, names = peer_path / STATE_NAME, os.listdir(peer_path)
    if output_directory.resolve().is_relative_to(state_path.resolve()):
        raise OperatorError(f"{output_directory} is in {state_path}; expected a path outside it")
    owner = None if TICKET_NAME in names and CONFIG_NAME not in names else _find_owner(peer_path)
    if TLS_CERTIFICATE_NAME in names:
        load_tls_context(peer_path)
    source = state_path / DATABASE_NAME
    with stage_directory(output_directory) as staging_path:
        try:
            with translate_errors(output_directory):
                _copy_peer_files(peer_path, staging_path)
                if owner is not None:
                    _copy_server_state(source, staging_path / STATE_NAME / DATABASE_NAME, owner)
        except DatabaseDamagedError as error:
            raise OperatorError(
                f"{source} is damaged: {error}. Restart the peer, which repairs it, and repeat "
                "this command once it is ready"
            ) from error
        except StorageUnavailableError as error:
            message = f"cannot back up {peer_path} to {output_directory}: {error}"
            raise OperatorError(message) from error


def _find_owner(peer_path: Path) -> Owner | None:
    """Return None for a phone that has no database, or has imported it."""
    directory = load_peer_directory(peer_path)
    names = [entry.name for entry in _list_entries(directory.state_path)]
    if directory.config.member.is_intermittent:
        if Path(PHONE_STATE_NAME).name in names or DATABASE_NAME not in names:
            return None
    elif DATABASE_NAME not in names:
        path = directory.state_path / DATABASE_NAME
        raise OperatorError(f"{path} does not exist, so there is no state to back up")
    return Owner(directory.genesis_digest, directory.config.member.index)


def _copy_peer_files(peer_path: Path, destination: Path) -> None:
    """The only subdirectory that is the peer's own is `state/`."""
    for entry in _list_entries(peer_path):
        if entry.is_file() and entry.name != COMMITS_NAME:
            shutil.copy(entry.path, destination)
    (destination / STATE_NAME).mkdir(PRIVATE_DIRECTORY_MODE)
    _copy_new_files(_list_files(peer_path / STATE_NAME), peer_path, destination)


def _copy_server_state(source: Path, destination: Path, owner: Owner) -> None:
    """The caller has copied most blobs, so that few are left for the database's snapshot."""
    _check_blob_count(source)
    commit_count = _read_commit_record(source).commit_count
    _copy_database(source, destination)
    asyncio.run(_verify_database(destination, owner, commit_count))
    if (path := find_damaged_blob(destination.parent)) is not None:
        raise OperatorError(
            f"{source.parent / path} is damaged. Delete it, and repeat this command once the peer "
            "has fetched it again and its first_missing_round is null"
        )


def _check_blob_count(source: Path) -> None:
    """A peer deletes a file only after its counter has the lower count.

    One that commits during the listing runs, so it notices a deleted file and reports the round.
    """
    with contextlib.suppress(FileNotFoundError), get_counter_path(source).open("rb") as file:
        record, expected_count = read_commit_record(file.fileno()), read_blob_count(file.fileno())
        count = sum(map(is_blob_path, _list_files(source.parent)))
        if count < expected_count and read_commit_record(file.fileno()) == record:
            raise OperatorError(
                f"{source.parent} has {count:,} blob files; expected {expected_count:,}. Restart "
                "the peer, which fetches the others again, and repeat this command once its "
                "first_missing_round is null"
            )


def _list_files(directory: Path) -> list[Path]:
    """Files precede subdirectories, so a phone's copy has the labels that its state counts on."""
    paths: list[Path] = []
    for entry in sorted(_list_entries(directory), key=os.DirEntry.is_dir):
        if not any(fnmatchcase(entry.name, pattern) for pattern in _OMITTED_PATTERNS):
            path = Path(entry.path)
            paths += _list_files(path) if entry.is_dir() else [path] * entry.is_file()
    return paths


def _copy_new_files(paths: Iterable[Path], source: Path, destination: Path) -> bool:
    """Return False if one that `destination` lacks has expired or is replaced."""
    is_complete = True
    for path in paths:
        if not (target := destination / path.relative_to(source)).exists():
            target.parent.mkdir(PRIVATE_DIRECTORY_MODE, parents=True, exist_ok=True)
            try:
                shutil.copy(path, target)
            except FileNotFoundError:
                is_complete = False
    return is_complete


def _list_entries(path: Path) -> list[os.DirEntry[str]]:
    """Unlike `os.walk` and `Path.exists`, it takes no other error for absence."""
    with contextlib.suppress(FileNotFoundError), os.scandir(path) as entries:
        return list(entries)
    return []


def _read_commit_record(path: Path) -> CommitRecord:
    with contextlib.suppress(FileNotFoundError), get_counter_path(path).open("rb") as file:
        return read_commit_record(file.fileno())
    return CommitRecord()


def _copy_database(source_path: Path, destination_path: Path) -> None:
    """One read transaction copies all pages. It delays the peer's checkpoints, and no commit."""
    is_copied = _copy_closed_database(source_path, destination_path)
    with (
        translate_errors(source_path),
        contextlib.closing(connect_database(destination_path, is_writable=True)) as destination,
    ):
        if not is_copied:
            with contextlib.closing(connect_database(source_path, is_writable=False)) as source:
                _begin_snapshot(source, source_path, destination_path)
                source.backup(destination)
        replace_stamp(destination, UNMATCHED_STAMP)


def _begin_snapshot(source: sqlite3.Connection, source_path: Path, destination_path: Path) -> None:
    """Begin a read transaction, and copy the blobs of its state that the destination lacks.

    Only a later decision lets the peer delete one of them, and the counter has it before that.
    """
    for _ in range(_MAX_SNAPSHOT_COUNT):
        record = _read_commit_record(source_path)
        source.execute("BEGIN")
        source.execute(SELECT_ROW, HEADER_KEY).fetchall()
        paths = _list_files(source_path.parent)
        is_current = _read_commit_record(source_path).decided_height == record.decided_height
        if _copy_new_files(paths, source_path.parent, destination_path.parent) and is_current:
            return
        source.rollback()
    raise OperatorError(
        f"the peer has stored a decision or deleted a file during each of {_MAX_SNAPSHOT_COUNT} "
        f"listings of {source_path.parent}; stop it, and repeat this command"
    )


def _copy_closed_database(source_path: Path, destination_path: Path) -> bool:
    """Return False, and leave an empty database, if a process has had the source open meanwhile.

    Such a process has a `-shm` file. SQLite would create one, which a read-only mount refuses.
    """
    versions = _read_file_versions(source_path)
    paths = {suffix: Path(f"{destination_path}{suffix}") for suffix in versions}
    if "-shm" not in versions:
        with contextlib.suppress(FileNotFoundError):
            for suffix, path in paths.items():
                create_file(path, b"")
                shutil.copyfile(f"{source_path}{suffix}", path)
        _copy_new_files(
            _list_files(source_path.parent), source_path.parent, destination_path.parent
        )
        if _read_file_versions(source_path) == versions:
            return True
    for path in paths.values():
        path.unlink(missing_ok=True)
    create_file(destination_path, b"")
    return False


def _read_file_versions(path: Path) -> dict[str, tuple[int, int, int]]:
    """Return the inode, size and ctime of each of SQLite's files that exists, by its suffix."""
    versions = {}
    for suffix in ("", "-wal", "-shm"):
        with contextlib.suppress(FileNotFoundError):
            status = os.stat(f"{path}{suffix}")
            versions[suffix] = (status.st_ino, status.st_size, status.st_ctime_ns)
    return versions


async def _verify_database(path: Path, owner: Owner, commit_count: int) -> None:
    """Check the copy as a starting peer does. `Storage` needs an event loop."""
    Storage(path, owner, commit_count).close()
