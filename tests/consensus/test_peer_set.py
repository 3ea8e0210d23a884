from random import Random

import numpy as np
import pytest

from tallynet.consensus.peer_set import CHUNK_BITS, MAX_PEER_INDEX, PeerSet


def generate_indices(random, limit):
    """Return scattered indices, and runs that begin or end at the bounds of chunks."""
    indices = set(random.choices(range(limit), k=random.choice([0, 2, 500, 5_000])))
    for _ in range(random.choice([0, 2])):
        start = random.randrange(limit) // CHUNK_BITS * CHUNK_BITS + random.choice([-1, 0, 1])
        length = random.choice([1, CHUNK_BITS, 3 * CHUNK_BITS + 1])
        indices.update(range(max(0, start), min(limit, start + length)))
    return indices


@pytest.mark.parametrize("seed", range(100))
def test_operations_match_the_builtin_set(seed):
    random = Random(seed)
    limit = random.choice([1, 9, 1_000, CHUNK_BITS, CHUNK_BITS + 1, 40_000, MAX_PEER_INDEX + 1])
    left, right = generate_indices(random, limit), generate_indices(random, limit)
    left_set, right_set = PeerSet.from_indices(left), PeerSet.from_indices(right)
    modulus = random.choice([1, 2, 7, 10_000])
    for actual, expected in [
        (left_set | right_set, left | right),
        (left_set & right_set, left & right),
        (left_set - right_set, left - right),
        (left_set - left_set, set()),
        (
            left_set.select_residue(modulus, 1 % modulus),
            {i for i in left if (i - 1) % modulus == 0},
        ),
        (PeerSet.from_array(np.array(list(left), np.int32)), left),
        (PeerSet.from_mask(left_set.build_mask(limit)), left),
        (PeerSet.decode_compact(left_set.encode_compact()), left),
    ]:
        assert list(actual) == actual.build_array().tolist() == sorted(expected)
        assert {actual} == {PeerSet.from_indices(expected)}
        assert (len(actual), bool(actual)) == (len(expected), bool(expected))
        assert actual.get_lowest() == min(expected, default=-1)
        assert actual.index_limit == max(expected, default=-1) + 1
        assert (actual <= left_set, left_set <= actual) == (expected <= left, left <= expected)
    is_member = [index in left for index in right]
    assert [index in left_set for index in right] == is_member
    assert left_set.test_indices(np.array(list(right), np.int32)).tolist() == is_member
    complement = PeerSet.from_range(0, limit) - left_set
    assert len(complement) == limit - len(left)
    assert PeerSet.decode_compact(complement.encode_compact()) == complement


@pytest.mark.parametrize("start", [0, 5, CHUNK_BITS - 1, CHUNK_BITS, 2 * CHUNK_BITS])
@pytest.mark.parametrize("length", [0, 1, CHUNK_BITS, 2 * CHUNK_BITS + 1])
def test_range_equals_its_bitmap(start, length):
    peers = PeerSet.from_range(start, start + length)
    assert list(peers) == list(range(start, start + length))
    assert peers == PeerSet((1 << length) - 1 << start)


def test_set_with_one_high_index_has_one_chunk():
    assert PeerSet.decode_compact([MAX_PEER_INDEX, 1]).byte_count == CHUNK_BITS // 8


def test_nearly_full_set_is_encoded_as_run_lengths():
    peers = PeerSet.from_indices(range(40_000)) - PeerSet.from_indices([7, 8])
    assert peers.encode_compact() == [0, 7, 2, 39_991]


@pytest.mark.parametrize(
    "value",
    [[-1, 1], [1], [1, 1, 0, 1], [MAX_PEER_INDEX + 1, 1], ["1", 1], bytes(2**22), 3, None],
    ids=lambda value: repr(value)[:20],
)
def test_invalid_encoding_is_refused(value):
    with pytest.raises(ValueError, match="expected a bitmap"):
        PeerSet.decode_compact(value)
