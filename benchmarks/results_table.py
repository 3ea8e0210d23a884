"""The Markdown table of the runs in a results file of `benchmarks.compare`."""

import statistics
from collections import defaultdict
from collections.abc import Callable, Iterable

from benchmarks.harness.figures import Summary
from benchmarks.harness.workload import PROBE_COUNT

VOTE_BYTES = PROBE_COUNT * 15 / 8
FIRST_STEADY_ROUND = 3
# In these workloads, the steady rounds are alike and share a row. Others get one for each round.
STEADY_PREFIXES = ("keyboard", "trained", "live_fleet", "no_hints", "wrong_hints", "random_votes")


# title, field, figure, how the rounds are combined, unit, decimals
COLUMNS: tuple[tuple[str, str, str, Callable[[list[float]], float], float, int], ...] = (
    ("p99 s, median", "after_submit_seconds", "p99", statistics.median, 1, 2),
    ("best", "after_submit_seconds", "p99", min, 1, 2),
    ("worst", "after_submit_seconds", "p99", max, 1, 2),
    ("after the heal, worst", "after_heal_seconds", "p99", max, 1, 1),
    ("acknowledgement p99 s", "acknowledgement_seconds", "p99", statistics.median, 1, 2),
    ("mean upload V", "sent_bytes", "mean", statistics.mean, VOTE_BYTES, 2),
    ("worst upload V", "sent_bytes", "max", max, VOTE_BYTES, 1),
    ("worst download V", "received_bytes", "max", max, VOTE_BYTES, 1),
    ("CPU ms", "cpu_ms", "mean", statistics.mean, 1, 0),
    ("PSS MB", "peak_pss_kb", "mean", max, 1e3, 0),
)


def group_rounds(run: Summary) -> dict[str, list[Summary]]:
    if not run["workload"].startswith(STEADY_PREFIXES) or len(run["rounds"]) < FIRST_STEADY_ROUND:
        return {str(entry["round"]): [entry] for entry in run["rounds"]} or {"none": []}
    return {f"from {FIRST_STEADY_ROUND}": run["rounds"][FIRST_STEADY_ROUND - 1 :]}


def is_valid(run: Summary) -> bool:
    return run["passed"] and bool(run["emulator"]["is_valid"])


def format_table(runs: Iterable[Summary]) -> str:
    """Failed runs, and those with an overloaded emulator, are included and counted."""
    groups = defaultdict(list)
    for run in runs:
        for name, rounds in group_rounds(run).items():
            groups[run["workload"], run["peer_count"], name, run["system"]].append((run, rounds))
    table = [["workload", "peers", "rounds", "system", "runs", "aborts", *(c[0] for c in COLUMNS)]]
    for key, group in sorted(groups.items()):
        rounds = [entry for _, entries in group for entry in entries]
        notes = {
            "FAILED": sum(not run["passed"] for run, _ in group),
            "overloaded": sum(run["passed"] and not is_valid(run) for run, _ in group),
        }
        note = "".join(f", {count} {name}" for name, count in notes.items() if count)
        row = [*key, f"{len(group)}{note}", sum(entry.get("abort_count", 0) for entry in rounds)]
        for _, field, figure, combine, unit, decimals in COLUMNS:
            values = [entry[field][figure] for entry in rounds if entry.get(field)]
            row.append(f"{combine(values) / unit:.{decimals}f}" if values else "")
        table.append(row)
    columns = [column for column in zip(*table, strict=True) if set(column[1:]) != {""}]
    header, *rows = zip(*columns, strict=True)
    lines = (header, ["---"] * len(header), *rows)
    return "\n".join(f"| {' | '.join(map(str, line))} |" for line in lines)
