"""Each command acts on the right peer, and its exit status and its message are true."""

import itertools
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tallynet.audit import MismatchError, audit_round
from tallynet.client import CatchingUpError, UnavailableError
from tallynet.cluster import enrollment
from tallynet.cluster.launcher import start_cluster
from tallynet.cluster.manifest import load_cluster, write_manifest
from tallynet.cluster.processes import find_peer_processes, stop_cluster
from tallynet.embedding import EmbeddedPeer
from tallynet.protocol.genesis import Member
from tallynet.protocol.records.signatures import sign_change
from tallynet.runtime.keys import generate_peer_key
from tests.cli.key_orders import (
    add_key,
    sign_device,
    sign_order,
    submit_orders,
)
from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    TALLYNET_COMMAND,
    create_clients,
    read_state,
    run_command,
    submit_votes,
    wait_until,
)
from tests.recorded_peer import ROUND, RecordedPeer
from tests.runtime import support

pytestmark = pytest.mark.usefixtures("work_in_temporary_directory")


def test_rotation_replaces_the_target_of_a_linked_key(create_stopped_cluster):
    cluster, vault = create_stopped_cluster(2), Path("vault").absolute()
    vault.mkdir()
    for name in ("operator.key", "ledger.json", "genesis.msgpack"):
        shutil.move(cluster.directory / name, vault)
        (cluster.directory / name).symlink_to(vault / name)
    sign_order("rotate", cluster)
    assert (cluster.directory / "operator.key").is_symlink()
    assert not list(cluster.directory.glob("*.next")) + list(vault.glob("*.next"))
    run_command("membership", "revoke", vault, 1, "--output", "removals.json")


@pytest.mark.parametrize("arguments", [("rotate",), ("add", "enroller")])
def test_failed_key_command_says_how_to_finish(create_stopped_cluster, arguments):
    directory = create_stopped_cluster(1).directory
    command = ("keys", arguments[0], directory, *arguments[1:], "--output", "/dev/full")
    output = run_command(*command, exit_code=1)
    assert "No space left" in output
    assert f"`tallynet keys list {directory} --output ORDERS`" in output
    run_command("keys", "list", directory, "--output", "orders.json")
    assert len(json.loads(Path("orders.json").read_text())) == 1
    refusal = run_command("keys", "revoke", directory, "00", "--output", "x", exit_code=1)
    assert "keys list" not in refusal


def test_audit_fails_for_a_fork_on_a_peer_that_is_not_ready(create_running_cluster):
    clients = create_clients(create_running_cluster(1))
    for round_number in (1, ROUND):
        submit_votes(clients, round_number)
    clients[0].get_labels(ROUND, HANG_TIMEOUT_SECONDS)
    peer, other = RecordedPeer(clients[0]), RecordedPeer(clients[0])

    def refuse_request(*_):
        raise CatchingUpError(503, "catching_up", "the peer is catching up")

    other.get_labels = refuse_request
    other.decisions.pop()
    audit_round([peer, other], ROUND)  # it is only behind
    other.alter_outcome(labels_digest=bytes(32))
    with pytest.raises(MismatchError, match="they differ in decision"):
        audit_round([peer, other], ROUND)
    peer.status = replace(peer.status, conflicting_peers=[4])
    with pytest.raises(MismatchError, match="peer 4 has diverged"):
        audit_round([peer], ROUND)


def test_audit_skips_a_peer_of_another_host_with_the_same_api_port(create_running_cluster):
    cluster = create_running_cluster(1)
    submit_votes(create_clients(cluster), 1)
    remote = replace(cluster.peers[0], index=1, directory="peers/0001", api_token="other")
    write_manifest(cluster.directory, [*cluster.peers, remote])
    assert "1 of 2 peers answered" in run_command("audit", cluster.directory, "--round", 1)


def test_certificate_for_another_index_is_refused(create_stopped_cluster):
    cluster = create_stopped_cluster(2)
    key_id = add_key(cluster)
    sign_device("enroller", "device")
    run_command("membership", "install", "device", "certificates.json")
    sign_order("revoke", cluster, key_id)
    sign_device(cluster.directory, "device")
    output = run_command("membership", "install", "device", "certificates.json", exit_code=1)
    assert "make a new request" in output


