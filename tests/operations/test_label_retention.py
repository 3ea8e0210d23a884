"""An outbound-only peer keeps few labels, and still serves every round."""

import contextlib
import json
import shutil
import sqlite3

import pytest

from tallynet.cluster.creation import create_cluster
from tallynet.cluster.launcher import run_cluster, start_cluster
from tallynet.cluster.processes import stop_cluster
from tallynet.cluster.roster import LOOPBACK_HOST, RosterEntry
from tallynet.errors import OperatorError
from tallynet.protocol.genesis import Settings
from tallynet.protocol.interface import Table
from tallynet.runtime.directory import load_peer_config
from tests.cluster.support import (
    CLASS_COUNT,
    HANG_TIMEOUT_SECONDS,
    PROBE_COUNT,
    compute_expected_labels,
    create_clients,
    submit_votes,
)

PHONE, ROUND_COUNT = 2, 18


def limit_labels(directory, round_count):
    config = json.loads((directory / "peer.json").read_text())
    (directory / "peer.json").write_text(
        json.dumps(config | {"retained_label_rounds": round_count})
    )


def list_stored_rounds(directory):
    with contextlib.closing(sqlite3.connect(directory / "state" / "peer.sqlite")) as database:
        query = "SELECT number FROM entries WHERE kind = ? ORDER BY number"
        return [number for (number,) in database.execute(query, [int(Table.LABELS)])]


def test_phone_fetches_deleted_and_missed_labels_only_on_demand(tmp_path, free_ports):
    roster = [
        RosterEntry(LOOPBACK_HOST, free_ports[i], free_ports[-1 - i], outbound_only=i == PHONE)
        for i in range(3)
    ]
    settings = Settings(probe_count=PROBE_COUNT, class_count=CLASS_COUNT)
    cluster = create_cluster(tmp_path / "network", roster, settings)
    phone, clients = cluster.select_peers([PHONE]), create_clients(cluster)
    limit_labels(directory := cluster.get_peer_directory(cluster.peers[PHONE]), 2)

    def check_labels(round_number):
        labels = clients[PHONE].get_labels(round_number, HANG_TIMEOUT_SECONDS)
        assert list(labels) == list(compute_expected_labels(round_number, range(3)))

    with run_cluster(cluster):
        for round_number in range(1, ROUND_COUNT + 1):
            submit_votes(clients, round_number)
        for round_number in (ROUND_COUNT, 3, 4, 15, 2, 1):
            check_labels(round_number)
        submit_votes(clients, ROUND_COUNT + 1)
        check_labels(ROUND_COUNT + 1)
        submit_votes(clients, ROUND_COUNT + 2)  # its fsync completes the deletion
        check_labels(4)
        stop_cluster(phone)
        assert [number for number in list_stored_rounds(directory) if number != 4][:2] == [16, 17]

        shutil.rmtree(directory / "state")
        start_cluster(phone, timeout_seconds=HANG_TIMEOUT_SECONDS)
        check_labels(5)
        stop_cluster(phone)
        assert set(list_stored_rounds(directory)) <= {5, ROUND_COUNT + 1, ROUND_COUNT + 2}


def test_peer_that_accepts_connections_keeps_all_labels(create_stopped_cluster):
    cluster = create_stopped_cluster(1)
    limit_labels(directory := cluster.get_peer_directory(cluster.peers[0]), 2)
    with pytest.raises(OperatorError, match="only for an outbound-only or intermittent"):
        load_peer_config(directory)
