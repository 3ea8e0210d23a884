"""`cluster recover` and the server lists, with old operator directories and killed commands."""

import contextlib
import json
import shutil
import subprocess
import sys

import pytest

from tallynet.client import Client
from tallynet.cluster import key_orders
from tallynet.cluster.ledger import Ledger, read_ledger
from tallynet.cluster.recovery import recover_network
from tallynet.cluster.server_lists import (
    read_network_keyring,
    save_server_list,
    sign_server_list,
    submit_server_list,
)
from tallynet.cluster.tickets import import_phones
from tallynet.protocol.records.settings_history import build_settings_order
from tallynet.runtime.directory import read_genesis
from tallynet.voter_protocol.keys import derive_signing_key
from tests.clients.phones import PythonPhone
from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    read_state,
    run_command,
    wait_until,
)
from tests.gateway.processes import TASK, create_network

PUBLIC_KEYS = [derive_signing_key(bytes([number])).public_key for number in range(3)]


@contextlib.contextmanager
def run_peer(path):
    with subprocess.Popen([sys.executable, "-m", "tallynet", "peer", "run", path]) as process:
        try:
            yield Client.from_peer_directory(path)
        finally:
            process.kill()


@pytest.mark.parametrize("has_old_ledger", [False, True])
def test_phone_follows_a_second_recovery_from_a_later_backup(start_network, has_old_ledger):
    """history-3, and with the old ledger operator-5."""
    network = start_network(2, 1)
    phone = PythonPhone(network.network.get_path(2), TASK)
    network.back_up_servers("early")
    network.run_round(1, 1)
    network.back_up_servers("late")
    old_directory = network.copy_operator_directory("operator")
    network.restore_servers("early")
    network.run_recovery(0)
    network.run_round(1, 2)
    assert "labels 1 2" in phone.run_visit()

    network.restore_servers("late")
    output = network.run_recovery(1, old_directory if has_old_ledger else None)

    assert f"discard their results from round {2 if has_old_ledger else 1}." in output
    assert phone.run_visit() == ["discard 1", "labels 1 2", "NOT_VOTED"]
    assert phone.read_labels(1)[0] == 1


def test_second_recovery_repeats_a_revocation_that_the_first_has_overtaken(start_network, tmp_path):
    """recovery-36."""

    def give_order(orders):
        key_orders.submit_orders(network.client, orders, HANG_TIMEOUT_SECONDS)
        return orders[-1]

    network = start_network(1, 1)
    revoked = give_order(key_orders.add_enrollment_key(network.directory, tmp_path / "first", 9))
    network.back_up_servers("backup")
    old_directory = network.copy_operator_directory("operator")
    key_id = key_orders.format_key_id(revoked.public_key)
    give_order(key_orders.revoke_enrollment_key(network.directory, key_id))
    lost = give_order(key_orders.add_enrollment_key(network.directory, tmp_path / "second", 9))
    network.restore_servers("backup")
    network.run_recovery(0, old_directory)
    while network.client.get_status().key_sequence < lost.sequence:
        run_command("gateway", "publish", old_directory, network.peer_path)

    output = network.run_recovery(0)

    keyring = read_network_keyring(read_genesis(network.directory), network.client)
    assert keyring.enrollment_orders == ()
    assert f"Revoked enrollment key {key_id} again" in output
    assert f"enroll {key_orders.format_key_id(lost.public_key)}" in output
    assert "Revoked" not in network.run_recovery(0)


def test_retry_publishes_the_list_although_the_restored_chain_has_no_phone(start_network):
    """operator-6."""
    network = start_network(1)
    network.run_round(1, 1)
    network.back_up_servers("backup")
    old_directory = network.copy_operator_directory("operator")
    import_phones(network.directory, network.client, PUBLIC_KEYS)
    network.restore_servers("backup")
    recover_network(old_directory, network.client, [], HANG_TIMEOUT_SECONDS)

    assert "discard their results from round 2." in network.run_recovery(1, old_directory)
    assert "server list" not in network.run_recovery(1, old_directory)


