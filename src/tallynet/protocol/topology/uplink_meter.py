"""Measures this peer's uplink, so that a wrong or missing hint is corrected in a later layout.

A *sample* sends an empty request and a padded one back to back. Their round-trip times differ by
the time that the padding takes to send. A queue or a busy process can delay either reply, so one
sample can be wrong in both directions. Delays only add, however. A *measurement* therefore repeats
samples to one target until several have the minimum of both times, and takes the difference of the
minima.

A rate that contradicts the registry is reported with the next vote, and the next decision registers
it. See journal/link-rates.md.
"""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

from tallynet.protocol.chain.history import History
from tallynet.protocol.context import Context
from tallynet.protocol.marks import Mark
from tallynet.protocol.messages import MeasurementReply, MeasurementRequest

PADDING_BYTES = 8_000  # fits TCP's initial congestion window, so slow start does not limit it
# Faster links are all treated alike, since the padding is too short to tell them apart.
MAX_KBPS = 8_000
# A measurement is *conclusive* once this many samples exceed neither minimum by over
# `MAX_RELATIVE_ERROR` of the padded request's time.
UNDELAYED_SAMPLE_COUNT = 3
MAX_RELATIVE_ERROR = 0.05
# The delay before each sample grows, so that a measurement outlasts a period of load.
SAMPLE_DELAYS_SECONDS = (0, 0, 0, 0, 0.5, 1, 2, 4, 4)
# An inconclusive measurement is repeated after this delay, which is multiplied each time.
FIRST_RETRY_DELAY_SECONDS = 5.0
RETRY_BACKOFF_FACTOR = 6
# A target's downlink can limit a measurement, so a correction is the maximum over this many.
TARGET_COUNT = 2
# A rate is replaced only if it is off by this factor, so that noise does not change the layout.
TOLERANCE_FACTOR = 2.0
# A result within this factor of the registered rate is conclusive too: delays rarely produce one.
CONFIRMATION_FACTOR = 1.15
# A delay of the first reply alone looks like a fast link. The padded request's time gives a certain
# lower bound, and an inconclusive measurement supports at most this multiple of it.
MAX_GAIN_OVER_BOUND = 3.0


class _Sample(NamedTuple):
    """The round-trip times of both requests."""

    empty_seconds: float
    padded_seconds: float

    @property
    def kbps(self) -> float:
        return _compute_kbps(self.padded_seconds - self.empty_seconds)

    @property
    def max_supported_kbps(self) -> float:
        return _compute_kbps(self.padded_seconds / MAX_GAIN_OVER_BOUND)

    def confirms_rate(self, kbps: float) -> bool:
        is_match = _is_within_factor(self.kbps, kbps, CONFIRMATION_FACTOR)
        return is_match and kbps <= self.max_supported_kbps * TOLERANCE_FACTOR


@dataclass
class _PendingSample:
    first_request_id: int
    send_time: float
    empty_seconds: float | None = None


@dataclass
class _Measurement:
    target: int
    samples: list[_Sample] = field(default_factory=list)
    pending: _PendingSample | None = None

    @property
    def minima(self) -> _Sample:
        return _Sample(
            min(sample.empty_seconds for sample in self.samples),
            min(sample.padded_seconds for sample in self.samples),
        )

    @property
    def is_repeatable(self) -> bool:
        minima = self.minima
        undelayed_count = sum(
            max(empty - minima.empty_seconds, padded - minima.padded_seconds)
            <= MAX_RELATIVE_ERROR * minima.padded_seconds
            for empty, padded in self.samples
        )
        return undelayed_count >= UNDELAYED_SAMPLE_COUNT


