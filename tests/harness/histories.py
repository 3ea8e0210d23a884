"""A correct synthetic history, and the functions that derive others from it."""

import hashlib
from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace

import numpy as np

from benchmarks.harness.check import find_violations
from benchmarks.harness.checks.tallies import (
    compute_exponents,
    compute_labels,
    compute_tally_digest,
    count_votes,
)
from benchmarks.harness.client import summarize_tally
from benchmarks.harness.history import Exchange, History, Run
from benchmarks.harness.history import FaultInterval as Fault
from benchmarks.harness.sleeping.fleet import Device, Fleet, Session
from benchmarks.harness.variants import compute_vector_digest, extend_chain, generate_variants
from benchmarks.harness.workload import FAST_LINK, Workload, get_own_cohort
from benchmarks.harness.workload import Fault as PlannedFault
from benchmarks.votes.sampled import build_sparse_votes

PEERS = range(5)
RUN = Run("large_fleet", len(PEERS), 1)
WORKLOAD = Workload(
    links=[FAST_LINK] * len(PEERS),
    round_count=2,
    generate_votes=build_sparse_votes(1, 200, 50, 40),
    cohorts=[get_own_cohort(peer) for peer in PEERS],
    learner_peers=[4],
    probe_count=200,
    class_count=50,
    averaged_probe_count=40,
)
VOTE_TIME, FINAL_TIME = 10, 15  # of round 1; round 2 is 10 s later
NO_PERMISSION = "permission_required"


def generate_vote(round_number: int, peer: int, variant: int) -> np.ndarray:
    return generate_variants(WORKLOAD, round_number, {peer: variant})[0]


def count_round(round_number: int, votes: list[tuple[int, int]]):
    vectors = np.stack([generate_vote(round_number, *vote) for vote in votes])
    return count_votes(vectors, WORKLOAD.class_count)


def build_exchange(peer, operation, round_number, time, body, status=200, **fields) -> Exchange:
    return Exchange(peer, operation, round_number, time, 0.1, status, body, **fields)


def build_vote(peer: int, round_number: int, time: float, variant: int = 0) -> Exchange:
    digest = compute_vector_digest(generate_vote(round_number, peer, variant))
    body = {"round": round_number, "attempt": 1, "peer": peer, "digest": digest}
    return build_exchange(peer, "vote", round_number, time, body, variant=variant, digest=digest)


def build_status(
    peer: int, time: float, last_round: int, error: str | None = None, **fields
) -> Exchange:
    body = {"state": "ready", "last_final_round": last_round, "storage_error": error}
    body |= {"attempt": 1, "height": last_round + 1, "key_sequence": 0}
    body |= {"progress": {"reason": "no votes yet"}, **fields}
    return build_exchange(peer, "status", 0, time, body)


def build_history(
    counted_votes=None, participants=PEERS, averaged_probe_count=40, minimum_votes=1
) -> History:
    """Five peers vote in two rounds. The first parameters change what round 1 counts and lists."""
    exchanges, chain = [build_exchange(0, "genesis", 0, 1000, {"digest": "0"})], ""
    audit = {"host": 0, "time": 999, "peers": PEERS, "last_round": 2, "tally_reads": [(1, 0)]}
    events = defaultdict(list, ready=[{"host": 0}], audit=[audit], end=[{"host": 0}])
    for number in (1, 2):
        listed_peers = list(participants if number == 1 else PEERS)
        votes = counted_votes if counted_votes and number == 1 else [(p, 0) for p in listed_peers]
        tally, offset = count_round(number, votes), 10 * (number - 1)
        rule = averaged_probe_count, minimum_votes
        labels = {"digest": compute_vector_digest(compute_labels(tally, *rule))}
        exponents = {"digest": hashlib.sha256(compute_exponents(tally, *rule)).hexdigest()}
        event = {"round": number, "time": FINAL_TIME + offset + 1}
        events["training"].append(event | labels | {"peer": 4, "previous_chain": chain})
        fields = {"host": 0, "is_final": True, "lagging_peers": [], "peers_without_labels": []}
        events["round"].append(event | fields | {"start_time": VOTE_TIME + offset - 3})
        chain = extend_chain(chain, labels["digest"])
        record = {
            "round": number,
            "state": "final",
            "attempt": 1,
            "aborted_attempts": [],
            "registered_count": len(PEERS),
            "participants": listed_peers,
            "cohorts": {
                get_own_cohort(peer): {
                    "registered_count": 1,
                    "participant_count": int(peer in listed_peers),
                }
                for peer in PEERS
            },
            "labels_digest": labels["digest"],
            "tally_digest": compute_tally_digest(tally, [0, 70, 140], 2),
            "count_exponents_digest": exponents["digest"] if minimum_votes > 1 else None,
            "tally_part_starts": [0, 70, 140],
            "tally_digest_radix": 2,
            "height": number,
            "decision_hash": str(number),
        }
        decision = {"digest": str(number), "previous_hash": str(number - 1)}
        exchanges += [build_exchange(peer, "decision", number, 1000, decision) for peer in (0, 1)]
        for peer in PEERS:
            exchanges.append(build_vote(peer, number, VOTE_TIME + offset))
            for time in (FINAL_TIME + offset, 1000):
                exchanges.append(build_exchange(peer, "labels", number, time, labels))
                exchanges.append(build_exchange(peer, "record", number, time, record))
                if minimum_votes > 1:
                    exchanges.append(build_exchange(peer, "exponents", number, time, exponents))
        rows = summarize_tally(tally[:90], 0)
        exchanges.append(build_exchange(0, "tally", number, 1000, rows, stop=90))
    if minimum_votes > 1:
        exchanges.append(build_error("tally_without_permission", 1, 1001, 403, NO_PERMISSION))
    workload = replace(WORKLOAD, settings={"minimum_label_votes": minimum_votes})
    return History(RUN, workload, exchanges, events=events)


