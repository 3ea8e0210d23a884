"""Writes report.json and report.html."""

from pathlib import Path

import jinja2

from tallynet.report.charts import METHOD_STYLES, render_charts
from tallynet.report.results import Report
from tallynet.runtime.documents import encode_document

TEST_LABELS = {
    "global": "Global text",
    "own": "Own text",
    "smallest": "Smallest language",
    "slang": "Own slang",
}


def write_report(report: Report, output_directory: Path) -> Path:
    """Write both files, and return the path of the page."""
    (output_directory / "report.json").write_bytes(encode_document(report))
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("tallynet.report"),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
    )
    page = environment.get_template("report.html").render(
        report=report, charts=render_charts(report), methods=METHOD_STYLES, tests=TEST_LABELS
    )
    page_path = output_directory / "report.html"
    page_path.write_text(page, encoding="utf-8")
    return page_path
