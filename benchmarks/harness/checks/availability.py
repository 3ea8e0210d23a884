"""Checks of documented replies, progress, recovery, repair and the behavior on a full disk."""

import math
from collections import defaultdict

from benchmarks.harness.checks.safety import Violations
from benchmarks.harness.checks.tallies import list_round_reads
from benchmarks.harness.checks.votes import RETAINED_ROUND_COUNT
from benchmarks.harness.history import MALFORMED, NO_REPLY, Exchange, History
from benchmarks.harness.workload import DAMAGE_ACTIONS

SHUTDOWN_SECONDS = 2.0  # between the death of a peer, and its mark or the death of its client
PROGRESS_TIMEOUT_SECONDS = 90
UNAVAILABLE_KINDS = ("down", "cut_off", "muted", "isolated", "disk_full", "paused")
REFUSED_OPERATIONS = {
    "vote_with_wrong_token": {(401, "unauthorized")},
    "vote_with_wrong_length": {(400, "wrong_length")},
    "vote_with_invalid_class": {(422, "class_out_of_range")},
    "tally_without_permission": {(403, "permission_required"), (503, "catching_up")},
    "tally_with_other_permission": {(403, "permission_required"), (503, "catching_up")},
    "removal_with_old_key": {(422, "invalid_signature"), (503, "catching_up")},
}
INVALID_VECTOR_OPERATIONS = ("vote_with_wrong_length", "vote_with_invalid_class")
UNKNOWN_TASK_ERRORS = {(503, "catching_up"), (409, "round_not_open")}
DOCUMENTED_ERRORS = {
    **REFUSED_OPERATIONS,
    "key_orders": {(202, None), (503, "catching_up")},
    "decision": {(404, "not_decided"), (503, "catching_up")},
    "status": set(),
    "genesis": set(),
    "metrics": set(),
    "vote": {
        (202, None),
        (409, "round_closed"),
        (409, "round_not_open"),
        (409, "already_voted"),
        (409, "vote_unknown"),
        (503, "catching_up"),
    },
    "record": {(404, "round_not_open"), (503, "catching_up")},
    "labels": {(404, "not_final"), (503, "catching_up")},
    "exponents": {(404, "not_final"), (503, "catching_up")},
    "tally": {
        (403, "permission_required"),
        (404, "not_final"),
        (410, "expired"),
        (503, "unavailable"),
        (503, "catching_up"),
    },
}


def check_replies(history: History) -> Violations:
    last_round = max(history.final_times, default=0)
    documented = dict(DOCUMENTED_ERRORS)
    if history.workload.minimum_label_votes == 1:  # a learner asks, since the minimum can change
        documented["exponents"] = documented["exponents"] | {(404, "no_counts")}
    yield from find_undocumented_replies(history, documented)
    for exchange in history.exchanges:
        if exchange.status == 410 and exchange.round > last_round - RETAINED_ROUND_COUNT:
            yield "tally_expired_early", exchange.describe_request()


def find_undocumented_replies(history: History, documented: dict[str, set]) -> Violations:
    outages = defaultdict(list)
    for fault in history.faults:
        if fault.kind in ("down", "starting", "paused"):
            outages[fault.peer].append(fault)
    for exchange in history.exchanges:
        if exchange.status == NO_REPLY:
            start = exchange.request_time - SHUTDOWN_SECONDS
            stop = exchange.reply_time + SHUTDOWN_SECONDS
            if not any(f.begin_time < stop and start < f.end_time for f in outages[exchange.peer]):
                yield "no_reply", exchange.describe_request()
        elif exchange.status == MALFORMED:
            yield "malformed_reply", exchange.describe_request()
        elif exchange.status in (200, 202) and exchange.operation in REFUSED_OPERATIONS:
            yield "invalid_request_accepted", exchange.describe_request()
        elif exchange.status not in (200, None):
            error = exchange.status, exchange.body.get("code")
            if error not in documented[exchange.operation] and not (
                error in UNKNOWN_TASK_ERRORS and _may_lack_task(history, exchange)
            ):
                yield "undocumented_reply", exchange.describe_request()


def _may_lack_task(history: History, vote: Exchange) -> bool:
    """A peer cannot judge a vector before it has the previous round, which can change the task."""
    if vote.operation not in INVALID_VECTOR_OPERATIONS or vote.round == 1:
        return False
    stops = [f.end_time for f in history.faults if (f.kind, f.peer) == ("down", vote.peer)]
    start_time = max((time for time in stops if time <= vote.reply_time), default=0)
    return not any(
        other.peer == vote.peer
        and start_time <= other.request_time <= other.reply_time < vote.request_time
        and other.get_final_round() >= vote.round - 1
        for other in history.exchanges
    )


