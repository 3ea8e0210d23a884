"""When a backup leads beside a predecessor that it reaches."""

import pytest

from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.replication.role_requests import RoleRequests
from tests.protocol.support import PeerParts

RETRY_SECONDS = Timing().max_retry_delay_seconds


@pytest.mark.parametrize(
    ("gap_seconds", "expected"),
    [
        (RETRY_SECONDS, [False, False, True]),
        (2 * RETRY_SECONDS, [False, False, True]),  # the sender's clock is slower
        (Timing().reminder_interval_seconds, [False, False, False]),
    ],
)
def test_backup_leads_once_requests_have_continued(gap_seconds, expected):
    parts, results = PeerParts(), []
    requests = RoleRequests(parts.environment, parts.detector)
    for _ in expected:
        parts.begin_check(parts.clock.now + gap_seconds)
        requests.add_request([1, 0])
        parts.detector.record_message(1)
        results.append(requests.should_lead([1, 0]))
    assert results == expected
