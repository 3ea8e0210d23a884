"""The commands on a fleet whose phones are never online together."""

import json
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from tallynet.client import RoundNotOpenError
from tallynet.cluster.creation import create_cluster
from tallynet.cluster.enrollment import Certificates
from tallynet.cluster.launcher import run_cluster
from tallynet.cluster.manifest import load_cluster
from tallynet.cluster.roster import LOOPBACK_HOST, RosterEntry
from tallynet.embedding import EmbeddedPeer
from tallynet.phone import api, reads
from tallynet.phone.failover import Failover
from tallynet.phone.platform import ServerError
from tallynet.phone.registration import KeyRegistration
from tallynet.phone.running_phone import RunningPhone
from tallynet.protocol.genesis import Settings
from tallynet.runtime.api.exchange import Response, build_json_response
from tallynet.runtime.api.npz_format import decode_npz
from tallynet.runtime.directory import load_peer_directory
from tallynet.runtime.documents import read_document
from tallynet.voter_protocol.certificates import Signed
from tallynet.voter_protocol.statements import ServerList
from tests.cli.networks import create_network
from tests.cluster.support import (
    CLASS_COUNT,
    HANG_TIMEOUT_SECONDS,
    PROBE_COUNT,
    create_clients,
    generate_vote,
    run_command,
    submit_votes,
    wait_until,
)


@pytest.mark.parametrize(("always_on_count", "decision_quorum"), [(4, 3), (5, 4), (7, 5)])
def test_init_describes_the_always_on_peers(tmp_path, free_ports, always_on_count, decision_quorum):
    output = create_network(tmp_path, free_ports, always_on_count, 10)
    assert f"Always on: {always_on_count}, of which {decision_quorum} must run" in output
    assert "A round needs 6 votes" in output
    assert ("Warning" in output) is (always_on_count < 7)


@pytest.mark.parametrize("options", [(), ("--host", "127.0.0.1")])
def test_certificate_of_an_intermittent_device_is_no_contact(tmp_path, free_ports, options):
    create_network(tmp_path, free_ports, 1, 1)
    device, path = tmp_path / "device", tmp_path / "certificates.json"
    run_command("membership", "request", device, *options, "--intermittent")
    run_command(
        "membership", "sign", tmp_path / "network", device / "request.json", "--output", path
    )
    run_command("membership", "install", device, path)

    assert read_document(path, Certificates).contacts == []
    assert load_cluster(device).peers[0].intermittent


def test_round_becomes_final_with_one_phone_awake_at_a_time(tmp_path, free_ports):
    create_network(tmp_path, free_ports, 1, 5)
    cluster = load_cluster(directory := tmp_path / "network")
    try:
        run_command("cluster", "start", directory, "--peer", 0)
        for index in (1, 2):
            run_command("cluster", "start", directory, "--peer", index)
            submit_votes(create_clients(cluster.select_peers([index])), 1)
            assert cluster.peers[index].create_client().get_status().intermittent
            run_command("cluster", "stop", directory, "--peer", index)
        submit_votes(create_clients(cluster.select_peers([0])), 1)
        client = cluster.peers[0].create_client()
        wait_until(lambda: client.get_status().progress.confirmation_count)
        assert "1 of 5 peers have confirmed" in run_command("cluster", "status", directory)
        for index in (1, 3):
            run_command("cluster", "start", directory, "--peer", index)
            run_command("cluster", "stop", directory, "--peer", index)

        assert client.get_record(1, HANG_TIMEOUT_SECONDS).participants == [0, 1, 2]
        assert [m.intermittent for m in client.get_members().members] == [False] + 4 * [True]
        output = run_command("cluster", "status", directory)
        assert "Peers: 4 asleep, 1 ready." in output
        assert "Intermittent peers vote when they run." in output
        peers = json.loads(run_command("cluster", "status", directory, "--json"))["peers"]
        assert (peers[1]["state"], peers[1]["intermittent"]) == ("stopped", True)
    finally:
        run_command("cluster", "stop", directory)


def test_any_server_shows_the_current_votes_and_the_missing_phones(tmp_path, free_ports):
    create_network(tmp_path, free_ports, 3, 8)
    cluster = load_cluster(directory := tmp_path / "network")
    try:
        run_command("cluster", "start", directory, *(f"--peer={index}" for index in range(5)))
        submit_votes(create_clients(cluster.select_peers([3, 4])), 1)
        client = cluster.peers[0].create_client()
        wait_until(lambda: client.get_attendance().cohorts[""].vote_count == 2)
        for index in range(3):
            output = run_command("cluster", "status", directory, "--peer", index)
            assert "Acknowledged votes: 2;" in output
        assert "--not-voted" in output
        arguments = (directory / "peers/0000", "--not-voted", "--format=indices")
        assert run_command("membership", "list", *arguments).splitlines()[1:] == ["5", "6", "7"]
    finally:
        run_command("cluster", "stop", directory)


