"""What clients and the operator's commands get from real peers while a round is unconfirmed."""

import shutil
import subprocess
import sys

import pytest

from tallynet.client import ApiError, NotFinalError, RoundClosedError, RoundNotOpenError
from tallynet.cluster.decisions import iterate_decisions
from tallynet.cluster.manifest import load_cluster
from tallynet.embedding import EmbeddedPeer
from tallynet.protocol.interface import Key, Table
from tests.cli.networks import create_network
from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    PROBE_COUNT,
    create_clients,
    run_command,
    submit_votes,
    wait_until,
)
from tests.docs.support import REPOSITORY_ROOT, read_code_blocks
from tests.runtime.storage_faults import damage_row

SERVERS, PHONES = range(3), range(3, 8)  # a round needs 5 votes and 5 confirmations
VOTE = [0] * PROBE_COUNT


def vote_in_visit(cluster, index):
    with EmbeddedPeer(cluster.directory / f"peers/{index:04}") as peer:
        round_number = peer.wait_until_ready(HANG_TIMEOUT_SECONDS).last_final_round + 1
        return peer.client.submit_vote(round_number, VOTE, HANG_TIMEOUT_SECONDS)


@pytest.fixture
def cluster(tmp_path, free_ports):
    """Round 1 is decided, and only the servers have its result."""
    create_network(tmp_path, free_ports, len(SERVERS), PHONES.stop)
    cluster = load_cluster(tmp_path / "network")
    try:
        run_command("cluster", "start", cluster.directory, *(f"--peer={i}" for i in SERVERS))
        for index in PHONES[:2]:
            vote_in_visit(cluster, index)
        submit_votes(create_clients(cluster.select_peers(SERVERS)), 1)
        client = cluster.peers[0].create_client()
        wait_until(lambda: client.get_status().cause == "waiting_for_confirmations")
        yield cluster
    finally:
        run_command("cluster", "stop", cluster.directory)


def test_no_route_serves_the_round_until_visits_have_confirmed_it(cluster):
    assert vote_in_visit(cluster, PHONES[0]).round == 1
    client = cluster.peers[0].create_client()
    status, record, members = client.get_status(), client.get_record(1), client.get_members()
    assert (status.last_final_round, status.height, status.undecided_height) == (0, 2, 3)
    assert (record.state, record.participants, record.labels_digest) == ("sealed", [], None)
    assert {member.last_round for member in members.members} == {None}
    for name in ("final_rounds", "aborted_attempts"):
        assert f"tallynet_{name}_total 0.0" in client.get_metrics()
    for read_result in (client.get_labels, client.get_tally):
        with pytest.raises(NotFinalError, match="have confirmed the result; it needs 5"):
            read_result(1, timeout=0)
    with pytest.raises(ApiError, match="no confirmed decision"):
        client.get_decision(2)
    with pytest.raises(RoundNotOpenError):
        client.submit_vote(2, VOTE)

    vote_in_visit(cluster, PHONES[1])
    assert client.get_record(1, HANG_TIMEOUT_SECONDS).participants == [0, 1, 2, 3, 4]


def test_phone_without_a_vote_gets_a_definite_answer(cluster):
    with pytest.raises(RoundClosedError):
        vote_in_visit(cluster, PHONES[-1])


@pytest.mark.parametrize("language", ["python", "node"])
def test_example_waits_for_the_labels_of_the_closed_round(cluster, tmp_path, language):
    if language == "node" and shutil.which("node") is None:
        pytest.skip("needs Node.js")
    source = read_code_blocks("docs/python-client.md")[0][1].replace("0000", f"{PHONES[-1]:04}")
    command = [sys.executable, "-u", "-c", source]
    if language == "node":
        command = ["node", REPOSITORY_ROOT / "examples/http_client.mjs", "network/cluster.json"]
        command += map(str, [PHONES[-1], *VOTE])
    run_command("cluster", "start", cluster.directory, f"--peer={PHONES[-1]}")
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    with subprocess.Popen(command, cwd=tmp_path, text=True, **pipes) as process:
        try:
            assert "the vote is not counted" in process.stdout.readline()
            vote_in_visit(cluster, PHONES[0])
            assert process.wait(HANG_TIMEOUT_SECONDS) == 0
        finally:
            process.kill()


