"""A poll brings an accepted proposal to a proposer that lacks it, but in few of its replies."""

from collections import Counter

from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.relay import RelayChunk, RelayReply
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    record_messages,
    start_network,
    submit_votes,
)

PEERS = range(60)


def test_only_relays_return_the_accepted_proposal_and_each_at_most_twice():
    simulation = start_network(len(PEERS), FIXED_RATES, relay_chunk_bytes=16)
    layout, height = simulation.chain.epoch.layout, simulation.chain.epoch.height
    relays = set(layout.ranked[: layout.tree.inner_count])
    proposers = list(dict.fromkeys(layout.iterate_proposers(height)))
    successor = next(peer for peer in proposers[1:] if peer not in relays)

    def drop_messages(_, destination, frame):
        dropped_types = (RelayReply, RelayChunk) if destination == successor else (RelayReply,)
        frame[:] = [message for message in frame if type(message) not in dropped_types]

    simulation.hooks.on_send.insert(0, drop_messages)
    submit_votes(simulation, PEERS)
    simulation.scheduler.advance_time(3)
    simulation.stop_peers(stopped := proposers[: proposers.index(successor)])
    simulation.hooks.on_send.remove(drop_messages)
    replies = record_messages(simulation, RelayReply)
    simulation.wait_for_round(1, TIMEOUT_SECONDS)

    counts = Counter(reply.node for _, _, reply in replies if reply.reply.newer_logs)
    assert simulation.nodes[successor].process.peer.marks[Mark.DECISION_ADOPTED]
    assert max(counts.values()) <= 2
    for node in counts.keys() - range(layout.tree.inner_count):
        assert layout.ranked[layout.tree.get_parent_node(node)] in stopped
