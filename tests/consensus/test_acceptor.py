import pytest

from tallynet.consensus.acceptor import AcceptorState, apply_request
from tallynet.consensus.messages import (
    Accept,
    Ballot,
    Log,
    Prepare,
    Reply,
    compute_digest,
)
from tallynet.consensus.quorum import AcceptorStatus, Responders

LOW, MIDDLE, HIGH = (Ballot(counter, 0, 0) for counter in (1, 2, 3))
RESPONDER = Responders.from_member(7, AcceptorStatus.FRESH)
STATE = AcceptorState(MIDDLE, Log(MIDDLE, (b"a", b"b")))


@pytest.mark.parametrize("message", [Prepare(LOW, Log().log_id), Accept(LOW, 0, (b"x",))])
def test_request_below_the_promise_is_refused_without_a_responder(message):
    assert apply_request(STATE, message, RESPONDER) == (STATE, Reply(LOW, higher_ballot=MIDDLE))


@pytest.mark.parametrize(
    ("known_log", "is_log_sent"),
    [
        (Log(LOW, (b"a",) * 9), True),
        (Log(MIDDLE, (b"a",)), True),
        (Log(MIDDLE, (b"a", b"x")), True),
        (STATE.log, False),
        (Log(MIDDLE, (b"a", b"b", b"c")), False),
    ],
)
def test_prepare_raises_the_promise_and_returns_only_a_newer_log(known_log, is_log_sent):
    state, reply = apply_request(STATE, Prepare(HIGH, known_log.log_id), RESPONDER)
    assert state == AcceptorState(HIGH, STATE.log)
    log_ids = ((STATE.log.log_id, RESPONDER.members),)
    assert reply == Reply(HIGH, RESPONDER, log_ids=log_ids, newer_logs=(STATE.log,) * is_log_sent)


@pytest.mark.parametrize(
    ("start", "entries", "expected_entries"),
    [
        (2, (b"c",), (b"a", b"b", b"c")),
        (1, (b"b", b"c"), (b"a", b"b", b"c")),  # an overlap
        (1, (b"x", b"c"), (b"a", b"b", b"c")),  # a resumed leader replaces no entry
        (0, (b"a",), (b"a", b"b")),  # a delayed request must not truncate
        (3, (b"d",), (b"a", b"b")),  # a gap
    ],
)
def test_accept_of_the_same_ballot_only_extends_the_log(start, entries, expected_entries):
    state, reply = apply_request(STATE, Accept(MIDDLE, start, entries), RESPONDER)
    assert state == AcceptorState(MIDDLE, Log(MIDDLE, expected_entries))
    assert reply == Reply(
        MIDDLE, RESPONDER, len(expected_entries), compute_digest(expected_entries)
    )


def test_accept_of_a_higher_ballot_replaces_the_whole_log():
    state, reply = apply_request(STATE, Accept(HIGH, 0, (b"x",)), RESPONDER)
    assert (state, reply.length) == (AcceptorState(HIGH, Log(HIGH, (b"x",))), 1)


def test_entries_of_another_ballot_are_neither_extended_nor_confirmed():
    state, reply = apply_request(STATE, Accept(HIGH, 2, (b"c",)), RESPONDER)
    assert (state, reply.length) == (AcceptorState(HIGH, STATE.log), 0)
