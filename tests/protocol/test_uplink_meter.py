"""The uplink meter on a modelled link, with delays like those of busy processes."""

from random import Random

import pytest

from tallynet.protocol.roles.maintenance.uplink_meter import UplinkMeter
from tests.protocol.support import PeerParts

ROUND_TRIP_SECONDS = 0.08
HEIGHT_SECONDS = 5


class MeteredPeer:
    """`get_delays(time)` returns the extra delays of the two replies to a sample."""

    def __init__(self, hint_kbps, actual_kbps, get_delays=lambda _: (0, 0)):
        self.parts = PeerParts(hint_kbps)
        self.meter = UplinkMeter(
            self.parts.environment, self.parts.detector, Random(0), self.parts.history
        )
        self.actual_kbps, self.get_delays = actual_kbps, get_delays
        self.lost_steps = set()
        self.step_count = self.sample_count = 0
        self.nearest_peer = None

    def run_until(self, time):
        """Return the rate that a vote would report."""
        parts = self.parts
        while parts.clock.deadline <= time:
            parts.begin_check(max(parts.clock.now, parts.clock.deadline))
            self.meter.check_timeouts(is_link_busy=False)
            if messages := parts.take_messages():
                self.step_count += 1
                if self.step_count not in self.lost_steps:
                    self.answer_requests(messages)
        return self.meter.get_measured_uplink()

    def run_heights_until(self, time):
        """Like `run_until`, with a decision every `HEIGHT_SECONDS`."""
        for start in range(0, time, HEIGHT_SECONDS):
            self.meter.handle_new_height()
            self.parts.clock.schedule_check(start)
            self.run_until(start + HEIGHT_SECONDS)
        return self.meter.get_measured_uplink()

    def answer_requests(self, messages):
        parts, (peer, last_request) = self.parts, messages[-1]
        if last_request.payload.padding:
            assert peer == self.nearest_peer
            self.sample_count += 1
            delays = list(self.get_delays(parts.clock.now))
            delays[1] += len(last_request.payload.padding) * 8 / 1000 / self.actual_kbps
        else:  # the last candidate replies first
            self.nearest_peer, messages, delays = peer, messages[::-1], [0] * len(messages)
        time = parts.clock.now + ROUND_TRIP_SECONDS
        for (sender, request), delay in zip(messages, delays, strict=True):
            parts.clock.advance_time(max(parts.clock.now, time + delay))
            self.meter.handle_reply(sender, request.payload.request_id)


WRONG_HINTS = [(10_000, 1_000), (2_560, 256), (500, 5_000), (100, 1_000), (0, 256), (0, 5_000)]


@pytest.mark.parametrize(("hint_kbps", "actual_kbps"), WRONG_HINTS)
@pytest.mark.parametrize("load_seconds", [0, 2, 60])
def test_wrong_hint_is_corrected_after_a_period_of_load(hint_kbps, actual_kbps, load_seconds):
    random = Random(0)

    def get_delays(time):
        return (random.uniform(0.1, 2) if time < load_seconds else 0), 0

    peer = MeteredPeer(hint_kbps, actual_kbps, get_delays)
    assert peer.run_heights_until(10 + 5 * load_seconds) == pytest.approx(actual_kbps, rel=0.01)


@pytest.mark.parametrize("kbps", [256, 1_000, 5_000, 50_000])
@pytest.mark.parametrize("delayed_reply", [0, 1])
def test_right_hint_is_not_corrected_under_load(kbps, delayed_reply):
    random = Random(0)

    def get_delays(time):
        return [random.uniform(0.1, 2) * (time < 5 and reply == delayed_reply) for reply in (0, 1)]

    peer = MeteredPeer(kbps, kbps, get_delays)
    assert not any(peer.run_until(time) for time in range(60))


def test_right_hint_takes_one_sample_per_interval():
    peer = MeteredPeer(1_000, 1_000)
    peer.run_until(2.5 * peer.parts.timing.measurement_interval_seconds)
    assert peer.sample_count == 3


def test_delayed_sample_that_matches_a_wrong_hint_does_not_override_earlier_samples():
    delays = iter([(0, 0), (0, 0.576)])
    peer = MeteredPeer(100, 1_000, lambda _: next(delays, (0, 0)))
    assert peer.run_until(10) == pytest.approx(1_000, rel=0.01)


def test_peer_without_a_hint_reports_a_low_estimate_after_one_delayed_sample():
    peer = MeteredPeer(0, 256, lambda _: (1, 0))
    assert 0 < peer.run_until(1) <= 256
    assert peer.sample_count == 1


@pytest.mark.parametrize("hint_kbps", [0, 10_000])
def test_standing_queue_is_not_taken_for_a_fast_link(hint_kbps):
    peer = MeteredPeer(hint_kbps, 1_000, lambda time: (0.5 if time < 4 else 0, 0))
    assert peer.run_until(4) <= 1_000
    assert peer.run_heights_until(20) == pytest.approx(1_000, rel=0.01)


@pytest.mark.parametrize("step", [1, 2])
def test_measurement_restarts_after_lost_requests(step):
    peer = MeteredPeer(0, 1_000)
    peer.lost_steps = {step}
    assert peer.run_until(60) == pytest.approx(1_000, rel=0.01)


def test_two_equally_delayed_samples_do_not_correct_a_right_hint():
    delays = iter([(0.65, 0)] * 2)
    peer = MeteredPeer(256, 256, lambda _: next(delays, (0, 0)))
    assert not any(peer.run_until(time) for time in range(30))


def test_replies_that_arrive_together_once_do_not_end_the_measurement_of_a_high_hint():
    delays = iter([(0.1, 0)])
    peer = MeteredPeer(10_000, 1_000, lambda _: next(delays, (0, 0)))
    assert peer.run_until(10) == pytest.approx(1_000, rel=0.01)


def test_thin_link_with_other_traffic_corrects_a_high_hint_after_three_samples():
    random = Random(0)
    peer = MeteredPeer(5_000, 128, lambda _: [random.uniform(0, 0.5)] * 2)
    assert peer.run_until(60) == pytest.approx(128, rel=0.01)
    assert peer.sample_count == 3


def test_unequal_slow_samples_stop_the_work_of_a_fast_peer_and_later_correct_its_hint():
    gaps = iter([0.07, 0.56, 0.54, 0.31, 0.15])  # beyond that of the link, on a real holder
    peer = MeteredPeer(5_000, 128, lambda _: (0, next(gaps)))
    assert not peer.run_until(3.5) and peer.parts.detector.delays.is_uplink_overstated
    assert peer.run_until(60) == pytest.approx(128, rel=0.15)


def test_fast_sample_lets_a_peer_resume_its_work():
    gaps = iter([0.3, 0.5, 0.7])
    peer = MeteredPeer(5_000, 5_000, lambda _: (0, next(gaps, 0)))
    assert not peer.run_until(2) and peer.parts.detector.delays.is_uplink_overstated
    assert not peer.run_until(4) and not peer.parts.detector.delays.is_uplink_overstated
