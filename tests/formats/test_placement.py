"""The placement that format 1 implies, for fleets that are too large or too many to store.

Fragments of retained rounds, tally digests and the quorums of an open height all depend on it. The
digests are those of the first release. To change the placement, put a version in `Decision`.
"""

import hashlib
from itertools import islice

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Member, Settings
from tallynet.protocol.placement.layout import build_layout
from tallynet.protocol.placement.placement import build_placement
from tallynet.protocol.placement.task_graph import build_task_graph
from tallynet.protocol.records.registry import Registry

UPLINK_MIXES = (
    (0,),
    (20_000, 256, 4_000, 600, 0, 500, 1_100),
    (256, 256, 300, 511, 512, 256, 100, 256, 5_000),
)
EXPECTED_DIGESTS = {
    1: "af29eda89803ad80",
    3: "fe025745386f10a1",
    5: "5061aa02c9b8c48b",
    17: "f7eea42e2bce13ee",
    19: "ca10d8b655181091",
    24: "3a6d31f1108b4fdc",
    40: "fa00eaa0bb372f7a",
    150: "0c2ad64bd065cfda",
    1_000: "2941177913c3b31e",
    4_150: "e0fb87b6785a10c0",
    4_300: "799e88715479ce55",
}


def describe_placement(peer_count, uplinks, outbound_only_period, settings):
    members = tuple(
        Member(
            index=index,
            public_key=b"",
            host="",
            port=0,
            uplink_kbps=uplinks[index % len(uplinks)],
            cohort="abc"[index % 5 % 3],
            accepts_inbound=(index + 1) % outbound_only_period != 0,
        )
        for index in range(peer_count)
    )
    registry = Registry(members)
    placed = registry.indices - PeerSet.from_indices(range(11, peer_count, 23))
    reachable = registry.indices - PeerSet.from_indices(range(6, peer_count, 17))
    layout = build_layout(settings, build_placement(settings, registry, placed), reachable)
    return [
        [
            (cell.holders, cell.other_voters, cell.slice_count, cell.rule.rollback_tolerance)
            for cell in layout.cells
        ],
        list(islice(layout.iterate_repairers(9, 0, 1), 6)),
        build_task_graph(settings, layout).tally_part_starts,
    ]


def compute_digest(peer_count):
    descriptions = [
        describe_placement(peer_count, uplinks, period, settings)
        for uplinks in UPLINK_MIXES
        for period in (2, 10**6)
        for settings in (Settings(), Settings(holders_per_cell=16, probe_count=999))
    ]
    return hashlib.sha256(repr(descriptions).encode()).hexdigest()[:16]


@pytest.mark.parametrize("peer_count", EXPECTED_DIGESTS)
def test_placement_equals_that_of_format_1(peer_count):
    assert compute_digest(peer_count) == EXPECTED_DIGESTS[peer_count]
