"""A phone enrolls only if it can vote, and keeps no vote that no server can have admitted."""

import numpy as np
from msgspec.structs import replace

from tests.clients import mock_network
from tests.clients.mock_network import TASK, RawAnswer, build_error, generate_vector

DELETED_VOTE, CURRENT_VOTE = generate_vector(50), generate_vector(51)


def postpone_enrollment(network):
    network.intercept_answers("enrollment", lambda *_: RawAnswer(202, b""))


def test_phone_does_not_enroll_before_the_round_has_its_task(network, phone, monkeypatch):
    phone.set_vote(1, CURRENT_VOTE)
    with monkeypatch.context() as patch:
        patch.setattr(mock_network, "TASK", replace(TASK, task_digest="another"))
        assert phone.run_visit() == ["REFUSED wrong_task"]
    assert not network.list_requests("enrollment")

    assert phone.run_visit() == ["VOTED"]


def test_enrolling_phone_computes_no_vote(network, phone):
    phone.set_vote(1, DELETED_VOTE)
    postpone_enrollment(network)
    network.intercept_answers("vote", lambda *_: build_error(403, "not_registered"))
    assert phone.run_visit() == ["ENROLLING"]
    network.clear_interceptors()
    phone.set_vote(1, CURRENT_VOTE)

    assert phone.run_visit() == ["VOTED"]

    np.testing.assert_array_equal(network.votes[1], CURRENT_VOTE)


def test_expired_phone_discards_the_vote_that_its_first_request_has_not_delivered(network, phone):
    assert phone.run_visit() == ["NOT_VOTED"]
    phone.set_vote(1, DELETED_VOTE)
    network.intercept_answers("vote", lambda *_: build_error(403, "not_registered"))
    postpone_enrollment(network)
    assert phone.run_visit() == ["ENROLLING"]
    phone.set_vote(1, CURRENT_VOTE)

    assert phone.run_visit() == ["VOTED"]

    np.testing.assert_array_equal(network.votes[1], CURRENT_VOTE)


def test_vote_that_a_server_may_have_admitted_is_repeated(network, phone):
    phone.set_vote(1, DELETED_VOTE)
    network.intercept_answers("enrollment", lambda _, build_answer: build_answer())
    network.intercept_answers("vote", lambda *_: build_error(503, "unavailable"))
    network.intercept_answers("vote", lambda *_: build_error(403, "not_registered"))
    postpone_enrollment(network)
    assert phone.run_visit() == ["ENROLLING"]
    phone.set_vote(1, CURRENT_VOTE)

    assert phone.run_visit() == ["VOTED"]

    np.testing.assert_array_equal(network.votes[1], DELETED_VOTE)
