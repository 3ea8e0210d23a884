"""Each method's gain over its control, paired by phone, as JSON and as a page with plots."""

import base64
import html
import io
import json
import math
from collections import defaultdict
from pathlib import Path
from typing import Any

import numpy as np
from matplotlib.figure import Figure

from benchmarks.real_text.corpus import INFORMAL_SOURCES, Phone
from benchmarks.real_text.evaluation import EARLY_ROUNDS, METRIC_NAMES
from benchmarks.real_text.fleet import Fleet
from benchmarks.real_text.methods import SAMPLE_INTERVAL
from benchmarks.real_text.voting import ROUND_COUNT
from tallynet.learning.learner import Array, State

GATED = "labels, cache, gate"
# A method, and its control.
COMPARISONS = (
    ("control, cache", "control"),
    ("labels, cache", "control, cache"),
    (GATED, "control, cache"),
    ("labels", "control"),
    ("distilled", "control"),
    ("count, labels", "count"),
    *((name, "control") for name in ("placebo", "quantized", "fedadam")),
    *((f"{n}, cache", "control, cache") for n in ("placebo", "quantized", "fedadam")),
    ("bridge", "control"),
    ("bridge, labels", "labels"),
    ("bridge, labels, cache", "labels, cache"),
    *((f"round {number}, cache", "control, cache") for number in EARLY_ROUNDS),
)
_PAGE_START = """<!doctype html><meta charset="utf-8"><title>Label voting on real text</title>
<style>body { font-family: sans-serif } td { padding: 2px 8px; text-align: right }</style>
<h1>Label voting on real text</h1>
<p>A row is a method / its control. Gains are in points, on the end of each phone's text, and on
words of the vocabulary unless they say otherwise. The plots have the cache on both sides.
<p><img alt="Gains by method, round and phone" src="data:image/png;base64,IMAGE">
"""
PhoneKey = tuple[str, int]  # the name of a seed's directory, and a phone's index


class Results:
    def __init__(self) -> None:
        self.metrics: dict[str, dict[PhoneKey, Array]] = defaultdict(dict)  # by method
        self.phones: dict[PhoneKey, Phone] = {}
        self.byte_counts: dict[str, list[float]] = {}

    def add_phones(self, fleet: Fleet, metrics_by_index: dict[int, State]) -> None:
        phones = fleet.phones
        for index, metrics in metrics_by_index.items():
            self.phones[key := (fleet.directory.name, index)] = phones[index]
            for method, values in metrics.items():
                self.metrics[method][key] = values
            if "labels, cache" in metrics:
                options = (metrics["labels, cache"], metrics["control, cache"])
                column = METRIC_NAMES.index("held_out_loss")
                self.metrics[GATED][key] = min(options, key=lambda values: values[column])

    def compare_methods(
        self, method: str, control: str, keys: list[PhoneKey] | None = None
    ) -> dict[str, Any]:
        """Accuracies are in percent. The seeds cut one corpus, so the error is that of one seed."""
        keys = keys or list(self.metrics[method])
        values, baseline = (
            dict(zip(METRIC_NAMES, np.array([self.metrics[name][k] for k in keys]).T, strict=True))
            for name in (method, control)
        )
        gains = {name: 100 * (values[name] - baseline[name]) for name in METRIC_NAMES}
        seeds = np.array([seed for seed, _ in keys])
        phone_count = len(keys) / len(set(seeds))
        return {
            "phones per seed": phone_count,
            "control top-1": 100 * baseline["top_1"].mean(),
            "top-1 gain": gains["top_1"].mean(),
            "standard error": gains["top_1"].std(ddof=1) / math.sqrt(phone_count),
            "by seed": [gains["top_1"][seeds == seed].mean() for seed in np.unique(seeds)],
            "top-3 gain": gains["top_3"].mean(),
            "top-1 gain, all words": gains["all_words_top_1"].mean(),
            "perplexity": math.exp(values["loss"].mean()),
            "perplexity change, %": 100 * math.expm1(gains["loss"].mean() / 100),
            "phones worse, %": 100 * np.mean(gains["top_1"] < 0),
        }


