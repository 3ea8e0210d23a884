"""Checks of what the Java library tells its application."""

from collections import defaultdict

from benchmarks.fault_check.history import FleetHistory
from benchmarks.harness.checks.safety import Violations

# The others need a restored or removed phone, a wrong task or a broken promise.
EXPECTED_OUTCOMES = ("ENROLLING", "VOTED", "NOT_VOTED", "CONFIRMED", "TIMED_OUT")


def check_calls(history: FleetHistory) -> Violations:
    """Labels come in order, and again after a kill. No recovery of a run replaces a final round."""
    last_rounds: dict[int, int] = defaultdict(int)
    for event in history.events["java"]:
        call, number, voter = event["call"], event["round"], event["voter"]
        record = history.records.get(number)
        if call == "labels":
            if number - last_rounds[voter] not in (0, 1):
                yield "java_labels_out_of_order", str(event)
            if record and event["digest"] != record["labels_digest"]:
                yield "java_labels_differ", str(event)
            last_rounds[voter] = number
        elif call == "discard" and number <= last_rounds[voter]:
            yield "java_final_round_discarded", str(event)
        elif call == "participation" and record:
            if event["is_counted"] != (voter in record["participants"]):
                yield "java_participation_is_wrong", str(event)
        elif call == "outcome" and event["outcome"] not in EXPECTED_OUTCOMES:
            yield "java_outcome_unexpected", str(event)


CHECKS = (check_calls,)
