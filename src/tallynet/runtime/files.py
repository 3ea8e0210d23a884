"""File operations that survive a power loss, a signal and a full disk."""

import contextlib
import fcntl
import itertools
import os
import shutil
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from tallynet.errors import OperatorError
from tallynet.runtime.signals import defer_interruption

PRIVATE_FILE_MODE = 0o600
PRIVATE_DIRECTORY_MODE = 0o700
PUBLIC_FILE_MODE = 0o644
_STAGING_SUFFIX = ".partial"
STAGING_PATTERN = f".*.{'[a-z0-9_]' * 8}{_STAGING_SUFFIX}"  # `mkdtemp` adds 8 characters
_COMMIT_MARKER_NAME = ".committed"  # in a staging directory whose entries are being moved out
_MAX_FSYNC_COUNT = 256
_lock_descriptors: set[int] = set()


def is_existing_path(path: Path) -> bool:
    """Raise for an I/O error. From Python 3.14, `Path.exists` returns False for it."""
    try:
        path.stat()
    except (FileNotFoundError, NotADirectoryError):
        return False
    return True


def create_file(path: Path, content: bytes, mode: int = PRIVATE_FILE_MODE) -> None:
    """Create `path`, which must not exist. It is not durable until it is synced."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
        file.write(content)


def write_new_file(path: Path, content: bytes, mode: int = PRIVATE_FILE_MODE) -> None:
    """Create `path`, which must not exist, and fsync it. The caller syncs its directory."""
    create_file(path, content, mode)
    sync_path(path)


def replace_file(path: Path, content: bytes, mode: int = PRIVATE_FILE_MODE) -> None:
    """Create or replace `path` atomically and durably. A device or a pipe is only written to."""
    if path.exists() and not path.is_file():
        path.write_bytes(content)
        return
    path = path.resolve()
    with create_staging_directory(path.parent, path) as staging_path:
        write_new_file(staging_path / path.name, content, mode)
        (staging_path / path.name).replace(path)
    sync_directory(path.parent)


@contextlib.contextmanager
def stage_directory(path: Path) -> Iterator[Path]:
    """Yield a private directory whose content `path` gets if the block raises no exception.

    The content is durable by then. `path` must be absent or an empty directory. One that exists may
    be a mount point, as in a container, which no rename can replace, so it is staged inside.
    """
    path = path.resolve()
    if path.exists():
        _resume_commit(path)
        _remove_abandoned_directories(path, path)
        _require_empty(path)
    parent = path if path.exists() else path.parent
    parent.mkdir(parents=True, exist_ok=True)
    with create_staging_directory(parent, path) as staging_path:
        yield staging_path
        sync_tree(staging_path)
        with defer_interruption():
            if parent == path:
                _require_empty(path, staging_path.name)
                write_new_file(staging_path / _COMMIT_MARKER_NAME, b"")
                sync_directory(staging_path)
                _move_entries(staging_path, path)
            else:
                staging_path.rename(path)
            sync_directory(parent)


def _move_entries(staging_path: Path, path: Path) -> None:
    for name in set(os.listdir(staging_path)) - {_COMMIT_MARKER_NAME}:
        (staging_path / name).rename(path / name)
    sync_directory(path)


def _resume_commit(path: Path) -> None:
    """Finish the moves of a process that was killed between two of them, and raise an error."""
    for marker_path in path.glob(f".*{_STAGING_SUFFIX}/{_COMMIT_MARKER_NAME}"):
        with lock_exclusively(marker_path.parent, f"another command is writing to {path}"):
            _move_entries(marker_path.parent, path)
            shutil.rmtree(marker_path.parent)
        raise OperatorError(f"{path} has the output of an interrupted command; it is now complete")


def _require_empty(path: Path, *ignored_names: str) -> None:
    if not path.is_dir() or set(os.listdir(path)) - {"lost+found", *ignored_names}:
        raise OperatorError(f"{path} already exists and is not an empty directory")


@contextlib.contextmanager
def create_staging_directory(parent: Path, target: Path) -> Iterator[Path]:
    """Yield a locked directory in `parent`, and remove it afterwards. Errors name `target`."""
    _remove_abandoned_directories(parent, target)
    prefix = _format_staging_prefix(target)
    resources = contextlib.ExitStack()
    try:
        with defer_interruption():
            path = Path(tempfile.mkdtemp(_STAGING_SUFFIX, prefix, parent))
            resources.callback(shutil.rmtree, path, ignore_errors=True)
            resources.enter_context(lock_directory(path))
        yield path
    except OSError as error:
        if error.errno and (error.filename is None or f"/{prefix}" in str(error.filename)):
            raise OSError(error.errno, error.strerror, str(target)) from error
        raise
    finally:
        with defer_interruption():
            resources.close()


def _remove_abandoned_directories(parent: Path, target: Path) -> None:
    """Remove what killed processes have staged, for any target, since it may have private keys.

    A live process writes only after it has the lock. `_resume_commit` handles a committed one.
    """
    for path in parent.glob(STAGING_PATTERN):
        with contextlib.suppress(OSError), lock_directory(path, fcntl.LOCK_EX | fcntl.LOCK_NB):
            names = os.listdir(path)
            if (parent == target or names) and _COMMIT_MARKER_NAME not in names:
                shutil.rmtree(path)


def _format_staging_prefix(target: Path) -> str:
    return f".{target.name[:48]}."  # the whole name must fit 255 bytes


@contextlib.contextmanager
def lock_exclusively(path: Path, conflict_message: str) -> Iterator[None]:
    """Lock a file or a directory. The kernel releases the lock when the process ends."""
    with _open_descriptor(path) as descriptor:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise OperatorError(conflict_message) from None
        try:
            _lock_descriptors.add(descriptor)
            yield
        finally:
            _lock_descriptors.discard(descriptor)


def _detach_locks() -> None:
    """A forked worker would keep each lock for as long as it runs. Its descriptors stay valid."""
    with _open_descriptor(Path(os.devnull)) as null_descriptor:
        while _lock_descriptors:
            os.dup2(null_descriptor, _lock_descriptors.pop(), inheritable=False)


os.register_at_fork(after_in_child=_detach_locks)


@contextlib.contextmanager
def lock_directory(path: Path, operation: int = fcntl.LOCK_EX) -> Iterator[None]:
    with _open_descriptor(path, os.O_DIRECTORY) as descriptor:
        fcntl.flock(descriptor, operation)
        yield


def create_private_directory(path: Path) -> None:
    """Create it durably, unless it exists."""
    if not path.is_dir():
        path.mkdir(PRIVATE_DIRECTORY_MODE)
        sync_directory(path.parent)


def sync_directory(path: Path) -> None:
    """Make the creation, renaming and deletion of the entries of `path` durable."""
    sync_path(path)


def sync_tree(path: Path) -> None:
    """Make the directory `path` and everything in it durable."""
    paths = itertools.chain([path], path.rglob("*"))
    first_paths = list(itertools.islice(paths, _MAX_FSYNC_COUNT))
    if len(first_paths) == _MAX_FSYNC_COUNT and sys.platform == "linux":
        _sync_file_system(path)
        return
    for entry in itertools.chain(first_paths, paths):
        sync_path(entry)


def _sync_file_system(path: Path) -> None:
    """One commit for all files. `os.sync` would wait for other file systems, and hide errors."""
    import ctypes  # a peer does not need it

    with _open_descriptor(path) as descriptor:
        if ctypes.CDLL(None, use_errno=True).syncfs(descriptor):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), str(path))


def sync_path(path: Path) -> None:
    with _open_descriptor(path) as descriptor:
        if sys.platform == "darwin":  # there, fsync does not flush the drive's cache
            fcntl.fcntl(descriptor, fcntl.F_FULLFSYNC)
        else:
            os.fsync(descriptor)


@contextlib.contextmanager
def _open_descriptor(path: Path, flags: int = 0) -> Iterator[int]:
    descriptor = os.open(path, os.O_RDONLY | flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)