class UplinkMeter:
    def __init__(self, context: Context, history: History) -> None:
        self._context = context
        self._history = history
        # When the next sample starts. The first ones precede the handshakes of the warm-up.
        self._step_time = context.now if context.timing.measurement_interval_seconds else math.inf
        self._measurement: _Measurement | None = None
        self._rates: dict[int, float] = {}  # by target: consecutive results that need a correction
        self._tested_kbps = 0  # the registered rate when the first of them began
        self._corrected_kbps = 0  # or 0 if the registered rate is not contradicted
        self._retry_delay_seconds = FIRST_RETRY_DELAY_SECONDS

    def handle_request(self, sender: int, request: MeasurementRequest) -> None:
        self._context.send_message(
            sender, MeasurementReply(self._context.height, request.request_id)
        )

    def handle_reply(self, sender: int, reply: MeasurementReply) -> None:
        measurement = self._measurement
        if measurement is None or measurement.pending is None or sender != measurement.target:
            return
        pending = measurement.pending
        seconds = self._context.now - pending.send_time
        if reply.request_id == pending.first_request_id:
            pending.empty_seconds = seconds
        elif reply.request_id == pending.first_request_id + 1 and pending.empty_seconds is not None:
            measurement.pending = None
            self._add_sample(measurement, _Sample(pending.empty_seconds, seconds))

    def check_timeouts(self, is_link_busy: bool) -> None:
        """Take the step that is due. What is sent after a sample cannot disturb it much."""
        if not self._context.wait_until(self._step_time) or is_link_busy:
            return
        if self._measurement is None or self._measurement.pending is not None:
            self._start_measurement()
        else:
            self._start_sample(self._measurement)

    def update_report(self) -> None:
        """Set the rate that votes report. Call it when the registry may have changed."""
        kbps = self._corrected_kbps
        is_registered = _is_within_factor(kbps, self._registered_kbps, TOLERANCE_FACTOR)
        self._context.measured_uplink_kbps = 0 if is_registered else kbps

    @property
    def _registered_kbps(self) -> int:
        return min(self._context.member.uplink_kbps, MAX_KBPS)

    def _start_measurement(self) -> None:
        context = self._context
        cell = self._history.epoch.layout.get_cell(context.index)
        assert cell is not None
        if not self._rates:
            self._tested_kbps = self._registered_kbps
        targets = (
            peer
            for peer in cell.iterate_holders(context.random.getrandbits(16))
            if peer not in (context.index, *self._rates) and peer not in context.detector.suspected
        )
        if (target := next(targets, None)) is not None:
            self._measurement = _Measurement(target)
            self._start_sample(self._measurement)
        elif self._rates:
            self._end_measurements(should_retry=False)
        else:
            self._schedule_step(context.timing.demand_lease_seconds)

    def _start_sample(self, measurement: _Measurement) -> None:
        context = self._context
        measurement.pending = _PendingSample(context.random.getrandbits(16), context.now)
        for request_id, size in enumerate((0, PADDING_BYTES), measurement.pending.first_request_id):
            context.send_message(
                measurement.target, MeasurementRequest(context.height, request_id, bytes(size))
            )
        self._schedule_step(context.timing.demand_lease_seconds)  # the timeout for the replies

    def _add_sample(self, measurement: _Measurement, sample: _Sample) -> None:
        measurement.samples.append(sample)
        minima, sample_count = measurement.minima, len(measurement.samples)
        # The rate closest to the tested one that an inconclusive measurement allows.
        closest_kbps = min(minima.kbps, max(minima.max_supported_kbps, self._tested_kbps))
        if measurement.is_repeatable or minima.confirms_rate(self._tested_kbps):
            self._add_rate(measurement.target, minima.kbps, is_conclusive=True)
        elif sample_count == len(SAMPLE_DELAYS_SECONDS):
            self._add_rate(measurement.target, closest_kbps, is_conclusive=False)
        else:
            if not self._tested_kbps:  # a low estimate gives a better layout than no rate
                self._set_correction(max(self._corrected_kbps, closest_kbps))
            self._schedule_step(SAMPLE_DELAYS_SECONDS[sample_count])

    def _add_rate(self, target: int, kbps: float, is_conclusive: bool) -> None:
        self._measurement, self._rates[target] = None, kbps
        highest_kbps = max(self._rates.values())
        is_confirmed = _is_within_factor(highest_kbps, self._tested_kbps, TOLERANCE_FACTOR)
        self._set_correction(0 if is_confirmed else highest_kbps)
        if is_confirmed or len(self._rates) == TARGET_COUNT:
            self._end_measurements(should_retry=not is_conclusive)
        else:
            self._schedule_step(0)

    def _set_correction(self, kbps: float) -> None:
        self._corrected_kbps = math.ceil(kbps)
        self.update_report()

    def _end_measurements(self, should_retry: bool) -> None:
        if self._corrected_kbps:
            self._context.count_mark(Mark.UPLINK_CORRECTED)
        self._measurement, self._rates = None, {}
        delay = self._context.timing.measurement_interval_seconds
        if should_retry:
            delay = min(delay, self._retry_delay_seconds)
            self._retry_delay_seconds = delay * RETRY_BACKOFF_FACTOR
        else:
            self._retry_delay_seconds = FIRST_RETRY_DELAY_SECONDS
        self._schedule_step(delay)

    def _schedule_step(self, delay: float) -> None:
        self._step_time = self._context.now + delay
        self._context.schedule_check(self._step_time)


def _compute_kbps(padding_seconds: float) -> float:
    kilobits = PADDING_BYTES * 8 / 1000
    return kilobits / max(padding_seconds, kilobits / MAX_KBPS)


def _is_within_factor(first: float, second: float, factor: float) -> bool:
    return first <= second * factor and second <= first * factor
