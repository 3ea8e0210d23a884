"""Simulate an ideal server on the schedule of `sleeping_fleet`, with days of 24 hours.

The first table has the rounds a day for each participation target, and the smallest share of a time
zone and of a cohort that votes in a round. The second has the error of the quorum time that the
peers' own estimator reports, relative to the true remaining time; a negative one is too early.
"""

import argparse
import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from benchmarks.harness.sleeping.fleet import Fleet
from benchmarks.harness.workload import compute_quorum
from benchmarks.workloads.sleeping import build_sleeping_fleet
from tallynet.protocol.genesis import Settings
from tallynet.protocol.records.registry import compute_fraction
from tallynet.protocol.roles.proposer.quorum_estimator import QuorumEstimator

HOUR_SECONDS = 3_600
DAY_SECONDS = 24 * HOUR_SECONDS
ELAPSED_SHARES = (0.1, 0.25, 0.5, 0.75, 0.9)  # of the time until the quorum
CHECK_INTERVAL_SECONDS = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=1_000)
    parser.add_argument("--days", type=float, default=14)
    parser.add_argument("--seeds", type=int, nargs="+", default=[11, 12, 13])
    parser.add_argument("--time-zones", type=int, default=4)
    parser.add_argument("--always-on-percent", type=float, default=10)
    parser.add_argument("--targets", type=int, nargs="+", default=[60, 70, 80], help="percent")
    default_hours = Settings().target_timeout_seconds / HOUR_SECONDS
    parser.add_argument("--timeout-hours", type=float, nargs="+", default=[default_hours])
    return parser.parse_args()


def iterate_rounds(
    fleet: Fleet, target_percent: int, timeout_hours: float
) -> Iterator[tuple[NDArray[np.float64], float, float]]:
    """Yield the seconds from a round's start to each device's vote, its decision and its end."""
    count = len(fleet.devices)
    rounds = fleet.compute_ideal_rounds(
        compute_quorum(count), compute_fraction(count, target_percent), timeout_hours * HOUR_SECONDS
    )
    # The first round is skipped, since it begins with the genesis.
    for (_, start), (decision_time, end) in itertools.pairwise(rounds):
        times = np.array([device.find_vote_time(start) for device in fleet.devices])
        yield times - start, decision_time - start, end - start


def compute_smallest_share(groups: ArrayLike, has_voted: NDArray[np.bool_]) -> float:
    numbers = np.unique(groups, return_inverse=True)[1]
    return float(min(np.bincount(numbers, has_voted) / np.bincount(numbers)))


def print_target_row(
    schedules: Sequence[tuple[Fleet, Sequence[str]]], target_percent: int, timeout_hours: float
) -> None:
    rows = []
    for fleet, cohorts in schedules:
        zones = [device.time_zone for device in fleet.devices]
        for vote_times, decision_time, duration in iterate_rounds(
            fleet, target_percent, timeout_hours
        ):
            has_voted = vote_times <= decision_time
            shares = [compute_smallest_share(groups, has_voted) for groups in (zones, cohorts)]
            rows.append((duration, has_voted.mean(), *shares))
    durations, voted_shares, *smallest_shares = np.transpose(rows)
    columns = " | ".join(f"{item.mean():.0%} / {item.min():.0%}" for item in smallest_shares)
    print(
        f"| {target_percent}% | {timeout_hours:g} h | {DAY_SECONDS / durations.mean():.2f} "
        f"| {voted_shares.mean():.0%} | {columns} |"
    )


def print_estimate_rows(fleets: Sequence[Fleet]) -> None:
    errors: defaultdict[float, list[tuple[float, float]]] = defaultdict(list)
    change_counts = []
    for fleet in fleets:
        quorum = compute_quorum(len(fleet.devices))
        for vote_times, *_ in iterate_rounds(fleet, target_percent=0, timeout_hours=0):
            times, estimator = sorted(vote_times), QuorumEstimator(len(vote_times), quorum)
            quorum_time, estimates = times[quorum - 1], []
            for now in range(int(times[0]), int(quorum_time), CHECK_INTERVAL_SECONDS):
                estimator.record_vote_count(bisect.bisect(times, now), now)
                estimates.append((now, estimator.estimated_time))
            change_counts.append(sum(a[1] != b[1] for a, b in itertools.pairwise(estimates)))
            for share in ELAPSED_SHARES:
                now, estimate = estimates[int(share * len(estimates))]
                if estimate is not None:
                    errors[share].append((estimate - quorum_time, quorum_time - now))
    print("| elapsed | has an estimate | median error | absolute: median / p90 | in minutes |")
    print("| --- " * 5 + "|")
    for share, rows in sorted(errors.items()):
        seconds, remaining_seconds = np.transpose(rows)
        relative = seconds / remaining_seconds
        median, p90 = np.quantile(abs(relative), [0.5, 0.9])
        minutes = np.quantile(abs(seconds), [0.5, 0.9]) / 60
        print(
            f"| {share:.0%} | {len(rows)} of {len(change_counts)} | {np.median(relative):+.0%} "
            f"| {median:.0%} / {p90:.0%} | {minutes[0]:.0f} / {minutes[1]:.0f} |"
        )
    print(f"\nThe estimate changes {np.mean(change_counts):.0f} times in a round.")


def main() -> None:
    arguments, schedules = parse_arguments(), []
    for seed in arguments.seeds:
        workload = build_sleeping_fleet(
            arguments.peers,
            seed,
            day_seconds=DAY_SECONDS,
            days=arguments.days,
            always_on_percent=arguments.always_on_percent,
            time_zones=arguments.time_zones,
        )
        assert workload.fleet is not None
        schedules.append((workload.fleet, workload.cohorts))
    print("Simulated. The smallest shares are given as the mean / the minimum over the rounds.\n")
    print("| target | timeout | rounds a day | voted | smallest time zone | smallest cohort |")
    print("| --- " * 6 + "|")
    for percent, hours in itertools.product(arguments.targets, arguments.timeout_hours):
        print_target_row(schedules, percent, hours)
    print()
    print_estimate_rows([fleet for fleet, _ in schedules])


if __name__ == "__main__":
    main()