@pytest.mark.parametrize("has_authority", [False, True])
def test_ledger_without_phones_publishes_the_list_or_fails(start_network, has_authority):
    """operator-8."""
    network = start_network(1)
    old_directory = network.copy_operator_directory("operator")
    import_phones(network.directory, network.client, PUBLIC_KEYS)
    network.back_up_servers("backup")
    network.restore_servers("backup")
    if not has_authority:
        (old_directory / "gateway-authority.key").unlink()
        output = network.run_recovery(0, old_directory, exit_code=1)
        assert "has no gateway-authority.key" in output
        shutil.copy(network.directory / "gateway-authority.key", old_directory)

    network.run_recovery(0, old_directory)

    assert [item.first_replaced_round for item in network.read_lists()] == [0, 1]


def test_recovery_repeats_a_removal_with_its_confirmed_loss(start_network, tmp_path):
    """operator-11."""
    network, removals = start_network(1, 4), tmp_path / "removals.json"
    network.back_up_servers("backup")
    options = ("--confirm-loss", "--output", removals)
    run_command("membership", "revoke", network.directory, 2, 3, 4, *options)
    run_command("membership", "submit", network.peer_path, removals)
    run_command("keys", "list", network.directory)
    network.restore_servers("backup")

    network.run_recovery(0)

    assert network.client.get_members().removed == [2, 3, 4]
    assert network.read_lists()[-1].first_replaced_round == 1


def test_recovery_omits_a_listed_server_that_is_not_registered(start_network, tmp_path):
    """operator-12."""
    network = start_network(2, 1)
    network.back_up_servers("backup")
    network.publish_list("--add", network.sign_gateway(tmp_path / "server"))
    network.restore_servers("backup")

    network.run_recovery(0)

    assert [len(item.servers) for item in network.read_lists()] == [2, 3, 2]


def test_decision_during_the_command_is_no_recovery(start_network, monkeypatch):
    """operator-15."""
    network = start_network(1, 1)
    submit_recovery = type(network.client).submit_recovery

    def submit_after_checkpoint(*arguments):
        monkeypatch.undo()
        import_phones(network.directory, network.client, PUBLIC_KEYS)
        return submit_recovery(*arguments)

    monkeypatch.setattr(type(network.client), "submit_recovery", submit_after_checkpoint)

    assert "has aborted nothing" in network.run_recovery(0)
    assert len(network.read_lists()) == 1


def test_list_whose_quorum_has_never_run_is_refused(start_network, tmp_path):
    """reports-3."""
    network = start_network(1, 1)

    output = network.publish_list("--add", network.sign_gateway(tmp_path / "server"), exit_code=1)

    assert "has peer 2, unregistered or unreachable" in output
    assert read_ledger(network.directory).pending_orders == []


def test_list_that_a_concurrent_one_follows_is_published(start_network):
    """reports-9."""
    network = start_network(1, 1)
    first, second = (sign_server_list(network.directory, network.client) for _ in range(2))
    submit_server_list(network.directory, network.client, second, HANG_TIMEOUT_SECONDS)

    assert save_server_list(network.directory, network.client, first[-1]).content.sequence == 2
    assert (network.directory / "server_list.bin").read_bytes() == second[-1].server_list


def test_removal_from_the_list_can_be_repeated(start_network):
    """operator-16: no peer has the first order."""
    network = start_network(2, 1)
    sign_server_list(network.directory, network.client, removed=[1])

    for _ in range(2):
        assert "has peer 0, with a quorum of 1" in network.publish_list("--remove", 1)
    assert "does not have peer 7" in network.publish_list("--remove", 7, exit_code=1)


def test_repeated_settings_command_submits_the_unrecorded_order(start_network, monkeypatch):
    """operator-16: a second order for the same `cluster_version` would be refused."""
    network = start_network(1)
    arguments = ("settings", "set", network.directory, network.peer_path, "--retained-rounds=50")
    with monkeypatch.context() as patch:
        patch.setattr(type(network.client), "submit_key_orders", lambda *_: None)
        run_command(*arguments, "--timeout=0.1", exit_code=1)

    run_command(*arguments)

    assert len(network.client.get_settings().orders) == 1


