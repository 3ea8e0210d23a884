"""Backups, moves and dead peers, with real processes and the procedures of docs/operations.md."""

import os
import shutil

import numpy as np
import pytest

from tallynet.client import Client, ClientError
from tallynet.cluster.ledger import read_ledger
from tallynet.cluster.manifest import load_cluster
from tallynet.cluster.processes import stop_cluster
from tallynet.cluster.recovery import recover_network
from tallynet.protocol.interface import Key, Table
from tallynet.runtime.directory import read_genesis
from tests.cli.membership import create_request
from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    PROBE_COUNT,
    read_state,
    run_command,
    wait_until,
)
from tests.operations.backups import (
    Network,
    back_up_peers,
    restore_path,
)
from tests.runtime.storage_faults import damage_row


@pytest.fixture
def create_network(create_running_cluster):
    """Return a function that creates a network in which round 1 is final, with the label 1."""

    def create(peer_count):
        network = Network(create_running_cluster(peer_count, straggler_timeout_seconds=1.0))
        network.run_round(range(peer_count), 1, 1)
        return network

    return create


@pytest.mark.parametrize("name", ["state", "."])
@pytest.mark.parametrize("is_in_place", [False, True])
def test_network_stops_after_all_peers_are_restored_until_the_operator_recovers_it(
    create_network, tmp_path, name, is_in_place
):
    network, peers = create_network(3), range(3)
    back_up_peers(network, peers, tmp_path)
    network.run_round(peers, 2, 2)
    network.stop_peers(peers)
    for index in peers:
        restore_path(tmp_path / str(index) / name, network.get_path(index) / name, is_in_place)
    network.delete_records()
    network.start_peers(peers, is_ready=False)
    network.check_stall(peers)
    status = network.clients[0].get_status()
    assert "restored from a backup" in status.progress.reason
    assert "cluster recover" in status.remedy

    assert "add --after-round 1" in network.recover(0, exit_code=1)
    assert "continues after round 1" in network.recover(0, "--after-round=1")
    network.run_round(peers, 2, 3)
    assert network.read_label(2, 1) == 1
    assert "the operator" in network.clients[1].get_record(2).aborted_attempts[0].reason


@pytest.mark.parametrize("is_in_place", [False, True])
def test_restored_directories_wait_for_the_peers_that_remember(
    create_network, tmp_path, is_in_place
):
    network = create_network(6)
    back_up_peers(network, [0, 1], tmp_path)
    network.run_round(range(6), 2, 2)
    network.stop_peers([4, 5])
    network.run_round(range(4), 3, 3)
    network.stop_peers(range(4))
    for index in (0, 1):
        restore_path(tmp_path / str(index), network.get_path(index), is_in_place)
    network.delete_records()
    network.start_peers([0, 1, 4, 5], is_ready=False)
    network.check_stall([0, 1, 4, 5])
    assert "moved or restored" in network.clients[0].get_status().progress.reason
    output = network.recover(0, "--after-round=2", "--timeout=8", exit_code=1)
    assert "these servers do not answer: 2, 3" in output

    network.start_peers([2, 3])
    assert {network.read_label(index, 3) for index in range(6)} == {3}


def test_later_backup_is_detected_after_an_earlier_one_was_recovered(create_network, tmp_path):
    network = create_network(1)
    back_up_peers(network, [0], tmp_path / "early")
    for number in range(2, 12):
        network.run_round([0], number, 2)
    back_up_peers(network, [0], tmp_path / "late")
    for name in ("early", "late"):
        network.stop_peers([0])
        restore_path(tmp_path / name / "0/state", network.get_path(0) / "state", is_in_place=False)
        network.delete_records()
        network.start_peers([0], is_ready=False)
        assert "restored from a backup" in network.clients[0].get_status().progress.reason
        network.recover(0, f"--after-round={network.clients[0].get_status().last_final_round}")


