"""Measures this peer's uplink, so that a wrong or missing hint is corrected in a later layout.

A *sample* sends an empty ping and a padded one back to back. Their round-trip times differ by
the time that the padding takes to send. A queue or a busy process can delay either reply, so one
sample can be wrong in both directions. Delays only add, however. A *measurement* therefore repeats
samples to one target until three have the minimum of both times, and takes the difference of the
minima. On a thin link, the peer's other traffic delays nearly every sample. So after three slow
ones, the peer declines the work of a fast one, which would prevent further samples. It then ends
the measurement if three differences are equal, or after two more samples.

A rate that contradicts the registry is reported with the next vote, and the next decision registers
it. See journal/decisions/link-rates.md.
"""

import math
from dataclasses import dataclass, field
from random import Random
from typing import NamedTuple

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.links import Ping, PingPayload
from tallynet.protocol.placement.layout import rotate_items
from tallynet.protocol.placement.placement import LOW_BANDWIDTH_KBPS, MAX_KBPS, has_low_bandwidth

PADDING_BYTES = 8_000  # fits TCP's initial congestion window, so slow start does not limit it
# The target is the first of this many holders to reply: a slow or busy one would distort samples.
CANDIDATE_COUNT = 4
# The delay before each sample. The pauses let a measurement outlast a period of load.
SAMPLE_DELAYS_SECONDS = (0, 0, 0, 1, 2, 2, 0, 2, 0, 2)
SLOW_SAMPLE_COUNT = 5  # they take at least 6 s, and so also outlast one
# A measurement has converged once this many samples are this close to both minima.
UNDELAYED_SAMPLE_COUNT = 3
MAX_DELAY_SECONDS = 0.006
# Delays rarely give a result within this factor of the registered rate, so it needs no repetition.
CONFIRMATION_FACTOR = 1.15
# A rate is replaced only if it is off by this factor, so that noise does not change the layout.
TOLERANCE_FACTOR = 2.0
# A standing queue makes the replies of every sample arrive together, which looks like a fast link.
# The padded request's time gives a certain lower bound. A measurement raises the rate to at most
# this multiple of it, or to the smaller multiple unless it has converged.
MAX_GAIN_OVER_BOUND = 8.0
UNCONVERGED_GAIN_OVER_BOUND = 3.0
# An inconclusive measurement is repeated with exponential backoff, and only at a later height, so
# that an idle network sends nothing.
RETRY_BACKOFF_FACTOR = 4


class _Sample(NamedTuple):
    """The round-trip times of both requests."""

    empty_seconds: float
    padded_seconds: float

    @property
    def kbps(self) -> float:
        return _compute_kbps(self.padded_seconds - self.empty_seconds)


@dataclass
class _PendingSample:
    first_request_id: int
    send_time: float
    empty_seconds: float | None = None


@dataclass
class _Measurement:
    selection_request_id: int
    target: int | None = None
    samples: list[_Sample] = field(default_factory=list)
    pending: _PendingSample | None = None

    @property
    def minima(self) -> _Sample:
        return _Sample(
            min(sample.empty_seconds for sample in self.samples),
            min(sample.padded_seconds for sample in self.samples),
        )

    @property
    def has_repeated_minima(self) -> bool:
        minima = self.minima
        undelayed_count = sum(
            max(empty - minima.empty_seconds, padded - minima.padded_seconds) <= MAX_DELAY_SECONDS
            for empty, padded in self.samples
        )
        return undelayed_count >= UNDELAYED_SAMPLE_COUNT

    @property
    def slow_sample_count(self) -> int:
        """It is 0 unless the minima too are far below a low bandwidth."""
        is_far_below = self.minima.kbps * TOLERANCE_FACTOR <= LOW_BANDWIDTH_KBPS
        return is_far_below * sum(sample.kbps < LOW_BANDWIDTH_KBPS for sample in self.samples)

    @property
    def has_repeated_low_rate(self) -> bool:
        kbps = self.minima.kbps
        count = sum(_is_within_factor(s.kbps, kbps, CONFIRMATION_FACTOR) for s in self.samples)
        is_repeated = kbps < LOW_BANDWIDTH_KBPS and count >= UNDELAYED_SAMPLE_COUNT
        return is_repeated or self.slow_sample_count >= SLOW_SAMPLE_COUNT


