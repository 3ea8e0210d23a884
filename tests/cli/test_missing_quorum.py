"""A command that times out through a ready peer names the missing quorum and its remedy."""

import numpy as np

from tallynet.cluster.processes import find_peer_processes, stop_cluster
from tallynet.runtime.api.diagnosis import REMEDIES
from tests.cluster.support import HANG_TIMEOUT_SECONDS, generate_vote, run_command, wait_until


def test_commands_that_time_out_name_the_missing_quorum(create_running_cluster, tmp_path):
    cluster = create_running_cluster(3)
    client = cluster.peers[0].create_client()
    directory = cluster.get_peer_directory(cluster.peers[0])
    removals_path, orders_path = tmp_path / "removals.json", tmp_path / "orders.json"
    run_command("membership", "revoke", cluster.directory, 2, "--output", removals_path)
    run_command("keys", "rotate", cluster.directory, "--output", orders_path)
    np.save(vote_path := tmp_path / "vote.npy", generate_vote(1, 0))
    stop_cluster(cluster.select_peers([1, 2]))
    wait_until(lambda: client.get_status().cause == "no_quorum")

    for command in (
        ("membership", "submit", directory, removals_path),
        ("keys", "submit", directory, orders_path),
        ("round", "vote", directory, 1, vote_path),
    ):
        output = run_command(*command, "--timeout=0.1", exit_code=1)
        assert "Peer 0 reports no_quorum: 1 peer is reachable; a decision needs 2" in output
        assert REMEDIES["no_quorum"] in output


def test_list_names_no_peer_as_not_voted_without_a_quorum(create_running_cluster):
    cluster = create_running_cluster(3)
    client = cluster.peers[0].create_client()
    cluster.peers[1].create_client().submit_vote(1, generate_vote(1, 1))
    stop_cluster(cluster.select_peers([1, 2]))
    wait_until(lambda: client.get_status().cause == "no_quorum")
    wait_until(lambda: not client.get_attendance(HANG_TIMEOUT_SECONDS).is_complete)
    directory = cluster.get_peer_directory(cluster.peers[0])

    output = run_command("membership", "list", directory, "--not-voted", exit_code=1)

    assert "the votes of round 1 are unknown" in output
    assert client.get_attendance(HANG_TIMEOUT_SECONDS).cohorts[""].not_voted == []


def test_list_names_no_peer_as_not_voted_while_a_successor_knows_of_no_vote(create_running_cluster):
    cluster = create_running_cluster(5)
    proposer = cluster.peers[0].create_client().get_status().proposer
    for _, process in find_peer_processes(cluster.select_peers([proposer])):
        process.kill()

    for peer in cluster.select_peers(set(range(5)) - {proposer}).peers:
        directory = cluster.get_peer_directory(peer)
        output = run_command("membership", "list", directory, "--not-voted", exit_code=1)
        assert "the votes of round 1 are unknown" in output