def test_commands_recognize_an_embedded_peer(create_stopped_cluster):
    cluster = create_stopped_cluster(1)
    with EmbeddedPeer(cluster.get_peer_directory(cluster.peers[0])):
        for action, *arguments in (["export", "share"], ["start"], ["stop"]):
            output = run_command("cluster", action, cluster.directory, *arguments, exit_code=1)
            assert "an application that embeds it" in output
    assert not Path("share").exists()


def test_stop_finds_a_peer_by_its_lock_and_not_by_its_path(create_stopped_cluster):
    first, second = create_stopped_cluster(1), create_stopped_cluster(1)
    os.symlink(first.directory, "current")
    with subprocess.Popen([*TALLYNET_COMMAND, "peer", "run", "current/peers/0000"]) as process:
        try:
            wait_until(lambda: read_state(first.peers[0].create_client()))
            os.remove("current")
            os.symlink(second.directory, "current")  # as another mount namespace would see it
            assert run_command("cluster", "stop", second.directory) == "Stopped 0 peers.\n"
            assert [found.pid for _, found in find_peer_processes(first)] == [process.pid]
        finally:
            process.kill()


def test_signer_does_not_trust_a_peer_that_is_catching_up(create_stopped_cluster):
    cluster = create_stopped_cluster(3)
    start_cluster(cluster.select_peers([0]), wait_until_ready=False)
    peer_option = ("--peer", cluster.get_peer_directory(cluster.peers[0]))
    output = sign_device(cluster.directory, "device", *peer_option, exit_code=1)
    assert "may lack the newest decisions" in output
    assert not json.loads((cluster.directory / "ledger.json").read_text())["joins"]


def test_attendance_is_not_served_by_a_peer_that_is_catching_up(create_running_cluster):
    cluster = create_running_cluster(3)
    stop_cluster(cluster)
    for peer in cluster.peers:  # one of them is the proposer, and could answer itself
        start_cluster(cluster.select_peers([peer.index]), wait_until_ready=False)
        with pytest.raises(UnavailableError):
            peer.create_client().get_attendance(1)
        stop_cluster(cluster)


def test_removed_device_is_recognized_without_another_peer(create_running_cluster, free_ports):
    cluster = create_running_cluster(2)
    sign_device(cluster.directory, "device", api_port=free_ports[0])
    run_command("membership", "install", "device", "certificates.json")
    run_command("cluster", "start", "device")
    run_command("membership", "revoke", cluster.directory, 2, "--output", "removals.json")
    run_command("membership", "submit", cluster.directory / "peers/0000", "removals.json")
    client = load_cluster(Path("device")).peers[0].create_client()
    wait_until(lambda: client.get_status().cause == "removed")
    assert "Peers: 1 removed" in run_command("cluster", "status", "device")
    run_command("cluster", "stop", "device")
    assert "Peer 2 is removed" in run_command("cluster", "start", "device", exit_code=1)


@support.run_async
async def test_devices_with_one_index_and_two_keys_are_no_duplicate_key():
    network = support.create_network(1)
    server, devices = await support.start_endpoint(network, 0), []
    for key in (generate_peer_key(), generate_peer_key()):
        member = Member(1, key.public_key, "127.0.0.1", 1, accepts_inbound=False)
        digest = network.genesis.compute_digest()
        member = sign_change(member, network.operator_key.private_key, digest)
        devices.append(await support.start_endpoint(network, 1, member, key.private_key))
    await support.exchange_frame(devices[0], server)
    await support.exchange_frame(devices[1], server)
    await support.wait_until(lambda: devices[0].failures)  # the second has replaced its connection
    devices[0].transport.send_frame(0, b"again")
    await support.wait_until(
        lambda: (1, b"again") in server.frames or devices[0].transport.exclusion
    )
    assert devices[0].transport.exclusion is None
    for endpoint in (server, *devices):
        endpoint.transport.close()


def test_second_spelling_of_a_cohort_is_refused(create_stopped_cluster):
    directory = create_stopped_cluster(1).directory
    for name, cohort in (("a", "es"), ("b", "ES"), ("c", "es")):
        run_command("membership", "request", name, "--outbound-only", "--cohort", cohort)
    sign_device(directory, "a")
    assert "other peers have 'es'" in sign_device(directory, "b", exit_code=1)
    sign_device(directory, "c")