def write_report(results: Results, runs: list[State], directory: Path) -> None:
    groups: dict[str, list[PhoneKey]] = defaultdict(list)
    for key, phone in results.phones.items():
        groups[phone.language].append(key)
        if phone.source in INFORMAL_SOURCES:
            groups["chat and tweets"].append(key)
    sample = [key for key in results.phones if key[1] % SAMPLE_INTERVAL == 0]
    tables = {
        "Methods": {
            f"{method} / {control}": results.compare_methods(method, control)
            for method, control in COMPARISONS
        },
        "The labels, on the phones that measure the other methods": {
            f"{method} / {control}": results.compare_methods(method, control, sample)
            for method, control in (("labels", "control"), ("labels, cache", "control, cache"))
        },
        "Languages, with the cache and the gate": {
            name: results.compare_methods(GATED, "control, cache", keys)
            for name, keys in groups.items()
        },
        "Payload of a phone, both ways": {
            name: {"MB": np.mean(counts) / 1e6}
            for name, counts in results.byte_counts.items()
            if any(counts)
        },
        "Real peers, whose labels equal the in-process tally": {
            f"{len(run['sent_bytes'])} peers": {
                "MB sent": run["sent_bytes"].mean() / 1e6,
                "MB received": run["received_bytes"].mean() / 1e6,
                "top-1 gain, all words": run["top_1_gains"].mean() if "top_1_gains" in run else [],
            }
            for run in runs
        },
    }
    (directory / "report.json").write_text(json.dumps(tables, indent=1) + "\n")
    _plot_gains(results).savefig(image := io.BytesIO(), format="png", dpi=110)
    (directory / "report.png").write_bytes(image.getvalue())
    (directory / "report.html").write_text(
        _PAGE_START.replace("IMAGE", base64.b64encode(image.getvalue()).decode())
        + "".join(_format_table(title, rows) for title, rows in tables.items() if rows),
        encoding="utf-8",
    )


def _format_table(title: str, rows: dict[str, dict[str, Any]]) -> str:
    lines = [["", *next(iter(rows.values()))]]
    for name, row in rows.items():
        cells = (", ".join(f"{number:.2f}" for number in np.ravel(value)) for value in row.values())
        lines.append([name, *cells])
    body = "".join("<tr>" + "".join(f"<td>{html.escape(c)}" for c in line) for line in lines)
    return f"<h2>{title}</h2><table>{body}</table>"


def _plot_gains(results: Results) -> Figure:
    figure = Figure(figsize=(12, 3.4), layout="constrained")
    methods, rounds, phones = figure.subplots(1, 3)

    def measure_gains(names: list[str]) -> tuple[list[float], list[float]]:
        rows = [results.compare_methods(f"{name}, cache", "control, cache") for name in names]
        return [row["top-1 gain"] for row in rows], [row["standard error"] for row in rows]

    megabytes = {name: np.mean(counts) / 1e6 for name, counts in results.byte_counts.items()}
    titles = {
        "fedadam": f"FedAdam, {megabytes['fedadam']:.0f} MB",
        "quantized": f"quantized FedAdam, {megabytes['quantized']:.1f} MB",
        "labels": f"label voting, {megabytes['labels']:.1f} MB",
        "placebo": "public text votes",
    }
    gains, errors = measure_gains(list(titles))
    methods.barh(list(titles.values()), gains, xerr=errors, color=["0.7", "0.7", "C0", "0.7"])
    methods.set(title="Top-1 gain over no network", xlabel="points")
    gains, errors = measure_gains([*(f"round {number}" for number in EARLY_ROUNDS), "labels"])
    rounds.errorbar([0, *EARLY_ROUNDS, ROUND_COUNT], [0, *gains], [0, *errors], marker="o")
    rounds.set(
        title="By round", xlabel="round", ylabel="points", xticks=range(0, ROUND_COUNT + 1, 5)
    )
    control = results.metrics["control, cache"]
    phones.hist([100 * (v[0] - control[key][0]) for key, v in results.metrics[GATED].items()], 40)
    phones.axvline(0, color="black")
    phones.set(title="By phone", xlabel="points", ylabel="phones")
    return figure
