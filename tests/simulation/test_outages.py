"""Servers that return from an outage get a share, and the status says so until they have it."""

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.messages.inventory import SealedMessage
from tallynet.simulation.budgets import count_interruptions
from tallynet.simulation.network import Cut
from tallynet.simulation.redundancy import check_redundancy, wait_for_shares
from tallynet.simulation.scenario import build_member
from tests.simulation.maintenance import remove_peers, start_servers_and_phones
from tests.simulation.outages import ABSENT_SERVERS, PHONES, SERVERS, VOTER, lose_disks
from tests.simulation.removals import submit_removals, wait_for_removal, wait_for_state
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    abort_attempt,
    admit_votes,
    get_status,
    join_peers,
    list_abort_reasons,
    list_running_peers,
    read_tally,
    run_round,
    start_network,
    start_peers,
    submit_votes,
)


def start_outage(simulation, servers, is_cut=False):
    """Return the function that ends the outage."""
    if is_cut:
        cut = simulation.cut_off_peers(servers)
        return lambda: simulation.network.remove_cut(cut)
    simulation.stop_peers(servers)
    return lambda: start_peers(simulation, servers)


@pytest.mark.parametrize("is_cut", [False, True])
@pytest.mark.parametrize(("server_count", "absent_count"), [(2, 1), (3, 2), (5, 3)])
def test_tally_from_an_outage_regains_its_redundancy_without_a_vote(
    server_count, absent_count, is_cut
):
    simulation = start_servers_and_phones(server_count, 12 - server_count)
    end_outage = start_outage(simulation, range(absent_count), is_cut)
    run_round(simulation, range(absent_count, 12))
    end_outage()
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    check_redundancy(simulation)

    lose_disks(simulation, range(absent_count, server_count))
    read_tally(simulation, 0, 1)


@pytest.mark.parametrize("is_cut", [False, True])
def test_vote_from_an_outage_survives_the_disk_of_its_only_holder(is_cut):
    simulation = start_servers_and_phones(len(SERVERS), len(PHONES))
    end_outage = start_outage(simulation, ABSENT_SERVERS, is_cut)
    admit_votes(simulation, [VOTER])
    simulation.stop_peers([VOTER])
    end_outage()
    wait_for_shares(simulation, TIMEOUT_SECONDS)

    lose_disks(simulation, [0])
    assert VOTER in run_round(simulation, range(VOTER)).counted


def test_only_server_that_remains_reports_the_missing_redundancy():
    simulation = start_servers_and_phones(len(SERVERS), len(PHONES))
    simulation.stop_peers(ABSENT_SERVERS)
    run_round(simulation, [0, *PHONES])
    simulation.scheduler.advance_time(30)
    assert get_status(simulation, 0).first_missing_round == 1


def test_returned_server_causes_no_abort_if_the_others_have_the_redundancy():
    simulation = start_servers_and_phones(10, 0)
    simulation.stop_peers(range(3))
    run_round(simulation, range(3, 10))
    start_peers(simulation, range(3))
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    assert count_interruptions(simulation) == 0


def test_server_that_keeps_failing_causes_ever_fewer_aborts():
    simulation = start_servers_and_phones(2, 10)
    admit_votes(simulation, [VOTER])
    for _ in range(1800):
        if 1 in simulation.chain.epoch.layout.reachable:
            simulation.stop_peers([1])
        else:
            simulation.start_peers([1])
        simulation.scheduler.advance_time(1)
    assert 4 <= count_interruptions(simulation) <= 14


def stop_only_holder_of_vote():
    """Return a network in which no running peer knows the acknowledged vote of `VOTER`."""
    simulation = start_servers_and_phones(len(SERVERS), len(PHONES))
    simulation.stop_peers(ABSENT_SERVERS)
    admit_votes(simulation, [VOTER])
    simulation.stop_peers([0, VOTER])
    start_peers(simulation, ABSENT_SERVERS)
    return simulation


def test_stopped_server_with_the_only_copy_of_a_vote_is_not_removed():
    simulation = stop_only_holder_of_vote()
    submit_removals(simulation, 1, [0])
    simulation.scheduler.advance_time(200)
    assert 0 in simulation.registered
    assert "for the open round 1" in wait_for_state(simulation, 1, "blocked")

    simulation.start_peers([0])
    wait_for_removal(simulation, [0])
    simulation.stop_peers([0])
    submit_votes(simulation, range(1, VOTER))
    assert VOTER in simulation.wait_for_round(1, TIMEOUT_SECONDS).counted


def test_confirmation_removes_the_only_holder_of_a_vote():
    simulation = stop_only_holder_of_vote()
    submit_removals(simulation, 1, [0], is_loss_confirmed=True)
    wait_for_removal(simulation, [0])
    wait_for_shares(simulation, TIMEOUT_SECONDS)


def test_stopped_server_is_removed_if_the_other_holders_know_no_vote():
    simulation = start_servers_and_phones(len(SERVERS), len(PHONES))
    simulation.stop_peers(SERVERS)
    start_peers(simulation, ABSENT_SERVERS)
    submit_removals(simulation, 1, [0])
    wait_for_removal(simulation, [0])


@pytest.mark.parametrize("seed", range(3))
def test_holder_that_was_cut_off_fetches_the_votes_of_the_open_round(seed):
    simulation = start_servers_and_phones(len(SERVERS), len(PHONES), seed)
    end_outage = start_outage(simulation, [seed], is_cut=True)
    admit_votes(simulation, [VOTER])
    simulation.stop_peers([VOTER])
    simulation.scheduler.advance_time(60)
    assert get_status(simulation, seed).first_missing_round == 1
    end_outage()
    wait_for_shares(simulation, TIMEOUT_SECONDS)

    lose_disks(simulation, set(SERVERS) - {seed})
    assert VOTER in run_round(simulation, range(VOTER)).counted


