"""Reads the words that earlier releases have elected in the spelling probes of a format 2 task.

Each round hashed words to slots, and a phone voted a whole word in each, masked by the word's
fingerprint. Anyone could read such a vote, so phones now abstain on these probes.
"""

import hashlib
from collections.abc import Iterator

import numpy as np

from tallynet.learning.learner import Array
from tallynet.tally.vector import ABSTAIN

MAXIMUM_WORD_BYTES = 25
_FINGERPRINT_BYTES = 2
_HEADER_BYTES = _FINGERPRINT_BYTES + 1  # and the length
_SLOT_BITS = 8 * (_HEADER_BYTES + MAXIMUM_WORD_BYTES)


class MaskedSpelling:
    """Probe `chunk * slot_count + slot` has one chunk of a slot."""

    def __init__(self, class_count: int, maximum_probe_count: int) -> None:
        self._chunk_bits = class_count.bit_length() - 1
        self._chunk_count = -(-_SLOT_BITS // self._chunk_bits)
        self._slot_count = maximum_probe_count // self._chunk_count
        self.probe_count = self._slot_count * self._chunk_count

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
