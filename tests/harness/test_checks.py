"""Self-test: a correct history passes, and each rule fails on a history that breaks it."""

import json
import re
import subprocess
import sys
from collections import Counter
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from benchmarks.harness.check import RULE_MODULES
from benchmarks.harness.checks import tallies
from benchmarks.harness.checks.tallies import compute_exponents, compute_labels, count_votes
from benchmarks.harness.history import MALFORMED, Exchange, History, load_history
from benchmarks.harness.history import FaultInterval as Fault
from benchmarks.harness.logs import find_log_errors
from benchmarks.harness.mutations import FLEET_MUTATIONS
from benchmarks.harness.recorder import Recorder
from benchmarks.harness.variants import generate_variants
from benchmarks.harness.workload import FAST_LINK, get_own_cohort
from benchmarks.harness.workload import Fault as PlannedFault
from tests.harness.histories import (
    FINAL_TIME,
    NO_PERMISSION,
    PEERS,
    RUN,
    VOTE_TIME,
    WORKLOAD,
    add_events,
    build_aborted_history,
    build_damaged_history,
    build_error,
    build_exchange,
    build_history,
    build_key_history,
    build_recovered_history,
    build_refused_history,
    build_status,
    build_vote,
    build_withholding_history,
    count_round,
    delay_last_round,
    edit_body,
    edit_event,
    edit_last_reply,
    edit_workload,
    find_rules,
    generate_vote,
    remove_exchanges,
    unregister_leaving_peer,
)

MINIMUM_OF_TWO = {"minimum_label_votes": 2}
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
    ("invalid_request_accepted", add_events(build_exchange(0, "vote_with_wrong_token", 1, 5, {}))),
    *(
        ("invalid_request_accepted", add_events(build_exchange(0, operation, 1, 5, {}, status)))
        for operation, status in (
            ("vote_with_wrong_length", 202),
            ("tally_without_permission", 200),
            ("tally_with_other_permission", 200),
            ("removal_with_old_key", 202),
        )
    ),
    ("undocumented_reply", add_events(build_error("vote", 1, 11, 409, "busy", variant=1))),
    ("labels_are_not_majority", edit_workload(build_history(), settings=MINIMUM_OF_TWO)),
    ("labels_are_not_majority", edit_workload(build_withholding_history(), settings={})),
    ("exponents_are_not_counts", edit_workload(build_history(), settings=MINIMUM_OF_TWO)),
    ("exponents_differ", edit_last_reply("exponents", build_withholding_history(), digest="0")),
    (
        "round_not_served",
        remove_exchanges(lambda e: e.operation == "exponents", build_withholding_history()),
    ),
    ("permitted_tally_refused", add_events(build_error("tally", 1, 30, 403, NO_PERMISSION))),
    (
        "permitted_tally_refused",
        build_key_history(build_error("tally", 1, 1000, 403, NO_PERMISSION)),
    ),
    (
        "permission_not_exercised",
        remove_exchanges(lambda e: e.status == 403, build_withholding_history()),
    ),
    ("key_sequences_differ", build_key_history(build_status(1, 27, 2, key_sequence=7))),
    ("key_order_not_submitted", build_key_history(build_status(1, 12, 0, key_sequence=7))),
    ("key_order_not_submitted", add_events(build_status(1, 27, 2, key_sequence=9))),
    ("key_order_reverted", build_key_history(build_status(1, 27, 2, height=4, key_sequence=7))),
    (
        "key_order_not_applied",
        remove_exchanges(lambda e: e.body.get("key_sequence") == 8, build_key_history()),
    ),
    ("revoked_certificate_accepted", build_key_history(build_status(5, 29, 2, key_sequence=8))),
    ("void_signature_not_exercised", remove_exchanges(lambda e: e.peer == 5, build_key_history())),
    (
        "void_signature_not_exercised",
        remove_exchanges(lambda e: e.status == 422, build_key_history()),
    ),
    ("damage_not_reported", build_damaged_history("damage_rows", is_reported=False)),
    ("damage_without_cause", build_damaged_history("rollback", is_reported=True)),
    ("abort_not_exercised", build_recovered_history()),
    ("abort_not_exercised", build_recovered_history(Fault("down", 0, 14, 16))),
    ("abort_not_exercised", build_recovered_history(Fault("down", 0, 12, 14))),
    ("invalid_log_line", edit_event("log_error", peer=0, line=1)),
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
    ("trained_on_non_final_labels", edit_event("training", 1, time=FINAL_TIME)),
    ("trained_on_non_final_labels", edit_event("training", 1, digest="0")),
    ("trained_out_of_order", edit_event("training", 1, previous_chain="")),
    ("voted_before_training", edit_event("training", 0, time=VOTE_TIME + 11)),
    ("process_failed", edit_event("exit", role="peer", status=1)),
    ("no_reply", add_events(build_error("labels", 1, 11, 0, "ClientConnectorError"))),
    ("undocumented_reply", add_events(build_error("labels", 1, 11, 500, "internal"))),
    ("tally_expired_early", add_events(build_error("tally", 1, 30, 410, "expired"))),
    ("rounds_incomplete", remove_exchanges(lambda e: e.operation != "vote")),
    ("host_incomplete", edit_event("end", host=1)),
    ("labels_late", edit_event("round", is_final=False)),
    ("round_stalled", delay_last_round(100)),
    ("malformed_reply", add_events(build_error("labels", 1, 11, MALFORMED, "KeyError"))),
    ("undisturbed_vote_missing", build_refused_history()),
    ("restarted_vote_missing", build_refused_history(Fault("down", 4, 7.5, 8))),
    ("vote_not_recovered", edit_workload(build_aborted_history(), recovering_rounds=[1])),
    ("abort_not_exercised", edit_workload(build_history(), recovering_rounds=[1])),
    ("final_behind_cut", add_events(build_vote(0, 1, 8), Fault("cut_off", 0, 9, 16))),
    ("cohort_counts_differ", edit_body("record", cohorts={})),
    (
        "below_cohort_minimum",
        edit_workload(build_aborted_history(), settings={"cohort_minimum_percent": 1}),
    ),
    ("closed_before_final", add_events(build_error("vote", 1, 9, 409, "round_closed", variant=1))),
    (
        "counted_vote_refused",
        add_events(build_error("vote", 1, 9, 409, "already_voted", variant=0)),
    ),
    (
        "pending_vote_refused",
        add_events(build_error("vote", 1, 11, 409, "round_not_open", variant=0)),
    ),
    ("round_not_served", remove_exchanges(lambda e: e.peer == 1 and e.request_time == 1000)),
    ("tally_not_served", remove_exchanges(lambda e: e.operation == "tally")),
    (
        "tally_not_served",  # every disk was replaced, and no fragment was repaired
        add_events(
            *(Fault("wipe", peer, 30 + peer, 30 + peer) for peer in PEERS),
            build_error("tally", 1, 1000, 503, "unavailable"),
            history=remove_exchanges(lambda e: e.operation == "tally"),
        ),
    ),
    ("acknowledged_on_full_disk", add_events(Fault("disk_full", 0, 9, 16))),
    ("storage_error_missing", add_events(Fault("disk_full", 0, 1, 5), build_status(0, 2, 0))),
    ("storage_error_remains", add_events(Fault("disk_full", 0, 1, 5), build_status(0, 6, 0, "x"))),
]