def test_voter_that_has_gone_offline_is_not_listed_as_without_a_vote(tmp_path, free_ports):
    create_network(tmp_path, free_ports, 4, 4)
    cluster = load_cluster(directory := tmp_path / "network")
    try:
        run_command("cluster", "start", directory)
        submit_votes(create_clients(cluster.select_peers([0, 3])), 1)
        run_command("cluster", "stop", directory, "--peer", 3)
        client = cluster.peers[0].create_client()
        wait_until(
            lambda: client.get_attendance(HANG_TIMEOUT_SECONDS).cohorts[""].unreachable == [3]
        )
        options = ("--not-voted", "--include-servers", "--format=indices")
        output = run_command("membership", "list", directory / "peers/0000", *options)
        assert output.split() == ["1", "2"]
    finally:
        run_command("cluster", "stop", directory)


def test_phone_serves_results_expires_and_returns(tmp_path, free_ports):
    options = ("--expire-after-rounds=1", "--straggler-timeout=2")
    create_network(tmp_path, free_ports, 3, 7, *options)
    cluster = load_cluster(directory := tmp_path / "network")
    clients = create_clients(cluster.select_peers(range(7)))
    server, phone = cluster.peers[0].create_client(), cluster.peers[3].create_client()
    try:
        run_command("cluster", "start", directory, *(f"--peer={index}" for index in range(6)))
        round_number = 0
        while server.get_status().registered_count == 7:
            submit_votes(
                create_clients(cluster.select_peers(range(6))), round_number := round_number + 1
            )
            record = phone.get_record(round_number, HANG_TIMEOUT_SECONDS)
            assert record == server.get_record(round_number, HANG_TIMEOUT_SECONDS)
            assert round_number < 10
        assert [member.index for member in phone.get_members().members] == list(range(6))
        assert phone.get_decision(record.height) == server.get_decision(record.height)
        assert np.array_equal(*(item.get_tally(round_number).counts for item in (phone, server)))

        run_command("cluster", "start", directory, "--peer=6")
        submit_votes(clients, round_number + 1)

        record = phone.get_record(round_number + 1, HANG_TIMEOUT_SECONDS)
        assert record.registered_count == 7
        run_command("audit", directory, f"--round={round_number + 1}")
    finally:
        run_command("cluster", "stop", directory)


@pytest.mark.parametrize("forged_path", ["/v1/rounds/1", "/v1/decisions/"])
def test_phone_refuses_a_forged_record(tmp_path, free_ports, monkeypatch, forged_path):
    create_network(tmp_path, free_ports, 2, 3)
    cluster = load_cluster(directory := tmp_path / "network")
    read_target, forged_targets = reads.read_target, []

    async def forge_once(target, *arguments):
        response = await read_target(target, *arguments)
        if target.startswith(forged_path) and not forged_targets:
            forged_targets.append(target)
            body = bytes(response.body).replace(b'"participants":[0,', b'"participants":[')
            return response._replace(body=body + b" ")
        return response

    try:
        run_command("cluster", "start", directory, "--peer=0", "--peer=1")
        with EmbeddedPeer(directory / "peers/0002") as phone:
            submit_votes({2: phone.client}, 1)
            submit_votes(create_clients(cluster.select_peers([0, 1])), 1)
            phone.client.get_labels(1, timeout=HANG_TIMEOUT_SECONDS)
            monkeypatch.setattr(reads, "read_target", forge_once)

            record = phone.client.get_record(1, HANG_TIMEOUT_SECONDS)

        assert forged_targets and record == cluster.peers[0].create_client().get_record(1)
    finally:
        run_command("cluster", "stop", directory)


