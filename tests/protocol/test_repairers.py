"""The fragments of an old round are assigned so that it survives the loss of today's peers."""

from collections import Counter
from random import Random

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Member, Removal, Settings
from tallynet.protocol.placement.layout import Layout
from tallynet.protocol.placement.placement import PLACEMENT_VERSION, Placement, build_placement
from tallynet.protocol.placement.repairers import (
    SMALL_RING_SIZE,
    assign_stored_fragments,
    build_repair_view,
)
from tallynet.protocol.records.registry import Registry, build_registry
from tallynet.simulation.scenario import build_genesis, build_member
from tallynet.tally.erasure import MAXIMUM_FRAGMENT_COUNT

HEIGHT = 7


def build_layout(servers, absent=(), phone_count=0, is_intermittent=False):
    """The phones have indices after those of `servers`, which is a range."""
    members = [Member(index, b"", "", 0) for index in range(servers.stop)]
    members += [
        Member(index, b"", "", 0, accepts_inbound=False, is_intermittent=is_intermittent)
        for index in range(servers.stop, servers.stop + phone_count)
    ]
    registry = Registry(members).apply_changes((), map(Removal, range(servers.start)))
    reachable = registry.acceptors - PeerSet.from_indices(absent)
    placement = Placement(Settings(), registry, reachable, PLACEMENT_VERSION)
    return Layout(Settings(), placement, reachable)


def assign_cells(old, current, reachable=None):
    view = build_repair_view(current, current.reachable)
    return [
        assign_stored_fragments(view, HEIGHT, cell, len(old.cells), reachable or old.reachable)
        for cell in old.cells
    ]


def count_survivors(stored, loss_count):
    """Return the fragments that remain without the peers that have the most."""
    return sum(sorted(Counter(stored.values()).values(), reverse=True)[loss_count:])


@pytest.mark.parametrize("old_count", [1, 2, 4, 10, 24, 100])
@pytest.mark.parametrize("new_count", [2, 3, 7, 10, 24, 57, 140])
@pytest.mark.parametrize("removed_percent", [0, 30, 100])
def test_round_survives_any_30_percent_of_the_servers(old_count, new_count, removed_percent):
    first_server = max(old_count * removed_percent // 100, old_count - new_count)
    servers = range(first_server, first_server + new_count)
    old = build_layout(range(old_count))

    (stored,) = assign_cells(old, build_layout(servers))

    assert set(stored.values()) <= set(servers)
    assert count_survivors(stored, max(1, new_count * 3 // 10)) >= old.slice_count


@pytest.mark.parametrize("server_count", [4, 10, 13, 24, 100])
def test_round_from_an_outage_survives_30_percent_more(server_count):
    loss_count = server_count * 3 // 10
    old = build_layout(range(server_count))
    current = build_layout(range(server_count), absent=range(loss_count))

    (stored,) = assign_cells(old, current, reachable=current.reachable)

    assert min(stored.values()) >= loss_count
    assert count_survivors(stored, loss_count) >= old.slice_count


@pytest.mark.parametrize("server_count", [1, 2, 3, 5, 12, 13, 50, 143, 144, 1_000])
@pytest.mark.parametrize("phone_count", [0, 7, 3_000])
@pytest.mark.parametrize("is_intermittent", [False, True])
def test_unchanged_network_needs_no_repairer(server_count, phone_count, is_intermittent):
    layout = build_layout(range(server_count), (), phone_count, is_intermittent)
    assert assign_cells(layout, layout) == [dict(enumerate(c.holders)) for c in layout.cells]


@pytest.mark.parametrize("old_count", [4, 100, 300])
def test_round_of_a_small_network_survives_its_first_servers_in_a_large_one(old_count):
    old, servers = build_layout(range(old_count)), range(2 * SMALL_RING_SIZE)
    current = build_layout(servers)
    others = Random(0).sample(servers[old_count:], len(servers) * 3 // 10 - old_count)
    lost_peers = {*range(old_count), *others}

    for cell, stored in zip(old.cells, assign_cells(old, current), strict=True):
        assert sum(peer not in lost_peers for peer in stored.values()) >= cell.slice_count
        depth = build_repair_view(current, current.reachable).ring_depth
        for peer in set(stored.values()) - set(cell.holders):  # each one finds its share
            arguments = (peer, HEIGHT, old.placement, depth, MAXIMUM_FRAGMENT_COUNT)
            assert cell.index in current.list_repair_cells(*arguments)


@pytest.mark.parametrize(("lost_count", "max_failure_count"), [(72, 0), (80, 20)])
def test_round_from_the_outage_of_one_site_survives_losses_at_the_others(
    lost_count, max_failure_count
):
    """Three sites have 80 peers each. The tolerated loss is 72 peers."""
    old, current = build_layout(range(240)), build_layout(range(240), absent=range(80))
    cells, random = assign_cells(old, current, reachable=current.reachable), Random(0)

    def is_round_lost(lost_peers):
        counts = (sum(peer not in lost_peers for peer in stored.values()) for stored in cells)
        return min(counts) < old.slice_count

    assert not is_round_lost(range(80, 80 + lost_count))
    losses = (set(random.sample(range(80, 240), lost_count)) for _ in range(1_000))
    assert sum(map(is_round_lost, losses)) <= max_failure_count


def test_tolerated_loss_counts_the_leaving_peers():
    settings, leaving = Settings(), PeerSet.from_indices(range(4))
    registry = build_registry(build_genesis(settings, map(build_member, range(7))))
    placement = build_placement(settings, registry, registry.indices - leaving, PLACEMENT_VERSION)
    layout = Layout(settings, placement, registry.indices, leaving)

    assert build_repair_view(layout, registry.indices).compute_loss_count(1) == 2  # 30% of 7
