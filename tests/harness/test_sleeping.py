"""The sleeping fleet's schedule, ideal server and figures, and the mutations of a history."""

from dataclasses import replace

import pytest

from benchmarks.harness.history import FaultInterval
from benchmarks.harness.mutations import FLEET_MUTATIONS, MUTATIONS, apply_mutations
from benchmarks.harness.sleeping.fleet import (
    MIN_SESSION_SECONDS,
    VISIT_SECONDS,
    Device,
    Fleet,
    Session,
    compute_required_round_count,
)
from benchmarks.harness.sleeping.summary import format_fleet, summarize_fleet
from benchmarks.workloads import load_workload
from benchmarks.workloads.charging import MIN_GAP_SECONDS, ChargingModel
from tests.harness.histories import (
    PEERS,
    add_events,
    build_fleet_history,
    build_history,
    build_vote,
    edit_workload,
    find_rules,
)

MINORITY_RULES = {"final_behind_cut", "cut_off_vote_final", "final_without_quorum_online"}


def build_visitor(*start_times):
    return Device("outbound_only", 30, False, [Session(t, t + 30, True) for t in start_times])


def test_ideal_server_decides_at_the_quorum_of_votes_and_finalizes_at_a_majority_of_visits():
    devices = [build_visitor(10, 100, 400), build_visitor(20, 200, 500), build_visitor(50, 300)]
    assert Fleet(devices, 1_000, 10).compute_ideal_rounds(quorum=2) == [(20, 50), (200, 300)]
    assert Fleet(devices, 300, 10).compute_ideal_final_times(quorum=2) == [50]


@pytest.mark.parametrize(("decision_time", "expected_time"), [(9, 10), (14, 14), (15, 100)])
def test_visit_confirms_a_decision_while_it_runs(decision_time, expected_time):
    assert build_visitor(10, 100).find_confirmation_time(decision_time) == expected_time


def test_ideal_server_finishes_as_many_rounds_as_the_measured_fleet():
    """See "Phones that sleep" in docs/performance.md."""
    workload = load_workload("sleeping_fleet", 40, 1, {"days": 4})
    assert len(workload.compute_ideal_final_times()) >= 8


@pytest.mark.parametrize(
    ("training_seconds", "end_time", "expected_time"), [(40, 99, 45), (70, 99, 50), (70, 43, 43)]
)
def test_ideal_server_waits_for_a_vote_a_departure_or_the_straggler_timeout(
    training_seconds, end_time, expected_time
):
    straggler = Device("inbound", training_seconds, True, [Session(0, end_time)])
    fleet = Fleet([build_visitor(5, 40, 55), build_visitor(5, 40, 55), straggler], 60, 10)
    final_time = expected_time if expected_time < 40 + VISIT_SECONDS else 55
    assert fleet.compute_ideal_rounds(quorum=2)[:2] == [(5, 5), (expected_time, final_time)]


@pytest.mark.parametrize(("ideal_count", "expected_count"), [(3, 2), (5, 4), (6, 5), (11, 9)])
def test_required_rounds_are_80_percent_or_all_but_one(ideal_count, expected_count):
    assert compute_required_round_count(ideal_count) == expected_count


def test_schedule_has_the_requested_shares_and_separate_sessions():
    model = ChargingModel(600, 2, 5, 30, 4, 40, 90)
    cohorts = [str(peer % 3) for peer in range(200)]
    devices = model.generate_devices(cohorts, seed=1)
    assert devices == model.generate_devices(cohorts, 1) != model.generate_devices(cohorts, 2)
    inbound_devices = [device for device in devices if device.role == "inbound"]
    assert (sum(device.is_started_at_genesis for device in devices), len(inbound_devices)) == (
        10,
        50,
    )
    intervals = [(s.start, s.end) for device in inbound_devices for s in device.sessions]
    assert Fleet(devices, 1_200, 10).count_online(intervals)["mean"] == pytest.approx(20, abs=0.5)
    for device in devices:
        end_time = -MIN_GAP_SECONDS
        for session in device.sessions:
            assert end_time + MIN_GAP_SECONDS <= session.start
            assert (end_time := session.end) - session.start > MIN_SESSION_SECONDS - 1e-6
        assert not any(session.is_wiped for session in device.sessions[:1])
    assert sum(session.is_wiped for device in devices for session in device.sessions) == 2 + 5


