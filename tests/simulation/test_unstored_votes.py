"""`first_missing_round` is set while only an old holder's disk has an acknowledged vote."""

import pytest

from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.blobs import StoreBlob
from tallynet.protocol.messages.dispersal import AdmitRequest
from tallynet.protocol.messages.tallying import FragmentsReply
from tallynet.simulation.redundancy import wait_for_shares
from tallynet.simulation.scenario import build_member
from tests.simulation.maintenance import start_servers_and_phones
from tests.simulation.missing_rounds import (
    check_round_stays_missing,
    is_round_missing,
    list_unrepaired_rounds,
)
from tests.simulation.outages import ABSENT_SERVERS, PHONES, SERVERS, VOTER, lose_disks
from tests.simulation.removals import submit_removals, wait_for_removal
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    list_running_peers,
    recover_batch,
    run_round,
    start_network,
    start_peers,
    submit_votes,
)


def start_fold(seed=0, is_recovered=False):
    """Return a network that has just ended the height in which server 0 alone has a vote."""
    simulation = start_servers_and_phones(len(SERVERS), len(PHONES), seed)
    simulation.stop_peers(ABSENT_SERVERS)
    admit_votes(simulation, [VOTER])
    simulation.stop_peers([VOTER])
    if is_recovered and not simulation.chain.epoch.ledger.has_recovered_batch:
        simulation.network.lost_types.add(StoreBlob)
        recover_batch(simulation)
    height = get_status(simulation, 0).height
    simulation.network.lost_types.add(FragmentsReply)
    simulation.start_peers(ABSENT_SERVERS)
    simulation.wait_until(
        lambda: all(get_status(simulation, server).height > height for server in SERVERS),
        TIMEOUT_SECONDS,
        "the checkpoint",
    )
    simulation.network.lost_types.clear()
    return simulation


@pytest.mark.parametrize("is_recovered", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_only_holder_stops_during_the_fold(seed, is_recovered):
    simulation = start_fold(seed, is_recovered)
    simulation.stop_peers([0])
    check_round_stays_missing(simulation, ABSENT_SERVERS, 120)
    start_peers(simulation, [0])
    wait_for_shares(simulation, TIMEOUT_SECONDS)

    lose_disks(simulation, [0])
    assert VOTER in run_round(simulation, range(VOTER)).counted


@pytest.mark.parametrize("seed", range(3))
def test_only_holder_is_cut_off_during_the_fold(seed):
    simulation = start_fold(seed)
    cut = simulation.cut_off_peers([0])
    check_round_stays_missing(simulation, ABSENT_SERVERS, 60)
    simulation.network.remove_cut(cut)
    wait_for_shares(simulation, TIMEOUT_SECONDS)

    lose_disks(simulation, [0])
    assert VOTER in run_round(simulation, range(VOTER)).counted


@pytest.mark.parametrize("is_removed", [False, True])
def test_vote_that_is_lost_with_its_only_holder_leaves_no_round_missing(is_removed):
    simulation = start_fold()
    simulation.stop_peers([0])
    check_round_stays_missing(simulation, ABSENT_SERVERS, 30)
    if is_removed:
        submit_removals(simulation, 1, [0], is_loss_confirmed=True)
        wait_for_removal(simulation, [0])
    else:
        lose_disks(simulation, [0])
    wait_for_shares(simulation, TIMEOUT_SECONDS)


def test_old_holder_that_stops_after_the_fold_leaves_no_round_unrepaired():
    simulation = start_fold()
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    simulation.stop_peers([0])
    simulation.scheduler.advance_time(60)
    assert not list_unrepaired_rounds(simulation)
    assert is_round_missing(simulation, list_running_peers(simulation))  # the loss takes 2 servers


def abort_by_joins(server_count, join_count, holders_per_cell, voter_offset=0):
    """Return the simulation after the joins, a stopped voter, and the holders of its vote."""
    member_count = server_count + 4
    members = [build_member(i, is_intermittent=i >= server_count) for i in range(member_count)]
    simulation = start_network(members, FIXED_RATES, holders_per_cell=holders_per_cell)
    voter, epoch = server_count + voter_offset, simulation.chain.epoch
    admit_votes(simulation, [voter])
    simulation.stop_peers(range(server_count, member_count))
    joined = range(member_count, member_count + join_count)
    for peer in joined:
        simulation.add_node(build_member(peer))
    simulation.network.lost_types.add(AdmitRequest)  # no leader of the next attempt is activated
    simulation.start_peers(joined)
    simulation.wait_for_catch_up(joined, 10 * TIMEOUT_SECONDS)
    return simulation, voter, epoch.layout.get_cell(voter).holders


@pytest.mark.parametrize(
    ("server_count", "join_count", "holders_per_cell", "voter_offset"),
    [(17, 28, 96, 0), *((12, 7, 3, offset) for offset in range(4))],
)
def test_old_holders_stop_during_the_fold_of_a_larger_network(
    server_count, join_count, holders_per_cell, voter_offset
):
    simulation, voter, holders = abort_by_joins(
        server_count, join_count, holders_per_cell, voter_offset
    )
    servers = list_running_peers(simulation)
    simulation.stop_peers(holders)
    simulation.network.lost_types.clear()
    check_round_stays_missing(simulation, list_running_peers(simulation), 40, summed_voter=voter)
    start_peers(simulation, holders)
    wait_for_shares(simulation, TIMEOUT_SECONDS)

    for holder in holders[:3]:
        lose_disks(simulation, [holder])
        wait_for_shares(simulation, TIMEOUT_SECONDS)
    assert voter in run_round(simulation, servers).counted


@pytest.mark.parametrize("seed", range(3))
def test_recovered_vote_of_a_running_voter_needs_no_majority_of_the_servers(seed):
    members = [build_member(index, accepts_inbound=index < 5) for index in range(15)]
    simulation = start_network(members, seed=seed)
    admit_votes(simulation, [14])
    simulation.stop_peers([14])
    simulation.network.lost_types.add(StoreBlob)
    recover_batch(simulation)
    start_peers(simulation, [14])
    simulation.stop_peers(range(2, 5))
    simulation.network.lost_types.clear()
    submit_votes(simulation, [0, 1, *range(5, 14)])

    assert 14 in simulation.wait_for_round(1, 2 * TIMEOUT_SECONDS).counted
    assert simulation.count_marks()[Mark.ABORTED_FOR_UNSTORED_RECOVERY]
