"""`tallynet membership`: signing offline, and joins and removals on a running cluster."""

import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from tallynet.client import Client
from tallynet.cluster.enrollment import Certificates
from tallynet.cluster.signing import sign_requests
from tallynet.runtime.directory import load_peer_directory
from tallynet.runtime.documents import read_document, write_document
from tests.cli.membership import create_request, run_operator_command
from tests.cluster.support import (
    TALLYNET_COMMAND,
    create_clients,
    read_state,
    run_command,
    run_rounds_until,
    submit_votes,
    wait_until,
)


def read_indices(cluster):
    return [m.index for m in read_document(cluster.directory / "sign", Certificates).members]


@pytest.fixture
def cluster(create_stopped_cluster):
    return create_stopped_cluster(2)


def test_device_keeps_its_key_and_gets_a_valid_directory(cluster, tmp_path):
    options = ("--cohort", "ελληνικά", "--uplink-kbps", 256, "--outbound-only")
    requests = [
        create_request(tmp_path / "a", 5000),
        create_request(tmp_path / "b", 5002, *options),
    ]
    private_key = (tmp_path / "b/peer.key").read_bytes()
    run_operator_command("sign", cluster, *requests)
    arguments = ("membership", "install", tmp_path / "b", cluster.directory / "sign")
    assert "This is peer 3" in run_command(*arguments)
    peer = load_peer_directory(tmp_path / "b")
    member = peer.config.member
    assert (member.cohort, member.uplink_kbps, member.accepts_inbound) == ("ελληνικά", 256, False)
    assert (peer.private_key, peer.config.api_port) == (private_key, 5003)
    assert [contact.index for contact in peer.contacts] == [2]


def test_repeated_install_updates_only_the_contacts(cluster, create_stopped_cluster, tmp_path):
    directory = cluster.get_peer_directory(cluster.peers[0])
    config = load_peer_directory(directory).config
    requests = [create_request(tmp_path / str(port), port) for port in (5000, 5002)]
    run_operator_command("sign", cluster, *requests)
    run_operator_command("revoke", cluster, 2)
    assert f"peer 3: {requests[1]}" in run_operator_command("sign", cluster, requests[1])

    run_command("membership", "install", directory, cluster.directory / "sign")

    peer = load_peer_directory(directory)
    assert (peer.config, [contact.index for contact in peer.contacts]) == (config, [3, 2])
    run_operator_command("sign", other_cluster := create_stopped_cluster(1), *requests)
    arguments = ("membership", "install", directory, other_cluster.directory / "sign")
    assert "certificate of another network" in run_command(*arguments, exit_code=1)


def test_only_an_outbound_only_device_needs_no_host(tmp_path):
    arguments = ("membership", "request", tmp_path / "a")
    assert "an address that other peers can connect to" in run_command(*arguments, exit_code=1)
    run_command(*arguments, "--outbound-only")


def test_index_is_never_reused(cluster, tmp_path):
    first_request = create_request(tmp_path / "a", 5000)
    for _ in range(2):
        run_operator_command("sign", cluster, first_request, first_request)
        assert read_indices(cluster) == [2, 2]
    run_operator_command("revoke", cluster, 2)
    output = run_operator_command("sign", cluster, first_request, exit_code=1)
    assert "revoked key of peer 2" in output
    run_operator_command("sign", cluster, create_request(tmp_path / "b", 5000))
    assert read_indices(cluster) == [3]


def test_restored_ledger_issues_no_index_twice(cluster, tmp_path):
    old_ledger = (cluster.directory / "ledger.json").read_bytes()
    run_operator_command("sign", cluster, create_request(tmp_path / "a", 5000))
    (cluster.directory / "ledger.json").write_bytes(old_ledger)
    run_operator_command("sign", cluster, create_request(tmp_path / "b", 5002))
    assert read_indices(cluster) == [3]
    run_operator_command("revoke", cluster, 2)


