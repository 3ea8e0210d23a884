"""The task file: the vocabulary and the probes that all text learners of a network share."""

from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from tallynet.errors import OperatorError
from tallynet.learning.bridge import Bridge
from tallynet.learning.next_word import select_distinct_contexts
from tallynet.learning.task import Task
from tallynet.learning.text import UNKNOWN_CLASS, Vocabulary, read_messages
from tallynet.runtime.files import write_new_file

# With rotation, the pool holds at most this many times the probes of one round.
POOL_SIZE_FACTOR = 10
_PROBE_TYPE = np.dtype("<i4")


class _TaskFile(msgspec.Struct):
    format_version: Literal[1]
    words: tuple[str, ...]
    probe_pool: bytes  # pairs of little-endian int32 class indices
    probe_count: int
    rotation_count: int
    bridge: Bridge | None
    digest: str


def build_text_task(
    paths: Sequence[Path], class_count: int, probe_count: int, rotation_percent: int
) -> Task:
    """Build a task from public text. Both counts are reduced to what the text supplies."""
    vocabulary = Vocabulary.from_messages(read_messages(paths), class_count)
    contexts = vocabulary.encode_examples(read_messages(paths)).contexts
    contexts = contexts[contexts[:, 1] != UNKNOWN_CLASS]
    if len(contexts) == 0:
        raise OperatorError(f"no probe can be built from {', '.join(map(str, paths))}: no words")
    pool_size = probe_count * (POOL_SIZE_FACTOR if rotation_percent else 1)
    pool = select_distinct_contexts(np.random.default_rng(0).permutation(contexts), pool_size)
    probe_count = min(probe_count, len(pool))
    rotation_count = probe_count * rotation_percent // 100 if len(pool) > probe_count else 0
    return Task(pool, len(vocabulary.words), probe_count, rotation_count, vocabulary.words)


def write_text_task(path: Path, task: Task) -> None:
    """Create `path`, which must not exist."""
    pool = task.probe_pool.astype(_PROBE_TYPE).tobytes()
    content = _TaskFile(
        1,
        task.class_names,
        pool,
        task.probe_count,
        task.rotation_count,
        task.bridge,
        task.compute_digest(),
    )
    write_new_file(path, msgspec.msgpack.encode(content), mode=0o644)


def read_text_task(path: Path) -> Task:
    try:
        content = msgspec.msgpack.decode(path.read_bytes(), type=_TaskFile)
        pool = np.frombuffer(content.probe_pool, _PROBE_TYPE).reshape(-1, 2)
        task = Task(
            pool,
            len(content.words),
            content.probe_count,
            content.rotation_count,
            content.words,
            content.bridge,
        )
    except (msgspec.DecodeError, ValueError) as error:
        raise OperatorError(f"{path} is not a task file of `tallynet learn`: {error}") from error
    if task.compute_digest() != content.digest:
        raise OperatorError(f"{path} is damaged: its content does not match its digest")
    return task
