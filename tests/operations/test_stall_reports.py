"""The dashboard, in a browser, names what a stalled round lacks and never contradicts itself."""

import re
from dataclasses import replace

import msgspec
import pytest
from playwright.sync_api import expect

from tallynet.cluster.creation import create_cluster
from tallynet.cluster.launcher import run_cluster, start_cluster
from tallynet.cluster.processes import stop_cluster
from tallynet.cluster.roster import LOOPBACK_HOST, RosterEntry
from tallynet.dashboard.page import render_page
from tallynet.protocol.genesis import Settings
from tallynet.protocol.interface import CohortParticipation
from tallynet.protocol.records.progress import Progress
from tallynet.runtime.api.bodies import Attendance, CohortAttendance
from tests.cluster.support import (
    CLASS_COUNT,
    PROBE_COUNT,
    create_clients,
    reserve_ports,
    run_command,
    submit_votes,
    wait_until,
)
from tests.operations.dashboard import run_dashboard
from tests.operations.large_snapshot import COHORT_SIZE, NAMES, OPEN_ROUND, build_large_snapshot


def show_snapshot(page, snapshot):
    page.set_content(re.sub("<(script|link).*", "", render_page(snapshot, error=None)))


def build_snapshot(vote_count, unreachable_count, **status_fields):
    """Return a snapshot whose attendance has the given counts, whatever its status says."""
    cohort = CohortAttendance(
        registered_count=40_000,
        vote_count=vote_count,
        not_voted=[],
        unreachable=list(range(unreachable_count)),
    )
    attendance = Attendance(OPEN_ROUND, 1, True, {"": cohort})
    return replace(build_large_snapshot(**status_fields), attendance=attendance)


@pytest.mark.parametrize(
    ("peer_count", "target_percent", "expected_text"),
    [
        (4, 60, "cannot complete this round alone"),
        (5, 80, r"cannot reach the target alone\. Run a learner.*\s+The wait for the target ends"),
    ],
    ids=["quorum", "target"],
)
def test_round_that_lacks_always_on_votes_is_no_usual_wait(
    tmp_path, page, peer_count, target_percent, expected_text
):
    with reserve_ports() as ports:
        roster = [
            RosterEntry(LOOPBACK_HOST, ports[index], ports[-1 - index])
            if index < 2
            else RosterEntry(
                LOOPBACK_HOST,
                ports[index],
                ports[-1 - index],
                outbound_only=True,
                intermittent=True,
            )
            for index in range(peer_count)
        ]
        settings = Settings(
            probe_count=PROBE_COUNT,
            class_count=CLASS_COUNT,
            target_participation_percent=target_percent,
        )
        with (
            run_cluster(create_cluster(tmp_path / "network", roster, settings)) as cluster,
            run_dashboard(cluster) as url,
        ):
            submit_votes(create_clients(cluster.select_peers(range(2, peer_count))), 1)
            client = cluster.peers[0].create_client()
            wait_until(lambda: client.get_status().progress.vote_count == peer_count - 2)
            assert client.get_status().cause == "waiting_for_votes"
            assert "No action" not in run_command("cluster", "status", cluster.directory)
            page.goto(url)
            expect(page.locator("#explanation")).to_contain_text(re.compile(expected_text))


def test_outage_before_the_first_vote_names_the_missing_peers(create_running_cluster, page):
    cluster = create_running_cluster(4)
    with run_dashboard(cluster) as url:
        page.goto(url)
        stop_cluster(cluster.select_peers([3]))
        expect(page.locator("#missing")).to_contain_text("1 unreachable: 3")
        stop_cluster(cluster.select_peers([2]))
        expect(page.locator("#missing")).to_contain_text("2 unreachable: 2–3")
        stop_cluster(cluster.select_peers([0]))
        expect(page.locator("#alert")).to_contain_text("The peer cannot be read")
        start_cluster(cluster.select_peers([0]), wait_until_ready=False)
        expect(page.locator("#alert")).to_contain_text("Unreachable: 2–3.")
    expect(page.locator("#disconnected:visible")).to_contain_text("restarted one prints a new URL")


def test_cohort_that_has_just_died_is_shown_among_many(page):
    snapshot = build_large_snapshot()
    best_name = NAMES[-1]
    snapshot.final_rounds[0].record.cohorts[best_name] = CohortParticipation(0, COHORT_SIZE)
    cohorts = snapshot.attendance.cohorts
    for name, cohort in cohorts.items():
        cohorts[name] = msgspec.structs.replace(cohort, vote_count=0)
    cohorts[best_name].unreachable[:] = range(COHORT_SIZE)
    show_snapshot(page, snapshot)
    assert page.locator("#cohorts bdi").first.inner_text() == best_name
    assert page.locator("#missing bdi").first.inner_text() == best_name


def test_mostly_unreachable_cohort_is_shown_among_many_without_a_vote(page):
    snapshot = build_large_snapshot()
    cohorts = snapshot.attendance.cohorts
    for name, cohort in cohorts.items():
        cohorts[name] = msgspec.structs.replace(cohort, vote_count=0, not_voted=[0], unreachable=[])
    unreachable = list(range(COHORT_SIZE - 1))
    cohorts[NAMES[-1]] = msgspec.structs.replace(cohort, vote_count=1, unreachable=unreachable)
    show_snapshot(page, snapshot)
    assert page.locator("#missing bdi").all_inner_texts()[:2] == [NAMES[0], NAMES[-1]]


def test_gauge_shows_the_count_of_the_alert(page):
    progress = Progress(0, 24_000, 20_000, "20,000 peers are reachable; a decision needs 24,000")
    show_snapshot(page, build_snapshot(0, 0, cause="no_quorum", progress=progress))
    assert "20,000 reachable peers" in page.locator("#reachable").inner_text()


@pytest.mark.parametrize(
    ("vote_count", "unreachable_count", "expected_text"),
    [(25_000, 0, "The quorum has voted."), (18_950, 20_000, "Too few peers are reachable")],
)
def test_sentence_follows_gauges_that_are_newer_than_the_status(
    page, vote_count, unreachable_count, expected_text
):
    show_snapshot(page, build_snapshot(vote_count, unreachable_count))
    text = page.locator("#open-round").inner_text()
    assert expected_text in text
    assert not re.search("the quorum has not voted|Open for votes", text)


def test_absent_estimate_is_explained(page):
    cause = "waiting_for_intermittent_peers"
    snapshot = build_snapshot(9_000, 0, cause=cause, always_on_count=4_000, decision_quorum=2_400)
    show_snapshot(page, snapshot)
    assert "The votes so far give no estimate" in page.locator("#open-round").inner_text()
