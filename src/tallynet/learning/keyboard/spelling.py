"""Elects words that are outside the vocabulary, such as slang.

Each round hashes words to slots. In each slot, a phone votes the spelling of its most frequent such
word, a few bits per probe. The bits are masked by the word's own fingerprint, so two words agree in
a probe only by chance: all probes of a slot elect the same word, and a word with too few votes
reveals no prefix. It is part of the task format.
"""

import hashlib
from collections.abc import Iterable, Iterator

import numpy as np

from tallynet.learning.learner import Array
from tallynet.tally.vector import ABSTAIN

MAXIMUM_WORD_BYTES = 25
_FINGERPRINT_BYTES = 2
_HEADER_BYTES = _FINGERPRINT_BYTES + 1  # and the length
_SLOT_BITS = 8 * (_HEADER_BYTES + MAXIMUM_WORD_BYTES)


class Spelling:
    """Probe `chunk * slot_count + slot` has one chunk of a slot, so no slice has a whole word."""

    def __init__(self, class_count: int, maximum_probe_count: int) -> None:
        self._chunk_bits = class_count.bit_length() - 1
        self._chunk_count = -(-_SLOT_BITS // self._chunk_bits)
        self._slot_count = maximum_probe_count // self._chunk_count
        self.probe_count = self._slot_count * self._chunk_count

    def create_vote(self, round_number: int, words: Iterable[str]) -> Array:
        """Give each slot to the first of `words` that hashes to it."""
        vote = np.full((self._chunk_count, self._slot_count), ABSTAIN, np.int32)
        for word in words if self._slot_count else ():
            content = word.encode()
            slot, fingerprint = self._hash_word(round_number, content)
            if vote[0, slot] == ABSTAIN and len(content) <= MAXIMUM_WORD_BYTES:
                body = (bytes([len(content)]) + content).ljust(1 + MAXIMUM_WORD_BYTES, b"\0")
                data = np.frombuffer(fingerprint + _mask_body(fingerprint, body), np.uint8)
                shape = (self._count_chunks(content), self._chunk_bits)
                bits = np.unpackbits(data, count=shape[0] * shape[1]).reshape(shape)
                vote[: len(bits), slot] = bits @ (1 << np.arange(self._chunk_bits))
        return vote.ravel()

    def read_words(
        self, round_number: int, labels: Array, exponents: Array
    ) -> Iterator[tuple[str, int]]:
        """Yield each elected word and its count exponent. A tie can leave a slot without one."""
        shape = (self._chunk_count, self._slot_count)
        chunks, exponents = labels.reshape(shape).T, exponents.reshape(shape).T
        for slot in np.flatnonzero(chunks[:, 0] != ABSTAIN).tolist():
            bits = chunks[slot, :, None] >> np.arange(self._chunk_bits) & 1
            data = np.packbits(bits.ravel()[:_SLOT_BITS]).tobytes()
            fingerprint = data[:_FINGERPRINT_BYTES]
            body = _mask_body(fingerprint, data[_FINGERPRINT_BYTES:])
            content = body[1 : 1 + body[0]]
            exponent = int(exponents[slot, : self._count_chunks(content)].min())
            word = content.decode(errors="replace")
            if exponent >= 0 and self._hash_word(round_number, word.encode()) == (
                slot,
                fingerprint,
            ):
                yield word, exponent

    def _count_chunks(self, content: bytes) -> int:
        return -(-8 * (_HEADER_BYTES + len(content)) // self._chunk_bits)

    def _hash_word(self, round_number: int, content: bytes) -> tuple[int, bytes]:
        digest = hashlib.sha256(round_number.to_bytes(8, "little") + content).digest()
        return int.from_bytes(digest[-8:], "little") % self._slot_count, digest[:_FINGERPRINT_BYTES]


def _mask_body(fingerprint: bytes, body: bytes) -> bytes:
    """Masking twice restores `body`."""
    mask = hashlib.shake_128(fingerprint).digest(len(body))
    return bytes(left ^ right for left, right in zip(body, mask, strict=True))
