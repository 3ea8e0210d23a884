"""Plot time and bytes against the peer count, from the `keyboard` lines of speed.py's output.

A point is the median over rounds 3 to 6 of all runs; its bar spans the best and the worst round.
"""

import argparse
import json
import statistics
from collections import defaultdict
from pathlib import Path
from typing import Any, NamedTuple

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import NullLocator, StrMethodFormatter

STEADY_ROUNDS = slice(2, 6)
SYSTEM_COLORS = {"tallynet": "#0072b2", "flower": "#d55e00", "bare": "#555555"}

Record = dict[str, Any]


class Series(NamedTuple):
    system: str
    figure_name: str
    label: str
    line_style: str = "-"


TIME_SERIES = (
    Series("tallynet", "p99_s", "tallynet, no server"),
    Series("flower", "p99_s", "Flower"),
    Series("bare", "p99_s", "bare server"),
)
BYTE_SERIES = (
    Series("tallynet", "max_up_kb", "tallynet: worst peer's upload", "--"),
    Series("tallynet", "up_kb", "tallynet: mean upload"),
    Series("tallynet", "thin_up_kb", "tallynet: thin peers' mean upload", ":"),
    Series("flower", "server_down_kb", "Flower: server's download", "--"),
    Series("flower", "up_kb", "Flower: mean upload"),
    Series("bare", "server_down_kb", "bare server: server's download", ":"),
    Series("bare", "up_kb", "bare server: mean upload", "-."),
)


def draw_series(axes: Axes, records: list[Record], series: Series) -> None:
    values = defaultdict(list)
    for record in records:
        if record["system"] == series.system:
            values[record["peers"]] += record[series.figure_name][STEADY_ROUNDS]
    peer_counts, color = sorted(values), SYSTEM_COLORS[series.system]
    medians, minima, maxima = (
        [aggregate(values[count]) for count in peer_counts]
        for aggregate in (statistics.median, min, max)
    )
    axes.plot(peer_counts, medians, series.line_style, marker="o", color=color, label=series.label)
    axes.vlines(peer_counts, minima, maxima, color=color)


def save_plot(
    path: Path, records: list[Record], all_series: tuple[Series, ...], label: str, scale: str
) -> None:
    figure = Figure(figsize=(8.5, 4), layout="constrained")
    axes = figure.add_subplot(xlabel="peers", ylabel=label, xscale="log", yscale=scale)
    for series in all_series:
        draw_series(axes, records, series)
    axes.set_xticks(sorted({record["peers"] for record in records}))
    axes.xaxis.set_minor_locator(NullLocator())
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_formatter(StrMethodFormatter("{x:,g}"))
    if scale == "linear":
        axes.set_ylim(bottom=0)
    axes.grid(alpha=0.3)
    figure.legend(loc="outside right upper", frameon=False, handlelength=3.5)
    figure.savefig(path, dpi=110)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results_file", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument(
        "--commit", nargs="+", default=[None], help="the tallynet runs, as given to speed.py"
    )
    arguments = parser.parse_args()
    records = [
        record
        for record in map(json.loads, arguments.results_file.read_text().splitlines())
        if record["workload"] == "keyboard"
        and record["passed"]
        and record["valid"]
        and (record["system"] != "tallynet" or record["commit"] in arguments.commit)
    ]
    if not any(record["system"] == "tallynet" for record in records):
        parser.error(f"results_file has no passed keyboard run with --commit {arguments.commit}")
    time_path = arguments.output_directory / "performance-time.png"
    save_plot(time_path, records, TIME_SERIES, "p99 time to labels, s", "linear")
    bytes_path = arguments.output_directory / "performance-bytes.png"
    save_plot(bytes_path, records, BYTE_SERIES, "KB per round", "log")


if __name__ == "__main__":
    main()
