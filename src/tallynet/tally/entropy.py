"""Messages that consist of integer streams, in an Exp-Golomb-like code.

One pass of array operations codes a whole batch of messages, and each message decodes alone.

Each stream of a message has a parameter k. An integer of bit length b has the *prefix*
max(b - k, 0), and a *suffix* of its max(b - 1, k) lowest bits. A message has three sections, each
padded with zeros to a whole byte:

1. The header: a width w in 5 bits; the size of section 2 and the length of each stream, in w bits
   each; the parameter of each stream, in 5 bits each.
2. The prefix of each integer, stream by stream, as that many 0 bits and then a 1 bit.
3. The suffix of each integer, in the same order.

tests/tally/test_entropy.py has a plain Python encoder.
"""

from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from tallynet.tally.packing import (
    MAXIMUM_FIELD_WIDTH,
    build_bitmap,
    clear_high_bits,
    read_fields,
    unpack_bitmap,
    write_fields,
)
from tallynet.tally.vector import (
    DecodeError,
    IntegerArray,
    Integers,
    cast_indices,
    check_limit,
    compute_boundaries,
    compute_lengths,
)

_PARAMETER_WIDTH = 5


class Stream(NamedTuple):
    """One stream of a batch. Message i has `values[boundaries[i]:boundaries[i + 1]]`."""

    values: Integers  # 0 to 2^48 - 1
    boundaries: IntegerArray


def encode_streams(streams: Sequence[Stream]) -> list[bytes]:
    """Return each message of a batch."""
    # A segment is one stream of one message. Arrays of segments are indexed [stream, message].
    lengths = compute_lengths(np.array([stream.boundaries for stream in streams]))
    values = np.concatenate([stream.values for stream in streams], dtype=np.int64)
    parameters, prefixes, suffixes = _split_integers(values, lengths)

    counts = np.concatenate([prefixes.sizes[None], lengths])
    count_widths = compute_bit_lengths(counts.max(axis=0))
    header: IntegerArray = np.concatenate([count_widths[None], counts, parameters], dtype=np.int64)
    header_offsets = _compute_header_offsets(count_widths, len(streams))
    header_sizes = (header_offsets[-1] + 7) >> 3
    boundaries = compute_boundaries(header_sizes + prefixes.sizes + suffixes.sizes)
    prefix_starts, size = boundaries[:-1] + header_sizes, int(boundaries[-1])

    data = write_fields((header_offsets[:-1] + 8 * boundaries[:-1]).ravel(), header.ravel(), size)
    data |= build_bitmap(prefixes.take_offsets(prefix_starts, is_last_bit=True), size)
    data |= write_fields(suffixes.take_offsets(prefix_starts + prefixes.sizes), values, size)
    messages = data.tobytes()
    return [messages[start:stop] for start, stop in pairwise(boundaries.tolist())]


