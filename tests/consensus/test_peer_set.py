from random import Random

import pytest

from tallynet.consensus.peer_set import MAX_PEER_INDEX, PeerSet


@pytest.mark.parametrize("seed", range(50))
def test_operations_match_the_builtin_set(seed):
    random = Random(seed)
    limit = random.choice([1, 9, 1_000, 40_000])
    left, right = (set(random.choices(range(limit), k=random.choice([0, 2, 500]))) for _ in "ab")
    left_set, right_set = PeerSet.from_indices(left), PeerSet.from_indices(right)
    assert list(left_set | right_set) == sorted(left | right)
    assert list(left_set & right_set) == sorted(left & right)
    assert list(left_set - right_set) == sorted(left - right)
    assert (left_set <= right_set, len(left_set)) == (left <= right, len(left))
    assert PeerSet.decode_compact(left_set.encode_compact()) == left_set
    complement = PeerSet.from_indices(range(limit)) - left_set
    assert PeerSet.decode_compact(complement.encode_compact()) == complement
    assert left_set.build_mask(limit).tolist() == [index in left for index in range(limit)]


def test_nearly_full_set_is_encoded_as_run_lengths():
    peers = PeerSet.from_indices(range(40_000)) - PeerSet.from_indices([7, 8])
    assert peers.encode_compact() == [0, 7, 2, 39_991]


@pytest.mark.parametrize(
    "value",
    [[-1, 1], [1], [1, 1, 0, 1], [MAX_PEER_INDEX + 1, 1], ["1", 1], bytes(2**18), 3, None],
)
def test_invalid_encoding_is_refused(value):
    with pytest.raises(ValueError, match="expected a bitmap"):
        PeerSet.decode_compact(value)
