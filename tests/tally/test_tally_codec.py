from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import pairwise

import numpy as np
import pytest

from tallynet.tally.codec import MAXIMUM_CLASS_COUNT, MAXIMUM_PROBE_COUNT, VectorCodec
from tallynet.tally.entropy import Stream, encode_streams
from tallynet.tally.histogram import Tally, count_votes
from tallynet.tally.tally_codec import decode_tally, encode_tally
from tallynet.tally.vector import DecodeError, Vector, split_range


def check_round_trip(tally: Tally, codec: VectorCodec) -> None:
    payload = encode_tally(tally, codec)
    assert decode_tally(payload, tally.start, tally.stop, tally.voter_count, codec) == tally


def test_tallies_round_trip(codec: VectorCodec, votes: Vector) -> None:
    tally = count_votes(votes, 0)
    check_round_trip(tally, codec)
    check_round_trip(count_votes(votes[:0], 0), codec)
    for start, stop in pairwise(split_range(0, codec.probe_count, 3)):
        check_round_trip(tally.select_rows(start, stop), codec)


@pytest.mark.parametrize("row_count", [1, 40])
def test_counts_and_classes_exceed_16_bits(row_count: int) -> None:
    votes = np.full((66_000, row_count), 69_999, np.int32)
    check_round_trip(count_votes(votes, 0), VectorCodec(row_count, 70_000, None))


def test_largest_key_round_trips() -> None:
    votes = np.full((1, MAXIMUM_PROBE_COUNT), -1, np.int32)
    votes[0, -40:] = MAXIMUM_CLASS_COUNT - 1
    codec = VectorCodec(MAXIMUM_PROBE_COUNT, MAXIMUM_CLASS_COUNT, None)
    check_round_trip(count_votes(votes, 0), codec)


def test_payload_size_is_bounded_by_the_rows_and_voters() -> None:
    with pytest.raises(DecodeError, match="1000 bytes; expected 1 to 480"):
        decode_tally(b"\x01" * 1_000, 0, 10, 2, VectorCodec(10, 32_000, None))


def test_payload_with_fewer_counts_than_indices_is_rejected() -> None:
    lengths = [2, 0, 0, 0, 0, 2, 0, 0, 0, 0, 1, 0, 0, 0, 0]
    [body] = encode_streams([Stream(np.zeros(n, np.int64), np.array([0, n])) for n in lengths])
    with pytest.raises(DecodeError, match="2 indices for 1 counts"):
        decode_tally(b"\x01" + body, 0, 10, 1, VectorCodec(10, 2, np.zeros(10, np.int32)))


@pytest.mark.parametrize(
    ("reference_label", "body", "message"),
    [
        (-1, [0, 0], "probe that has none"),
        (1, [0, 0, 0, 0], "same class"),  # the reference column, and rank 0
        (1, [1, 1, 0, 0], "same class"),  # rank 0, and the escape of class 1
        (1, [0, 1, 1, 0], "a row has 3 votes; voter_count is 2"),
        (1, [4, 0], "exceed their range"),
    ],
)
def test_inconsistent_entries_are_rejected(
    reference_label: int, body: list[int], message: str
) -> None:
    codec = VectorCodec(1, 2, np.array([reference_label], np.int32))
    with pytest.raises(DecodeError, match=message):
        decode_tally(bytes([0, len(body) // 2, *body]), 0, 1, 2, codec)


def test_truncated_payload_is_rejected(codec: VectorCodec, votes: Vector) -> None:
    payload = encode_tally(count_votes(votes, 0), codec)
    for size in {*split_range(0, len(payload) - 1, 10)}:
        with pytest.raises(DecodeError):
            decode_tally(payload[:size], 0, codec.probe_count, len(votes), codec)


def test_corrupt_payload_is_rejected_or_decodes_to_a_valid_tally(
    codec: VectorCodec, votes: Vector, corrupt_payload: Callable[[bytes], Iterator[bytes]]
) -> None:
    for payload in corrupt_payload(encode_tally(count_votes(votes, 0), codec)):
        with suppress(DecodeError):
            tally = decode_tally(payload, 0, codec.probe_count, len(votes), codec)
            rows = np.arange(codec.probe_count).repeat(tally.row_lengths)
            assert np.all((tally.classes >= 0) & (tally.classes < codec.class_count))
            assert np.all(np.diff(rows * codec.class_count + tally.classes) > 0)
            assert np.all(tally.counts > 0)
            assert np.all(np.bincount(rows, tally.counts) <= len(votes))
