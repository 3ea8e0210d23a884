"""Checks of what the voter protocol promises to a phone."""

import math
from collections import defaultdict
from urllib.parse import urlsplit

from benchmarks.fault_check.history import FleetHistory
from benchmarks.harness.checks.safety import Violations
from benchmarks.harness.emulator import format_host
from benchmarks.harness.history import NO_REPLY, Event
from benchmarks.harness.workload import compute_quorum

ZERO_ID = bytes(20).hex()
_COMMON_ERRORS = {(429, "rate_limited"), (503, "overloaded"), (503, "unavailable")}
# Reads are signed too. `check_refused_reads` limits `not_registered`.
_READ_ERRORS = {*_COMMON_ERRORS, (403, "revoked"), (403, "not_registered")}
_SIGNED_ERRORS = {*_READ_ERRORS, (408, "timeout")}
# What a valid request may get while no fault exceeds the bounds.
DOCUMENTED_ERRORS = {
    "state": _READ_ERRORS,
    "task": {*_READ_ERRORS, (404, "unknown_task"), (404, "missing_task_file")},
    "enrollment": _SIGNED_ERRORS,
    "confirmation": _SIGNED_ERRORS,
    "vote": {*_SIGNED_ERRORS, (409, "round_not_open"), (409, "round_closed"), (409, "wrong_task")},
}


def find_counted_id(history: FleetHistory, round_number: int, voter: int) -> str | None:
    if (variant := history.counted_variants[round_number].get(voter)) is None:
        return None
    return history.get_task(round_number).generate_vote(round_number, voter, variant).digest[:40]


def check_answers(history: FleetHistory) -> Violations:
    removal_times = {e.get("removed_peer"): e["start_time"] for e in history.events["command"]}
    for event in history.events["phone"]:
        status, code = event["status"], event.get("code")
        if "invalid_answer" in event:
            yield "phone_answer_invalid", str(event)
        if status not in (NO_REPLY, 200, 202):
            lacks_delay = status in (429, 503) and not event["retry_after"]
            if (status, code) not in DOCUMENTED_ERRORS[event["route"]] or lacks_delay:
                yield "phone_error_undocumented", str(event)
        if code == "revoked" and event["time"] < removal_times.get(event["voter"], math.inf):
            yield "revoked_without_removal", str(event)


def check_refused_reads(history: FleetHistory) -> Violations:
    """Only an imported phone lacks a ticket, and a process that has served it knows its key."""
    imported = {voter for event in history.events["import"] for voter in event["voters"]}
    served_times: dict[tuple[int, str], float] = {}  # by voter and URL
    for event in history.events["phone"]:
        key = event["voter"], event["url"]
        if event["route"] not in ("state", "task"):
            continue
        if event["status"] == 200:
            served_times[key] = event["request_time"]
        elif event.get("code") == "not_registered":
            may_lag = key not in served_times or any(
                fault.kind == "down"
                and format_host(fault.peer) == urlsplit(event["url"]).hostname
                and fault.begin_time <= event["time"]
                and fault.end_time >= served_times[key]
                for fault in history.faults
            )
            if not (event["voter"] in imported and may_lag):
                yield "read_of_known_phone_refused", str(event)


def check_results(history: FleetHistory) -> Violations:
    """A certified result is the servers' record, has the phone's labels, and comes in order."""
    for event in history.select_certified_requests("DCID", "FINL"):
        result = event["certificate"]
        number = result["round"]
        may_skip = "backlog" in event and result["kind"] == "FINL"
        if number < event["round"] or (number > event["round"] and not may_skip):
            yield "result_out_of_order", str(event)
        if event.get("labels_digest", result["labels_digest"]) != result["labels_digest"]:
            yield "phone_labels_differ", str(event)
        if (record := history.records.get(number)) is None:
            continue
        previous = history.records.get(number - 1, {"decision_hash": bytes(32).hex()})
        names = "attempt", "decision_hash", "labels_digest", "registered_count"
        expected = {name: record[name] for name in names} | {
            "previous_hash": previous["decision_hash"],
            "participant_count": len(record["participants"]),
        }
        if not expected.items() <= result.items():
            yield "result_differs", f"{event}; expected {expected}"
        if _get_tasks(result) != (tasks := _derive_tasks(history, number)):
            yield "result_tasks_differ", f"{event}; expected {tasks}"


def _get_tasks(result: dict) -> list:
    next_task = result["next_task"][0] if result["next_task"] else result["task"]
    return [result["task"], next_task, result["announced_task"] and result["announced_task"][1]]


