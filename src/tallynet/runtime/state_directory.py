"""Opens the database in `state/`, creates a missing one and repairs a damaged one."""

import contextlib
import itertools
import os
from pathlib import Path

from tallynet.protocol.interface import WriteBatch
from tallynet.runtime.commit_counter import CommitCounter
from tallynet.runtime.database import (
    DATABASE_NAME,
    DatabaseDamagedError,
    Owner,
    StorageUnavailableError,
    build_database_image,
    translate_errors,
)
from tallynet.runtime.files import (
    PRIVATE_DIRECTORY_MODE,
    sync_directory,
    write_new_file,
)
from tallynet.runtime.logs import log_warning
from tallynet.runtime.salvage import salvage_database
from tallynet.runtime.storage import Storage, list_database_files

# A new database has the first name while it is written, and the second once it is fsynced.
_INCOMPLETE_NAME = "incomplete.sqlite"
_REPLACEMENT_NAME = "replacement.sqlite"
QUARANTINE_NAME = "quarantine"  # a directory damaged-N, while it is being filled
_READ_BYTES = 2**20


def open_storage(state_path: Path, owner: Owner, commit_count: int = 0) -> Storage:
    """Open the database, to which this process has seen `commit_count` commits.

    A crash at any point leaves files from which the next call gets the same rows.
    """
    path = state_path / DATABASE_NAME
    with translate_errors(path):
        if not state_path.is_dir():
            state_path.mkdir(PRIVATE_DIRECTORY_MODE)
            sync_directory(state_path.parent)
        names = os.listdir(state_path)  # unlike `Path.exists`, it takes no error for absence
        if DATABASE_NAME in names:
            (state_path / _REPLACEMENT_NAME).unlink(missing_ok=True)
        elif _REPLACEMENT_NAME in names:
            _install_replacement(state_path, "a repair was interrupted")
        else:
            log_warning("database_missing", path=str(path))
            reset_database(state_path, owner, f"{DATABASE_NAME} is missing, but its WAL is not")
            commit_count = 0
        with contextlib.suppress(DatabaseDamagedError, StorageUnavailableError):
            return Storage(path, owner, commit_count)
        # Damage is what a second attempt finds in files that the device can read.
        _read_files(path)
        try:
            return Storage(path, owner, commit_count)
        except DatabaseDamagedError as error:
            _repair_database(state_path, owner, commit_count, str(error))
        return Storage(path, owner, commit_count)


def reset_database(state_path: Path, owner: Owner, reason: str) -> None:
    """Create an empty database. Any other, which must be closed, moves to a new damaged-N."""
    with translate_errors(state_path / DATABASE_NAME):
        _create_incomplete_file(state_path, build_database_image(owner, WriteBatch({}, {})))
        (state_path / _INCOMPLETE_NAME).rename(state_path / _REPLACEMENT_NAME)
        sync_directory(state_path)
        _install_replacement(state_path, reason)


def _find_archive_path(state_path: Path) -> Path:
    names = os.listdir(state_path)
    return state_path / next(
        name for n in itertools.count(1) if (name := f"damaged-{n}") not in names
    )


def _read_files(path: Path) -> None:
    """Raise the `OSError` that SQLite would report as corruption."""
    for file_path in list_database_files(path):
        with contextlib.suppress(FileNotFoundError), file_path.open("rb") as file:
            for offset in range(0, file_path.stat().st_size, _READ_BYTES):
                os.pread(file.fileno(), _READ_BYTES, offset)


def _repair_database(state_path: Path, owner: Owner, commit_count: int, reason: str) -> None:
    path, incomplete_path = state_path / DATABASE_NAME, state_path / _INCOMPLETE_NAME
    with contextlib.closing(CommitCounter(path)) as counter:
        _create_incomplete_file(state_path, b"")
        commit_count = max(commit_count, counter.read_record().commit_count)
        lost_row_count = salvage_database(path, incomplete_path, owner, commit_count)
        incomplete_path.rename(state_path / _REPLACEMENT_NAME)
        sync_directory(state_path)
        _install_replacement(state_path, reason, lost_row_count)


def _create_incomplete_file(state_path: Path, content: bytes) -> None:
    for path in list_database_files(state_path / _INCOMPLETE_NAME):
        path.unlink(missing_ok=True)
    write_new_file(state_path / _INCOMPLETE_NAME, content)


def _install_replacement(state_path: Path, reason: str, lost_row_count: int | None = None) -> None:
    """Move what is left of the old database to a new directory damaged-N."""
    path, names = state_path / DATABASE_NAME, os.listdir(state_path)
    old_paths = [file for file in list_database_files(path) if file.name in names]
    if {DATABASE_NAME, f"{DATABASE_NAME}-wal", QUARANTINE_NAME}.intersection(names):
        destination = _find_archive_path(state_path)
        log_warning(
            "database_damaged", reason=reason, moved_to=str(destination), lost_rows=lost_row_count
        )
        (quarantine_path := state_path / QUARANTINE_NAME).mkdir(exist_ok=True)
        # The main file moves first: without its WAL, it would pass for a valid older database.
        for file in old_paths:
            file.rename(quarantine_path / file.name)
            sync_directory(quarantine_path)
            sync_directory(state_path)
        quarantine_path.rename(destination)
    for file in old_paths:
        file.unlink(missing_ok=True)
    (state_path / _REPLACEMENT_NAME).rename(path)
    sync_directory(state_path)
