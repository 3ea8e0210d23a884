"""A consistent copy of a peer directory, whether or not its peer runs."""

import asyncio
import contextlib
import shutil
from pathlib import Path

from tallynet.errors import OperatorError
from tallynet.runtime.blob_files import copy_blob_files
from tallynet.runtime.commit_counter import get_counter_path, read_commit_record
from tallynet.runtime.commit_marker import UNMATCHED_STAMP
from tallynet.runtime.database import (
    DATABASE_NAME,
    DatabaseDamagedError,
    Owner,
    StorageUnavailableError,
    connect_database,
    replace_stamp,
    translate_errors,
)
from tallynet.runtime.directory import (
    CONFIG_NAME,
    CONTACTS_NAME,
    GENESIS_NAME,
    KEY_NAME,
    PHONE_STATE_NAME,
    SERVER_LIST_NAME,
    STATE_NAME,
    TICKET_NAME,
    load_peer_directory,
)
from tallynet.runtime.files import PRIVATE_DIRECTORY_MODE, create_file, stage_directory
from tallynet.runtime.gateway.config import GATEWAY_CONFIG_NAME, TLS_CERTIFICATE_NAME, TLS_KEY_NAME
from tallynet.runtime.storage import Storage


def back_up_peer(peer_path: Path, output_directory: Path) -> None:
    """Write a peer directory that has every commit from before this call, and counts as wiped.

    `output_directory` gets its content only once that is verified and durable. The peer must not
    run in this process, since closing a second descriptor of a file releases SQLite's locks.
    """
    directory = load_peer_directory(peer_path)
    owner = Owner(directory.genesis_digest, directory.config.member.index)
    source = directory.state_path / DATABASE_NAME
    is_phone = directory.config.member.is_intermittent
    if not (source.exists() or is_phone):
        raise OperatorError(f"{source} does not exist, so there is no state to back up")
    with stage_directory(output_directory) as staging_path:
        gateway_names = (GATEWAY_CONFIG_NAME, TLS_CERTIFICATE_NAME, TLS_KEY_NAME)
        optional_names = (CONTACTS_NAME, SERVER_LIST_NAME, TICKET_NAME, *gateway_names)
        for name in (CONFIG_NAME, KEY_NAME, GENESIS_NAME, *optional_names):
            if name not in optional_names or (peer_path / name).exists():
                shutil.copy(peer_path / name, staging_path / name)
        (staging_path / STATE_NAME).mkdir(PRIVATE_DIRECTORY_MODE)
        if is_phone and (state := peer_path / PHONE_STATE_NAME).exists():
            shutil.copy(state, staging_path / PHONE_STATE_NAME)  # it is only replaced whole
            return
        if not source.exists():
            return
        destination = staging_path / STATE_NAME / DATABASE_NAME
        commit_count = _read_commit_count(source)
        try:
            # A sum that the database names may be replaced and deleted right after its copy, or
            # may have been stored just before it.
            copy_blob_files(directory.state_path, staging_path / STATE_NAME)
            _copy_database(source, destination)
            copy_blob_files(directory.state_path, staging_path / STATE_NAME)
            asyncio.run(_verify_database(destination, owner, commit_count))
        except DatabaseDamagedError as error:
            raise OperatorError(
                f"{source} is damaged: {error}. Restart the peer, which repairs it, and repeat "
                "this command once it is ready"
            ) from error
        except StorageUnavailableError as error:
            raise OperatorError(f"cannot write a backup to {output_directory}: {error}") from error


def _read_commit_count(path: Path) -> int:
    with contextlib.suppress(FileNotFoundError), get_counter_path(path).open("rb") as file:
        return read_commit_record(file.fileno()).commit_count
    return 0


def _copy_database(source_path: Path, destination_path: Path) -> None:
    """One read transaction copies all pages. It delays the peer's checkpoints, and no commit."""
    create_file(destination_path, b"")
    with (
        translate_errors(source_path),
        contextlib.closing(connect_database(source_path, is_writable=False)) as source,
        contextlib.closing(connect_database(destination_path, is_writable=True)) as destination,
    ):
        source.backup(destination)
        replace_stamp(destination, UNMATCHED_STAMP)


async def _verify_database(path: Path, owner: Owner, commit_count: int) -> None:
    """Check the copy as a starting peer does. `Storage` needs an event loop."""
    Storage(path, owner, commit_count).close()
