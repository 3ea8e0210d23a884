"""The settings after `cluster recover`, when a backup precedes the operator's orders."""

import hashlib

import numpy as np
import pytest

from tallynet.client import PermissionRequiredError
from tallynet.cluster.launcher import start_cluster
from tallynet.cluster.processes import stop_cluster
from tests.cluster.support import HANG_TIMEOUT_SECONDS, PROBE_COUNT, run_command


def change_settings(network, *options):
    run_command("settings", "set", network.directory, network.peer_path, *options)


def run_round_without_last_server(network, round_number):
    """Its `Final` refuses a quorum of 100%."""
    for client in (network.network.clients[index] for index in (0, 1)):
        client.submit_vote(round_number, np.full(PROBE_COUNT, 1), HANG_TIMEOUT_SECONDS)
    network.client.get_labels(round_number, HANG_TIMEOUT_SECONDS)


@pytest.mark.parametrize("state", ["pending in the backup", "seen applied", "not seen applied"])
def test_first_round_after_a_recovery_has_the_raised_minimum(start_network, state):
    """recovery-41."""
    network = start_network(1)
    network.run_round(1, 1)
    if state != "pending in the backup":
        network.back_up_servers("backup")
    change_settings(network, "--minimum-label-votes=2")
    if state == "pending in the backup":
        network.back_up_servers("backup")
    network.run_round(2, 1)
    if state == "seen applied":
        run_command("keys", "list", network.directory)
    network.restore_servers("backup")

    output = network.run_recovery(1)

    for round_number in (2, 3):
        network.run_round(round_number, 1)
        assert set(network.client.get_labels(round_number)) == {-1}
        with pytest.raises(PermissionRequiredError):
            network.client.get_tally(round_number)
    assert set(network.client.get_labels(1)) == {1}
    assert "withdraw" not in output


def test_peer_catches_up_across_a_recovery_that_has_raised_the_minimum(start_network):
    """recovery-41: the encoding of the labels depends on the minimum."""
    network = start_network(3)
    network.back_up_servers("backup")
    change_settings(network, "--minimum-label-votes=2")
    network.restore_servers("backup")
    network.run_recovery(0)
    network.run_round(1, 1)
    servers, client = network.network.cluster.select_peers([2]), network.network.clients[2]
    stop_cluster(servers)
    (path := network.network.get_path(2) / "state").rename(path.with_name("old-state"))

    start_cluster(servers)

    assert set(client.get_labels(1, HANG_TIMEOUT_SECONDS)) == {1}
    assert client.get_settings(1).settings.minimum_label_votes == 2
    assert "labels" not in (network.directory / "logs/0002.log").read_text()


def test_first_round_after_a_recovery_has_the_ordered_signed_reads(start_network):
    """recovery-41. A lowered minimum, a quorum, a target and a timeout await the `Final`."""
    network = start_network(1, minimum_label_votes=2, requires_signed_reads=False)
    network.back_up_servers("backup")
    first = network.client.get_settings().settings
    options = ("--target-participation-percent=90", "--target-timeout=5", "--signed-reads")
    change_settings(network, *options, "--minimum-label-votes=1")
    change_settings(network, "--quorum-percent=80")
    network.run_round(1, 1)
    run_command("keys", "list", network.directory)
    network.restore_servers("backup")

    network.run_recovery(0)

    settings = network.client.get_settings().settings
    assert settings.target_participation_percent == first.target_participation_percent != 90
    assert settings.target_timeout_seconds == first.target_timeout_seconds != 5
    assert settings.requires_signed_reads
    assert (settings.minimum_label_votes, settings.quorum_percent) == (2, 60)


def test_refusal_of_a_repeated_quorum_reverts_no_other_setting(start_network):
    """recovery-42."""
    network = start_network(3)
    network.back_up_servers("backup")
    change_settings(network, "--quorum-percent=100", "--minimum-label-votes=2")
    network.run_round(1, 1)
    run_command("keys", "list", network.directory)
    network.restore_servers("backup")

    output = network.run_recovery(0)

    run_round_without_last_server(network, 1)
    answer = network.client.get_settings()
    assert answer.settings.minimum_label_votes == 2
    assert [order.state for order in answer.orders] == ["refused", "applied"]
    assert "can refuse these again: quorum_percent = 100." in output


def test_recovery_names_a_task_file_that_no_backup_has(start_network, tmp_path):
    """recovery-43."""
    client = (network := start_network(1)).client
    (path := tmp_path / "task").write_bytes(b"task")
    file_digest = hashlib.sha256(b"task").hexdigest()
    network.back_up_servers("backup")
    sizes = (f"--probes={PROBE_COUNT}", "--classes=5")
    run_command("task", "publish", network.directory, network.peer_path, path, *sizes)
    client.submit_vote(1, np.full(PROBE_COUNT, 1), HANG_TIMEOUT_SECONDS, None, file_digest)
    client.get_labels(1, HANG_TIMEOUT_SECONDS)
    run_command("keys", "list", network.directory)
    network.restore_servers("backup")

    output = network.run_recovery(0)

    assert file_digest in output and "`tallynet task restore`" in output
    run_command("task", "restore", network.peer_path, path)
    assert "task restore" not in network.run_recovery(0)


def test_second_recovery_repeats_no_value_of_a_withdrawn_order(start_network):
    """retest7-1."""
    network = start_network(1)
    network.back_up_servers("backup")
    options = ("--quorum-percent=100", "--retained-rounds=1", "--minimum-label-votes=2")
    change_settings(network, *options)

    for _ in range(2):
        network.restore_servers("backup")
        network.run_recovery(0)
        network.run_round(1, 1)
        run_command("keys", "list", network.directory)

    orders = network.client.get_settings().orders
    assert [order.changes for order in orders] == [{"minimum_label_votes": 2}]


def test_refused_order_does_not_lower_a_minimum_that_is_pending_in_the_backup(start_network):
    """retest7-2."""
    network = start_network(3)
    change_settings(network, "--minimum-label-votes=3")
    network.back_up_servers("backup")
    network.run_round(1, 1)
    change_settings(network, "--minimum-label-votes=2", "--quorum-percent=100")
    run_round_without_last_server(network, 2)
    network.restore_servers("backup")

    network.run_recovery(0)

    run_round_without_last_server(network, 1)
    assert network.client.get_settings().settings.minimum_label_votes == 3


def test_recovered_round_does_not_wait_for_a_target_that_was_lowered_again(start_network):
    """recovery-46 and retest10-1. The ledger has seen only the first order applied."""
    network = start_network(3)
    network.back_up_servers("backup")
    change_settings(network, "--target-participation-percent=100")
    network.run_round(1, 1)
    change_settings(network, "--target-participation-percent=60", "--quorum-percent=60")
    network.restore_servers("backup")

    output = network.run_recovery(0)

    assert network.client.get_settings().settings.target_participation_percent < 100
    assert "withdraws" in output and "target_participation_percent = 60" in output
    change_settings(network, "--target-participation-percent=60")
    for round_number in (1, 2):
        run_round_without_last_server(network, round_number)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="recovery-47")
def test_recovered_round_has_a_target_that_was_lowered_after_the_backup(start_network):
    network = start_network(1, target_participation_percent=100)
    network.back_up_servers("backup")
    change_settings(network, "--target-participation-percent=70")
    network.run_round(1, 1)
    run_command("keys", "list", network.directory)
    network.restore_servers("backup")

    network.run_recovery(0)

    assert network.client.get_settings().settings.target_participation_percent == 70
