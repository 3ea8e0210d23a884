"""api-100: a slow reader of a large tally delays no other read without limit."""

import json

from tests.runtime.processes import format_request, run_round, start_peers

NO_CAPACITY = """
import asyncio
from tallynet.runtime.api import connection, npz, routes
connection.ConnectionGroup.wait_for_capacity = lambda *arguments: asyncio.Event().wait()
npz.MAX_SMALL_BODY_BYTES = npz._MAX_OVERHEAD_BYTES + 1_000
routes.MINIMUM_CAPACITY_WAIT_SECONDS = 0.1
"""


def test_small_read_does_not_wait_for_capacity_and_a_large_one_times_out(prepare_network):
    _, peers = prepare_network(3)
    peers[0].start(NO_CAPACITY)
    start_peers(peers[1:])
    peers[0].wait_for_state()
    run_round(peers, 1)

    assert peers[0].get_resource("/v1/rounds/1/tally?timeout=60&start=0&stop=1").status == 200

    with peers[0].open_socket() as earlier_client:
        earlier_client.sendall(format_request("GET", "/v1/rounds/1/tally?timeout=600"))
        peers[0].get_resource("/v1/rounds/1/tally?timeout=1")  # the earlier one now has the lock
        reply = peers[0].get_resource("/v1/rounds/1/tally?timeout=1")
    error = json.loads(reply.body)["error"]
    assert (reply.status, error["code"]) == (503, "unavailable")
    assert "other clients" in error["message"]
