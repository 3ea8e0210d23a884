"""Self-test: a correct history passes, and each rule fails on a history that breaks it."""

import asyncio
import json
import re
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pytest

from benchmarks.hosts import availability, safety
from benchmarks.hosts.check import find_violations
from benchmarks.hosts.history import Exchange, Fault, History, Training, load_history
from benchmarks.hosts.logs import find_log_errors
from benchmarks.hosts.manifest import Network, get_own_cohort
from benchmarks.hosts.recorder import Recorder
from benchmarks.hosts.tallies import (
    compute_labels,
    compute_rows_digest,
    compute_tally_digest,
    count_votes,
)
from benchmarks.hosts.votes import Workload, compute_vector_digest, extend_chain

WORKLOAD = Workload(seed=1, probe_count=200, class_count=50, averaged_probe_count=40)
PEERS = range(5)
NETWORK = Network(WORKLOAD, len(PEERS), learner_peers=(4,))
PROGRESS_TIMEOUT_SECONDS = 90
VOTE_TIME, FINAL_TIME = 10, 15  # of round 1; round 2 is 10 s later


def count_round(round_number: int, votes: list[tuple[int, int]]):
    vectors = (WORKLOAD.generate_vote(round_number, *vote) for vote in votes)
    return count_votes(vectors, WORKLOAD.probe_count, WORKLOAD.class_count)


def build_exchange(peer, operation, round_number, time, body, status=200, **fields) -> Exchange:
    client = "read_back" if time >= 1000 else "load"
    return Exchange(client, peer, operation, round_number, time, time + 0.1, status, body, **fields)


def build_vote(peer: int, round_number: int, time: float, variant: int = 0) -> Exchange:
    digest = compute_vector_digest(WORKLOAD.generate_vote(round_number, peer, variant))
    body = {"round": round_number, "attempt": 1, "peer": peer, "digest": digest}
    return build_exchange(peer, "vote", round_number, time, body, variant=variant, digest=digest)


def build_status(
    peer: int, time: float, last_round: int, error: str | None = None, **fields
) -> Exchange:
    body = {"state": "ready", "last_final_round": last_round, "storage_error": error}
    body |= {"progress": {"reason": "no votes yet"}, **fields}
    return build_exchange(peer, "status", 0, time, body)


