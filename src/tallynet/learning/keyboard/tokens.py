"""Text as one array of tokens, in which `START_CLASS` precedes each message."""

import array
import re
import unicodedata
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import numpy as np
import regex

from tallynet.learning.keyboard.emoji import EMOJI_PATTERN, qualify_emoji, remove_selectors
from tallynet.learning.keyboard.hangul import decompose_hangul
from tallynet.learning.learner import Array
from tallynet.learning.text import MARKERS, START_CLASS, UNKNOWN_CLASS

ABSENT = -1  # in a context, the columns before the start of the message
HELD_OUT_DIVISOR = 10
MINIMUM_HELD_OUT_TEXT_COUNT = 1_000  # a part of fewer tokens cannot tell two models apart
MAXIMUM_HELD_OUT_COUNT = 2_000

_EMOJI_PART = r"\p{Extended_Pictographic}\p{Emoji_Modifier}\ufe0f\U000e0020-\U000e007f"
# Soft hyphens, joiners and direction marks, except inside an emoji. U+200B separates words.
_IGNORABLE_PATTERN = regex.compile(
    rf"(?<![{_EMOJI_PART}])(?:(?!\u200b)\p{{Default_Ignorable_Code_Point}})+"
)
# The standard `re` module would split a word at a combining mark, such as a Devanagari vowel.
_WORD_PATTERN = regex.compile(
    r"[\p{L}\p{N}][\p{L}\p{M}\p{N}]*(?:'\p{L}[\p{L}\p{M}]*)*"
    r"|(?![©®])(?=[\p{Extended_Pictographic}\p{Regional_Indicator}])\X"
)
_ASCII_WORD_PATTERN = re.compile(r"[a-z0-9]+(?:'[a-z]+)*")  # the same rule, faster


def normalize_text(text: str) -> str:
    """Return `text` in lower case and NFKC form, with one spelling of each word."""
    return (
        unicodedata.normalize("NFKC", _IGNORABLE_PATTERN.sub("", text))
        .lower()
        .replace("i\N{COMBINING DOT ABOVE}", "i")  # the lower case of the Turkish İ
        .replace("\N{RIGHT SINGLE QUOTATION MARK}", "'")
        .replace("\N{MODIFIER LETTER APOSTROPHE}", "'")
    )


def split_words(line: str) -> list[str]:
    """The rule of the tasks whose tokenizer is named "words", so it must not change."""
    if line.isascii():
        return _ASCII_WORD_PATTERN.findall(line.lower())
    return _WORD_PATTERN.findall(normalize_text(line))


def split_words_and_emoji(line: str) -> list[str]:
    """Return the normalized words and emoji of `line`, without punctuation."""
    if line.isascii():
        return split_words(line)
    words = []
    for index, part in enumerate(EMOJI_PATTERN.split(line)):  # NFKC turns some emoji into letters
        words += [qualify_emoji(part)] if index % 2 else split_words(part.replace("™", " "))
    return words


def compute_prefix_key(text: str) -> str:
    """Return a string that starts with the key of each state of `text` while it is typed."""
    if text.isascii():
        return text.lower()
    if EMOJI_PATTERN.match(text):
        return remove_selectors(text)
    final_sigma, sigma = "\N{GREEK SMALL LETTER FINAL SIGMA}", "\N{GREEK SMALL LETTER SIGMA}"
    return decompose_hangul(normalize_text(text).replace(final_sigma, sigma))


class Tokenizer(NamedTuple):
    """A task stores `name`, and refuses a tokenizer with another one."""

    name: str
    split_line: Callable[[str], list[str]]
    compute_prefix_key: Callable[[str], str] = str

    def match_prefix(self, words: Iterable[str], prefix: str) -> Array:
        """Return whether each of `words` completes `prefix`."""
        key = self.compute_prefix_key(prefix)
        return np.array(
            [not key or self.compute_prefix_key(word).startswith(key) for word in words]
        )


WORD_TOKENIZER = Tokenizer("words and emoji", split_words_and_emoji, compute_prefix_key)
FIRST_WORD_TOKENIZER = Tokenizer("words", split_words, compute_prefix_key)  # of stored tasks


class Text(NamedTuple):
    words: Sequence[str]  # by token
    tokens: Array


def encode_lines(
    lines: Iterable[str], tokenizer: Tokenizer, words: Sequence[str] = MARKERS
) -> Text:
    """Return one message per line. A word that is not in `words` gets the next free token."""
    indices = defaultdict(None, zip(words, range(len(words)), strict=True))
    indices.default_factory = indices.__len__
    tokens = array.array("i")
    for line in lines:
        tokens.append(START_CLASS)
        tokens.extend(map(indices.__getitem__, tokenizer.split_line(line)))
    return Text(list(indices), np.frombuffer(tokens, np.intc))


def remove_empty_messages(tokens: Array) -> Array:
    is_word = tokens != START_CLASS
    return np.asarray(tokens[is_word | np.roll(is_word, -1)])


def mask_private_words(tokens: Array, class_count: int) -> Array:
    """Replace each token that is outside the task's vocabulary with `UNKNOWN_CLASS`."""
    return np.where(tokens < class_count, tokens, UNKNOWN_CLASS)


def find_word_positions(tokens: Array) -> Array:
    return np.flatnonzero(tokens != START_CLASS)


def select_contexts(tokens: Array, positions: Array, length: int) -> Array:
    """Return the `length` tokens before each position, back to the start of its message."""
    contexts = np.full((len(positions), length), ABSENT, np.int32)
    is_inside = np.ones(len(positions), np.bool_)
    for distance in range(1, length + 1):
        previous = tokens.take(positions - distance, mode="clip")
        np.copyto(contexts[:, -distance], previous, where=is_inside)
        is_inside &= previous != START_CLASS
    return contexts


def select_padded_contexts(tokens: Array, positions: Array, length: int) -> Array:
    """Return contexts for a network, which has no input for `ABSENT`."""
    contexts = select_contexts(tokens, positions, length)
    return np.where(contexts == ABSENT, START_CLASS, contexts)


def split_held_out(tokens: Array, voted_count: int = 0) -> tuple[Array, Array]:
    """Return the messages to learn from, and the newest ones, on which models are compared.

    A growing text never holds out a token that was learned, so a short one leaves its end unused.
    The first `voted_count` tokens are never held out.
    """
    size = min(len(tokens) // HELD_OUT_DIVISOR, MAXIMUM_HELD_OUT_COUNT)
    first_size = MINIMUM_HELD_OUT_TEXT_COUNT // HELD_OUT_DIVISOR
    position = max(len(tokens) - size, MINIMUM_HELD_OUT_TEXT_COUNT - first_size, voted_count)
    if len(tokens) - position < first_size:
        return tokens[:position], tokens[:0]
    return split_tokens(tokens, position)


def split_tokens(tokens: Array, position: int) -> tuple[Array, Array]:
    """The rest of a message that the split cuts is a new message."""
    return tokens[:position], np.append(np.int32(START_CLASS), tokens[position:])