def test_backup_on_another_machine_removes_no_wrong_device(
    create_running_cluster, free_ports, tmp_path
):
    cluster, backup = create_running_cluster(3), tmp_path / "backup"
    shutil.copytree(cluster.directory, backup, ignore=shutil.ignore_patterns("peers"))
    peer_directory, output_option = cluster.directory / "peers/0000", f"--output={tmp_path}/out"
    requests = [create_request(tmp_path / str(i), free_ports[2 * i]) for i in range(3)]
    run_operator_command("sign", cluster, requests[0])
    assert "peer 3:" in run_command("membership", "sign", backup, requests[1], output_option)
    run_command("membership", "install", tmp_path / "0", cluster.directory / "sign")
    try:
        run_command("cluster", "start", tmp_path / "0")
    finally:
        run_command("cluster", "stop", tmp_path / "0")
    client = Client.from_peer_directory(peer_directory)
    wait_until(lambda: client.get_status().registered_count == 4)

    run_command("membership", "revoke", backup, 3, output_option)
    output = run_command("membership", "submit", peer_directory, tmp_path / "out", exit_code=1)
    assert "index 3 was issued twice" in output

    options = (output_option, f"--peer={peer_directory}")
    assert "peer 4:" in run_command("membership", "sign", backup, requests[2], *options)
    output = run_command("membership", "sign", backup, requests[1], *options, exit_code=1)
    assert "make a new request" in output
    assert "--force" in run_command("membership", "revoke", backup, 3, *options, exit_code=1)
    run_command("membership", "revoke", backup, 3, "--force", *options)
    run_command("membership", "submit", peer_directory, tmp_path / "out")
    wait_until(lambda: client.get_status().registered_count == 3)

    (cluster.directory / "next-index.json").unlink()
    (cluster.directory / "ledger.json").write_text("{}")
    run_operator_command("sign", cluster, requests[2])  # a peer of the directory runs
    assert read_indices(cluster) == [4]


def test_concurrent_batches_get_distinct_indices(cluster, tmp_path):
    requests = [create_request(tmp_path / str(port), port) for port in range(5000, 5008)]
    with ThreadPoolExecutor(len(requests)) as executor:
        batches = list(
            executor.map(lambda path: sign_requests(cluster.directory, [path]), requests)
        )
    assert sorted(batch.members[0].index for batch in batches) == list(range(2, 10))


@pytest.mark.parametrize(
    ("old_text", "new_text", "expected_message"),
    [
        ('"port": 5002', '"port": 5000', "port 5000 on host 127.0.0.1 belongs to peer 2"),
        ('"port": 5002', '"port": 0', "request.json: port is 0"),
        ('"127.0.0.1"', '"a b"', "request.json: host is 'a b'"),
        ('"public_key": "', '"public_key": "AAAA', "public_key"),
        ("{", "", "cannot use"),
    ],
)
def test_one_invalid_request_refuses_the_batch(
    cluster, tmp_path, old_text, new_text, expected_message
):
    requests = [create_request(tmp_path / "a", 5000), create_request(tmp_path / "b", 5002)]
    requests[1].write_text(requests[1].read_text().replace(old_text, new_text))
    assert expected_message in run_operator_command("sign", cluster, *requests, exit_code=1)
    run_operator_command("sign", cluster, create_request(tmp_path / "c", 5004))
    assert read_indices(cluster) == [2]


def test_signed_key_cannot_get_a_second_address(cluster, tmp_path):
    run_operator_command("sign", cluster, request := create_request(tmp_path / "a", 5000))
    request.write_text(request.read_text().replace('"port": 5000', '"port": 5010'))
    output = run_operator_command("sign", cluster, request, exit_code=1)
    assert "differs from its certificate" in output


def test_wrong_certificate_is_refused(cluster, tmp_path):
    run_operator_command("sign", cluster, create_request(tmp_path / "a", 5000))
    create_request(tmp_path / "b", 5002)
    path = cluster.directory / "sign"
    output = run_command("membership", "install", tmp_path / "b", path, exit_code=1)
    assert "no certificate is for the key" in output
    certificates = read_document(path, Certificates)
    for field in ("members", "contacts"):
        altered = [replace(certificates.members[0], index=7)]
        write_document(path, replace(certificates, **{field: altered}))
        output = run_command("membership", "install", tmp_path / "a", path, exit_code=1)
        assert "invalid signature" in output


def test_signing_needs_the_key_and_the_ledger(cluster, create_stopped_cluster):
    assert "peer index is 2; expected 0 to 1" in run_operator_command(
        "revoke", cluster, 2, exit_code=1
    )
    shutil.copy(create_stopped_cluster(1).directory / "operator.key", cluster.directory)
    assert "another network" in run_operator_command("revoke", cluster, 1, exit_code=1)
    (cluster.directory / "ledger.json").unlink()
    assert "ledger.json" in run_operator_command("revoke", cluster, 1, exit_code=1)
    (cluster.directory / "operator.key").unlink()
    assert "has no operator.key" in run_operator_command("revoke", cluster, 1, exit_code=1)


def test_output_cannot_replace_an_existing_file_of_the_cluster(cluster):
    path = cluster.directory / "ledger.json"
    output = run_command(
        "membership", "revoke", cluster.directory, 1, "--output", path, exit_code=1
    )
    assert "belongs to the cluster" in output