def test_phone_passes_on_no_404_of_a_gateway_that_lacks_its_round(
    tmp_path, free_ports, monkeypatch
):
    create_network(tmp_path, free_ports, 2, 3)
    cluster = load_cluster(directory := tmp_path / "network")
    read_target, stale_urls = reads.read_target, []

    async def read_from_stale_gateway(target, session, url, *arguments):
        """The first gateway that is asked has no round."""
        response = await read_target(target, session, url, *arguments)
        stale_urls.append(url)
        return response._replace(status=404, body=b"{}") if url == stale_urls[0] else response

    try:
        run_command("cluster", "start", directory, "--peer=0", "--peer=1")
        with EmbeddedPeer(directory / "peers/0002") as phone:
            submit_votes({2: phone.client}, 1)
            submit_votes(create_clients(cluster.select_peers([0, 1])), 1)
            height = phone.client.get_record(1, HANG_TIMEOUT_SECONDS).height
            monkeypatch.setattr(reads, "read_target", read_from_stale_gateway)

            tally = phone.client.get_tally(1, timeout=HANG_TIMEOUT_SECONDS)
            assert len(set(stale_urls)) == 2
            stale_urls.clear()
            decision = phone.client.get_decision(height)

        assert tally.voter_count == 3
        assert decision == cluster.peers[0].create_client().get_decision(height)
    finally:
        run_command("cluster", "stop", directory)


def test_phone_mixes_no_other_round_of_a_gateway_into_its_answers(
    tmp_path, free_ports, monkeypatch
):
    """api-603"""
    create_network(tmp_path, free_ports, 2, 3)
    cluster = load_cluster(directory := tmp_path / "network")
    read_target, replayed = reads.read_target, {}

    async def replay_answer(target, session, url, *arguments):
        """Each gateway but `current_url` answers a path in `replayed` with that response."""
        response = replayed.get(target.partition("?")[0]) if url != current_url else None
        return response or await read_target(target, session, url, *arguments)

    async def select_in_order(failover, urls):
        return next((url for url in urls if url not in failover.failures), None)

    try:
        run_command("cluster", "start", directory, "--peer=0", "--peer=1")
        signed = Signed.decode_record((directory / "server_list.bin").read_bytes())
        server_list, current_url = ServerList.decode_record(signed.statement), None
        servers = create_clients(cluster.select_peers([0, 1]))
        with EmbeddedPeer(directory / "peers/0002") as phone:
            client = phone.client
            submit_votes({2: client}, 1)
            wait_until(lambda: servers[0].get_status().progress.vote_count == 1)
            old_status, old_record = servers[0].get_status(), servers[0].get_record(1, 0)
            old_members = servers[0].get_members()
            submit_votes(servers, 1)
            client.get_labels(1, HANG_TIMEOUT_SECONDS)
            for module in (reads, api):
                monkeypatch.setattr(module, "read_target", replay_answer)

            replayed["/v1/status"] = build_json_response(old_status)
            status = client.get_status()
            assert (status.last_final_round, status.progress.vote_count) == (1, 0)

            replayed["/v1/rounds/3"] = build_json_response(replace(old_record, round=3))
            with pytest.raises(RoundNotOpenError):
                client.get_record(3, 0)

            current_url = server_list.servers[1].url
            monkeypatch.setattr(Failover, "select_server", select_in_order)
            replayed["/v1/rounds/2"] = Response(b"{}", "application/json", 404)
            replayed["/v1/members"] = build_json_response(old_members)
            assert client.get_record(2, 0).state == "open"
            assert client.get_members().last_final_round == 1
    finally:
        run_command("cluster", "stop", directory)


def test_phone_rejects_a_forged_record(tmp_path, free_ports, monkeypatch):
    create_network(tmp_path, free_ports, 2, 3)
    cluster = load_cluster(directory := tmp_path / "network")
    read_target, forgeries = reads.read_target, {}

    async def forge_answer(target, session, url, *arguments):
        """Each forgery is used once."""
        forgery = forgeries.pop(target.partition("?")[0], None)
        return forgery or await read_target(target, session, url, *arguments)

    def keep_phone(self):
        running_phones.append(self)
        start_tasks(self)

    start_tasks, running_phones = RunningPhone.start_tasks, []
    monkeypatch.setattr(RunningPhone, "start_tasks", keep_phone)

    try:
        run_command("cluster", "start", directory, "--peer=0", "--peer=1")
        servers = create_clients(cluster.select_peers([0, 1]))
        with EmbeddedPeer(directory / "peers/0002") as phone:
            submit_votes({2: phone.client}, 1)  # the servers alone are a quorum
            submit_votes(servers, 1)
            record = phone.client.get_record(1, HANG_TIMEOUT_SECONDS)
            monkeypatch.setattr(reads, "read_target", forge_answer)
            for changes in (
                {"participants": [0, 1]},
                {"labels_digest": "00" * 32},
                {"tally_digest": "00" * 32},
                {"decision_hash": "00" * 32},
                {"registered_count": 4},
                {"attempt": record.attempt + 1},
                {"height": record.height - 1},
                {"state": "open"},
            ):
                running_phones[-1]._chain.records.clear()
                forgeries["/v1/rounds/1"] = build_json_response(replace(record, **changes))
                assert phone.client.get_record(1, HANG_TIMEOUT_SECONDS) == record, changes
                assert not forgeries
    finally:
        run_command("cluster", "stop", directory)


