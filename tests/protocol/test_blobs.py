"""The code of a blob, and the choice of its keepers."""

import math
import random

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.disk import Disk, EmptyStorage
from tallynet.protocol.genesis import Settings
from tallynet.protocol.messages.blobs import ShareChunk
from tallynet.protocol.placement.keepers import (
    MAX_SMALL_GROUP_SIZE,
    KeeperLoss,
    Keepers,
    compute_keeper_loss,
)
from tallynet.protocol.placement.task_graph import TaskKind
from tallynet.protocol.records.blob import (
    DATA_FRAGMENT_COUNT,
    FRAGMENT_INDICES,
    MAX_BLOB_BYTES,
    MAX_SHARE_BYTES,
    WHOLE_INDEX,
    encode_blob,
    hash_blob,
    join_share,
    rebuild_blob,
    split_share,
)
from tallynet.protocol.records.registry import build_registry
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.services.blobs.chunks import ShareBuffer, cut_chunk
from tallynet.simulation.scenario import build_genesis, build_member


def build_keepers(server_count, acceptor_count=None, describe_peer=lambda _: {}):
    """The servers have the lowest indices. `describe_peer` returns further fields of a member."""
    members = [
        build_member(index, accepts_inbound=index < server_count, **describe_peer(index))
        for index in range(acceptor_count or server_count)
    ]
    registry = build_registry(build_genesis(Settings(probe_count=1, class_count=2), members))
    return Keepers(registry.servers, compute_keeper_loss(registry, registry.servers))


def can_rebuild(shares, peers):
    indices = {index for peer in peers for index in shares[peer]}
    return WHOLE_INDEX in indices or len(indices) >= DATA_FRAGMENT_COUNT


@pytest.mark.parametrize("size", [0, 1, 7, 1001, MAX_BLOB_BYTES])
def test_any_24_fragments_rebuild_a_blob(size):
    generator = random.Random(size)
    data = generator.randbytes(size)
    for indices in (FRAGMENT_INDICES[:24], generator.sample(FRAGMENT_INDICES, 24)):
        share = join_share(encode_blob(data, indices), bytes(indices))
        fragments = split_share(share, bytes(indices))
        assert len(share) <= MAX_SHARE_BYTES
        assert rebuild_blob(hash_blob(data), fragments) == data
        fragments.popitem()
        assert rebuild_blob(hash_blob(data), fragments) is None


@pytest.mark.parametrize("corrupt_index", [30, 42, 54, WHOLE_INDEX])
def test_corrupt_fragment_never_yields_other_data(corrupt_index):
    data = random.Random(0).randbytes(1000)
    fragments = encode_blob(data, range(30, 55))
    fragments[corrupt_index] = bytes(len(fragments[30]))
    assert rebuild_blob(hash_blob(data), fragments) == data
    del fragments[31], fragments[32]
    assert rebuild_blob(hash_blob(data), fragments) is None


@pytest.mark.parametrize("position", range(5))
def test_corrupt_share_needs_two_spare_ones(position):
    data = random.Random(0).randbytes(1000)
    indices = random.Random(1).sample(FRAGMENT_INDICES, 40)
    fragments = encode_blob(data, indices)
    for index in indices[8 * position : 8 * position + 8]:
        fragments[index] = bytes(len(fragments[index]))
    assert rebuild_blob(hash_blob(data), fragments) == data


def test_chunks_are_joined_despite_repeats_gaps_and_changing_sizes():
    share, buffer = random.Random(0).randbytes(100), ShareBuffer()
    assert buffer.add_chunk(cut_chunk(bytes(50), b"\x30", 0, 40)) is None  # of another share
    for offset, size, expected_offset in ((40, 9, 0), (0, 30, 30), (0, 20, 30), (20, 30, 50)):
        assert buffer.add_chunk(cut_chunk(share, b"\x31", offset, size)) is None
        assert buffer.offset == expected_offset
    assert buffer.add_chunk(cut_chunk(share, b"\x31", 50, 1000)) == share


@pytest.mark.parametrize(
    "chunk",
    [
        ShareChunk(b"\x30\x30", 2, 0, b"ab"),
        ShareChunk(b"\x00", 2, 0, b"ab"),
        ShareChunk(b"\x30\xff", 2, 0, b"ab"),
        ShareChunk(b"\x30", 2, 1, b"ab"),
    ],
)
def test_invalid_chunk_is_refused(chunk):
    with pytest.raises(RemoteProtocolError):
        ShareBuffer().add_chunk(chunk)


