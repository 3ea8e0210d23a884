"""The name and the appearance of each method, in the report's tables and charts."""

from typing import NamedTuple

from tallynet.report.results import Method


class MethodStyle(NamedTuple):
    label: str
    color: str
    line_style: str


METHOD_STYLES: dict[Method, MethodStyle] = {
    "local_only": MethodStyle("Local only", "#7f7f7f", ":"),
    "voting": MethodStyle("Voting", "#0072b2", "-"),
    "centralized": MethodStyle("Centralized", "#e69f00", "--"),
}
