"""Checks of the documented answers, of progress, and of what remains readable."""

from collections import defaultdict
from datetime import datetime

from benchmarks.fault_check.history import FleetHistory
from benchmarks.harness.checks import availability
from benchmarks.harness.checks.safety import Violations

_TASK_ERRORS = {(422, "wrong_task"), (400, "wrong_length"), (422, "class_out_of_range")}
_VOTE_ERRORS = availability.DOCUMENTED_ERRORS["vote"] | _TASK_ERRORS
DOCUMENTED_ERRORS = availability.DOCUMENTED_ERRORS | {
    "vote": _VOTE_ERRORS,
    "vote_with_wrong_task": _VOTE_ERRORS - {(202, None)},
    "settings": {(404, "round_not_open"), (503, "catching_up")},
}


def check_replies(history: FleetHistory) -> Violations:
    yield from availability.find_undocumented_replies(history, DOCUMENTED_ERRORS)
    for reply in history.select_replies("vote_with_wrong_task"):
        yield "wrong_task_accepted", reply.describe_request()
    for reply in history.select_replies("vote", 422) + history.select_replies("vote", 400):
        task = history.get_task(reply.round)
        is_right = task.generate_vote(reply.round, reply.peer, reply.variant).digest == reply.digest
        is_open = history.first_use_times.get(reply.round - 1, 0) < reply.request_time
        if is_right and is_open:
            yield "right_task_refused", reply.describe_request()


def check_steps(history: FleetHistory) -> Violations:
    """Rounds resume, redundancy returns, votes are erased, and every voter is served in the end."""
    for event in history.events["wait"]:
        if event["stalled"] is not None:
            causes = {
                p: (s["cause"], s["first_missing_round"]) for p, s in event["stalled"].items()
            }
            yield "step_timed_out", f"{event['name']} at {event['time']:.1f}: {causes}"
    if not history.events["end"]:
        yield "run_incomplete", "the history has no end"


def check_durability(history: FleetHistory) -> Violations:
    """A wipe, a restore, a move or a rollback may look like a lost disk; a power loss may not."""
    for status in history.select_replies("status"):
        names = "lost_label_rounds", "lost_tally_rounds", "conflicting_peers"
        if reported := {name: status.body[name] for name in names if status.body[name]}:
            yield "loss_reported", f"{reported}: {status.describe_request()}"
    for height, decision in enumerate(history.chain.decisions, 1):
        if decision.lost_rounds:
            yield "loss_reported", f"height {height}: rounds {decision.lost_rounds}"
    replaced = defaultdict(list)
    for fault in history.faults:
        if fault.kind in ("wipe", "rollback", "move"):
            replaced[fault.peer].append(fault.begin_time)
    for report in history.events["disk_loss_report"]:
        entry = report["entry"]
        log_time = history.correct_time(datetime.fromisoformat(entry["time"]).timestamp())
        has_cause = any(time <= log_time for time in replaced[report["peer"]])
        if entry["event"] == "database_damaged" or not has_cause:
            yield "disk_loss_without_cause", str(entry)


def check_retention(history: FleetHistory) -> Violations:
    chain = history.chain
    for reply in history.select_replies("tally", 410):
        last_round = history.compute_last_possible_round(reply.reply_time)
        if reply.round >= chain.compute_first_retained_round(last_round):
            yield "tally_expired_early", reply.describe_request()
    for audit, outage in zip(history.events["audit"], history.events["outage"], strict=False):
        has_phones = chain.registered != chain.acceptors
        first_round = chain.compute_first_retained_round(audit["last_round"] - has_phones)
        for reply in history.select_replies("tally"):
            is_late = reply.request_time > outage["time"] and reply.round < first_round
            if is_late and reply.peer in chain.acceptors:
                yield "tally_kept_too_long", reply.describe_request()


def check_audit(history: FleetHistory) -> Violations:
    """After the last power loss, each peer serves every round, and 70% of them every tally."""
    for audit in history.events["audit"] if history.events["end"] else ():
        last_round, outage_time = audit["last_round"], history.events["outage"][0]["time"]
        served = {
            (exchange.operation, exchange.round, exchange.peer)
            for exchange in history.exchanges
            if exchange.request_time >= audit["time"] and exchange.get_final_round()
        }
        tallies = {
            e.round for e in history.select_replies("tally") if e.request_time >= outage_time
        }
        first_retained_round = history.chain.compute_first_retained_round(last_round)
        for number in range(1, last_round + 1):
            reads = {(name, number, p) for name in ("labels", "record") for p in audit["peers"]}
            if missing := reads - served:
                yield "round_not_served", str(sorted(missing)[:5])
            if number >= first_retained_round and number not in tallies:
                yield "tally_not_served", f"round {number}"


CHECKS = (check_replies, check_steps, check_durability, check_retention, check_audit)
