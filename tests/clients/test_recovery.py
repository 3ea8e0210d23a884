"""Phones continue after `cluster recover` has undone what they hold."""

import shutil

import pytest

from tallynet.cluster.launcher import start_cluster
from tallynet.cluster.processes import stop_cluster
from tests.clients.phones import PythonPhone
from tests.cluster.support import generate_vote, run_command, submit_votes, wait_until
from tests.gateway.processes import TASK, create_network

SERVER_COUNT, PHONE_COUNT = 3, 8  # a round needs the confirmations of 4 phones


def visit_until(phones, expected_line):
    remaining = set(phones)

    def visit_remaining():
        remaining.difference_update(
            [p for p in remaining if expected_line in p.run_visit(timeout=5)]
        )
        return not remaining

    wait_until(visit_remaining)


@pytest.mark.parametrize("was_final", [False, True])
def test_round_becomes_final_after_a_restore_has_lost_its_confirmations(tmp_path, was_final):
    labels_line = f"labels 1 {SERVER_COUNT + PHONE_COUNT}"
    with create_network(tmp_path / "network", SERVER_COUNT, PHONE_COUNT) as network:
        servers = network.cluster.select_peers(network.servers)
        backups = {network.get_path(i) / "state": tmp_path / str(i) for i in network.servers}
        phones = [PythonPhone(network.get_path(phone.index), TASK) for phone in network.phones]
        network.start_servers(network.servers)
        for index, phone in enumerate(phones, SERVER_COUNT):
            phone.set_vote(1, generate_vote(1, index))
        visit_until(phones, "VOTED")
        submit_votes(network.clients, 1)
        wait_until(
            lambda: all(c.get_status().unconfirmed_decision_count for c in network.clients.values())
        )
        stop_cluster(servers)
        for path, backup_path in backups.items():
            shutil.copytree(path, backup_path)
        network.start_servers(network.servers)
        visit_until(phones[:3], "CONFIRMED")
        if was_final:
            visit_until(phones[:4], labels_line)

        stop_cluster(servers)
        for path, backup_path in backups.items():
            shutil.rmtree(path)
            shutil.copytree(backup_path, path)
        start_cluster(servers, wait_until_ready=False)
        run_command("cluster", "recover", network.directory, network.get_path(0), "--after-round=0")
        visit_until(phones[:4], labels_line)
        assert network.clients[0].get_record(1).state == "final"
