"""Makes a peer directory durable. `cp` and `tar` sync nothing."""

import errno
from collections.abc import Collection
from pathlib import Path

from tallynet.runtime.blob_files import BLOB_DIRECTORY_NAME
from tallynet.runtime.files import sync_path, sync_tree
from tallynet.runtime.logs import log_warning

# Of a read-only mount, or of a file that is not the peer's.
_IGNORED_ERRORS = (errno.EACCES, errno.EINVAL, errno.EROFS, errno.ENOENT)


def sync_peer_directory(state_path: Path, skipped_paths: Collection[Path]) -> None:
    """It opens none of `skipped_paths`."""
    if (blob_path := state_path / BLOB_DIRECTORY_NAME).is_dir():
        try:
            sync_tree(blob_path)
        except OSError as error:  # one unreadable blob must not keep the peer from starting
            log_warning("blob_damaged", path=str(error.filename))
    peer_path = state_path.parent
    files = filter(Path.is_file, (*state_path.glob("*"), *peer_path.iterdir()))
    for path in (*files, state_path, peer_path, peer_path.resolve().parent):
        try:
            if path not in skipped_paths:
                sync_path(path)
        except OSError as error:
            if error.errno not in _IGNORED_ERRORS:
                raise