def edit_workload(history: History, **fields) -> History:
    return replace(history, workload=replace(WORKLOAD, **fields))


def edit_event(name: str, index: int = 0, **fields) -> History:
    """Change an event, or add it if the correct history has none of its type."""
    history = build_history()
    events = history.events[name] = history.events[name] or [{}]
    events[index] |= fields
    return history


def build_aborted_history() -> History:
    """The vote of peer 4 is acknowledged in an aborted attempt of round 1, and is not counted."""
    history = build_history(participants=range(4))
    abort = {"attempt": 1, "reason": "a cell lost its majority"}
    history.records[1].update(attempt=2, aborted_attempts=[abort])
    return history


def build_refused_history(*faults: Fault) -> History:
    """Round 1 must count every vote, but is final without that of peer 4."""
    history = build_history(participants=range(4))
    exchanges = [e for e in history.exchanges if (e.peer, e.round, e.variant) != (4, 1, 0)]
    history = replace(history, exchanges=exchanges, faults=list(faults))
    return edit_workload(history, inclusive_rounds=[1])


def delay_last_round(seconds: float) -> History:
    history = build_history()
    for exchange in history.exchanges:
        exchange.request_time += seconds * (exchange.request_time == FINAL_TIME + 10)
    return history


def list_replies(history: History, operation: str) -> list[Exchange]:
    return [exchange for exchange in history.exchanges if exchange.operation == operation]


def edit_body(operation: str, **fields) -> History:
    """Change the body that all replies of `operation` in round 1 share, or else the first body."""
    history = build_history()
    list_replies(history, operation)[0].body.update(fields)
    return history


def edit_last_reply(operation: str, history: History | None = None, **fields) -> History:
    history = history or build_history()
    exchange = list_replies(history, operation)[-1]
    exchange.body = exchange.body | fields
    return history


def add_events(*events: Exchange | Fault, history: History | None = None) -> History:
    history = history or build_history()
    for event in events:
        (history.faults if isinstance(event, Fault) else history.exchanges).append(event)
    return history


def remove_exchanges(
    predicate: Callable[[Exchange], bool], history: History | None = None
) -> History:
    history = history or build_history()
    return replace(history, exchanges=[e for e in history.exchanges if not predicate(e)])


def unregister_leaving_peer(*round_numbers: int) -> History:
    """Peer 0 is to be removed, and the records of `round_numbers` show that it is."""
    history = edit_workload(build_history(), faults=[PlannedFault(1, "remove", [0])])
    for round_number in round_numbers:
        del history.records[round_number]["cohorts"][get_own_cohort(0)]
    return history


def build_error(operation: str, round_number: int, time: float, status: int, code: str, **fields):
    return build_exchange(0, operation, round_number, time, {"code": code}, status, **fields)


def build_key_history(*events: Exchange | Fault) -> History:
    """Orders 7 and 8 are submitted at time 16 and applied. Peer 5 has a void certificate."""
    history = edit_workload(
        build_history(),
        links=[FAST_LINK] * 6,
        cohorts=list(map(get_own_cohort, range(6))),
        faults=[PlannedFault(1, "change_keys", [5])],
    )
    history.events["key_orders"].append({"time": 16, "sequences": [7, 8], "is_last": True})
    statuses = build_status(0, 26, 2, key_sequence=8), build_status(5, 28, 0, state="catching_up")
    refusal = build_error("removal_with_old_key", 0, 27, 422, "invalid_signature")
    return add_events(*statuses, refusal, *events, history=history)


def build_recovered_history(*faults: Fault) -> History:
    """Round 1 counts the votes of its aborted attempt 1. Attempt 2 is open at time 13."""
    history = edit_workload(build_history(), recovering_rounds=[1])
    history.records[1].update(attempt=2, aborted_attempts=[{"attempt": 1, "reason": "a join"}])
    return add_events(build_status(1, 13, 0, attempt=2), *faults, history=history)


def build_damaged_history(*kinds: str, is_reported: bool) -> History:
    """Peer 0 has the faults `kinds` of its disk, in this order."""
    history = add_events(*(Fault(kind, 0, time, time) for time, kind in enumerate(kinds)))
    history.events["detectable_damage"] += [{"peer": 0, "time": 0}] * ("damage_rows" in kinds)
    history.events["damage_report"] += [{"peer": 0}] * is_reported
    return history


def build_withholding_history() -> History:
    return build_history(minimum_votes=2)


def build_fleet_history() -> History:
    """The ideal server finishes a round at 0, 10 and 20 s of a schedule of 30 s."""
    device = Device("always_on", 10, True, [Session(0, 100)])
    history = edit_workload(build_history(), fleet=Fleet([device] * len(PEERS), 30, 10))
    history.events["schedule"].append({"time": 0, "genesis_start_time": -1, "is_ready": True})
    return history


def find_rules(history: History) -> set[str]:
    exchanges = sorted(history.exchanges, key=lambda exchange: exchange.request_time)
    return set(find_violations(replace(history, exchanges=exchanges)))
