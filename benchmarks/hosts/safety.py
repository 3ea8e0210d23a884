"""Checks of the five promises. Each yields the name of a violated rule, and the evidence."""

import heapq
import math
from bisect import bisect
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from benchmarks.hosts.history import Exchange, History
from benchmarks.hosts.tallies import (
    compute_labels,
    compute_rows_digest,
    compute_tally_digest,
    count_votes,
)
from benchmarks.hosts.votes import compute_vector_digest, extend_chain

Violations = Iterator[tuple[str, str]]

CLOCK_TOLERANCE_SECONDS = 0.25  # between the history clocks of two hosts
RETAINED_ROUND_COUNT = 100
THREAD_COUNT = 4


def check_agreement(history: History) -> Violations:
    for exchange in history.select_replies("record"):
        if exchange.get_final_round() and exchange.body != history.records[exchange.round]:
            yield "records_differ", exchange.describe_request()
    for exchange in history.select_replies("labels"):
        record = history.records.get(exchange.round)
        if record and exchange.body["digest"] != record["labels_digest"]:
            yield "labels_differ", exchange.describe_request()


def check_decisions(history: History) -> Violations:
    """The decisions form one hash chain from the genesis, and each record names its decision."""
    replies = history.select_replies("genesis") + history.select_replies("decision")
    digests = {reply.round: reply.body["digest"] for reply in replies}  # by height; genesis at 0
    for reply in replies:
        if reply.body["digest"] != digests[reply.round]:
            yield "decisions_differ", reply.describe_request()
        if reply.body.get("previous_hash") != digests.get(reply.round - 1):
            yield "hash_chain_broken", reply.describe_request()
    for round_number, record in history.records.items():
        if digests.get(record["height"]) not in (None, record["decision_hash"]):
            yield "decisions_differ", f"round {round_number}: decision_hash of the record"


def check_tallies(history: History) -> Violations:
    reads = history.select_replies("tally")
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        checks = (_check_tally(history, number, reads) for number in history.records)
        for violations in executor.map(list, checks):
            yield from violations


def _check_tally(history: History, round_number: int, reads: list[Exchange]) -> Violations:
    workload, record = history.network.workload, history.records[round_number]
    participants, variants = record["participants"], history.counted_variants[round_number]
    if len(set(participants)) != len(participants):
        yield "participant_repeated", f"round {round_number}"
    for peer in participants:
        submissions = history.submissions.get((round_number, peer), [])
        if variants.get(peer) not in {exchange.variant for exchange in submissions}:
            detail = f"round {round_number}, peer {peer}, variant {variants.get(peer)}"
            yield "counted_without_submission", detail
    votes = (workload.generate_vote(round_number, *item) for item in variants.items())
    tally = count_votes(votes, workload.probe_count, workload.class_count)
    tree_shape = record["tally_part_starts"], record["tally_digest_radix"]
    if compute_tally_digest(tally, *tree_shape) != record["tally_digest"]:
        yield "tally_is_not_sum", f"round {round_number}"
    if (
        compute_vector_digest(compute_labels(tally, workload.averaged_probe_count))
        != record["labels_digest"]
    ):
        yield "labels_are_not_majority", f"round {round_number}"
    for read in (read for read in reads if read.round == round_number):
        rows = tally[read.start : read.stop]
        expected = compute_rows_digest(rows, read.start), list(rows.shape)
        if (read.body["digest"], read.body["shape"]) != expected:
            yield "tally_rows_differ", read.describe_request()


