"""Orders that `keys submit` or a recovery sends again."""

import pytest

from tallynet.cluster import key_orders
from tests.cluster.support import run_command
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known-6: one message of orders")
def test_recovery_reaches_a_rotation_beyond_one_message(network, tmp_path, monkeypatch):
    monkeypatch.setattr(key_orders, "MAX_ORDER_COUNT", 2)
    orders = tmp_path / "orders.json"
    network.back_up_servers("backup")
    for index in range(2):
        run_command("keys", "add", network.directory, tmp_path / str(index), "--output", orders)
    run_command("keys", "rotate", network.directory, "--output", orders)
    run_command("keys", "submit", network.peer_path, orders)
    network.restore_servers("backup")

    network.run_recovery(0)
