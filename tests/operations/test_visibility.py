"""The live page of a real peer. Tests that need a missing program are skipped."""

import contextlib
import http.client
import re
from dataclasses import replace
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pytest
from playwright.sync_api import expect

from tallynet import dashboard
from tallynet.cluster.creation import create_cluster
from tallynet.cluster.launcher import run_cluster
from tallynet.cluster.processes import stop_cluster
from tallynet.cluster.roster import LOOPBACK_HOST, RosterEntry
from tallynet.dashboard.page import format_indices, render_page
from tallynet.protocol.genesis import Settings
from tallynet.protocol.records.progress import Progress
from tests.browser import check_page_width
from tests.cluster.support import (
    CLASS_COUNT,
    HANG_TIMEOUT_SECONDS,
    PROBE_COUNT,
    compute_expected_labels,
    create_clients,
    reserve_ports,
    run_command,
    submit_votes,
    wait_until,
)
from tests.operations.dashboard import run_dashboard
from tests.operations.large_snapshot import NOW, build_large_snapshot

COHORTS = ["<img src=x onerror=alert(1)>", "日本語 & {{ 7 * 7 }}"]
FIRST_LABELS = compute_expected_labels(1, [0, 1])
LABELED_FRACTION = np.mean(FIRST_LABELS >= 0)


def send_request(url, path=None, method="GET"):
    parts = urlsplit(url)
    with contextlib.closing(http.client.HTTPConnection(parts.netloc)) as connection:
        connection.request(method, path or parts.path)
        response = connection.getresponse()
        return response, response.read().decode()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with reserve_ports() as ports:
        roster = [
            RosterEntry(LOOPBACK_HOST, ports[index], ports[-1 - index], cohort=cohort)
            for index, cohort in enumerate(COHORTS)
        ]
        settings = Settings(probe_count=PROBE_COUNT, class_count=CLASS_COUNT)
        with run_cluster(create_cluster(tmp_path_factory.mktemp("c"), roster, settings)) as cluster:
            clients = create_clients(cluster)
            submit_votes(clients, 1)
            clients[0].get_labels(1, HANG_TIMEOUT_SECONDS)
            yield cluster


@pytest.fixture(scope="module")
def url(cluster):
    with run_dashboard(cluster) as url:
        yield url


def test_page_shows_the_rounds_and_no_token(cluster, url):
    wait_until(lambda: "Final rounds" in send_request(url)[1])
    response, page = send_request(url)
    assert re.search(r"Round \d, attempt 1", page)
    assert cluster.peers[0].create_client().get_record(1).labels_digest[:16] in page
    assert cluster.peers[0].api_token not in url + page + str(response.headers)
    assert "default-src 'none'" in response.headers["Content-Security-Policy"]
    assert response.headers["Referrer-Policy"] == "no-referrer"


@pytest.mark.parametrize("path", ["/", "/wrong/", "/%ff/", "/static/refresh.js", "/v1/status"])
def test_every_path_needs_the_secret(url, path):
    response, body = send_request(url, path)
    assert response.status == 403
    assert urlsplit(url).path.strip("/") not in body + str(response.headers)


def test_page_is_read_only_and_no_proxy(url):
    assert send_request(url, method="POST")[0].status == 405
    assert send_request(url + "v1/rounds/1/labels")[0].status == 404


def test_stopped_peer_is_named_on_the_page(create_stopped_cluster):
    with run_dashboard(create_stopped_cluster(1)) as url:
        assert re.search(r"(?s)The peer cannot be read.*no response from", send_request(url)[1])


def test_port_in_use_is_named(cluster, url):
    arguments = (cluster.get_peer_directory(cluster.peers[0]), "--port", urlsplit(url).port)
    assert "cannot listen on 127.0.0.1" in run_command("dashboard", *arguments, exit_code=1)


