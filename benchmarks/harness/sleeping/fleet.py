"""When the devices of a sleeping fleet run, and the rounds that an ideal server finishes then."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Literal

import numpy as np

Role = Literal["always_on", "inbound", "outbound_only"]
Interval = tuple[float, float]  # start and end, in seconds from the start of the schedule

MIN_SESSION_SECONDS = 30.0  # also the timeout of a visit
VISIT_SECONDS = 5.0  # the measured p99 of a visit, rounded up; see docs/performance.md
MIN_IDEAL_ROUND_COUNT = 3  # with fewer, "all but one" would accept a network that stops


@dataclass(frozen=True)
class Session:
    """One process of a device. A visit ends early, once its PUT has a definitive answer."""

    start: float
    end: float
    is_visit: bool = False
    ending: str = "sigterm"  # or "sigkill", or "silent": its packets are lost before the SIGKILL
    is_wiped: bool = False  # `state/` is deleted before the process starts
    has_order_probe: bool = False  # the client first votes in the round after the open one


@dataclass(frozen=True)
class Device:
    role: Role
    training_seconds: float  # from reading a round's labels while online to voting in the next one
    is_started_at_genesis: bool
    sessions: list[Session]
    time_zone: int = 0

    def find_vote_time(self, open_time: float) -> float:
        """Return when the device first votes in a round that opens at `open_time`, or infinity."""
        for session in self.sessions:
            if session.start > open_time:
                return session.start
            if not session.is_visit and open_time + self.training_seconds < session.end:
                return open_time + self.training_seconds
        return math.inf

    def find_confirmation_time(self, decision_time: float) -> float:
        """Return when the device first runs after `decision_time`, or infinity."""
        for session in self.sessions:
            if decision_time < (session.start + VISIT_SECONDS if session.is_visit else session.end):
                return max(decision_time, session.start)
        return math.inf


@dataclass(frozen=True)
class Fleet:
    devices: Sequence[Device]  # by peer
    duration_seconds: float
    straggler_timeout_seconds: float

    def compute_ideal_final_times(
        self, quorum: int, target: int = 0, target_timeout_seconds: float = 0.0
    ) -> list[float]:
        return [end for _, end in self.compute_ideal_rounds(quorum, target, target_timeout_seconds)]

    def compute_ideal_rounds(
        self, quorum: int, target: int = 0, target_timeout_seconds: float = 0.0
    ) -> list[Interval]:
        """Return when a server without outages or latency decides each round, and makes it final.

        From the vote that completes the quorum, it waits for `target` votes or their timeout. It
        then waits until every online device has voted, or for the straggler timeout. The round is
        final once a majority of the devices has run since then. A visit votes at its start, and
        confirms for `VISIT_SECONDS`.
        """
        rounds: list[Interval] = []
        open_time = -1e-9  # sessions that start at time 0 vote at once
        while True:
            vote_times = [device.find_vote_time(open_time) for device in self.devices]
            times = sorted(vote_times)
            target_time = times[max(quorum, target) - 1]
            wait_end = min(target_time, times[quorum - 1] + target_timeout_seconds)
            stragglers = merge_intervals(
                (session.start, min(session.end, vote_time))
                for device, vote_time in zip(self.devices, vote_times, strict=True)
                for session in device.sessions
                if not session.is_visit and session.start < vote_time
            )
            ends = (end for start, end in stragglers if start <= wait_end < end)
            decision_time = min(next(ends, wait_end), wait_end + self.straggler_timeout_seconds)
            times = sorted(device.find_confirmation_time(decision_time) for device in self.devices)
            open_time = times[len(times) // 2]
            if open_time >= self.duration_seconds:
                return rounds
            rounds.append((decision_time, open_time))

    def count_online(self, intervals: Sequence[Interval]) -> dict[str, float]:
        """Return the minimum, mean and maximum number of `intervals` that overlap at a time."""
        duration = self.duration_seconds
        starts, ends = np.sort(np.clip(np.reshape(intervals, (-1, 2)), 0, duration), axis=0).T
        times = np.concatenate([[0.0], starts[starts < duration], ends[ends < duration]])
        counts = np.searchsorted(starts, times, "right") - np.searchsorted(ends, times, "right")
        mean = float((ends - starts).sum() / duration)
        return {"min": int(counts.min()), "mean": round(mean, 1), "max": int(counts.max())}


def compute_required_round_count(ideal_round_count: int) -> int:
    """Return 80% of `ideal_round_count`, rounded up, or all but one, whichever is less."""
    return min((4 * ideal_round_count + 4) // 5, ideal_round_count - 1)


def merge_intervals(intervals: Iterable[Interval], min_gap_seconds: float = 0.0) -> list[Interval]:
    merged: list[Interval] = []
    for start, end in sorted(intervals):
        if merged and start < merged[-1][1] + min_gap_seconds:
            merged[-1] = (merged[-1][0], max(merged[-1][1], end))
        else:
            merged.append((start, end))
    return merged
