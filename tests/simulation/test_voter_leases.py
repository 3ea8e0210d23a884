"""A lease shortens the wait for a silent outbound-only voter, and excludes no running one.

The times are virtual, and are those that docs/guarantees.md states.
"""

from dataclasses import replace
from functools import partial

import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.dispersal import EarlyLeaseRenewal, LeaseRenewal, LeaseRequest
from tallynet.simulation.network import Cut
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    admit_votes,
    count_sent_messages,
    cut_links,
    deliver_message,
    get_status,
    record_messages,
    request_checkpoint,
    run_round,
    start_network,
    start_peers,
    submit_votes,
)

SERVERS, VOTER = range(8), 8
KINDS = [{"accepts_inbound": False}, {"is_intermittent": True}]
IDLE_SECONDS = 60  # after which a voter has no early lease


def start_idle_network(idle_seconds, kind=KINDS[0]):
    members = [*map(build_member, SERVERS), build_member(VOTER, **kind)]
    simulation = start_network(members, replace(FIXED_RATES, membership_delay_seconds=1))
    simulation.scheduler.advance_time(idle_seconds)
    return simulation, get_status(simulation, VOTER).cell_leader


@pytest.fixture(params=[0, IDLE_SECONDS], ids=["early_lease", "idle"])
def start_with_late_voter(request):
    return partial(start_idle_network, request.param)


def wait_for_close(simulation, timeout_seconds):
    def is_closed():
        attempts = (
            process.peer._attempt for process in simulation.list_processes() if not process.phone
        )
        return simulation.last_final_round or any(a and a.store.get_closed_set(0) for a in attempts)

    simulation.wait_until(is_closed, timeout_seconds, "the close")


@pytest.mark.parametrize("kind", KINDS)
def test_cell_closes_10_seconds_after_the_last_message_of_a_voter(start_with_late_voter, kind):
    simulation, _ = start_with_late_voter(kind)
    admit_votes(simulation, SERVERS)
    simulation.scheduler.advance_time(3)
    simulation.cut_off_peers([VOTER])
    wait_for_close(simulation, 10.6)


def start_outage_after_announcement(start_with_late_voter, submit_delay_seconds):
    """The leader gets the announcement of a voter that has a lease, and no holder its vote."""
    simulation, leader = start_with_late_voter()
    admit_votes(simulation, SERVERS)
    simulation.scheduler.advance_time(submit_delay_seconds)
    tracker = simulation.nodes[leader].process.peer._attempt.cell_leader._tracker
    upload_cut = cut_links(simulation, [VOTER], set(SERVERS) - {leader})
    submit_votes(simulation, [VOTER])
    while VOTER not in tracker.announced:
        simulation.scheduler.advance_time(0.005)
    simulation.network.remove_cut(upload_cut)
    return simulation, simulation.cut_off_peers([VOTER])


def test_cell_closes_10_seconds_after_the_announcement_of_a_voter_with_a_lease(
    start_with_late_voter,
):
    simulation, _ = start_outage_after_announcement(start_with_late_voter, 3)
    wait_for_close(simulation, 10.6)
    assert VOTER not in simulation.wait_for_round(1, 60).counted


@pytest.mark.parametrize("submit_delay_seconds", [2.1, 2.4, 2.7, 3.0])
def test_outage_of_6_seconds_during_the_upload_excludes_no_voter(
    start_with_late_voter, submit_delay_seconds
):
    simulation, cut = start_outage_after_announcement(start_with_late_voter, submit_delay_seconds)
    simulation.scheduler.advance_time(6)
    simulation.network.remove_cut(cut)

    assert VOTER in simulation.wait_for_round(1, 60).counted


def test_cell_closes_16_seconds_after_the_first_vote_without_a_lease(start_with_late_voter):
    simulation, _ = start_with_late_voter()
    simulation.cut_off_peers([VOTER])
    submit_votes(simulation, SERVERS)
    wait_for_close(simulation, 16.7)


