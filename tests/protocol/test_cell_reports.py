"""Merged reports, and sets of peers that are named by position."""

from functools import reduce
from random import Random

import pytest
from msgspec.structs import replace

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.genesis import Member, Settings
from tallynet.protocol.messages.reports import CellReport
from tallynet.protocol.placement.layout import Layout
from tallynet.protocol.placement.placement import Placement
from tallynet.protocol.placement.subsets import Subset
from tallynet.protocol.records.registry import Registry
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.services.routing.cell_reports import (
    merge_reports,
    pack_report,
    unpack_report,
)

SETTINGS = Settings(holders_per_cell=8)
REGISTRY = Registry(Member(index, b"", "", 0) for index in range(0, 240, 3))
LAYOUT = Layout(SETTINGS, Placement(SETTINGS, REGISTRY, REGISTRY.indices), REGISTRY.indices)


def draw_report(random):
    cell = LAYOUT.cells[random.randrange(len(LAYOUT.cells))]
    cells = PeerSet.from_indices([cell.index])

    def draw_voters():
        return PeerSet.from_indices(voter for voter in cell.voters if random.random() < 0.3)

    return CellReport(
        2,
        cells=cells,
        admitted=draw_voters(),
        unreachable=draw_voters(),
        returned=draw_voters(),
        waiting_cells=random.choice([cells, NO_PEERS]),
        blocked_cells=random.choice([cells, NO_PEERS]),
        closed_set_checksums=random.choice([{}, {cell.index: 7 * cell.index}]),
        uplinks={voter: random.choice([256, 8_000]) for voter in draw_voters()},
    )


def merge_all(reports):
    return reduce(lambda old, new: merge_reports(LAYOUT, old, new), reports)


@pytest.mark.parametrize("seed", range(10))
def test_forwarded_batches_give_the_latest_state_of_each_cell(seed):
    random = Random(seed)
    reports = [draw_report(random) for _ in range(24)]
    batches = (merge_all(reports[start : start + 4]) for start in range(0, len(reports), 4))
    actual = merge_all(unpack_report(LAYOUT, pack_report(LAYOUT, batch)) for batch in batches)

    latest = {report.cells: report for report in reports}.values()
    for name in ("cells", "unreachable", "returned", "waiting_cells", "blocked_cells"):
        assert set(getattr(actual, name)) == {i for item in latest for i in getattr(item, name)}
    assert set(actual.admitted) == {voter for report in reports for voter in report.admitted}
    for name in ("closed_set_checksums", "uplinks"):
        expected = {key: value for item in reports for key, value in getattr(item, name).items()}
        assert getattr(actual, name) == expected


@pytest.mark.parametrize(
    "fields",
    [
        {"cells": PeerSet.from_indices([len(LAYOUT.cells)])},
        {"admitted": PeerSet.from_indices([len(LAYOUT.cells[0].voters)])},
        {"blocked_cells": PeerSet.from_indices([1])},
        {"closed_set_checksums": {1: 0}},
    ],
    ids=lambda fields: next(iter(fields)),
)
def test_report_about_another_cell_is_refused(fields):
    with pytest.raises(RemoteProtocolError):
        unpack_report(LAYOUT, replace(CellReport(2, cells=PeerSet.from_indices([0])), **fields))


def test_subtree_lists_exactly_the_descendants_of_its_node():
    def list_owners(node):
        below = (peer for child in LAYOUT.tree.get_child_nodes(node) for peer in list_owners(child))
        return [LAYOUT.ranked[node], *below]

    for node in range(len(LAYOUT.ranked)):
        subtree = Subset.from_subtree(LAYOUT, node)
        assert sorted(subtree.peers) == sorted(list_owners(node))
        assert subtree.unpack_set(subtree.pack_set(REGISTRY.indices)) == subtree.build_set()
