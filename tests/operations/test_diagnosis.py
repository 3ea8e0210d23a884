"""Each test causes a situation on real peers, and then follows the advice of their status."""

import contextlib
import re
import subprocess
import sys
import time
from dataclasses import replace

import pytest
from msgspec.structs import replace as replace_fields
from playwright.sync_api import expect

from tallynet.cluster.manifest import load_cluster
from tallynet.dashboard.page import render_page
from tallynet.dashboard.snapshot import SnapshotReader
from tallynet.embedding import EmbeddedPeer
from tallynet.protocol.interface import CohortParticipation, Table
from tallynet.runtime import pace, pause_file
from tests.cli.networks import create_network
from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    generate_vote,
    run_command,
    submit_votes,
    wait_until,
)
from tests.operations.dashboard import run_dashboard
from tests.operations.large_snapshot import COHORT_SIZE, NAMES, build_large_snapshot

SERVERS, PHONES = range(3), range(3, 8)  # a round needs 5 votes and 5 confirmations
# In another process, because closing a database in the servers' process would release their locks.
COUNT_FRAGMENTS = f"""
import sqlite3, sys
database = sqlite3.connect(f"file:{{sys.argv[1]}}?mode=ro", uri=True)
query = "SELECT count(*) FROM entries WHERE kind = {Table.FRAGMENT:d}"
print(database.execute(query).fetchone()[0])
"""


class Fleet:
    """Its servers run in this process, so that a test can shorten `MIN_STALL_SECONDS`."""

    def __init__(self, cluster, servers):
        self.cluster, self.servers = cluster, servers
        self.clients = {index: server.client for index, server in servers.items()}
        self.client = self.clients[0]
        self.server_directory = cluster.directory / "peers/0000"

    def visit_gateways(self, phones, round_number=None):
        """Each phone confirms any result, and votes in `round_number`."""
        for index in phones:
            with EmbeddedPeer(self.cluster.directory / f"peers/{index:04}") as peer:
                peer.wait_until_ready(HANG_TIMEOUT_SECONDS)
                if round_number is not None:
                    vote = generate_vote(round_number, index)
                    peer.client.submit_vote(round_number, vote, HANG_TIMEOUT_SECONDS)

    def decide_round(self, round_number):
        self.visit_gateways(PHONES[:2], round_number)
        submit_votes(self.clients, round_number)
        self.wait_for_status(cause="waiting_for_confirmations")

    def finish_round(self, round_number):
        self.decide_round(round_number)
        self.visit_gateways(PHONES[:2])
        self.wait_for_status(last_final_round=round_number)

    def wait_for_status(self, **expected):
        def has_fields():
            status = self.client.get_status()
            return all(getattr(status, name) == value for name, value in expected.items())

        wait_until(has_fields)
        return self.client.get_status()

    def remove_phones(self, indices, *options):
        path = self.cluster.directory / "removals.json"
        command = ("membership", "revoke", self.cluster.directory, *indices, *options)
        run_command(*command, "--output", path)
        run_command("membership", "submit", self.server_directory, path)

    def follow_remedy(self, remedy):
        """Run its two commands, and return the peers that the first has listed."""
        listing, removal = (text.split() for text in re.findall("`tallynet ([^`]*)`", remedy))
        output = run_command(*listing, self.server_directory, "--format=indices")
        indices = list(map(int, re.findall(r"^\d+$", output, re.MULTILINE)))
        assert removal[:2] == ["membership", "revoke"]
        self.remove_phones(indices, *removal[2:])
        return indices


@pytest.fixture
def fleet(tmp_path, free_ports, monkeypatch):
    monkeypatch.setattr(pace, "MIN_STALL_SECONDS", 1.0)
    monkeypatch.setattr(pace, "STALL_ROUND_COUNT", 0.1)
    create_network(tmp_path, free_ports, len(SERVERS), PHONES.stop)
    cluster = load_cluster(tmp_path / "network")
    with contextlib.ExitStack() as stack:
        servers = {
            index: stack.enter_context(EmbeddedPeer(cluster.directory / f"peers/{index:04}"))
            for index in SERVERS
        }
        for server in servers.values():
            server.wait_until_ready(HANG_TIMEOUT_SECONDS)
        yield Fleet(cluster, servers)