def decode_streams(messages: Sequence[bytes], stream_count: int) -> list[Stream]:
    """Invert `encode_streams`. Time and memory are linear in the size of the messages.

    Raise DecodeError if any message is invalid. The messages must be under 128 MiB in all.
    """
    data, sizes = b"".join(messages), np.array([len(message) for message in messages])
    starts = compute_boundaries(sizes)[:-1]
    count_widths = np.array(
        [message[0] % 2**_PARAMETER_WIDTH if message else 0 for message in messages]
    )
    header_offsets = _compute_header_offsets(count_widths, stream_count)
    header_sizes = (header_offsets[-1] + 7) >> 3
    if np.count_nonzero(header_sizes > sizes):
        raise DecodeError("a message is shorter than its header")
    header = read_fields(
        data, header_offsets[1:-1] + 8 * starts, header_offsets[2:] - header_offsets[1:-1]
    )
    prefix_sizes, lengths, parameters = header[0], header[1:-stream_count], header[-stream_count:]
    suffix_sizes = sizes - header_sizes - prefix_sizes
    # A suffix has at least k bits. This also keeps the 32-bit sums of widths from overflowing.
    if np.count_nonzero((lengths * parameters).sum(axis=0) > 8 * suffix_sizes):
        raise DecodeError("a message is shorter than its streams")
    lengths, prefix_sizes = cast_indices(lengths), cast_indices(prefix_sizes)
    prefix_starts = starts + header_sizes

    widths = _read_prefixes(data, prefix_starts, prefix_sizes, lengths)
    has_leading_bit = widths > 0
    widths += parameters.astype(np.int32).repeat(lengths.ravel())
    widths -= has_leading_bit
    check_limit(widths, MAXIMUM_FIELD_WIDTH)
    suffixes = _Section(widths, lengths)
    if np.count_nonzero(suffixes.sizes != suffix_sizes):
        raise DecodeError("a message's size does not match the widths of its suffixes")
    values = read_fields(data, suffixes.take_offsets(prefix_starts + prefix_sizes), widths)
    values |= np.left_shift(has_leading_bit, widths, dtype=np.int64)

    boundaries = compute_boundaries(lengths.T).T
    ranges = pairwise(compute_boundaries(boundaries[:, -1]).tolist())
    return [Stream(values[a:b], row) for (a, b), row in zip(ranges, boundaries, strict=True)]


def count_stream_bits(stream: Stream) -> IntegerArray:
    """Return the bits of the prefixes and suffixes of each message, with the best parameter.

    No further integer, and no higher value, lowers the result.
    """
    counts = _count_bit_lengths(
        compute_bit_lengths(stream.values), compute_lengths(stream.boundaries)
    )
    parameters = np.arange(counts.shape[1])
    widths = np.maximum(2 * parameters[:, None] - parameters, parameters + 1)
    bit_counts: IntegerArray = (counts @ widths).min(axis=1)
    return bit_counts


class _Section:
    """The layout of the prefixes or the suffixes of a batch, given the width of each field."""

    def __init__(self, widths: Integers, lengths: IntegerArray) -> None:
        self._lengths = lengths.ravel()
        self._offsets = compute_boundaries(widths)
        segment_offsets = self._offsets.take(compute_boundaries(self._lengths))
        # The bit offset of each segment within the section of its message.
        local_offsets = compute_boundaries(compute_lengths(segment_offsets).reshape(lengths.shape))
        self._shifts = local_offsets[:-1] - segment_offsets[:-1].reshape(lengths.shape)
        self.sizes = (local_offsets[-1] + 7) >> 3  # in bytes, per message

    def take_offsets(self, starts: IntegerArray, is_last_bit: bool = False) -> Integers:
        """Return the offset of each field's first or last bit. Only one call is allowed.

        `starts` has the byte at which each message's section starts.
        """
        offsets = self._offsets[1:] if is_last_bit else self._offsets[:-1]
        offsets += (self._shifts + 8 * starts - is_last_bit).astype(np.int32).repeat(self._lengths)
        return offsets


def _split_integers(
    values: IntegerArray, lengths: IntegerArray
) -> tuple[IntegerArray, _Section, _Section]:
    """Reduce `values` to their suffixes. Return the parameters and the layout of both sections."""
    bit_lengths = compute_bit_lengths(values)
    parameters = _select_parameters(bit_lengths, lengths.ravel())
    widths = parameters.astype(np.int32).repeat(lengths.ravel())
    prefix_widths = np.maximum(bit_lengths, widths)
    prefix_widths -= widths
    prefix_widths += 1
    bit_lengths -= 1
    np.maximum(bit_lengths, widths, out=widths)
    clear_high_bits(values, widths)
    prefixes, suffixes = _Section(prefix_widths, lengths), _Section(widths, lengths)
    return parameters.reshape(lengths.shape), prefixes, suffixes


