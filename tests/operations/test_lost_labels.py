"""ops-190, disk-190: networks whose databases have lost labels or decisions."""

import shutil

import pytest

from tallynet.client import ApiError
from tallynet.embedding import EmbeddedPeer
from tallynet.protocol.interface import Key, Table
from tests.cli.membership import create_request
from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    PROBE_COUNT,
    read_state,
    run_command,
    wait_until,
)
from tests.operations.backups import Network
from tests.runtime.storage_faults import damage_row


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
        assert "has lost labels" in network.clients[index].get_status().progress.reason


def wait_until_ready(network, indices):
    wait_until(lambda: {read_state(network.clients[index]) for index in indices} == {"ready"})


def check_lost_labels(client, round_number):
    wait_until(lambda: round_number in client.get_status().lost_label_rounds)
    with pytest.raises(ApiError) as error:
        client.get_labels(round_number, timeout=2)
    assert (error.value.http_status, error.value.code) == (410, "lost")


@pytest.mark.parametrize(("survivor_count", "lost_round"), [(1, 1), (1, 3), (3, 2)])
def test_network_keeps_its_rounds_and_continues_without_their_labels(
    create_network, survivor_count, lost_round
):
    network, survivors = create_network(3, 3), range(survivor_count)
    client = network.clients[0]
    digests = [client.get_record(round_number).labels_digest for round_number in (1, 2, 3)]
    height = client.get_record(lost_round).height
    network.stop_peers(range(3))
    # From its stored tally or from its votes, the labels of a round would be elected again.
    for index in survivors:
        for key in (
            Key(Table.BLOB, lost_round),
            Key(Table.VOTE, lost_round),
            Key(Table.FRAGMENT, height),
        ):
            damage_row(network.get_path(index) / "state", key)
    lose_labels(network, survivors, lost_round)
    if survivor_count < 3:
        network.check_stall(survivors)
        network.recover(0, "--after-round=3", "--lost=1", "--lost=2")
    wait_until_ready(network, survivors)

    assert [client.get_record(number).labels_digest for number in (1, 2, 3)] == digests
    for round_number in range(1, lost_round):
        assert network.read_label(0, round_number) == 1
    check_lost_labels(client, lost_round)
    for index in survivors:
        network.clients[index].submit_vote(4, [2] * PROBE_COUNT, HANG_TIMEOUT_SECONDS)
    network.run_round(survivors, 5, 2)
    for round_number in (4, 5):
        vote_count = len(client.get_record(round_number).participants)
        assert client.get_tally(round_number).counts.sum() == vote_count * PROBE_COUNT
    network.stop_peers(survivors)
    network.start_peers(survivors)
    assert network.read_label(0, 4) == 2


def test_survivor_without_labels_does_not_block_the_recovery_of_an_intact_one(create_network):
    network = create_network(3, 1)
    network.stop_peers([1])
    network.run_round([0, 2], 2, 1)
    network.stop_peers([0, 2])
    shutil.rmtree(network.get_path(2) / "state")
    lose_labels(network, [0], 2)
    network.start_peers([1], is_ready=False)
    wait_until(lambda: network.clients[1].get_status().last_final_round == 2)
    network.recover(1, "--after-round=2")
    wait_until_ready(network, [0, 1])
    for index in (0, 1):
        network.clients[index].submit_vote(3, [2] * PROBE_COUNT, HANG_TIMEOUT_SECONDS)
    network.run_round([0, 1], 4, 2)


def test_lost_labels_are_fetched_from_a_peer_that_returns(create_network):
    network = create_network(3, 3)
    network.stop_peers(range(3))
    lose_labels(network, [0], 2)
    network.start_peers([1, 2])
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
    output = network.recover(0, exit_code=1)
    assert "up to 3 later rounds" in output and output.endswith("--after-round 1")


def test_survivor_that_has_joined_in_a_round_with_lost_labels_recovers(
    create_network, tmp_path, free_ports
):
    network, device, path = create_network(2, 2), tmp_path / "server", tmp_path / "join.json"
    request = create_request(device, free_ports[-2])
    run_command("membership", "sign", network.directory, request, "--output", path)
    run_command("membership", "install", device, path)
    with EmbeddedPeer(device) as peer:
        peer.wait_until_ready(HANG_TIMEOUT_SECONDS)
        wait_until(lambda: peer.client.get_status().first_missing_round is None)
    network.stop_peers(range(2))
    damage_row(device / "state", Key(Table.LABELS, 2))

    with EmbeddedPeer(device) as peer:
        options = ("--after-round=2", "--lost=0", "--lost=1")
        run_command("cluster", "recover", network.directory, device, *options)
        assert peer.wait_until_ready(HANG_TIMEOUT_SECONDS).last_final_round == 2
        assert peer.client.get_labels(1, HANG_TIMEOUT_SECONDS)[0] == 1
