"""Recognizes the part of an edited text that the phone has voted, which its labels may contain."""

import difflib
import zlib

import numpy as np

from tallynet.learning.keyboard.tokens import Text
from tallynet.learning.learner import Array
from tallynet.learning.text import START_CLASS

NO_CHECKSUMS = np.zeros(0, np.uint16)


def compute_message_checksums(text: Text) -> Array:
    """Return 16 bits for each message, which are too few to recover a deleted one."""
    messages = np.split(text.tokens, np.flatnonzero(text.tokens == START_CLASS))[1:]
    lines = (" ".join([text.words[token] for token in item.tolist()]) for item in messages)
    return np.fromiter((zlib.crc32(line.encode()) & 0xFFFF for line in lines), np.uint16)


def count_voted_tokens(text: Text, voted_checksums: Array) -> int:
    """Return the end of the last message that edits and deletions have left of the voted text."""
    if not len(voted_checksums):
        return 0
    checksums = compute_message_checksums(text).tolist()
    blocks = difflib.SequenceMatcher(
        None, checksums, voted_checksums.tolist()
    ).get_matching_blocks()
    # One checksum alone can match by chance.
    message_count = max((block.a + block.size for block in blocks if block.size > 1), default=0)
    starts = np.append(np.flatnonzero(text.tokens == START_CLASS), len(text.tokens))
    return int(starts[message_count])
