"""Orders that `keys submit` or a recovery sends again."""

import contextlib
import fcntl
import subprocess
import sys

import pytest

from tallynet.client import ApiError, Client
from tallynet.cluster import key_orders
from tallynet.cluster.ledger import read_ledger
from tallynet.cluster.server_lists import read_network_keyring
from tallynet.runtime.directory import SERVER_LIST_NAME, read_genesis
from tallynet.runtime.files import lock_directory
from tests.cluster.support import HANG_TIMEOUT_SECONDS, run_command
from tests.gateway.processes import create_network
from tests.operations.restorable_network import RestorableNetwork


@pytest.fixture
def network(tmp_path):
    with create_network(tmp_path / "network", 1, 1) as processes:
        processes.start_servers(processes.servers)
        yield RestorableNetwork(processes, tmp_path / "backups")


def test_submit_does_not_call_a_pending_settings_order_applied(network, tmp_path):
    """known-1."""
    orders = tmp_path / "orders.json"
    run_command("settings", "set", network.directory, network.peer_path, "--retained-rounds=1")
    run_command("keys", "list", network.directory, "--output", orders)

    output = run_command("keys", "submit", network.peer_path, orders)

    assert "has recorded order" in output and "has applied" not in output


@pytest.mark.parametrize("lost_peers", [[], [1]])
def test_recovery_reaches_a_rotation_beyond_one_message(
    start_network, tmp_path, monkeypatch, lost_peers
):
    """known-6."""
    network = start_network(1 + len(lost_peers), 1)
    monkeypatch.setattr(key_orders, "MAX_ORDER_COUNT", 2)
    orders = tmp_path / "orders.json"
    network.back_up_servers("backup")
    for index in range(2):
        run_command("keys", "add", network.directory, tmp_path / str(index), "--output", orders)
    run_command("keys", "rotate", network.directory, "--output", orders)
    run_command("keys", "submit", network.peer_path, orders)
    network.restore_servers("backup")
    for index in lost_peers:
        network.network.kill_server(index)
    options = ["--after-round=0", *(f"--lost={index}" for index in lost_peers)]

    run_command("cluster", "recover", network.directory, network.peer_path, *options)

    listing = network.client.get_members()
    assert (len(listing.enrollment_keys), listing.removed) == (2, lost_peers)


def test_submit_names_a_recovery_as_the_cause_of_a_skipped_order(network, tmp_path):
    network.back_up_servers("backup")
    run_command("settings", "set", network.directory, network.peer_path, "--retained-rounds=1")
    orders = tmp_path / "orders.json"
    run_command("keys", "add", network.directory, tmp_path / "enroller", "--output", orders)
    network.restore_servers("backup")
    network.run_recovery(0)

    output = " ".join(run_command("keys", "submit", network.peer_path, orders, exit_code=1).split())

    assert "settings retained_round_count = 1, because a recovery has withdrawn it" in output


def is_directory_locked(path):
    try:
        with lock_directory(path, fcntl.LOCK_EX | fcntl.LOCK_NB):
            return False
    except BlockingIOError:
        return True


def test_concurrent_command_does_not_submit_a_refused_order(network, monkeypatch):
    """orders-40. The second command starts between the first one's signature and its request."""
    processes = []
    arguments = ("settings", "set", network.directory, network.peer_path)

    def submit_during_second_command(*_):
        monkeypatch.undo()
        command = [sys.executable, "-m", "tallynet", *arguments, "--retained-rounds=50"]
        is_blocked = is_directory_locked(network.directory)
        processes.append(process := subprocess.Popen(command))
        if not is_blocked:
            process.wait(HANG_TIMEOUT_SECONDS)
        raise ApiError(422, "invalid_order", "the order is invalid")

    monkeypatch.setattr(Client, "submit_key_orders", submit_during_second_command)

    assert "nothing changes" in run_command(*arguments, "--straggler-timeout=7", exit_code=1)

    assert processes[0].wait(HANG_TIMEOUT_SECONDS) == 0
    changes = [order.changes for order in network.client.get_settings().orders]
    assert changes == [{"retained_round_count": 50}]


def test_server_list_of_a_refused_order_is_never_in_an_unlocked_ledger(start_network, monkeypatch):
    """retest7-3. A concurrent command would submit it."""
    network, pending_orders = start_network(1, 1, minimum_label_votes=3), []

    @contextlib.contextmanager
    def record_pending_orders(directory):
        pending_orders.extend(read_ledger(directory).pending_orders)
        with lock_directory(directory):
            yield

    def refuse_orders(_, orders):
        assert [order.action for order in orders] == ["publish", "configure"]
        raise ApiError(422, "invalid_order", "the order is invalid")

    monkeypatch.setattr("tallynet.cluster.signer.lock_directory", record_pending_orders)
    monkeypatch.setattr(Client, "submit_key_orders", refuse_orders)
    arguments = ("settings", "set", network.directory, network.peer_path, "--minimum-label-votes=2")
    known_orders = read_ledger(network.directory).pending_orders

    assert "nothing changes" in run_command(*arguments, exit_code=1)

    pending_orders += read_ledger(network.directory).pending_orders
    assert [order for order in pending_orders if order not in known_orders] == []


@pytest.mark.parametrize("quorum_percent", [70, 100])
def test_retry_submits_the_server_list_of_the_interrupted_command(
    start_network, monkeypatch, quorum_percent
):
    """retest10-4. The peer checks only the last order, and a mock refuses a quorum of 100%."""
    network = start_network(1, 1, minimum_label_votes=3, quorum_percent=70)
    options = ("--minimum-label-votes=1", f"--quorum-percent={quorum_percent}")
    arguments = ("settings", "set", network.directory, network.peer_path, *options)
    submit_key_orders, is_refused = Client.submit_key_orders, quorum_percent == 100

    def interrupt_request(*_):
        raise KeyboardInterrupt

    def check_last_order(client, orders):
        if is_refused and orders[-1].action == "configure":
            raise ApiError(422, "invalid_order", "the order is invalid")
        return submit_key_orders(client, orders)

    monkeypatch.setattr(Client, "submit_key_orders", interrupt_request)
    run_command(*arguments, exit_code=1)
    monkeypatch.setattr(Client, "submit_key_orders", check_last_order)

    run_command(*arguments, exit_code=int(is_refused))

    lists = read_network_keyring(read_genesis(network.directory), network.client).server_lists
    assert [item.content.minimum_label_votes for item in lists] == ([3] if is_refused else [3, 1])
    assert (network.directory / SERVER_LIST_NAME).read_bytes() == lists[-1].signed.encode_record()
