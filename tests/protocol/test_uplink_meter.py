"""The uplink meter on a modelled link, with delays like those of busy processes."""

import math
from random import Random

import pytest

from tallynet.protocol.messages import MeasurementReply
from tallynet.protocol.topology.uplink_meter import MAX_KBPS, UplinkMeter
from tests.protocol.support import build_context

ROUND_TRIP_SECONDS = 0.08


class MeteredPeer:
    """`get_delays(time)` returns the extra delays of the two replies to a sample."""

    def __init__(self, hint_kbps, actual_kbps, get_delays=lambda _: (0, 0)):
        self.context, history = build_context(hint_kbps)
        self.meter = UplinkMeter(self.context, history)
        self.actual_kbps, self.get_delays = actual_kbps, get_delays
        self.first_downlink_kbps = math.inf  # of the first target; with 0 it does not reply
        self.targets = []  # by sample

    def run_until(self, time):
        """Return the rate that a vote would report."""
        context = self.context
        while context.deadline <= time:
            context.now = max(context.now, context.deadline)
            context.begin_check()
            self.meter.check_timeouts(is_link_busy=False)
            if messages := context.take_effects().messages:
                self.answer_sample(messages)
        return context.measured_uplink_kbps

    def answer_sample(self, messages):
        context, (target, padded) = self.context, messages[1]
        self.targets.append(target)
        downlink_kbps = self.first_downlink_kbps if target == self.targets[0] else math.inf
        if not downlink_kbps:
            return
        padding_seconds = len(padded.padding) * 8 / 1000 / min(self.actual_kbps, downlink_kbps)
        time, delays = context.now + ROUND_TRIP_SECONDS, self.get_delays(context.now)
        times = (time + delays[0], time + padding_seconds + delays[1])
        for (_, request), reply_time in zip(messages, times, strict=True):
            context.now = max(context.now, reply_time)
            self.meter.handle_reply(target, MeasurementReply(request.height, request.request_id))


WRONG_HINTS = [(10_000, 1_000), (2_560, 256), (500, 5_000), (100, 1_000), (0, 256), (0, 5_000)]


@pytest.mark.parametrize(("hint_kbps", "actual_kbps"), WRONG_HINTS)
@pytest.mark.parametrize("load_seconds", [0, 2, 60])
def test_wrong_hint_is_corrected_after_a_period_of_load(hint_kbps, actual_kbps, load_seconds):
    random = Random(0)

    def get_delays(time):
        return (random.uniform(0.1, 2) if time < load_seconds else 0), 0

    peer = MeteredPeer(hint_kbps, actual_kbps, get_delays)
    assert peer.run_until(10 + 5 * load_seconds) == pytest.approx(actual_kbps, rel=0.01)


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
    peer.run_until(2.5 * peer.context.timing.measurement_interval_seconds)
    assert len(peer.targets) == 3


def test_delayed_sample_that_matches_a_wrong_hint_does_not_override_earlier_samples():
    delays = iter([(0, 0), (0, 0.576)])
    peer = MeteredPeer(100, 1_000, lambda _: next(delays, (0, 0)))
    assert peer.run_until(10) == pytest.approx(1_000, rel=0.01)


def test_peer_without_a_hint_reports_a_low_estimate_after_one_delayed_sample():
    peer = MeteredPeer(0, 256, lambda _: (1, 0))
    assert 0 < peer.run_until(0) <= 256
    assert len(peer.targets) == 1


@pytest.mark.parametrize("downlink_kbps", [0, 1_000])
def test_silent_or_slow_target_does_not_limit_the_rate(downlink_kbps):
    peer = MeteredPeer(0, 50_000)
    peer.first_downlink_kbps = downlink_kbps
    assert peer.run_until(60) == MAX_KBPS
