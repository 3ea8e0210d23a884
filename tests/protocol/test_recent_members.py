from random import Random

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.disk import Disk, EmptyStorage
from tallynet.protocol.environment.recent_members import MAX_RECENT_COUNT, RecentMembers
from tallynet.protocol.interface import Key, Table

KEY = Key(Table.ACTIVITY, 1)


def test_large_base_is_rarely_rewritten_and_no_member_is_lost():
    disk, indices = Disk(EmptyStorage()), Random(0).sample(range(1_000_000), 3 * MAX_RECENT_COUNT)
    base = members = PeerSet.from_indices(indices[:100])
    recent, rewrite_count = RecentMembers(disk, KEY, b"owner"), 0
    for added in map(PeerSet.from_index, indices[100:]):
        members |= added
        if not recent.store_members(added, members):
            base, rewrite_count = members, rewrite_count + 1
        if len(members) % 100 == 0:
            recent = RecentMembers(disk, KEY, b"owner")
            assert base | recent.read_members() == members
    assert 2 <= rewrite_count <= 3
    assert not RecentMembers(disk, KEY, b"other").read_members()
