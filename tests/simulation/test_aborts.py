"""When an attempt is aborted, and which votes the next attempt keeps."""

import itertools

import pytest

from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.messages.dispersal import AdmitRequest, StoreFragments
from tallynet.protocol.messages.reports import InputLost
from tallynet.protocol.messages.tallying import TaskResult
from tallynet.protocol.records.cell_log import get_vote_id
from tallynet.simulation.budgets import count_interruptions
from tallynet.simulation.reference import hash_integers
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    PROBE_COUNT,
    TIMEOUT_SECONDS,
    abort_attempt,
    admit_votes,
    allow_undersized_cells,
    get_status,
    join_peers,
    list_abort_reasons,
    list_checkpoints,
    list_recovered_voters,
    list_running_peers,
    remove_lost_servers,
    run_round,
    start_network,
    start_peers,
    submit_votes,
)


def test_vote_of_a_sleeping_voter_is_recovered_after_an_abort():
    simulation = start_network(10, holders_per_cell=5)
    offline_voter_cell, blocked_cell = simulation.chain.epoch.layout.cells
    offline_voter = offline_voter_cell.holders[0]
    admit_votes(simulation, [offline_voter])
    simulation.stop_peers([offline_voter, *blocked_cell.holders[:3]])

    final_round = run_round(simulation, list_running_peers(simulation))

    assert list_abort_reasons(simulation) == ["cell 1 has too few reachable holders to commit"]
    assert offline_voter in final_round.counted


def test_vote_is_recovered_if_its_voter_loses_its_disk_while_it_submits_again():
    simulation = start_network(8)
    voter = simulation.chain.epoch.layout.cells[0].holders[-1]
    backup = simulation.nodes[voter].storage.copy_contents()
    admit_votes(simulation, [voter])
    simulation.network.lost_types = {StoreFragments}
    abort_attempt(simulation)
    simulation.scheduler.advance_time(1)  # the new leader has only the voter's announcement
    simulation.nodes[voter].replace_storage(backup)
    start_peers(simulation, [voter])
    simulation.scheduler.advance_time(5)
    simulation.network.lost_types = set()

    assert voter in run_round(simulation, set(range(8)) - {voter}).counted


@pytest.mark.parametrize("peer_count", [1, 2, 3, 5, 24])
@pytest.mark.parametrize("crash_delay", [0.005, 0.06, 0.12, 0.2, 0.3, 0.45])
def test_restart_of_all_peers_causes_no_abort(peer_count, crash_delay):
    simulation = start_network(peer_count, holders_per_cell=8)
    peers = range(peer_count)
    submit_votes(simulation, peers)
    simulation.scheduler.advance_time(crash_delay)
    simulation.stop_peers(peers)
    start_peers(simulation, peers)

    assert len(run_round(simulation, peers).counted) == peer_count
    assert count_interruptions(simulation) == 0


def test_vector_that_is_acknowledged_after_a_lost_disk_is_kept_over_an_abort():
    simulation = start_network(7, Timing(membership_delay_seconds=1))
    client, first_vector = simulation.clients[0], [1] * PROBE_COUNT
    client.set_vector(1, first_vector)
    admit_votes(simulation, [0])
    simulation.wipe_peer(0)
    start_peers(simulation, [0])
    client.submit_other_vote(1, timeout=0)
    simulation.scheduler.advance_time(5)
    client.set_vector(1, first_vector)
    admit_votes(simulation, [0])

    join_peers(simulation, 1)
    abort_attempt(simulation)
    final_round = run_round(simulation, range(8))

    assert list_checkpoints(simulation) and len(list_abort_reasons(simulation)) == 1
    assert final_round.counted[0] == get_vote_id(hash_integers(first_vector))