def check_acknowledgements(history: History) -> Violations:
    acknowledged_digests: dict[tuple[int, int, int], str | None] = {}
    for exchange in history.select_replies("vote"):
        body, attempt = exchange.body, exchange.body["attempt"]
        expected = exchange.round, exchange.peer, exchange.digest
        if (body["round"], body["peer"], body["digest"]) != expected:
            yield "acknowledgement_of_other_vote", exchange.describe_request()
        slot = exchange.round, attempt, exchange.peer
        if acknowledged_digests.setdefault(slot, exchange.digest) != exchange.digest:
            yield "two_vectors_acknowledged", exchange.describe_request()
        if (record := history.records.get(exchange.round)) is None:
            continue
        is_aborted = any(entry["attempt"] == attempt for entry in record["aborted_attempts"])
        if not is_aborted and not (attempt == record["attempt"] and is_counted(history, exchange)):
            yield "acknowledged_vote_lost", exchange.describe_request()
    for exchange in history.select_replies("vote", 409):
        is_refused = exchange.body["code"] == "round_closed" and is_counted(history, exchange)
        if is_refused and not _is_forgotten(history, exchange):
            yield "counted_vote_refused", exchange.describe_request()
        if exchange.body["code"] == "already_voted" and not any(
            other.digest != exchange.digest and other.request_time < exchange.reply_time
            for other in history.submissions.get((exchange.round, exchange.peer), [])
        ):
            yield "refused_without_conflict", exchange.describe_request()
    for round_number, record in history.records.items():
        attempts = [entry["attempt"] for entry in record["aborted_attempts"] if entry["reason"]]
        if attempts != list(range(1, record["attempt"])):
            yield "abort_not_recorded", f"round {round_number}: {record['aborted_attempts']}"


def is_counted(history: History, vote: Exchange) -> bool:
    return history.counted_variants.get(vote.round, {}).get(vote.peer) == vote.variant


def _is_forgotten(history: History, vote: Exchange) -> bool:
    """No peer knows a counted vector once its round has expired and its voter has lost its disk."""
    expiry_time = history.final_times.get(vote.round + RETAINED_ROUND_COUNT, math.inf)
    submit_time = history.submissions[vote.round, vote.peer][0].request_time
    return expiry_time < vote.reply_time and any(
        fault.peer == vote.peer
        and fault.kind in ("wipe", "rollback")
        and submit_time < fault.begin_time < vote.reply_time
        for fault in history.faults
    )


def check_order(history: History) -> Violations:
    for round_number in range(1, max(history.final_times, default=0) + 1):
        if round_number not in history.records:
            yield "round_missing", f"round {round_number} has no final record"
    start_times = dict(history.final_times)
    for vote in history.select_replies("vote"):
        start_times[vote.round] = min(start_times.get(vote.round, math.inf), vote.reply_time)
    for round_number in history.records:
        last_submit_time = max(history.get_submit_times(round_number).values(), default=0)
        if start_times.get(round_number + 1, math.inf) < last_submit_time - CLOCK_TOLERANCE_SECONDS:
            yield "rounds_overlap", f"round {round_number + 1} began before {round_number} ended"


def check_finality(history: History) -> Violations:
    """A process knows the rounds that it has served and, once ready, those final at its start."""
    start_times = defaultdict(list)
    for fault in history.faults:
        if fault.kind == "down":
            start_times[fault.peer].append(fault.end_time)
    served_rounds: dict[tuple[int, int], int] = defaultdict(int)
    pending_replies: list[tuple[float, tuple[int, int], int]] = []
    for exchange in history.exchanges:
        while pending_replies and pending_replies[0][0] < exchange.request_time:
            _, process, round_number = heapq.heappop(pending_replies)
            served_rounds[process] = max(served_rounds[process], round_number)
        start_count = bisect(start_times[exchange.peer], exchange.request_time)
        if start_count != bisect(start_times[exchange.peer], exchange.reply_time):
            continue  # either of two processes may have replied
        process = exchange.peer, start_count
        non_final_round = _get_non_final_round(exchange)
        if non_final_round <= served_rounds[process]:
            yield "finality_revoked", exchange.describe_request()
        if start_count and exchange.body.get("state") != "catching_up":
            start_time = start_times[exchange.peer][start_count - 1] - CLOCK_TOLERANCE_SECONDS
            if history.final_times.get(non_final_round, math.inf) < start_time:
                yield "stale_after_restart", exchange.describe_request()
        heapq.heappush(pending_replies, (exchange.reply_time, process, exchange.get_final_round()))


