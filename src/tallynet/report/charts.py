"""The report's charts, as SVG."""

import base64
import io
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator, PercentFormatter

from tallynet.report.results import Report
from tallynet.report.styles import METHOD_STYLES

PRIMARY_COLOR, SECONDARY_COLOR = "#009e73", "#cc79a7"


class Chart(NamedTuple):
    title: str
    caption: str
    data_url: str


def _plot_accuracy_by_round(test: str, axes: Axes, report: Report) -> None:
    rounds = [summary.round for summary in report.rounds]
    for method, (label, color, line_style) in METHOD_STYLES.items():
        values = [summary.accuracy[method][test] for summary in report.rounds]
        axes.plot(rounds, values, line_style, marker=".", color=color, label=label)
    axes.yaxis.set_major_formatter(PercentFormatter(1, decimals=0))
    axes.set_xlabel("round")


def _plot_accuracy_by_language(axes: Axes, report: Report) -> None:
    languages = list(report.language_accuracy["voting"])
    positions = np.arange(len(languages))
    for index, (method, style) in enumerate(METHOD_STYLES.items()):
        values = [report.language_accuracy[method][language] for language in languages]
        offsets = positions + (index - 1) * 0.27
        bars = axes.bar(offsets, values, 0.27, color=style.color, label=style.label)
        axes.bar_label(bars, fmt="{:.1%}", fontsize=6, rotation=90, padding=2)
    counts = report.language_peer_counts
    axes.set_xticks(positions, [f"{name}\n{counts.get(name, 0)}" for name in languages])
    axes.margins(y=0.12)
    axes.yaxis.set_major_formatter(PercentFormatter(1, decimals=0))
    axes.set_xlabel("language, and its number of phones")


def _plot_participation(axes: Axes, report: Report) -> None:
    rounds = [summary.round for summary in report.rounds]
    counts = [summary.participant_count for summary in report.rounds]
    axes.bar(rounds, counts, color=PRIMARY_COLOR, label="Participants")
    axes.axhline(report.peer_count, color="black", linestyle=":", label="Registered")
    for fault in report.faults:
        axes.text(
            fault.round, 0, f" {fault.kind}", color="white", rotation=90, ha="center", va="bottom"
        )
    axes.yaxis.set_major_locator(MaxNLocator(integer=True))
    axes.set(xlabel="round", ylabel="peers")


def _plot_time_to_labels(axes: Axes, report: Report) -> None:
    rounds = [summary.round for summary in report.rounds]
    for label, percentile, color in (("Median", 50, PRIMARY_COLOR), ("Max", 100, SECONDARY_COLOR)):
        values = [np.percentile(summary.seconds_to_labels, percentile) for summary in report.rounds]
        axes.plot(rounds, values, marker=".", color=color, label=label)
    axes.set(xlabel="round", ylabel="seconds")


def _plot_traffic(axes: Axes, report: Report) -> None:
    peers = np.array([traffic.peer for traffic in report.traffic])
    sent = [traffic.sent_bytes / 1000 for traffic in report.traffic]
    received = [traffic.received_bytes / 1000 for traffic in report.traffic]
    axes.bar(peers - 0.2, sent, 0.4, color=PRIMARY_COLOR, label="Sent")
    axes.bar(peers + 0.2, received, 0.4, color=SECONDARY_COLOR, label="Received")
    axes.set(xlabel="peer", ylabel="KB per round")


_CHARTS: list[tuple[str, str, Callable[[Axes, Report], None]]] = [
    (
        "Accuracy on global text",
        "Each phone's model on held-out text of all phones.",
        partial(_plot_accuracy_by_round, "global"),
    ),
    (
        "Accuracy on own text",
        "Each phone's model on its own held-out text.",
        partial(_plot_accuracy_by_round, "own"),
    ),
    (
        "Accuracy by language",
        "Own text in the phone's first language, last round.",
        _plot_accuracy_by_language,
    ),
    ("Participation", "Votes in each round's final tally.", _plot_participation),
    (
        "Time to labels",
        "From a phone's vote to its labels, on loopback. Includes the wait for the last voter.",
        _plot_time_to_labels,
    ),
    (
        "Bytes per peer",
        "TCP payload between always-on peers, and the HTTP bodies of a sleeping phone.",
        _plot_traffic,
    ),
]


def render_charts(report: Report) -> list[Chart]:
    charts = []
    for title, caption, plot in _CHARTS:
        figure = Figure(figsize=(4.2, 2.9), layout="constrained")
        axes = figure.add_subplot()
        axes.xaxis.set_major_locator(MaxNLocator(integer=True, min_n_ticks=1))
        axes.yaxis.set_major_locator(MaxNLocator(6, steps=[1, 2, 5, 10]))
        plot(axes, report)
        axes.set_ylim(0, 1.05 * axes.get_ylim()[1])
        axes.spines[["top", "right"]].set_visible(False)
        axes.grid(axis="y", alpha=0.3)
        axes.set_axisbelow(True)
        figure.legend(loc="outside upper center", ncols=3, frameon=False, columnspacing=1)
        image = io.BytesIO()
        figure.savefig(image, format="svg")
        data_url = "data:image/svg+xml;base64," + base64.b64encode(image.getvalue()).decode()
        charts.append(Chart(title, caption, data_url))
    return charts
