"""A large proposal overloads no uplink if its proposer knows which relays are lost."""

from collections import Counter
from random import Random

import pytest

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.genesis import Settings
from tallynet.protocol.messages.history import HistoryPage
from tallynet.protocol.messages.relay import ChunkRequest, RelayChunk
from tallynet.protocol.placement.chunk_sources import MAX_NODE_COUNT, plan_chunk_sources
from tallynet.protocol.placement.layout import Layout
from tallynet.protocol.placement.placement import PLACEMENT_VERSION, Placement
from tallynet.protocol.records.registry import Registry
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    record_messages,
    run_round,
    start_network,
    submit_votes,
)

PEERS = range(60)
FAST_KBPS, MEDIUM_KBPS = 5_000, 1_000
UPLINKS_KBPS = [FAST_KBPS] * 3 + [MEDIUM_KBPS] * 5 + [256] * 2


def get_uplink_kbps(peer):
    return UPLINKS_KBPS[peer % len(UPLINKS_KBPS)]


def start_mobile_network(**settings):
    members = [build_member(peer, get_uplink_kbps(peer)) for peer in PEERS]
    return start_network(members, FIXED_RATES, relay_chunk_bytes=16, **settings)


def build_mobile_layout(peer_count):
    registry = Registry(tuple(build_member(i, get_uplink_kbps(i)) for i in range(peer_count)))
    placement = Placement(Settings(), registry, registry.indices, PLACEMENT_VERSION)
    return Layout(Settings(), placement, registry.indices)


def get_proposer(simulation):
    epoch = simulation.chain.epoch
    return next(epoch.layout.iterate_proposers(epoch.height))


def lose_relays(simulation, seed):
    """Stop a third of the relays, and return the other peers once their leader knows that."""
    layout = simulation.chain.epoch.layout
    relays = layout.ranked[: layout.tree.inner_count]
    lost = Random(seed).sample(list(relays), len(relays) // 3)
    simulation.stop_peers(lost)
    survivors = sorted(set(PEERS) - set(lost))
    admit_votes(simulation, survivors[1:])
    return survivors


def list_transfers(chunks):
    """Return each (sender, receiver) of the recorded `chunks`."""
    return {(sender, receiver) for sender, receiver, chunk in chunks if chunk.data}


@pytest.mark.parametrize("seed", range(3))
def test_each_survivor_has_one_source_and_no_source_exceeds_the_fanout(seed):
    simulation = start_mobile_network()
    fanout = simulation.chain.epoch.settings.relay_fanout
    proposer, survivors = get_proposer(simulation), lose_relays(simulation, seed)
    simulation.network.lost_types.add(HistoryPage)
    chunks = record_messages(simulation, RelayChunk)

    run_round(simulation, survivors)

    senders, receivers = zip(*list_transfers(chunks), strict=True)
    assert sorted(receivers) == [peer for peer in survivors if peer != proposer]
    for sender, copy_count in Counter(senders).items():
        assert copy_count * FAST_KBPS <= fanout * get_uplink_kbps(sender)


def test_peer_whose_planned_source_is_silent_asks_another_one():
    simulation = start_mobile_network()
    survivors, cuts = lose_relays(simulation, 0), []
    requests = record_messages(simulation, ChunkRequest)

    def cut_first_source(process, destination, frame):
        if not cuts and any(type(message) is ChunkRequest for message in frame):
            cuts.append(simulation.cut_off_peers([destination]))

    simulation.hooks.on_send.append(cut_first_source)
    simulation.network.lost_types.add(HistoryPage)
    submit_votes(simulation, survivors)
    simulation.wait_for_round(1, TIMEOUT_SECONDS)

    requester, silent_source, _ = requests[0]
    simulation.wait_for_catch_up([requester], FIXED_RATES.ping_timeout_seconds)
    assert {peer for sender, peer, _ in requests if sender == requester} > {silent_source}


def test_tree_without_a_lost_relay_has_no_plan():
    simulation = start_mobile_network()
    layout = simulation.chain.epoch.layout
    leaves = PeerSet.from_indices(layout.ranked[-10:])

    assert not plan_chunk_sources(layout, get_proposer(simulation), leaves)


def test_slow_proposer_sends_one_copy():
    layout = start_mobile_network().chain.epoch.layout
    proposer = next(peer for peer in PEERS if get_uplink_kbps(peer) == MEDIUM_KBPS)

    sources = plan_chunk_sources(layout, proposer, NO_PEERS)

    receivers = [layout.ranked[node] for node, source in sources.items() if source == proposer]
    assert len(set(receivers) - {proposer}) == 1


def test_every_source_is_a_reachable_server_with_a_path_from_the_proposer():
    members = [build_member(peer, get_uplink_kbps(peer), "", peer < 25) for peer in PEERS]
    layout = start_network(members, FIXED_RATES).chain.epoch.layout
    for random in map(Random, range(200)):
        proposer = random.randrange(25)
        lost = {layout.ranked[0], *random.sample(PEERS, random.randrange(50))} - {proposer}

        plan = plan_chunk_sources(layout, proposer, PeerSet.from_indices(lost))

        sources = {layout.ranked[node]: source for node, source in plan.items()}
        assert sources.keys() == set(PEERS) - lost
        assert all(source < 25 for source in sources.values())
        for _ in PEERS:
            sources = {peer: sources[source] for peer, source in sources.items()}
        assert set(sources.values()) == {proposer}


@pytest.mark.parametrize("seed", range(3))
def test_thin_leaf_of_a_running_relay_needs_no_new_connection(seed):
    layout = build_mobile_layout(1_000)
    proposer = next(layout.iterate_proposers(0))
    lost = PeerSet.from_indices({*Random(seed).sample(range(1_000), 300)} - {proposer})

    sources = plan_chunk_sources(layout, proposer, lost)

    thin_nodes = [node for node in sources if get_uplink_kbps(layout.ranked[node]) < MEDIUM_KBPS]
    parents = {node: layout.ranked[layout.tree.get_parent_node(node)] for node in thin_nodes}
    kept = [sources[node] == parent for node, parent in parents.items() if parent not in lost]
    assert kept and all(kept)


def test_fleet_above_the_limit_has_no_plan():
    layout = build_mobile_layout(MAX_NODE_COUNT + 1)
    relay = PeerSet.from_index(layout.ranked[0])

    assert not plan_chunk_sources(layout, next(layout.iterate_proposers(0)), relay)
