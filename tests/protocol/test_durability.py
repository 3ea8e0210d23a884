"""Each cell keeps enough fragments after the losses that a retained tally must survive."""

from random import Random

import pytest

from tallynet.protocol.genesis import Member, Settings
from tallynet.protocol.placement.layout import Layout
from tallynet.protocol.placement.placement import Placement
from tallynet.protocol.records.registry import Registry

UPLINK_MIXES = [[0], [256, 5_000, 5_000, 5_000], [256] * 2 + [1_000] * 5 + [5_000] * 3]


def build_layout(members):
    registry = Registry(tuple(members))
    return Layout(Settings(), Placement(Settings(), registry, registry.indices), registry.indices)


def is_survived(layout, lost_peers):
    return all(len(set(cell.holders) - lost_peers) >= cell.slice_count for cell in layout.cells)


@pytest.mark.parametrize("uplinks", UPLINK_MIXES)
@pytest.mark.parametrize("peer_count", [240, 1_000])
def test_loss_of_the_fastest_peers_is_survived_however_ties_are_broken(peer_count, uplinks):
    members = [
        Member(index, b"", "", 0, uplinks[index % len(uplinks)], accepts_inbound=index % 11 > 0)
        for index in range(peer_count)
    ]
    layout, random = build_layout(members), Random(0)
    candidates = [member for member in members if member.accepts_inbound]
    for _ in range(300):
        candidates.sort(key=lambda member: (-member.uplink_kbps, random.random()))
        assert is_survived(layout, {m.index for m in candidates[: peer_count * 3 // 10]})


@pytest.mark.parametrize("uplinks", UPLINK_MIXES)
def test_cells_have_equal_shares_of_each_cohort(uplinks):
    random = Random(0)
    members = [
        Member(index, b"", "", 0, random.choice(uplinks), cohort=random.choice("abc"))
        for index in range(1_000)
    ]
    layout = build_layout(members)
    for cohort in "abc":
        counts = [sum(members[h].cohort == cohort for h in cell.holders) for cell in layout.cells]
        assert max(counts) - min(counts) <= len(set(uplinks))