@pytest.mark.parametrize("lost_servers", [(), (1, 2)])
def test_operator_ends_the_wait_after_the_loss_of_all_phones(cluster, tmp_path, lost_servers):
    directory, path = cluster.directory, tmp_path / "removals.json"
    client, server_directory = cluster.peers[0].create_client(), directory / "peers/0000"
    decision = client.get_decision(2, include_unconfirmed=True)
    if lost_servers:
        run_command("cluster", "stop", directory, *(f"--peer={i}" for i in lost_servers))
        options = ["--after-round=0", *(f"--lost={i}" for i in lost_servers)]
        run_command("cluster", "recover", directory, server_directory, *options)
        assert client.get_status().last_final_round == 0
    run_command("membership", "revoke", directory, *PHONES, "--confirm-loss", "--output", path)
    run_command("membership", "submit", server_directory, path)

    assert client.get_record(1, HANG_TIMEOUT_SECONDS).state == "final"
    assert client.get_decision(2) == decision


def test_member_list_has_a_phone_that_joins_during_the_wait(cluster, tmp_path, free_ports):
    device, path = tmp_path / "device", tmp_path / "certificates.json"
    api_port = free_ports[PHONES.stop]
    run_command("membership", "request", device, "--intermittent", "--api-port", api_port)
    run_command("membership", "sign", cluster.directory, device / "request.json", "--output", path)
    run_command("membership", "install", device, path)
    with EmbeddedPeer(device) as peer:
        assert peer.wait_until_ready(HANG_TIMEOUT_SECONDS).last_final_round == 0
    client = cluster.peers[0].create_client()
    wait_until(lambda: client.get_status().registered_count == PHONES.stop + 1)

    command = ("membership", "list", cluster.directory / "peers/0000", "--format=indices")
    assert list(map(int, run_command(*command).split())) == list(range(PHONES.stop + 1))
    assert run_command(*command, "--absent-rounds=1") == ""
    assert "Acknowledged votes: 5; quorum: 5;" in run_command(
        "cluster", "status", cluster.directory
    )


def test_recovery_names_the_round_that_it_aborts_and_the_result_that_it_keeps(cluster):
    run_command("cluster", "stop", cluster.directory, "--peer=1", "--peer=2")
    server_directory = cluster.directory / "peers/0000"
    command = ("cluster", "recover", cluster.directory, server_directory, "--lost=1", "--lost=2")
    prompt = run_command(*command, exit_code=1)
    assert "It aborts the open attempt of round 2," in prompt
    assert "Round 1 keeps its result" in prompt
    assert "Round 1 keeps its result" in run_command(*command, "--after-round=0")

    decisions = iterate_decisions(cluster.peers[0].create_client(), 0)
    assert {decision.round_number for decision in decisions if decision.is_recovery} == {2}


def test_round_stays_final_if_its_labels_are_lost(cluster):
    run_command("cluster", "start", cluster.directory, *(f"--peer={i}" for i in PHONES))
    clients = create_clients(cluster)
    for client in clients.values():
        client.get_labels(1, HANG_TIMEOUT_SECONDS)
    submit_votes(clients, 2)
    clients[0].get_labels(2, HANG_TIMEOUT_SECONDS)
    run_command("cluster", "stop", cluster.directory)
    server_directory = cluster.directory / "peers/0000"
    damage_row(server_directory / "state", Key(Table.LABELS, 2))

    with EmbeddedPeer(server_directory) as peer:
        assert peer.client.get_status().last_final_round == 2


def test_rounds_whose_labels_phones_bring_back_keep_their_tallies(cluster):
    """ret-241"""
    run_command("cluster", "start", cluster.directory, *(f"--peer={i}" for i in PHONES))
    clients = create_clients(cluster)
    for round_number in (1, 2, 3):
        if round_number > 1:
            submit_votes(clients, round_number)
        for client in clients.values():
            client.get_labels(round_number, HANG_TIMEOUT_SECONDS)
    expected_digest = clients[0].get_tally(3, timeout=HANG_TIMEOUT_SECONDS).compute_digest()
    run_command("cluster", "stop", cluster.directory)
    paths = [cluster.directory / f"peers/{index:04}" for index in SERVERS]
    for path in paths:
        damage_row(path / "state", Key(Table.LABELS, 2))
    run_command("cluster", "start", cluster.directory, *(f"--peer={i}" for i in SERVERS))
    # They are ready: they have reset the codec or, if the sum was recorded, elected the labels.
    assert clients[0].get_status().last_final_round == 3

    run_command("cluster", "start", cluster.directory, *(f"--peer={i}" for i in PHONES))
    wait_until(lambda: not clients[0].get_status().lost_label_rounds)

    tally = clients[0].get_tally(3, timeout=HANG_TIMEOUT_SECONDS)
    assert (tally.voter_count, tally.compute_digest()) == (PHONES.stop, expected_digest)