def test_handshake_refuses_a_phone_that_sends_no_signing_key(tmp_path, free_ports):
    create_network(tmp_path, free_ports, 1, 2)
    directory = tmp_path / "network"
    registration = KeyRegistration(load_peer_directory(directory / "peers/0001"), b"")
    try:
        run_command("cluster", "start", directory, "--peer=0")
        with pytest.raises(ServerError, match="peer 1 is a phone, and must use the gateways"):
            registration.send_key(HANG_TIMEOUT_SECONDS)
    finally:
        run_command("cluster", "stop", directory)


def test_phone_reads_a_large_tally(tmp_path, free_ports):
    probe_count = 500_000
    create_network(tmp_path, free_ports, 1, 2, "--probes", probe_count)
    cluster = load_cluster(directory := tmp_path / "network")
    clients = [peer.create_client() for peer in cluster.peers]
    try:
        run_command("cluster", "start", directory)
        for client in clients:
            client.submit_vote(1, np.ones(probe_count, np.int32))

        assert clients[1].get_tally(1, timeout=HANG_TIMEOUT_SECONDS).counts.sum() == 2 * probe_count
    finally:
        run_command("cluster", "stop", directory)


def test_phone_joins_the_parts_of_a_tally_for_a_client_that_reads_it_whole(tmp_path, free_ports):
    """Five votes of this length can exceed the entries of one partial read."""
    probe_count = 900_000
    create_network(tmp_path, free_ports, 1, 5, "--probes", probe_count, "--classes", 5)
    cluster = load_cluster(directory := tmp_path / "network")
    clients = [peer.create_client() for peer in cluster.peers]
    try:
        run_command("cluster", "start", directory)
        for client in clients:
            client.submit_vote(1, np.ones(probe_count, np.int32))
        get_tally = partial(clients[1]._send_request, "GET", "/v1/rounds/1/tally")

        assert get_tally({"timeout": HANG_TIMEOUT_SECONDS, "partial": "true"})[0] == 206
        status, content = get_tally({"timeout": HANG_TIMEOUT_SECONDS})
        assert (status, list(decode_npz(content).counts)) == (200, [5] * probe_count)
    finally:
        run_command("cluster", "stop", directory)


def test_absence_of_a_phone_counts_from_its_return(tmp_path, free_ports):
    create_network(tmp_path, free_ports, 3, 4, "--expire-after-rounds=1", "--straggler-timeout=0")
    cluster = load_cluster(directory := tmp_path / "network")
    servers = create_clients(cluster.select_peers(range(3)))
    try:
        run_command("cluster", "start", directory, *(f"--peer={index}" for index in range(3)))
        round_number = 0
        while not servers[0].get_members().expired:
            submit_votes(servers, round_number := round_number + 1)
            servers[0].get_record(round_number, HANG_TIMEOUT_SECONDS)
        run_command("cluster", "start", directory, "--peer=3")
        cluster.peers[3].create_client().submit_vote(
            round_number + 1, generate_vote(round_number + 1, 3), HANG_TIMEOUT_SECONDS
        )

        options = ("--absent-rounds=1", "--format=indices")
        assert run_command("membership", "list", directory / "peers/0000", *options) == ""
        assert servers[0].get_members().members[3].first_round == round_number + 1
    finally:
        run_command("cluster", "stop", directory)


def test_non_voting_server_is_not_listed_as_without_a_vote(tmp_path, free_ports):
    roster = [
        RosterEntry(LOOPBACK_HOST, free_ports[index], free_ports[-1 - index], non_voting=not index)
        for index in range(4)
    ]
    settings = Settings(probe_count=PROBE_COUNT, class_count=CLASS_COUNT)
    with run_cluster(create_cluster(tmp_path / "network", roster, settings)) as cluster:
        submit_votes(create_clients(cluster.select_peers([1])), 1)
        client = cluster.peers[0].create_client()
        wait_until(lambda: client.get_attendance(HANG_TIMEOUT_SECONDS).cohorts[""].vote_count)
        wait_until(lambda: not client.get_attendance().cohorts[""].unreachable)
        assert client.get_attendance().cohorts[""].not_voted == [2, 3]
