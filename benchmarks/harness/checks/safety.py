"""Checks of promises 1, 2, 4 and 5. Each yields the name of a violated rule, and the evidence."""

import hashlib
import heapq
import math
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterator

import numpy as np

from benchmarks.harness.checks.tallies import (
    compute_exponents,
    compute_labels,
    compute_rows_digest,
    compute_tally_digest,
    count_votes,
    is_fully_checked,
)
from benchmarks.harness.history import Exchange, History
from benchmarks.harness.variants import compute_vector_digest, generate_variants

Violations = Iterator[tuple[str, str]]


def check_agreement(history: History) -> Violations:
    for exchange in history.select_replies("record"):
        if exchange.get_final_round():
            record = history.records[exchange.round]
            is_equal = exchange.body is record or exchange.body == record
            if not is_equal or record["round"] != exchange.round:
                yield "records_differ", exchange.describe_request()
    for exchange in history.select_replies("labels"):
        record = history.records.get(exchange.round)
        if record and exchange.body["digest"] != record["labels_digest"]:
            yield "labels_differ", exchange.describe_request()
    for exchange in history.select_replies("exponents"):
        record = history.records.get(exchange.round)
        if record and exchange.body["digest"] != record["count_exponents_digest"]:
            yield "exponents_differ", exchange.describe_request()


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


def check_participants(history: History) -> Violations:
    for round_number, record in history.records.items():
        participants, variants = record["participants"], history.counted_variants[round_number]
        if len(set(participants)) != len(participants):
            yield "participant_repeated", f"round {round_number}"
        for peer in participants:
            submissions = history.submissions.get((round_number, peer), [])
            if variants.get(peer) not in {exchange.variant for exchange in submissions}:
                detail = f"round {round_number}, peer {peer}, variant {variants.get(peer)}"
                yield "counted_without_submission", detail


def check_tallies(history: History) -> Violations:
    """Count the participants' votes again: on all probes, or on the rows that were read."""
    reads = history.select_replies("tally")
    for number, record in history.records.items():
        workload = history.get_workload(number)
        first_averaged_probe = workload.probe_count - workload.averaged_probe_count
        rule = workload.averaged_probe_count, workload.minimum_label_votes
        variants, tally = history.counted_variants[number], None
        if is_fully_checked(workload):
            tally = count_votes(generate_variants(workload, number, variants), workload.class_count)
            tree_shape = record["tally_part_starts"], record["tally_digest_radix"]
            if compute_tally_digest(tally, *tree_shape) != record["tally_digest"]:
                yield "tally_is_not_sum", f"round {number}"
            if compute_vector_digest(compute_labels(tally, *rule)) != record["labels_digest"]:
                yield "labels_are_not_majority", f"round {number}"
            if workload.minimum_label_votes > 1:
                digest = hashlib.sha256(compute_exponents(tally, *rule)).hexdigest()
                if digest != record["count_exponents_digest"]:
                    yield "exponents_are_not_counts", f"round {number}"
        served_labels = history.load_labels(record["labels_digest"])
        if tally is None and served_labels is None:
            yield "labels_not_saved", f"round {number}"
        for read in (read for read in reads if read.round == number):
            probes = slice(read.start, read.stop or workload.probe_count)
            if tally is None:
                votes = generate_variants(workload, number, variants, probes)
            rows = count_votes(votes, workload.class_count) if tally is None else tally[probes]
            expected = compute_rows_digest(rows, read.start), list(rows.shape)
            if (read.body["digest"], read.body["shape"]) != expected:
                yield "tally_rows_differ", read.describe_request()
            if served_labels is not None:
                averaged_count = max(0, probes.stop - first_averaged_probe)
                labels = compute_labels(rows, averaged_count, workload.minimum_label_votes)
                if not np.array_equal(labels, served_labels[probes]):
                    yield "labels_are_not_majority", f"round {number}, probes from {read.start}"


