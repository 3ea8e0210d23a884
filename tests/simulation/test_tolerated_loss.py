"""While no status names a missing round, the disks that the tolerated loss spares have all data."""

import math
from collections import defaultdict
from contextlib import nullcontext
from itertools import combinations
from random import Random

import pytest

from tallynet.protocol.interface import Table
from tallynet.protocol.messages.cell_log import CellRequest
from tallynet.protocol.messages.dispersal import Fragment, StoreFragments
from tallynet.protocol.records.serialization import decode_value
from tallynet.protocol.versions import NEWEST_VERSION, OLDEST_VERSION
from tallynet.simulation.redundancy import check_redundancy, wait_for_shares
from tallynet.simulation.scenario import build_member
from tallynet.simulation.stored_sums import read_blob_indices
from tallynet.simulation.violation import ViolationError
from tallynet.tally.vote_fragments import iterate_encodings
from tests.loss_oracle import draw_absent_servers, draw_roster, list_losses
from tests.simulation.missing_rounds import check_round_stays_missing, is_round_missing
from tests.simulation.removals import submit_removals
from tests.simulation.support import (
    FIXED_RATES,
    admit_votes,
    get_status,
    list_abort_reasons,
    list_checkpoints,
    list_running_peers,
    request_checkpoint,
    run_round,
    start_network,
    start_peers,
    synchronize_unix_clocks,
)

VERSIONS = [OLDEST_VERSION, NEWEST_VERSION]
REPAIR_SECONDS = 300
DETECTION_SECONDS = 60


def start_fleet(members, monkeypatch, version=NEWEST_VERSION, **settings):
    simulation = start_network(
        members, FIXED_RATES, cluster_version=version, straggler_timeout_seconds=2, **settings
    )
    synchronize_unix_clocks(simulation, monkeypatch)
    return simulation


def build_members(server_count, outbound_only_count, rates=(), cohorts=""):
    return [
        build_member(
            index,
            rates[index] if index < len(rates) else 0,
            cohorts[index : index + 1],
            index < server_count,
        )
        for index in range(server_count + outbound_only_count)
    ]


def read_fragments(simulation, round_number):
    """Return tuples of a peer, a height and a fragment on that peer's disk."""
    chain = simulation.chain
    heights = [item.height for item in chain.decisions if item.round_number == round_number]
    heights += [chain.epoch.height] * (round_number == chain.epoch.round_number)
    return [
        (peer, height, fragment)
        for height in heights
        for peer, node in simulation.nodes.items()
        for row in node.storage.read_rows(Table.FRAGMENT, height).values()
        for fragment in decode_value(row, list[Fragment])
    ]


def rebuild_votes(simulation, rows, peers):
    """Return the voter, the height and an encoding of each vote that the disks of `peers` give."""
    votes, rebuilt = defaultdict(dict), set()
    for peer, height, (voter, _, index, data) in rows:
        if peer in peers:
            votes[voter, height][index] = data
    for (voter, height), fragments in votes.items():
        if len(fragments) >= (count := simulation.chain.get_epoch(height).layout.slice_count):
            rebuilt |= {(voter, height, *item) for item in iterate_encodings(fragments, count)}
    return rebuilt


def check_losses(simulation, members, voters_by_round):
    """Delete each loss from the fsynced disks, and rebuild every sum and every other vote."""
    running, chain = set(list_running_peers(simulation)), simulation.chain
    for round_number, voters in voters_by_round.items():
        ledger, rows = chain.get_ledger(round_number), read_fragments(simulation, round_number)
        unsummed = set(voters) - set(ledger.summed_voters)
        heights = {height for _, height, (voter, *_) in rows if voter in unsummed}
        expected = rebuild_votes(simulation, rows, simulation.nodes)
        allows_any = all(len(chain.get_epoch(height).layout.cells) == 1 for height in heights)
        for lost in list_losses(Random(0), members, running, allows_any):
            survivors, description = running - lost, f"round {round_number}, {sorted(lost)}"
            if ledger.sum is not None:
                assert read_blob_indices(simulation, ledger.sum, survivors), description
            rebuilt = rebuild_votes(simulation, rows, survivors) & expected
            assert unsummed <= {voter for voter, *_ in rebuilt}, description


def check_status(simulation, members, voters_by_round):
    """Check the losses as soon as no status names a missing round."""
    wait_for_shares(simulation, REPAIR_SECONDS)
    check_losses(simulation, members, voters_by_round)


def run_outage(simulation, absent, seconds=0):
    """Run round 1 after `absent` have been stopped for `seconds`, and return its voters."""
    request_checkpoint(simulation)  # the absence counts from a decision with the synchronized time
    simulation.stop_peers(absent)
    simulation.scheduler.advance_time(seconds)
    run_round(simulation, voters := list_running_peers(simulation))
    simulation.scheduler.advance_time(DETECTION_SECONDS)
    return voters


