"""The code of a blob, and the choice of its keepers."""

import random

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.placement.keepers import GROUP_SIZE, Keepers
from tallynet.protocol.records.blob import (
    DATA_FRAGMENT_COUNT,
    MAX_BLOB_BYTES,
    WHOLE_INDEX,
    encode_blob,
    hash_blob,
    rebuild_blob,
)


def build_keepers(server_count, acceptor_count=None):
    return Keepers(PeerSet.from_range(0, server_count), acceptor_count or server_count)


def can_rebuild(shares, peers):
    indices = {index for peer in peers for index in shares[peer]}
    return WHOLE_INDEX in indices or len(indices) >= DATA_FRAGMENT_COUNT


@pytest.mark.parametrize("size", [0, 1, 7, 1001, MAX_BLOB_BYTES])
def test_any_eight_fragments_rebuild_a_blob(size):
    generator = random.Random(size)
    data = generator.randbytes(size)
    for indices in (range(8), range(4, 12), generator.sample(range(WHOLE_INDEX), 8)):
        fragments = {index: encode_blob(data, [index])[index] for index in indices}
        assert rebuild_blob(hash_blob(data), fragments) == data
        fragments.popitem()
        assert rebuild_blob(hash_blob(data), fragments) is None


@pytest.mark.parametrize("corrupt_index", [20, 24, 28, WHOLE_INDEX])
def test_corrupt_fragment_never_yields_other_data(corrupt_index):
    data = random.Random(0).randbytes(1000)
    fragments = encode_blob(data, range(20, 29))
    fragments[corrupt_index] = bytes(len(fragments[20]))
    assert rebuild_blob(hash_blob(data), fragments) == data
    del fragments[21], fragments[22]
    assert rebuild_blob(hash_blob(data), fragments) is None


def test_fragments_keep_their_format():
    assert encode_blob(b"0123456789", [1, 200]) == {1: b"1", 200: bytes.fromhex("fc59b0")}


@pytest.mark.parametrize("server_count", [*range(1, 34), 1000])
def test_any_quarter_of_a_group_rebuilds_a_blob(server_count):
    for shares in build_keepers(server_count).groups:
        assert len(shares) == min(server_count, GROUP_SIZE)
        indices = [index for share in shares.values() for index in share if index != WHOLE_INDEX]
        assert len(set(indices)) == len(indices)
        assert can_rebuild(shares, list(shares)[: -(-len(shares) // 4)])


@pytest.mark.parametrize(("server_count", "acceptor_count"), [(40, 40), (1000, 1000), (600, 1000)])
def test_groups_survive_the_loss_of_30_percent_of_the_acceptors(server_count, acceptor_count):
    """The ranking ignores speed and cohort, so a loss by either is one more random sample."""
    generator, groups = random.Random(0), build_keepers(server_count, acceptor_count).groups
    for _ in range(1000):
        lost = set(generator.sample(range(server_count), acceptor_count * 3 // 10))
        assert all(can_rebuild(shares, shares.keys() - lost) for shares in groups)


def test_large_fleet_stores_four_times_the_blob():
    assert {sum(map(len, shares.values())) for shares in build_keepers(1000).groups} == {32}


@pytest.mark.parametrize("server_count", [20, 32, 100])
def test_leaving_server_changes_few_other_shares(server_count):
    before, changed_count, case_count = build_keepers(server_count), 0, 0
    for peer in range(server_count):
        after = Keepers(before.servers - PeerSet.from_indices([peer]), server_count)
        for old, new in zip(before.groups, after.groups, strict=True):
            changed_count += sum(old.get(keeper) != share for keeper, share in new.items())
            case_count += peer in old
    assert changed_count <= 2 * case_count
