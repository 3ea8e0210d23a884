"""The edges of the relay tree."""

from collections import Counter
from random import Random

import pytest

from tallynet.protocol.placement.relay_tree import ROOT_NODE, RelayTree

FAST_KBPS, MEDIUM_KBPS = 5_000, 1_000


def list_parents(tree):
    return [tree.get_parent_node(node) for node in range(tree.node_count)]


@pytest.mark.parametrize("seed", range(40))
def test_every_node_is_reached_once_and_has_a_second_parent(seed):
    random = Random(seed)
    node_count, fanout = random.randint(1, 400), random.randint(2, 40)
    planned = tuple(random.choices([1, 256, 1_000, 8_000], k=(node_count - 1) // fanout))
    actual = tuple(random.choice([rate, rate, 1, 8_000]) for rate in planned)
    tree = RelayTree(node_count, fanout, random.choice([1, 5_000]), planned, actual)

    top_nodes = tree.get_child_nodes(ROOT_NODE)
    reached = [node for top in top_nodes for node in tree.list_subtree(top)]
    assert sorted(reached) == list(range(node_count))
    for node, parent in enumerate(list_parents(tree)):
        assert parent < min(node, tree.inner_count) and node in tree.get_child_nodes(parent)
        standby = (
            (node - 1) % len(top_nodes) if node in top_nodes else tree.get_standby_node(parent)
        )
        assert node in tree.list_standby_children(standby)


def test_fanouts_follow_the_rates():
    rates = (FAST_KBPS,) * 15 + (MEDIUM_KBPS,) * 15
    tree = RelayTree(1_000, 12, MEDIUM_KBPS, rates, rates)

    child_counts = Counter(list_parents(tree))
    assert {child_counts[node] for node in range(15)} <= {55, 56}
    assert {child_counts[node] for node in range(15, 30)} == {11}
    assert child_counts[ROOT_NODE] <= 11


def test_slower_replacement_moves_only_its_own_leaves():
    rates = (FAST_KBPS,) * 99
    actual = (*rates[:50], MEDIUM_KBPS, *rates[51:])
    before, after = (
        list_parents(RelayTree(1_000, 10, FAST_KBPS, rates, r)) for r in (rates, actual)
    )

    assert {old for old, new in zip(before, after, strict=True) if old != new} == {50}
    assert (before.count(50), after.count(50)) == (10, 2)
    assert max(Counter(after).values()) == 11


def test_each_relay_has_leaves_from_the_whole_ranking():
    rates = (FAST_KBPS,) * 99
    tree = RelayTree(1_000, 10, FAST_KBPS, rates, rates)

    for node in range(10, 99):
        assert {child // 200 for child in tree.get_child_nodes(node)} == set(range(5))
