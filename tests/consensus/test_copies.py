"""Quorums with copied peer directories, and under the operator's recovery order."""

import itertools

import pytest

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import QuorumRule, RecoveryRule, Responders


def build_responders(statuses):
    """Each letter is one member: fresh, restarted, copied, wiped or silent (-)."""
    sets = (
        [i for i, status in enumerate(statuses) if status in letters]
        for letters in ("frcw", "rc", "w", "c")
    )
    return Responders(*map(PeerSet.from_indices, sets))


@pytest.mark.parametrize("member_count", range(1, 6))
def test_copies_count_as_wiped_unless_all_answer_with_a_disk(member_count):
    members = PeerSet.from_range(0, member_count)
    rule = QuorumRule(members, 1, wipe_tolerance=member_count // 2)
    for statuses in map("".join, itertools.product("frcw-", repeat=member_count)):
        equivalent = statuses.replace("c", "w" if {"w", "-"} & set(statuses) else "r")
        expected = rule.is_quorum(build_responders(equivalent), members)
        assert rule.is_quorum(build_responders(statuses), members) == expected


def test_copies_do_not_wait_for_outbound_only_members():
    members = PeerSet.from_range(0, 5)
    rule = QuorumRule(members, 1, servers=PeerSet.from_range(0, 3))
    assert rule.is_quorum(build_responders("cccc-"), members)
    assert not rule.is_quorum(build_responders("cc-cc"), members)


def test_recovery_needs_every_remaining_server_and_the_minimum():
    members = PeerSet.from_range(0, 5)
    rule = RecoveryRule(members, 0, minimum_count=3, servers=PeerSet.from_range(0, 2))
    assert rule.is_quorum(build_responders("www--"), members)
    assert not rule.is_quorum(build_responders("www--"), NO_PEERS)
    assert not rule.is_quorum(build_responders("ww---"), members)
    assert not rule.is_quorum(build_responders("f-fff"), members)
