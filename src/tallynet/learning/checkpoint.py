"""A learner's state and the last round that it has distilled, in one atomically replaced file."""

import io
import zipfile
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from tallynet.errors import OperatorError
from tallynet.learning.learner import State, Stateful
from tallynet.runtime.files import replace_file

_HEADER_NAME = "header"
_STATE_PREFIX = "state."


class CheckpointHeader(msgspec.Struct, frozen=True):
    learner_type: str
    task_digest: str
    network_digest: str
    round: int  # the last one that the learner has distilled
    format_version: Literal[1] = 1


def save_checkpoint(path: Path, learner: Stateful, header: CheckpointHeader) -> None:
    """Write an .npz archive that only its owner can read. A crash leaves the old or the new one."""
    arrays = {_STATE_PREFIX + name: array for name, array in learner.get_state().items()}
    arrays[_HEADER_NAME] = np.array(msgspec.json.encode(header))
    archive = io.BytesIO()
    np.savez(archive, allow_pickle=False, **arrays)
    replace_file(path, archive.getvalue())


def restore_checkpoint(path: Path, learner: Stateful, task_digest: str) -> CheckpointHeader:
    """Give `learner` the state in `path`, if it was saved for the same task and learner type."""
    header, state = _read_checkpoint(path)
    for name, saved, expected in (
        ("task digest", header.task_digest, task_digest),
        ("learner type", header.learner_type, type(learner).__name__),
    ):
        if saved != expected:
            raise OperatorError(f"checkpoint {path} has {name} {saved}; expected {expected}")
    try:
        learner.set_state(state)
    except Exception as error:
        raise OperatorError(
            f"checkpoint {path} does not fit this {header.learner_type}: "
            f"{type(error).__name__}: {error}"
        ) from error
    return header


def _read_checkpoint(path: Path) -> tuple[CheckpointHeader, State]:
    with path.open("rb") as file:
        try:
            with zipfile.ZipFile(file) as archive:
                # NumPy stops at the size that an array's header states, before any CRC is checked.
                if damaged_name := archive.testzip():
                    raise ValueError(f"{damaged_name} does not match its checksum")
            with np.lib.npyio.NpzFile(file) as npz_file:
                arrays = dict(npz_file)
            header = msgspec.json.decode(arrays.pop(_HEADER_NAME).item(), type=CheckpointHeader)
        except Exception as error:  # zipfile and its codecs raise over ten types for damaged data
            raise OperatorError(
                f"{path} is not a readable checkpoint ({error}); without it, training restarts "
                "from round 1"
            ) from error
    return header, {name.removeprefix(_STATE_PREFIX): array for name, array in arrays.items()}
