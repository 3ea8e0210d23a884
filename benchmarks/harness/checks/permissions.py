"""Checks of what only the operator's keys allow: key orders, joins and reads of tallies."""

import math
from itertools import pairwise

from benchmarks.harness.checks.safety import Violations
from benchmarks.harness.history import History


def check_key_sequences(history: History) -> Violations:
    """Ready peers at one height have one `key_sequence`. It grows, and only by submitted orders."""
    submit_times = {0: -math.inf}
    for event in sorted(history.events["key_orders"], key=lambda event: event["time"]):
        submit_times = dict.fromkeys(event["sequences"], event["time"]) | submit_times
    sequences: dict[int, int] = {}  # by height
    for status in history.select_replies("status"):
        if status.body["state"] == "ready" and "key_sequence" in status.body:
            sequence = status.body["key_sequence"]
            if sequences.setdefault(status.body["height"], sequence) != sequence:
                yield "key_sequences_differ", status.describe_request()
            if status.reply_time < submit_times.get(sequence, math.inf) - history.clock_tolerance:
                yield "key_order_not_submitted", status.describe_request()
    for (_, sequence), (height, next_sequence) in pairwise(sorted(sequences.items())):
        if next_sequence < sequence:
            yield "key_order_reverted", f"height {height}: {next_sequence} after {sequence}"
    last_sequences = {e["sequences"][-1] for e in history.events["key_orders"] if e["is_last"]}
    if history.workload.list_peers("change_keys") and last_sequences.isdisjoint(sequences.values()):
        yield "key_order_not_applied", f"the peers reported {sorted(set(sequences.values()))}"


def check_void_signatures(history: History) -> Violations:
    """The peers of `change_keys` have certificates of the revoked key, so they never join."""
    void_peers = history.workload.list_peers("change_keys")
    statuses = [status for status in history.select_replies("status") if status.peer in void_peers]
    for status in statuses:
        if status.body["state"] == "ready":
            yield "revoked_certificate_accepted", status.describe_request()
    if void_peers and not (statuses and history.select_replies("removal_with_old_key", 422)):
        yield "void_signature_not_exercised", "no status of a void peer, or no refused removal"


def check_tally_permissions(history: History) -> Violations:
    """A valid permission is honored. `availability.REFUSED_OPERATIONS` has the invalid ones."""
    workload, audits = history.workload, history.events["audit"]
    # The permissions have the signature of the new operator key, also before the rotation.
    start_time = min((e["time"] for e in audits), default=math.inf)
    for refusal in history.select_replies("tally", 403):
        if refusal.request_time >= start_time or not workload.list_peers("change_keys"):
            yield "permitted_tally_refused", refusal.describe_request()
    has_reads = any(audit["tally_reads"] for audit in audits)
    has_refusals = bool(history.select_replies("tally_without_permission", 403))
    if workload.minimum_label_votes > 1 and has_reads and not has_refusals:
        yield "permission_not_exercised", "no tally without a permission was refused"


CHECKS = (check_key_sequences, check_void_signatures, check_tally_permissions)
