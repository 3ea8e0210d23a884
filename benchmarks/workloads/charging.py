"""The seeded sessions of phones that run while they charge.

Constants in hours are compressed by `day_seconds / 86,400`. They are fitted to FedScale's charging
trace of 107,749 keyboard users and, for the daily cycle, to Bonawitz et al. 2019. Constants in
seconds are real time, because process starts and network round trips cannot be compressed.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from benchmarks.harness.sleeping.fleet import (
    MIN_SESSION_SECONDS,
    Device,
    Interval,
    Role,
    Session,
    merge_intervals,
)

ACTIVITY_SHAPE = 4.0  # gamma distribution, with mean 1, of a device's session rate
LONG_SESSIONS_PER_DAY = 0.46
LONG_SESSION_MEDIAN_HOURS, LONG_SESSION_SIGMA = 6.0, 0.45  # lognormal
LONG_SESSION_START_HOUR, LONG_SESSION_START_SIGMA_HOURS = 23.0, 2.5  # normal, in local time
SHORT_SESSIONS_PER_DAY = 1.83
SHORT_SESSION_MEAN_HOURS, SHORT_SESSION_SHAPE = 0.98, 1.7  # gamma
WARM_UP_DAY_COUNT = 3  # generated before time 0, so that the schedule starts in its steady state
HOME_ZONE_SHARE = 0.8  # of a cohort; its other devices are in a uniformly drawn time zone
VISIT_INTERVAL_HOURS = 4.0
GENESIS_HOURS = 6.0
WIPED_DEVICE_SHARE = 0.03
ORDER_PROBE_SHARE = 0.1
ENDING_SHARES = {"sigterm": 0.8, "sigkill": 0.1, "silent": 0.1}
MIN_GAP_SECONDS = 10.0  # between two sessions of a device; exceeds the time to stop its process
TRAINING_RANGE_SECONDS = (30.0, 50.0)

Periods = NDArray[np.float64]  # one device's rows of start, length and a uniform variate


@dataclass(frozen=True)
class ChargingModel:
    """The fields are the parameters of `build_sleeping_fleet`."""

    day_seconds: float
    days: float
    always_on_percent: float
    inbound_percent: float
    time_zones: int
    online_percent: float
    visit_percent: float

    @property
    def duration_seconds(self) -> float:
        return self.days * self.day_seconds

    @property
    def hour_seconds(self) -> float:
        return self.day_seconds / 24

    def generate_devices(self, cohorts: Sequence[str], seed: int) -> list[Device]:
        generator = np.random.default_rng([seed, 0, 3])
        roles = self._assign_roles(generator, len(cohorts))
        zones = np.where(
            generator.random(len(cohorts)) < HOME_ZONE_SHARE,
            np.unique(cohorts, return_inverse=True)[1] % self.time_zones,
            generator.integers(self.time_zones, size=len(cohorts)),
        )
        periods = [self._sample_periods(generator, zone) for zone in zones.tolist()]
        scales = {
            role: self._fit_length_scale([periods[i] for i, r in enumerate(roles) if r == role])
            for role in ("inbound", "outbound_only")
        }
        genesis_role = "always_on" if "always_on" in roles else "inbound"
        devices = []
        for role, rows, zone in zip(roles, periods, zones.tolist(), strict=True):
            is_visitor = role == "outbound_only" and generator.random() < self.visit_percent / 100
            if role == "always_on":
                intervals = [(0.0, self.duration_seconds)]
            elif is_visitor:
                intervals = self._list_visits(rows, scales[role])
            else:
                intervals = self._list_online_intervals(rows, scales[role])
            if role == genesis_role:  # one departure of all would exceed every loss in the trace
                departure_time = generator.uniform(0, GENESIS_HOURS * self.hour_seconds)
                intervals = merge_intervals([(0.0, departure_time), *intervals], MIN_GAP_SECONDS)
            sessions = [_sample_session(generator, *times, is_visitor) for times in intervals]
            training_seconds = generator.uniform(*TRAINING_RANGE_SECONDS)
            devices.append(Device(role, training_seconds, role == genesis_role, sessions, zone))
        for role in ("inbound", "outbound_only"):
            _mark_wiped_sessions(generator, [device for device in devices if device.role == role])
        return devices

    def _assign_roles(self, generator: np.random.Generator, peer_count: int) -> list[Role]:
        always_on_count = math.ceil(peer_count * self.always_on_percent / 100)
        inbound_count = max(always_on_count, math.ceil(peer_count * self.inbound_percent / 100))
        roles: list[Role] = ["always_on"] * always_on_count
        roles += ["inbound"] * (inbound_count - always_on_count)
        roles += ["outbound_only"] * (peer_count - inbound_count)
        return [roles[index] for index in generator.permutation(peer_count)]

    def _sample_periods(self, generator: np.random.Generator, time_zone: int) -> Periods:
        days = np.arange(-WARM_UP_DAY_COUNT, math.ceil(self.days) + 1)
        activity = generator.gamma(ACTIVITY_SHAPE, 1 / ACTIVITY_SHAPE)
        nights = days[generator.random(len(days)) < LONG_SESSIONS_PER_DAY * activity]
        long_starts = generator.normal(
            24 * nights + LONG_SESSION_START_HOUR, LONG_SESSION_START_SIGMA_HOURS
        )
        long_lengths = LONG_SESSION_MEDIAN_HOURS * generator.lognormal(
            0, LONG_SESSION_SIGMA, len(nights)
        )
        count = generator.poisson(SHORT_SESSIONS_PER_DAY * activity * len(days))
        short_starts = 24 * generator.uniform(days[0], days[-1] + 1, count)
        short_lengths = generator.gamma(
            SHORT_SESSION_SHAPE, SHORT_SESSION_MEAN_HOURS / SHORT_SESSION_SHAPE, count
        )
        starts = np.concatenate([long_starts, short_starts]) - 24 * time_zone / self.time_zones
        lengths = np.concatenate([long_lengths, short_lengths])
        variates = generator.random(len(starts))
        return np.column_stack([starts * self.hour_seconds, lengths * self.hour_seconds, variates])

    def _list_online_intervals(self, periods: Periods, scale: float) -> list[Interval]:
        """A period below `MIN_SESSION_SECONDS` is either extended to that or omitted.

        The probability of the extension preserves the expected time online.
        """
        intervals = (
            (start, start + max(length * scale, MIN_SESSION_SECONDS))
            for start, length, variate in periods.tolist()
            if length * scale >= variate * MIN_SESSION_SECONDS
        )
        clipped_intervals = (
            (max(start, 0.0), max(end, MIN_SESSION_SECONDS))
            for start, end in intervals
            if end > 0 and start < self.duration_seconds
        )
        return merge_intervals(clipped_intervals, MIN_GAP_SECONDS)

    def _fit_length_scale(self, periods: Sequence[Periods]) -> float:
        """Return the factor on all lengths at which the devices charge for `online_percent`."""
        target_seconds = len(periods) * self.duration_seconds * self.online_percent / 100
        low, high = 1e-3, 1e3
        for _ in range(16):
            scale = math.sqrt(low * high)
            online_seconds = sum(
                min(end, self.duration_seconds) - start
                for rows in periods
                for start, end in self._list_online_intervals(rows, scale)
            )
            low, high = (scale, high) if online_seconds < target_seconds else (low, scale)
        return high

    def _list_visits(self, periods: Periods, scale: float) -> list[Interval]:
        """Return a visit at the start of each period, and every `VISIT_INTERVAL_HOURS` in it."""
        visits: list[Interval] = []
        step = VISIT_INTERVAL_HOURS * self.hour_seconds
        for start, end in merge_intervals((s, s + n * scale) for s, n, _ in periods.tolist()):
            for time in np.arange(start, min(end, self.duration_seconds), step).tolist():
                if time >= (visits[-1][1] + MIN_GAP_SECONDS if visits else 0.0):
                    visits.append((time, time + MIN_SESSION_SECONDS))
        return visits


def _sample_session(
    generator: np.random.Generator, start: float, end: float, is_visit: bool
) -> Session:
    ending = str(generator.choice(list(ENDING_SHARES), p=list(ENDING_SHARES.values())))
    has_order_probe = not is_visit and generator.random() < ORDER_PROBE_SHARE
    return Session(start, end, is_visit, ending, has_order_probe=has_order_probe)


def _mark_wiped_sessions(generator: np.random.Generator, devices: Sequence[Device]) -> None:
    """Set `is_wiped` on one session, never the first, of `WIPED_DEVICE_SHARE` of `devices`."""
    candidates = [device.sessions for device in devices if len(device.sessions) > 1]
    wiped_count = math.ceil(WIPED_DEVICE_SHARE * len(devices))
    for candidate_index in generator.permutation(len(candidates))[:wiped_count]:
        sessions = candidates[candidate_index]
        index = generator.integers(1, len(sessions))
        sessions[index] = replace(sessions[index], is_wiped=True)
