"""The registry of each height against a dictionary of members, also after a restart and damage."""

from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from tallynet.consensus.peer_set import CHUNK_BITS, MAX_PEER_INDEX, PeerSet
from tallynet.protocol.chain import registries as registries_module
from tallynet.protocol.chain import table_history
from tallynet.protocol.chain.registries import Registries
from tallynet.protocol.environment.disk import Disk, EmptyStorage
from tallynet.protocol.genesis import Genesis, Member, Removal, Settings
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.records.decision import Bootstrap, Decision
from tallynet.protocol.records.phone_changes import PhoneBatch, PhoneChanges, build_phone_member

KEYLESS_PHONE = Member(1, b"phone", "", 0, is_intermittent=True)
GENESIS = Genesis(Settings(), b"", (Member(0, b"server", "host", 1), KEYLESS_PHONE))
INDICES = range(CHUNK_BITS - 150, CHUNK_BITS + 150)


def build_key(index):
    return index.to_bytes(65)


class Reference:
    def __init__(self, seed):
        self.random = Random(seed)
        self.known = {member.index: member for member in GENESIS.members}
        self.expired, self.removed = set(), set()

    def list_members(self):
        return {index: item for index, item in self.known.items() if index not in self.expired}

    def draw_decision(self, height):
        random, known = self.random, self.known
        phones = sorted(i for i, member in self.list_members().items() if member.is_intermittent)
        expired = set(random.sample(phones, min(len(phones), random.choice([0, 5]))))
        returned = random.sample(sorted(self.expired), len(self.expired) // 2)
        keys = {i: b"" if known[i].signing_key else build_key(i) for i in returned}
        removed = random.sample(phones, min(len(phones), random.choice([0, 0, 1])))
        batch, joins = self.draw_batch(), []
        unused = [index for index in INDICES if index not in known and index not in self.removed]
        for index in random.sample(unused, 3):
            phone = build_phone_member(index, build_key(index), random.choice("ab"))
            joins.append(random.choice([phone, phone, Member(index, b"server", "host", 1)]))
        known |= {member.index: member for member in joins}
        known |= {i: replace(known[i], signing_key=key) for i, key in keys.items() if key}
        self.expired = ((self.expired - set(returned)) | expired) - set(removed)
        self.removed.update(removed)
        self.known = {index: item for index, item in known.items() if index not in removed}
        changes = PhoneChanges(keys, PeerSet.from_indices(expired), batch)
        fields = (PeerSet(), tuple(joins), tuple(map(Removal, removed)))
        return Decision(height, b"", 0, 0, Bootstrap(), *fields, phones=changes)

    def draw_batch(self):
        indices = INDICES[self.random.randrange(len(INDICES)) :][:12]
        if any(index in self.known and not self.known[index].signing_key for index in indices):
            return None
        for index in set(indices) - self.removed:
            self.known.setdefault(index, build_phone_member(index, build_key(index), "c"))
        return PhoneBatch(indices.start, b"".join(map(build_key, indices)), "c")


def check_registry(registry, members, expired):
    assert list(registry.members) == sorted(members) and set(registry.expired) == expired
    assert all(registry.members[index] == members[index] for index in members)
    assert all(registry.find_member(index).index == index for index in expired)
    assert set(registry.phones) == {i for i, member in members.items() if member.is_intermittent}
    assert registry.cohorts == {
        name: PeerSet.from_indices(i for i, member in members.items() if member.cohort == name)
        for name in {member.cohort for member in members.values()}
    }


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("has_default_sizes", [False, True])
def test_each_height_has_the_members_of_the_reference(seed, has_default_sizes, monkeypatch):
    if not has_default_sizes:
        monkeypatch.setattr(table_history, "CHANGES_PER_SEGMENT", 1 + seed)
        monkeypatch.setattr(registries_module, "MIN_INDICES_PER_SNAPSHOT", 1)
        monkeypatch.setattr(PeerSet, "byte_count", 5 * seed)
    reference, disk, decisions, expected = Reference(seed), Disk(EmptyStorage()), {}, {}
    registries = Registries(GENESIS, disk, decisions.__getitem__)
    for height in range(1, 16):
        decisions[height] = reference.draw_decision(height)
        registries.add_decision(decisions[height])
        expected[height + 1] = (reference.list_members(), set(reference.expired))
        for checked in (height + 1, reference.random.randint(2, height + 1)):
            check_registry(registries.build_registry(checked), *expected[checked])

    for number in range(INDICES.start // 32, INDICES.stop // 32, 2):
        disk.delete_row(Key(Table.PHONES, number))
    restarted = Registries(GENESIS, disk, decisions.__getitem__)
    for decision in decisions.values():
        restarted.add_decision(decision, is_stored=True)
    restarted.restore_rows()
    for height, state in expected.items():
        check_registry(restarted.build_registry(height), *state)
        assert restarted.get_member_count(height) == len(state[0])


def test_old_registry_needs_a_bounded_part_of_the_chain(monkeypatch):
    """Each decision enrolls 100 phones with high indices, and removes one."""
    monkeypatch.setattr(registries_module, "MIN_INDICES_PER_SNAPSHOT", 1_000)
    decisions, read_heights, array_sizes, start = {}, [], [], MAX_PEER_INDEX - 30_000

    def read_decision(height):
        read_heights.append(height)
        return decisions[height]

    registries = Registries(GENESIS, Disk(EmptyStorage()), read_decision)
    for height in range(1, 200):
        changes = PhoneChanges({}, PeerSet(), PhoneBatch(start + 100 * height, bytes(6_500)))
        fields = (PeerSet(), (), (Removal(start + 100 * height - 1),))
        decisions[height] = Decision(height, b"", 0, 0, Bootstrap(), *fields, phones=changes)
        registries.add_decision(decisions[height])
    registries.build_registry(200)
    unique, from_mask = np.unique, PeerSet.from_mask
    monkeypatch.setattr(np, "unique", lambda a, **k: array_sizes.append(len(a)) or unique(a, **k))
    monkeypatch.setattr(PeerSet, "from_mask", lambda a: array_sizes.append(len(a)) or from_mask(a))

    for height in range(190, 2, -7):
        read_heights.clear()
        assert len(registries.build_registry(height).members) == 3 + 99 * (height - 1)
        assert len(read_heights) < table_history.CHANGES_PER_SEGMENT
    assert max(array_sizes) <= CHUNK_BITS


def test_batch_with_the_index_of_another_device_is_refused():
    joins = (build_phone_member(5, build_key(5), ""),)
    decision = Decision(1, b"", 0, 0, Bootstrap(), PeerSet(), joins)
    registries = Registries(GENESIS, Disk(EmptyStorage()), {1: decision}.__getitem__)
    registries.add_decision(decision)
    accepts_batch = registries.build_registry(2).accepts_batch
    assert accepts_batch(PhoneBatch(5, build_key(5) + build_key(6)))
    assert not accepts_batch(PhoneBatch(5, build_key(5)))
    assert not accepts_batch(PhoneBatch(5, build_key(7) + build_key(6)))
    assert not accepts_batch(PhoneBatch(1, build_key(1) + build_key(2)))
