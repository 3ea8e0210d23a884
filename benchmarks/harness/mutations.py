"""Test the checker on a saved history: each mutation of it must add its violation.

The mutations are applied in memory. The history needs a final round 2 with a tally read, of at most
2,200 peers. The exit status is 1 if a mutation is not detected.
"""

import argparse
import hashlib
import sys
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.harness.check import find_violations
from benchmarks.harness.checks import tallies
from benchmarks.harness.checks.sleeping import find_label_times
from benchmarks.harness.checks.votes import is_counted
from benchmarks.harness.client import summarize_tally
from benchmarks.harness.history import Exchange, History, load_history
from benchmarks.harness.sleeping.fleet import compute_required_round_count
from benchmarks.harness.variants import (
    CONFLICTING,
    VARIANT_COUNT,
    compute_vector_digest,
    generate_variants,
)
from benchmarks.harness.workload import compute_quorum

ROUND = 2
Votes = Sequence[tuple[int, int]]  # peers with their variants


def list_replies(history: History, operation: str) -> list[Exchange]:
    replies = history.select_replies(operation)
    return [reply for reply in replies if reply.get_final_round() == ROUND]


def list_counted_votes(history: History) -> Votes:
    return list(history.counted_variants[ROUND].items())


def find_acknowledgement(history: History) -> Exchange:
    """Return one that was given in the last attempt."""
    slot = ROUND, history.records[ROUND]["attempt"]
    votes = history.select_replies("vote")
    return next(v for v in votes if (v.round, v.body["attempt"]) == slot and is_counted(history, v))


def rewrite_round(
    history: History, votes: Votes, listed_votes: Votes | None = None, label_offset: int = 0
) -> None:
    """Make all peers serve one consistent result: the tally of `votes`."""
    workload, record = history.get_workload(ROUND), history.records[ROUND]
    vectors = np.concatenate([generate_variants(workload, ROUND, dict([vote])) for vote in votes])
    tally = tallies.count_votes(vectors, workload.class_count)
    rule = workload.averaged_probe_count, workload.minimum_label_votes
    labels = tallies.compute_labels(tally, *rule)
    labels[-1] += label_offset
    tree_shape = record["tally_part_starts"], record["tally_digest_radix"]
    record = record | {
        "participants": [peer for peer, _ in listed_votes or votes],
        "labels_digest": compute_vector_digest(labels),
        "tally_digest": tallies.compute_tally_digest(tally, *tree_shape),
    }
    if workload.minimum_label_votes > 1:
        exponents = tallies.compute_exponents(tally, *rule)
        record["count_exponents_digest"] = hashlib.sha256(exponents).hexdigest()
    for operation, body in (
        ("record", record),
        ("labels", {"digest": record["labels_digest"]}),
        ("exponents", {"digest": record.get("count_exponents_digest")}),
    ):
        for reply in list_replies(history, operation):
            reply.body = body
    for reply in list_replies(history, "tally"):
        reply.body = summarize_tally(tally[reply.start : reply.stop], reply.start)


def add_reply(history: History, original: Exchange, **fields: object) -> None:
    history.exchanges.append(msgspec.structs.replace(original, **fields))


def change_labels_of_one_peer(history: History) -> None:
    list_replies(history, "labels")[0].body = {"digest": "0"}


def change_last_record(history: History) -> None:
    reply = list_replies(history, "record")[-1]
    reply.body = reply.body | {"attempt": reply.body["attempt"] + 1}


def count_vote_twice(history: History) -> None:
    votes = list_counted_votes(history)
    rewrite_round(history, [*votes, votes[0]], votes)


def omit_listed_vote(history: History) -> None:
    votes = list_counted_votes(history)
    rewrite_round(history, votes[1:], votes)


def change_one_label_on_all_peers(history: History) -> None:
    rewrite_round(history, list_counted_votes(history), label_offset=1)


def drop_acknowledged_vote(history: History) -> None:
    peer = find_acknowledgement(history).peer
    rewrite_round(history, [vote for vote in list_counted_votes(history) if vote[0] != peer])


def displace_acknowledged_vote(history: History) -> None:
    reply = find_acknowledgement(history)
    variant = (reply.variant + 1) % VARIANT_COUNT
    rewrite_round(history, list((history.counted_variants[ROUND] | {reply.peer: variant}).items()))
    add_reply(history, reply, variant=variant, digest="0", status=202, body={})


