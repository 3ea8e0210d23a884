"""Compression of votes and labels against the previous final labels.

A payload is a mode byte and a body:

- 0, packed: class + 1 for each probe, in `class_count.bit_length()` bits (packing.py).
- 1, delta: the streams of delta.py. Slices use it, and labels that have no reference.
- 2, changes: the body of changes.py. A range of labels that have a reference uses it, and so do all
  such labels that formats 1 to 6 have stored.
- 3, ranked changes, also of changes.py: the labels of all probes, if they have a reference.

Mode 0 is used if it is at least as short as the other. Modes 1 to 3 need the same reference to
decode; no reference is equivalent to one in which every label is ABSTAIN.
"""

from collections.abc import Sequence
from enum import IntEnum
from functools import cached_property
from itertools import pairwise

import numpy as np

from tallynet.tally.changes import (
    decode_changes,
    decode_ranked_changes,
    encode_changes,
    encode_ranked_changes,
)
from tallynet.tally.delta import decode_delta, encode_delta, is_delta_longer
from tallynet.tally.delta_counting import SliceBuffer
from tallynet.tally.envelope import split_envelope
from tallynet.tally.histogram import Tally
from tallynet.tally.packing import compute_packed_size, pack_parts, unpack_parts
from tallynet.tally.reference import ClassRanking
from tallynet.tally.vector import (
    ABSTAIN,
    DecodeError,
    IntegerArray,
    Vector,
    VectorLengthError,
    check_class_range,
    check_limit,
    compute_boundaries,
    split_range,
)

MAXIMUM_PROBE_COUNT = 2**20
MAXIMUM_CLASS_COUNT = 2**24

# Up to this packed size, the headers of the other modes cost about what compression saves.
_ALWAYS_PACKED_BYTES = 24


class _Mode(IntEnum):
    PACKED = 0
    DELTA = 1
    CHANGES = 2
    RANKED_CHANGES = 3


