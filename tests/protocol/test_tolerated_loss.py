"""The placement and the status, against an oracle that deletes servers and counts fragments."""

from random import Random

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Member, Settings
from tallynet.protocol.placement.keepers import Keepers, compute_keeper_loss
from tallynet.protocol.placement.layout import Layout
from tallynet.protocol.placement.placement import PLACEMENT_VERSION, Placement
from tallynet.protocol.placement.redundancy import (
    compute_storage_requirement,
    find_required_servers,
    find_unused_servers,
)
from tallynet.protocol.placement.vote_redundancy import HolderSets, VoteRedundancy
from tallynet.protocol.records.blob import DATA_FRAGMENT_COUNT, WHOLE
from tallynet.protocol.records.registry import Registry
from tests.loss_oracle import draw_absent_servers, draw_roster, list_losses

SEEDS = range(150)
MOBILE_RATES = [256] * 2 + [1_000] * 5 + [5_000] * 3


def build_layout(members, absent, version=PLACEMENT_VERSION, holders_per_cell=96):
    registry, settings = Registry(members), Settings(holders_per_cell=holders_per_cell)
    reachable = registry.acceptors - PeerSet.from_indices(absent)
    return Layout(settings, Placement(settings, registry, reachable, version), reachable)


def draw_fleet(seed, version=PLACEMENT_VERSION):
    """Return the generator, the members, the absent servers and the layout without those."""
    random = Random(seed)
    members = draw_roster(random, random.choice([5, 12, 30, 44, 100, 250, 600, 1_000]))
    absent = draw_absent_servers(random, members)
    cell_size = random.choice([3, 4, 7, 16, 96, 96, 96])
    return random, members, absent, build_layout(members, absent, version, cell_size)


def find_fatal_loss(random, members, running, layout, count_lacking_holders):
    """The holders without their fragment are those that the loss is least likely to take."""
    is_only_cell = len(layout.cells) == 1
    classes = [m.index if is_only_cell else (m.uplink_kbps, m.cohort) for m in members]
    for lost in list_losses(random, members, running, is_only_cell):
        exposed = {classes[peer] for peer in lost}
        for cell in layout.cells:
            if (lacking_count := count_lacking_holders(cell)) < 0:  # each vote is reported
                continue
            holders = sorted(set(cell.holders) & running, key=lambda p: classes[p] in exposed)
            if len(set(holders[lacking_count:]) - lost) < cell.slice_count:
                return sorted(lost)
    return None


def count_twelfth(cell):
    return len(cell.holders) // 12


@pytest.mark.parametrize("seed", SEEDS)
def test_admitted_vote_survives_the_loss_of_the_placed_servers(seed):
    random, members, absent, layout = draw_fleet(seed)
    running = set(range(len(members))) - absent

    assert find_fatal_loss(random, members, running, layout, count_twelfth) is None
    holders = HolderSets.from_layout(layout)
    assert VoteRedundancy(layout, layout.reachable).find_weak_cell(holders) is None


@pytest.mark.parametrize("version", [2, PLACEMENT_VERSION])
@pytest.mark.parametrize("seed", SEEDS)
def test_vote_that_no_server_reports_survives_the_loss_after_returns(seed, version):
    random, members, _, layout = draw_fleet(seed, version)
    running = set(range(len(members))) - set(find_required_servers(layout))

    def count_unreported_holders(cell):
        return len(cell.holders) - compute_storage_requirement(layout, cell).minimum_count

    assert find_fatal_loss(random, members, running, layout, count_unreported_holders) is None


@pytest.mark.parametrize("version", [2, PLACEMENT_VERSION])
@pytest.mark.parametrize("seed", SEEDS)
def test_batch_that_is_not_reported_survives_the_loss_at_a_later_height(seed, version):
    random, members, _, old = draw_fleet(seed, version)
    joined = draw_roster(random, len(members) * 5 // 4)[len(members) :]
    members += random.choice([[], joined])
    absent = draw_absent_servers(random, members)
    layout = build_layout(members, absent, version, 2 * len(old.cells[0].holders) % 161 or 1)
    servers = set(layout.placement.servers) - absent
    silent = set(random.sample(sorted(servers), min(len(servers) - 1, random.choice([0, 0, 1, 3]))))
    redundancy = VoteRedundancy(layout, layout.reachable)

    weak_cell = redundancy.find_weak_cell(HolderSets.from_layout(old), PeerSet.from_indices(silent))

    running = set(range(len(members))) - absent - silent
    assert weak_cell or find_fatal_loss(random, members, running, old, count_twelfth) is None


@pytest.mark.parametrize("seed", SEEDS)
def test_blob_survives_the_loss_of_the_servers_that_are_not_long_absent(seed):
    random, members, absent, layout = draw_fleet(seed)
    servers = layout.placement.servers - PeerSet.from_indices(absent)
    shares = Keepers(servers, compute_keeper_loss(layout.placement.registry, servers)).shares

    for lost in list_losses(random, members, set(servers), len(servers) <= 32):
        surviving = [share for keeper, share in shares.items() if keeper not in lost]
        assert WHOLE in surviving or len(b"".join(surviving)) >= DATA_FRAGMENT_COUNT


@pytest.mark.parametrize("version", [2, PLACEMENT_VERSION])
def test_random_loss_takes_a_vote_of_small_cells_only_with_all_of_its_holders(version):
    rates = [5_000] * 9 + [1_000] * 21  # the fastest 30% have no variance
    members = [Member(i, b"", "", 0, rate, accepts_inbound=i < 21) for i, rate in enumerate(rates)]
    layout, random = build_layout(members, (), version, holders_per_cell=7), Random(0)
    losses = [set(random.sample(range(30), 9)) for _ in range(1_000)]

    for cell in layout.cells:
        counts = {len(set(cell.holders) - lost) for lost in losses} - {0}
        is_reported = compute_storage_requirement(layout, cell).minimum_count > len(cell.holders)
        assert is_reported == (min(counts) < cell.slice_count) == (version == 2)


@pytest.mark.parametrize("outbound_only_percent", [0, 60])
@pytest.mark.parametrize("rates", [[0], MOBILE_RATES])
@pytest.mark.parametrize("seed", range(5))
def test_ordinary_fleet_keeps_its_layout_and_needs_no_returned_server(
    seed, rates, outbound_only_percent
):
    random = Random(seed)
    outbound_only = set(random.sample(range(1_000), 10 * outbound_only_percent))
    members = [
        Member(i, b"", "", 0, rates[i % len(rates)], accepts_inbound=i not in outbound_only)
        for i in range(1_000)
    ]
    absent = random.sample(range(1_000), 80)
    old, new = (build_layout(members, absent, version) for version in (2, PLACEMENT_VERSION))

    assert [cell.holders for cell in new.cells] == [cell.holders for cell in old.cells]
    assert new.slice_count == old.slice_count
    assert not find_required_servers(new)
    assert not find_unused_servers(new, new.absent)
    for cell in new.cells:
        assert compute_storage_requirement(new, cell).minimum_count <= cell.required_fragment_count
