"""On real processes, a round waits for its participation target, and the status says why."""

import resource
import sys

import pytest

from tests.cluster.support import wait_until
from tests.runtime.processes import WAIT, generate_vote, start_peers

TARGET_TIMEOUT_SECONDS = 3.0


def wait_for_cause(peer, expected_cause):
    def read_matching_status():
        status = peer.get_status()
        return status if status["cause"] == expected_cause else None

    status = wait_until(read_matching_status)
    assert status["progress"]["reason"] and status["remedy"]
    return status


def submit_votes(peers):
    for peer in peers:
        assert peer.put_vote(1, generate_vote(0)).status == 200


def test_round_below_its_target_closes_at_the_target_timeout(prepare_network):
    _, peers = prepare_network(
        5,
        target_participation_percent=100,
        target_timeout_seconds=TARGET_TIMEOUT_SECONDS,
        straggler_timeout_seconds=0.0,
    )
    start_peers(peers)
    submit_votes(peers[:3])

    record = peers[0].get_resource(f"/v1/rounds/1{WAIT}").parse_json()
    assert (record["state"], record["participants"]) == ("final", [0, 1, 2])
    assert record["proposed_time"] - record["quorum_time"] >= TARGET_TIMEOUT_SECONDS


def test_round_closes_at_its_target_and_not_at_its_quorum(prepare_network):
    _, peers = prepare_network(5, target_participation_percent=80, straggler_timeout_seconds=0.0)
    start_peers(peers)
    submit_votes(peers[:3])
    assert peers[0].get_resource("/v1/rounds/1?timeout=3").parse_json()["state"] == "open"
    submit_votes(peers[3:4])

    record = peers[0].get_resource(f"/v1/rounds/1{WAIT}").parse_json()
    assert (record["state"], record["participants"]) == ("final", [0, 1, 2, 3])


def test_cause_follows_the_loss_and_the_return_of_the_quorum(prepare_network):
    _, peers = prepare_network(5)
    start_peers(peers)
    submit_votes(peers[:2])
    wait_for_cause(peers[0], "waiting_for_votes")

    for peer in peers[2:]:
        peer.kill()
    assert wait_for_cause(peers[0], "no_quorum")["progress"]["reachable_count"] < 4

    start_peers(peers[2:])
    for peer in peers:
        wait_for_cause(peer, "waiting_for_votes")


@pytest.mark.skipif(sys.platform != "linux", reason="needs prlimit")
def test_cause_is_storage_failing_only_while_writes_fail(prepare_network):
    _, peers = prepare_network(3)
    start_peers(peers)
    pid, limits = peers[0].process.pid, resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    peers[0].put_vote(1, generate_vote(0), "?timeout=0")
    wait_for_cause(peers[0], "storage_failing")

    resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
    wait_for_cause(peers[0], "waiting_for_votes")