@pytest.mark.parametrize("has_run", [False, True])
def test_exported_network_continues_and_then_tolerates_a_failure(
    create_network, create_stopped_cluster, tmp_path, has_run
):
    network = create_network(5) if has_run else Network(create_stopped_cluster(5))
    network.stop_peers(range(5))
    output = run_command("cluster", "export", network.directory, tmp_path / "share")
    assert ("count as lost disks" in output) == has_run
    moved = Network(load_cluster(tmp_path / "share"))
    try:
        moved.start_peers(range(5), is_ready=not has_run)
        if has_run:
            moved.check_stall(range(5))
            run_command(
                "cluster", "recover", network.directory, moved.get_path(0), "--after-round=1"
            )
            wait_until(lambda: {*map(read_state, moved.clients.values())} == {"ready"})
        else:
            moved.run_round(range(5), 1, 1)
        moved.stop_peers([4])
        moved.run_round(range(4), 2, 2)
    finally:
        stop_cluster(moved.cluster)


def test_directories_move_in_turn_while_a_server_is_dead(create_network, tmp_path):
    network = create_network(7)
    network.stop_peers([6])
    for index in range(6):
        network.stop_peers([index])
        moved_path = network.get_path(index).rename(tmp_path / str(index))
        shutil.copytree(moved_path, network.get_path(index))
        network.start_peers([index])
    network.run_round(range(6), 2, 2)


@pytest.mark.parametrize(("peer_count", "lost_count"), [(3, 1), (7, 2)])
def test_plain_restart_does_not_stop_a_network_that_has_lost_peers(
    create_network, peer_count, lost_count
):
    network, running = create_network(peer_count), range(peer_count - lost_count)
    network.stop_peers(range(len(running), peer_count))
    network.stop_peers(running)
    network.start_peers(running)
    network.run_round(running, 2, 2)


def test_chown_in_new_containers_does_not_stop_a_network_that_has_lost_a_peer(create_network):
    network = create_network(5)
    network.stop_peers(range(5))
    network.delete_records()
    for path in network.directory.rglob("*"):
        os.chown(path, os.geteuid(), os.getegid())
    network.start_peers(range(4))
    network.run_round(range(4), 2, 2)


def test_first_start_needs_only_a_quorum(create_stopped_cluster):
    network = Network(create_stopped_cluster(4, straggler_timeout_seconds=1.0))
    network.start_peers(range(3))
    network.run_round(range(3), 1, 1)


def test_dead_peer_is_removed_from_a_network_that_a_reboot_has_stopped(create_network):
    network = create_network(3)
    assert "needs no recovery" in network.recover(0, "--after-round=1")
    network.stop_peers([2])
    assert "has a quorum" in network.recover(0, "--after-round=1", "--lost=2", exit_code=1)
    network.stop_peers([0])
    network.simulate_reboot()
    network.start_peers([0], is_ready=False)
    with pytest.raises(ClientError):
        network.clients[1].submit_vote(2, np.full(PROBE_COUNT, 2), timeout=0)
    wait_until(lambda: "restarted: 1" in network.clients[1].get_status().progress.reason)
    assert network.clients[1].get_status().cause == "no_quorum"
    options = ["--after-round=1", "--lost=2"]
    assert "but answer: 0" in network.recover(1, *options, "--lost=0", "--timeout=8", exit_code=1)

    network.recover(1, *options)
    network.run_round(range(2), 2, 2)
    assert network.clients[0].get_status().registered_count == 2


@pytest.mark.parametrize("fault", ["deleted", "damaged"])
def test_network_that_has_lost_most_disks_continues_from_the_last_one(create_network, fault):
    network = create_network(3)
    network.stop_peers([0, 1])
    for index in (0, 1):
        if fault == "deleted":
            shutil.rmtree(network.get_path(index) / "state")
        else:
            path = network.get_path(index) / "state/peer.sqlite"
            path.write_bytes(path.read_bytes().replace(b"row_count", b"sow_count"))
    network.start_peers([0, 1], is_ready=False)
    wait_until(lambda: network.clients[0].get_status().last_final_round == 1)
    network.check_stall([0, 1])

    network.recover(0, "--after-round=1")
    network.run_round(range(3), 2, 2)
    assert network.read_label(1, 1) == 1


