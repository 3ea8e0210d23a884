"""`tallynet keys`, and the enrollment example, against real peers."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tallynet.client import Client
from tallynet.cluster import signer
from tallynet.cluster.launcher import start_cluster
from tallynet.cluster.manifest import load_cluster
from tallynet.cluster.processes import stop_cluster
from tallynet.runtime.directory import load_peer_directory
from tests.cli.key_orders import (
    add_key,
    sign_device,
    sign_order,
    submit_orders,
)
from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    create_clients,
    run_command,
    submit_votes,
    wait_until,
)

pytestmark = pytest.mark.usefixtures("work_in_temporary_directory")

EXAMPLE_PATH = Path(__file__).parents[2] / "examples" / "enroll_devices.sh"


def test_example_enrolls_devices_that_outlast_their_key(create_running_cluster, free_ports):
    cluster = create_running_cluster(2)
    key_id = add_key(cluster, capacity=3)
    assert f"enrollment key {key_id}, for peers 2 to 4" in submit_orders(cluster)
    (cluster.directory / "operator.key").rename("safe.key")
    search_path = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]])
    subprocess.run(
        [EXAMPLE_PATH, "enroller", "devices", "2", str(free_ports[0])],
        env=os.environ | {"PATH": search_path},
        check=True,
        timeout=HANG_TIMEOUT_SECONDS,
    )
    Path("safe.key").rename(cluster.directory / "operator.key")
    clients = create_clients(cluster)
    clients |= {2 + number: Client.from_peer_directory(f"devices/{number}") for number in (0, 1)}

    sign_order("revoke", cluster, key_id)
    sign_order("rotate", cluster)
    assert "operator key" in submit_orders(cluster)
    sign_device("enroller", "late", api_port=free_ports[2])
    run_command("membership", "install", "late", "certificates.json")
    start_cluster(load_cluster(Path("late")), wait_until_ready=False)
    log_paths = [cluster.get_log_path(peer) for peer in cluster.peers]
    wait_until(lambda: any("is rotated or revoked" in path.read_text() for path in log_paths))
    wait_until(lambda: Client.from_peer_directory("late").get_status().cause == "void_certificate")
    peer_option = ("--peer", cluster.get_peer_directory(cluster.peers[0]))
    assert "is revoked" in sign_device("enroller", "late", *peer_option, exit_code=1)

    submit_votes(clients, 1)
    assert clients[0].get_record(1, HANG_TIMEOUT_SECONDS).participants == [0, 1, 2, 3]
    assert [member.first_round for member in clients[0].get_members().members] == [1] * 4
    assert "no mismatch" in run_command("audit", cluster.directory, "--round", 1)
    run_command("membership", "revoke", cluster.directory, 3, "--output", "removals.json")
    run_command("membership", "submit", peer_option[1], "removals.json")
    wait_until(lambda: clients[0].get_status().registered_count == 3)
    stop_cluster(device := load_cluster(Path("devices/1")))
    shutil.rmtree("devices/1/state")  # now it knows neither the rotation nor its removal
    start_cluster(device, wait_until_ready=False)
    wait_until(lambda: clients[3].get_status().cause == "removed")


def test_wiped_server_accepts_devices_of_a_key_that_it_has_lost(create_running_cluster, free_ports):
    cluster = create_running_cluster(1)
    sign_order("rotate", cluster)
    add_key(cluster)
    submit_orders(cluster)
    sign_device("enroller", "device", api_port=free_ports[0])
    run_command("membership", "install", "device", "certificates.json")
    start_cluster(load_cluster(Path("device")), timeout_seconds=HANG_TIMEOUT_SECONDS)

    stop_cluster(cluster)
    shutil.rmtree(cluster.get_peer_directory(cluster.peers[0]) / "state")
    start_cluster(cluster, wait_until_ready=False)
    wait_until(lambda: cluster.peers[0].create_client().get_status().registered_count == 2)


def test_keys_issue_disjoint_indices_and_an_enrollment_key_nothing_else(create_stopped_cluster):
    cluster = create_stopped_cluster(2)
    add_key(cluster, "first", capacity=1)
    add_key(cluster, "second")
    assert "peer 5:" in sign_device(cluster.directory, "a")
    assert "peer 3:" in sign_device("second", "b")
    assert "peer 2:" in sign_device("first", "c")
    assert "has 0 unused indices" in sign_device("first", "d", exit_code=1)
    for command in (("membership", "revoke", "first", 0), ("keys", "rotate", "first")):
        assert "has no operator.key" in run_command(*command, "--output", "x", exit_code=1)
    operator_key = (cluster.directory / "operator.key").read_bytes()
    assert not any(operator_key in path.read_bytes() for path in Path("first").iterdir())
    assert "expected one of" in sign_order("revoke", cluster, "00", exit_code=1)
    assert "already exists" in sign_order("add", cluster, "first", exit_code=1)


def test_certificate_of_a_rotated_key_is_renewed(create_stopped_cluster):
    cluster = create_stopped_cluster(2)
    configs = []
    for _ in range(2):
        assert "peer 2:" in sign_device(cluster.directory, "device")
        run_command("membership", "install", "device", "certificates.json")
        configs.append(load_peer_directory(Path("device")).config)
        sign_order("rotate", cluster)
    assert [len(config.key_orders) for config in configs] == [0, 1]
    assert configs[0].api_token == configs[1].api_token


@pytest.mark.parametrize("function_name", ["write_ledger", "sync_directory"])
def test_interrupted_rotation_leaves_a_usable_key(
    create_stopped_cluster, monkeypatch, function_name
):
    cluster, function = create_stopped_cluster(1), getattr(signer, function_name)

    def call_and_fail(*arguments):
        function(*arguments)
        raise OSError("interrupted")

    with monkeypatch.context() as patches:
        patches.setattr(signer, function_name, call_and_fail)
        sign_order("rotate", cluster, exit_code=1)
    assert sign_order("list", cluster).count("operator key") == 2
    assert len(json.loads(Path("orders.json").read_text())) == 1
    assert not (cluster.directory / signer.NEXT_OPERATOR_KEY_NAME).exists()


def test_order_of_a_replaced_key_is_refused(create_running_cluster):
    cluster = create_running_cluster(1)
    shutil.copytree(cluster.directory, "backup", ignore=shutil.ignore_patterns("peers", "logs"))
    sign_order("rotate", cluster)
    submit_orders(cluster)
    submit_orders(cluster)
    run_command("keys", "rotate", "backup", "--output", "orders.json")
    assert "not signed with the current operator key" in submit_orders(cluster, exit_code=1)


def test_removal_of_an_index_that_a_key_has_not_issued_is_refused(create_running_cluster):
    cluster = create_running_cluster(2)
    add_key(cluster, capacity=3)
    submit_orders(cluster)
    run_command("membership", "revoke", cluster.directory, 3, "--output", "removals.json")
    submit = ("membership", "submit", cluster.get_peer_directory(cluster.peers[0]), "removals.json")
    client = cluster.peers[0].create_client()

    assert "no device is registered as peer 3" in run_command(*submit, exit_code=1)
    assert client.get_members().removed == []

    assert "No device was registered as peer 3" in run_command(*submit, "--allow-unregistered")
    assert client.get_members().removed == [3]
