"""Check the merged histories of all hosts, and print the figures. The last line is JSON.

The exit status is 1 if a rule is violated.
"""

import argparse
import json
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path

from benchmarks.harness.checks import availability, membership, permissions, safety, sleeping, votes
from benchmarks.harness.history import History, load_history
from benchmarks.harness.summary import build_summary, format_summary

RULE_MODULES = (safety, votes, membership, permissions, availability, sleeping)
EXAMPLES_PER_RULE = 5


def find_violations(history: History) -> dict[str, list[str]]:
    return collect_violations(history, [c for module in RULE_MODULES for c in module.CHECKS])


def collect_violations(history: History, checks: Iterable[Callable]) -> dict[str, list[str]]:
    """Return the evidence for each violated rule."""
    violations = defaultdict(list)
    for check in checks:
        for rule, evidence in check(history):
            violations[rule].append(evidence)
    return dict(violations)


def print_violations(violations: dict[str, list[str]]) -> None:
    for rule, examples in violations.items():
        print(f"VIOLATION {rule} ({len(examples)})", *examples[:EXAMPLES_PER_RULE], sep="\n  ")
    print("FAIL" if violations else "PASS")


def print_results(history: History) -> bool:
    violations = find_violations(history)
    summary = build_summary(history)
    print(format_summary(summary))
    print_violations(violations)
    counts = {rule: len(examples) for rule, examples in violations.items()}
    print(json.dumps({"passed": not violations, "violations": counts, **summary}))
    return not violations


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_directory", type=Path, help="with each host's history below it")
    sys.exit(not print_results(load_history(parser.parse_args().history_directory)))
