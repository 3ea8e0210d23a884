"""A real phone whose servers are restored from a backup, recovered, and decide a round again."""

import shutil
import signal

import msgspec
import numpy as np

from tallynet.protocol.records.recovery_order import RecoveryOrder
from tallynet.protocol.records.signatures import sign_change
from tallynet.runtime.api.bodies import RecoveryRequest
from tests.cluster.support import wait_until
from tests.runtime.processes import (
    CLASS_COUNT,
    PROBE_COUNT,
    WAIT,
    create_peers,
    start_peers,
)
from tests.runtime.support import create_network


def build_vote(class_index):
    return np.full(PROBE_COUNT, class_index, "<i4").tobytes()


def run_round(peers, round_number, classes):
    """Return the round's record and its labels."""
    for peer, class_index in zip(peers, classes, strict=True):
        peer.put_vote(round_number, build_vote(class_index), query="?timeout=0")
    labels = {peer.get_resource(f"/v1/rounds/{round_number}/labels{WAIT}").body for peer in peers}
    return peers[0].get_resource(f"/v1/rounds/{round_number}").parse_json(), labels


def test_phone_of_the_abandoned_chain_is_not_counted_and_says_why(tmp_path):
    settings = {"probe_count": PROBE_COUNT, "class_count": CLASS_COUNT}
    network = create_network(5, outbound_only=[4], straggler_timeout_seconds=1.0, **settings)
    with create_peers(tmp_path, network) as peers:
        *servers, phone = peers
        for peer in servers:
            shutil.copytree(peer.path / "state", peer.path / "backup")
        start_peers(peers)
        assert run_round(peers, 1, [1] * 5)[1] == {build_vote(1)}
        phone.process.send_signal(signal.SIGSTOP)  # it stays ready, and needs no confirmation
        for peer in servers:
            peer.kill()
            shutil.rmtree(peer.path / "state")
            (peer.path / "backup").rename(peer.path / "state")
        for peer in servers:
            peer.start()
        for peer in servers:
            peer.wait_for_state("catching_up")
        digest = network.genesis.compute_digest()
        order = sign_change(RecoveryOrder(1, 0, ()), network.operator_key.private_key, digest)
        body = msgspec.json.encode(RecoveryRequest(order, []))
        assert servers[0].send_request("POST", "/v1/recovery", body).status == 200
        for peer in servers:
            peer.wait_for_state()
        assert run_round(servers, 1, [2] * 4)[1] == {build_vote(2)}

        phone.process.send_signal(signal.SIGCONT)
        assert phone.put_vote(2, build_vote(1), query="?timeout=0").status in (202, 503)
        wait_until(lambda: phone.has_logged("chain_diverged"))
        record, labels = run_round(servers, 2, [1, 1, 1, 2])

        assert (record["participants"], labels) == ([0, 1, 2, 3], {build_vote(1)})
        status, reply = phone.get_status(), phone.get_resource("/v1/rounds/1/labels")
        assert (status["state"], status["cause"]) == ("catching_up", "diverged")
        assert reply.status == 503 and b"another chain" in reply.body
        assert any(peer.has_logged("chain_conflict") for peer in servers)
        assert [peer.get_status()["state"] for peer in servers] == ["ready"] * 4
