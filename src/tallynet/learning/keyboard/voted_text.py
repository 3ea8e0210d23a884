"""Recognizes the part of an edited text that the phone has voted, which its labels may contain."""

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
    """Return the length of the longest prefix that deletions can have left of the voted text."""
    if not len(voted_checksums):
        return 0
    remaining = iter(voted_checksums.tolist())
    starts = np.flatnonzero(text.tokens == START_CLASS).tolist()
    messages = zip(starts, compute_message_checksums(text).tolist(), strict=True)
    return next((start for start, item in messages if item not in remaining), len(text.tokens))