def check_completion(history: History) -> Violations:
    """Every host starts, gets the labels of each round within its time limit, and finishes."""
    for name in ("ready", "audit", "end"):
        hosts = set(range(history.run.host_count)) - {e["host"] for e in history.events[name]}
        if hosts:
            yield "host_incomplete", f"no {name} event from hosts {sorted(hosts)[:10]}"
    for event in history.events["round"]:
        if not event["is_final"]:
            peers = event["peers_without_labels"]
            yield "labels_late", f"round {event['round']}: {len(peers)} peers, {peers[:10]}"
    if (last_round := max(history.records, default=0)) < history.workload.round_count:
        yield "rounds_incomplete", f"{last_round} of {history.workload.round_count} are final"


def check_progress(history: History) -> Violations:
    """After its last counted submit, no round stays open for long with a healthy quorum."""
    for number in history.records:
        start, stop = history.get_last_submit_time(number), history.final_times[number]
        if start and stop - start > PROGRESS_TIMEOUT_SECONDS:
            times = range(math.ceil(start), math.floor(stop))
            healthy_seconds = sum(
                history.has_quorum(number, peers) and history.has_acceptor_quorum(number, peers)
                for peers in (history.find_healthy_peers(UNAVAILABLE_KINDS, t, t) for t in times)
            )
            if healthy_seconds > PROGRESS_TIMEOUT_SECONDS:
                yield "round_stalled", f"round {number}: {healthy_seconds} s with a quorum"


def check_delay_reasons(history: History) -> Violations:
    for status in history.select_replies("status"):
        if not status.body["progress"]["reason"]:
            yield "delay_reason_missing", status.describe_request()


def check_recovery(history: History) -> Violations:
    """In the end, peers serve every round, and each retained tally while 70% of them are left."""
    last_reads = {
        (exchange.operation, exchange.round, exchange.peer): exchange.request_time
        for exchange in history.exchanges
        if exchange.get_final_round()
    }
    operations = list_round_reads(history.workload)
    last_round = max(history.records, default=0)
    registered_peers = history.get_registered_peers(last_round)
    healthy_peers = history.find_healthy_peers(UNAVAILABLE_KINDS, math.inf, math.inf)
    has_tallies = 10 * len(healthy_peers & registered_peers) >= 7 * len(registered_peers)
    for audit in history.events["audit"]:
        for number in range(1, audit["last_round"] + 1):
            if peers := [
                peer
                for peer in audit["peers"]
                if min(last_reads.get((name, number, peer), 0) for name in operations)
                < audit["time"]
            ]:
                yield "round_not_served", f"round {number}: {len(peers)} peers, {peers[:10]}"
        for number, peer in audit["tally_reads"] if has_tallies else ():
            is_served = last_reads.get(("tally", number, peer), 0) >= audit["time"]
            if number > last_round - RETAINED_ROUND_COUNT and not is_served:
                yield "tally_not_served", f"round {number}, peer {peer}"
    served_heights = {decision.round for decision in history.select_replies("decision")}
    last_height = history.records[last_round]["height"] if last_round else 0
    for height in sorted(set(range(1, last_height + 1)) - served_heights):
        yield "decision_not_served", f"height {height}"


def check_processes(history: History) -> Violations:
    for event in history.events["log_error"]:
        yield "invalid_log_line", str(event)
    for event in history.events["exit"]:
        yield "process_failed", str(event)


def check_damage(history: History) -> Violations:
    """A peer logs damage to its database, and none that it does not have.

    `check_recovery` and the checks of the promises cover what it serves afterwards.
    """
    reporting_peers = {event["peer"] for event in history.events["damage_report"]}
    for event in history.events["detectable_damage"]:
        is_replaced = any(
            fault.peer == event["peer"] and fault.kind in ("wipe", "rollback")
            for fault in history.list_faults(event["time"], math.inf)
        )
        if event["peer"] not in reporting_peers and not is_replaced:
            yield "damage_not_reported", f"peer {event['peer']} at {event['time']:.1f}"
    damaged_peers = {fault.peer for fault in history.faults if fault.kind in DAMAGE_ACTIONS}
    for peer in sorted(reporting_peers - damaged_peers):
        yield "damage_without_cause", f"peer {peer}"


def check_full_disks(history: History) -> Violations:
    statuses, acknowledgements = history.select_replies("status"), history.select_replies("vote")
    for fault in (fault for fault in history.faults if fault.kind == "disk_full"):
        for vote in (vote for vote in acknowledgements if vote.peer == fault.peer):
            submit_time = history.submissions[vote.round, vote.peer][0].request_time
            if fault.begin_time < submit_time and vote.reply_time < fault.end_time:
                yield "acknowledged_on_full_disk", vote.describe_request()
        if fault.peer not in history.find_healthy_peers(("removal",), fault.end_time, math.inf):
            continue  # a removed peer has nothing to write
        errors = [(s.reply_time, s.body["storage_error"]) for s in statuses if s.peer == fault.peer]
        if not any(error for time, error in errors if fault.begin_time < time < fault.end_time):
            yield "storage_error_missing", f"peer {fault.peer}"
        if errors and errors[-1][1]:
            yield "storage_error_remains", f"peer {fault.peer}: {errors[-1][1]}"


CHECKS = (
    check_replies,
    check_completion,
    check_progress,
    check_delay_reasons,
    check_recovery,
    check_processes,
    check_damage,
    check_full_disks,
)
