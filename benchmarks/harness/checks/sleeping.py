"""Checks that a sleeping fleet makes progress, and that the other checks have all of its rounds."""

import math

from benchmarks.harness.checks.safety import Violations
from benchmarks.harness.history import History
from benchmarks.harness.sleeping.fleet import MIN_IDEAL_ROUND_COUNT, compute_required_round_count


def find_label_times(history: History) -> dict[int, float]:
    """Return, for each round that ended within the schedule, when a client first had its labels.

    The times count from the start of the schedule.
    """
    times: dict[int, float] = {}
    for schedule in history.events["schedule"]:
        for reply in history.select_replies("labels"):
            seconds = reply.reply_time - schedule["time"]
            if seconds <= history.workload.fleet.duration_seconds:
                times[reply.round] = min(times.get(reply.round, math.inf), seconds)
    return times


def check_round_count(history: History) -> Violations:
    """The round for which every device is started at the end does not count."""
    if history.workload.fleet:
        ideal_count = len(history.workload.compute_ideal_final_times())
        final_count = max(find_label_times(history), default=0)
        if ideal_count < MIN_IDEAL_ROUND_COUNT:
            yield "schedule_too_short", f"the ideal server finishes {ideal_count} rounds"
        if final_count < (required_count := compute_required_round_count(ideal_count)):
            detail = f"{final_count}; expected {required_count} of the ideal server's {ideal_count}"
            yield "too_few_rounds", detail


def check_coverage(history: History) -> Violations:
    """Every device is read, for every round that has a final reply or an acknowledged vote."""
    if history.workload.fleet:
        voted_rounds = {vote.round for vote in history.select_replies("vote")}
        last_round = max([*voted_rounds, *history.final_times], default=0)
        expected = last_round, history.workload.peer_count
        audits = [(audit["last_round"], len(audit["peers"])) for audit in history.events["audit"]]
        if not voted_rounds or audits != [expected]:
            yield "audit_incomplete", f"rounds and peers are {audits}; expected {expected}"


CHECKS = (check_round_count, check_coverage)
