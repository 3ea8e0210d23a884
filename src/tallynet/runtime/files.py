"""File operations that survive a power loss."""

import contextlib
import fcntl
import os
import shutil
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from tallynet.errors import OperatorError

PRIVATE_FILE_MODE = 0o600
PRIVATE_DIRECTORY_MODE = 0o700


def write_new_file(path: Path, content: bytes, mode: int = PRIVATE_FILE_MODE) -> None:
    """Create `path`, which must not exist, and fsync it. The caller syncs its directory."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
        file.write(content)
        file.flush()
        _sync_descriptor(file.fileno())


def replace_file(path: Path, content: bytes) -> None:
    """Create or replace `path` atomically and durably. Only its owner can read it."""
    with tempfile.TemporaryDirectory(dir=path.parent, prefix=f".{path.name}.") as temporary_name:
        write_new_file(temporary_path := Path(temporary_name, path.name), content)
        temporary_path.replace(path)
    sync_directory(path.parent)


@contextlib.contextmanager
def stage_directory(path: Path) -> Iterator[Path]:
    """Yield a private temporary directory that becomes `path` if the block raises no exception.

    `path` must be absent or an empty directory; the rename fails if it has gained content since.
    """
    if path.exists() and (not path.is_dir() or any(path.iterdir())):
        raise OperatorError(f"{path} already exists and is not an empty directory")
    path = path.resolve()
    if path == Path.cwd():
        raise OperatorError(f"{path} is the working directory; name a new directory")
    path.parent.mkdir(parents=True, exist_ok=True)
    staging_path = Path(tempfile.mkdtemp(prefix=f".{path.name}.", dir=path.parent))
    try:
        yield staging_path
        sync_directory(staging_path)
        staging_path.rename(path)
    except BaseException:
        shutil.rmtree(staging_path)
        raise
    sync_directory(path.parent)


def sync_directory(path: Path) -> None:
    """Make the creation, renaming and deletion of the entries of `path` durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        _sync_descriptor(descriptor)
    finally:
        os.close(descriptor)


def _sync_descriptor(descriptor: int) -> None:
    if sys.platform == "darwin":  # there, fsync does not flush the drive's cache
        fcntl.fcntl(descriptor, fcntl.F_FULLFSYNC)
    else:
        os.fsync(descriptor)
