"""The quorum rule against an exhaustive statement of what it must guarantee."""

import itertools

import pytest

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import AcceptorStatus, QuorumRule, Responders


def build_responders(statuses):
    responders = Responders()
    for index, status in enumerate(statuses):
        if status is not None:
            responders |= Responders.from_member(index, status)
    return responders


@pytest.mark.parametrize("member_count", range(1, 8))
@pytest.mark.parametrize("rollback_tolerance", [1, 2])
def test_quorum_keeps_a_majority_after_the_tolerated_rollbacks(member_count, rollback_tolerance):
    members = PeerSet.from_indices(range(member_count))
    rule = QuorumRule(members, rollback_tolerance)
    for statuses in itertools.product([None, *AcceptorStatus], repeat=member_count):
        fresh_count, restarted_count = map(
            statuses.count, (AcceptorStatus.FRESH, AcceptorStatus.RESTARTED)
        )
        remembering_count = fresh_count + max(0, restarted_count - rollback_tolerance)
        is_unanimous = fresh_count + restarted_count == member_count
        expected = 2 * remembering_count > member_count or is_unanimous
        assert rule.is_quorum(build_responders(statuses), unreachable=members) == expected


def test_suspects_count_only_after_every_reachable_member_has_replied():
    rule = QuorumRule(PeerSet.from_indices(range(5)), rollback_tolerance=1)
    responders = build_responders([AcceptorStatus.RESTARTED] * 4)
    assert not rule.is_quorum(responders, NO_PEERS)
    assert rule.is_quorum(responders, unreachable=PeerSet.from_indices([4]))


def test_wiped_members_count_for_the_minimum_but_not_for_the_majority():
    members = PeerSet.from_indices(range(10))
    rule = QuorumRule(members, rollback_tolerance=1, minimum_count=7)
    assert not rule.is_quorum(build_responders([AcceptorStatus.FRESH] * 6), members)
    assert rule.is_quorum(
        build_responders([AcceptorStatus.FRESH] * 6 + [AcceptorStatus.WIPED]), members
    )
    assert not rule.is_quorum(
        build_responders([AcceptorStatus.FRESH] * 5 + [AcceptorStatus.WIPED] * 2), members
    )


@pytest.mark.parametrize(("wiped_count", "expected"), [(2, True), (3, False)])
def test_all_members_are_a_quorum_up_to_the_wipe_tolerance(wiped_count, expected):
    rule = QuorumRule(PeerSet.from_indices(range(5)), rollback_tolerance=1, wipe_tolerance=2)
    statuses = [AcceptorStatus.WIPED] * wiped_count + [AcceptorStatus.RESTARTED] * (5 - wiped_count)
    assert rule.is_quorum(build_responders(statuses), NO_PEERS) == expected
