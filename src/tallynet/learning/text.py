"""Text files as next-word examples. Each line is one message."""

import unicodedata
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import numpy as np
import regex

from tallynet.errors import OperatorError
from tallynet.learning.learner import Array
from tallynet.learning.next_word import Examples

# Classes 0 and 1 of every vocabulary. They occur in contexts, and never as targets.
MARKERS = ("<unknown>", "<start>")
UNKNOWN_CLASS, START_CLASS = range(len(MARKERS))

# The standard `re` module would split a word at a combining mark, such as a Devanagari vowel.
_WORD_PATTERN = regex.compile(r"[\p{L}\p{N}][\p{L}\p{M}\p{N}]*(?:'\p{L}[\p{L}\p{M}]*)*")


def split_words(line: str) -> list[str]:
    """Return the words of `line` in lower case and NFKC form, without punctuation."""
    normalized = unicodedata.normalize("NFKC", line).lower()
    return _WORD_PATTERN.findall(normalized.replace("\N{RIGHT SINGLE QUOTATION MARK}", "'"))


def read_messages(paths: Iterable[Path]) -> Iterator[list[str]]:
    return map(split_words, read_lines(paths))


def read_lines(paths: Iterable[Path]) -> Iterator[str]:
    """Yield each line of the UTF-8 files `paths`, without its line break."""
    for path in paths:
        try:
            with path.open(encoding="utf-8-sig") as file:
                for line in file:
                    if "\0" in line:
                        raise OperatorError(f"{path} contains NUL bytes; expected UTF-8 text")
                    yield line.removesuffix("\n")
        except UnicodeDecodeError as error:
            raise OperatorError(
                f"{path} is not UTF-8 text (byte {error.object[error.start]:#04x}: "
                f"{error.reason}); save it as UTF-8"
            ) from error


class Vocabulary:
    def __init__(self, words: Sequence[str]) -> None:
        self.words = tuple(words)
        self._classes = {word: index for index, word in enumerate(words)}

    @classmethod
    def from_messages(cls, messages: Iterable[list[str]], class_count: int) -> "Vocabulary":
        """Keep the most frequent words; ties go to the first in code point order."""
        counts = Counter(word for message in messages for word in message)
        ranking = sorted(counts, key=lambda word: (-counts[word], word))
        return cls([*MARKERS, *ranking][:class_count])

    def encode_examples(self, messages: Iterable[list[str]]) -> Examples:
        """Return one example for each word of `messages` that is in the vocabulary."""
        classes = np.fromiter(
            (index for message in messages for index in self._encode_message(message)), np.int32
        )
        positions = np.flatnonzero(classes >= len(MARKERS))
        contexts = np.stack([classes[positions - 2], classes[positions - 1]], axis=1)
        return Examples(contexts, classes[positions])

    def encode_context(self, message: list[str]) -> Array:
        """Return the context of the word that follows `message`."""
        return np.array(self._encode_message(message)[-2:], np.int32)

    def _encode_message(self, message: list[str]) -> list[int]:
        return [START_CLASS] * 2 + [self._classes.get(word, UNKNOWN_CLASS) for word in message]
