"""The code of a blob, and the choice of its keepers."""

import random

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Settings
from tallynet.protocol.placement.keepers import (
    GROUP_SIZE,
    Keepers,
    ToleratedLoss,
    compute_tolerated_loss,
)
from tallynet.protocol.records.blob import (
    DATA_FRAGMENT_COUNT,
    MAX_BLOB_BYTES,
    WHOLE_INDEX,
    encode_blob,
    hash_blob,
    rebuild_blob,
)
from tallynet.protocol.records.registry import build_registry
from tallynet.simulation.scenario import build_genesis, build_member


def build_keepers(server_count, acceptor_count=None, describe_peer=lambda _: {}):
    """The servers have the lowest indices. `describe_peer` returns further fields of a member."""
    members = [
        build_member(index, accepts_inbound=index < server_count, **describe_peer(index))
        for index in range(acceptor_count or server_count)
    ]
    registry = build_registry(build_genesis(Settings(probe_count=1, class_count=2), members))
    return Keepers(registry.servers, compute_tolerated_loss(registry))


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


@pytest.mark.parametrize(("server_count", "acceptor_count"), [(40, 40), (1000, 1000), (400, 1000)])
def test_groups_survive_a_random_loss_of_30_percent(server_count, acceptor_count):
    generator, groups = random.Random(0), build_keepers(server_count, acceptor_count).groups
    for _ in range(1000):
        lost = set(generator.sample(range(acceptor_count), acceptor_count * 3 // 10))
        assert all(can_rebuild(shares, shares.keys() - lost) for shares in groups)


@pytest.mark.parametrize("server_count", [1000, 400])
def test_large_fleet_stores_four_times_the_blob(server_count):
    keepers = build_keepers(server_count, 1000, lambda i: {"uplink_kbps": 500 << i % 3})
    assert {sum(map(len, shares.values())) for shares in keepers.groups} == {32}


@pytest.mark.parametrize("fields", [{"uplink_kbps": 8000}, {"cohort": "lost"}])
def test_groups_survive_a_loss_of_the_fastest_or_a_cohort_that_are_half_of_the_servers(fields):
    for seed in range(50):
        lost = set(random.Random(seed).sample(range(150), 75))
        keepers = build_keepers(150, 250, lambda i, lost=lost: fields if i in lost else {})
        assert {sum(map(len, shares.values())) for shares in keepers.groups} == {64}
        assert all(can_rebuild(shares, shares.keys() - lost) for shares in keepers.groups)


@pytest.mark.parametrize("server_count", [20, 32, 100])
def test_leaving_server_changes_few_other_shares(server_count):
    before, changed_count, case_count = build_keepers(server_count), 0, 0
    for peer in range(server_count):
        after = Keepers(before.servers - PeerSet.from_indices([peer]), ToleratedLoss(0, 30))
        for old, new in zip(before.groups, after.groups, strict=True):
            changed_count += sum(old.get(keeper) != share for keeper, share in new.items())
            case_count += peer in old
    assert changed_count <= 2 * case_count
