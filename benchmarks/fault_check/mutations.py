"""Test the checker on a saved history: each mutation of it must add its violation.

The history must be of a run with phones and voting servers that has passed, and that has applied a
settings order and switched its task. The exit status is 1 if a mutation is not detected.
"""

import argparse
import sys
from collections.abc import Callable
from dataclasses import fields, replace
from datetime import UTC, datetime
from pathlib import Path

from benchmarks.fault_check.chain import Order, Outcome
from benchmarks.fault_check.check import CHECKS
from benchmarks.fault_check.checks.inclusion import list_timely_votes
from benchmarks.fault_check.history import FleetHistory, load_history
from benchmarks.harness import mutations
from benchmarks.harness.check import collect_violations
from benchmarks.harness.history import Event, Exchange, FaultInterval
from benchmarks.harness.mutations import ROUND, add_reply, find_acknowledgement

OTHER_DIGEST = "1" * 64
UNKNOWN_PEER = 99_999


def find_request(history: FleetHistory, kind: str) -> Event:
    """Return a phone's request with a certificate of that kind, of a round without an abort."""
    rounds = {number for number, record in history.records.items() if record["attempt"] == 1}
    return next(e for e in history.select_certified_requests(kind) if e["round"] in rounds)


def add_request(history: FleetHistory, kind: str, certificate: dict, **changes: object) -> None:
    event = find_request(history, kind)
    history.events["phone"].append(
        event | {"certificate": certificate and event["certificate"] | certificate} | changes
    )


def add_phone_error(history: FleetHistory, status: int, code: str) -> None:
    add_request(history, "RCPT", {}, status=status, code=code, retry_after=None, voter=UNKNOWN_PEER)


def add_vote_error(history: FleetHistory, status: int, code: str, **changes: object) -> None:
    add_reply(history, find_acknowledgement(history), status=status, body={"code": code}, **changes)


def change_reply(history: FleetHistory, operation: str, **changes: object) -> None:
    reply = history.select_replies(operation)[-1]
    add_reply(history, reply, body=reply.body | changes)


def add_fault(history: FleetHistory, kind: str, peers: range) -> None:
    history.faults += [FaultInterval(kind, peer, 0) for peer in peers]


def find_order(history: FleetHistory) -> Order:
    orders = history.chain.orders.values()
    return next(o for o in orders if o.first_round and "straggler_timeout_seconds" in o.changes)


def delete_requests(history: FleetHistory, route: str) -> None:
    history.events["phone"] = [e for e in history.events["phone"] if e["route"] != route]


def delete_replies(history: FleetHistory, is_deleted: Callable[[Exchange], bool]) -> None:
    history.exchanges[:] = [exchange for exchange in history.exchanges if not is_deleted(exchange)]


def add_late_tally_reply(history: FleetHistory, **changes: object) -> None:
    add_reply(history, history.select_replies("tally")[-1], **changes)


def serve_expired_tally(history: FleetHistory) -> None:
    history.chain.first_settings["retained_round_count"] = 1
    add_late_tally_reply(history, round=1)


def serve_old_state_after_restart(history: FleetHistory) -> None:
    status = history.select_replies("status")[-1]
    add_reply(history, status, body=status.body | {"state": "ready", "last_final_round": 0})


def refuse_right_task(history: FleetHistory) -> None:
    add_vote_error(history, 422, "wrong_task", request_time=history.final_times[ROUND])


def repeat_participant(history: FleetHistory) -> None:
    votes = mutations.list_counted_votes(history)
    mutations.rewrite_round(history, [*votes, votes[0]])


def add_command(history: FleetHistory, **changes: object) -> None:
    history.events["command"].append(history.events["command"][0] | changes)


def delay_verdict(history: FleetHistory) -> None:
    find_order(history).judged_round += 2


def report_restored_disk(history: FleetHistory) -> None:
    start_time = datetime.fromtimestamp(history.events["run"][0]["time"], UTC)
    entry = {"event": "database_restored", "time": start_time.isoformat()}
    history.events["disk_loss_report"].append({"peer": 0, "entry": entry})


def expire_participant(history: FleetHistory) -> None:
    final = history.chain.finals[ROUND]
    final.expired.add(max(final.participants))


def omit_running_voter(history: FleetHistory) -> None:
    vote = list_timely_votes(history)[0]
    history.records[vote.round]["participants"].remove(vote.peer)


