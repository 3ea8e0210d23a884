import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.genesis import Genesis, Member, Settings
from tallynet.protocol.records.decision import Abort, Bootstrap, Decision, Final
from tallynet.protocol.roles.proposer.rebalance import plan_rebalance
from tallynet.simulation.storage import Storage

FINAL = Final(PeerSet(), b"", b"", ())


class Fleet:
    """A history whose decisions are planned as by a proposer. Every fifth peer is slow."""

    def __init__(self, peer_count):
        members = (Member(i, b"", "", 0, 1_000 if i % 5 else 256) for i in range(peer_count))
        self.genesis, self.disk = Genesis(Settings(), b"", tuple(members)), Disk(Storage())
        self.history = History(self.genesis, self.disk)
        self.decide(outcome=Bootstrap())

    def decide(self, absent=(), uplinks=None, outcome=FINAL):
        """Return whether the decision starts a placement."""
        epoch = self.history.epoch
        reachable = epoch.registry.indices - PeerSet.from_indices(absent)
        decision = Decision(*epoch.position, outcome, reachable)
        self.history.append_decisions([plan_rebalance(Settings(), epoch, decision, uplinks or {})])
        return self.history.epoch.placement_height == self.history.height


def test_placement_is_kept_until_over_15_percent_of_the_peers_have_left_or_returned():
    fleet = Fleet(1_000)
    absent_counts = [10, 150, 151, 1, 0]
    slow_peers = range(0, 1_000, 5)  # they hold nothing, so no replacement is needed
    assert [fleet.decide(slow_peers[:count]) for count in absent_counts] == [0, 0, 1, 0, 1]


def test_abort_starts_a_placement():
    assert Fleet(1_000).decide([1], outcome=Abort("reason"))


def test_cell_without_enough_replacements_starts_a_placement():
    fleet = Fleet(1_000)
    assert fleet.decide(fleet.history.epoch.layout.cells[0].holders[:40])


@pytest.mark.parametrize(("peer_count", "height_count"), [(1_000, 1), (10_000, 4)])
def test_uplink_correction_waits_longer_in_a_larger_fleet(peer_count, height_count):
    fleet, rates = Fleet(peer_count), []
    for _ in range(height_count):
        fleet.decide(uplinks={1: 64})
        rates.append(fleet.history.epoch.registry.members[1].uplink_kbps)
    assert rates == [1_000] * (height_count - 1) + [64]


def test_higher_uplink_rates_wait_in_inverse_proportion_to_their_number():
    fleet, uplinks = Fleet(1_000), dict.fromkeys(range(20), 8_000)
    assert [fleet.decide(uplinks=uplinks) for _ in range(3)] == [False, False, True]


def test_many_uplink_corrections_take_effect_at_once():
    assert Fleet(10_000).decide(uplinks=dict.fromkeys(range(501), 64))


def test_restarted_peer_computes_the_same_layout_for_every_height():
    def describe_layout(epoch):
        return list(epoch.layout.ranked), [cell.holders for cell in epoch.layout.cells]

    fleet, expected_layouts = Fleet(300), {}
    for absent, uplinks in [([1], {}), (range(40), {}), (range(45), {}), ([], {7: 64}), ([2], {})]:
        fleet.decide(absent, uplinks)
        expected_layouts[fleet.history.height] = describe_layout(fleet.history.epoch)
    restarted = History(fleet.genesis, fleet.disk)
    for height, expected_layout in expected_layouts.items():
        assert describe_layout(restarted.build_epoch(height)) == expected_layout
