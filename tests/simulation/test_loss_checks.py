"""The simulator rejects a voided sum or a lost task file that no lost disk explains."""

import hashlib

import pytest

from tallynet.protocol.interface import Table
from tallynet.protocol.roles.maintenance.repair_task_files import TaskFileShare
from tallynet.protocol.services.tallying.sum_restorer import SumRestorer
from tallynet.simulation.redundancy import wait_for_shares
from tallynet.simulation.settings_orders import upload_task
from tallynet.simulation.task_file_checker import TaskFileChecker
from tallynet.simulation.violation import ViolationError
from tests.simulation.support import (
    TIMEOUT_SECONDS,
    record_order,
    run_round,
    start_network,
    start_peers,
)

SERVERS = range(3)
CONTENT = bytes(70_000)


def test_voiding_of_a_stored_sum_is_a_violation(monkeypatch):
    simulation = start_network(len(SERVERS))
    run_round(simulation, SERVERS)
    simulation.wait_until(lambda: simulation.chain.get_ledger(1).sum, TIMEOUT_SECONDS, "the sum")
    monkeypatch.setattr(SumRestorer, "voided_rounds", (1,))

    with pytest.raises(ViolationError, match="ledger_voiding"):
        run_round(simulation, SERVERS)


def start_with_announced_task():
    simulation = start_network(len(SERVERS))
    record_order(simulation, **upload_task(simulation.nodes[0].process, CONTENT, 12, 5))
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    checker = TaskFileChecker(simulation)
    assert checker.find_lost_file() is None
    return simulation, checker


def delete_task_files(simulation, servers):
    """Unlike a disk fault, it leaves `disk_loss_count` unchanged."""
    simulation.stop_peers(servers)
    for storage in (simulation.nodes[server].storage for server in servers):
        storage.destroy_rows([key for key in storage.list_keys() if key.table is Table.TASK_FILE])


def test_task_file_is_lost_only_with_the_last_disk():
    simulation, checker = start_with_announced_task()
    simulation.stop_peers(SERVERS)
    for server in SERVERS:
        assert checker.find_lost_file() is None
        simulation.wipe_peer(server)

    assert checker.find_lost_file().file_digest == hashlib.sha256(CONTENT).digest()


def test_loss_of_a_task_file_from_an_intact_disk_is_a_violation():
    simulation, checker = start_with_announced_task()
    simulation.wipe_peer(0)
    delete_task_files(simulation, SERVERS[1:])

    with pytest.raises(ViolationError, match="task_file_loss"):
        checker.find_lost_file()


def test_null_status_without_the_announced_file_is_a_violation(monkeypatch):
    """leads-7"""
    simulation, checker = start_with_announced_task()
    monkeypatch.setattr(TaskFileShare, "find_missing_round", lambda _: None)
    delete_task_files(simulation, SERVERS)
    start_peers(simulation, SERVERS)
    wait_for_shares(simulation, TIMEOUT_SECONDS)

    with pytest.raises(ViolationError, match="task_file_status"):
        checker.find_lost_file()