def _select_parameters(bit_lengths: Integers, lengths: IntegerArray) -> IntegerArray:
    """Return the lowest parameter that minimizes the size of each segment."""
    totals = _count_bit_lengths(bit_lengths, lengths).cumsum(1)
    # Raising k by 1 adds a bit for each bit length up to k, and saves one for each above k + 1.
    parameters: IntegerArray = (totals[:, :-1] + totals[:, 1:] >= lengths[:, None]).argmax(axis=1)
    np.minimum(parameters, 2**_PARAMETER_WIDTH - 1, out=parameters)
    return parameters


def _count_bit_lengths(bit_lengths: Integers, lengths: IntegerArray) -> IntegerArray:
    """Return a histogram, [segment, bit length], whose last column is empty."""
    bin_count = int(bit_lengths.max(initial=0)) + 2
    bins = np.arange(0, len(lengths) * bin_count, bin_count).repeat(lengths)
    bins += bit_lengths
    return np.bincount(bins, minlength=len(lengths) * bin_count).reshape(-1, bin_count)


def _compute_header_offsets(count_widths: Integers, stream_count: int) -> IntegerArray:
    """Return the bit offset of each header field and of the header's end, as [field, message]."""
    widths = np.full((2 + 2 * stream_count, len(count_widths)), _PARAMETER_WIDTH)
    widths[1 : 2 + stream_count] = count_widths
    return compute_boundaries(widths)


def _read_prefixes(
    data: bytes, starts: IntegerArray, sizes: IntegerArray, lengths: IntegerArray
) -> Integers:
    """Return the prefixes of the given sections of `data`, in order of stream and then message."""
    ranges = zip(starts.tolist(), (starts + sizes).tolist(), strict=True)
    ones = unpack_bitmap(b"".join([data[start:stop] for start, stop in ranges])).nonzero()[0]
    origins = 8 * compute_boundaries(sizes)
    boundaries, local_starts = ones.searchsorted(origins), compute_boundaries(lengths)
    if np.count_nonzero(compute_lengths(boundaries) != lengths.sum(axis=0, dtype=np.int64)):
        raise DecodeError("a message's number of prefixes does not match its header")
    ones = ones.astype(np.int32)
    prefixes = compute_gaps(ones, boundaries, origins)
    if len(sizes) == 1:
        return prefixes
    sources, targets = local_starts[:-1] + boundaries[:-1], compute_boundaries(lengths.ravel())
    indices = (sources.ravel() - targets[:-1]).repeat(lengths.ravel())
    indices += np.arange(len(ones))
    return prefixes.take(indices)


def compute_gaps(
    values: Integers, boundaries: IntegerArray, origins: IntegerArray | int
) -> Integers:
    """Return the number of integers skipped before each of the strictly ascending `values`.

    The count restarts at each of `boundaries`, from the origin of the same index.
    """
    minimums = np.empty(len(values) + 1, values.dtype)
    np.add(values, 1, out=minimums[1:])
    minimums[boundaries] = origins  # Of equal boundaries the last one applies.
    return np.subtract(values, minimums[:-1], out=minimums[:-1])


def accumulate_gaps(
    gaps: Stream, origins: IntegerArray | int, range_lengths: IntegerArray | int
) -> Integers:
    """Invert `compute_gaps`. Raise DecodeError unless each value is below origin + range length."""
    sums = compute_boundaries(gaps.values + 1)
    bases = sums.take(gaps.boundaries)
    # No gap is near 2^63, so a sum that overflows is negative.
    if sums.min() < 0 or np.count_nonzero(compute_lengths(bases) > range_lengths):
        raise DecodeError("the gaps of a message exceed their range")
    values = (origins - 1 - bases[:-1]).repeat(compute_lengths(gaps.boundaries))
    values += sums[1:]
    return values


def compute_bit_lengths(values: Integers) -> Integers:
    """`values` must be 0 to 2^52 - 1. Without AVX-512, `np.frexp` is three times slower."""
    exponents = np.add(values, 0.5, dtype=np.float64).view(np.int64)
    exponents >>= 52
    lengths = exponents.astype(np.int32)
    lengths -= 1022  # the biased exponent of 0.5
    return lengths
