"""What an operator reads from real peers: causes, members, attendance, times and metrics."""

import json
import re
import shutil
import subprocess
import time
from pathlib import Path
from typing import get_args

import pytest

from tallynet.client import Client, NotFinalError, UnauthorizedError, VotePendingError
from tallynet.cluster.creation import create_cluster
from tallynet.cluster.launcher import run_cluster
from tallynet.cluster.processes import stop_cluster
from tallynet.cluster.roster import LOOPBACK_HOST, RosterEntry
from tallynet.embedding import EmbeddedPeer
from tallynet.protocol.genesis import Settings
from tallynet.protocol.interface import Cause
from tallynet.runtime.api import fleet_routes
from tallynet.runtime.api.diagnosis import REMEDIES
from tests.cluster.support import (
    CLASS_COUNT,
    HANG_TIMEOUT_SECONDS,
    PROBE_COUNT,
    create_clients,
    generate_vote,
    reserve_ports,
    run_command,
    submit_votes,
    wait_until,
)

ALERTS_PATH = Path(__file__).parents[2] / "examples" / "alerts.yml"
COHORTS = ["es", "es", "ja", "ja", "es"]
SERVER_COUNT = 2
needs_promtool = pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Peer 4 never votes, and peer 3 votes only in round 1. Round 3 has the vote of peer 0."""
    with reserve_ports() as ports:
        roster = [
            RosterEntry(
                LOOPBACK_HOST, ports[i], ports[-1 - i], cohort=name, outbound_only=i >= SERVER_COUNT
            )
            for i, name in enumerate(COHORTS)
        ]
        settings = Settings(
            probe_count=PROBE_COUNT, class_count=CLASS_COUNT, straggler_timeout_seconds=1.5
        )
        with run_cluster(create_cluster(tmp_path_factory.mktemp("c"), roster, settings)) as cluster:
            for round_number, voter_count in ((1, 4), (2, 3), (3, 1)):
                clients = create_clients(cluster.select_peers(range(voter_count)))
                submit_votes(clients, round_number)
            yield cluster


def get_directory(cluster, index):
    return cluster.get_peer_directory(cluster.peers[index])


def test_every_cause_has_a_remedy():
    assert REMEDIES.keys() == set(get_args(Cause))


def test_member_list_finds_the_peers_that_have_stopped_voting(cluster):
    arguments = ("membership", "list", get_directory(cluster, 0))
    members = json.loads(run_command(*arguments, "--format", "json"))["members"]
    assert [member["last_round"] for member in members] == [2, 2, 2, 1, None]
    for round_count, expected in ((1, "3\n4\n"), (2, "4\n"), (3, "")):
        options = ("--absent-rounds", round_count, "--format", "indices")
        assert run_command(*arguments, *options) == expected
    lines = run_command(*arguments).splitlines()
    assert lines[4].split() == ["3", "1", "1", "outbound-only", "always", "ja"]
    assert lines[-1] == "5 of 5 registered peers, after round 2."


def test_last_rounds_do_not_depend_on_the_steps_of_the_index(create_stopped_cluster, monkeypatch):
    monkeypatch.setattr(fleet_routes, "_DECISIONS_PER_STEP", 1)
    with EmbeddedPeer(get_directory(create_stopped_cluster(1), 0)) as peer:
        peer.wait_until_ready(HANG_TIMEOUT_SECONDS)
        for last_round, round_numbers in ((2, (1, 2)), (3, (3,))):
            for round_number in round_numbers:
                submit_votes({0: peer.client}, round_number)
            peer.client.get_labels(last_round, HANG_TIMEOUT_SECONDS)
            assert peer.client.get_members().members[0].last_round == last_round


def test_phone_learns_who_has_not_voted(cluster):
    client = cluster.peers[4].create_client()
    wait_until(lambda: client.get_attendance().cohorts["es"].vote_count == 1)
    attendance = client.get_attendance()
    assert (attendance.round, attendance.is_voting) == (3, True)
    assert [cohort.not_voted for cohort in attendance.cohorts.values()] == [[1, 4], [2, 3]]


def test_final_records_have_the_same_ordered_times_on_every_peer(cluster):
    records = [peer.create_client().get_record(2) for peer in cluster.peers]
    (times,) = {(r.opened_time, r.quorum_time, r.proposed_time) for r in records}
    assert list(times) == sorted(times)
    assert times[0] == cluster.peers[0].create_client().get_record(1).proposed_time
    assert cluster.directory.stat().st_ctime - 60 < times[0] and times[2] <= time.time()


def test_read_token_reads_but_neither_votes_nor_removes(cluster):
    entry = cluster.peers[1]
    token = run_command("peer", "read-token", get_directory(cluster, 1)).strip()
    client = Client(entry.api_url, token)
    assert entry.api_token not in token
    assert "tallynet_ready 1" in client.get_metrics()
    assert len(client.get_labels(1)) == PROBE_COUNT
    with pytest.raises(UnauthorizedError, match="PUT needs the peer's api_token"):
        client.submit_vote(3, generate_vote(3, 1))
    with pytest.raises(UnauthorizedError, match="POST needs"):
        client.submit_removals([])
    assert client.get_status().vote == "none"
    with pytest.raises(UnauthorizedError):
        Client(cluster.peers[0].api_url, token).get_status()


def test_healthy_peers_log_no_warnings(cluster):
    for peer in cluster.peers:
        assert '"level":"warning"' not in cluster.get_log_path(peer).read_text()


@needs_promtool
def test_alerts_fire_for_faults_only_and_use_metrics_that_exist(cluster):
    cases_path = Path(__file__).with_name("alert_cases.yml")
    subprocess.run(["promtool", "test", "rules", cases_path], check=True)
    metrics = cluster.peers[0].create_client().get_metrics()
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
    names = set(re.findall(r"\btallynet_\w+", ALERTS_PATH.read_text()))
    names.remove("tallynet_gateway_signing")  # tests/gateway/test_processes.py reads it
    assert names <= set(re.findall(r"^tallynet_\w+", metrics, re.MULTILINE))


def test_every_interface_names_the_loss_of_the_servers(tmp_path, free_ports):
    roster = [
        RosterEntry(LOOPBACK_HOST, free_ports[i], free_ports[-1 - i], outbound_only=i > 0)
        for i in range(3)
    ]
    settings = Settings(probe_count=PROBE_COUNT, class_count=CLASS_COUNT)
    with run_cluster(create_cluster(tmp_path / "c", roster, settings)) as cluster:
        stop_cluster(cluster.select_peers([0]))
        for index, client in create_clients(cluster.select_peers([1, 2])).items():
            with pytest.raises(VotePendingError):
                client.submit_vote(1, generate_vote(1, index), timeout=0)
            wait_until(lambda client=client: client.get_status().cause == "isolated")
        explanation = f"reaches no peer that accepts connections. {REMEDIES['isolated']}"
        with pytest.raises(NotFinalError, match=explanation):
            client.get_labels(1)
        assert 'tallynet_cause{cause="isolated"} 1' in client.get_metrics()
        output = run_command("cluster", "status", cluster.directory)
        assert explanation in output
        assert "2 votes are waiting on these peers to be acknowledged" in output
        assert "quorum_unreachable" in cluster.get_log_path(cluster.peers[1]).read_text()
