"""A peer cannot answer at a height that it has not reached, since it lacks that chain tag."""

from tallynet.consensus.messages import Ballot
from tallynet.protocol.messages.relay import ChunkRequest, RelayChunk
from tests.simulation.support import deliver_message, record_messages, run_round, start_network


def test_chunk_request_of_a_later_height_gets_no_refusal():
    simulation = start_network(5, probe_count=20_000, class_count=30_000)
    run_round(simulation, range(5))
    chunks = record_messages(simulation, RelayChunk)
    request = ChunkRequest(simulation.chain.epoch.height + 1, 1, Ballot(1, 0, 0), 0)
    for peer in range(5):
        deliver_message(simulation, (peer + 1) % 5, peer, request)
    simulation.scheduler.advance_time(1)

    assert not chunks
