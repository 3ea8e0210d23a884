"""Recognizes the part of an edited text that the phone has voted, which its labels may contain."""

import difflib
import itertools
import zlib
from typing import NamedTuple

import numpy as np

from tallynet.learning.keyboard.tokens import Text
from tallynet.learning.learner import Array
from tallynet.learning.text import START_CLASS

MAX_DELETED_MESSAGE_COUNT = 2**16


def compute_message_checksums(text: Text) -> Array:
    """Return 16 bits for each message, which are too few to recover a deleted one."""
    messages = np.split(text.tokens, np.flatnonzero(text.tokens == START_CLASS))[1:]
    lines = (" ".join([text.words[token] for token in item.tolist()]) for item in messages)
    return np.fromiter((zlib.crc32(line.encode()) & 0xFFFF for line in lines), np.uint16)


class VotedText(NamedTuple):
    checksums: Array = np.zeros(0, np.uint16)  # of whole messages; a deleted one may return
    remainder_count: Array = np.array(0)  # of the voted tokens that follow those messages
    remainder_checksums: Array = np.zeros(0, np.uint16)

    def add_prefix(self, text: Text, token_count: int) -> "VotedText":
        """Return a record that also covers the first `token_count` tokens of `text`."""
        starts = _list_message_starts(text)
        message_count = int(starts.searchsorted(token_count, side="right")) - 1
        message_count *= message_count > 1  # a single checksum is never matched
        new, old = compute_message_checksums(text)[:message_count].tolist(), self.checksums.tolist()
        merged: list[int] = []
        operation = ""
        for operation, *bounds in difflib.SequenceMatcher(None, new, old).get_opcodes():
            merged += old[bounds[2] : bounds[3]]
            merged += [] if operation == "equal" else new[bounds[0] : bounds[1]]
        checksums = np.array(merged[-len(new) - MAX_DELETED_MESSAGE_COUNT :], np.uint16)
        if not token_count or (new and operation == "insert"):  # the record keeps its end
            return self._replace(checksums=checksums)
        remainder = Text(text.words, text.tokens[starts[message_count] : token_count])
        return VotedText(
            checksums, np.array(len(remainder.tokens)), compute_message_checksums(remainder)
        )

    def count_tokens(self, text: Text) -> int:
        """Return the end of what edits and deletions have left of the voted text."""
        if not len(self.checksums):
            return min(int(self.remainder_count), len(text.tokens))
        checksums = compute_message_checksums(text).tolist()
        matcher = difflib.SequenceMatcher(None, checksums, self.checksums.tolist())
        # One checksum alone can match by chance.
        blocks = [block for block in matcher.get_matching_blocks() if block.size > 1]
        start, voted_start, size = max(blocks, default=(0, len(self.checksums), 0))
        starts: list[int] = _list_message_starts(text)[start + size :].tolist()
        length = int(self.remainder_count)
        if voted_start + size == len(self.checksums):
            return min(starts[0] + length, len(text.tokens))
        for first, end in itertools.pairwise(starts):  # a message before the remainder is gone
            prefix = Text(text.words, text.tokens[first : min(first + length, end)])
            if np.array_equal(compute_message_checksums(prefix), self.remainder_checksums):
                return first + len(prefix.tokens)
        return starts[0]


def _list_message_starts(text: Text) -> Array:
    """The last item is the end of the text."""
    return np.append(np.flatnonzero(text.tokens == START_CLASS), len(text.tokens))
