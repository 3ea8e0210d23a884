"""The figures of a run; README.md defines them."""

from collections import Counter
from typing import Any

import numpy as np

from benchmarks.harness.workload import compute_quorum
from benchmarks.voter_fleet.checks import Run, list_failures
from benchmarks.voter_fleet.records import OUTCOMES, decode_times
from benchmarks.voter_fleet.schedule import compute_stage

TIMELINE_SECONDS = 5
RECOVERY_SECONDS = 10.0  # a fault's window lasts this long after the fault is undone
COMPARED_VOTE_SHARE = 0.2  # the first and the last votes of a round


class Visits:
    """All visits but the interrupted ones. One that has failed counts with at least its timeout."""

    def __init__(self, run: Run) -> None:
        def join_column(name: str) -> np.ndarray:
            return np.concatenate([getattr(shard, name) for shard in run.shards])

        starts = [decode_times(shard.visit_delays_ms, shard.start_time) for shard in run.shards]
        is_kept = join_column("visit_outcomes") != OUTCOMES.index("interrupted")
        self.start_times = np.concatenate(starts)[is_kept]
        self.peaks = join_column("visit_peaks")[is_kept]
        self.outcomes = join_column("visit_outcomes")[is_kept]
        self.is_failed = self.outcomes >= OUTCOMES.index("timed_out")
        minimums = self.is_failed * run.plan.schedule.visit_timeout_seconds
        self.seconds = np.maximum(join_column("visit_durations_ms")[is_kept] / 1e3, minimums)

    def select_window(self, start_time: float, end_time: float) -> np.ndarray:
        """Select the visits that overlap it."""
        return (self.start_times + self.seconds >= start_time) & (self.start_times < end_time)

    def describe_visits(self, is_selected: np.ndarray) -> dict[str, float]:
        if not len(seconds := self.seconds[is_selected]):
            return {"count": 0}
        starts, is_completed = self.start_times[is_selected], ~self.is_failed[is_selected]
        return {
            "count": len(seconds),
            "failed": np.count_nonzero(~is_completed),
            "per_second": np.count_nonzero(is_completed) / max(1.0, np.ptp(starts + seconds)),
            "p50_s": np.median(seconds),
            "p99_s": np.quantile(seconds, 0.99),
            "max_s": seconds.max(),
        }


def measure_cpu_seconds(run: Run, start_time: float, end_time: float) -> np.ndarray:
    """Return those of each server."""
    samples = (np.array(server.samples).T[:2] for server in run.servers)
    return np.array([np.ptp(np.interp([start_time, end_time], *columns)) for columns in samples])


def format_timeline(run: Run) -> str:
    """Return a table with the visits that start in each interval, and the servers' usage in it."""
    visits, first_time = Visits(run), min(shard.start_time for shard in run.shards)
    lines = ["second\tvisits/s\tvotes/s\tp50_s\tp99_s\tmax_peak_MB\tCPU percent of each server"]
    for start in np.arange(first_time, visits.start_times.max(), TIMELINE_SECONDS):
        stop = start + TIMELINE_SECONDS
        is_selected = (visits.start_times >= start) & (visits.start_times < stop)
        outcomes, figures = visits.outcomes[is_selected], visits.describe_visits(is_selected)
        sizes = [m for s in run.servers for t, _, m in s.samples if start <= t < stop]
        columns = [
            round(start - first_time),
            len(outcomes) // TIMELINE_SECONDS,
            np.count_nonzero(outcomes == OUTCOMES.index("voted")) // TIMELINE_SECONDS,
            *(f"{figures.get(name, 0):.2f}" for name in ("p50_s", "p99_s")),
            max(sizes, default=0) // 10**6,
            *(100 * measure_cpu_seconds(run, start, stop) / TIMELINE_SECONDS).astype(int),
        ]
        lines.append("\t".join(map(str, columns)))
    return "\n".join(lines) + "\n"


def _describe_round(run: Run, visits: Visits, number: int) -> dict[str, Any]:
    def find_first_time(is_final: bool) -> float:
        answers = (item for shard in run.shards for item in shard.results)
        times = (t for r, t in answers if (r.round_number, r.is_final) >= (number, is_final))
        return min(times, default=np.nan)

    served, decided_time, final_time = run.rounds[number], *map(find_first_time, (False, True))
    receipts = [decode_times(s.rounds[number].receipt_delays_ms, s.start_time) for s in run.shards]
    times, vote_count = np.sort(np.concatenate(receipts)), len(served.list_participants())
    # Interrupted votes are counted without a receipt, and a repeated one gets it after the close.
    quorum_index = len(times) * compute_quorum(served.registered_count) // vote_count - 1
    counted_times = times[times <= decided_time]
    edge = int(COMPARED_VOTE_SHARE * len(counted_times))
    first_cost, last_cost = (
        measure_cpu_seconds(run, *counted_times[indices]).sum()
        for indices in ([0, edge], [-edge - 1, -1])
    )
    voting_seconds = measure_cpu_seconds(run, times[0], decided_time).sum()
    confirming_seconds = measure_cpu_seconds(run, decided_time, final_time).sum()
    stages = range(compute_stage(number - 1, False), compute_stage(number, False) + 1)
    days = [np.mean([s.stage_days.get(stage, s.day_count) for s in run.shards]) for stage in stages]
    is_confirming = (visits.start_times >= decided_time) & (visits.start_times < final_time)
    return {
        "round": number,
        "votes": vote_count,
        "registered": served.registered_count,
        "tally_entries": sum(
            s.rounds[number].entry_count for s in run.servers if number in s.rounds
        ),
        "decision_s": decided_time - times[min(quorum_index, len(counted_times) - 1)],
        "last_receipt_to_decision_s": decided_time - counted_times[-1],
        "cpu_ms_per_vote": 1e3 * voting_seconds / vote_count,
        "cpu_ms_per_confirming_visit": 1e3 * confirming_seconds / max(1, is_confirming.sum()),
        "voting_hours": 24 * (days[1] - days[0]),
        "confirming_hours": 24 * (days[2] - days[1]),
        "decided_at_s": decided_time - run.shards[0].start_time,
        "final_at_s": final_time - run.shards[0].start_time,
        "last_vote_cost_ratio": last_cost / max(first_cost, 0.01),
    }


