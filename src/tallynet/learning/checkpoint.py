"""A learner's state and the last round that it has distilled, in one atomically replaced file."""

import io
import zipfile
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from tallynet.errors import OperatorError
from tallynet.learning.learner import Learner
from tallynet.runtime.files import replace_file

_HEADER_NAME = "header"
_STATE_PREFIX = "state."


class CheckpointHeader(msgspec.Struct, frozen=True):
    learner_type: str
    task_digest: str
    network_digest: str
    round: int  # the last one that the learner has distilled
    format_version: Literal[1] = 1


def save_checkpoint(path: Path, learner: Learner, header: CheckpointHeader) -> None:
    """Write an .npz archive that only its owner can read. A crash leaves the old or the new one."""
    arrays = {_STATE_PREFIX + name: array for name, array in learner.get_state().items()}
    arrays[_HEADER_NAME] = np.array(msgspec.json.encode(header))
    archive = io.BytesIO()
    np.savez(archive, allow_pickle=False, **arrays)
    replace_file(path, archive.getvalue())


def restore_checkpoint(path: Path, learner: Learner, task_digest: str) -> CheckpointHeader:
    """Give `learner` the state in `path`, if it was saved for the same task and learner type."""
    try:
        with path.open("rb") as file, np.lib.npyio.NpzFile(file) as archive:
            arrays = dict(archive)
        header = msgspec.json.decode(arrays.pop(_HEADER_NAME).item(), type=CheckpointHeader)
    except (zipfile.BadZipFile, KeyError, ValueError, msgspec.DecodeError) as error:
        raise OperatorError(
            f"{path} is not a readable checkpoint ({error}); without it, training restarts from "
            "round 1"
        ) from error
    for name, saved, expected in (
        ("task digest", header.task_digest, task_digest),
        ("learner type", header.learner_type, type(learner).__name__),
    ):
        if saved != expected:
            raise OperatorError(f"checkpoint {path} has {name} {saved}; expected {expected}")
    learner.set_state({name.removeprefix(_STATE_PREFIX): array for name, array in arrays.items()})
    return header
