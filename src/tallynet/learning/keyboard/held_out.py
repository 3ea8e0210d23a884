"""Decides which messages a phone holds out from its votes and its training, to compare models.

A keyed hash of its words assigns each message, so sorting, moving and deleting change no other
assignment. The hash includes the number of earlier copies, so a frequent phrase is on both sides.
"""

import hashlib
import itertools
import zlib
from collections import Counter
from typing import NamedTuple

import numpy as np

from tallynet.learning.keyboard.tokens import Text
from tallynet.learning.learner import Array
from tallynet.learning.text import START_CLASS

HELD_OUT_DIVISOR = 10
# A text with fewer words and line ends is voted whole. Its messages are never held out later.
MINIMUM_HELD_OUT_TEXT_COUNT = 1_000
MINIMUM_HELD_OUT_COUNT = 50  # fewer tokens cannot tell two models apart
MAXIMUM_HELD_OUT_COUNT = 2_000  # the newest ones are scored
MAXIMUM_MESSAGE_WORD_COUNT = 100
_KEY_BYTES = 8


class HeldOutRule(NamedTuple):
    key: Array = np.zeros(0, np.uint8)  # empty until the text is long enough
    # Of the messages that were voted whatever their hash. 16 bits cannot recover a deleted one.
    voted_checksums: Array = np.zeros(0, np.uint16)

    def update_for_text(self, text: Text) -> "HeldOutRule":
        """Return the rule to store before a vote or a training uses `text`."""
        if len(text.tokens) < MINIMUM_HELD_OUT_TEXT_COUNT:
            return self.add_voted_messages(text, len(text.tokens))
        if len(self.key):
            return self
        # With one key for all phones, none would vote a rare phrase that they all hold out. A
        # random key would make a command without a checkpoint give another result each time.
        digest = hashlib.sha256(b"\n".join(sorted(_list_messages(text)))).digest()
        return self._replace(key=np.frombuffer(digest[:_KEY_BYTES], np.uint8))

    def add_voted_messages(self, text: Text, token_count: int) -> "HeldOutRule":
        """Never hold out the messages that start in the first `token_count` tokens of `text`."""
        message_count = np.count_nonzero(text.tokens[:token_count] == START_CLASS)
        counts = Counter(map(_compute_checksum, _list_messages(text)[:message_count]))
        counts |= Counter[int](self.voted_checksums.tolist())
        return self._replace(voted_checksums=np.array(sorted(counts.elements()), np.uint16))

    def mask_tokens(self, text: Text) -> Array:
        """Return whether each token of `text` is held out."""
        key, voted_checksums = self.update_for_text(text)
        voted_counts, copy_counts = Counter(voted_checksums.tolist()), Counter[bytes]()
        is_held_out = []
        for message in _list_messages(text):
            number = copy_counts[message]
            copy_counts[message] += 1
            digest = hashlib.sha256(key.tobytes() + number.to_bytes(4, "little") + message).digest()
            is_selected = int.from_bytes(digest[:4], "little") % HELD_OUT_DIVISOR == 0
            is_held_out.append(is_selected and number >= voted_counts[_compute_checksum(message)])
        lengths = np.diff(np.flatnonzero(text.tokens == START_CLASS), append=len(text.tokens))
        return np.repeat(np.array(is_held_out, np.bool_), lengths)


def split_long_messages(tokens: Array) -> Array:
    """Insert message starts, so that a text without line ends has parts to hold out."""
    starts = np.flatnonzero(tokens == START_CLASS)
    word_indices = np.arange(len(tokens)) - starts.repeat(np.diff(starts, append=len(tokens))) - 1
    is_cut = (word_indices > 0) & (word_indices % MAXIMUM_MESSAGE_WORD_COUNT == 0)
    return np.insert(tokens, np.flatnonzero(is_cut), START_CLASS)


def select_scored_tokens(held_out: Array) -> Array:
    """Return the newest messages of `held_out`, or none if it is too short for a comparison."""
    starts = np.flatnonzero(held_out == START_CLASS)
    if len(held_out) < MINIMUM_HELD_OUT_COUNT:
        return held_out[:0]
    return held_out[starts[starts.searchsorted(len(held_out) - MAXIMUM_HELD_OUT_COUNT)] :]


def count_positionally_voted_tokens(text: Text) -> int:
    """Releases with checkpoint formats 1 to 3 voted a text up to its newest tenth."""
    return len(text.tokens) - min(len(text.tokens) // HELD_OUT_DIVISOR, MAXIMUM_HELD_OUT_COUNT)


def _list_messages(text: Text) -> list[bytes]:
    words = np.array(text.words, object)[text.tokens].tolist()
    bounds = [*np.flatnonzero(text.tokens == START_CLASS).tolist(), len(words)]
    return [" ".join(words[start:stop]).encode() for start, stop in itertools.pairwise(bounds)]


def _compute_checksum(message: bytes) -> int:
    return zlib.crc32(message) & 0xFFFF