def test_browser_shows_a_stall_and_keeps_updating_selected_text(cluster, url, page):
    page.goto(url)
    expect(page.locator("#cohorts bdi")).to_have_text(COHORTS)
    expect(page.locator("#round-1 td").nth(3)).to_have_text(f"{LABELED_FRACTION:.1%}")
    expect(page.locator("#reachable")).to_contain_text("2 reachable peers")
    digest = page.locator("#round-1 code")
    digest.select_text()

    submit_votes(create_clients(cluster.select_peers([1])), 2)
    expect(page.locator("#votes")).to_contain_text("1 vote 1 short of the quorum of 2")
    expected_text = f"{COHORTS[0]} 0 of 1 voted 1 with no acknowledged vote: 0"
    expect(page.locator("#missing")).to_contain_text(expected_text)
    submit_votes(create_clients(cluster.select_peers([0])), 2)
    changed_fraction = np.mean(compute_expected_labels(2, [0, 1]) != FIRST_LABELS)
    expect(page.locator("#round-2")).to_contain_text(f"{changed_fraction:.1%}")
    assert page.evaluate("getSelection().toString()") == digest.inner_text()
    expect(page.locator("#missing")).to_have_count(0)
    expect(page.locator("[role=alert]:visible")).to_have_count(0)


def test_browser_warns_of_a_lost_quorum_then_keeps_the_last_data(create_running_cluster, page):
    cluster = create_running_cluster(2)
    submit_votes(create_clients(cluster), 1)
    page.set_viewport_size({"width": 320, "height": 300})
    with run_dashboard(cluster) as url:
        page.goto(url)
        expect(page.locator("#round-1")).to_be_visible()
        page.locator("#peer").scroll_into_view_if_needed()
        stop_cluster(cluster.select_peers([1]))
        expect(page.locator("#alert")).to_contain_text("1 peer is reachable; a decision needs 2.")
        stop_cluster(cluster)
        expect(page.locator("#alert")).to_contain_text(re.compile(r"These values are .+ s old"))
        expect(page.locator("#alert")).to_be_in_viewport()
        expect(page.locator("main.stale #round-1")).to_be_visible()
        check_page_width(page)
    expect(page.locator("#disconnected")).to_be_in_viewport()


def test_page_of_a_large_fleet_is_small_and_fits_a_phone(page):
    content = render_page(build_large_snapshot(), error=None)
    assert len(content) < 100_000
    page.set_viewport_size({"width": 320, "height": 600})
    page.set_content(re.sub("<(script|link).*", "", content))
    page.add_style_tag(path=Path(dashboard.__file__).with_name("static") / "style.css")
    expect(page.locator("#missing")).to_contain_text("Not shown: 88 cohorts.")
    check_page_width(page)


@pytest.mark.parametrize(
    ("vote_count", "times", "expected_text"),
    [
        (9_000, (NOW + 7_200, None), "the quorum is reached in about 2.0 h"),
        (9_000, (NOW - 600, None), "the quorum was expected 10 min ago"),
        (25_000, (None, NOW - 3_600), "The wait for the target ends in at most 5.0 h"),
    ],
)
def test_page_shows_offline_intermittent_peers_as_usual(vote_count, times, expected_text):
    snapshot = build_large_snapshot(
        always_on_count=4_000,
        decision_quorum=2_400,
        target_vote_count=28_000,
        target_timeout_seconds=21_600,
        cause="waiting_for_intermittent_peers",
        progress=Progress(vote_count, 24_000, 3_900, "", *times),
    )
    content = render_page(replace(snapshot, attendance=None), error=None)
    assert expected_text in content
    assert "3,900 reachable always-on peers" in content
    assert "a margin of 1,500" in content
    assert 'class="alarm"' not in content
    assert 'id="alert"' not in content


def test_indices_are_shown_as_a_few_ranges():
    assert format_indices([3, 7, 8, 9], 6) == ("3, 7–9", 0)
    assert format_indices(range(0, 4_000, 2), 6) == ("0, 2, 4, 6, 8, 10", 1_994)