@pytest.mark.parametrize(
    ("parameters", "message"),
    [
        ({"days": 0.1}, "the ideal server finishes"),
        ({"days": 4, "always_on_percent": 0}, "inbound devices are online"),
        ({"online_percent": 101}, "percentages from 0 to 100"),
    ],
)
def test_schedule_that_cannot_pass_or_cannot_fail_is_refused(parameters, message):
    with pytest.raises(ValueError, match=message):
        load_workload("sleeping_fleet", 10, 1, parameters)


def test_every_mutation_is_detected():
    results = {name: is_detected for name, is_detected, _ in apply_mutations(build_fleet_history)}
    assert results == {mutate.__name__: True for mutate in MUTATIONS | FLEET_MUTATIONS}


def test_history_that_fails_without_a_mutation_is_refused():
    with pytest.raises(ValueError, match="counted_without_submission"):
        next(apply_mutations(lambda: remove_votes(build_fleet_history())))


def remove_votes(history):
    return replace(history, exchanges=[e for e in history.exchanges if e.operation != "vote"])


def test_summary_tells_new_visits_from_unacknowledged_ones():
    history = build_fleet_history()
    fields = {"is_visit": True, "ending": "sigterm", "exit_status": 0, "start_delay": 0}
    fields |= {"sent_bytes": 1_000, "received_bytes": 2_000}
    history.events["session"] = [
        {"peer": peer, "start_time": start_time, "end_time": start_time + 3} | fields
        for peer in PEERS
        for start_time in (2, 8)
    ]
    summary = summarize_fleet(history)
    assert summary["final_times"] == [15.1, 25.1]
    assert summary["quorum_to_labels_seconds"]["max"] == 5.1
    assert [group["count"] for group in summary["visits"].values()] == [5, 0, 5]
    assert summary["visits"]["new"]["acknowledgement_seconds"]["p50"] == 2.1
    assert "5 new visits; KB, mean/max: 1/1 sent, 2/2 received" in "\n".join(format_fleet(summary))


def build_intermittent_history(intermittent_peers, faults, early_voters=()):
    """Round 1 has its votes at time 10, but those of `early_voters` at 8. Faults begin at 9."""
    history = edit_workload(build_history(), intermittent_peers=frozenset(intermittent_peers))
    intervals = [FaultInterval(kind, peer, 9, 16) for kind in faults for peer in faults[kind]]
    return add_events(*intervals, *(build_vote(p, 1, 8) for p in early_voters), history=history)


@pytest.mark.parametrize(
    ("intermittent_peers", "faults", "early_voters", "expected_rules"),
    [
        ({2, 3, 4}, {"down": [2, 3, 4]}, [], set()),
        ({2, 3, 4}, {"down": [0]}, [], {"final_without_quorum_online"}),
        # A minority finalizes nothing, even with all acceptors and the votes of the other peers.
        ({2, 3, 4}, {"cut_off": [0, 1]}, [2, 3, 4], MINORITY_RULES),
        ({2, 3, 4}, {"cut_off": [0, 1]}, [2, 3], MINORITY_RULES),
        ({0, 1}, {"cut_off": [0, 1]}, [2, 3, 4], {"final_behind_cut", "cut_off_vote_final"}),
    ],
)
def test_promise_5_with_intermittent_peers(
    intermittent_peers, faults, early_voters, expected_rules
):
    history = build_intermittent_history(intermittent_peers, faults, early_voters)
    assert find_rules(history) == expected_rules


def test_intermittent_peers_count_in_the_quorum_of_votes():
    history = build_history(participants=range(2))
    assert "below_quorum" in find_rules(edit_workload(history, intermittent_peers={2, 3, 4}))
