"""Writes report.json and report.html."""

from collections.abc import Sequence
from importlib.util import find_spec
from pathlib import Path
from statistics import fmean, median
from typing import NamedTuple

from tallynet.html_templates import load_template
from tallynet.report.results import Report
from tallynet.report.styles import METHOD_STYLES
from tallynet.runtime.documents import encode_document
from tallynet.runtime.files import PUBLIC_FILE_MODE, replace_file

TEST_LABELS = {
    "global": "Global text",
    "own": "Own text",
    "smallest": "Smallest language",
    "slang": "Own slang",
}


class Costs(NamedTuple):
    """Of one round, for one phone. In a sleeping fleet, the phones are the intermittent peers."""

    sent_bytes: float
    received_bytes: float
    median_seconds: float
    max_seconds: float
    always_on_sent_bytes: float


def compute_costs(report: Report) -> Costs:
    durations = [seconds for summary in report.rounds for seconds in summary.seconds_to_labels]
    intermittent = set(report.sleep.intermittent_peers if report.sleep else ())
    phones = [item for item in report.traffic if item.peer in intermittent] or report.traffic
    always_on = [item.sent_bytes for item in report.traffic if item.peer not in intermittent]
    gateway_bytes = sum(item.received_bytes for item in phones) if intermittent else 0
    return Costs(
        fmean(traffic.sent_bytes for traffic in phones),
        fmean(traffic.received_bytes for traffic in phones),
        median(durations),
        max(durations),
        (sum(always_on) + gateway_bytes) / len(always_on),
    )


def _render_charts(report: Report) -> Sequence[object]:
    """Return no chart without the extra `plots`."""
    if find_spec("matplotlib") is None:
        return []
    from tallynet.report.charts import render_charts

    return render_charts(report)


def write_report(report: Report, output_directory: Path) -> Path:
    """Write both files, and return the path of the page."""
    replace_file(output_directory / "report.json", encode_document(report), PUBLIC_FILE_MODE)
    template = load_template("tallynet.report", "report.html", {"percent": "{:.1%}".format})
    local, voting = report.accuracy["local_only"], report.accuracy["voting"]
    page = template.render(
        report=report,
        costs=compute_costs(report),
        charts=_render_charts(report),
        methods=METHOD_STYLES,
        tests=TEST_LABELS,
        losing_tests=[test for test in TEST_LABELS if voting[test] <= local[test]],
    )
    page_path = output_directory / "report.html"
    replace_file(page_path, page.encode(), PUBLIC_FILE_MODE)
    return page_path
