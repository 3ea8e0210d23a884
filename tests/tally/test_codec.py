from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import pairwise

import numpy as np
import pytest

from tallynet.tally.codec import MAXIMUM_CLASS_COUNT, VectorCodec
from tallynet.tally.entropy import Stream, encode_streams
from tallynet.tally.histogram import count_votes
from tallynet.tally.packing import pack_parts, unpack_parts
from tallynet.tally.vector import (
    ClassRangeError,
    DecodeError,
    Vector,
    VectorLengthError,
    check_class_range,
    split_range,
)


@pytest.mark.parametrize("width", range(1, 26))
def test_bit_packing_matches_integer_arithmetic(width: int) -> None:
    values = np.random.default_rng(width).integers(1 << width, size=37, dtype=np.int32)
    for boundaries in ([0, 37], [0, 0, 16, 17, 37]):
        parts = pack_parts(values, boundaries, width)
        for data, (start, stop) in zip(parts, pairwise(boundaries), strict=True):
            items = enumerate(values[start:stop].tolist())
            expected = sum(value << index * width for index, value in items)
            assert data == expected.to_bytes(((stop - start) * width + 7) // 8, "little")
        assert unpack_parts(parts, np.diff(boundaries).tolist(), width).tolist() == values.tolist()


@pytest.mark.parametrize("slice_count", [1, 7])
def test_slices_decode_alone_within_the_packed_size(
    codec: VectorCodec, votes: Vector, slice_count: int
) -> None:
    decoder = VectorCodec(codec.probe_count, codec.class_count, codec.reference)
    ranges = list(pairwise(split_range(0, codec.probe_count, slice_count)))
    for vote in votes[:3]:
        slices = codec.encode_slices(vote, slice_count)
        assert decoder.decode_slices(slices).tolist() == vote.tolist()
        for payload, (start, stop) in zip(slices, ranges, strict=True):
            expected_tally = count_votes(vote[None, start:stop], start)
            assert decoder.count_slices([payload], start, stop) == expected_tally
            assert len(payload) <= 1 + ((stop - start) * codec.class_count.bit_length() + 7) // 8


def test_prepared_codec_gives_the_same_slices(codec: VectorCodec, votes: Vector) -> None:
    prepared_codec = VectorCodec(codec.probe_count, codec.class_count, codec.reference)
    prepared_codec.prepare_slices(2)
    for slice_count in (1, 2):
        slices = prepared_codec.encode_slices(votes[0], slice_count)
        assert slices == codec.encode_slices(votes[0], slice_count)
        assert prepared_codec.decode_slices(slices).tolist() == votes[0].tolist()


def test_labels_round_trip_in_any_range(codec: VectorCodec, votes: Vector) -> None:
    for start, stop in [(0, codec.probe_count), *pairwise(split_range(0, codec.probe_count, 3))]:
        labels = codec.decode_labels(codec.encode_labels(votes[0, start:stop], start), start, stop)
        assert (labels.dtype, labels.tolist()) == (np.int32, votes[0, start:stop].tolist())


def test_counted_slices_equal_the_counted_votes(codec: VectorCodec, votes: Vector) -> None:
    slices = [codec.encode_slices(vote, 2)[1] for vote in votes]
    start, stop = split_range(0, codec.probe_count, 2)[1:]
    for voter_count in (0, len(votes)):
        expected_tally = count_votes(votes[:voter_count, start:], start)
        assert codec.count_slices(slices[:voter_count], start, stop) == expected_tally


@pytest.mark.parametrize("class_count", [1_000, MAXIMUM_CLASS_COUNT])
@pytest.mark.parametrize("miss_share", [0, 0.3])
def test_many_slices_are_counted(class_count: int, miss_share: float) -> None:
    generator = np.random.default_rng(0)
    reference = class_count - generator.integers(1, 50, 400, np.int32)
    votes = np.where(generator.random((300, 400)) < miss_share, reference[::-1], reference)
    codec = VectorCodec(400, class_count, reference)
    slices = [codec.encode_slices(vote, 1)[0] for vote in votes]
    assert codec.count_slices(slices, 0, 400) == count_votes(votes, 0)


@pytest.mark.parametrize("has_reference", [False, True])
@pytest.mark.parametrize("value", [-1, 0, MAXIMUM_CLASS_COUNT - 1])
def test_constant_vector_is_small(value: int, has_reference: bool) -> None:
    codec = VectorCodec(
        5_000, MAXIMUM_CLASS_COUNT, np.zeros(5_000, np.int32) if has_reference else None
    )
    vector = np.full(5_000, value, np.int32)
    slices, payload = codec.encode_slices(vector, 1), codec.encode_labels(vector)
    assert len(slices[0]) < 40
    assert len(payload) < 100
    assert codec.decode_slices(slices).tolist() == vector.tolist()
    assert codec.decode_labels(payload, 0, 5_000).tolist() == vector.tolist()


def test_truncated_payload_is_rejected(codec: VectorCodec, votes: Vector) -> None:
    payload = codec.encode_labels(votes[0])
    for size in {*split_range(0, len(payload) - 1, 20)}:
        with pytest.raises(DecodeError):
            codec.decode_labels(payload[:size], 0, codec.probe_count)
    [payload] = codec.encode_slices(votes[0], 1)
    for size in {*split_range(0, len(payload) - 1, 20)}:
        with pytest.raises(DecodeError):
            codec.decode_slices([payload[:size]])


def test_corrupt_payload_is_rejected_or_decodes_to_a_valid_vector(
    codec: VectorCodec, votes: Vector, corrupt_payload: Callable[[bytes], Iterator[bytes]]
) -> None:
    for payload in corrupt_payload(codec.encode_labels(votes[0])):
        with suppress(DecodeError):
            vector = codec.decode_labels(payload, 0, codec.probe_count)
            assert len(vector) == codec.probe_count
            check_class_range(vector, codec.class_count)


def test_corrupt_slice_has_the_same_effect_in_a_batch_as_alone(
    codec: VectorCodec, votes: Vector, corrupt_payload: Callable[[bytes], Iterator[bytes]]
) -> None:
    [valid_payload] = codec.encode_slices(votes[0], 1)
    for payload in corrupt_payload(codec.encode_slices(votes[-1], 1)[0]):
        batch = [valid_payload, payload, valid_payload]
        try:
            vector = codec.decode_slices([payload])
        except DecodeError:
            with pytest.raises(DecodeError):
                codec.count_slices(batch, 0, codec.probe_count)
        else:
            check_class_range(vector, codec.class_count)
            expected_tally = count_votes(np.stack([votes[0], vector, votes[0]]), 0)
            assert codec.count_slices(batch, 0, codec.probe_count) == expected_tally


@pytest.mark.parametrize(
    ("streams", "message"),
    [
        ([[0], [], [], [], [], [], [], []], "numbers of run gaps and run lengths"),
        ([[99], [1], [], [], [], [], [], [0, 0]], "exceed their range"),
        ([[0], [1], [], [], [], [], [], [0]], "number of classes"),
        ([[0], [1], [], [], [0], [0], [], [0]], "first miss of a message is a repeat"),
        ([[0], [0], [], [], [], [], [], [1_000]], "expected less than 1000"),
    ],
)
def test_inconsistent_streams_are_rejected(streams: list[list[int]], message: str) -> None:
    [body] = encode_streams([Stream(np.array(s, np.int64), np.array([0, len(s)])) for s in streams])
    with pytest.raises(DecodeError, match=message):
        VectorCodec(100, 1_000, None).decode_slices([b"\x01" + body])


def test_invalid_arguments_are_rejected() -> None:
    codec = VectorCodec(3, 2, None)
    with pytest.raises(VectorLengthError):
        codec.encode_slices(np.zeros(2, np.int32), 1)
    with pytest.raises(ClassRangeError):
        codec.encode_slices(np.arange(3, dtype=np.int32), 1)
    with pytest.raises(ValueError, match="range is 2:4"):
        codec.encode_labels(np.zeros(2, np.int32), 2)
    with pytest.raises(DecodeError, match="0 slices"):
        codec.decode_slices([])
    with pytest.raises(ValueError, match="the limits are"):
        VectorCodec(3, MAXIMUM_CLASS_COUNT + 1, None)


def test_slices_of_a_whole_job_are_counted() -> None:
    votes = np.random.default_rng(0).integers(-1, 3, (300, 16_000), np.int32)
    codec = VectorCodec(16_000, 32_000, votes[0])
    slices = [codec.encode_slices(vote, 1)[0] for vote in votes]
    assert codec.count_slices(slices, 0, 16_000) == count_votes(votes, 0)