def _get_non_final_round(exchange: Exchange) -> float:
    """Return the round that the reply calls not final, or infinity."""
    if exchange.body.get("code") in ("not_final", "round_not_open"):
        is_vote = exchange.operation == "vote"
        return exchange.round - 1 if is_vote else exchange.round
    if exchange.status == 200 and exchange.operation == "status":
        return exchange.body["last_final_round"] + 1
    if exchange.status == 200 and exchange.operation == "record":
        return math.inf if exchange.get_final_round() else exchange.round
    return math.inf


def check_quorum(history: History) -> Violations:
    for round_number, record in history.records.items():
        if not history.has_quorum(round_number, set(record["participants"])):
            yield "below_quorum", f"round {round_number}: {len(record['participants'])} votes"
        submit_times = history.get_submit_times(round_number)
        stop_time = history.final_times[round_number] + CLOCK_TOLERANCE_SECONDS
        # The decision was made between the last submission and the first read of the result.
        start_time = max(submit_times.values(), default=0) - CLOCK_TOLERANCE_SECONDS
        kinds = "down", "cut_off", "paused"
        online_peers = history.find_healthy_peers(kinds, start_time, stop_time)
        if not history.has_quorum(round_number, online_peers):
            yield "final_without_quorum_online", f"round {round_number}"
        for fault in history.faults:
            submit_time = submit_times.get(fault.peer, -math.inf)
            is_during_fault = fault.begin_time < submit_time and stop_time < fault.end_time
            if fault.kind == "cut_off" and is_during_fault:
                yield "cut_off_vote_final", f"round {round_number}, peer {fault.peer}"


def check_membership(history: History) -> Violations:
    network = history.network
    previous_peers = set(range(network.peer_count)).difference(network.joining_peers)
    for round_number, record in history.records.items():
        peers, participants = history.get_registered_peers(round_number), record["participants"]
        cohorts = record["cohorts"].values()
        counts = [
            sum(c[name] for c in cohorts) for name in ("registered_count", "participant_count")
        ]
        if [record["registered_count"], *counts] != [len(peers), len(peers), len(participants)]:
            yield "record_counts_differ", f"round {round_number}: {len(peers)} peers are registered"
        if unregistered_peers := set(participants) - peers:
            yield "unregistered_peer_counted", f"round {round_number}: {unregistered_peers}"
        added_peers, removed_peers = peers - previous_peers, previous_peers - peers
        if added_peers.difference(network.joining_peers) or removed_peers.difference(
            network.leaving_peers
        ):
            yield "membership_reverted", f"round {round_number}: {peers ^ previous_peers}"
        previous_peers = peers


def check_learners(history: History) -> Violations:
    """A learner has trained on the final labels of all earlier rounds, once and in order."""
    chains = {1: ""}  # the state before each round
    for round_number, record in history.records.items():
        chains[round_number + 1] = extend_chain(
            chains.get(round_number, ""), record["labels_digest"]
        )
    training_times: dict[tuple[int, int], float] = defaultdict(lambda: math.inf)
    for training in history.trainings:
        is_final = history.final_times.get(training.round, math.inf) <= training.time
        labels_digest = history.records.get(training.round, {}).get("labels_digest")
        if not is_final or training.digest != labels_digest:
            yield "trained_on_non_final_labels", str(training)
        if training.previous_chain != chains.get(training.round):
            yield "trained_out_of_order", str(training)
        key = training.round, training.peer
        training_times[key] = min(training_times[key], training.time)
    for (round_number, peer), (vote, *_) in history.submissions.items():
        is_trained = (
            round_number == 1 or training_times[round_number - 1, peer] <= vote.request_time
        )
        if peer in history.network.learner_peers and not is_trained:
            yield "voted_before_training", vote.describe_request()