class VectorCodec:
    """Encodes the vectors of one round. `reference` is the previous round's final labels.

    Decoders check structure and ranges. They are not a checksum, and do not detect a different
    reference: the caller must verify a digest.
    """

    def __init__(self, probe_count: int, class_count: int, reference: Vector | None) -> None:
        if probe_count > MAXIMUM_PROBE_COUNT or class_count > MAXIMUM_CLASS_COUNT:
            raise ValueError(
                f"probe_count is {probe_count} and class_count is {class_count};"
                f" the limits are {MAXIMUM_PROBE_COUNT} and {MAXIMUM_CLASS_COUNT}"
            )
        self.probe_count = probe_count
        self.class_count = class_count
        self.reference = reference
        if reference is not None:
            self._check_length(reference)
        self._packed_width = class_count.bit_length()
        self._slice_orders: dict[int, IntegerArray] = {}  # by slice count

    @cached_property
    def ranking(self) -> ClassRanking:
        """The classes by their frequency in the reference."""
        labels = np.zeros(0, np.int32) if self.reference is None else self.reference
        return ClassRanking(labels, self.class_count)

    @property
    def packed_size(self) -> int:
        """The bytes of an incompressible vector."""
        return self._get_packed_size(self.probe_count)

    def get_reference_labels(self, start: int, stop: int) -> Vector:
        """Return the reference labels of a range, which are all ABSTAIN without a reference."""
        if not 0 <= start <= stop <= self.probe_count:
            raise ValueError(f"range is {start}:{stop}; expected a part of 0:{self.probe_count}")
        if self.reference is None:
            return np.broadcast_to(np.int32(ABSTAIN), stop - start)
        return self.reference[start:stop]

    def prepare_slices(self, slice_count: int) -> None:
        """Precompute the part of `encode_slices` that depends only on the reference."""
        if self.reference is not None and slice_count not in self._slice_orders:
            self._slice_orders[slice_count] = self._sort_probes(self.reference, slice_count)

    def encode_slices(self, vector: Vector, slice_count: int) -> list[bytes]:
        """Return an independent payload for each part of `split_range(0, probe_count, ...)`.

        The result is the same on every platform.
        """
        self._check_length(vector)
        labels = self.get_reference_labels(0, self.probe_count)
        return self._encode_parts(vector, labels, slice_count, _Mode.DELTA)

    def decode_slices(self, slices: Sequence[bytes]) -> Vector:
        """Invert `encode_slices`."""
        if not slices:
            raise DecodeError("received 0 slices; expected at least 1")
        return self._decode_parts(slices, self.get_reference_labels(0, self.probe_count))

    def count_slices(self, slices: Sequence[bytes], start: int, stop: int) -> Tally:
        """Return the tally of one slice of each voter. Raise DecodeError if any is invalid."""
        self.buffer_slices(buffer := self.create_buffer(start, stop), slices)
        return buffer.take_tally()

    def create_buffer(self, start: int, stop: int) -> SliceBuffer:
        return SliceBuffer(self.get_reference_labels(start, stop), start, self.ranking)

    def buffer_slices(self, buffer: SliceBuffer, slices: Sequence[bytes]) -> None:
        """Add a slice or envelope of each voter. If one is invalid, add none: raise DecodeError."""
        row_count, messages, packed = buffer.stop - buffer.start, [], []
        for payload, _ in map(split_envelope, slices):
            if self._is_packed(payload, row_count, _Mode.DELTA):
                packed.append(payload)
            else:
                messages.append(payload[1:])
        vectors = self._unpack_parts(packed, [row_count] * len(packed))
        buffer.add_slices(messages, vectors.reshape(len(packed), row_count))

    def encode_labels(self, labels: Vector, start: int = 0) -> bytes:
        """Return the payload of the probes `start` to `start` + `len(labels)` - 1."""
        reference = self.get_reference_labels(start, start + len(labels))
        mode = _Mode.RANKED_CHANGES if len(labels) == self.probe_count else _Mode.CHANGES
        mode = _Mode.DELTA if self.reference is None else mode
        return self._encode_parts(labels, reference, 1, mode)[0]

    def decode_labels(self, payload: bytes, start: int, stop: int) -> Vector:
        """Invert `encode_labels`."""
        reference = self.get_reference_labels(start, stop)
        mode = (
            _Mode.RANKED_CHANGES if payload[:1] == bytes([_Mode.RANKED_CHANGES]) else _Mode.CHANGES
        )
        if self.reference is None or self._is_packed(payload, stop - start, mode):
            return self._decode_parts([payload], reference)
        if mode is _Mode.RANKED_CHANGES:
            return decode_ranked_changes(payload[1:], reference, self.ranking)
        return decode_changes(payload[1:], reference, self.class_count)

    def _encode_parts(
        self, vector: Vector, labels: Vector, part_count: int, mode: _Mode
    ) -> list[bytes]:
        check_class_range(vector, self.class_count)
        boundaries = split_range(0, len(vector), part_count)
        if self._get_packed_size(-(-len(vector) // part_count)) <= _ALWAYS_PACKED_BYTES:
            return self._pack_parts(vector, boundaries)
        sizes = [self._get_packed_size(stop - start) for start, stop in pairwise(boundaries)]
        if mode is _Mode.DELTA:
            if is_delta_longer(vector, labels, np.array(boundaries), self.ranking, sizes):
                return self._pack_parts(vector, boundaries)
            order = self._sort_probes(labels, part_count)
            bodies = encode_delta(vector, labels, order, np.array(boundaries), self.ranking)
        elif mode is _Mode.RANKED_CHANGES:
            bodies = [encode_ranked_changes(vector, labels, self.ranking)]
        else:
            bodies = [encode_changes(vector, labels, self.class_count)]
        payloads = [bytes([mode]) + body for body in bodies]
        if all(len(body) < size for body, size in zip(bodies, sizes, strict=True)):
            return payloads
        packed = self._pack_parts(vector, boundaries)
        return [min(pair, key=len) for pair in zip(packed, payloads, strict=True)]

    def _decode_parts(self, payloads: Sequence[bytes], labels: Vector) -> Vector:
        messages, ranges, packed, packed_ranges = [], [], [], []
        boundaries = split_range(0, len(labels), len(payloads))
        for payload, (start, stop) in zip(payloads, pairwise(boundaries), strict=True):
            if self._is_packed(payload, stop - start, _Mode.DELTA):
                packed.append(payload)
                packed_ranges.append((start, stop))
            else:
                messages.append(payload[1:])
                ranges.append((start, stop))
        values = self._unpack_parts(packed, [stop - start for start, stop in packed_ranges])
        if not messages:
            return values
        vector = labels.copy()
        for start, stop in packed_ranges:
            vector[start:stop], values = values[: stop - start], values[stop - start :]
        lengths = np.array([stop - start for start, stop in ranges])
        delta = decode_delta(messages, compute_boundaries(lengths), self.ranking)
        order = self._sort_probes(labels, len(payloads))
        if len(messages) < len(payloads):
            order = np.concatenate([order[start:stop] for start, stop in ranges])
        vector[order.compress(delta.is_abstention)] = ABSTAIN
        vector[order.take(delta.miss_indices)] = delta.miss_classes
        return vector

    def _sort_probes(self, labels: Vector, part_count: int) -> IntegerArray:
        """`labels` is a range of the reference."""
        if len(labels) == self.probe_count and part_count in self._slice_orders:
            return self._slice_orders[part_count]
        return self.ranking.sort_probes(labels, split_range(0, len(labels), part_count))

    def _is_packed(self, payload: bytes, count: int, other_mode: _Mode) -> bool:
        """Raise DecodeError unless the size and the mode of `payload` are valid."""
        if not 1 <= len(payload) <= 1 + self._get_packed_size(count):
            raise DecodeError(f"a payload of {len(payload)} bytes cannot encode {count} probes")
        if payload[0] != other_mode and payload[0] != _Mode.PACKED:
            raise DecodeError(f"mode is {payload[0]}; expected {_Mode.PACKED} or {other_mode}")
        return payload[0] != other_mode

    def _get_packed_size(self, count: int) -> int:
        return compute_packed_size(count, self._packed_width)

    def _pack_parts(self, vector: Vector, boundaries: Sequence[int]) -> list[bytes]:
        bodies = pack_parts(vector - ABSTAIN, boundaries, self._packed_width)
        return [bytes([_Mode.PACKED]) + body for body in bodies]

    def _unpack_parts(self, payloads: Sequence[bytes], counts: Sequence[int]) -> Vector:
        if not payloads:
            return np.zeros(0, np.int32)
        values = unpack_parts([payload[1:] for payload in payloads], counts, self._packed_width)
        check_limit(values, self.class_count - ABSTAIN)
        values += ABSTAIN
        return values

    def _check_length(self, vector: Vector) -> None:
        if len(vector) != self.probe_count:
            raise VectorLengthError(
                f"vector has {len(vector)} elements; expected {self.probe_count}"
            )
