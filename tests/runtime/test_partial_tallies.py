"""limits-3: a peer answers a read of a large tally in parts of a bounded size."""

import io

import numpy as np
import scipy.sparse

from tallynet.client import Client
from tests.cluster.support import wait_until
from tests.runtime.processes import CLASS_COUNT, PROBE_COUNT, generate_vote, run_round

MAX_ENTRY_COUNT = 100
# The parameter `phone` makes a request count as that of a phone.
SMALL_LIMITS = f"""
import sys
from tallynet.protocol.records import manifest
from tallynet.protocol.services.tallying import stored_sums
from tallynet.runtime.api import npz, routes

async def get_tally(self, request, original=routes.Routes.get_tally):
    request.phone = 9 if "phone" in request.query else None
    return await original(self, request)

def encode_npz(class_count, tally, original=npz._encode_npz):
    if tally is not None and tally.entry_count > {MAX_ENTRY_COUNT}:
        print("large body", file=sys.stderr)
    return original(class_count, tally)

routes.Routes.get_tally, npz._encode_npz = get_tally, encode_npz
routes.MAX_PHONE_TALLY_BYTES = npz._MAX_OVERHEAD_BYTES + 16 * {MAX_ENTRY_COUNT}
stored_sums.MAX_PARTIAL_ENTRY_COUNT, manifest.MAX_PART_ENTRY_COUNT = {MAX_ENTRY_COUNT}, 30
"""


def load_counts(content):
    return scipy.sparse.load_npz(io.BytesIO(content)).toarray()


def test_client_reads_parts_before_and_after_the_tally_is_stored(prepare_network):
    _, peers = prepare_network(3)
    for peer in peers:
        peer.start(SMALL_LIMITS)
    for peer in peers:
        peer.wait_for_state()
    run_round(peers, 1)
    votes = np.array([np.frombuffer(generate_vote(index), "<i4") for index in range(3)])
    expected = (votes[:, :, None] == np.arange(CLASS_COUNT)).sum(axis=0)
    client = Client.from_peer_directory(peers[0].path)

    def check_reads():
        assert np.array_equal(load_counts(client.get_tally_npz(1)), expected)
        tally = client.get_tally(1, 7, PROBE_COUNT - 3)
        assert (tally.start, tally.stop, tally.voter_count) == (7, PROBE_COUNT - 3, 3)
        assert np.array_equal(tally.counts, expected[7:-3][expected[7:-3] > 0])
        reply = peers[0].get_resource("/v1/rounds/1/tally?partial=true&phone=&timeout=60")
        counts = load_counts(reply.body)
        assert reply.status == 206 and np.array_equal(counts, expected[: len(counts)])

    check_reads()
    run_round(peers, 2)
    wait_until(lambda: peers[0].get_status()["last_erased_round"])
    check_reads()

    assert not peers[0].has_logged("large body")
    reply = peers[0].get_resource("/v1/rounds/1/tally?timeout=60")
    assert reply.status == 200 and np.array_equal(load_counts(reply.body), expected)
    reply = peers[0].get_resource("/v1/rounds/1/tally?phone=&timeout=60")
    assert reply.get_error() == (413, "body_too_large")
