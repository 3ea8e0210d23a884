"""The message format, against a plain Python encoder."""

import numpy as np
import pytest

from tallynet.tally.entropy import (
    Stream,
    accumulate_gaps,
    compute_bit_lengths,
    decode_streams,
    encode_streams,
)
from tallynet.tally.vector import DecodeError

Field = tuple[int, int]  # value and width


def pack_fields(fields: list[Field]) -> bytes:
    number = offset = 0
    for value, width in fields:
        number |= value % 2**width << offset
        offset += width
    return number.to_bytes((offset + 7) // 8, "little")


def split_integer(value: int, parameter: int) -> tuple[Field, Field]:
    prefix = max(value.bit_length() - parameter, 0)
    return (1 << prefix, prefix + 1), (value, max(value.bit_length() - 1, parameter))


def count_bits(values: list[int], parameter: int) -> int:
    return sum(width for value in values for _, width in split_integer(value, parameter))


def encode_message(streams: list[list[int]]) -> bytes:
    parameters = [min(range(32), key=lambda k: count_bits(values, k)) for values in streams]
    pairs = [
        split_integer(value, parameter)
        for values, parameter in zip(streams, parameters, strict=True)
        for value in values
    ]
    prefixes, suffixes = (pack_fields([pair[index] for pair in pairs]) for index in (0, 1))
    counts = [len(prefixes), *map(len, streams)]
    width = max(counts).bit_length()
    header = [(width, 5), *((count, width) for count in counts), *((k, 5) for k in parameters)]
    return pack_fields(header) + prefixes + suffixes


def list_messages(streams: list[Stream]) -> list[list[list[int]]]:
    """Return the values as [message][stream][index]."""
    parts = [np.split(values, boundaries[1:-1]) for values, boundaries in streams]
    return [[part.tolist() for part in message] for message in zip(*parts, strict=True)]


def test_batch_matches_the_naive_encoder(generator: np.random.Generator) -> None:
    message_count, streams = generator.integers(1, 5), []
    for _ in range(generator.integers(1, 5)):
        boundaries = np.cumsum([0, *generator.choice([0, 1, 2, 30], message_count)])
        widths = generator.integers(generator.integers(49) + 1, size=boundaries[-1])
        streams.append(Stream(generator.integers(1 << widths), boundaries))
    expected = list_messages(streams)
    messages = encode_streams(streams)
    assert messages == [encode_message(message) for message in expected]
    assert list_messages(decode_streams(messages, len(streams))) == expected
    assert [list_messages(decode_streams([m], len(streams)))[0] for m in messages] == expected


@pytest.mark.parametrize(
    ("fields", "body", "error"),
    [
        ([(31, 5)], b"", "shorter than its header"),
        ([(4, 5), (9, 4), (1, 4), (0, 5)], b"\x01", "shorter than its streams"),
        ([(31, 5), (1, 31), (2**31 - 1, 31), (0, 5)], b"\x01", "number of prefixes"),
        ([(4, 5), (7, 4), (1, 4), (0, 5)], bytes(6) + b"\x02" + bytes(6), "less than 48"),
        ([(4, 5), (1, 4), (1, 4), (8, 5)], b"\x01\x00\x00", "widths of its suffixes"),
    ],
)
def test_invalid_message_is_rejected(fields: list[Field], body: bytes, error: str) -> None:
    with pytest.raises(DecodeError, match=error):
        decode_streams([encode_message([[5]]), pack_fields(fields) + body], 1)


def test_gaps_whose_sum_overflows_are_rejected() -> None:
    gaps = Stream(np.full(2**16, 2**48 - 1), np.array([0, 2**16]))
    with pytest.raises(DecodeError, match="exceed their range"):
        accumulate_gaps(gaps, 0, 100)


@pytest.mark.parametrize(("dtype", "max_length"), [(np.int16, 15), (np.int32, 31), (np.int64, 52)])
def test_bit_lengths_are_exact_around_each_power_of_two(dtype: type, max_length: int) -> None:
    values = [2**length + offset for length in range(max_length) for offset in (-1, 0, 1)]
    values.append(2**max_length - 1)
    actual = compute_bit_lengths(np.array(values, dtype))
    assert actual.tolist() == [value.bit_length() for value in values]