@pytest.mark.parametrize(
    "history",
    [
        build_history(),
        build_withholding_history(),
        build_key_history(),
        build_key_history(build_error("tally", 1, 16, 403, NO_PERMISSION)),
        build_recovered_history(Fault("down", 0, 12, 16)),
        build_damaged_history("damage_rows", is_reported=True),
        build_damaged_history("damage_rows", "wipe", is_reported=False),
        build_damaged_history("damage_files", is_reported=False),
    ],
)
def test_correct_history_passes(history) -> None:
    assert find_rules(history) == set()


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
@pytest.mark.parametrize("code", ["round_closed", "vote_unknown"])
def test_counted_vote_is_never_refused_and_unknown_only_after_a_wipe(is_wiped, code) -> None:
    history = add_events(
        Fault("wipe", 0 if is_wiped else 1, 30, 31),
        build_status(2, 32, 101),
        build_error("vote", 1, 33, 409, code, variant=0),
    )
    is_allowed = is_wiped and code == "vote_unknown"
    assert ("counted_vote_refused" not in find_rules(history)) == is_allowed


@pytest.mark.parametrize(
    ("is_intermittent", "start_time", "status_fields", "is_allowed"),
    [
        (True, FINAL_TIME - 2, {}, True),
        (False, FINAL_TIME - 2, {}, False),
        (True, 1, {}, False),
        (True, FINAL_TIME - 2, {"state": "catching_up"}, False),
        (True, FINAL_TIME - 2, {"height": 4}, False),
    ],
)
def test_only_a_phone_that_has_slept_may_join_with_the_last_decision(
    is_intermittent, start_time, status_fields, is_allowed
) -> None:
    history = edit_workload(
        build_history(),
        links=[FAST_LINK] * 6,
        cohorts=list(map(get_own_cohort, range(6))),
        faults=[PlannedFault(1, "join", [5])],
        intermittent_peers=frozenset([5] if is_intermittent else []),
    )
    history.records[1]["proposed_time"] = FINAL_TIME - 1
    events = Fault("down", 5, 0, start_time), build_status(5, 28, 2, **status_fields)
    rules = find_rules(add_events(*events, history=history))
    assert ("membership_change_missing" not in rules) == is_allowed


@pytest.mark.parametrize(("round_number", "is_allowed"), [(1, False), (3, False), (4, True)])
def test_invalid_vector_is_unjudged_only_before_the_previous_round(
    round_number, is_allowed
) -> None:
    history = add_events(
        build_error("vote_with_wrong_length", round_number, 30, 503, "catching_up")
    )
    assert ("undocumented_reply" not in find_rules(history)) == is_allowed


def test_vote_of_aborted_attempt_may_be_missing() -> None:
    assert find_rules(build_aborted_history()) == set()


