"""ops-190, disk-190: `cluster recover` with databases that have lost labels or decisions."""

import contextlib
import shutil
import sqlite3

import pytest

from tallynet.embedding import EmbeddedPeer
from tallynet.protocol.interface import Key, Table
from tests.cli.test_membership import create_request
from tests.cluster.support import HANG_TIMEOUT_SECONDS, PROBE_COUNT, run_command, wait_until
from tests.operations.test_restores import Network
from tests.runtime.test_storage_faults import damage_row


@pytest.fixture
def create_network(create_running_cluster):
    """Return a function that creates a network in which every final label is 1."""

    def create(peer_count, round_count):
        network = Network(create_running_cluster(peer_count, straggler_timeout_seconds=1.0))
        for round_number in range(1, round_count + 1):
            network.run_round(range(peer_count), round_number, 1)
        return network

    return create


def lose_labels(network, indices, round_number):
    for index in indices:
        damage_row(network.get_path(index) / "state", Key(Table.LABELS, round_number))
    network.start_peers(indices, is_ready=False)
    for index in indices:
        assert "stop this peer and run" in network.clients[index].get_status().progress.reason


def count_decisions(state_path):
    with contextlib.closing(sqlite3.connect(state_path / "peer.sqlite")) as connection:
        query = f"SELECT count(*) FROM entries WHERE kind = {Table.DECISION:d}"
        return connection.execute(query).fetchone()[0]


@pytest.mark.parametrize(("survivor_count", "lost_round"), [(1, 1), (1, 3), (3, 2)])
def test_recovery_continues_after_the_last_intact_labels(
    create_network, survivor_count, lost_round
):
    network, survivors = create_network(3, 3), range(survivor_count)
    network.stop_peers(range(3))
    lose_labels(network, survivors, lost_round)
    assert "stop this peer and run" in network.recover(0, exit_code=1)
    output = network.recover(0, "--after-round=3", "--timeout=0.1", exit_code=1)
    assert "stop this peer and run" in output
    network.stop_peers(survivors)

    confirmation = f"--after-round={lost_round - 1}"
    for index in survivors:
        state_path = network.get_path(index) / "state"
        decision_count = count_decisions(state_path)
        for options in ([], ["--after-round=3"]):
            output = network.recover(index, *options, exit_code=1)
            assert output.endswith(f"use --after-round {lost_round - 1}")
        assert count_decisions(state_path) == decision_count
        assert "has discarded" in network.recover(index, confirmation)
        assert count_decisions(state_path / "damaged-2") == decision_count

    network.start_peers(survivors, is_ready=False)
    network.check_stall(survivors)
    network.recover(0, confirmation, *(f"--lost={index}" for index in range(survivor_count, 3)))
    for round_number in range(1, lost_round + 1):  # the saved votes decide `lost_round` again
        assert network.read_label(0, round_number) == 1
    for round_number in range(lost_round + 1, 6):
        network.run_round(survivors, round_number, 2)
        vote_count = len(network.clients[0].get_record(round_number).participants)
        assert network.clients[0].get_tally(round_number).counts.sum() == vote_count * PROBE_COUNT
    network.stop_peers(survivors)
    network.start_peers(survivors)
    assert network.read_label(0, lost_round + 1) == 2


def test_survivor_without_labels_does_not_block_the_recovery_of_an_intact_one(create_network):
    network = create_network(3, 1)
    network.stop_peers([1])
    network.run_round([0, 2], 2, 1)
    network.stop_peers([0, 2])
    lose_labels(network, [0], 2)
    network.start_peers([1], is_ready=False)
    network.stop_peers([0])
    network.recover(0, "--after-round=1")
    network.start_peers([0], is_ready=False)
    network.recover(1, "--after-round=1", "--lost=2")
    network.run_round([0, 1], 2, 1)
    network.run_round([0, 1], 3, 2)


def test_discarded_rounds_are_fetched_from_a_peer_that_returns(create_network):
    network = create_network(3, 3)
    network.stop_peers(range(3))
    lose_labels(network, [0], 2)
    network.stop_peers([0])
    network.recover(0, "--after-round=1")
    network.start_peers(range(3))
    assert [network.read_label(0, round_number) for round_number in (2, 3)] == [1, 1]


def test_stopped_peer_with_its_labels_discards_nothing(create_network):
    network = create_network(1, 2)
    network.stop_peers([0])
    network.recover(0, "--after-round=1", exit_code=1)
    network.start_peers([0])
    assert network.clients[0].get_status().last_final_round == 2


def test_recovery_names_the_decisions_after_a_gap(create_network):
    network = create_network(1, 4)
    assert "cannot use" not in network.recover(0, exit_code=1)
    network.stop_peers([0])
    damage_row(network.get_path(0) / "state", Key(Table.DECISION, 3))
    network.start_peers([0], is_ready=False)
    assert "up to 3 later rounds" in network.recover(0, exit_code=1)

    network.stop_peers([0])
    lose_labels(network, [0], 1)
    network.stop_peers([0])
    output = network.recover(0, exit_code=1)
    assert "up to 3 later rounds" in output and output.endswith("--after-round 0")


def test_survivor_is_warned_that_its_own_join_is_discarded(create_network, tmp_path, free_ports):
    network, device, path = create_network(2, 2), tmp_path / "server", tmp_path / "join.json"
    request = create_request(device, free_ports[-2])
    run_command("membership", "sign", network.directory, request, "--output", path)
    run_command("membership", "install", device, path)
    with EmbeddedPeer(device) as peer:
        peer.wait_until_ready(HANG_TIMEOUT_SECONDS)
        wait_until(lambda: peer.client.get_status().first_missing_round is None)
    network.stop_peers(range(2))
    shutil.rmtree(network.get_path(0) / "state")
    damage_row(device / "state", Key(Table.LABELS, 2))
    with EmbeddedPeer(device):  # it repairs the database
        pass

    command = ("cluster", "recover", network.directory, device)
    assert "the peer's own join" in " ".join(run_command(*command, exit_code=1).split())
    run_command(*command, "--after-round=1")

    network.start_peers([0], is_ready=False)
    with EmbeddedPeer(device):
        wait_until(lambda: network.clients[0].get_status().last_final_round == 1)
        network.recover(0, "--after-round=1", "--lost=1")
        assert network.read_label(0, 1) == 1