def test_orders_beyond_one_message_are_applied_and_recovered(start_network, tmp_path, monkeypatch):
    """guards-5."""
    monkeypatch.setattr(key_orders, "MAX_ORDER_COUNT", 2)
    network, orders = start_network(1, 1), tmp_path / "orders.json"
    network.back_up_servers("backup")
    for index in range(3):
        run_command("keys", "add", network.directory, tmp_path / str(index), "--output", orders)
    run_command("keys", "submit", network.peer_path, orders)
    network.restore_servers("backup")

    network.run_recovery(0)

    wait_until(lambda: len(network.client.get_members().enrollment_keys) == 3)
    assert network.read_lists()[-1].first_replaced_round == 1


@pytest.mark.parametrize("is_applied", [False, True])
def test_recovery_repeats_only_a_settings_order_that_was_seen_applied(start_network, is_applied):
    """operator-23."""
    network = start_network(1)
    network.back_up_servers("backup")
    run_command("settings", "set", network.directory, network.peer_path, "--retained-rounds=1")
    if is_applied:
        network.run_round(1, 1)
        run_command("keys", "list", network.directory)
    network.restore_servers("backup")

    output = network.run_recovery(0)

    assert ("if you need them: retained_round_count = 1." in output) != is_applied
    assert len(network.client.get_settings().orders) == is_applied


@pytest.mark.parametrize("is_refreshed", [True, False])
def test_ledger_of_release_0_3_0_learns_the_verdicts_that_it_has_skipped(
    start_network, is_refreshed
):
    """upgrade-33. Only the refresh can keep an order with a quorum."""
    network = start_network(1)
    network.back_up_servers("backup")
    options = ["--retained-rounds=1", *["--quorum-percent=100"] * is_refreshed]
    run_command("settings", "set", network.directory, network.peer_path, *options)
    network.run_round(1, 1)
    run_command("keys", "list", network.directory)
    ledger = json.loads((path := network.directory / "ledger.json").read_text())
    names = list(ledger)
    release_names = names[: names.index("phone_cohorts") + 1]
    path.write_text(json.dumps({name: ledger[name] for name in release_names}))
    if is_refreshed:
        run_command("keys", "list", network.directory)
    network.restore_servers("backup")

    output = network.run_recovery(0)

    assert "withdraws" not in output
    orders = network.client.get_settings().orders  # the retention is repeated without its quorum
    assert [len(order.changes) for order in orders] == ([2, 1] if is_refreshed else [1])


def test_network_without_phones_outlives_its_listed_servers(start_network, tmp_path):
    """operator-26."""
    network, path = start_network(1, minimum_label_votes=3), tmp_path / "server"
    request, removals = network.sign_gateway(path), tmp_path / "removals.json"
    run_command("gateway", "certify", network.directory, request, "--output", path / "gateway.crt")
    with run_peer(path) as client:
        wait_until(lambda: read_state(client) == "ready")
        options = ("--allow-single-server", "--output", removals)
        run_command("membership", "revoke", network.directory, 0, *options)
        run_command("membership", "submit", path, removals)
        wait_until(lambda: client.get_members().removed == [0])

        run_command("settings", "set", network.directory, path, "--minimum-label-votes=2")
        output = run_command("gateway", "publish", network.directory, path, "--add", request)

    assert "has peer 1, with a quorum of 1" in output


def test_certify_creates_no_second_authority(tmp_path):
    """leads-8."""
    with create_network(tmp_path / "network", 1, 0) as network:
        for path in network.directory.glob("gateway-authority.*"):
            path.unlink()
        run_command("gateway", "enable", network.get_path(0))
        request = network.get_path(0) / "gateway-request.json"
        arguments = ("gateway", "certify", network.directory, request, "--output", tmp_path / "crt")

        assert "has no gateway-authority.key" in run_command(*arguments, exit_code=1)
        assert list(network.directory.glob("gateway-authority.*")) == []


@pytest.mark.parametrize("last_change", [{"quorum_percent": 100}, None])
def test_ledger_of_release_0_3_0_keeps_no_order_before_a_doubtful_one(last_change):
    """upgrade-33. The later order may have undone the first. None: it is not recorded."""
    first = build_settings_order({"retained_round_count": 1}, 1)
    last = build_settings_order(last_change or {"retained_round_count": 100}, 2)
    ledger = Ledger(merged_height=9, applied_orders=[first])
    (ledger.applied_orders if last_change else ledger.pending_orders).append(last)

    assert ledger.withdraw_doubtful_orders(0) == [first, last]
