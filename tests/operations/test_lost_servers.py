"""A fleet of intermittent phones that loses most of its servers, or their disks."""

import shutil

import pytest
from msgspec.structs import replace

from tallynet.cluster.creation import create_cluster
from tallynet.cluster.processes import stop_cluster
from tallynet.cluster.roster import build_loopback_roster
from tallynet.protocol.genesis import Settings
from tests.cluster.support import (
    CLASS_COUNT,
    HANG_TIMEOUT_SECONDS,
    PROBE_COUNT,
    read_state,
    run_command,
    wait_until,
)
from tests.operations.backups import Network


@pytest.fixture
def start_fleet(tmp_path, free_ports):
    """Return a function that starts a fleet in which round 1 is final, with the label 1."""
    clusters = []

    def start(server_count, peer_count, kind="intermittent"):
        roster = build_loopback_roster(peer_count, free_ports[0], free_ports[-peer_count])
        roster = [replace(entry, **{kind: i >= server_count}) for i, entry in enumerate(roster)]
        settings = Settings(
            probe_count=PROBE_COUNT,
            class_count=CLASS_COUNT,
            target_participation_percent=100,
            target_timeout_seconds=5.0,
        )
        clusters.append(create_cluster(tmp_path / "network", roster, settings))
        network = Network(clusters[0])
        network.start_peers(range(peer_count))
        network.run_round(range(peer_count), 1, 1)
        return network

    yield start
    for cluster in clusters:
        stop_cluster(cluster)


def wait_for_round_1(network):
    """Wait until the wiped server 0 has fetched it from an outbound-only peer."""
    wait_until(lambda: "final round of this peer is 1." in network.recover(0, exit_code=1))


def test_running_majority_continues_once_the_operator_names_the_dead_servers(start_fleet):
    network = start_fleet(3, 7)
    network.stop_peers([1, 2])
    network.recover(0, "--after-round=1", "--lost=1", "--lost=2")
    network.run_round([0, 3, 4, 5, 6], 2, 2)


def test_vote_from_before_the_loss_of_the_servers_counts_after_the_recovery(start_fleet):
    network, running = start_fleet(5, 10), [0, 1, 5, 6, 7, 8, 9]
    network.clients[9].submit_vote(2, [2] * PROBE_COUNT, HANG_TIMEOUT_SECONDS)
    network.stop_peers([2, 3, 4])
    network.recover(0, "--after-round=1", "--lost=2", "--lost=3", "--lost=4")
    network.run_round(running, 2, 2)
    assert 9 in network.clients[0].get_record(2).participants


def test_copy_of_one_identity_restarts_a_fleet_that_has_lost_every_server(start_fleet, tmp_path):
    network = start_fleet(3, 5, "outbound_only")
    network.stop_peers(range(3))
    paths = [tmp_path / f"network/peers/{index:04}" for index in range(4)]
    (backup_path := tmp_path / "identity").mkdir()
    for name in ("peer.key", "peer.json", "genesis.msgpack"):
        shutil.copy(paths[0] / name, backup_path)
    for path in paths[:3]:
        shutil.rmtree(path)
    wait_until(lambda: network.clients[3].get_status().proposer is None)
    options = ("--after-round=1", "--lost=1", "--lost=2")
    assert "from a copy of its peer.key" in network.recover(3, *options, "--timeout=1", exit_code=1)
    shutil.copytree(backup_path, paths[0])
    network.start_peers([0], is_ready=False)
    wait_for_round_1(network)
    network.recover(0, *options)
    network.run_round([0, 3, 4], 2, 2)
    assert network.read_label(0, 1) == 1


def test_server_with_a_new_disk_leaves_the_abandoned_chain_of_a_phone(start_fleet, tmp_path):
    """ops-62."""
    network, servers = start_fleet(3, 6, "outbound_only"), range(3)
    network.stop_peers(others := [4, 5])
    for index in servers:
        run_command("peer", "backup", network.get_path(index), tmp_path / str(index))
    network.run_round(range(4), 2, 2)
    network.stop_peers(range(4))
    for index in servers:
        shutil.rmtree(network.get_path(index))
        (tmp_path / str(index)).rename(network.get_path(index))
    network.start_peers(running := [*servers, *others], is_ready=False)
    wait_until(lambda: network.clients[0].get_status().last_final_round == 1)
    network.recover(0, "--after-round=1")
    network.run_round(running, 2, 3)
    network.run_round(running, 3, 3)
    network.stop_peers(running)
    shutil.rmtree(network.get_path(0) / "state")
    network.start_peers([0, 3], is_ready=False)
    wait_until(lambda: "final round of this peer is 2." in network.recover(0, exit_code=1))

    network.start_peers([1, 2, *others])

    wait_until(lambda: read_state(network.clients[0]) == "ready")
    assert network.read_label(0, 2) == 3
    assert (network.get_path(0) / "state/damaged-1/peer.sqlite").exists()


def test_labels_and_tally_survive_two_of_three_disks(start_fleet):
    network = start_fleet(3, 10)
    wait_until(lambda: network.clients[2].get_status().first_missing_round is None)
    network.stop_peers([0, 1])
    for index in (0, 1):
        shutil.rmtree(network.get_path(index) / "state")
    network.start_peers([0, 1], is_ready=False)
    wait_until(lambda: network.clients[0].get_status().last_final_round == 1)

    network.recover(0, "--after-round=1")

    network.run_round(range(10), 2, 2)
    assert network.read_label(0, 1) == 1
    voter_count = len(network.clients[9].get_record(1).participants)
    tally = network.clients[9].get_tally(1, timeout=HANG_TIMEOUT_SECONDS)
    assert tally.counts.sum() == voter_count * PROBE_COUNT


def wipe_only_server(network):
    network.stop_peers([0])
    shutil.rmtree(network.get_path(0) / "state")
    network.start_peers([0], is_ready=False)


def test_only_server_gets_its_rounds_back_from_outbound_only_peers(start_fleet):
    wipe_only_server(network := start_fleet(1, 4, "outbound_only"))
    wait_until(lambda: read_state(network.clients[0]) == "ready")
    network.run_round(range(4), 2, 2)
    assert network.read_label(0, 1) == 1


def test_phones_follow_the_recovery_of_a_server_that_has_lost_their_round(start_fleet):
    wipe_only_server(network := start_fleet(1, 4))

    network.recover(0, "--after-round=0")

    for index in range(4):
        wait_until(lambda: network.clients[index].get_status().last_final_round == 0)  # noqa: B023
    network.run_round(range(4), 1, 2)
