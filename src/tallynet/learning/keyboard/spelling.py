"""Elects words that are outside the vocabulary, such as slang, one symbol in each round.

The labels grow a trie of public prefixes, as in TrieHH (Zhu et al., AISTATS 2020). For each of its
words, a phone votes one *edge*: the symbol after the longest public prefix, and whether exactly one
more symbol follows. Nothing else of the word affects the vote. That flag takes the place of an end
marker, whose vote would reveal a private word that is the beginning of a public one.

It is part of the task format. journal/decisions/learning-spelling.md has the alternatives.
"""

import unicodedata
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from tallynet.learning.keyboard.emoji import EMOJI_PATTERN
from tallynet.learning.keyboard.words import (
    APOSTROPHE_TABLE,
    TypedWord,
    convert_to_lower_case,
    split_typed_words,
)
from tallynet.learning.learner import Array
from tallynet.tally.vector import ABSTAIN

MAXIMUM_SYMBOL_COUNT = 40
MAXIMUM_ALPHABET_SIZE = 256
MAXIMUM_PREFIX_COUNT = 2**16
# The trie starts again after this many rounds, so that a phone that has missed one can vote again.
EPOCH_ROUND_COUNT = 100
_BYTE_COUNT = 256
_ROTATION_MULTIPLIER = 7919
_JOINERS = "\u200c\u200d\ufe0f"


class PrefixTrie(NamedTuple):
    """A prefix has the character `chr(2 * symbol + flag)` for each of its edges."""

    round: int  # whose votes extend it
    prefixes: Sequence[str]  # the root, then the oldest first; empty if a round is missing

    @classmethod
    def create_unknown(cls, round_number: int) -> "PrefixTrie":
        """Return what a phone knows of the trie of `round_number` without the earlier labels."""
        return cls(round_number, [""] if round_number % EPOCH_ROUND_COUNT == 1 else [])


def select_alphabet(words: Iterable[str]) -> str:
    """Return the characters that are one symbol. Each other one is its bytes in UTF-8."""
    letters = (letter for letter, _ in Counter("".join(words)).most_common())
    characters = _JOINERS + "".join(letter + letter.upper() for letter in letters)
    alphabet = (character for character in dict.fromkeys(characters) if not character.isascii())
    return "".join(alphabet)[:MAXIMUM_ALPHABET_SIZE]


def list_spellings(word: TypedWord) -> list[str]:
    """With the lower case too, phones that capitalize a word differently still elect it."""
    if EMOJI_PATTERN.fullmatch(word.key):
        return [word.key]
    form = unicodedata.normalize("NFC", word.form.translate(APOSTROPHE_TABLE))
    return list(dict.fromkeys([form, convert_to_lower_case(form)]))


class Spelling:
    """A *cell* is `prefix_index * edge_count + edge`. Each has its own probe and class."""

    def __init__(self, class_count: int, probe_count: int, alphabet: str) -> None:
        self.probe_count = probe_count
        self._symbols = {letter: _BYTE_COUNT + index for index, letter in enumerate(alphabet)}
        self._contents = [*(bytes([n]) for n in range(_BYTE_COUNT)), *map(str.encode, alphabet)]
        self._edge_count = 2 * len(self._contents)
        self._capacity = min(probe_count * class_count // self._edge_count, MAXIMUM_PREFIX_COUNT)

    def encode_word(self, word: str) -> str:
        """Return the edges of `word`, or none if it is too short or too long to be spelled."""
        symbols = [
            symbol
            for letter in word
            for symbol in ([self._symbols[letter]] if letter in self._symbols else letter.encode())
        ]
        if not 2 <= len(symbols) <= MAXIMUM_SYMBOL_COUNT:
            return ""
        flag_index = len(symbols) - 2
        return "".join(chr(2 * symbol + (i == flag_index)) for i, symbol in enumerate(symbols))

    def decode_edges(self, edges: str) -> str:
        return b"".join(self._contents[ord(edge) // 2] for edge in edges).decode(errors="replace")

    def create_vote(self, trie: PrefixTrie, words: Iterable[str]) -> Array:
        """Give each probe to the first of `words` whose next edge belongs to it."""
        vote = np.full(self.probe_count, ABSTAIN, np.int32)
        indices = dict(zip(trie.prefixes, range(self._capacity), strict=False))
        for edges in map(self.encode_word, words if indices else ()):
            length = next((n for n in reversed(range(len(edges))) if edges[:n] in indices), None)
            if length is not None:
                cell = indices[edges[:length]] * self._edge_count + ord(edges[length])
                class_index = cell // self.probe_count
                probe = (cell + self._get_rotation(trie, class_index)) % self.probe_count
                if vote[probe] == ABSTAIN:
                    vote[probe] = class_index
        return vote

    def list_paths(self, trie: PrefixTrie, vector: Array) -> dict[int, str]:
        """Return the prefix and the next edge that each probe of a vote or of labels names."""
        paths = {}
        for probe in np.flatnonzero(vector != ABSTAIN).tolist():
            class_index = int(vector[probe])
            offset = (probe - self._get_rotation(trie, class_index)) % self.probe_count
            index, edge = divmod(class_index * self.probe_count + offset, self._edge_count)
            if index < len(trie.prefixes):
                paths[probe] = trie.prefixes[index] + chr(edge)
        return paths

    def extend_trie(
        self, trie: PrefixTrie, labels: Array, exponents: Array
    ) -> tuple[PrefixTrie, list[tuple[str, int]]]:
        """Return the next round's trie, and each elected word with its count exponent."""
        paths, known_prefixes = self.list_paths(trie, labels), set(trie.prefixes)
        prefixes, words = list(trie.prefixes), []
        # A full trie keeps the prefixes that come last: the longest, so that words get finished.
        for probe in sorted(paths, key=lambda probe: (len(paths[probe]), exponents[probe])):
            path = paths[probe]
            if len(path) > 1 and ord(path[-2]) % 2:
                if _is_plain_word(word := self.decode_edges(path)):
                    words.append((word, int(exponents[probe])))
            elif path not in known_prefixes and len(path) < MAXIMUM_SYMBOL_COUNT:
                prefixes.append(path)
        del prefixes[1 : 1 + max(len(prefixes) - self._capacity, 0)]
        if trie.round % EPOCH_ROUND_COUNT == 0:
            prefixes = [""]
        return PrefixTrie(trie.round + 1, prefixes), words

    def _get_rotation(self, trie: PrefixTrie, class_index: int) -> int:
        """Two cells that compete for a probe in one round have different ones in the next."""
        return class_index * trie.round * _ROTATION_MULTIPLIER


def _is_plain_word(text: str) -> bool:
    """A dictionary may split a word that has no context, so several parts are accepted."""
    words = split_typed_words(text)
    return "".join(word.form for word in words if word.is_plain) == text
