"""The dashboard and `cluster status` agree with the newest counts and with each round's task."""

import re
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace as replace_fields

from tallynet.cluster.status import PeerReport, _explain_round, _refresh_vote_count
from tallynet.dashboard.page import render_page
from tallynet.dashboard.snapshot import SnapshotReader
from tallynet.protocol.genesis import Settings
from tallynet.protocol.interface import CohortParticipation
from tallynet.protocol.records.progress import Progress
from tallynet.protocol.roles.proposer.quorum_estimator import QuorumEstimator
from tallynet.runtime.api.bodies import Attendance, CohortAttendance, Pace
from tallynet.runtime.api.diagnosis import diagnose_status
from tests.cluster.support import wait_until
from tests.operations.large_snapshot import NOW, OPEN_ROUND, build_large_snapshot

STALLED_PACE = Pace(last_vote_time=NOW - 900, last_advance_time=NOW - 900, stall_seconds=60)


def render_text(snapshot):
    return " ".join(re.sub("<[^>]*>", " ", render_page(snapshot, None)).split())


def build_attendance(vote_count, not_voted=()):
    cohort = CohortAttendance(
        registered_count=40_000, vote_count=vote_count, not_voted=list(not_voted), unreachable=[]
    )
    return Attendance(OPEN_ROUND, 1, True, {"servers": cohort})


@pytest.mark.parametrize(("probe_count", "class_count"), [(20, 151), (30, 301)])
def test_accuracy_of_a_round_is_decoded_with_its_own_task(probe_count, class_count):
    """Both rounds report 20%."""
    options = {"averaged_probe_count": 4, "has_accuracy_probes": True}
    tasks = {
        1: Settings(probe_count=20, class_count=301, **options),
        2: Settings(probe_count=probe_count, class_count=class_count, **options),
    }
    snapshot = build_large_snapshot(last_final_round=2, class_count=class_count, **options)
    client = SimpleNamespace(
        get_status=lambda: snapshot.status,
        get_metrics=lambda: "",
        get_attendance=lambda: snapshot.attendance,
        get_record=lambda number: replace_fields(snapshot.open_record, round=number),
        get_settings=lambda number: SimpleNamespace(settings=tasks[number]),
        get_labels=lambda n: np.full(tasks[n].probe_count, (tasks[n].class_count - 1) // 5),
    )
    reader = SnapshotReader(client)

    def read_rounds():
        reader.update_snapshot()
        return [item for item in reader.last_snapshot.final_rounds if item.accuracy]

    wait_until(lambda: len(read_rounds()) == 2)
    assert [(i.accuracy.top_1, i.changed_fraction) for i in read_rounds()] == [(0.2, None)] * 2


def test_cohort_whose_phones_have_expired_is_first_and_shows_its_loss():
    snapshot = build_large_snapshot()
    for item in snapshot.final_rounds:
        item.record.cohorts["shrunk"] = CohortParticipation(10, 10)
    snapshot.final_rounds[0].record.cohorts["shrunk"] = CohortParticipation(3, 3)
    assert re.search("shrunk [^a-z]*(Round [^a-z]*)*3 was 10", render_text(snapshot))


def test_cohort_of_non_voting_servers_has_no_participation():
    snapshot = build_large_snapshot()
    for item in snapshot.final_rounds:
        item.record.cohorts["datacenter"] = CohortParticipation(0, 7)
    cohort = CohortAttendance(registered_count=7, vote_count=0, not_voted=[], unreachable=[])
    attendance = Attendance(OPEN_ROUND, 1, True, {"datacenter": cohort})
    reader = SnapshotReader(SimpleNamespace(get_attendance=lambda: attendance))
    reader._fetch_attendance()

    assert "datacenter" in render_text(snapshot)
    snapshot = replace(snapshot, non_voting_cohorts=reader._non_voting_cohorts)
    assert "datacenter" not in render_text(snapshot)


def test_missing_accuracy_is_explained():
    snapshot = build_large_snapshot(has_accuracy_probes=True, minimum_label_votes=3)
    assert "it needs 3 voters with held-out text" in render_text(snapshot)


def test_vote_that_the_status_lacks_ends_the_stall():
    snapshot = build_large_snapshot(pace=STALLED_PACE)
    assert "No vote has" in render_text(replace(snapshot, attendance=build_attendance(18_950)))
    assert "No vote has" not in render_text(replace(snapshot, attendance=build_attendance(18_951)))


def test_round_without_votes_shows_no_last_vote():
    snapshot = build_large_snapshot(pace=STALLED_PACE, progress=Progress(0, 24_000, 31_000, ""))
    assert "last vote" not in render_text(replace(snapshot, attendance=build_attendance(0)))


def test_decided_round_shows_neither_a_target_nor_those_without_a_vote():
    progress = Progress(24_000, 24_000, 31_000, "", confirmation_count=1, confirmation_quorum=9)
    snapshot = build_large_snapshot(
        progress=progress, cause="waiting_for_confirmations", target_vote_count=30_000
    )
    text = render_text(replace(snapshot, attendance=build_attendance(0, [7])))
    assert "the target is" not in text and "Yet to confirm" not in text


def test_backticks_in_the_name_of_a_cohort_are_shown():
    reason = "cohort '`a`' has 0 votes; its minimum is 1"
    snapshot = build_large_snapshot(progress=Progress(24_000, 24_000, 31_000, reason))
    assert "`a`" in render_text(replace(snapshot, attendance=build_attendance(24_000)))


def test_cluster_status_gives_the_reason_for_its_own_count():
    status = build_large_snapshot(proposer=0, pace=STALLED_PACE).status
    client = SimpleNamespace(get_attendance=lambda _: build_attendance(19_000))

    status = _refresh_vote_count(status, SimpleNamespace(create_client=lambda _: client))

    assert status.progress.reason.startswith("19,000 of 40,000 peers have voted")
    assert status.pace.last_advance_time != STALLED_PACE.last_advance_time


def test_estimate_remains_while_the_votes_become_rarer():
    estimator = QuorumEstimator(23, 20)
    for vote_count, time in enumerate([0, 11, 14, 18, 23, 29, 36, 60, 100]):
        estimator.record_vote_count(vote_count, time)
    assert estimator.estimated_time > 100


def test_health_does_not_depend_on_the_clock_of_a_phone_that_passes_it_on():
    pace = replace_fields(STALLED_PACE, read_time=NOW - 890)
    status = build_large_snapshot(pace=pace).status
    assert diagnose_status(status, NOW).health == "healthy"


@pytest.mark.parametrize(("state", "cause"), [("removed", "catching_up"), ("ready", "diverged")])
def test_vote_of_a_removed_or_diverged_peer_is_not_counted(state, cause):
    current = build_large_snapshot(progress=Progress(0, 3, 4, "")).status
    other = replace_fields(current, peer=current.peer + 1, vote="admitted", cause=cause)
    peers = [PeerReport(other.peer, "", state, None, other, None, False)]

    assert "Acknowledged votes: 0;" in _explain_round(replace_fields(current, vote="none"), peers)