def run_round_unless_registered(clients, expected_count):
    """Return whether `expected_count` peers are registered, after one round or during it.

    An abort can register a device, and the open round then waits for that device's vote.
    """
    round_number = clients[0].get_status().last_final_round + 1
    submit_votes(clients, round_number)

    def has_ended():
        status = clients[0].get_status()
        return status.last_final_round >= round_number or status.registered_count == expected_count

    wait_until(has_ended)
    return clients[0].get_status().registered_count == expected_count


@pytest.mark.parametrize("options", [(), ("--outbound-only",)])
def test_device_joins_a_running_cluster(create_running_cluster, free_ports, tmp_path, options):
    cluster = create_running_cluster(3)
    clients = create_clients(cluster)
    first_record = run_rounds_until(clients, lambda status: True)
    run_operator_command("sign", cluster, create_request(tmp_path, free_ports[0], *options))
    run_command("membership", "install", tmp_path, cluster.directory / "sign")
    with subprocess.Popen([*TALLYNET_COMMAND, "peer", "run", tmp_path]) as process:
        try:
            device = Client.from_peer_directory(tmp_path)
            wait_until(lambda: read_state(device))
            wait_until(lambda: run_round_unless_registered(clients, 4))
            wait_until(lambda: read_state(device) == "ready")
            record = run_rounds_until(clients | {3: device}, lambda status: True)
            assert (record.participants, record.registered_count) == ([0, 1, 2, 3], 4)
            assert device.get_record(1) == first_record
            output = run_command("audit", tmp_path, cluster.directory, "--round", record.round)
            assert "4 of 4 peers answered" in output
        finally:
            process.kill()


def test_cluster_commands_accept_the_directory_of_a_device(
    create_running_cluster, free_ports, tmp_path
):
    cluster, directory = create_running_cluster(2), tmp_path / "moved"
    run_operator_command("sign", cluster, create_request(tmp_path / "device", free_ports[0]))
    run_command("membership", "install", tmp_path / "device", cluster.directory / "sign")
    run_command("cluster", "export", tmp_path / "device", directory)
    try:
        assert "1 peer ready" in run_command("cluster", "start", directory)
        assert "of 3 registered peers" in run_command("cluster", "status", directory)
    finally:
        assert "Stopped 1 peer" in run_command("cluster", "stop", directory)


def test_refused_removal_is_reported_and_blocks_no_later_one(create_running_cluster):
    cluster = create_running_cluster(4)
    arguments = ("membership", "submit", cluster.directory / "peers/0000")
    run_command("cluster", "stop", cluster.directory, "--peer", 3)
    run_operator_command("revoke", cluster, 1, 2)
    output = run_command(*arguments, cluster.directory / "revoke", exit_code=1)
    assert "1 reachable peer would remain, and the quorum would be 2" in output
    client = cluster.peers[0].create_client()
    pending = client.get_status().pending_removals
    assert (pending.count, pending.state) == (2, "refused")

    run_operator_command("revoke", cluster, 3)
    output = run_command(*arguments, cluster.directory / "revoke")
    assert output.index("Waiting up to ") < output.index("has applied 1 removal")
    assert client.get_status().pending_removals is None
    assert [member.index for member in client.get_members().members] == [0, 1, 2]


def test_removed_peer_no_longer_counts(create_running_cluster, create_stopped_cluster):
    cluster, other_cluster = create_running_cluster(4), create_stopped_cluster(4)
    submit_command = ("membership", "submit", cluster.directory / "peers/0001")
    run_operator_command("revoke", other_cluster, 2)
    output = run_command(*submit_command, other_cluster.directory / "revoke", exit_code=1)
    assert "invalid_signature" in output

    run_operator_command("revoke", cluster, 3)
    run_command(*submit_command, cluster.directory / "revoke")
    run_command("cluster", "stop", cluster.directory, "--peer", 3)
    clients = create_clients(cluster.select_peers([0, 1, 2]))
    run_rounds_until(clients, lambda status: status.registered_count == 3)

    run_command("cluster", "stop", cluster.directory)
    assert "Peer 3 is removed" in run_command("cluster", "start", cluster.directory)
    record = run_rounds_until(clients, lambda status: True)
    assert (record.participants, record.registered_count) == ([0, 1, 2], 3)
    run_command("cluster", "start", cluster.directory, "--peer", 3, "--no-wait")
    assert "3 ready, 1 removed" in run_command("cluster", "status", cluster.directory)
    run_command("audit", cluster.directory, "--round", record.round, "--timeout", 1)