def test_holder_fetches_an_admitted_vote_whose_fragment_has_not_reached_it():
    simulation = start_servers_and_phones(len(SERVERS), len(PHONES))
    holder = simulation.chain.epoch.layout.cells[0].holders[-1]
    end_outage = start_outage(simulation, [holder], is_cut=True)
    admit_votes(simulation, [VOTER])
    simulation.stop_peers([VOTER])
    end_outage()
    simulation.wait_until(
        lambda: get_status(simulation, holder).first_missing_round == 1, 15, "the cell's log"
    )
    wait_for_shares(simulation, TIMEOUT_SECONDS)

    lose_disks(simulation, set(SERVERS) - {holder})
    assert VOTER in run_round(simulation, range(VOTER)).counted


@pytest.mark.parametrize("is_aborted", [False, True])
def test_removed_holders_of_an_earlier_height_leave_no_round_missing(is_aborted):
    simulation = start_network(6, FIXED_RATES, has_gateways=True)
    simulation.add_node(build_member(6, is_intermittent=True))
    start_peers(simulation, [6])
    admit_votes(simulation, [6])
    simulation.stop_peers([6])
    if is_aborted:
        abort_attempt(simulation)
    join_peers(simulation, 4)
    remove_peers(simulation, range(2, 6), 200)
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    lose_disks(simulation, [0])
    wait_for_shares(simulation, TIMEOUT_SECONDS)

    assert 6 in run_round(simulation, list_running_peers(simulation)).counted


def cut_links(simulation, sources, destinations):
    simulation.network.cuts.append(Cut(*map(PeerSet.from_indices, (sources, destinations))))


def split_servers_after_offline_votes(holders, is_voting, forces_abort=False):
    simulation = start_servers_and_phones(3, 14)
    phones, voters = range(3, 14), range(14, 17)
    omitted = sorted(set(SERVERS) - set(holders))
    end_outage = start_outage(simulation, omitted)
    run_round(simulation, [*holders, *phones, *voters])
    admit_votes(simulation, voters)
    simulation.stop_peers(voters)
    cut_links(simulation, omitted, holders)
    end_outage()
    submit_votes(simulation, omitted if is_voting else [])
    if forces_abort:  # with the tunnel, the vote of one server needs none
        simulation.network.lost_types = {SealedMessage}
        simulation.wait_until(lambda: simulation.chain.epoch.attempt > 1, 1200, "the abort")
        simulation.network.lost_types = set()
    simulation.scheduler.advance_time(1200)
    return simulation, phones, voters


@pytest.mark.parametrize(
    ("is_voting", "forces_abort"), [(False, False), (True, False), (True, True)]
)
@pytest.mark.parametrize("is_healed", [False, True])
@pytest.mark.parametrize("holders", [[0], [0, 1]])
def test_server_that_reaches_only_phones_drops_no_acknowledged_vote(
    holders, is_healed, is_voting, forces_abort
):
    simulation, phones, voters = split_servers_after_offline_votes(holders, is_voting, forces_abort)
    if is_healed:
        simulation.network.cuts.clear()
        simulation.scheduler.advance_time(TIMEOUT_SECONDS)

    assert set(voters) <= run_round(simulation, [*holders, *phones]).counted.keys()


@pytest.mark.parametrize("forces_abort", [False, True])
def test_voting_server_that_reaches_only_phones_counts_the_votes_of_the_others(forces_abort):
    """history-6"""
    simulation, phones, voters = split_servers_after_offline_votes([0, 1], True, forces_abort)

    assert {*phones, *voters} <= run_round(simulation, [0, 1, *phones]).counted.keys()
    record = simulation.nodes[phones[0]].process.peer.requests.get_record(2)
    assert (1 in [attempt.attempt for attempt in record.aborted_attempts]) == forces_abort


def test_servers_that_a_leader_misses_cause_no_abort_in_each_round():
    members = [build_member(index, accepts_inbound=index < 4) for index in range(12)]
    simulation = start_network(members, FIXED_RATES, straggler_timeout_seconds=2)
    run_round(simulation, range(12))
    cut_links(simulation, [1], [0, 2])
    for _ in range(6):
        simulation.scheduler.advance_time(15)
        submit_votes(simulation, range(12))
        simulation.wait_for_round(simulation.last_final_round + 1, TIMEOUT_SECONDS)
    assert len(list_abort_reasons(simulation)) <= 2 and count_interruptions(simulation) <= 3


def test_omitted_servers_finish_a_round_that_the_only_holder_cannot_decide():
    simulation = start_servers_and_phones(5, 12)
    omitted, phones, voters = range(4), range(5, 14), range(14, 17)
    end_outage = start_outage(simulation, omitted)
    run_round(simulation, range(4, 17))
    admit_votes(simulation, [4, *voters])
    cut_links(simulation, omitted, [4])
    end_outage()
    simulation.stop_peers(voters)
    simulation.scheduler.advance_time(70)

    submit_votes(simulation, [*omitted, *phones])
    simulation.wait_for_round(2, 180)


def test_final_round_ends_a_removal_that_a_replaced_disk_has_blocked():
    simulation = start_servers_and_phones(len(SERVERS), len(PHONES))
    admit_votes(simulation, [VOTER])
    simulation.stop_peers([VOTER])
    abort_attempt(simulation)
    lose_disks(simulation, [0])
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    simulation.stop_peers([2])
    submit_removals(simulation, 0, [2])
    assert "for the open round 1" in wait_for_state(simulation, 0, "blocked")

    assert VOTER in run_round(simulation, list_running_peers(simulation)).counted
    wait_for_removal(simulation, [2])
