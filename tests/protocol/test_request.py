"""`PendingRequest` alone."""

import pytest

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.request import Outcome, PendingRequest
from tests.protocol.support import PeerParts

SOURCES = range(1, 5)
AVAILABLE = PeerSet.from_indices(SOURCES)


@pytest.fixture
def parts():
    return PeerParts()


def deny_all(request):
    """Let each source that is asked deny the value. Return them."""
    asked = []
    while (peer := request.select_recipient(SOURCES)) is not None:
        asked.append(peer)
        request.handle_denial(peer)
    return asked


def test_delay_between_transmissions_doubles_up_to_its_limit(parts):
    request, times = PendingRequest(parts.detector), []
    for second in range(31):
        parts.begin_check(second)
        times += [second] * request.is_due(1)
    assert times == [0, 2, 6, 14, 22, 30]


def test_value_is_absent_once_each_source_has_denied_it(parts):
    request = PendingRequest(parts.detector)
    assert request.get_outcome(AVAILABLE) is Outcome.PENDING
    assert deny_all(request) == list(SOURCES)
    assert request.get_outcome(AVAILABLE) is Outcome.ABSENT


def test_silent_source_makes_the_search_inconclusive_and_is_asked_when_it_returns(parts):
    request = PendingRequest(parts.detector)
    parts.detector.handle_connection_failure(2)
    assert deny_all(request) == [1, 3, 4]
    assert request.get_outcome(AVAILABLE) is Outcome.INCONCLUSIVE
    assert request.get_outcome(AVAILABLE - PeerSet.from_indices([2])) is Outcome.ABSENT

    parts.detector.record_message(2)
    assert request.select_recipient(SOURCES) == 2
    request.handle_value()
    assert request.get_outcome(AVAILABLE) is Outcome.FOUND


@pytest.mark.parametrize("keeps_denials", [False, True])
def test_denial_of_an_earlier_pass_counts_only_on_request(parts, keeps_denials):
    request = PendingRequest(parts.detector, keeps_denials)
    deny_all(request)
    parts.detector.handle_connection_failure(2)
    assert deny_all(request) == []
    parts.begin_check(parts.timing.retry_delay_seconds)

    assert deny_all(request) == [1, 3, 4]
    assert request.silent_sources == (NO_PEERS if keeps_denials else PeerSet.from_indices([2]))


def test_further_source_is_asked_for_each_late_one(parts):
    request = PendingRequest(parts.detector)
    assert request.select_recipients(range(1, 9), count=2) == [1, 2]
    request.handle_answer(1)
    parts.begin_check(parts.detector.hedge_timeout_seconds / 2)
    assert request.select_recipients(range(1, 9), count=1) == []
    parts.begin_check(parts.detector.hedge_timeout_seconds)
    assert request.select_recipients(range(1, 9), count=1) == [3]


def test_request_expires_unless_its_demand_is_renewed(parts):
    renewed, forgotten = PendingRequest(parts.detector), PendingRequest(parts.detector)
    parts.begin_check(parts.timing.demand_lease_seconds / 2)
    renewed.renew_demand()
    parts.begin_check(parts.timing.demand_lease_seconds + 1)
    assert (renewed.is_expired, forgotten.is_expired) == (False, True)
