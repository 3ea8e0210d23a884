"""The disperser's messages on a modelled uplink."""

import math

import pytest

from tallynet.protocol.messages.frames import encode_messages
from tallynet.protocol.messages.links import Ping
from tallynet.protocol.placement.placement import MAX_KBPS
from tests.protocol.support import PeerParts, build_disperser

ROUND_TRIP_SECONDS = 0.08


def disperse_vote(uplink_kbps, slice_bytes, vote_count=1):
    """Return (send time, time at which it has left the uplink) for each message."""
    parts = PeerParts(uplink_kbps)
    cell, disperser = parts.history.epoch.layout.cells[0], build_disperser(parts)
    for voter in range(vote_count):
        disperser.disperse_vote(voter, bytes(8), [bytes(slice_bytes)] * cell.slice_count)
    times, idle_time = [], 0.0
    while parts.clock.deadline < math.inf:
        parts.clock.advance_time(parts.clock.deadline)
        if not parts.clock.run_due_calls():
            parts.clock.begin_check()
            disperser.check_timeouts()
        for peer, message in parts.take_messages():
            if type(message) is Ping:  # the probe that follows the first large fragment
                assert slice_bytes > 14_600 and len(times) == 1  # so no other vote waits for one
                parts.detector.uplink.handle_reply(peer)
                continue
            seconds = len(encode_messages([message])) * 8 / 1000 / uplink_kbps
            idle_time = max(idle_time, parts.clock.now) + seconds
            times.append((parts.clock.now, idle_time))
    assert len(times) == len(cell.holders) - 1 or vote_count > 1
    return times


@pytest.mark.parametrize("uplink_kbps", [1_000, 5_000])
def test_large_fragments_queue_for_less_than_a_round_trip(uplink_kbps):
    times = disperse_vote(uplink_kbps, slice_bytes=1_900)
    assert max(end_time - send_time for send_time, end_time in times) < ROUND_TRIP_SECONDS


@pytest.mark.parametrize("uplink_kbps", [1_000, 5_000])
def test_small_vote_is_sent_in_one_step(uplink_kbps):
    assert len({send_time for send_time, _ in disperse_vote(uplink_kbps, slice_bytes=300)}) == 1


def test_rate_that_is_only_a_lower_bound_paces_nothing():
    assert len({send_time for send_time, _ in disperse_vote(MAX_KBPS, slice_bytes=20_000)}) == 1


def test_backlog_of_small_votes_queues_for_less_than_a_round_trip():
    times = disperse_vote(5_000, slice_bytes=900, vote_count=90)
    delays = [end_time - send_time for send_time, end_time in times if send_time > times[0][0] + 1]
    assert max(delays) < ROUND_TRIP_SECONDS