def test_attempt_is_aborted_if_no_reachable_peer_has_a_closed_set(monkeypatch):
    allow_undersized_cells(monkeypatch)
    simulation = start_network(5, holders_per_cell=1)
    lost_peer = (get_status(simulation, 0).proposer + 1) % 5
    cell_index = get_status(simulation, lost_peer).cell
    simulation.network.lost_types = {TaskResult}
    admit_votes(simulation, [lost_peer])
    simulation.scheduler.advance_time(1)
    simulation.stop_peers([lost_peer])
    simulation.network.lost_types = set()

    run_round(simulation, list_running_peers(simulation))

    expected_reason = f"no reachable peer has the closed set of cell {cell_index}"
    assert list_abort_reasons(simulation) == [expected_reason]


def test_reports_of_a_lost_vote_leave_no_gap_in_which_the_abort_would_lapse():
    simulation = start_network(5)
    process, report_times = simulation.nodes[0].process, []
    simulation.hooks.on_send.append(
        lambda _, __, frame: report_times.extend(
            simulation.scheduler.now for item in frame if isinstance(item, InputLost)
        )
    )
    simulation.network.lost_types = {InputLost}  # an abort would end the reports
    reconstruction = process.peer._height_states.get_state(
        simulation.chain.epoch.height
    ).reconstruction
    for _ in range(40):
        reconstruction.rebuild_vote(0, bytes(8))  # no holder has such a vote
        process.request_flush()
        simulation.scheduler.advance_time(1)

    assert len(report_times) > 5
    assert (
        max(b - a for a, b in itertools.pairwise(report_times)) < Timing().abort_timeout_seconds / 2
    )


def test_vote_is_recovered_if_its_holders_return_before_the_close():
    members = [build_member(index, 2_000 if index < 16 else 256) for index in range(20)]
    simulation = start_network(members, FIXED_RATES, holders_per_cell=8)
    cell = simulation.chain.epoch.layout.cells[0]
    offline_voter, absent_holders = cell.other_voters[0], cell.holders[:6]
    admit_votes(simulation, [offline_voter])
    simulation.stop_peers([offline_voter, *absent_holders])
    submit_votes(simulation, list_running_peers(simulation)[:3])
    simulation.scheduler.advance_time(120)
    assert len(list_abort_reasons(simulation)) == 1
    start_peers(simulation, absent_holders)

    assert offline_voter in run_round(simulation, list_running_peers(simulation)).counted


def block_cell_after_one_vote(timing):
    """Return a simulation in which the only voter, and most of the other cell, have stopped."""
    simulation = start_network(10, timing, holders_per_cell=5)
    voter_cell, blocked_cell = simulation.chain.epoch.layout.cells
    admit_votes(simulation, voter_cell.holders[:1])
    simulation.stop_peers(voter_cell.holders[:1] + blocked_cell.holders[:3])
    return simulation


def test_blocked_cell_needs_half_of_the_abort_timeout_if_no_voter_returns():
    simulation = block_cell_after_one_vote(Timing(abort_timeout_seconds=100))
    simulation.scheduler.advance_time(50)
    assert count_interruptions(simulation) == 0
    simulation.scheduler.advance_time(40)
    assert list_abort_reasons(simulation) == ["cell 1 has too few reachable holders to commit"]


def test_abort_releases_only_the_blocked_cell():
    simulation = block_cell_after_one_vote(FIXED_RATES)
    kept_cell, blocked_cell = simulation.chain.epoch.layout.cells
    submit_votes(simulation, list_running_peers(simulation))
    simulation.scheduler.advance_time(1)
    simulation.network.lost_types.add(AdmitRequest)
    simulation.wait_until(lambda: list_abort_reasons(simulation), TIMEOUT_SECONDS, "the abort")

    abort = simulation.chain.decisions[-1].outcome
    assert abort.batch.voters == kept_cell.voters
    assert [list(release.cells) for release in abort.released] == [[blocked_cell.index]]


