"""The quorum rule against an exhaustive statement of what it must guarantee."""

import itertools

import pytest

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import (
    AcceptorStatus,
    QuorumRule,
    Responders,
    compute_fraction,
    count_decision_quorum,
    count_required_confirmations,
    count_required_members,
)


def build_responders(statuses):
    responders = Responders()
    for index, status in enumerate(statuses):
        if status is not None:
            responders |= Responders.from_member(index, status)
    return responders


@pytest.mark.parametrize("member_count", range(1, 8))
@pytest.mark.parametrize("rollback_tolerance", [1, 2])
def test_quorum_keeps_half_of_the_members_after_the_tolerated_rollbacks(
    member_count, rollback_tolerance
):
    members = PeerSet.from_indices(range(member_count))
    rule = QuorumRule(members, rollback_tolerance)
    undetected_count = int(member_count not in (1, 3))
    for statuses in itertools.product([None, *AcceptorStatus], repeat=member_count):
        fresh_count, restarted_count = map(
            statuses.count, (AcceptorStatus.FRESH, AcceptorStatus.RESTARTED)
        )
        forgetting_count = min(restarted_count + undetected_count, rollback_tolerance)
        remembering_count = fresh_count + restarted_count - forgetting_count
        is_unanimous = fresh_count + restarted_count == member_count
        expected = 2 * remembering_count >= member_count or is_unanimous
        assert rule.is_quorum(build_responders(statuses), unreachable=members) == expected


@pytest.mark.parametrize("rollback_tolerance", [1, 2, 9])
def test_two_quorums_share_a_member_that_remembers_despite_an_undetected_rollback(
    rollback_tolerance,
):
    """disk-5. A shared member that has forgotten is restarted in one of them, or is undetected."""
    for member_count, first, second in itertools.product(range(4, 100), range(11), range(11)):
        sizes = [
            count_required_members(member_count, n, rollback_tolerance) for n in (first, second)
        ]
        assert sum(sizes) - member_count > min(first + second + 1, rollback_tolerance)


def test_decision_quorum_is_60_percent_except_for_five_acceptors():
    sizes = range(1, 2_000)
    assert [n for n in sizes if count_decision_quorum(n, 60) != compute_fraction(n, 60)] == [5]
    assert count_decision_quorum(5, 60) == 4


def test_two_confirming_majorities_share_a_phone_while_acceptors_are_under_a_fifth():
    for peer_count in range(1, 200):
        vote_quorum = compute_fraction(peer_count, 60)
        for acceptor_count in range(1, peer_count + 1):
            count = count_required_confirmations(peer_count, acceptor_count, vote_quorum)
            assert peer_count / 2 < count <= vote_quorum
            assert 2 * count - peer_count > acceptor_count or 5 * acceptor_count >= peer_count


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