def test_every_interface_reports_phones_that_have_stopped_voting(fleet, page):
    fleet.finish_round(1)
    submit_votes(fleet.clients, 2)
    wait_until(lambda: fleet.client.get_status().progress.vote_count == len(SERVERS))

    status = fleet.wait_for_status(health="stalled")

    assert status.outlook.startswith("No vote has arrived for")
    assert "No vote has arrived for" in run_command("cluster", "status", fleet.cluster.directory)
    metrics = fleet.client.get_metrics()
    assert 'tallynet_health{health="stalled"} 1.0' in metrics
    assert "\ntallynet_last_vote_timestamp_seconds " in metrics
    with run_dashboard(fleet.cluster) as url:
        page.goto(url)
        expect(page.locator("#alert")).to_contain_text("No vote has arrived for")
        expect(page.locator("#alert code").first).to_have_text(re.compile("^tallynet [^`]*$"))
        expect(page.locator("#open-round")).to_contain_text(re.compile("last vote .* ago"))
    assert fleet.follow_remedy(status.remedy) == list(PHONES)
    fleet.wait_for_status(last_final_round=2)


def test_every_interface_reports_phones_that_have_stopped_confirming(fleet, page):
    fleet.finish_round(1)
    fleet.decide_round(2)
    fleet.visit_gateways(PHONES[:1])
    wait_until(lambda: fleet.client.get_status().progress.confirmation_count == 4)

    status = fleet.wait_for_status(health="stalled")

    assert status.outlook.startswith("No confirmation has arrived for")
    assert "\ntallynet_confirmations 4.0" in fleet.client.get_metrics()
    with run_dashboard(fleet.cluster) as url:
        page.goto(url)
        expect(page.locator("#confirmations")).to_contain_text("4 confirmations")
        expect(page.locator("#missing")).to_contain_text("4 with no confirmation: 4–7")
        expect(page.locator("#missing")).not_to_contain_text("acknowledged vote")
    assert fleet.follow_remedy(status.remedy) == list(PHONES[1:])
    fleet.wait_for_status(last_final_round=2)


def wait_for_stall(fleet):
    fleet.finish_round(1)
    submit_votes(fleet.clients, 2)
    wait_until(lambda: fleet.client.get_status().progress.vote_count == len(SERVERS))
    return fleet.wait_for_status(health="stalled")


def test_step_of_the_time_of_day_neither_hides_nor_causes_a_stall(fleet, monkeypatch):
    wait_for_stall(fleet)
    read_unix_time = time.time

    monkeypatch.setattr(time, "time", lambda: read_unix_time() - 3_600)
    assert fleet.client.get_status().health == "stalled"

    monkeypatch.setattr(pace, "MIN_STALL_SECONDS", 3_000.0)
    monkeypatch.setattr(time, "time", lambda: read_unix_time() + 3_600)
    assert fleet.client.get_status().health == "healthy"


def test_restarted_server_reports_the_same_stall(fleet, monkeypatch):
    monkeypatch.setattr(pause_file, "MIN_SAVED_SECONDS", 1.0)
    advance_time = wait_for_stall(fleet).pace.last_advance_time
    path = fleet.server_directory / "state" / pause_file.PAUSE_NAME
    wait_until(lambda: path.exists() and path.read_text().startswith("[[2,1,3,0],"))

    fleet.servers[0].stop()
    with EmbeddedPeer(fleet.server_directory) as server:
        wait_until(lambda: server.client.get_status().progress.vote_count == len(SERVERS))
        status = server.client.get_status()

    assert status.health == "stalled"
    assert status.pace.last_advance_time < advance_time + 1  # the file has whole seconds


def test_dashboard_shows_a_running_phone_and_its_traffic(fleet, page):
    fleet.finish_round(1)
    with EmbeddedPeer(fleet.cluster.directory / f"peers/{PHONES[0]:04}") as phone:
        phone.wait_until_ready(HANG_TIMEOUT_SECONDS)
        phone.client.submit_vote(2, generate_vote(2, PHONES[0]), HANG_TIMEOUT_SECONDS)
        reader = SnapshotReader(phone.client)
        wait_until(lambda: reader.update_snapshot() or reader.last_snapshot.final_rounds)

    show_snapshot(page, snapshot := reader.last_snapshot)
    assert page.locator("#round-1").count() == 1
    assert snapshot.metrics["tallynet_sent_bytes_total"] > 0
    assert snapshot.metrics["tallynet_received_bytes_total"] > 0


