"""Key orders, joins and removals that only the chain that a recovery abandons has."""

import shutil
from types import SimpleNamespace

import pytest

from tallynet.client import Client
from tallynet.cluster.key_orders import submit_orders
from tallynet.cluster.ledger import read_ledger
from tallynet.embedding import EmbeddedPeer
from tallynet.errors import OperatorError
from tallynet.runtime.api.diagnosis import HEALTHY_CAUSES
from tallynet.runtime.limits import TransportLimits
from tests.cli.membership import create_request
from tests.cluster.support import HANG_TIMEOUT_SECONDS, run_command, wait_until
from tests.operations.backups import Network, back_up_peers, restore_path

SERVERS = range(3)
UNUSED_PORT = 5000  # of a device that never runs


@pytest.fixture
def network(create_running_cluster, tmp_path):
    """Three servers with a backup after round 1, and the signed device 3, which has not joined."""
    network = Network(create_running_cluster(len(SERVERS), straggler_timeout_seconds=1.0))
    network.run_round(SERVERS, 1, 1)
    request = create_request(tmp_path / "device", UNUSED_PORT)
    run_command("membership", "sign", network.directory, request, "--output", tmp_path / "out.json")
    back_up_peers(network, SERVERS, tmp_path / "backup")
    return network


def submit_change(network, tmp_path, group, command, *arguments):
    path = tmp_path / "change.json"
    run_command(group, command, network.directory, *arguments, "--output", path)
    run_command(group, "submit", network.get_path(0), path)


def list_key_orders(network):
    """The command also merges the decisions into the ledger."""
    return run_command("keys", "list", network.directory, "--peer", network.get_path(0))


def restore_and_recover(network, tmp_path, exit_code=0):
    network.stop_peers(SERVERS)
    for index in SERVERS:
        backup_path = tmp_path / "backup" / str(index) / "state"
        restore_path(backup_path, network.get_path(index) / "state", is_in_place=False)
    network.start_peers(SERVERS, is_ready=False)
    return network.recover(0, "--after-round=1", exit_code=exit_code)


def test_signing_continues_after_a_recovery_has_abandoned_a_merged_order(network, tmp_path):
    submit_change(network, tmp_path, "keys", "add", tmp_path / "enroller")
    list_key_orders(network)
    network.run_round(SERVERS, 2, 2)
    list_key_orders(network)
    restore_and_recover(network, tmp_path)
    submit_change(network, tmp_path, "keys", "rotate")
    network.run_round(SERVERS, 2, 3)

    assert "not seen in a decision" not in list_key_orders(network)
    actions = [order.action for order in read_ledger(network.directory).applied_orders]
    assert actions == ["enroll", "publish", "rotate"]  # the key may have enrolled phones


def test_recovery_keeps_an_enrollment_key_revoked(network, tmp_path):
    submit_change(network, tmp_path, "keys", "add", tmp_path / "enroller")
    shutil.rmtree(tmp_path / "backup")
    back_up_peers(network, SERVERS, tmp_path / "backup")
    key_id = list_key_orders(network).split("enrollment key ")[1][:16]
    submit_change(network, tmp_path, "keys", "revoke", key_id)

    restore_and_recover(network, tmp_path)

    assert [key.is_revoked for key in network.clients[0].get_members().enrollment_keys] == [True]


@pytest.mark.parametrize("is_merged", [True, False])
def test_recovery_repeats_or_names_a_reverted_removal(network, tmp_path, is_merged):
    submit_change(network, tmp_path, "membership", "revoke", 3)
    if is_merged:
        list_key_orders(network)

    output = restore_and_recover(network, tmp_path)

    assert network.clients[0].get_members().removed == [3] * is_merged
    assert ("the removal of peer 3 is signed, but is in no decision" in output) != is_merged


def test_failed_server_list_does_not_skip_a_reverted_removal(network, tmp_path, monkeypatch):
    """admin-3."""

    def refuse_list(*_):
        raise OperatorError("the list has failed")

    submit_change(network, tmp_path, "membership", "revoke", 3)
    list_key_orders(network)
    monkeypatch.setattr("tallynet.cli.recover.publish_recovery", refuse_list)

    output = restore_and_recover(network, tmp_path, exit_code=1)

    assert "the list has failed" in output
    assert network.clients[0].get_members().removed == [3]


def sign_unsubmitted_settings(network, monkeypatch):
    arguments = ("settings", "set", network.directory, network.get_path(0), "--retained-rounds=1")
    with monkeypatch.context() as patch:
        patch.setattr(Client, "submit_key_orders", lambda *_: None)
        run_command(*arguments, "--timeout=0.1", exit_code=1)
    return read_ledger(network.directory).pending_orders


