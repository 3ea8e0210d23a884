"""`POST /v1/recovery` carries out only what the operator has signed for this peer and height."""

import msgspec
import pytest
from msgspec.structs import replace

from tallynet.protocol.genesis import Removal
from tallynet.protocol.records.recovery_order import RecoveryOrder
from tallynet.protocol.records.signatures import sign_change
from tallynet.runtime.api.bodies import RecoveryRequest
from tests.runtime.processes import start_peers


def test_invalid_orders_are_refused(prepare_network):
    network, peers = prepare_network(3)
    start_peers(peers)
    peers[1].kill()
    peers[2].kill()
    height, removals = peers[0].get_status()["height"], list(map(network.sign_removal, (1, 2)))

    def sign_order(*fields):
        digest = network.genesis.compute_digest()
        return sign_change(RecoveryOrder(*fields), network.operator_key.private_key, digest)

    def post_order(order, removals):
        body = msgspec.json.encode(RecoveryRequest(order, removals))
        return peers[0].send_request("POST", "/v1/recovery", body)

    order = sign_order(height, 0, (1, 2))
    cases = [
        (replace(order, signature=b""), removals, "invalid_signature"),
        (replace(sign_order(height, 0, (1,)), lost_peers=(1, 2)), removals, "invalid_signature"),
        (order, [Removal(1), Removal(2)], "invalid_signature"),
        (order, removals[:1], "invalid_order"),
        (sign_order(height, 1, (1, 2)), removals, "invalid_order"),
        (sign_order(height + 1, 0, (1, 2)), removals, "invalid_order"),
        (sign_order(height, 0, (0,)), [network.sign_removal(0)], "invalid_order"),
        (sign_order(height, 0, (7,)), [network.sign_removal(7)], "invalid_order"),
    ]
    for *body, expected_code in cases:
        assert post_order(*body).get_error() == (422, expected_code)
    assert peers[0].get_status()["height"] == height
    for _ in range(2):  # a repeated order changes nothing
        expected = {"height": height + 1, "ballot_heights": [height]}
        assert post_order(order, removals).parse_json() == expected


@pytest.mark.parametrize("cluster_version", [7, 8])
def test_ballot_heights_are_stored_only_from_version_8(prepare_network, cluster_version):
    network, peers = prepare_network(3, cluster_version=cluster_version)
    start_peers(peers)
    peers[1].kill()
    peers[2].kill()
    height, removals = peers[0].get_status()["height"], list(map(network.sign_removal, (1, 2)))
    key, digest = network.operator_key.private_key, network.genesis.compute_digest()
    request = RecoveryRequest(sign_change(RecoveryOrder(height, 0, (1, 2)), key, digest), removals)

    reply = peers[0].send_request("POST", "/v1/recovery", msgspec.json.encode(request))

    assert reply.parse_json()["ballot_heights"] == [height]
    assert (peers[0].path / "state/recovery-heights.json").exists() == (cluster_version == 8)
