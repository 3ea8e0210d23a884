"""Text as one array of tokens, in which `START_CLASS` precedes each message."""

import array
import re
import unicodedata
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple, TypeVar

import numpy as np
import regex

from tallynet.learning.keyboard.emoji import EMOJI_PATTERN, qualify_emoji
from tallynet.learning.keyboard.prefixes import compile_prefix
from tallynet.learning.keyboard.words import (
    TypedWord,
    convert_to_lower_case,
    normalize_word,
    split_typed_words,
    split_word_keys,
)
from tallynet.learning.learner import Array
from tallynet.learning.text import MARKERS, START_CLASS, UNKNOWN_CLASS

ABSENT = -1  # in a context, the columns before the start of the message
_Word = TypeVar("_Word")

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
    text = convert_to_lower_case(unicodedata.normalize("NFKC", _IGNORABLE_PATTERN.sub("", text)))
    return text.replace("\u2019", "'").replace("\N{MODIFIER LETTER APOSTROPHE}", "'")


def split_words(line: str) -> list[str]:
    """The rule of the tasks whose tokenizer is named "words", so it must not change."""
    if line.isascii():
        return _ASCII_WORD_PATTERN.findall(line.lower())
    return _WORD_PATTERN.findall(normalize_text(line))


def split_words_and_emoji(line: str) -> list[str]:
    """The rule of the tasks whose tokenizer is named "words and emoji", so it must not change."""
    if line.isascii():
        return split_words(line)
    words = []
    for index, part in enumerate(EMOJI_PATTERN.split(line)):  # NFKC turns some emoji into letters
        words += [qualify_emoji(part)] if index % 2 else split_words(part.replace("™", " "))
    return words


class Tokenizer(NamedTuple):
    """A task stores `name`, and refuses a tokenizer with another one."""

    name: str
    split_line: Callable[[str], list[str]]
    # Returns a function that tells whether a word completes the prefix.
    compile_prefix: Callable[[str], Callable[[str], bool]] = lambda prefix: (
        lambda word: word.startswith(prefix)
    )
    # Without it, words are suggested as `split_line` returns them, and are never spelled.
    split_typed_line: Callable[[str], list[TypedWord]] | None = None
    normalize_word: Callable[[str], str] = str

    def match_prefix(self, words: Sequence[str], prefix: str) -> Array:
        """Return whether each of `words` completes `prefix`."""
        if not prefix:
            return np.ones(len(words), np.bool_)
        return np.fromiter(map(self.compile_prefix(prefix), words), np.bool_)


WORD_TOKENIZER = Tokenizer(
    "unicode words", split_word_keys, compile_prefix, split_typed_words, normalize_word
)
STORED_TOKENIZERS = {  # of tasks of format 2
    "words": Tokenizer("words", split_words, compile_prefix),
    "words and emoji": Tokenizer("words and emoji", split_words_and_emoji, compile_prefix),
}


class Text(NamedTuple):
    words: Sequence[str]  # by token
    tokens: Array


def encode_lines(
    lines: Iterable[str], tokenizer: Tokenizer, words: Sequence[str] = MARKERS
) -> Text:
    """Return one message per line. A word that is not in `words` gets the next free token."""
    return Text(*index_words(map(tokenizer.split_line, lines), words))


def index_words(
    messages: Iterable[Iterable[_Word]], words: Sequence[_Word]
) -> tuple[list[_Word], Array]:
    """Return `words` with the new ones appended, and the index of each word of `messages`."""
    indices = defaultdict(None, zip(words, range(len(words)), strict=True))
    indices.default_factory = indices.__len__
    tokens = array.array("i")
    for message in messages:
        tokens.append(START_CLASS)
        tokens.extend(map(indices.__getitem__, message))
    return list(indices), np.frombuffer(tokens, np.intc)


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


def split_tokens(tokens: Array, position: int) -> tuple[Array, Array]:
    """The rest of a message that the split cuts is a new message."""
    return tokens[:position], np.append(np.int32(START_CLASS), tokens[position:])