@pytest.mark.parametrize("has_lease", [True, False])
@pytest.mark.parametrize("fault", ["cut", "restart", "checkpoint"])
def test_wait_does_not_begin_again_with_another_leader_or_height(
    start_with_late_voter, fault, has_lease
):
    # The poll before a checkpoint would itself wait for a silent acceptor.
    simulation, leader = start_with_late_voter(KINDS[fault == "checkpoint"])
    if not has_lease:
        simulation.cut_off_peers([VOTER])
    start_time = simulation.scheduler.now
    admit_votes(simulation, SERVERS[:5] if fault == "checkpoint" else SERVERS)
    simulation.scheduler.advance_time(3)
    if has_lease:
        simulation.cut_off_peers([VOTER])
    expiry = simulation.scheduler.now + 10 if has_lease else start_time + 17.5
    if fault == "cut":
        simulation.cut_off_peers([leader])
    elif fault == "restart":  # the new process knows only when the leases began
        simulation.stop_peers([leader])
        start_peers(simulation, [leader])
        expiry = start_time + 17.5
    else:
        request_checkpoint(simulation)
        submit_votes(simulation, SERVERS[5:])
    simulation.wait_for_round(1, expiry + 2.5 - simulation.scheduler.now)


@pytest.mark.parametrize("has_reset", [True, False])
@pytest.mark.parametrize("start_seconds", [0, 2.1, 2.4, 2.7, 3.0])
@pytest.mark.parametrize("outage_seconds", [0.2, 2, 4, 6])
def test_outage_of_up_to_6_seconds_excludes_no_voter(
    start_with_late_voter, outage_seconds, start_seconds, has_reset
):
    simulation, leader = start_with_late_voter()
    admit_votes(simulation, SERVERS)
    simulation.scheduler.advance_time(start_seconds)
    cut = simulation.cut_off_peers([VOTER])
    if has_reset:
        simulation.network.fail_connection(leader, VOTER)
    simulation.scheduler.advance_time(outage_seconds)
    simulation.network.remove_cut(cut)
    simulation.scheduler.advance_time(24 - outage_seconds - start_seconds)

    assert VOTER in run_round(simulation, [VOTER]).counted


@pytest.mark.parametrize("start_seconds", range(20, 30))
def test_outage_of_6_seconds_that_begins_before_the_leases_excludes_no_voter(
    start_with_late_voter, start_seconds
):
    simulation, leader = start_with_late_voter()
    admit_votes(simulation, SERVERS[:2])
    simulation.scheduler.advance_time(start_seconds)
    cut = simulation.cut_off_peers([VOTER])
    simulation.network.fail_connection(leader, VOTER)
    submit_votes(simulation, SERVERS)
    simulation.scheduler.advance_time(6)
    simulation.network.remove_cut(cut)
    simulation.scheduler.advance_time(18)

    assert VOTER in run_round(simulation, [VOTER]).counted


@pytest.mark.parametrize("has_lease", [True, False])
@pytest.mark.parametrize("idle_seconds", range(0, 10, 2))
def test_lost_leader_and_a_silent_reset_at_its_standby_exclude_no_voter(
    start_with_late_voter, idle_seconds, has_lease
):
    simulation, leader = start_with_late_voter()
    simulation.scheduler.advance_time(idle_seconds)
    voters = [peer for peer in SERVERS if peer != leader]
    admit_votes(simulation, voters if has_lease else voters[:2])
    simulation.scheduler.advance_time(2)
    cut = simulation.cut_off_peers([VOTER])
    for server in voters:
        simulation.network.fail_connection(server, VOTER)
    simulation.scheduler.advance_time(0.1)
    simulation.network.remove_cut(cut)
    simulation.cut_off_peers([leader])
    submit_votes(simulation, voters)
    simulation.scheduler.advance_time(24)

    assert VOTER in run_round(simulation, [VOTER]).counted


