"""A burst lasts while the votes of its cell arrive at a high rate."""

import pytest

from tallynet.protocol.services.dispersal.burst import Burst
from tests.protocol.support import PeerParts

VOTER_COUNT = 125


def measure_burst(votes_per_second, vote_count=VOTER_COUNT):
    parts = PeerParts()
    burst, start_time = Burst(parts.environment, VOTER_COUNT), parts.clock.now
    for index in range(vote_count):
        parts.clock.advance_time(start_time + index / votes_per_second)
        burst.record_votes(1)
    return burst.end_time - start_time


@pytest.mark.parametrize("votes_per_second", [1, 15, 1_000])
def test_slow_voting_and_short_burst_end_with_the_window(votes_per_second):
    assert measure_burst(votes_per_second) == pytest.approx(0.8)


def test_stretched_burst_lasts_until_its_last_vote():
    assert VOTER_COUNT / 50 < measure_burst(50) < VOTER_COUNT / 50 + 0.4


def test_repeated_fragments_do_not_extend_a_burst():
    assert measure_burst(50, 10 * VOTER_COUNT) == measure_burst(50)
