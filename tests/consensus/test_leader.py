import itertools

import pytest

from tallynet.consensus.leader import Leader
from tallynet.consensus.messages import Accept, Ballot, Log, Reply, compute_digest
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import QuorumRule, Responders

OLDEST, OLD, BALLOT, HIGHER = (Ballot(counter, 0, 0) for counter in (1, 2, 3, 4))
RULE = QuorumRule(PeerSet.from_indices(range(4)), rollback_tolerance=1)


def deliver_reply(leader, peers, ballot=BALLOT, length=0, newer_log=None, **fields):
    members, digest = PeerSet.from_indices(peers), compute_digest(leader.entries[:length])
    if newer_log is not None:
        fields |= {"log_ids": ((newer_log.log_id, members),), "newer_logs": (newer_log,)}
    leader.handle_reply(Reply(ballot, Responders(members), length, digest, **fields))
    leader.check_quorums(NO_PEERS)


def create_prepared_leader(*entries):
    leader = Leader(BALLOT, RULE, Log())
    deliver_reply(leader, [0, 1, 2])
    for entry in entries:
        leader.append_entry(entry)
    return leader


def test_leader_is_prepared_by_a_majority_of_distinct_promises_in_its_ballot():
    leader = Leader(BALLOT, RULE, Log())
    for peer, ballot in ((0, BALLOT), (1, BALLOT), (1, BALLOT), (2, OLD), (9, BALLOT)):
        deliver_reply(leader, [peer], ballot)
    assert not leader.is_prepared
    deliver_reply(leader, [2])
    assert leader.is_prepared


LOGS = (Log(OLDEST, (b"x", b"y", b"z")), Log(OLD, (b"a",)), Log(OLD, (b"a", b"b")))


@pytest.mark.parametrize("logs", list(itertools.permutations(LOGS)))
def test_longest_log_of_the_highest_ballot_is_adopted_and_not_yet_committed(logs):
    leader = Leader(BALLOT, RULE, logs[0])
    for peer, log in enumerate((None, *logs[1:])):
        deliver_reply(leader, [peer], newer_log=log)
    assert (leader.build_accept(0), leader.commit_length) == (Accept(BALLOT, 0, (b"a", b"b")), 0)


def test_log_that_arrives_after_the_quorum_changes_no_entry():
    leader = create_prepared_leader(b"new")
    deliver_reply(leader, [3], newer_log=LOGS[2])
    assert leader.entries == (b"new",)


def test_entry_is_committed_once_a_majority_has_it_or_a_later_one():
    leader, commit_lengths = create_prepared_leader(b"a", b"b", b"c"), []
    for peer, length in ((0, 3), (1, 2), (1, 2), (2, 1), (3, 3), (2, 3)):
        deliver_reply(leader, [peer], length=length)
        commit_lengths.append(leader.commit_length)
    assert commit_lengths == [0, 0, 0, 1, 2, 3]


def test_reply_confirms_no_entry_that_was_appended_after_it():
    leader = create_prepared_leader(b"a")
    deliver_reply(leader, range(5), length=1)
    leader.append_entry(b"b")
    deliver_reply(leader, range(5), length=1)
    assert leader.commit_length == 1


def test_refusal_preempts_only_its_own_ballot():
    leader = create_prepared_leader()
    deliver_reply(leader, [], OLD, higher_ballot=HIGHER)
    assert leader.higher_ballot is None
    deliver_reply(leader, [], higher_ballot=HIGHER)
    assert leader.higher_ballot == HIGHER


@pytest.mark.parametrize(
    ("replied", "unreachable", "is_blocked"),
    [
        ([0, 1], [2], False),  # peer 3 may still reply
        ([0, 1], [2, 3], True),
        ([0, 1, 2], [3], False),
        ([0, 1, 2], [2, 3], True),  # a promise does not make its sender reachable
    ],
)
def test_leader_is_blocked_once_no_quorum_is_left(replied, unreachable, is_blocked):
    leader = Leader(BALLOT, RULE, Log())
    deliver_reply(leader, replied)
    assert leader.is_blocked(PeerSet.from_indices(unreachable)) == is_blocked
