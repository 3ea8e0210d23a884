"""What every check of timeouts looks up is computed once."""

from tallynet.protocol.genesis import Member, Settings
from tallynet.protocol.placement.layout import HEIGHTS_PER_ROTATION, Cell, Layout
from tallynet.protocol.placement.placement import Placement
from tallynet.protocol.records.registry import Registry


def build_registry():
    return Registry(Member(index, b"", "", 0) for index in range(0, 120, 2))


def test_member_is_decoded_once():
    members = build_registry().members
    assert members[4] is members[4]
    assert [members.get(index) for index in (-1, 3, 120)] == [None] * 3


def test_leaders_are_ordered_once_for_each_rotation(monkeypatch):
    registry, settings, heights = build_registry(), Settings(), []
    placement = Placement(settings, registry, registry.indices)
    cell = Layout(settings, placement, registry.indices).cells[0]
    iterate_planned_leaders = Cell._iterate_planned_leaders

    def record_call(cell, height):
        heights.append(height)
        return iterate_planned_leaders(cell, height)

    monkeypatch.setattr(Cell, "_iterate_planned_leaders", record_call)
    for height in range(2 * HEIGHTS_PER_ROTATION):
        assert list(cell.iterate_leaders(height)) == list(iterate_planned_leaders(cell, height))
    assert heights == [0, HEIGHTS_PER_ROTATION]