def test_fold_of_40_000_servers_has_a_bounded_fan_in():
    genesis = build_genesis(
        Settings(probe_count=50_000, class_count=2), list(map(build_member, range(40_000)))
    )
    graph = History(genesis, Disk(EmptyStorage())).epoch.graph
    writers = [edge.task for edge in graph.list_inputs(graph.fold_root)]
    assert {graph.get_kind(task) for task in writers} == {TaskKind.STORE}
    assert len(graph.tally_part_starts) > 1_000 and len(writers) <= 64
    assert max(len(graph.list_inputs(task)) for task in writers) <= 64


def test_fragments_keep_their_format():
    fragments = encode_blob(bytes(range(48)), [24, 200])
    assert {index: data.hex() for index, data in fragments.items()} == {24: "303101", 200: "8d8c01"}


@pytest.mark.parametrize("server_count", range(1, MAX_SMALL_GROUP_SIZE + 1))
def test_any_quarter_of_a_small_group_rebuilds_a_blob(server_count):
    keepers = build_keepers(server_count)
    for present_count in range(1, server_count + 1):
        shares = keepers.assign_shares(lambda peer, limit=present_count: peer < limit)
        assert len(shares) == present_count
        indices = [index for share in shares.values() for index in share if index != WHOLE_INDEX]
        assert len(set(indices)) == len(indices)
        assert can_rebuild(shares, list(shares)[: -(-len(shares) // 4)])


@pytest.mark.parametrize(
    ("server_count", "acceptor_count"), [(33, 33), (40, 40), (40, 1000), (1000, 1000), (400, 1000)]
)
def test_keepers_survive_a_random_loss_of_30_percent(server_count, acceptor_count):
    generator, shares = random.Random(0), build_keepers(server_count, acceptor_count).shares
    for _ in range(1000):
        lost = set(generator.sample(range(acceptor_count), acceptor_count * 3 // 10))
        assert can_rebuild(shares, shares.keys() - lost)


@pytest.mark.parametrize("server_count", [1000, 400])
def test_large_fleet_stores_under_three_times_the_blob(server_count):
    keepers = build_keepers(server_count, 1000, lambda i: {"uplink_kbps": 500 << i % 3})
    assert 2.5 <= sum(map(len, keepers.shares.values())) / DATA_FRAGMENT_COUNT < 3


@pytest.mark.parametrize("fields", [{"uplink_kbps": 8000}, {"cohort": "lost"}])
@pytest.mark.parametrize(("server_count", "lost_count"), [(150, 75), (100, 75), (400, 300)])
def test_keepers_survive_a_loss_of_the_fastest_or_a_cohort_that_are_only_servers(
    server_count, lost_count, fields
):
    for seed in range(50):
        lost = set(random.Random(seed).sample(range(server_count), lost_count))
        shares = build_keepers(
            server_count, lost_count * 10 // 3, lambda i, lost=lost: fields if i in lost else {}
        ).shares
        assert can_rebuild(shares, shares.keys() - lost)


@pytest.mark.parametrize("percent", [30, 40, 50, 60, 75])
def test_risk_does_not_grow_with_the_share_of_the_servers_that_the_loss_takes(percent):
    for server_count in [*range(33, 260, 3), 1000, 40_000]:
        loss = KeeperLoss(server_count * percent // 30, percent)
        shares = Keepers(PeerSet.from_range(0, server_count), loss).shares
        stored_count, lost_count = len(shares) - len(shares) // 12, server_count * percent // 100
        fatal_count = sum(
            math.comb(lost_count, stored_count - left) * math.comb(server_count - lost_count, left)
            for left in range(-(-DATA_FRAGMENT_COUNT // min(map(len, shares.values()))))
        )
        assert fatal_count * 10**6 <= math.comb(server_count, stored_count)


@pytest.mark.parametrize("server_count", [12, 32, 100])
def test_substitutes_leave_the_shares_of_the_present_keepers_in_place(server_count):
    keepers = build_keepers(server_count)
    absent = list(keepers.shares)[:4]
    shares = keepers.assign_shares(lambda peer: peer not in absent)
    assert len(shares) == min(len(keepers.shares), server_count - 4)
    assert all(share.startswith(keepers.shares.get(peer, b"")) for peer, share in shares.items())


@pytest.mark.parametrize("server_count", [20, 32, 100])
def test_leaving_server_changes_few_other_fragments(server_count):
    before, changed_count = build_keepers(server_count), 0
    for peer in before.shares:
        servers = before.servers - PeerSet.from_indices([peer])
        after = Keepers(servers, KeeperLoss(server_count, 30)).shares
        changed_count += sum(len({*after[p]} - {*before.shares.get(p, b"")}) for p in after)
    assert changed_count <= 2 * sum(map(len, before.shares.values()))
