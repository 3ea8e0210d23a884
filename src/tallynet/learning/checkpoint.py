"""A learner's state and the last round that it has distilled, in one atomically replaced file."""

import contextlib
import io
import logging
import re
import struct
import threading
import zipfile
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO, Final

import msgspec
import numpy as np

from tallynet.errors import OperatorError
from tallynet.learning.learner import State, Stateful
from tallynet.runtime.files import is_existing_path, lock_exclusively, replace_file

_HEADER_NAME = "header"
_STATE_PREFIX = "state."
# Either end identifies a damaged checkpoint: the first ZIP member's name, or the header's JSON.
_FIRST_MEMBER_PATTERN = re.compile(rb"PK.{28}(state\.[^\0]+|header)\.npy", re.DOTALL)
_HEADER_START = b'{"learner_type":'
_END_RECORD = struct.Struct("<4s6xH10x")  # of a ZIP archive: its signature and its member count
_FORMAT_VERSION: Final = 4
_logger = logging.getLogger(__name__)
_held_locks: set[tuple[int, Path]] = set()  # thread identifier and lock file


class CheckpointHeader(msgspec.Struct, frozen=True):
    learner_type: str
    task_digest: str
    network_digest: str
    round: int  # the last one that the learner has distilled
    # Of the decision that made `round` final, which fixes all earlier ones. Format 1 has none.
    decision_hash: str | None = None
    format_version: int = _FORMAT_VERSION


@contextlib.contextmanager
def lock_checkpoint(path: Path) -> Iterator[None]:
    """Exclude other writers, by whichever path they reach the file. A thread may nest the lock.

    The lock is on another file, because each round replaces the checkpoint.
    """
    target = path.resolve()
    lock_path = target.with_name(f".{target.name}.lock")
    if (key := (threading.get_ident(), lock_path)) in _held_locks:
        yield
        return
    try:
        lock_path.touch()
    except OSError as error:
        raise OperatorError(f"cannot write checkpoint {path}: {error.strerror}") from error
    message = (
        f"a running `learn train`, `learn rollback` or TrainingLoop uses the checkpoint {path}"
    )
    with lock_exclusively(lock_path, message):
        try:
            _held_locks.add(key)
            yield
        finally:
            _held_locks.discard(key)


def save_checkpoint(path: Path, learner: Stateful, header: CheckpointHeader) -> None:
    """Write an .npz archive that only its owner can read. A crash leaves the old or the new one."""
    replace_file(path, encode_checkpoint(learner, header))


def encode_checkpoint(learner: Stateful, header: CheckpointHeader) -> bytes:
    arrays = {_STATE_PREFIX + name: array for name, array in learner.get_state().items()}
    header = msgspec.structs.replace(header, format_version=_FORMAT_VERSION)
    arrays[_HEADER_NAME] = np.array(msgspec.json.encode(header))
    archive = io.BytesIO()
    np.savez(archive, allow_pickle=False, **arrays)
    return archive.getvalue()


def restore_checkpoint(path: Path, learner: Stateful, task_digest: str) -> CheckpointHeader:
    """Give `learner` the state in `path`, if it was saved for the same task and learner type."""
    header, state = read_matching_checkpoint(path, learner, task_digest)
    apply_state(path, learner, state)
    return header


def read_matching_checkpoint(
    path: Path, learner: Stateful, task_digest: str
) -> tuple[CheckpointHeader, State]:
    """Refuse a checkpoint of another task or learner type. `learner` is not changed."""
    header, state = _read_checkpoint(path)
    if header.format_version > _FORMAT_VERSION:
        raise OperatorError(
            f"checkpoint {path} has format version {header.format_version}; "
            f"this release reads up to {_FORMAT_VERSION}"
        )
    for name, saved, expected in (
        ("task digest", header.task_digest, task_digest),
        ("learner type", header.learner_type, type(learner).__name__),
    ):
        if saved != expected:
            raise OperatorError(f"checkpoint {path} has {name} {saved}; expected {expected}")
    return header, state


def read_task_digest(path: Path) -> str:
    return _read_checkpoint(path)[0].task_digest


def apply_state(path: Path, learner: Stateful, state: State) -> None:
    """Give `learner` the `state` that was read from `path`."""
    try:
        learner.set_state(state)
    except Exception as error:
        raise OperatorError(
            f"checkpoint {path} does not fit this {type(learner).__name__}: "
            f"{type(error).__name__}: {error}"
        ) from error


def move_damaged_checkpoint(path: Path) -> None:
    """Rename a checkpoint that is damaged or empty, but no other file. It needs the lock."""
    if not is_existing_path(path):
        return
    content = path.read_bytes()
    try:
        member_count = _verify_archive(io.BytesIO(content))
        # A damaged length in the ZIP directory hides later members, and `zipfile` accepts that.
        signature, expected_count = _END_RECORD.unpack(content[-_END_RECORD.size :])
        if signature == b"PK\5\6" and member_count < expected_count:
            raise ValueError(f"it lists {member_count} members; expected {expected_count}")
    except MemoryError:
        raise
    except Exception as error:  # see `_read_checkpoint`
        has_header = _HEADER_START in content and zipfile.is_zipfile(io.BytesIO(content))
        if has_header or _FIRST_MEMBER_PATTERN.match(content) or (not content and path.is_file()):
            path.replace(new_path := path.with_name(f"{path.name}.damaged"))
            message = "%s is damaged (%s), so it is moved to %s, and training restarts from round 1"
            _logger.warning(message, path, error, new_path)


def _verify_archive(file: BinaryIO) -> int:
    """Return the member count. NumPy stops at an array's stated size, before any CRC is checked."""
    with zipfile.ZipFile(file) as archive:
        if damaged_name := archive.testzip():
            raise ValueError(f"{damaged_name} does not match its checksum")
        return len(archive.infolist())


def _read_checkpoint(path: Path) -> tuple[CheckpointHeader, State]:
    with path.open("rb") as file:
        try:
            _verify_archive(file)
            with np.lib.npyio.NpzFile(file) as npz_file:
                arrays = dict(npz_file)
            header = msgspec.json.decode(arrays.pop(_HEADER_NAME).item(), type=CheckpointHeader)
        except Exception as error:  # zipfile and its codecs raise over ten types for damaged data
            raise OperatorError(
                f"{path} is not a readable checkpoint ({error}); without it, training restarts "
                "from round 1"
            ) from error
    return header, {name.removeprefix(_STATE_PREFIX): array for name, array in arrays.items()}
