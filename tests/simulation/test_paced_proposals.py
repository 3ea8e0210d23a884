"""Few servers send a large proposal at the rate of their uplinks, and to the relays first."""

from collections import defaultdict

import pytest

from tallynet.protocol.messages.history import HistoryRequest
from tallynet.protocol.messages.relay import RelayChunk, RelayReply
from tallynet.protocol.services.routing.proposal_sender import BURST_SECONDS
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    count_sent_messages,
    run_round,
    start_network,
    submit_votes,
)

SERVERS, PEER_COUNT, UPLINK_KBPS = range(4), 32, 1_000


@pytest.fixture
def simulation():
    members = [build_member(i, UPLINK_KBPS, "", i in SERVERS) for i in range(PEER_COUNT)]
    return start_network(members, FIXED_RATES, probe_count=20_000, class_count=32_000)


def record_chunks(simulation):
    """Return, by sender, the time and the message of each chunk from now on."""
    chunks = defaultdict(list)

    def record_frame(process, _, frame):
        now = simulation.scheduler.now
        chunks[process.index] += [(now, item) for item in frame if type(item) is RelayChunk]

    simulation.hooks.on_send.append(record_frame)
    return chunks


def test_chunks_do_not_queue_on_an_uplink(simulation):
    chunks = record_chunks(simulation)
    simulation.network.lost_types = {RelayReply}  # a decision would end the pacing
    submit_votes(simulation, simulation.nodes)
    simulation.wait_until(lambda: any(chunks.values()), TIMEOUT_SECONDS, "the proposal")
    simulation.scheduler.advance_time(4)

    for server in SERVERS:
        idle_time = 0.0
        for time, chunk in chunks[server]:
            assert idle_time <= time + BURST_SECONDS
            idle_time = max(idle_time, time) + len(chunk.data) * 8 / 1000 / UPLINK_KBPS
        assert idle_time > chunks[server][0][0] + 4 * BURST_SECONDS


def test_relays_get_all_chunks_before_a_leaf_of_the_proposer_gets_one(simulation):
    chunks, epoch = record_chunks(simulation), simulation.chain.epoch
    run_round(simulation, simulation.nodes)

    sent = chunks[next(epoch.layout.iterate_proposers(epoch.height))]
    is_for_leaf = [not epoch.layout.tree.get_child_nodes(chunk.node) for _, chunk in sent]
    assert is_for_leaf == sorted(is_for_leaf) and len(set(is_for_leaf)) == 2


def test_decision_does_not_overtake_the_queued_chunks(simulation):
    message_counts = count_sent_messages(simulation)

    run_round(simulation, simulation.nodes)

    assert message_counts[HistoryRequest] == 0
