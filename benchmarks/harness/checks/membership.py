"""Checks of joins and removals, and of the order in which learners train."""

import math
from collections import defaultdict

from benchmarks.harness.checks.safety import Violations
from benchmarks.harness.history import History
from benchmarks.harness.variants import extend_chain

REMOVAL_REASON = "this peer was removed from the network"
JOIN_SECONDS = 10.0  # a decision must register a device that has run for this long before it


def check_membership(history: History) -> Violations:
    joining_peers, leaving_peers = map(history.workload.list_peers, ("join", "remove"))
    previous_peers, previous_height = history.first_peers, 1
    for round_number, record in history.records.items():
        peers, participants = history.get_registered_peers(round_number), record["participants"]
        cohorts = record["cohorts"].values()
        counts = [
            sum(c[name] for c in cohorts) for name in ("registered_count", "participant_count")
        ]
        registered_count = len(peers.intersection(participants))
        if [record["registered_count"], *counts] != [len(peers), len(peers), registered_count]:
            yield "record_counts_differ", f"round {round_number}: {len(peers)} peers are registered"
        # A voter that a checkpoint has listed and removed stays a participant of that round.
        has_checkpoint = record["height"] - previous_height > record["attempt"]
        eligible_peers = peers | previous_peers if has_checkpoint else peers
        if unregistered_peers := set(participants) - eligible_peers:
            yield "unregistered_peer_counted", f"round {round_number}: {unregistered_peers}"
        added_peers, removed_peers = peers - previous_peers, previous_peers - peers
        if added_peers.difference(joining_peers) or removed_peers.difference(leaving_peers):
            yield "membership_reverted", f"round {round_number}: {peers ^ previous_peers}"
        previous_peers, previous_height = peers, record["height"]


def check_changes(history: History) -> Violations:
    leaving_peers = history.workload.list_peers("remove")
    expected_peers = history.first_peers.union(history.workload.list_peers("join"))
    expected_peers.difference_update(leaving_peers)
    for peer in expected_peers ^ history.get_registered_peers(max(history.records, default=0)):
        if not _is_late_join_due_to_sleep(history, peer):
            yield "membership_change_missing", f"peer {peer}"
    last_statuses = {status.peer: status for status in history.select_replies("status")}
    for peer in last_statuses.keys() & leaving_peers:
        body = last_statuses[peer].body
        if (body["state"], body["progress"]["reason"]) != ("catching_up", REMOVAL_REASON):
            yield "removal_not_reported", last_statuses[peer].describe_request()


def _is_late_join_due_to_sleep(history: History, peer: int) -> bool:
    """Return whether the last decision has registered `peer`, which slept at all earlier ones.

    A decision registers only running devices, and no record shows the effect of the last one.
    """
    workload = history.workload
    if peer not in workload.intermittent_peers.intersection(workload.list_peers("join")):
        return False
    if not history.records:
        return False
    *earlier_rounds, last_round = sorted(history.records)
    for number in earlier_rounds:
        start = history.records[number]["proposed_time"] - JOIN_SECONDS
        faults = history.list_faults(start, history.final_times[number])
        if not any(f.peer == peer and f.kind in ("down", "paused") for f in faults):
            return False
    next_height = history.records[last_round]["height"] + 1
    return any(
        status.peer == peer
        and status.body["state"] == "ready"
        and status.body["height"] <= next_height
        for status in history.select_replies("status")
    )


def check_learners(history: History) -> Violations:
    """A learner has trained on the final labels of all earlier rounds, once and in order."""
    chains = {1: ""}  # the state before each round
    for round_number, record in history.records.items():
        chains[round_number + 1] = extend_chain(
            chains.get(round_number, ""), record["labels_digest"]
        )
    training_times: dict[tuple[int, int], float] = defaultdict(lambda: math.inf)
    for training in history.events["training"]:
        is_final = history.final_times.get(training["round"], math.inf) <= training["time"]
        labels_digest = history.records.get(training["round"], {}).get("labels_digest")
        if not is_final or training["digest"] != labels_digest:
            yield "trained_on_non_final_labels", str(training)
        if training["previous_chain"] != chains.get(training["round"]):
            yield "trained_out_of_order", str(training)
        key = training["round"], training["peer"]
        training_times[key] = min(training_times[key], training["time"])
    for (round_number, peer), (vote, *_) in history.submissions.items():
        is_trained = (
            round_number == 1 or training_times[round_number - 1, peer] <= vote.request_time
        )
        if peer in history.workload.learner_peers and not is_trained:
            yield "voted_before_training", vote.describe_request()


CHECKS = (check_membership, check_changes, check_learners)
