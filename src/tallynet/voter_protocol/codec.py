"""The payload of a vote or of labels. Unlike `tally.codec`, it needs only DEFLATE and a sort."""

import zlib

import numpy as np
from numpy.typing import NDArray

from tallynet.tally.labels import Labels
from tallynet.tally.vector import ABSTAIN, IntegerArray, Vector, compute_vector_digest
from tallynet.voter_protocol.certificates import VerificationError
from tallynet.voter_protocol.fields import FormatError, Reader
from tallynet.voter_protocol.statements import NO_DIGEST, Result, Task

MAX_EXPONENT = 30
_RAW_DEFLATE = -15


def compute_max_payload_size(task: Task) -> int:
    """It also bounds the inflated stream: 2 bits, 3 class bytes and 1 exponent for each probe."""
    return 5 * task.probe_count + 1024


class PayloadCodec:
    def __init__(self, task: Task, base: Vector | None = None) -> None:
        """`base` has the labels of the previous round, which must have had the same `task`."""
        self._task = task
        self._base = np.full(task.probe_count, ABSTAIN, np.int32) if base is None else base
        self._order = np.argsort(self._base, kind="stable")
        self._sorted_base = self._base[self._order]
        self._plane_count = ((task.class_count - 1).bit_length() + 7) // 8

    def encode_payload(self, labels: Labels) -> bytes:
        """For a vote, pass `Labels(vector)`."""
        values = labels.vector[self._order]
        is_changed = values != self._sorted_base
        has_class = (changes := values[is_changed]) != ABSTAIN
        classes = changes[has_class]
        parts = [np.packbits(flags, bitorder="little") for flags in (is_changed, has_class)]
        parts += [(classes >> 8 * plane).astype(np.uint8) for plane in range(self._plane_count)]
        if labels.count_exponents is not None:
            parts.append(labels.count_exponents[labels.vector != ABSTAIN].astype(np.uint8))
        # A flush gives each part its own Huffman table.
        compressor = zlib.compressobj(wbits=_RAW_DEFLATE)
        blocks = [compressor.compress(p.tobytes()) + compressor.flush(zlib.Z_BLOCK) for p in parts]
        return b"".join(blocks) + compressor.flush()

    def decode_payload(self, payload: bytes, has_exponents: bool = False) -> Labels:
        reader = Reader(self._inflate_payload(payload))
        try:
            labels = self._read_labels(reader, has_exponents)
        except FormatError as error:
            raise FormatError(f"the inflated payload is invalid: {error}") from error
        if reader.remaining_size:
            raise FormatError(f"the inflated payload has {reader.remaining_size} surplus bytes")
        return labels

    def decode_result(self, payload: bytes, result: Result) -> Labels:
        """Return the labels, if they have the digests of `result`."""
        labels = self.decode_payload(payload, result.has_exponents)
        digests = compute_vector_digest(labels.vector), labels.compute_exponents_digest()
        if (digests[0], digests[1] or NO_DIGEST) != (result.labels_digest, result.exponents_digest):
            raise VerificationError(f"the labels of round {result.round_number} have other digests")
        return labels

    def _inflate_payload(self, payload: bytes) -> bytes:
        limit = compute_max_payload_size(self._task)
        decompressor = zlib.decompressobj(_RAW_DEFLATE)
        try:
            data = decompressor.decompress(payload, limit)
        except zlib.error as error:
            raise FormatError(f"the payload is no DEFLATE stream: {error}") from error
        if not decompressor.eof or decompressor.unused_data:
            raise FormatError(f"the payload is not one whole DEFLATE stream of up to {limit} bytes")
        return data

    def _read_labels(self, reader: Reader, has_exponents: bool) -> Labels:
        probes = self._order[_read_bitmap(reader, self._task.probe_count)]
        classified = probes[_read_bitmap(reader, len(probes))]
        classes = np.zeros(len(classified), np.int32)
        for plane in range(self._plane_count):
            classes |= _read_array(reader, len(classified)).astype(np.int32) << 8 * plane
        _check_maximum(classes, self._task.class_count - 1, "class")
        vector = self._base.copy()
        vector[probes] = ABSTAIN
        vector[classified] = classes
        if not has_exponents:
            return Labels(vector)
        has_label = vector != ABSTAIN
        values = _read_array(reader, int(np.count_nonzero(has_label)))
        _check_maximum(values, MAX_EXPONENT, "count exponent")
        exponents = np.full(len(vector), ABSTAIN, np.int8)
        exponents[has_label] = values
        return Labels(vector, exponents)


def _read_array(reader: Reader, size: int) -> NDArray[np.uint8]:
    return np.frombuffer(reader.read_bytes(size), np.uint8)


def _read_bitmap(reader: Reader, bit_count: int) -> IntegerArray:
    """Return the indices of the set bits."""
    data = _read_array(reader, (bit_count + 7) // 8)
    indices = np.unpackbits(data, bitorder="little").view(np.bool_).nonzero()[0]
    if len(indices) and indices[-1] >= bit_count:
        raise FormatError(f"a bitmap of {bit_count} bits has a padding bit set")
    return indices


def _check_maximum(values: NDArray[np.int32] | NDArray[np.uint8], maximum: int, name: str) -> None:
    if (value := values.max(initial=0)) > maximum:
        raise FormatError(f"a {name} is {value}; expected at most {maximum}")