def test_withdrawn_order_in_a_survivors_memory_never_applies(network, monkeypatch):
    """admin-1."""
    orders, client = sign_unsubmitted_settings(network, monkeypatch), network.clients[0]
    network.stop_peers([1, 2])
    client.submit_key_orders(orders)
    wait_until(lambda: client.get_status().cause not in HEALTHY_CAUSES)

    output = network.recover(0, "--lost=1", "--lost=2", "--after-round=1")

    wait_until(lambda: client.get_status().key_sequence >= orders[-1].sequence)
    assert "withdraws" in output and "not withdrawn" not in output
    assert not client.get_settings().orders
    assert "withdrawal of settings orders" in list_key_orders(network)


@pytest.mark.parametrize("is_adopted", [False, True])
def test_ledger_keeps_an_order_that_the_peers_record_during_a_recovery(
    network, monkeypatch, is_adopted
):
    """admin-1 and retest-2. An adopted proposal or the returning servers end the height."""
    orders, client = sign_unsubmitted_settings(network, monkeypatch), network.clients[0]
    network.stop_peers([1, 2])
    wait_until(lambda: client.get_status().cause not in HEALTHY_CAUSES)

    def record_orders(*_):
        height = client.get_status().undecided_height
        network.start_peers([1, 2])
        submit_orders(client, orders, HANG_TIMEOUT_SECONDS)
        return range(height, client.get_status().undecided_height)

    monkeypatch.setattr("tallynet.cli.recover.recover_network", record_orders)
    result = SimpleNamespace(ballot_heights=[client.get_status().undecided_height] * is_adopted)
    monkeypatch.setattr(Client, "prepare_recovery", lambda *_: result)

    output = network.recover(0, "--after-round=1")

    assert ("they are not withdrawn: retained_round_count = 1." in output) == is_adopted
    assert "withdraws" not in output
    ledger = read_ledger(network.directory)
    assert [*ledger.applied_orders, *ledger.pending_orders][:1] == orders


def test_refused_recovery_leaves_the_ledger_unchanged(network, monkeypatch):
    """admin-4."""
    sign_unsubmitted_settings(network, monkeypatch)
    ledger = read_ledger(network.directory)
    network.stop_peers([1, 2])
    wait_until(lambda: network.clients[0].get_status().cause not in HEALTHY_CAUSES)

    output = network.recover(0, "--after-round=1", "--timeout=5", exit_code=1)

    assert "the recovery has not finished" in output
    assert read_ledger(network.directory) == ledger


def sign_and_install_certificate(directory, request_path):
    path = request_path.with_name("certificates.json")
    run_command("membership", "sign", directory, request_path, "--output", path)
    run_command("membership", "install", request_path.parent, path)


def test_reverted_join_with_a_rotated_key_has_a_working_remedy(
    network, tmp_path, free_ports, monkeypatch
):
    request_path = create_request(phone_path := tmp_path / "phone", free_ports[0], "--intermittent")
    sign_and_install_certificate(network.directory, request_path)
    with EmbeddedPeer(phone_path) as phone:
        phone.wait_until_ready(HANG_TIMEOUT_SECONDS)
    submit_change(network, tmp_path, "keys", "rotate")
    restore_and_recover(network, tmp_path)

    # A duplicate exits after this delay. This peer must keep serving its status.
    limits = TransportLimits(excluded_dial_delay_seconds=0)
    monkeypatch.setattr("tallynet.runtime.driver.TransportLimits", lambda: limits)
    with EmbeddedPeer(phone_path) as phone:
        wait_until(lambda: phone.client.get_status().cause == "void_certificate")
        assert "`tallynet membership sign` and `install`" in phone.client.get_status().remedy

    sign_and_install_certificate(network.directory, request_path)
    (phone_path / "state").rename(tmp_path / "old-state")
    with EmbeddedPeer(phone_path) as phone:
        assert phone.wait_until_ready(HANG_TIMEOUT_SECONDS).registered_count == len(SERVERS) + 1
        assert phone.client.get_labels(1, HANG_TIMEOUT_SECONDS)[0] == 1


def test_reverted_join_with_a_revoked_key_has_a_working_remedy(network, tmp_path, free_ports):
    submit_change(network, tmp_path, "keys", "add", tmp_path / "enroller")
    key_id = list_key_orders(network).split("enrollment key ")[1][:16]
    request_path = create_request(tmp_path / "phone", free_ports[0], "--intermittent")
    sign_and_install_certificate(tmp_path / "enroller", request_path)
    with EmbeddedPeer(request_path.parent) as phone:
        phone.wait_until_ready(HANG_TIMEOUT_SECONDS)
    submit_change(network, tmp_path, "keys", "revoke", key_id)
    restore_and_recover(network, tmp_path)

    with EmbeddedPeer(request_path.parent) as phone:
        wait_until(lambda: phone.client.get_status().cause == "void_certificate")
        assert "key is revoked, make a new request" in phone.client.get_status().remedy

    request_path = create_request(tmp_path / "new-phone", free_ports[0], "--intermittent")
    sign_and_install_certificate(network.directory, request_path)
    with EmbeddedPeer(request_path.parent) as phone:
        assert phone.wait_until_ready(HANG_TIMEOUT_SECONDS).registered_count == len(SERVERS) + 1