def resume_peers(simulation, peers):
    start_peers(simulation, peers)
    simulation.scheduler.advance_time(DETECTION_SECONDS)


@pytest.mark.parametrize("version", VERSIONS)
@pytest.mark.parametrize("seed", range(12))
@pytest.mark.usefixtures("unreported_small_cells")
def test_null_status_means_that_all_data_survives(seed, version, monkeypatch):
    random = Random(seed)
    members = draw_roster(random, random.choice([12, 20, 30, 44]))
    cell_size = random.choice([3, 4, 7, 96, 96])
    simulation = start_fleet(members, monkeypatch, version, holders_per_cell=cell_size)
    absent = draw_absent_servers(random, members)
    voters = {1: run_outage(simulation, absent, random.choice([0, 700]))}
    resume_peers(simulation, absent)
    voters[2] = random.sample(range(len(members)), len(members) // 3)
    admit_votes(simulation, voters[2])
    check_status(simulation, members, voters)

    voters[2] = range(len(members))
    run_round(simulation, voters[2])
    check_status(simulation, members, voters)


@pytest.mark.parametrize("version", VERSIONS)
def test_votes_survive_the_loss_of_fast_servers_beside_thin_ones(version, monkeypatch):
    """mass-1"""
    members = build_members(20, 24, [5_000] * 13 + [1_000] * 3 + [256] * 4)
    simulation = start_fleet(members, monkeypatch, version)
    admit_votes(simulation, range(13))
    is_null = all(get_status(simulation, peer).first_missing_round is None for peer in range(20))

    assert is_null == (version == NEWEST_VERSION)
    check_status(simulation, members, {1: range(13)})
    assert bool(list_checkpoints(simulation)) != is_null


@pytest.mark.parametrize("version", VERSIONS)
@pytest.mark.usefixtures("unreported_small_cells")
def test_votes_survive_the_loss_of_a_cohort_after_another_has_returned(version, monkeypatch):
    """mass-2"""
    members = build_members(12, 18, cohorts="a" * 4 + "b" * 8 + "c" * 9 + "d" * 9)
    simulation = start_fleet(members, monkeypatch, version, holders_per_cell=4)
    voters = run_outage(simulation, range(4))
    resume_peers(simulation, range(4))
    admit_votes(simulation, range(4, 12))

    check_status(simulation, members, {1: voters, 2: range(4, 12)})


@pytest.mark.parametrize("version", VERSIONS)
@pytest.mark.parametrize(
    ("server_count", "outbound_only_count", "cell_size", "absent_count"),
    [(8, 12, 3, 2), (16, 24, 96, 1)],
)
def test_tally_survives_the_loss_after_long_absent_servers_have_returned(
    server_count, outbound_only_count, cell_size, absent_count, version, monkeypatch
):
    """core-1"""
    members = build_members(server_count, outbound_only_count)
    simulation = start_fleet(members, monkeypatch, version, holders_per_cell=cell_size)
    voters = run_outage(simulation, range(absent_count), 700)
    start_peers(simulation, range(absent_count))

    check_status(simulation, members, {1: voters})


def test_idle_network_with_one_cell_stores_its_tally_once_half_of_the_servers_return(monkeypatch):
    """core-6"""
    simulation = start_fleet(build_members(8, 5), monkeypatch)
    run_outage(simulation, range(4, 8), 700)
    start_peers(simulation, range(4, 8))

    simulation.wait_until(lambda: not read_fragments(simulation, 1), REPAIR_SECONDS, "the erasure")


@pytest.mark.parametrize(("cell_size", "absent_count"), [(7, 6), (96, 8)])
def test_second_dropout_aborts_nothing_after_the_first_has_returned(
    cell_size, absent_count, monkeypatch
):
    """mass-5"""
    members = build_members(20, 0, cohorts="a" * 6 + "b" * 8 + "c" * 6)
    simulation = start_fleet(members, monkeypatch, holders_per_cell=cell_size)
    run_outage(simulation, range(absent_count))
    resume_peers(simulation, range(absent_count))
    admit_votes(simulation, range(14, 20))
    simulation.stop_peers(range(14, 20))

    assert len(run_round(simulation, list_running_peers(simulation)).counted) == 20
    assert not list_abort_reasons(simulation)


@pytest.mark.parametrize("version", VERSIONS)
def test_vote_without_a_twelfth_of_its_fragments_survives_the_loss(version, monkeypatch):
    members = build_members(12, 18)
    simulation = start_fleet(members, monkeypatch, version)
    holder = simulation.chain.epoch.layout.cells[0].holders[-1]

    def lose_fragments(_, destination, frame):
        if destination == holder:
            frame[:] = [message for message in frame if type(message) is not StoreFragments]

    simulation.hooks.on_send.insert(0, lose_fragments)
    admit_votes(simulation, [29])
    simulation.scheduler.advance_time(DETECTION_SECONDS)

    check_status(simulation, members, {1: [29]})


@pytest.mark.parametrize("version", VERSIONS)
@pytest.mark.parametrize(("server_count", "outbound_only_count"), [(4, 8), (12, 18)])
@pytest.mark.parametrize("dropped_types", [(StoreFragments,), (StoreFragments, CellRequest)])
def test_round_is_missing_as_soon_as_a_vote_is_admitted_on_too_few_holders(
    dropped_types, server_count, outbound_only_count, version, monkeypatch
):
    """durability-33. Without `CellRequest`, the holder does not even know of the vote."""
    members = build_members(server_count, outbound_only_count)
    simulation = start_fleet(members, monkeypatch, version)
    holder, voter = simulation.chain.epoch.layout.cells[0].holders[-1], len(members) - 1
    stop_time = simulation.scheduler.now + DETECTION_SECONDS

    def drop_messages(_, destination, frame):
        if destination == holder and simulation.scheduler.now < stop_time:
            frame[:] = [message for message in frame if type(message) not in dropped_types]

    simulation.hooks.on_send.insert(0, drop_messages)
    admit_votes(simulation, [voter])

    check_status(simulation, members, {1: [voter]})


def test_silent_keeper_is_missing_if_a_returned_server_raises_the_loss(monkeypatch):
    """Four of 16 keepers suffice. Without one, 15 remain among 16 servers, and 12 can be lost."""
    members = build_members(17, 23)
    simulation = start_fleet(members, monkeypatch)
    voters = run_outage(simulation, [16], 700)
    resume_peers(simulation, [16])
    check_status(simulation, members, {1: voters})
    assert 16 not in simulation.chain.get_keeper_shares()

    simulation.stop_peers([0])
    simulation.scheduler.advance_time(DETECTION_SECONDS)

    assert is_round_missing(simulation, list_running_peers(simulation))


@pytest.mark.parametrize("version", VERSIONS)
def test_large_group_of_keepers_counts_a_cohort_by_its_share_of_the_present(version, monkeypatch):
    members = build_members(60, 40, cohorts="a" * 20 + "b" * 30 + "c" * 25 + "d" * 25)
    simulation = start_fleet(members, monkeypatch, version)
    voters = run_outage(simulation, range(20), 700)

    if version == OLDEST_VERSION:  # its shares cannot change
        assert (
            read_blob_indices(simulation, simulation.chain.get_ledger(1).sum, range(50, 60)) is None
        )
        assert is_round_missing(simulation, voters)
    else:
        check_status(simulation, members, {1: voters})


@pytest.mark.parametrize("version", VERSIONS)
@pytest.mark.parametrize("absence_seconds", [0, 700])
@pytest.mark.parametrize(
    ("server_count", "outbound_only_count", "absent_count"), [(8, 9, 3), (3, 9, 1)]
)
def test_round_is_missing_while_the_loss_can_take_every_reachable_server(
    server_count, outbound_only_count, absent_count, absence_seconds, version, monkeypatch
):
    """keepers-1. The absent servers have no part of the round, and do not reduce the loss."""
    members = build_members(server_count, outbound_only_count)
    simulation = start_fleet(members, monkeypatch, version)
    voters = run_outage(simulation, range(absent_count), absence_seconds)
    check_round_stays_missing(simulation, voters, 30)

    start_peers(simulation, range(absent_count))
    check_status(simulation, members, {1: voters})


def test_open_round_is_missing_while_its_layout_needs_an_absent_server(monkeypatch):
    """keepers-1. The loss takes 9 of 12 servers, and only 9 are holders. No sum is recorded."""
    members = build_members(12, 18)
    simulation = start_fleet(members, monkeypatch)
    simulation.stop_peers(absent := [9, 10, 11])
    simulation.scheduler.advance_time(DETECTION_SECONDS)
    request_checkpoint(simulation)
    admit_votes(simulation, [29])
    check_round_stays_missing(simulation, list_running_peers(simulation), 30)

    start_peers(simulation, absent)
    check_status(simulation, members, {1: [29]})


@pytest.mark.parametrize("absence_seconds", [0, 700])
@pytest.mark.parametrize("absent_count", [1, 3])
def test_tally_of_an_outage_survives_the_loss_among_all_servers(
    absent_count, absence_seconds, monkeypatch
):
    """keepers-1. The loss takes 12 of the 16 servers, none of which is absent."""
    simulation = start_fleet(build_members(16, 24), monkeypatch)
    run_outage(simulation, range(absent_count), absence_seconds)
    simulation.wait_until(lambda: simulation.chain.get_ledger(1).sum, REPAIR_SECONDS, "the sum")

    for survivors in combinations(range(absent_count, 16), 4 - absent_count):
        assert read_blob_indices(simulation, simulation.chain.get_ledger(1).sum, survivors)


@pytest.mark.parametrize("has_sum", [False, True])
@pytest.mark.parametrize(("server_count", "outbound_only_count"), [(8, 9), (16, 24)])
def test_redundancy_check_agrees_with_the_status_while_servers_are_absent(
    server_count, outbound_only_count, has_sum, monkeypatch, request
):
    """keepers-1. With 3 servers absent, the loss can take all 5 others of 8, but not all of 13."""
    if not has_sum:
        request.getfixturevalue("unrecorded_sums")
    simulation = start_fleet(build_members(server_count, outbound_only_count), monkeypatch)
    voters = run_outage(simulation, range(3), 700)
    assert (simulation.chain.get_ledger(1).sum is not None) == has_sum

    is_missing = any(get_status(simulation, peer).first_missing_round == 1 for peer in voters)
    with pytest.raises(ViolationError, match="redundancy") if is_missing else nullcontext():
        check_redundancy(simulation)
    assert is_missing == (server_count == 8 or not has_sum)


@pytest.mark.parametrize("version", VERSIONS)
def test_round_is_missing_while_leaving_servers_raise_the_loss(version, monkeypatch):
    """keepers-4. Until 3 of 8 servers are removed, the loss can take the 5 that store the tally."""
    simulation = start_fleet(build_members(8, 9), monkeypatch, version)
    voters = run_outage(simulation, leaving := [5, 6, 7])
    submit_removals(simulation, 0, leaving)
    simulation.wait_until(lambda: simulation.chain.epoch.layout.leaving, 60, "the leaving servers")

    def is_removed():
        is_registered = leaving[0] in simulation.registered
        assert not is_registered or is_round_missing(simulation, voters)
        return not is_registered

    simulation.wait_until(is_removed, REPAIR_SECONDS, "the removal")
    wait_for_shares(simulation, REPAIR_SECONDS)
    check_redundancy(simulation)


def run_large_outage(monkeypatch, absent_count):
    """Return the simulation, and whether its tally survives the loss of 30 of the 40 servers.

    They are one cohort, which is 30% of the peers and has no absent server.
    """
    members = build_members(40, 60, cohorts="a" * 30 + "b" * 30 + "c" * 20 + "d" * 20)
    simulation = start_fleet(members, monkeypatch)
    run_outage(simulation, range(40 - absent_count, 40))
    stored = simulation.chain.get_ledger(1).sum
    return simulation, read_blob_indices(simulation, stored, range(30, 40)) is not None


@pytest.mark.parametrize("absent_count", [2, 5])
def test_large_group_reports_the_loss_among_all_servers(absent_count, monkeypatch):
    """keepers-5"""
    simulation, is_survived = run_large_outage(monkeypatch, absent_count)

    assert is_round_missing(simulation, list_running_peers(simulation)) != is_survived


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="keepers-6: the shares do not grow")
def test_tally_of_a_large_group_survives_the_loss_among_all_servers(monkeypatch):
    _, is_survived = run_large_outage(monkeypatch, absent_count=5)

    assert is_survived


@pytest.mark.parametrize("cell_size", [3, 4, 7])
def test_null_status_means_that_a_small_cell_survives_a_random_loss(cell_size, monkeypatch):
    """known-5. The loss takes 9 of 30 servers. It may take all holders in 1 of 1,000 draws."""
    simulation = start_fleet(build_members(30, 0), monkeypatch, holders_per_cell=cell_size)
    wait_for_shares(simulation, REPAIR_SECONDS)
    admit_votes(simulation, [0])
    holder_count = len({peer for peer, *_ in read_fragments(simulation, 1)})
    is_exposed = math.comb(9, holder_count) / math.comb(30, holder_count) > 1 / 1_000
    assert is_exposed == (cell_size < 7)
    for _ in range(DETECTION_SECONDS):
        assert is_round_missing(simulation, range(30)) == is_exposed
        simulation.scheduler.advance_time(1)
    assert not list_checkpoints(simulation)

    run_round(simulation, range(30))
    wait_for_shares(simulation, REPAIR_SECONDS)
    assert (simulation.chain.get_ledger(1).sum is not None) == is_exposed