def test_new_cell_leader_causes_no_second_recovery():
    timing = Timing(membership_delay_seconds=1, measurement_interval_seconds=0)
    simulation = start_network(24, timing)
    admit_votes(simulation, range(12))
    abort_attempt(simulation)
    simulation.scheduler.advance_time(20)
    epoch = simulation.chain.epoch
    leader, _, *others = epoch.layout.cells[0].iterate_leaders(epoch.height)
    absent_voter, last_voter = min(others), max(others)
    simulation.stop_peers([leader, absent_voter])
    admit_votes(simulation, [last_voter])
    simulation.scheduler.advance_time(20)

    recovered = list_recovered_voters(simulation)
    assert (simulation.chain.epoch.attempt, len(set(recovered))) == (2, len(recovered))


def test_votes_are_recovered_although_all_of_their_voters_are_offline():
    simulation = start_network(10, Timing(membership_delay_seconds=1), holders_per_cell=5)
    voter = simulation.chain.epoch.layout.cells[0].holders[-1]
    admit_votes(simulation, [voter])
    simulation.stop_peers([voter])
    join_peers(simulation, 1)
    abort_attempt(simulation, 10)
    simulation.scheduler.advance_time(30)

    assert len(list_abort_reasons(simulation)) == 1
    assert get_status(simulation, get_status(simulation, 10).cell_leader).progress.vote_count == 1


def test_vote_that_the_quorum_needs_is_recovered_once_its_holders_return():
    members = [build_member(index, 2_000 if index < 16 else 256) for index in range(20)]
    simulation = start_network(members, FIXED_RATES, holders_per_cell=8)
    cell = simulation.chain.epoch.layout.cells[0]
    offline_voter, absent_holders = cell.other_voters[0], cell.holders[:7]
    admit_votes(simulation, [offline_voter])
    simulation.stop_peers([offline_voter, *absent_holders])
    submit_votes(simulation, list_running_peers(simulation)[:11])  # the quorum is 12
    simulation.scheduler.advance_time(60)
    assert (len(list_abort_reasons(simulation)), simulation.last_final_round) == (1, 0)
    start_peers(simulation, absent_holders)

    assert offline_voter in simulation.wait_for_round(1, TIMEOUT_SECONDS).counted


@pytest.mark.parametrize("is_aborted", [False, True])
def test_vote_counts_if_its_wiped_voter_is_its_first_holder(is_aborted):
    simulation = start_network(4, FIXED_RATES)
    cell = simulation.chain.epoch.layout.cells[0]
    voter = next(peer for peer in range(4) if next(cell.iterate_holders(peer)) == peer)
    admit_votes(simulation, [voter])
    simulation.wipe_peer(voter)
    simulation.network.lost_types.add(StoreFragments)  # so the leader must ask for them again
    if is_aborted:
        abort_attempt(simulation, operator=(voter + 1) % 4)
    start_peers(simulation, [voter])
    simulation.scheduler.advance_time(15)
    simulation.network.lost_types.clear()

    assert voter in run_round(simulation, set(range(4)) - {voter}).counted


def test_waiting_outbound_only_voters_do_not_prevent_the_abort_of_a_blocked_cell():
    """The running voters alone are no quorum, which would be another cause to abort."""
    members = [build_member(i, accepts_inbound=i < 5, is_intermittent=i >= 12) for i in range(18)]
    simulation = start_network(members, FIXED_RATES)
    status = get_status(simulation, 0)
    server = min(set(range(5)) - {status.proposer, status.cell_leader})
    voters, offline_voters = [server, *range(6, 14)], range(14, 18)
    admit_votes(simulation, offline_voters)
    simulation.stop_peers({*range(5), *offline_voters} - {server})
    cut = simulation.cut_off_peers([5])  # an abort needs this acceptor
    for voter in voters:  # the delay spreads their reports over the retry interval of 8 s
        submit_votes(simulation, [voter])
        simulation.scheduler.advance_time(11)
    simulation.scheduler.advance_time(120)
    simulation.network.remove_cut(cut)
    remove_lost_servers(simulation, server, set(range(5)) - {server})

    final_round = simulation.wait_for_round(1, TIMEOUT_SECONDS)
    assert final_round.counted.keys() == {*voters, *offline_voters}
