"""What the harness and the baselines share of their input and output formats."""

import json
from collections.abc import Iterable
from typing import Any

import numpy as np

Summary = dict[str, Any]

QUANTILES = np.linspace(0, 1, 101)


def parse_parameter(text: str) -> tuple[str, float]:
    """Parse the NAME=VALUE of `--set`."""
    name, _, value = text.partition("=")
    return name, json.loads(value)


def summarize_values(values: Iterable[float]) -> Summary:
    array = np.fromiter(values, float)
    if not array.size:
        return {}
    figures = np.round([array.mean(), *np.percentile(array, [50, 99, 100])], 3).tolist()
    return dict(zip(("mean", "p50", "p99", "max"), figures, strict=True))


def compute_quantiles(values: np.ndarray) -> list[float]:
    return np.quantile(values, QUANTILES).round(2).tolist() if values.size else []


def format_figures(figures: Summary, names: str, unit: float = 1, decimals: int = 1) -> str:
    """`names` are keys of `figures`, separated by slashes."""
    values = (figures.get(name) for name in names.split("/"))
    return "/".join("-" if value is None else f"{value / unit:.{decimals}f}" for value in values)
