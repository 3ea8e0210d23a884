import pytest

from tallynet.protocol.environment.timing import Timing


def test_lease_that_expires_between_two_requests_is_refused():
    with pytest.raises(ValueError, match="expected at most demand_lease_seconds, 5"):
        Timing(demand_lease_seconds=5)