def acknowledge_before_previous_round(history: History) -> None:
    find_acknowledgement(history).request_time = history.exchanges[0].request_time - 1_000


def deny_previous_round(history: History) -> None:
    reply = list_replies(history, "labels")[-1]
    times = {"request_time": reply.reply_time + 0.001, "duration": 0}
    add_reply(history, reply, round=ROUND - 1, status=404, body={"code": "not_final"}, **times)


def finalize_one_vote_below_quorum(history: History) -> None:
    quorum = compute_quorum(history.records[ROUND]["registered_count"])
    rewrite_round(history, list_counted_votes(history)[: quorum - 1])


def shrink_registered_count(history: History) -> None:
    history.records[ROUND]["registered_count"] -= 1


def add_peer_exit(history: History) -> None:
    history.events["exit"].append({"role": "peer", "peer": 0, "status": 1})


def add_status_500(history: History) -> None:
    add_reply(history, history.exchanges[0], status=500, body={"code": "internal"})


def add_undocumented_code(history: History) -> None:
    fields = {"variant": CONFLICTING, "status": 409, "body": {"code": "busy"}}
    add_reply(history, find_acknowledgement(history), **fields)


def delete_records(history: History) -> None:
    history.exchanges[:] = [e for e in history.exchanges if e.operation != "record"]


def delete_all_requests(history: History) -> None:
    history.exchanges.clear()


def end_schedule_one_round_short(history: History) -> None:
    required_count = compute_required_round_count(len(history.workload.compute_ideal_final_times()))
    time = min(t for number, t in find_label_times(history).items() if number >= required_count)
    history.events["schedule"][0]["time"] -= history.workload.fleet.duration_seconds - time + 0.001


def expect_no_rounds(history: History) -> None:
    fleet = replace(history.workload.fleet, duration_seconds=0)
    history.workload = replace(history.workload, fleet=fleet)


def skip_last_round_in_audit(history: History) -> None:
    history.events["audit"][0]["last_round"] -= 1


MUTATIONS = {  # with the rule that each must violate
    change_labels_of_one_peer: "labels_differ",
    change_last_record: "records_differ",
    count_vote_twice: "tally_is_not_sum",
    omit_listed_vote: "tally_is_not_sum",
    change_one_label_on_all_peers: "labels_are_not_majority",
    drop_acknowledged_vote: "acknowledged_vote_lost",
    displace_acknowledged_vote: "acknowledged_vote_lost",
    acknowledge_before_previous_round: "rounds_overlap",
    deny_previous_round: "finality_revoked",
    finalize_one_vote_below_quorum: "below_quorum",
    shrink_registered_count: "record_counts_differ",
    add_peer_exit: "process_failed",
    add_status_500: "undocumented_reply",
    add_undocumented_code: "undocumented_reply",
    delete_records: "round_missing",
    delete_all_requests: "round_not_served",
}
FLEET_MUTATIONS = {
    end_schedule_one_round_short: "too_few_rounds",
    expect_no_rounds: "schedule_too_short",
    skip_last_round_in_audit: "audit_incomplete",
}


def apply_mutations(load: Callable[[], History]) -> Iterator[tuple[str, bool, set[str]]]:
    """Yield the name of each mutation, whether it is detected, and the rules that it violates."""

    def find_rules(mutate: Callable[[History], None]) -> set[str]:
        mutate(history := load())
        exchanges = sorted(history.exchanges, key=lambda exchange: exchange.request_time)
        return set(find_violations(replace(history, exchanges=exchanges)))  # without its caches

    if rules := find_rules(lambda history: rewrite_round(history, list_counted_votes(history))):
        raise ValueError(f"the history violates {sorted(rules)} without a mutation")
    for mutate, rule in (MUTATIONS | (FLEET_MUTATIONS if load().workload.fleet else {})).items():
        yield mutate.__name__, rule in (rules := find_rules(mutate)), rules


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_directory", type=Path, help="of a run that has passed")
    directory, missed_count = parser.parse_args().history_directory, 0
    for name, is_detected, violated_rules in apply_mutations(lambda: load_history(directory)):
        missed_count += not is_detected
        print(f"{name}: {'detected' if is_detected else 'MISSED'};", *sorted(violated_rules))
    sys.exit(missed_count > 0)
