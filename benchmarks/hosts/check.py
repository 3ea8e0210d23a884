"""Check the merged history of all hosts. Exit with status 1 if it violates a rule."""

import argparse
import sys
from collections import Counter, defaultdict
from itertools import chain
from pathlib import Path

from benchmarks.hosts import availability, safety
from benchmarks.hosts.history import History, load_history

EXAMPLES_PER_RULE = 5


def find_violations(history: History, progress_timeout_seconds: float) -> dict[str, list[str]]:
    violations = defaultdict(list)
    for rule, evidence in chain(
        safety.check_agreement(history),
        safety.check_decisions(history),
        safety.check_tallies(history),
        safety.check_acknowledgements(history),
        safety.check_order(history),
        safety.check_finality(history),
        safety.check_quorum(history),
        safety.check_membership(history),
        safety.check_learners(history),
        availability.check_replies(history),
        availability.check_progress(history, progress_timeout_seconds),
        availability.check_delay_reasons(history),
        availability.check_recovery(history),
        availability.check_membership_changes(history),
        availability.check_logs(history),
        availability.check_exits(history),
        availability.check_full_disks(history),
    ):
        violations[rule].append(evidence)
    return dict(violations)


def print_coverage(history: History) -> None:
    print(f"{len(history.records)} final rounds, {len(history.exchanges)} requests")
    abort_count = sum(len(record["aborted_attempts"]) for record in history.records.values())
    print(f"{abort_count} aborts, {len(history.trainings)} training steps of learners")
    print("faults of single peers:", dict(Counter(fault.kind for fault in history.faults)))
    replies = Counter(
        f"{exchange.operation} {exchange.status} {exchange.body.get('code', '')}"
        for exchange in history.exchanges
    )
    for reply, count in sorted(replies.items()):
        print(f"{count:9} {reply}")
    slots = history.submissions.values()
    conflict_count = sum(len({exchange.variant for exchange in slot}) > 1 for slot in slots)
    print(f"{conflict_count} times, a peer took two different vectors for one round")
    aborted_votes = {
        (vote.round, vote.peer, vote.variant): safety.is_counted(history, vote)
        for vote in history.select_replies("vote")
        if vote.body["attempt"] < history.records.get(vote.round, {}).get("attempt", 0)
    }
    print(
        f"{len(aborted_votes)} votes were acknowledged in aborted attempts; "
        f"{sum(aborted_votes.values())} of them are in a final tally"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_directory", type=Path)
    parser.add_argument("--progress-timeout", type=float, default=90.0, help="seconds; default 90")
    options = parser.parse_args()
    merged_history = load_history(options.history_directory)
    print_coverage(merged_history)
    found_violations = find_violations(merged_history, options.progress_timeout)
    for rule_name, examples in found_violations.items():
        print(f"VIOLATION {rule_name} ({len(examples)})", *examples[:EXAMPLES_PER_RULE], sep="\n  ")
    print(f"{sum(map(len, found_violations.values()))} violations")
    sys.exit(bool(found_violations))
