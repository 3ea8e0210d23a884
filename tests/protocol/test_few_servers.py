"""The shares of the labels and of the votes, in fleets in which few peers accept connections."""

from collections import Counter

import pytest

from tallynet.protocol.genesis import Settings
from tallynet.protocol.placement.delegation import get_delegates
from tallynet.protocol.placement.layout import HEIGHTS_PER_ROTATION, Layout, get_proposer_offset
from tallynet.protocol.placement.placement import PLACEMENT_VERSION, Placement
from tallynet.protocol.placement.relay_tree import ROOT_NODE
from tallynet.protocol.records.registry import Registry
from tallynet.simulation.scenario import build_member


def build_layout(peer_count, server_rates, height):
    rates = [*server_rates, *[1_000] * (peer_count - len(server_rates))]
    registry = Registry(
        tuple(build_member(i, kbps, "", i < len(server_rates)) for i, kbps in enumerate(rates))
    )
    placement = Placement(Settings(), registry, registry.indices, PLACEMENT_VERSION)
    offset = get_proposer_offset(placement, height)
    return Layout(Settings(), placement, registry.indices, proposer_offset=offset)


@pytest.mark.parametrize("height", range(1, 4 * HEIGHTS_PER_ROTATION, HEIGHTS_PER_ROTATION))
@pytest.mark.parametrize(
    ("peer_count", "server_rates"),
    [
        (20, [5_000, 1_000]),
        (60, [5_000, 1_000, 1_000, 1_000, 256, 256]),
        (100, [5_000, 5_000, 1_000, 1_000, 256]),
        (300, [5_000] * 6 + [1_000] * 9),
    ],
)
def test_each_server_sends_its_share_of_the_labels(peer_count, server_rates, height):
    layout = build_layout(peer_count, server_rates, height)
    tree, copy_counts = layout.tree, Counter()

    for node in range(peer_count):
        parent = tree.get_parent_node(node)
        is_top = parent == ROOT_NODE
        sender = next(layout.iterate_proposers(height)) if is_top else layout.ranked[parent]
        copy_counts[sender] += sender != layout.ranked[node]

    for server, copy_count in copy_counts.items():
        assert copy_count <= 1.1 * peer_count * server_rates[server] / sum(server_rates) + 1


def test_leader_and_proposer_disperse_votes_if_they_have_much_of_the_capacity():
    server_rates = [1_000, 1_000, 1_000, 256, 256]
    layout = build_layout(100, server_rates, height=1)

    vote_counts = Counter(get_delegates(layout, layout.cells[0], 1).values())

    for server, vote_count in vote_counts.items():
        assert vote_count <= 100 * server_rates[server] / sum(server_rates) + 2
