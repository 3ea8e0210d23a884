"""Measures this peer's uplink, so that a wrong or missing hint is corrected in a later layout.

A sample sends an empty request and a padded one back to back. Their replies arrive as far apart as
the padding took to send. A peer whose hint is about right takes one sample per
`measurement_interval_seconds`. If several samples in a row disagree with the hint, it reports
their median with its next vote, and the next decision puts that rate into the registry.
See journal/link-rates.md.
"""

import math
from dataclasses import dataclass

from tallynet.protocol.chain.history import History
from tallynet.protocol.context import Context
from tallynet.protocol.marks import Mark
from tallynet.protocol.messages import MeasurementReply, MeasurementRequest

PADDING_BYTES = 8_000  # fits TCP's initial congestion window, so slow start does not limit it
SAMPLE_COUNT = 5
# A pause of either process makes the replies arrive together, which looks like a fast link. The
# time of the whole sample gives a certain lower bound, and a rate is at most this multiple of it.
MAX_GAIN_OVER_BOUND = 4.0
# Faster links are all treated alike, since the padding is too short to tell them apart.
MAX_KBPS = 8_000
# A rate is replaced only if it is off by this factor, so that noise does not change the layout.
TOLERANCE_FACTOR = 3.0


@dataclass
class _Sample:
    target: int
    first_request_id: int
    send_time: float
    first_reply_time: float | None = None


class UplinkMeter:
    def __init__(self, context: Context, history: History) -> None:
        self._context = context
        self._history = history
        self._start_time: float | None = None  # of the next sample
        self._sample: _Sample | None = None
        self._rates: list[float] = []  # of consecutive samples that disagree with the registry
        self._is_corrected = False

    def handle_request(self, sender: int, request: MeasurementRequest) -> None:
        self._context.send_message(
            sender, MeasurementReply(self._context.height, request.request_id)
        )

    def handle_reply(self, sender: int, reply: MeasurementReply) -> None:
        sample, now = self._sample, self._context.now
        if sample is None or sender != sample.target:
            return
        if reply.request_id == sample.first_request_id:
            sample.first_reply_time = now
        elif (
            reply.request_id == sample.first_request_id + 1 and sample.first_reply_time is not None
        ):
            self._add_sample(now - sample.first_reply_time, now - sample.send_time)

    def check_timeouts(self, is_link_busy: bool) -> None:
        """Start a sample if one is due. What is sent after its requests cannot disturb it much."""
        context, timing = self._context, self._context.timing
        if self._start_time is None:  # the handshakes of the warm-up come first
            delay = timing.warm_up_delay_seconds * context.random.uniform(2, 4)
            self._start_time = context.now + (
                delay if timing.measurement_interval_seconds else math.inf
            )
        if not context.wait_until(self._start_time) or is_link_busy:
            return
        self._schedule_sample(timing.demand_lease_seconds)  # if this one gets no reply
        cell = self._history.epoch.layout.get_cell(context.index)
        assert cell is not None
        holders = cell.iterate_holders(context.random.getrandbits(16))
        targets = (p for p in holders if p != context.index and p not in context.detector.suspected)
        if (target := next(targets, None)) is not None:
            self._sample = _Sample(target, context.random.getrandbits(16), context.now)
            for request_id, size in enumerate((0, PADDING_BYTES), self._sample.first_request_id):
                context.send_message(
                    target, MeasurementRequest(context.height, request_id, bytes(size))
                )

    def _add_sample(self, gap_seconds: float, total_seconds: float) -> None:
        context, timing, self._sample = self._context, self._context.timing, None
        kbps = _compute_kbps(max(gap_seconds, total_seconds / MAX_GAIN_OVER_BOUND))
        self._rates.append(kbps)
        registered_kbps = min(context.member.uplink_kbps, MAX_KBPS)
        is_slower = _compute_kbps(gap_seconds) * TOLERANCE_FACTOR < registered_kbps
        if not (is_slower or kbps > registered_kbps * TOLERANCE_FACTOR):
            self._rates, self._is_corrected, context.measured_uplink_kbps = [], False, 0
            self._schedule_sample(timing.measurement_interval_seconds)
        elif len(self._rates) < SAMPLE_COUNT:
            self._schedule_sample(0)
        else:
            context.count_mark(Mark.UPLINK_CORRECTED)
            context.measured_uplink_kbps = math.ceil(sorted(self._rates)[SAMPLE_COUNT // 2])
            # A first correction is checked again soon, in case it came from noise.
            delay = (
                timing.measurement_interval_seconds
                if self._is_corrected
                else timing.demand_lease_seconds
            )
            self._rates, self._is_corrected = [], True
            self._schedule_sample(delay)

    def _schedule_sample(self, delay: float) -> None:
        self._start_time = self._context.now + delay
        self._context.schedule_check(self._start_time)


def _compute_kbps(padding_seconds: float) -> float:
    kilobits = PADDING_BYTES * 8 / 1000
    return kilobits / max(padding_seconds, kilobits / MAX_KBPS)