def test_leader_waits_for_a_voter_that_addresses_only_its_backup(start_with_late_voter):
    simulation, leader = start_with_late_voter()
    admit_votes(simulation, SERVERS)
    simulation.scheduler.advance_time(2)
    cut = Cut(PeerSet.from_indices([leader]), PeerSet.from_indices([VOTER]))
    simulation.network.cuts.append(cut)
    submit_votes(simulation, [VOTER])
    simulation.scheduler.advance_time(23)
    simulation.network.remove_cut(cut)

    assert VOTER in simulation.wait_for_round(1, 60).counted


def test_renewal_of_a_backup_does_not_prolong_the_lease_of_a_voter_that_reaches_its_leader():
    simulation, leader = start_idle_network(idle_seconds=0)
    admit_votes(simulation, SERVERS)
    simulation.scheduler.advance_time(3)
    _, backup, _ = simulation.chain.epoch.layout.cells[0].list_connected_leaders(2)
    deliver_message(simulation, backup, leader, LeaseRenewal(2, VOTER, interval_seconds=9))
    simulation.cut_off_peers([VOTER])

    wait_for_close(simulation, 10.6)


def test_round_that_is_far_from_its_quorum_or_old_requests_no_lease():
    members = [build_member(index, accepts_inbound=index < 5) for index in range(20)]
    simulation = start_network(members, FIXED_RATES)
    counts = count_sent_messages(simulation)
    admit_votes(simulation, range(9))
    simulation.scheduler.advance_time(90)
    admit_votes(simulation, range(9, 11))
    simulation.scheduler.advance_time(30)
    assert not (counts[LeaseRequest] or counts[LeaseRenewal])


def test_renewals_end_in_a_round_that_stays_open():
    members = [build_member(index, accepts_inbound=index < 5) for index in range(10)]
    simulation = start_network(members, FIXED_RATES)
    counts = count_sent_messages(simulation)
    admit_votes(simulation, range(5))
    simulation.scheduler.advance_time(620)
    assert counts.pop(LeaseRenewal)
    simulation.scheduler.advance_time(60)
    assert not counts[LeaseRenewal]


def test_refuted_report_of_absent_voters_does_not_delay_the_close():
    """A group that returns from a partition would keep the cell open for `close_delay_seconds`."""
    members = [build_member(index, accepts_inbound=index in SERVERS) for index in range(12)]
    simulation, reported = start_network(members, FIXED_RATES), range(len(SERVERS), 12)
    status = get_status(simulation, 0)
    absent, last_voter = sorted(set(SERVERS) - {status.cell_leader, status.proposer})[-2:]
    simulation.stop_peers([absent])
    submit_votes(simulation, reported)
    for voter in sorted(set(SERVERS) - {absent, last_voter}):
        simulation.scheduler.advance_time(0.7)
        submit_votes(simulation, [voter])
    peer = simulation.nodes[status.cell_leader].process.peer
    peer._detector.adopt_suspicions(PeerSet.from_indices(reported))
    simulation.wait_until(lambda: peer.marks[Mark.SUSPICION_ADOPTED], 5, "the suspicion")
    simulation.scheduler.advance_time(0.1)

    submit_votes(simulation, [last_voter])

    wait_for_close(simulation, FIXED_RATES.close_delay_seconds / 2)


def test_request_has_a_valid_age_after_the_clock_has_jumped_back(start_with_late_voter):
    simulation, _ = start_with_late_voter()
    admit_votes(simulation, SERVERS)
    simulation.scheduler.advance_time(1)
    requests = record_messages(simulation, LeaseRequest)
    _, backup, _ = simulation.chain.epoch.layout.cells[0].list_connected_leaders(2)
    process = simulation.nodes[backup].process
    process.shift_clock(-10)
    for server in set(SERVERS) - {backup}:
        process.call_peer(process.peer.handle_reconnection, server)
    process.request_flush()
    simulation.scheduler.advance_time(1)

    assert {request.age_seconds for sender, _, request in requests if sender == backup} == {0}