def test_round_opens_when_the_confirmations_of_the_last_one_end(fleet):
    fleet.decide_round(1)
    unconfirmed_time = fleet.client.get_status().pace.last_advance_time
    fleet.visit_gateways(PHONES[:2])
    fleet.wait_for_status(last_final_round=1)
    assert fleet.client.get_record(2).opened_time > unconfirmed_time

    fleet.finish_round(2)

    records = [client.get_record(2, HANG_TIMEOUT_SECONDS) for client in fleet.clients.values()]
    (opened_time,) = {record.opened_time for record in records}
    assert fleet.client.get_record(1).proposed_time < unconfirmed_time < opened_time


def test_erasure_procedure_ends_when_no_server_has_the_vote(fleet):
    def read_fragment_counts():
        counts = []
        for index in SERVERS:
            (path,) = (fleet.cluster.directory / f"peers/{index:04}/state").glob("*.sqlite")
            command = [sys.executable, "-c", COUNT_FRAGMENTS, path]
            counts.append(int(subprocess.check_output(command)))
        return counts

    fleet.visit_gateways(PHONES[2:3], 1)
    fleet.remove_phones(PHONES[2:3])
    last_round = fleet.client.get_status().last_final_round + 1
    assert [client.get_status().last_erased_round for client in fleet.clients.values()] == [0] * 3

    fleet.finish_round(1)

    for client in fleet.clients.values():
        wait_until(lambda client=client: client.get_status().last_erased_round >= last_round)
    assert read_fragment_counts() == [0] * 3
    assert "\ntallynet_last_erased_round 1.0" in fleet.client.get_metrics()
    fleet.visit_gateways(PHONES[:1], 2)
    assert any(read_fragment_counts())
    assert fleet.client.get_status().last_erased_round == 1


def show_snapshot(page, snapshot, is_complete=False):
    page.set_content(re.sub("<(script|link).*", "", render_page(snapshot, None, is_complete)))


def test_time_of_a_round_includes_its_confirmations(page):
    snapshot = build_large_snapshot()
    newest = snapshot.final_rounds[0]
    times = {"opened_time": 1_000.0, "quorum_time": 1_050.0, "proposed_time": 1_053.0}
    snapshot.final_rounds[0] = newest._replace(record=replace_fields(newest.record, **times))
    open_record = replace_fields(newest.record, round=newest.record.round + 1, opened_time=1_096.0)
    show_snapshot(page, replace(snapshot, open_record=open_record))
    assert page.locator(f"#round-{newest.record.round} td").first.inner_text() == "96 s"


def test_cohort_that_has_fallen_or_was_removed_is_shown_among_many_lower_ones(page):
    snapshot = build_large_snapshot()
    fallen, removed = NAMES[-2:]
    for item in snapshot.final_rounds:
        item.record.cohorts.update(dict.fromkeys(NAMES, CohortParticipation(160, COHORT_SIZE)))
        item.record.cohorts[fallen] = CohortParticipation(COHORT_SIZE, COHORT_SIZE)
    newest_cohorts = snapshot.final_rounds[0].record.cohorts
    newest_cohorts[fallen] = CohortParticipation(COHORT_SIZE // 2, COHORT_SIZE)
    del newest_cohorts[removed]
    show_snapshot(page, snapshot)
    assert page.locator("#cohorts bdi").all_inner_texts()[:2] == [removed, fallen]
    assert "removed" in page.locator("#cohorts tbody tr").first.inner_text()


def test_complete_page_has_every_cohort_and_peer_of_a_large_fleet(page):
    snapshot = build_large_snapshot()
    show_snapshot(page, snapshot)
    assert {link.get_attribute("href") for link in page.locator("a").all()[-3:]} == {
        "all#missing",
        "all#cohorts",
    }
    show_snapshot(page, snapshot, is_complete=True)
    assert page.locator("a").count() == 0
    assert page.locator("#cohorts bdi").count() == page.locator("#missing bdi").count() == 100
    shown = set(map(int, re.findall(r"\d+", page.locator("#missing").inner_text())))
    assert all(shown >= set(item.not_voted) for item in snapshot.attendance.cohorts.values())
