"""Recognizes the part of an edited text that the phone has voted, which its labels may contain."""

import difflib
import math
import zlib
from collections import Counter
from typing import NamedTuple

import numpy as np

from tallynet.learning.keyboard.tokens import Text
from tallynet.learning.learner import Array
from tallynet.learning.text import START_CLASS

MAX_DELETED_MESSAGE_COUNT = 2**16
# Its inverse is about the highest rate at which new messages are mistaken for moved ones.
MIN_LIKELIHOOD_RATIO = 10_000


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
        merged, has_same_end = _merge_checksums(new, old)
        checksums = np.array(merged[-len(new) - MAX_DELETED_MESSAGE_COUNT :], np.uint16)
        if not token_count or (new and has_same_end):
            return self._replace(checksums=checksums)
        remainder = Text(text.words, text.tokens[starts[message_count] : token_count])
        return VotedText(
            checksums, np.array(len(remainder.tokens)), compute_message_checksums(remainder)
        )

    def count_tokens(self, text: Text) -> int:
        """Return the end of what edits, moves and deletions have left of the voted text."""
        if not len(self.checksums) and not self.remainder_count:
            return 0
        checksums, voted = compute_message_checksums(text).tolist(), self.checksums.tolist()
        matcher = difflib.SequenceMatcher(None, checksums, voted)
        # One checksum alone can match by chance.
        blocks = [block for block in matcher.get_matching_blocks() if block.size > 1]
        start, voted_start, size = max(blocks, default=(0, len(voted), 0))
        aligned_count = start + size
        starts: list[int] = _list_message_starts(text).tolist()
        end = max(
            starts[_count_voted_messages(checksums, voted, aligned_count)],
            self._find_remainder_end(text, starts[aligned_count:]),
        )
        if voted_start + size == len(voted):  # the remainder may follow, with an edit
            end = max(end, starts[aligned_count] + int(self.remainder_count))
        return min(end, len(text.tokens))

    def mask_moved_tokens(self, text: Text, start: int) -> Array:
        """Mark each token from `start` on whose message may be voted, and has no earlier copy."""
        starts = _list_message_starts(text)
        checksums = compute_message_checksums(text)
        earlier = checksums[: starts.searchsorted(start, side="right") - 1]
        is_moved = np.isin(checksums, np.setdiff1d(self.checksums, earlier))
        return np.repeat(is_moved, np.diff(starts))[start:]

    def _find_remainder_end(self, text: Text, starts: list[int]) -> int:
        """Return the end of the remainder's first match at one of `starts`, or 0."""
        for first, end in zip(starts, starts[len(self.remainder_checksums) :], strict=False):
            prefix = Text(text.words, text.tokens[first:end][: int(self.remainder_count)])
            if np.array_equal(compute_message_checksums(prefix), self.remainder_checksums):
                return first + len(prefix.tokens)
        return 0


def _merge_checksums(new: list[int], old: list[int]) -> tuple[list[int], bool]:
    """Return the multiset union in the order of `new`, and whether its end is only in `old`."""
    deleted_counts = Counter(old) - Counter(new)
    merged: list[int] = []
    new_end = 0
    for operation, *bounds in difflib.SequenceMatcher(None, new, old).get_opcodes():
        for checksum in [] if operation == "equal" else old[bounds[2] : bounds[3]]:
            if deleted_counts[checksum]:
                deleted_counts[checksum] -= 1
                merged.append(checksum)
        if operation != "insert":
            merged += new[bounds[0] : bounds[1]]
            new_end = len(merged)
    return merged, new_end < len(merged)


def _count_voted_messages(checksums: list[int], voted: list[int], aligned_count: int) -> int:
    """Extend the first `aligned_count` of `checksums` over the rest of `voted`, in any order.

    A new message can match a deleted one, by a collision or as a repeated phrase. So this is a
    CUSUM test of "half of the messages here are unaligned voted ones" against "all are new".
    """
    voted_counts = Counter(voted)
    unaligned_counts = voted_counts - Counter(checksums[:aligned_count])
    unaligned_total = unaligned_counts.total()
    # The Good-Turing estimate of how often a checksum that occurs once recurs in as many messages.
    frequencies = Counter(voted_counts.values())
    singleton_rate = min(1, 2 * frequencies[2] / max(1, frequencies[1]))
    message_count = aligned_count
    score = threshold = math.log(MIN_LIKELIHOOD_RATIO)
    for index, checksum in enumerate(checksums[aligned_count:], aligned_count):
        ratio = 0.5
        if unaligned_counts[checksum]:
            moved_probability = unaligned_counts[checksum] / unaligned_total
            repeat_count = max(singleton_rate, voted_counts[checksum] - 1)
            new_probability = max(2**-16, repeat_count / len(voted))
            ratio = max(1, (1 + moved_probability / new_probability) / 2)
            unaligned_counts[checksum] -= 1
            unaligned_total -= 1
        # A text with no recognized message is probably a replacement, so it needs more evidence.
        score = max(0 if message_count else -threshold, score + math.log(ratio))
        if score >= threshold:
            score, message_count = threshold, index + 1
    return message_count


def _list_message_starts(text: Text) -> Array:
    """The last item is the end of the text."""
    return np.append(np.flatnonzero(text.tokens == START_CLASS), len(text.tokens))