class UplinkMeter:
    def __init__(
        self, environment: Environment, detector: FailureDetector, random: Random, history: History
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._random = random
        self._history = history
        # When the next requests are sent. The first ones precede the handshakes of the warm-up.
        self._step_time = self._clock.now
        if not self._timing.measurement_interval_seconds:
            self._step_time = math.inf
        self._measurement: _Measurement | None = None
        self._measurement_count = 0
        self._estimated_kbps = 0.0  # 0: unknown
        self._provisional_kbps = 0.0  # of an unfinished measurement; it is not reported
        self._measured_kbps = 0
        self._registered_kbps = min(environment.identity.certificate.uplink_kbps, MAX_KBPS)
        self._retry_time = math.inf
        self._retry_delay_seconds = self._timing.max_retry_delay_seconds

    def handle_reply(self, sender: int, request_id: int) -> None:
        if (measurement := self._measurement) is None:
            return
        if measurement.target is None and request_id == measurement.selection_request_id:
            measurement.target = sender
            self._schedule_step(SAMPLE_DELAYS_SECONDS[0])
        elif sender == measurement.target and (pending := measurement.pending) is not None:
            seconds = self._clock.now - pending.send_time
            offset = request_id - pending.first_request_id
            if offset == 0:
                pending.empty_seconds = seconds
            elif offset == 1 and pending.empty_seconds is not None:
                measurement.pending = None
                measurement.samples.append(_Sample(pending.empty_seconds, seconds))
                self._evaluate_samples(measurement)

    def check_timeouts(self, is_link_busy: bool) -> None:
        """Take the step that is due. What is sent after a sample cannot disturb it much."""
        if not self._clock.check_deadline(self._step_time) or is_link_busy:
            return
        measurement = self._measurement
        if measurement is None or measurement.target is None or measurement.pending is not None:
            self._measurement, self._retry_time = self._start_measurement(), math.inf
        else:
            measurement.pending = self._start_sample(measurement.target)
        self._schedule_step(self._timing.demand_lease_seconds)

    def get_measured_uplink(self) -> int:
        """Return the rate in kbit/s if the registry disagrees with it, and otherwise 0."""
        return self._measured_kbps

    def handle_new_height(self, delivery_seconds: float = 0) -> None:
        """A retry waits `delivery_seconds`, while the last labels are still being relayed."""
        member = self._history.epoch.registry.members[self._index]
        self._registered_kbps = min(member.uplink_kbps, MAX_KBPS)
        retry_time = max(self._retry_time, self._clock.now + delivery_seconds)
        self._step_time = min(self._step_time, retry_time)
        self._update_report()

    def _update_report(self) -> None:
        kbps = math.ceil(self._provisional_kbps or self._estimated_kbps)
        is_overstated = 0 < kbps < min(LOW_BANDWIDTH_KBPS, self._registered_kbps / TOLERANCE_FACTOR)
        self._detector.delays.record_uplink(kbps, is_overstated)
        kbps = math.ceil(self._estimated_kbps)
        is_registered = _is_within_factor(kbps, self._registered_kbps, TOLERANCE_FACTOR)
        self._measured_kbps = 0 if is_registered else kbps

    def _start_measurement(self) -> _Measurement:
        request_id = self._random.getrandbits(16)
        cell = self._history.epoch.layout.get_cell(self._index)
        assert cell is not None
        # A whole cell measures when it starts, and consecutive offsets spread that evenly.
        offset = (cell.holders + cell.other_voters).index(self._index)
        offset += CANDIDATE_COUNT * self._measurement_count
        self._measurement_count += 1
        # A downlink is several times an uplink, so only a fast peer needs a fast target.
        fast_holders = cell.holders[: cell.high_bandwidth_count]
        targets = fast_holders if self._index in fast_holders else cell.holders
        holders = dict.fromkeys((*rotate_items(targets, offset), *cell.holders))
        peers = [p for p in holders if p != self._index and p not in self._detector.suspected]
        # Every voter is connected to these, so they would answer first, and get every sample.
        leaders = cell.list_connected_leaders(self._history.height)
        others = [peer for peer in peers if peer not in leaders]
        # Among few servers only thin ones may remain, whose downlinks the samples would fill.
        members = self._history.epoch.registry.members
        if all(has_low_bandwidth(members[peer]) for peer in others):
            others = [peer for peer in peers if not has_low_bandwidth(members[peer])] or others
        peers = others or peers
        for peer in peers[:CANDIDATE_COUNT]:
            self._send_request(peer, PingPayload(request_id, b""))
        return _Measurement(request_id)

    def _start_sample(self, target: int) -> _PendingSample:
        first_request_id = self._random.getrandbits(16)
        for request_id, padding in enumerate((b"", bytes(PADDING_BYTES)), first_request_id):
            self._send_request(target, PingPayload(request_id, padding))
        return _PendingSample(first_request_id, self._clock.now)

    def _send_request(self, peer: int, payload: PingPayload) -> None:
        self._outbox.send_message(peer, Ping(self._history.height, payload=payload))

    def _evaluate_samples(self, measurement: _Measurement) -> None:
        minima, sample_count = measurement.minima, len(measurement.samples)
        kbps = minima.kbps
        lower_bound, registered_kbps = _compute_kbps(minima.padded_seconds), self._registered_kbps
        is_match = _is_within_factor(kbps, registered_kbps, CONFIRMATION_FACTOR)
        is_plausible = kbps <= lower_bound * MAX_GAIN_OVER_BOUND
        is_certain = lower_bound * TOLERANCE_FACTOR >= MAX_KBPS and kbps == MAX_KBPS
        has_converged = is_certain or (is_match and is_plausible) or measurement.has_repeated_minima
        gain = MAX_GAIN_OVER_BOUND if has_converged else UNCONVERGED_GAIN_OVER_BOUND
        estimated_kbps = min(kbps, max(lower_bound * gain, registered_kbps))
        # Further samples would occupy the link for seconds, while rounds wait for it.
        is_overstated = kbps * TOLERANCE_FACTOR < registered_kbps
        is_overstated &= measurement.has_repeated_low_rate
        if has_converged or is_overstated or sample_count == len(SAMPLE_DELAYS_SECONDS):
            self._estimated_kbps, self._provisional_kbps = estimated_kbps, 0.0
            self._end_measurement(is_conclusive=has_converged and is_plausible)
        else:
            if not registered_kbps:  # a low estimate gives a better layout than no rate
                self._estimated_kbps = max(self._estimated_kbps, estimated_kbps)
            elif measurement.slow_sample_count >= UNDELAYED_SAMPLE_COUNT:
                self._provisional_kbps = kbps
            elif lower_bound > self._provisional_kbps:
                self._provisional_kbps = 0.0
            self._update_report()
            self._schedule_step(SAMPLE_DELAYS_SECONDS[sample_count])

    def _end_measurement(self, is_conclusive: bool) -> None:
        self._measurement = None
        interval = self._timing.measurement_interval_seconds
        self._update_report()
        if self._measured_kbps:
            self._outbox.count_mark(Mark.UPLINK_CORRECTED)
        if is_conclusive:
            self._retry_delay_seconds = self._timing.max_retry_delay_seconds
        else:
            delay = min(interval, self._retry_delay_seconds)
            self._retry_time = self._clock.now + delay
            self._retry_delay_seconds = delay * RETRY_BACKOFF_FACTOR
        self._schedule_step(interval)

    def _schedule_step(self, delay: float) -> None:
        self._step_time = self._clock.now + delay
        self._clock.schedule_check(self._step_time)


def _compute_kbps(padding_seconds: float) -> float:
    kilobits = PADDING_BYTES * 8 / 1000
    return kilobits / max(padding_seconds, kilobits / MAX_KBPS)


def _is_within_factor(first: float, second: float, factor: float) -> bool:
    return first <= second * factor and second <= first * factor
