"""Votes have full redundancy only if they survive the tolerated loss of today's peers."""

from random import Random

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Member, Settings
from tallynet.protocol.placement.layout import Layout
from tallynet.protocol.placement.placement import PLACEMENT_VERSION, Placement
from tallynet.protocol.placement.vote_redundancy import HolderSets, VoteRedundancy
from tallynet.protocol.records.registry import Registry


def build_layout(servers, absent=(), phone_count=0, is_intermittent=False, leaving=()):
    """The phones have indices after those of `servers`, which is a range."""
    members = [Member(index, b"", "", 0) for index in range(servers.stop)]
    members += [
        Member(index, b"", "", 0, accepts_inbound=False, is_intermittent=is_intermittent)
        for index in range(servers.stop, servers.stop + phone_count)
    ]
    registry = Registry(Registry(members).table.apply_changes((), range(servers.start)))
    reachable = registry.acceptors - PeerSet.from_indices(absent)
    leaving = PeerSet.from_indices(leaving)
    placement = Placement(Settings(), registry, reachable - leaving, PLACEMENT_VERSION)
    return Layout(Settings(), placement, reachable, leaving)


def has_redundancy(old, current):
    redundancy = VoteRedundancy(current, current.reachable)
    return redundancy.find_weak_cell(HolderSets.from_layout(old)) is None


@pytest.mark.parametrize("old_count", [1, 2, 4, 10, 24, 100])
@pytest.mark.parametrize("new_count", [2, 3, 7, 10, 24, 57, 140])
@pytest.mark.parametrize("removed_percent", [0, 30, 100])
def test_redundancy_implies_that_votes_survive_any_30_percent(
    old_count, new_count, removed_percent
):
    first_server = max(old_count * removed_percent // 100, old_count - new_count)
    servers = range(first_server, first_server + new_count)
    old = build_layout(range(old_count))
    survivor_count = len(set(old.cells[0].holders) & set(servers)) - max(1, new_count * 3 // 10)

    assert survivor_count >= old.slice_count or not has_redundancy(old, build_layout(servers))


@pytest.mark.parametrize("server_count", [4, 10, 13, 24, 100])
def test_redundancy_after_an_outage_implies_that_votes_survive_30_percent_more(server_count):
    loss_count = server_count * 3 // 10
    old = build_layout(range(server_count))
    current = build_layout(range(server_count), absent=range(loss_count))
    survivor_count = sum(holder >= loss_count for holder in old.cells[0].holders) - loss_count

    assert survivor_count >= old.slice_count or not has_redundancy(old, current)


@pytest.mark.parametrize("server_count", [1, 2, 3, 5, 12, 13, 50, 143, 144, 1_000])
@pytest.mark.parametrize("phone_count", [0, 7, 3_000])
@pytest.mark.parametrize("is_intermittent", [False, True])
def test_unchanged_network_has_its_redundancy(server_count, phone_count, is_intermittent):
    layout = build_layout(range(server_count), (), phone_count, is_intermittent)
    assert has_redundancy(layout, layout)


@pytest.mark.parametrize("old_count", [4, 100, 300])
def test_votes_of_a_small_network_lack_their_redundancy_in_a_large_one(old_count):
    assert not has_redundancy(build_layout(range(old_count)), build_layout(range(2_040)))


@pytest.mark.parametrize("absent_count", [0, 2, 5, 20, 80])
def test_redundancy_during_the_outage_of_one_site_implies_that_votes_survive_the_loss(absent_count):
    """Three sites have 80 peers each. The tolerated loss is 72 peers."""
    old, current = build_layout(range(240)), build_layout(range(240), absent=range(absent_count))
    running, random = range(absent_count, 240), Random(0)

    def is_round_lost(lost_peers):
        remaining = set(running) - set(lost_peers)
        return min(len(remaining.intersection(c.holders)) for c in old.cells) < old.slice_count

    is_lost = any(is_round_lost(random.sample(running, 72)) for _ in range(1_000))
    assert not (is_lost and has_redundancy(old, current))
    assert has_redundancy(old, current) or absent_count > 0


def test_tolerated_loss_counts_the_leaving_peers():
    current = build_layout(range(7), leaving=range(4))  # 30% of 7 are 2 of the remaining 3
    stored = HolderSets({0: PeerSet.from_indices([4, 5])}, cell_count=1, slice_count=1)

    assert VoteRedundancy(current, current.reachable).find_weak_cell(stored) is not None