def test_recovery_at_a_lost_decision_discards_the_rows_behind_it(create_network):
    network = create_network(1)
    for number in range(2, 6):
        network.run_round([0], number, 2)
    network.stop_peers([0])
    damage_row(network.get_path(0) / "state", Key(Table.DECISION, 3))
    network.start_peers([0], is_ready=False)
    network.recover(0, "--after-round=1")
    assert network.read_label(0, 2) == 2  # its saved vote is submitted again
    for number in range(3, 8):
        network.run_round([0], number, 3)
        assert network.clients[0].get_tally(number).counts.sum() == PROBE_COUNT
        network.stop_peers([0])
        network.start_peers([0])


def test_recovery_follows_a_rotation_that_the_chain_lacks(create_network, tmp_path):
    network = create_network(3)
    run_command("keys", "rotate", network.directory, "--output", tmp_path / "orders.json")
    network.stop_peers([1, 2])
    network.recover(0, "--after-round=1", "--lost=1", "--lost=2")
    status = network.clients[0].get_status()
    assert status.registered_count == 1 and status.key_sequence > 0
    network.run_round([0], 2, 2)


def test_recovery_removes_the_lost_peers_together_with_a_rotation(create_network, tmp_path):
    network = create_network(3)
    run_command("keys", "rotate", network.directory, "--output", tmp_path / "orders.json")
    network.stop_peers([1, 2])
    shutil.rmtree(network.get_path(1) / "state")
    network.start_peers([1], is_ready=False)
    wait_until(lambda: network.clients[1].get_status().last_final_round == 1)

    network.recover(0, "--after-round=1", "--lost=2")

    assert network.clients[0].get_status().registered_count == 2
    network.run_round(range(2), 2, 2)


def finish_round_during_recovery(network, monkeypatch):
    submit_recovery = Client.submit_recovery

    def submit_after_round(*arguments):
        monkeypatch.setattr(Client, "submit_recovery", submit_recovery)
        network.run_round(range(2), 2, 2)
        return submit_recovery(*arguments)

    monkeypatch.setattr(Client, "submit_recovery", submit_after_round)


def test_round_that_finishes_during_the_command_is_no_recovery(create_network, monkeypatch):
    finish_round_during_recovery(network := create_network(3), monkeypatch)
    assert network.recover(0, "--after-round=1").startswith("The network has a quorum.")


def test_address_of_a_lost_server_is_free_for_an_offline_signer(create_network, tmp_path):
    network = create_network(3)
    network.stop_peers([1, 2])
    assert "continues after round 1" in network.recover(
        0, "--after-round=1", "--lost=1", "--lost=2"
    )
    network.stop_peers([0])

    request = create_request(tmp_path / "server", read_genesis(network.directory).members[1].port)
    run_command("membership", "sign", network.directory, request, "--output", tmp_path / "out.json")


def test_retry_completes_a_command_that_ended_after_its_decision(create_network):
    network = create_network(3)
    network.stop_peers([1, 2])
    recover_network(network.directory, network.clients[0], [1, 2], HANG_TIMEOUT_SECONDS)

    assert "needs no recovery" in network.recover(0, "--after-round=1", "--lost=1", "--lost=2")
    assert read_ledger(network.directory).removed_indices == {1, 2}


def test_recovery_succeeds_with_a_read_only_ledger(create_network, monkeypatch):
    def refuse_write(*_):
        raise PermissionError

    network = create_network(3)
    network.stop_peers([1, 2])
    monkeypatch.setattr("tallynet.cluster.ledger.write_document", refuse_write)
    output = network.recover(0, "--after-round=1", "--lost=1", "--lost=2")

    assert "the ledger lacks the removal" in output


def test_recovery_fails_if_the_quorum_returns_without_the_removals(create_network, monkeypatch):
    network = create_network(3)
    network.stop_peers([2])
    finish_round_during_recovery(network, monkeypatch)
    output = network.recover(0, "--after-round=1", "--lost=2", exit_code=1)

    assert "has not removed peer 2" in output


def test_recovery_that_finds_a_quorum_reports_missing_key_orders(create_network, tmp_path):
    """ops-104: an interrupted recovery can have restored the quorum without them."""
    network, orders = create_network(3), tmp_path / "orders.json"
    run_command("keys", "rotate", network.directory, "--output", orders)
    assert "lacks key orders" in network.recover(0, "--after-round=1", exit_code=1)
    run_command("keys", "submit", network.get_path(0), orders)
    assert "needs no recovery" in network.recover(0, "--after-round=1")
