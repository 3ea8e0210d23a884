"""Task files of either format, and the models of format 1, whose probes are two-word contexts."""

import unicodedata
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
import numpy as np
import regex

from tallynet.learning.bridge import Bridge
from tallynet.learning.keyboard.task import MAXIMUM_TASK_BYTES, KeyboardTask, decode_task
from tallynet.learning.keyboard.tokens import WORD_TOKENIZER, Tokenizer
from tallynet.learning.learner import Array
from tallynet.learning.next_word import Examples, NextWordModel
from tallynet.learning.task import Task
from tallynet.learning.text import MARKERS, START_CLASS, UNKNOWN_CLASS
from tallynet.runtime.documents import parse_file

# The vocabulary of a format 1 task consists of the matches of this pattern, so it must not change.
_WORD_PATTERN = regex.compile(r"[\p{L}\p{N}][\p{L}\p{M}\p{N}]*(?:'\p{L}[\p{L}\p{M}]*)*")


class _Header(msgspec.Struct):
    format_version: int


class _TaskFile(_Header):
    words: tuple[str, ...]
    probe_pool: bytes  # pairs of little-endian int32 class indices
    probe_count: int
    rotation_count: int
    bridge: Bridge | None
    digest: str


def read_text_task(path: Path, tokenizer: Tokenizer | None = WORD_TOKENIZER) -> KeyboardTask | Task:
    """See `decode_task` for `tokenizer`."""
    return parse_file(path, lambda data: _decode_text_task(data, tokenizer), MAXIMUM_TASK_BYTES)


def _decode_text_task(data: bytes, tokenizer: Tokenizer | None) -> KeyboardTask | Task:
    try:
        if msgspec.msgpack.decode(data, type=_Header).format_version != 1:
            return decode_task(data, tokenizer)
        content = msgspec.msgpack.decode(data, type=_TaskFile)
    except msgspec.DecodeError as error:
        raise ValueError(f"it is not a task file of `tallynet learn`: {error}") from error
    pool = np.frombuffer(content.probe_pool, "<i4").reshape(-1, 2)
    sizes = (len(content.words), content.probe_count, content.rotation_count)
    task = Task(pool, *sizes, content.words, content.bridge)
    if task.compute_digest() != content.digest:
        raise ValueError("it is damaged: its content does not match its digest")
    return task


class Vocabulary:
    """The words and the tokenizer of a format 1 task."""

    def __init__(self, task: Task) -> None:
        self._words = task.class_names
        self._classes = {word: index for index, word in enumerate(self._words)}

    def encode_examples(self, lines: Iterable[str]) -> Examples:
        """Return one example for each word of `lines` that is in the vocabulary."""
        classes = np.fromiter((i for line in lines for i in self._encode_line(line)), np.int32)
        positions = np.flatnonzero(classes >= len(MARKERS))
        contexts = np.stack([classes[positions - 2], classes[positions - 1]], axis=1)
        return Examples(contexts, classes[positions])

    def suggest_words(
        self, model: NextWordModel, messages: Iterable[str], word_count: int, prefix: str
    ) -> Iterator[list[str]]:
        is_candidate = WORD_TOKENIZER.match_prefix(self._words, prefix)
        for message in messages:
            context: Array = np.array(self._encode_line(message)[-2:], np.int32)
            scores = model.score_words(context)
            indices = np.flatnonzero(is_candidate & np.isfinite(scores))
            best = indices[np.argsort(-scores[indices], kind="stable")[:word_count]]
            yield [self._words[index] for index in best]

    def _encode_line(self, line: str) -> list[int]:
        normalized = unicodedata.normalize("NFKC", line).lower()
        words = _WORD_PATTERN.findall(normalized.replace("\N{RIGHT SINGLE QUOTATION MARK}", "'"))
        return [START_CLASS] * 2 + [self._classes.get(word, UNKNOWN_CLASS) for word in words]
