"""A new leader finds two logs in one ballot, whose leader was resumed from a snapshot (disk-5)."""

import itertools
from functools import reduce

import pytest

from tallynet.consensus.acceptor import AcceptorState, apply_request
from tallynet.consensus.leader import Leader
from tallynet.consensus.messages import Accept, Ballot, Log, Reply
from tallynet.consensus.peer_set import PeerSet
from tallynet.consensus.quorum import (
    AcceptorStatus,
    QuorumRule,
    RecoveryRule,
    Responders,
    count_required_members,
)

RESUMED, NEXT = Ballot(1, 0, 0), Ballot(2, 1, 0)  # the resumed leader runs on peer 0
SILENT = "?"


def build_log(letters):
    return Log(RESUMED, tuple(map(str.encode, letters))) if letters else Log()


def run_phase_one(logs, known_log="", rule=None, statuses=()):
    """Each of `logs` has one letter for each entry. The replies are merged, as by a relay."""
    members = PeerSet.from_range(0, len(logs))
    leader = Leader(NEXT, rule or QuorumRule(members, 1), build_log(known_log))
    replies = [Reply(NEXT)]
    for peer, letters in enumerate(logs):
        if letters != SILENT:
            status = dict(statuses).get(peer, AcceptorStatus.FRESH)
            state = AcceptorState(RESUMED, build_log(letters))
            responder = Responders.from_member(peer, status)
            replies.append(apply_request(state, leader.prepare, responder)[1])
    assert reduce(Reply.merge, replies) == reduce(Reply.merge, replies[::-1] * 2)
    leader.handle_reply(reduce(Reply.merge, replies))
    leader.check_quorums(unreachable=members)
    return leader


def get_adopted_log(leader):
    return b"".join(leader.entries).decode() if leader.is_prepared else None


@pytest.mark.parametrize("member_count", [4, 5, 6])
def test_value_that_may_be_chosen_is_never_replaced_and_all_answers_decide(member_count):
    for logs in itertools.product(["x", "y", "", SILENT], repeat=member_count):
        adopted = get_adopted_log(run_phase_one(logs, known_log=logs[1].strip(SILENT)))
        assert adopted is not None or SILENT in logs
        for value in "xy":
            possible_count = 1 + sum(log in (value, SILENT) for log in logs[1:])
            if possible_count >= count_required_members(member_count):
                assert adopted in (None, value), logs


@pytest.mark.parametrize(
    ("logs", "expected_log"),
    [
        (["ay", "ax", "ax", "ay"], "ax"),
        (["ay", "ax", "a", "ax", "ax"], "ax"),
        (["ayz", "ax", "ax", "ayz"], None),  # the leader has not received the shorter log
        (["abc", "a", "ab", SILENT], "abc"),  # no conflict
    ],
)
def test_cell_log_is_adopted_only_if_no_other_can_be_committed(logs, expected_log):
    leader = run_phase_one(logs)
    assert get_adopted_log(leader) == expected_log
    assert leader.is_blocked(PeerSet.from_indices([3])) or expected_log is not None


@pytest.mark.parametrize("status", [AcceptorStatus.RESTARTED, AcceptorStatus.WIPED])
def test_peer_that_may_have_forgotten_rules_nothing_out(status):
    rule, logs = QuorumRule(PeerSet.from_range(0, 6), 2), ["y", "y", "y", "x", "x", "y"]
    assert get_adopted_log(run_phase_one(logs, rule=rule)) == "y"
    assert get_adopted_log(run_phase_one(logs, rule=rule, statuses={1: status})) is None


def test_recovery_continues_the_log_that_most_acceptors_have():
    logs = ["y", "x", "y", SILENT]
    assert get_adopted_log(run_phase_one(logs)) is None
    assert get_adopted_log(run_phase_one(logs, rule=RecoveryRule(PeerSet(0b111), 0))) == "y"


@pytest.mark.parametrize("entries", [(b"y",), (b"y", b"z")])
def test_resumed_leader_commits_nothing_over_its_earlier_entry(entries):
    members = PeerSet.from_range(0, 4)
    leader = Leader(RESUMED, QuorumRule(members, 1), Log())
    leader.handle_reply(Reply(RESUMED, Responders(members)))
    leader.check_quorums(members)
    for entry in entries:
        leader.append_entry(entry)
    state, _ = apply_request(AcceptorState(), Accept(RESUMED, 0, (b"x",)), Responders(members))

    state, reply = apply_request(state, leader.build_accept(0), Responders(members))
    leader.handle_reply(reply)
    leader.check_quorums(members)

    assert (state.log.entries[0], leader.commit_length, leader.higher_ballot) == (b"x", 0, RESUMED)