def omit_acknowledged_vote(history: FleetHistory) -> None:
    """No server has a fault, and the round has an abort."""
    history.faults.clear()
    final = history.chain.finals[ROUND]
    final.participants.remove(find_acknowledgement(history).peer)
    history.chain.decisions.append(replace(final, outcome=Outcome.ABORT))


def add_java_call(history: FleetHistory, call: str, **changes: object) -> None:
    event = next(event for event in history.events["java"] if event["call"] == call)
    history.events["java"].append(event | changes)


def expect_overload(history: FleetHistory) -> None:
    history.events["run"][0]["scenario"]["gateway_weight_ratio"] = 0.5
    history.events["phone"] = [e for e in history.events["phone"] if e.get("code") != "overloaded"]


# By the rule that each must violate.
MUTATIONS: dict[str, Callable[[FleetHistory], object]] = {
    "labels_differ": mutations.change_labels_of_one_peer,
    "records_differ": mutations.change_last_record,
    "tally_is_not_sum": mutations.count_vote_twice,
    "labels_are_not_majority": mutations.change_one_label_on_all_peers,
    "acknowledged_vote_lost": mutations.drop_acknowledged_vote,
    "rounds_overlap": mutations.acknowledge_before_previous_round,
    "finality_revoked": mutations.deny_previous_round,
    "below_quorum": mutations.finalize_one_vote_below_quorum,
    "record_is_not_decision": mutations.shrink_registered_count,
    "process_failed": mutations.add_peer_exit,
    "undocumented_reply": mutations.add_status_500,
    "round_missing": mutations.delete_records,
    "participant_repeated": repeat_participant,
    "stale_after_restart": serve_old_state_after_restart,
    "overload_not_exercised": expect_overload,
    "right_task_refused": refuse_right_task,
    "tally_kept_too_long": serve_expired_tally,
    "order_left_pending": delay_verdict,
    "disk_loss_without_cause": report_restored_disk,
    "running_voter_missing": omit_running_voter,
    "vote_not_recovered": omit_acknowledged_vote,
    "java_labels_out_of_order": lambda h: add_java_call(h, "labels"),
    "java_labels_differ": lambda h: add_java_call(h, "labels", digest=OTHER_DIGEST),
    "java_final_round_discarded": lambda h: h.events["java"].append(
        h.events["java"][-1] | {"call": "discard", "round": 1}
    ),
    "java_participation_is_wrong": lambda h: add_java_call(
        h, "participation", voter=UNKNOWN_PEER, is_counted=True
    ),
    "java_outcome_unexpected": lambda h: add_java_call(h, "outcome", outcome="FORKED"),
    "active_peer_expired": expire_participant,
    "decisions_differ": lambda h: change_reply(h, "decision", digest=OTHER_DIGEST),
    "hash_chain_broken": lambda h: change_reply(h, "decision", previous_hash=OTHER_DIGEST),
    "tally_rows_differ": lambda h: change_reply(h, "tally", digest=OTHER_DIGEST),
    "loss_reported": lambda h: change_reply(h, "status", lost_tally_rounds=[1]),
    "status_settings_differ": lambda h: change_reply(h, "status", task_digest="other"),
    "settings_differ": lambda h: change_reply(h, "settings", settings={}),
    "order_state_differs": lambda h: change_reply(
        h, "settings", orders=[[find_order(h).sequence, "refused", None]]
    ),
    "acknowledgement_of_other_vote": lambda h: change_reply(h, "vote", digest=OTHER_DIGEST),
    "two_vectors_acknowledged": lambda h: add_reply(h, find_acknowledgement(h), digest=""),
    "abort_not_recorded": lambda h: h.records[ROUND].update(attempt=99),
    "counted_without_submission": lambda h: delete_requests(h, "vote"),
    "final_before_confirmations": lambda h: delete_requests(h, "confirmation"),
    "final_without_quorum_online": lambda h: add_fault(h, "paused", range(h.run.peer_count // 2)),
    "cut_off_vote_final": lambda h: add_fault(h, "muted", range(1)),
    "final_behind_cut": lambda h: add_fault(h, "cut_off", range(1)),
    "counted_vote_refused": lambda h: add_vote_error(h, 409, "round_closed"),
    "closed_before_final": lambda h: add_vote_error(h, 409, "round_closed", request_time=0),
    "refused_without_conflict": lambda h: add_vote_error(h, 409, "already_voted", request_time=0),
    "pending_vote_refused": lambda h: add_vote_error(
        h, 409, "round_not_open", request_time=find_acknowledgement(h).reply_time + 0.001
    ),
    "no_reply": lambda h: add_vote_error(h, 0, "", request_time=-9, duration=0),
    "malformed_reply": lambda h: add_vote_error(h, -1, ""),
    "wrong_task_accepted": lambda h: add_reply(
        h, find_acknowledgement(h), operation="vote_with_wrong_task"
    ),
    "tally_expired_early": lambda h: add_late_tally_reply(h, status=410, round=max(h.records)),
    "round_not_served": lambda h: delete_replies(h, lambda e: (e.peer, e.round) == (
        h.events["audit"][0]["peers"][0], 1
    )),
    "tally_not_served": lambda h: delete_replies(
        h, lambda e: e.operation == "tally" and e.request_time >= h.events["outage"][0]["time"]
    ),
    "step_timed_out": lambda h: h.events["wait"][0].update(stalled={}),
    "run_incomplete": lambda h: h.events["end"].clear(),
    "invalid_log_line": lambda h: h.events["log_error"].append({}),
    "phone_answer_invalid": lambda h: add_request(h, "FINL", {}, invalid_answer=""),
    "phone_error_undocumented": lambda h: add_phone_error(h, 410, "labels_lost"),
    "read_of_known_phone_refused": lambda h: add_request(
        h, "FINL", {}, route="state", status=403, code="not_registered", voter=UNKNOWN_PEER
    ),
    "revoked_without_removal": lambda h: add_phone_error(h, 403, "revoked"),
    "phone_task_misjudged": lambda h: add_phone_error(h, 409, "wrong_task"),
    "phone_vote_wrongly_closed": lambda h: add_request(h, "RCPT", {}, code="round_closed"),
    "result_out_of_order": lambda h: add_request(h, "DCID", {"round": 0}),
    "phone_labels_differ": lambda h: find_request(h, "FINL").update(labels_digest=OTHER_DIGEST),
    "result_differs": lambda h: add_request(h, "DCID", {"decision_hash": OTHER_DIGEST}),
    "result_tasks_differ": lambda h: add_request(h, "FINL", {"task": [1, 2, ""]}),
    "receipt_of_other_vote": lambda h: add_request(h, "RCPT", {"voter": UNKNOWN_PEER}),
    "two_vectors_receipted": lambda h: add_request(h, "RCPT", {"vote_id": OTHER_DIGEST}),
    "receipted_vote_lost": lambda h: add_request(h, "RCPT", {"attempt": 1}, voter=UNKNOWN_PEER),
    "participation_is_wrong": lambda h: add_request(
        h, "PART", {"is_counted": not find_request(h, "PART")["certificate"]["is_counted"]}
    ),
    "unregistered_peer_counted": lambda h: h.records[ROUND]["participants"].append(UNKNOWN_PEER),
    "change_without_order": lambda h: h.chain.decisions[-1].removed.add(UNKNOWN_PEER),
    "command_crashed": lambda h: add_command(h, output="Traceback"),
    "confirmed_order_lost": lambda h: add_command(h, status=0, order=["quorum_percent", 99]),
    "order_without_command": lambda h: h.events["command"].clear(),
    "imported_phone_missing": lambda h: h.events["import"].append({"voters": [UNKNOWN_PEER]}),
    "task_switch_without_quorum": lambda h: h.events["ready"].clear(),
}  # fmt: skip


def find_violated_rules(directory: Path, mutate: Callable[[FleetHistory], object]) -> set[str]:
    mutate(history := load_history(directory))
    history.exchanges.sort(key=lambda exchange: exchange.request_time)
    mutated = FleetHistory(*(getattr(history, field.name) for field in fields(history)))
    mutated.chain = history.chain  # it has none of the other cached values
    return set(collect_violations(mutated, CHECKS))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_directory", type=Path)
    directory, missed_count = parser.parse_args().history_directory, 0
    if rules := find_violated_rules(directory, lambda history: None):
        sys.exit(f"the history violates {sorted(rules)} without a mutation")
    for rule, mutate in MUTATIONS.items():
        is_detected = rule in find_violated_rules(directory, mutate)
        missed_count += not is_detected
        print(f"{rule}: {'detected' if is_detected else 'MISSED'}", flush=True)
    print(f"{len(MUTATIONS) - missed_count} of {len(MUTATIONS)} mutations are detected")
    return int(missed_count > 0)


if __name__ == "__main__":
    sys.exit(main())