@pytest.mark.parametrize("loses_leader", [False, True])
def test_cell_closes_13_seconds_after_the_last_renewal_of_an_early_lease(loses_leader):
    simulation, leader = start_idle_network(idle_seconds=10)
    renewals = record_messages(simulation, EarlyLeaseRenewal)
    simulation.wait_until(lambda: renewals, 5, "a renewal")
    simulation.scheduler.advance_time(0.1)
    simulation.cut_off_peers([VOTER])
    expiry = simulation.scheduler.now + 13
    simulation.scheduler.advance_time(2)
    admit_votes(simulation, SERVERS)
    if loses_leader:
        simulation.cut_off_peers([leader])

    simulation.wait_for_round(1, expiry + 1 - simulation.scheduler.now)

    assert simulation.scheduler.now > expiry - 0.5


@pytest.mark.parametrize("has_reset", [True, False])
@pytest.mark.parametrize("idle_seconds", [10, 10.9, 11.8, 12.7, 13.6, *range(36, 54, 2)])
def test_outage_of_6_seconds_excludes_no_voter_with_an_early_lease(idle_seconds, has_reset):
    simulation, leader = start_idle_network(idle_seconds)
    cut = simulation.cut_off_peers([VOTER])
    if has_reset:
        simulation.network.fail_connection(leader, VOTER)
    submit_votes(simulation, SERVERS)
    simulation.scheduler.advance_time(6)
    simulation.network.remove_cut(cut)
    simulation.scheduler.advance_time(18)

    assert VOTER in run_round(simulation, [VOTER]).counted


def test_early_lease_does_not_expire_while_its_leader_is_cut_off():
    simulation, leader = start_idle_network(idle_seconds=10)
    voter_cut = cut_links(simulation, [leader], [VOTER])
    cut = simulation.cut_off_peers([leader])
    simulation.scheduler.advance_time(20)
    simulation.network.remove_cut(cut)
    admit_votes(simulation, SERVERS)
    simulation.scheduler.advance_time(8)
    simulation.network.remove_cut(voter_cut)

    assert VOTER in run_round(simulation, [VOTER]).counted


def test_idle_voter_sends_nothing_about_its_early_lease_after_60_seconds():
    simulation, _ = start_idle_network(idle_seconds=0)
    counts = count_sent_messages(simulation)
    simulation.scheduler.advance_time(IDLE_SECONDS)
    assert 0 < counts.pop(EarlyLeaseRenewal) <= 3 * 13

    simulation.scheduler.advance_time(100)

    assert not counts[EarlyLeaseRenewal]


def cut_off_before_decision(idle_seconds):
    """The `Final` of round 1 lists `VOTER` as reachable. Another voter keeps its leaders busy."""
    members = [build_member(index, accepts_inbound=index in SERVERS) for index in range(VOTER + 2)]
    simulation = start_network(members, FIXED_RATES)
    simulation.scheduler.advance_time(idle_seconds)
    admit_votes(simulation, [*SERVERS, VOTER])
    cut = simulation.cut_off_peers([VOTER])
    assert VOTER in run_round(simulation, [VOTER + 1]).decision.reachable
    return simulation, cut


def test_voter_that_is_silent_since_a_decision_is_awaited_for_20_seconds_after_that():
    simulation, _ = cut_off_before_decision(idle_seconds=0)
    expiry = simulation.scheduler.now + 20
    simulation.scheduler.advance_time(10)
    submit_votes(simulation, [*SERVERS, VOTER + 1])

    simulation.wait_for_round(2, expiry + 2 - simulation.scheduler.now)

    assert simulation.scheduler.now > expiry - 0.5


@pytest.mark.parametrize("has_resets", [True, False])
@pytest.mark.parametrize("idle_seconds", range(10))
def test_outage_of_6_seconds_at_a_decision_excludes_no_voter(idle_seconds, has_resets):
    simulation, cut = cut_off_before_decision(idle_seconds)
    for server in SERVERS if has_resets else ():
        simulation.network.fail_connection(server, VOTER)
    simulation.scheduler.advance_time(6)
    simulation.network.remove_cut(cut)
    simulation.scheduler.advance_time(4)
    admit_votes(simulation, [*SERVERS, VOTER + 1])
    simulation.scheduler.advance_time(24)

    assert VOTER in run_round(simulation, [VOTER]).counted