def build_history(counted_votes=None, participants=PEERS, averaged_probe_count=40) -> History:
    """Five peers vote in two rounds. The parameters change what round 1 counts and lists."""
    exchanges, trainings, chain = [build_exchange(0, "genesis", 0, 1000, {"digest": "0"})], [], ""
    for number in (1, 2):
        listed_peers = list(participants if number == 1 else PEERS)
        votes = counted_votes if counted_votes and number == 1 else [(p, 0) for p in listed_peers]
        tally, offset = count_round(number, votes), 10 * (number - 1)
        labels = {"digest": compute_vector_digest(compute_labels(tally, averaged_probe_count))}
        trainings.append(Training(4, number, FINAL_TIME + offset + 1, labels["digest"], chain))
        chain = extend_chain(chain, labels["digest"])
        record = {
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
        rows = {
            "digest": compute_rows_digest(tally[:9], 0),
            "shape": [9, WORKLOAD.class_count],
            "identifiers": tally[0].indices.tolist(),
        }
        exchanges.append(build_exchange(0, "tally", number, 1000, rows, stop=9))
    return History(NETWORK, exchanges, trainings=trainings)


def edit_body(operation: str, **fields) -> History:
    """Change the body that all replies of `operation` in round 1 share, or else the first body."""
    history = build_history()
    history.select_replies(operation)[0].body.update(fields)
    return history


def edit_last_reply(operation: str, **fields) -> History:
    history = build_history()
    exchange = history.select_replies(operation)[-1]
    exchange.body = exchange.body | fields
    return history


def add_events(*events: Exchange | Fault, history: History | None = None) -> History:
    history = history or build_history()
    for event in events:
        (history.faults if isinstance(event, Fault) else history.exchanges).append(event)
    return history


def remove_exchanges(predicate: Callable[[Exchange], bool]) -> History:
    history = build_history()
    return replace(history, exchanges=[e for e in history.exchanges if not predicate(e)])


def edit_training(round_number: int, **fields) -> History:
    history = build_history()
    history.trainings[round_number - 1] = replace(history.trainings[round_number - 1], **fields)
    return history


def unregister_leaving_peer(*round_numbers: int) -> History:
    """Peer 0 is to be removed, and the records of `round_numbers` show that it is."""
    history = replace(build_history(), network=replace(NETWORK, leaving_peers=(0,)))
    for round_number in round_numbers:
        del history.records[round_number]["cohorts"][get_own_cohort(0)]
    return history


def build_error(operation: str, round_number: int, time: float, status: int, code: str, **fields):
    return build_exchange(0, operation, round_number, time, {"code": code}, status, **fields)


def find_rules(history: History) -> set[str]:
    exchanges = sorted(history.exchanges, key=lambda exchange: exchange.request_time)
    return set(find_violations(replace(history, exchanges=exchanges), PROGRESS_TIMEOUT_SECONDS))


ALL_VOTES = [(peer, 0) for peer in PEERS]
VIOLATING_HISTORIES: list[tuple[str, History]] = [
    ("records_differ", edit_last_reply("record", participants=[0, 1, 2])),
    ("labels_differ", edit_last_reply("labels", digest="0")),
    ("decisions_differ", edit_last_reply("decision", digest="0")),
    ("decisions_differ", edit_body("record", decision_hash="0")),
    ("hash_chain_broken", edit_body("genesis", digest="1")),
    ("hash_chain_broken", edit_last_reply("decision", previous_hash="0")),
    ("decision_not_served", remove_exchanges(lambda e: e.operation == "decision")),
    ("participant_repeated", build_history(participants=[*PEERS, 0])),
    ("counted_without_submission", remove_exchanges(lambda e: e.peer == 0 and e.variant == 0)),
    (
        "counted_without_submission",
        add_events(
            build_error("vote", 1, 11, 409, "already_voted", variant=1),
            history=build_history([(0, 1), *ALL_VOTES[1:]]),
        ),
    ),
    ("tally_is_not_sum", build_history([*ALL_VOTES, (0, 0)])),
    ("tally_is_not_sum", build_history(ALL_VOTES[1:])),
    ("labels_are_not_majority", build_history([*ALL_VOTES, (0, 0)])),
    ("tally_rows_differ", edit_body("tally", digest="0")),
    ("acknowledgement_of_other_vote", edit_body("vote", digest="0")),
    ("two_vectors_acknowledged", add_events(build_vote(0, 1, 11, variant=2))),
    ("acknowledged_vote_lost", build_history(participants=range(4))),
    ("acknowledged_vote_lost", build_history([(0, 2), *ALL_VOTES[1:]])),
    ("acknowledged_vote_lost", edit_body("vote", attempt=2)),
    (
        "counted_vote_refused",
        add_events(build_error("vote", 1, 16, 409, "round_closed", variant=0)),
    ),
    ("refused_without_conflict", add_events(build_error("vote", 1, 5, 409, "already_voted"))),
    ("invalid_vote_acknowledged", add_events(build_exchange(0, "vote_with_wrong_token", 1, 5, {}))),
    ("undocumented_reply", add_events(build_exchange(0, "vote_with_wrong_length", 1, 5, {}, 202))),
    ("invalid_log_line", replace(build_history(), log_errors=[{"peer": 0, "line": 1}])),
    (
        "removal_not_reported",
        add_events(build_status(0, 30, 2), history=unregister_leaving_peer(2)),
    ),
    ("abort_not_recorded", edit_body("record", attempt=2)),
    ("round_missing", remove_exchanges(lambda e: e.round == 1)),
    ("finality_revoked", add_events(build_error("labels", 1, 26, 404, "not_final"))),
    ("finality_revoked", add_events(build_status(0, 26, last_round=1))),
    ("finality_revoked", add_events(build_exchange(0, "record", 2, 26, {"state": "sealed"}))),
    ("finality_revoked", add_events(build_error("vote", 2, 16, 409, "round_not_open", variant=1))),
    ("stale_after_restart", add_events(Fault("down", 0, 16, 17), build_status(0, 18, 0))),
    ("delay_reason_missing", add_events(build_status(0, 2, 0, progress={"reason": ""}))),
    ("rounds_overlap", add_events(build_vote(0, 2, 5))),
    ("below_quorum", build_history(participants=range(2))),
    ("final_without_quorum_online", add_events(*(Fault("down", p, 9, 16) for p in range(3)))),
    ("cut_off_vote_final", add_events(Fault("cut_off", 0, 9, 16))),
    ("final_without_quorum_online", add_events(*(Fault("paused", p, 9, 16) for p in range(3)))),
    ("labels_are_not_majority", build_history(averaged_probe_count=0)),
    ("record_counts_differ", edit_body("record", registered_count=4)),
    ("unregistered_peer_counted", unregister_leaving_peer(2)),
    ("membership_reverted", unregister_leaving_peer(1)),
    ("membership_change_missing", unregister_leaving_peer()),
    ("trained_on_non_final_labels", edit_training(2, time=FINAL_TIME)),
    ("trained_on_non_final_labels", edit_training(2, digest="0")),
    ("trained_out_of_order", edit_training(2, previous_chain="")),
    ("voted_before_training", edit_training(1, time=VOTE_TIME + 11)),
    ("process_failed", replace(build_history(), exits=[{"role": "peer", "status": 1}])),
    ("no_reply", add_events(build_error("labels", 1, 11, 0, "ClientConnectorError"))),
    ("undocumented_reply", add_events(build_error("labels", 1, 11, 500, "internal"))),
    ("tally_expired_early", add_events(build_error("tally", 1, 30, 410, "expired"))),
    ("no_final_round", remove_exchanges(lambda e: e.operation != "vote")),
    ("round_stalled", add_events(build_vote(0, 3, 120))),
    ("peer_not_recovered", add_events(Fault("cut_off", 0, 21, 22))),
    ("round_not_served", remove_exchanges(lambda e: e.peer == 1 and e.client == "read_back")),
    ("tally_not_served", remove_exchanges(lambda e: e.operation == "tally")),
    ("acknowledged_on_full_disk", add_events(Fault("disk_full", 0, 9, 16))),
    ("storage_error_missing", add_events(Fault("disk_full", 0, 1, 5), build_status(0, 2, 0))),
    ("storage_error_remains", add_events(Fault("disk_full", 0, 1, 5), build_status(0, 6, 0, "x"))),
]


def test_correct_history_passes() -> None:
    assert find_rules(build_history()) == set()


def test_tolerated_faults_pass() -> None:
    history = add_events(
        Fault("disk_full", 0, 1, 5),
        build_status(0, 2, 0, "disk is full"),
        build_status(0, 6, 0),
        Fault("removal", 1, 0),
        Fault("disk_full", 1, 1, 5),
        Fault("down", 0, 7, 9),
        build_error("labels", 1, 8, 0, "ClientConnectorError"),
        build_error("vote", 1, 11, 409, "already_voted", variant=1),
    )
    assert find_rules(history) == set()


@pytest.mark.parametrize("is_wiped", [False, True])
@pytest.mark.parametrize("last_round", [100, 101])
def test_counted_vote_may_be_refused_only_after_expiry_and_a_wipe(is_wiped, last_round) -> None:
    history = add_events(
        Fault("wipe", 0 if is_wiped else 1, 30, 31),
        build_status(2, 32, last_round),
        build_error("vote", 1, 33, 409, "round_closed", variant=0),
    )
    assert ("counted_vote_refused" not in find_rules(history)) == (is_wiped and last_round == 101)


def test_vote_of_aborted_attempt_may_be_missing() -> None:
    history = build_history(participants=range(4))
    abort = {"attempt": 1, "reason": "a cell lost its majority"}
    history.select_replies("record")[0].body.update(attempt=2, aborted_attempts=[abort])
    assert find_rules(history) == set()


@pytest.mark.parametrize(("rule", "history"), VIOLATING_HISTORIES)
def test_violation_is_reported(rule: str, history: History) -> None:
    assert rule in find_rules(history)


def test_every_rule_has_a_violating_history() -> None:
    source = "".join(Path(module.__file__).read_text() for module in (safety, availability))
    assert set(re.findall(r'yield \(?\s*"(\w+)"', source)) == dict(VIOLATING_HISTORIES).keys()


def test_log_lines_with_a_secret_an_error_or_another_format_are_reported() -> None:
    key, entry = bytes(range(32)), {"time": 1, "level": "info", "peer": 0, "event": "started"}
    edits = {}, {"reason": "Bearer secret"}, {"reason": key.hex()}, {"reason": repr(key)}
    lines = [json.dumps(entry | edit) for edit in (*edits, {"level": "error"})]
    errors = find_log_errors("\n".join([*lines, "{}", "Traceback"]), "secret", key)
    assert [line_number for line_number, _ in errors] == [2, 3, 4, 5, 6, 7]


def test_labels_equal_naive_majority() -> None:
    votes = np.stack([WORKLOAD.generate_vote(1, peer, 0) for peer in range(4)])
    counters = [Counter(column[column >= 0].tolist()) for column in votes.T]
    expected_labels = [min(c, key=lambda k, c=c: (-c[k], k), default=-1) for c in counters]
    assert compute_labels(count_round(1, ALL_VOTES[:4]), 0).tolist() == expected_labels


def test_mean_is_rounded_half_to_even() -> None:
    votes = np.array([[1, 1, 2, 9, -1], [1, 2, 3, -1, -1], [7, -1, -1, 4, -1]])
    assert compute_labels(count_votes(votes, 5, 10), 4).tolist() == [1, 2, 2, 6, -1]


def test_peer_that_is_catching_up_may_report_an_earlier_round() -> None:
    history = add_events(Fault("down", 0, 16, 17), build_status(0, 18, 0, state="catching_up"))
    assert find_rules(history) == set()


def test_request_survives_truncated_reply(tmp_path: Path) -> None:
    recorder = Recorder(tmp_path, "load")

    async def record_events() -> None:
        await recorder.commit_event("network", network=msgspec.to_builtins(NETWORK))
        await recorder.commit_event("request", id=0, peer=3, operation="vote", round=1, variant=0)
        await recorder.commit_event("reply", id=0, status=409, body={"code": "already_voted"})

    asyncio.run(record_events())
    (path,) = tmp_path.glob("*.jsonl")
    path.write_bytes(path.read_bytes()[:-10])
    assert list(load_history(tmp_path).submissions) == [(1, 3)]