def check_order(history: History) -> Violations:
    for round_number in range(1, max(history.final_times, default=0) + 1):
        if round_number not in history.records:
            yield "round_missing", f"round {round_number} has no final record"
    start_times = dict(history.final_times)
    for vote in history.select_replies("vote"):
        start_times[vote.round] = min(start_times.get(vote.round, math.inf), vote.reply_time)
    for round_number in history.records:
        last_submit_time = history.get_last_submit_time(round_number)
        if start_times.get(round_number + 1, math.inf) < last_submit_time - history.clock_tolerance:
            yield "rounds_overlap", f"round {round_number + 1} began before {round_number} ended"


def check_finality(history: History) -> Violations:
    """A process knows the rounds that it has served and, once ready, those final at its start."""
    start_times = defaultdict(list)
    for fault in history.faults:
        if fault.kind == "down":
            start_times[fault.peer].append(fault.end_time)
    for times in start_times.values():
        times.sort()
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
            start_time = start_times[exchange.peer][start_count - 1] - history.clock_tolerance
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
    """A round needs votes from 60% of all peers, and 60% of the acceptors online and connected."""
    for round_number, record in history.records.items():
        if not history.has_quorum(round_number, set(record["participants"])):
            yield "below_quorum", f"round {round_number}: {len(record['participants'])} votes"
        submit_times = history.submit_times[round_number]
        stop_time = history.final_times[round_number] + history.clock_tolerance
        # The decision was made between the last submission and the first read of the result.
        start_time = history.get_last_submit_time(round_number) - history.clock_tolerance
        kinds = "down", "cut_off", "muted", "paused"
        online_peers = history.find_healthy_peers(kinds, start_time, stop_time)
        if not history.has_acceptor_quorum(round_number, online_peers):
            yield "final_without_quorum_online", f"round {round_number}"
        for fault in history.faults:
            submit_time = submit_times.get(fault.peer, -math.inf)
            is_during_fault = fault.begin_time < submit_time and stop_time < fault.end_time
            if fault.kind in ("cut_off", "muted") and is_during_fault:
                yield "cut_off_vote_final", f"round {round_number}, peer {fault.peer}"


def check_partitions(history: History) -> Violations:
    """A peer that is cut off cannot know a result that has a vote from after the cut."""
    cuts = defaultdict(list)
    for fault in history.faults:
        if fault.kind == "cut_off":
            cuts[fault.peer].append(fault)
    submit_times = {number: history.get_last_submit_time(number) for number in history.records}
    for exchange in history.exchanges:
        for cut in cuts.get(exchange.peer, ()):
            submit_time = submit_times.get(exchange.get_final_round(), -math.inf)
            is_after_cut = cut.begin_time + history.clock_tolerance < submit_time
            if is_after_cut and cut.begin_time < exchange.reply_time < cut.end_time:
                yield "final_behind_cut", exchange.describe_request()


def check_cohorts(history: History) -> Violations:
    """A record counts each cohort as the roster has it, and includes the required share of each."""
    workload = history.workload
    percent = workload.settings.get("cohort_minimum_percent", 0)
    for number, record in history.records.items() if workload.cohorts else ():
        registered = Counter(workload.cohorts[p] for p in history.get_registered_peers(number))
        counted = Counter(workload.cohorts[peer] for peer in record["participants"])
        for cohort, count in registered.items():
            expected = {"participant_count": counted[cohort], "registered_count": count}
            if not expected.items() <= record["cohorts"].get(cohort, {}).items():
                yield "cohort_counts_differ", f"round {number}, cohort {cohort}: not {expected}"
            if 100 * counted[cohort] < percent * count:
                yield "below_cohort_minimum", f"round {number}, cohort {cohort}: {expected}"


CHECKS = (
    check_agreement,
    check_decisions,
    check_participants,
    check_tallies,
    check_order,
    check_finality,
    check_quorum,
    check_partitions,
    check_cohorts,
)
