"""Print the table of a results file of `benchmarks.compare`, and draw its plots.

performance-latency.png     the distribution of the time to labels, in `live_fleet` and its control
performance-time.png        p99 by peer count, if `keyboard` has run at two sizes or more
performance-bytes.png       likewise for the bytes

The plots have the steady rounds of all runs. A bar spans the best and the worst round.
"""

import argparse
import json
import statistics
from collections import defaultdict
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import NullLocator, StrMethodFormatter

from benchmarks.harness.figures import Summary
from benchmarks.results_table import FIRST_STEADY_ROUND, format_table

COLORS = {"tallynet": "#0072b2", "flower": "#d55e00", "bare_server": "#555555"}
OTHER_COLOR = "#009e73"
LATENCY_STYLES = {"live_fleet": ("", "-"), "live_fleet_control": (", no dropouts", "--")}
# label, field, figure, unit, line style
TIME_SERIES = (("", "after_submit_seconds", "p99", 1, "-"),)
BYTE_SERIES = (
    (": mean upload", "sent_bytes", "mean", 1e3, "-"),
    (": worst peer's upload", "sent_bytes", "max", 1e3, ":"),
    (": server's download", "received_bytes", "server", 1e3, "--"),
)


def list_steady_rounds(runs: list[Summary], **fields: object) -> list[Summary]:
    selected = (run for run in runs if fields.items() <= run.items())
    return [entry for run in selected for entry in run["rounds"][FIRST_STEADY_ROUND - 1 :]]


def list_systems(runs: list[Summary]) -> list[tuple[str, str, str]]:
    """Return the name, the label and the color of each system."""
    names = dict.fromkeys(run["system"] for run in runs)
    labels = {"flower": "Flower", "bare_server": "bare server"}
    return [(name, labels.get(name, name), COLORS.get(name, OTHER_COLOR)) for name in names]


def create_axes(**options: object) -> Axes:
    axes = Figure(figsize=(8.5, 4), layout="constrained").add_subplot(**options)
    axes.grid(alpha=0.3)
    return axes


def save_plot(axes: Axes, path: Path) -> None:
    axes.figure.legend(loc="outside right upper", frameon=False, handlelength=3.5)
    axes.figure.savefig(path, dpi=110)


def plot_latency(runs: list[Summary], path: Path) -> None:
    peer_count = max(run["peer_count"] for run in runs)
    axes = create_axes(
        xlabel="time from the last submit to the labels, s",
        ylabel=f"share of {peer_count:,} peers, over all rounds",
    )
    for system, label, color in list_systems(runs):
        for workload, (suffix, style) in LATENCY_STYLES.items():
            rounds = list_steady_rounds(
                runs, system=system, workload=workload, peer_count=peer_count
            )
            if times := [time for entry in rounds for time in entry["after_submit_quantiles"]]:
                axes.ecdf(times, color=color, linestyle=style, label=label + suffix)
    axes.set_xlim(left=0)
    save_plot(axes, path)


def plot_scaling(runs: list[Summary], path: Path, all_series: tuple, **options: str) -> None:
    axes = create_axes(xlabel="peers", xscale="log", **options)
    peer_counts = sorted({run["peer_count"] for run in runs})
    for system, label, color in list_systems(runs):
        for suffix, field, figure, unit, style in all_series:
            values = defaultdict(list)
            for count in peer_counts:
                for entry in list_steady_rounds(runs, system=system, peer_count=count):
                    is_client = figure == "max" and "server" in entry[field]
                    if figure in entry[field] and not is_client:
                        values[count].append(entry[field][figure] / unit)
            if values:
                counts, samples = list(values), list(values.values())
                medians = list(map(statistics.median, samples))
                axes.plot(counts, medians, style, marker="o", color=color, label=label + suffix)
                axes.vlines(counts, list(map(min, samples)), list(map(max, samples)), color=color)
    axes.set_xticks(peer_counts)
    axes.xaxis.set_minor_locator(NullLocator())
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_formatter(StrMethodFormatter("{x:,g}"))
    if "yscale" not in options:
        axes.set_ylim(bottom=0)
    save_plot(axes, path)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("results_file", type=Path)
    parser.add_argument("output_directory", type=Path, nargs="?", help="default: no plots")
    options = parser.parse_args()
    runs = list(map(json.loads, options.results_file.read_text().splitlines()))
    print(format_table(runs))
    if (directory := options.output_directory) is None:
        return
    if live_runs := [run for run in runs if run["workload"] in LATENCY_STYLES]:
        plot_latency(live_runs, directory / "performance-latency.png")
    calm_runs = [run for run in runs if run["workload"] == "keyboard"]
    if len({run["peer_count"] for run in calm_runs}) > 1:
        time_path, bytes_path = (directory / f"performance-{n}.png" for n in ("time", "bytes"))
        plot_scaling(calm_runs, time_path, TIME_SERIES, ylabel="p99 time to labels, s")
        plot_scaling(calm_runs, bytes_path, BYTE_SERIES, ylabel="KB per round", yscale="log")


if __name__ == "__main__":
    main()
