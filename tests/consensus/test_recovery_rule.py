"""Quorums under the operator's recovery order."""

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import RecoveryRule, Responders


def build_responders(statuses):
    """Each letter is one member: fresh, restarted, wiped or silent (-)."""
    sets = (
        [i for i, status in enumerate(statuses) if status in letters]
        for letters in ("frw", "r", "w")
    )
    return Responders(*map(PeerSet.from_indices, sets))


def test_recovery_needs_every_remaining_server_and_the_minimum():
    members = PeerSet.from_range(0, 5)
    rule = RecoveryRule(members, 0, minimum_count=3, servers=PeerSet.from_range(0, 2))
    assert rule.is_quorum(build_responders("www--"), members)
    assert not rule.is_quorum(build_responders("www--"), NO_PEERS)
    assert not rule.is_quorum(build_responders("ww---"), members)
    assert not rule.is_quorum(build_responders("f-fff"), members)