def _derive_tasks(history: FleetHistory, number: int) -> list:
    orders = history.chain.orders.values()
    orders = [o for o in orders if "task_digest" in o.changes and o.recorded_round <= number]
    is_announced = orders and (orders[-1].judged_round or math.inf) > number
    announced = orders[-1].changes["task_file_digest"] if is_announced else None
    return [list(history.get_task(number)), list(history.get_task(number + 1)), announced]


def check_receipts(history: FleetHistory) -> Violations:
    vote_ids: dict[tuple[int, int, int], str] = {}
    for event in history.select_certified_requests("RCPT"):
        receipt, number, voter = event["certificate"], event["round"], event["voter"]
        sent_ids = {
            vote.digest[:40]
            for vote in history.submissions.get((number, voter), [])
            if vote.request_time <= event["time"]
        }
        if (receipt["round"], receipt["voter"]) != (number, voter) or (
            receipt["vote_id"] not in sent_ids
        ):
            yield "receipt_of_other_vote", str(event)
        slot = number, receipt["attempt"], voter
        if vote_ids.setdefault(slot, receipt["vote_id"]) != receipt["vote_id"]:
            yield "two_vectors_receipted", str(event)
        if (record := history.records.get(number)) and receipt["attempt"] >= record["attempt"]:
            expected = record["attempt"], find_counted_id(history, number, voter)
            if (receipt["attempt"], receipt["vote_id"]) != expected:
                yield "receipted_vote_lost", str(event)


def check_refused_votes(history: FleetHistory) -> Violations:
    for event in history.select_phone_requests("vote"):
        number, code = event["round"], event.get("code")
        has_right_task = event["task"] == list(history.get_task(number))
        if code == "wrong_task" if has_right_task else event["status"] == 200:
            yield "phone_task_misjudged", str(event)
        if code == "round_closed" and number in history.records:
            last_round = history.compute_last_possible_round(event["time"])
            is_counted = event["voter"] in history.counted_variants[number]
            if last_round < number or (is_counted and has_right_task):
                yield "phone_vote_wrongly_closed", str(event)


def check_participations(history: FleetHistory) -> Violations:
    for event in history.select_certified_requests("PART"):
        actual, number, voter = event["certificate"], event["round"], event["voter"]
        if record := history.records.get(number):
            vote_id = find_counted_id(history, number, voter)
            expected = {"round": number, "voter": voter, "decision_hash": record["decision_hash"]}
            expected["is_counted"] = vote_id is not None
            if not expected.items() <= actual.items() or actual["vote_id"] not in (
                vote_id,
                ZERO_ID,
            ):
                yield "participation_is_wrong", f"{event}; expected {expected}, {vote_id}"


def find_java_visitors(history: FleetHistory, start_time: float, end_time: float) -> set[int]:
    """Return the Java phones with a visit in the interval. A killed one lasts until an outcome."""
    is_visiting: dict[int, bool] = {}
    for event in history.events["java"]:
        if event["call"] == "visit" and event["time"] <= end_time:
            is_visiting[event["voter"]] = True
        elif event["call"] == "outcome" and event["time"] < start_time:
            is_visiting[event["voter"]] = False
    return {voter for voter, has_visit in is_visiting.items() if has_visit}


def check_confirmations(history: FleetHistory) -> Violations:
    """Every process and visiting JVM is assumed to confirm; other phones must supply the rest."""
    requests: dict[int, list[Event]] = defaultdict(list)
    for event in history.select_phone_requests("confirmation"):
        if not 400 <= event["status"] < 500:
            requests[event["round"]].append(event)
    for number, final in history.chain.finals.items():
        if (time := history.first_use_times.get(number)) is None:
            continue
        count = len(final.registered - final.removed)
        acceptor_count = len(final.acceptors - final.removed)
        required = min(count // 2 + 1 + acceptor_count // 2, compute_quorum(count))
        registered = final.registered | final.joined
        peers = {peer for peer in registered if peer < history.run.peer_count}
        peers |= {event["voter"] for event in requests[number] if event["request_time"] <= time}
        peers |= registered & find_java_visitors(history, final.proposed_time, time)
        if len(peers) < required:
            yield "final_before_confirmations", f"round {number}: {len(peers)} of {required}"


def check_overload(history: FleetHistory) -> Violations:
    is_refused = any(event.get("code") == "overloaded" for event in history.events["phone"])
    if history.scenario.gateway_weight_ratio < 1 and not is_refused:
        yield "overload_not_exercised", "no gateway has answered `overloaded`"


CHECKS = (
    check_overload,
    check_answers,
    check_refused_reads,
    check_results,
    check_receipts,
    check_refused_votes,
    check_participations,
    check_confirmations,
)