@pytest.mark.parametrize("fault", [Fault("paused", 4, 7.5, 8), Fault("down", 4, 7.5, 9.5)])
def test_vote_of_paused_or_late_peer_may_be_missing(fault) -> None:
    assert find_rules(build_refused_history(fault)) == set()


@pytest.mark.parametrize(
    ("counted_votes", "is_saved", "expected_rules"),
    [
        (ALL_VOTES, True, set()),
        (ALL_VOTES, False, {"labels_not_saved"}),
        (ALL_VOTES[1:], True, {"tally_rows_differ", "labels_are_not_majority"}),
    ],
)
def test_large_fleet_is_checked_on_the_rows_that_were_read(
    monkeypatch, tmp_path, counted_votes, is_saved, expected_rules
) -> None:
    monkeypatch.setattr(tallies, "MAX_COUNTED_VALUE_COUNT", 0)
    recorder = Recorder(tmp_path, "driver")
    for number, votes in ((1, counted_votes), (2, ALL_VOTES)) if is_saved else ():
        recorder.save_labels(compute_labels(count_round(number, votes), 40).tobytes())
    label_files = {path.stem: path for path in tmp_path.glob("*.labels")}
    history = replace(build_history(counted_votes), label_files=label_files)
    assert find_rules(history) == expected_rules


@pytest.mark.parametrize("variant", range(4))
def test_part_of_the_votes_equals_that_part_of_all_votes(variant) -> None:
    votes = generate_variants(WORKLOAD, 1, dict.fromkeys(PEERS, variant))
    part = generate_variants(WORKLOAD, 1, {3: variant, 1: variant}, slice(5, 180))
    assert np.array_equal(part, votes[[3, 1], 5:180])


@pytest.mark.parametrize(("rule", "history"), VIOLATING_HISTORIES)
def test_violation_is_reported(rule: str, history: History) -> None:
    assert rule in find_rules(history)


def test_every_rule_has_a_violating_history() -> None:
    source = "".join(Path(module.__file__).read_text() for module in RULE_MODULES)
    expected_rules = {*dict(VIOLATING_HISTORIES), *FLEET_MUTATIONS.values(), "labels_not_saved"}
    assert set(re.findall(r'yield \(?\s*"(\w+)"', source)) == expected_rules


def test_log_lines_with_a_secret_an_error_or_another_format_are_reported() -> None:
    key, entry = bytes(range(32)), {"time": 1, "level": "info", "peer": 0, "event": "started"}
    edits = {}, {"reason": "Bearer secret"}, {"reason": key.hex()}, {"reason": repr(key)}
    lines = [json.dumps(entry | edit) for edit in (*edits, {"level": "error"})]
    errors = find_log_errors("\n".join([*lines, "{}", "Traceback"]), "secret", key)
    assert [line_number for line_number, _ in errors] == [2, 3, 4, 5, 6, 7]


def test_labels_equal_naive_majority() -> None:
    votes = np.stack([generate_vote(1, peer, 0) for peer in range(4)])
    counters = [Counter(column[column >= 0].tolist()) for column in votes.T]
    expected_labels = [min(c, key=lambda k, c=c: (-c[k], k), default=-1) for c in counters]
    assert compute_labels(count_round(1, ALL_VOTES[:4]), 0).tolist() == expected_labels


def test_label_and_exponent_need_the_minimum_of_votes() -> None:
    """The last two probes are averaged, so all of their votes count for the label."""
    votes = np.array([[1, 1, 1, -1, 4, 4], [2, 1, 1, -1, 6, -1], *[[-1, -1, 1, -1, -1, -1]] * 2])
    tally = count_votes(votes, 10)
    assert compute_labels(tally, 2, 2).tolist() == [-1, 1, 1, -1, 5, -1]
    assert np.frombuffer(compute_exponents(tally, 2, 2), np.int8).tolist() == [-1, 0, 1, -1, 0, -1]


def test_mean_is_rounded_half_to_even() -> None:
    votes = np.array([[1, 1, 2, 9, -1], [1, 2, 3, -1, -1], [7, -1, -1, 4, -1]])
    assert compute_labels(count_votes(votes, 10), 4).tolist() == [1, 2, 2, 6, -1]


def test_peer_that_is_catching_up_may_report_an_earlier_round() -> None:
    history = add_events(Fault("down", 0, 16, 17), build_status(0, 18, 0, state="catching_up"))
    assert find_rules(history) == set()


def test_vote_survives_a_truncated_reply(tmp_path: Path) -> None:
    recorder = Recorder(tmp_path, "driver")
    recorder.add_event("run", run=RUN)
    recorder.add_exchange(0, Exchange(0, "vote", 1, 11, variant=0))
    recorder.add_exchange(0, build_error("vote", 1, 11, 409, "already_voted", variant=0))
    assert list(load_history(tmp_path).submissions) == []
    (path,) = tmp_path.glob("*.jsonl")
    path.write_bytes(path.read_bytes()[:-10])
    assert list(load_history(tmp_path).submissions) == [(1, 0)]


def test_checker_imports_nothing_from_tallynet() -> None:
    code = "import sys, benchmarks.harness.check; sys.exit('tallynet' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True, cwd=Path(__file__).parents[2])
