"""Checks of documented replies, progress, recovery and the behavior on a full disk."""

import math
from collections import defaultdict
from itertools import pairwise

from benchmarks.hosts.api import NO_REPLY
from benchmarks.hosts.history import History
from benchmarks.hosts.safety import RETAINED_ROUND_COUNT, Violations

SHUTDOWN_SECONDS = 2.0  # between the death of a peer, and its mark or the death of its client
UNAVAILABLE_KINDS = ("down", "cut_off", "disk_full", "paused")
REMOVAL_REASON = "this peer was removed from the network"
INVALID_VOTE_ERRORS = {
    "vote_with_wrong_token": {(401, "unauthorized")},
    "vote_with_wrong_length": {(400, "wrong_length")},
    "vote_with_invalid_class": {(422, "class_out_of_range")},
}
DOCUMENTED_ERRORS = {
    **INVALID_VOTE_ERRORS,
    "decision": {(404, "not_decided"), (503, "catching_up")},
    "status": set(),
    "genesis": set(),
    "metrics": set(),
    "vote": {
        (202, None),
        (409, "round_closed"),
        (409, "round_not_open"),
        (409, "already_voted"),
        (503, "catching_up"),
    },
    "record": {(404, "round_not_open"), (503, "catching_up")},
    "labels": {(404, "not_final"), (503, "catching_up")},
    "tally": {(404, "not_final"), (410, "expired"), (503, "unavailable"), (503, "catching_up")},
}


def check_replies(history: History) -> Violations:
    client_end_times = {exchange.client: exchange.request_time for exchange in history.exchanges}
    last_round = max(history.final_times, default=0)
    down_faults = defaultdict(list)
    for fault in history.faults:
        if fault.kind in ("down", "starting"):
            down_faults[fault.peer].append(fault)
    for exchange in history.exchanges:
        if exchange.status == NO_REPLY:
            is_down = any(
                fault.begin_time - SHUTDOWN_SECONDS < exchange.reply_time
                and exchange.request_time < fault.end_time
                for fault in down_faults[exchange.peer]
            )
            if (
                not is_down
                and exchange.reply_time < client_end_times[exchange.client] - SHUTDOWN_SECONDS
            ):
                yield "no_reply", exchange.describe_request()
        elif exchange.status == 200 and exchange.operation in INVALID_VOTE_ERRORS:
            yield "invalid_vote_acknowledged", exchange.describe_request()
        elif exchange.status not in (None, 200):
            reply = exchange.status, exchange.body.get("code")
            if reply not in DOCUMENTED_ERRORS[exchange.operation]:
                yield "undocumented_reply", exchange.describe_request()
            if exchange.status == 410 and exchange.round > last_round - RETAINED_ROUND_COUNT:
                yield "tally_expired_early", exchange.describe_request()


def check_progress(history: History, timeout_seconds: float) -> Violations:
    """No interval without a final round has `timeout_seconds` with a quorum of healthy peers."""
    votes = [exchange for exchange in history.exchanges if exchange.operation == "vote"]
    if not history.final_times:
        yield "no_final_round", f"after {len(votes)} vote requests"
        return
    times = [votes[0].request_time, *history.final_times.values(), votes[-1].request_time]
    for round_number, (start_time, stop_time) in enumerate(pairwise(times), 1):
        healthy_seconds = sum(
            history.has_quorum(
                round_number, history.find_healthy_peers(UNAVAILABLE_KINDS, time, time)
            )
            for time in range(math.ceil(start_time), math.floor(stop_time))
        )
        if healthy_seconds > timeout_seconds:
            yield "round_stalled", f"round {round_number}: {healthy_seconds} s with a quorum"


def check_delay_reasons(history: History) -> Violations:
    for status in history.select_replies("status"):
        if not status.body["progress"]["reason"]:
            yield "delay_reason_missing", status.describe_request()


def check_recovery(history: History) -> Violations:
    """Each running peer votes after the last fault, and serves every round in the read-back."""
    running_peers = history.find_healthy_peers(("down",), math.inf, math.inf)
    running_peers.difference_update(history.network.leaving_peers)
    edge_times = [time for fault in history.faults for time in (fault.begin_time, fault.end_time)]
    last_fault_time = max(filter(math.isfinite, edge_times), default=0)
    recovered_peers = {
        peer
        for round_number in history.records
        for peer, submit_time in history.get_submit_times(round_number).items()
        if submit_time > last_fault_time
    }
    for peer in sorted(running_peers - recovered_peers):
        yield "peer_not_recovered", f"peer {peer} has no counted vote after the last fault"
    readers = defaultdict(set)
    for exchange in history.exchanges:
        if exchange.client.startswith("read_back") and exchange.get_final_round():
            readers[exchange.operation, exchange.round].add(exchange.peer)
    last_round = max(history.records, default=0)
    for round_number in history.records:
        serving_peers = readers["labels", round_number] & readers["record", round_number]
        if missing_peers := sorted(running_peers - serving_peers):
            detail = f"round {round_number}: {len(missing_peers)} peers, first {missing_peers[:5]}"
            yield "round_not_served", detail
        if round_number > last_round - RETAINED_ROUND_COUNT and not readers["tally", round_number]:
            yield "tally_not_served", f"round {round_number}"
    served_heights = {decision.round for decision in history.select_replies("decision")}
    last_height = history.records[last_round]["height"] if last_round else 0
    for height in sorted(set(range(1, last_height + 1)) - served_heights):
        yield "decision_not_served", f"height {height}"


def check_membership_changes(history: History) -> Violations:
    expected_peers = set(range(history.network.peer_count)).difference(
        history.network.leaving_peers
    )
    for peer in expected_peers ^ history.get_registered_peers(max(history.records, default=0)):
        yield "membership_change_missing", f"peer {peer}"
    last_statuses = {status.peer: status for status in history.select_replies("status")}
    for peer in last_statuses.keys() & history.network.leaving_peers:
        body = last_statuses[peer].body
        if (body["state"], body["progress"]["reason"]) != ("catching_up", REMOVAL_REASON):
            yield "removal_not_reported", last_statuses[peer].describe_request()


def check_logs(history: History) -> Violations:
    for event in history.log_errors:
        yield "invalid_log_line", str(event)


def check_exits(history: History) -> Violations:
    for event in history.exits:
        yield "process_failed", str(event)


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