def test_enrollment_key_knows_the_cohorts_of_earlier_phones(create_stopped_cluster):
    cluster = create_stopped_cluster(1)
    for name, cohort in (("a", "es"), ("b", "ES")):
        run_command("membership", "request", name, "--outbound-only", "--cohort", cohort)
    sign_device(cluster.directory, "a")
    sign_order("add", cluster, "enroller")
    assert "other peers have 'es'" in sign_device("enroller", "b", exit_code=1)


def test_enrollment_key_returns_no_void_certificate_of_another_key(create_stopped_cluster):
    cluster = create_stopped_cluster(1)
    sign_device(cluster.directory, "a")
    sign_order("rotate", cluster)
    sign_order("add", cluster, "enroller")
    assert "operator's directory" in sign_device("enroller", "a", exit_code=1)
    sign_device(cluster.directory, "a")


def test_capacity_is_limited_only_by_the_unused_indices(create_stopped_cluster):
    cluster = create_stopped_cluster(1)
    sign_order("add", cluster, "a", "--capacity", 2**24 - 50_000)
    assert "indices" in sign_order("add", cluster, "b", "--capacity", 10**5, exit_code=1)


def test_revoking_the_index_of_a_refused_device_removes_no_other(
    create_running_cluster, free_ports
):
    cluster = create_running_cluster(3)
    peer_directory = cluster.get_peer_directory(cluster.peers[0])
    shutil.copytree(cluster.directory, "backup", ignore=shutil.ignore_patterns("peers", "logs"))
    for name, signer, port in (("a", cluster.directory, 0), ("b", "backup", 1)):
        assert "peer 3:" in sign_device(signer, name, api_port=free_ports[port])
        run_command("membership", "install", name, "certificates.json")
    run_command("cluster", "start", "b")
    assert "Do not revoke" in run_command("cluster", "start", "a", exit_code=1)
    client = cluster.peers[0].create_client()
    run_command("cluster", "stop", cluster.directory)  # the refusal is on a disk
    run_command("cluster", "start", cluster.directory)

    revoke = ("membership", "revoke", "backup", 3, "--output", "removals.json")
    submit = ("membership", "submit", peer_directory, "removals.json")
    run_command(*revoke)
    assert "index 3 was issued twice" in run_command(*submit, exit_code=1)
    assert client.get_status().registered_count == 4
    run_command(*revoke, "--force")
    run_command(*submit)
    wait_until(lambda: client.get_status().registered_count == 3)


def test_submit_names_an_order_that_another_ledger_has_overtaken(
    create_running_cluster, monkeypatch
):
    cluster, sequences = create_running_cluster(1), itertools.count(10**9, 10)
    clock = SimpleNamespace(**vars(time) | {"time": lambda: next(sequences)})
    monkeypatch.setattr("tallynet.cluster.key_orders.time", clock)
    key_id = add_key(cluster)
    submit_orders(cluster)
    shutil.copytree(cluster.directory, "backup", ignore=shutil.ignore_patterns("peers", "logs"))
    run_command("keys", "revoke", "backup", key_id, "--output", "unused.json")
    add_key(cluster, "second")
    submit_orders(cluster)
    run_command("keys", "add", "backup", "third", "--output", "orders.json")
    assert f"skipped order {10**9 + 10}: revocation" in submit_orders(cluster, exit_code=1)


def test_hangup_stops_a_peer_between_two_events(create_running_cluster):
    previous_handler = signal.signal(signal.SIGHUP, signal.SIG_DFL)  # `nohup` would be inherited
    try:
        cluster = create_running_cluster(1)
    finally:
        signal.signal(signal.SIGHUP, previous_handler)
    ((_, process),) = find_peer_processes(cluster)
    process.send_signal(signal.SIGHUP)
    assert process.wait(HANG_TIMEOUT_SECONDS) == 0
    assert '"stopped"' in cluster.get_log_path(cluster.peers[0]).read_text()


def test_install_syncs_the_removal_of_its_copy_of_the_key(create_stopped_cluster, monkeypatch):
    cluster, synced_names = create_stopped_cluster(2), []
    sign_device(cluster.directory, "device")
    monkeypatch.setattr(
        enrollment, "sync_directory", lambda path: synced_names.append(set(os.listdir(path)))
    )

    run_command("membership", "install", "device", "certificates.json")

    assert synced_names[-1] == set(os.listdir("device"))
