"""The packed registry against a dictionary of members."""

import zlib
from random import Random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from tallynet.consensus.peer_set import MAX_PEER_INDEX, PeerSet
from tallynet.protocol.genesis import Genesis, Member, Settings
from tallynet.protocol.placement.placement import MAX_KBPS
from tallynet.protocol.records.registry import Registry, build_registry
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.records.uplinks import decode_uplinks, encode_uplinks


def draw_member(random, index):
    key, cohort = random.randbytes(32), random.choice(["", "el", "ελληνικά", f"c{index}"])
    kbps = random.choice([0, 256, 10**9])
    return Member(index, key, f"host{index}", index, kbps, 0, cohort, random.random() < 0.5)


def draw_genesis(random, peer_count):
    indices = random.sample(range(2 * peer_count), peer_count)
    return Genesis(Settings(), b"key", tuple(draw_member(random, index) for index in indices))


@pytest.mark.parametrize("peer_count", [1, 15, 16, 300])
def test_decoded_genesis_has_the_same_members_and_bytes(peer_count):
    expected = draw_genesis(Random(peer_count), peer_count)
    actual = Genesis.decode_record(expected.encoded)
    assert actual == expected and list(actual.members) == list(expected.members)
    assert actual.members[-1] == expected.members[-1] and actual.members[1:] == expected.members[1:]
    assert expected.members[0] in actual.members
    assert replace(expected.members[0], port=60_000) not in actual.members
    assert replace(actual).encoded == expected.encoded


@pytest.mark.parametrize("members", [None, 7, [[0, b"", "host"]], [[-1, b"", "host", 1]]])
def test_genesis_with_invalid_members_is_refused(members):
    fields = {"settings": {}, "operator_public_key": b"", "members": members}
    data = msgspec.msgpack.encode({key: item for key, item in fields.items() if item is not None})
    with pytest.raises(msgspec.DecodeError):
        Genesis.decode_record(data)


@pytest.mark.parametrize("seed", range(20))
def test_changes_give_the_same_members_as_on_a_dictionary(seed):
    random = Random(seed)
    genesis = draw_genesis(random, 20)
    registry = build_registry(Genesis.decode_record(genesis.encoded))
    expected = {member.index: member for member in genesis.members}
    for _ in range(8):
        previous, previous_expected = registry, dict(expected)
        unused = random.sample(list(filter(registry.is_unused_index, range(80))), 4)
        joins = [draw_member(random, index) for index in unused[: random.randrange(3)]]
        removed = random.sample([*expected, unused[-1]], random.randrange(3))
        uplinks = {index: random.randint(1, 9_000) for index in random.sample(list(expected), 2)}
        registry = Registry(registry.table.apply_changes(joins, removed, decode_uplinks(uplinks)))
        expected |= {
            index: replace(expected[index], uplink_kbps=uplinks[index]) for index in uplinks
        }
        expected |= {member.index: member for member in joins}
        expected = {index: member for index, member in expected.items() if index not in removed}
        assert dict(registry.members) == expected and dict(previous.members) == previous_expected
        assert [index for index in range(-2, 90) if index in registry.members] == sorted(expected)
        assert registry.cohorts == {
            cohort: PeerSet.from_indices(m.index for m in expected.values() if m.cohort == cohort)
            for cohort in {member.cohort for member in expected.values()}
        }


def test_encoded_rate_keeps_its_bit_length_and_loses_at_most_a_ninth():
    rates = np.arange(MAX_KBPS + 1, dtype=np.int32)
    actual = decode_uplinks(encode_uplinks(rates))
    assert (np.frexp(actual)[1] == np.frexp(rates)[1]).all() and actual[-1] == MAX_KBPS
    assert (actual <= rates).all() and (9 * actual >= 8 * rates).all()
    assert encode_uplinks(np.zeros(5, np.int32)) == b""


@pytest.mark.parametrize(
    "data",
    [
        b"x",
        zlib.compress(b"\1")[:-1],
        zlib.compress(b"\xff"),
        zlib.compress(bytes(MAX_PEER_INDEX + 2)),
    ],
    ids=["no stream", "truncated", "unknown rate", "too long"],
)
def test_invalid_rates_are_refused(data):
    with pytest.raises(RemoteProtocolError, match="the uplink rates are invalid"):
        decode_uplinks(data)