def _round_figures(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _round_figures(item) for key, item in value.items()}
    if isinstance(value, list | np.ndarray):
        return [_round_figures(item) for item in value]
    if isinstance(value, float):
        return None if np.isnan(value) else round(float(value), 2)
    return value.item() if isinstance(value, np.generic) else value


def summarize_run(run: Run) -> tuple[list[dict[str, Any]], dict[str, Any]]:
    """Return the details, one object for each round, peak and fault, and then the summary."""
    visits, schedule, failures = Visits(run), run.plan.schedule, list_failures(run)
    start_time, end_time = (
        min(s.start_time for s in run.shards),
        max(s.end_time for s in run.shards),
    )
    rounds = [_describe_round(run, visits, number) for number in run.rounds]
    faults, is_disturbed = [], np.zeros(len(visits.seconds), bool)
    for number, fault in enumerate(schedule.faults):
        if times := {s.index: t for s in run.servers for n, t in s.faults if n == number}:
            first_time = min(times.values())
            window = visits.select_window(first_time, first_time + fault.seconds + RECOVERY_SECONDS)
            is_disturbed |= window
            head = {"fault": fault.action, "at_s": first_time - start_time, "servers": list(times)}
            faults.append(head | visits.describe_visits(window))
    peaks = [
        {"peak": number, "offered_per_second": peak.factor * schedule.peak_visits_per_second}
        | visits.describe_visits((visits.peaks == number) & ~is_disturbed)
        for number, peak in enumerate(schedule.peaks, 1)
    ]
    other = {"peak": None} | visits.describe_visits((visits.peaks == 0) & ~is_disturbed)
    counts = sum((Counter(shard.counts) for shard in run.shards), Counter())
    outcomes = np.concatenate([shard.visit_outcomes for shard in run.shards])
    counts |= {f"visit.{OUTCOMES[i]}": count for i, count in enumerate(np.bincount(outcomes))}
    cpu_seconds = measure_cpu_seconds(run, start_time, end_time)

    def find_worst(items: list[dict[str, Any]], key: str) -> float | None:
        return max((item[key] for item in items if key in item), default=None)

    summary = {
        "passed": not failures,
        "visit_p99_s": find_worst(peaks, "p99_s") or other.get("p99_s"),
        "fault_visit_p99_s": find_worst(faults, "p99_s"),
        "decision_s": find_worst(rounds, "decision_s"),
        "votes_per_core_second": sum(item["votes"] for item in rounds) / cpu_seconds.sum(),
        "last_vote_cost_ratio": rounds[-1]["last_vote_cost_ratio"] if rounds else None,
        "peak_server_memory_bytes": max(server.peak_memory_bytes for server in run.servers),
        "peak_memory_with_reads_bytes": max(s.peak_read_memory_bytes for s in run.servers),
        "peak_server_disk_bytes": max(server.peak_disk_bytes for server in run.servers),
        "abort_count": sum(len(served.aborted_attempts) for served in run.rounds.values()),
        "failed_visit_count": np.count_nonzero(visits.is_failed),
        "phones": run.plan.phone_count,
        "tls_group": schedule.tls_group,
        "seed": run.plan.seed,
        "final_round_count": len(rounds),
        "days": np.mean([shard.day_count for shard in run.shards]),
        "seconds": end_time - start_time,
        "ready_s": max(server.ready_seconds or np.nan for server in run.servers),
        "import_s": run.servers[0].import_seconds,
        "cores_per_server": run.servers[0].core_count,
        "server_cpu_s": cpu_seconds.round().astype(int),
        "load_cpu_s": sum(shard.cpu_seconds for shard in run.shards),
        "max_load_lag_s": max(shard.max_start_lag_seconds for shard in run.shards),
        "failures": failures,
    }
    aborts = [{"abort": n} | item for n, r in run.rounds.items() for item in r.aborted_attempts]
    marks = {"marks": sum((Counter(server.marks) for server in run.servers), Counter())}
    details = [marks, dict(sorted(counts.items())), *rounds, *aborts, other, *peaks, *faults]
    return _round_figures(details), _round_figures(summary)
