"""The maintenance that docs/operations.md describes loses no data, and never stops the network."""

import pytest

from tallynet.consensus.messages import Ballot, Log, Prepare
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.cell_log import CellRequest
from tallynet.protocol.messages.history import LabelsReply
from tallynet.protocol.messages.tallying import FragmentsReply
from tallynet.protocol.roles.maintenance.repair_share import DataKind
from tallynet.simulation.budgets import count_interruptions
from tallynet.simulation.redundancy import check_redundancy, wait_for_shares
from tallynet.simulation.scenario import build_member
from tallynet.simulation.transport import LIMITS
from tests.simulation.maintenance import (
    read_all_tallies,
    remove_peers,
    replace_disk,
    start_servers_and_phones,
    wait_for_repair,
    wipe_without_repair,
)
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    deliver_message,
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


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("is_restore", [True, False])
def test_acknowledged_vote_is_counted_after_every_disk_is_replaced_in_turn(is_restore, seed):
    simulation = start_servers_and_phones(5, 1, seed)
    backups = [simulation.nodes[server].storage.copy_contents() for server in range(5)]
    run_round(simulation, range(6))
    admit_votes(simulation, [5])
    simulation.stop_peers([5])
    proposer = get_status(simulation, 0).proposer
    for server in sorted(range(5), key=lambda server: server == proposer):
        replace_disk(simulation, server, backups[server] if is_restore else None)

    assert 5 in run_round(simulation, range(5)).counted
    assert not (is_restore and list_abort_reasons(simulation))


@pytest.mark.parametrize("is_second_wiped", [False, True])
def test_restored_holder_does_not_recover_from_holders_without_the_admission(is_second_wiped):
    simulation = start_network(24, FIXED_RATES, holders_per_cell=6)
    epoch = simulation.chain.epoch
    first, second, third, fourth, *uninformed = epoch.layout.cells[0].iterate_leaders(epoch.height)
    backups = {first: simulation.nodes[first].storage.copy_contents()}

    def lose_entries(_, destination, frame):
        if destination in uninformed or (destination == third and third not in backups):
            frame[:] = [m for m in frame if type(m) is not CellRequest]

    simulation.hooks.on_send.insert(0, lose_entries)
    submit_votes(simulation, [first])
    simulation.scheduler.advance_time(2)
    backups[third] = simulation.nodes[third].storage.copy_contents()  # it has only its fragment
    simulation.wait_for_answers(TIMEOUT_SECONDS)
    simulation.stop_peers([first, second, third, fourth])
    simulation.hooks.on_send.remove(lose_entries)
    if is_second_wiped:
        simulation.wipe_peer(second)
        simulation.start_peers([second])
    replace_disk(simulation, first, backups[first])
    simulation.nodes[third].replace_storage(backups[third])
    simulation.start_peers([third])

    final_round = run_round(simulation, set(range(24)) - {first, second, third, fourth})

    assert list_abort_reasons(simulation) == ["cell 0 has too few reachable holders to commit"]
    assert first in final_round.counted


def test_restored_holder_that_has_promised_a_later_ballot_gets_the_log_from_an_idle_leader():
    simulation = start_network(5, FIXED_RATES)
    epoch = simulation.chain.epoch
    leader, standby, holder, *_ = epoch.layout.cells[0].iterate_leaders(epoch.height)
    backup = simulation.nodes[holder].storage.copy_contents()
    admit_votes(simulation, [leader])
    simulation.scheduler.advance_time(5)
    simulation.stop_peers([holder])
    simulation.nodes[holder].replace_storage(backup)
    simulation.start_peers([holder])
    process = simulation.nodes[holder].process
    simulation.network.lost_types = {CellRequest}
    simulation.wait_until(lambda: process.peer.is_ready, TIMEOUT_SECONDS, "the start")
    # The standby has led for a moment, and only this holder has its Prepare.
    prepare = Prepare(Ballot(9, standby, 0), Log().log_id)
    deliver_message(simulation, standby, holder, CellRequest(epoch.height, prepare))
    simulation.network.lost_types = set()

    wait_for_repair(simulation, holder)


def test_tallies_stay_readable_after_every_disk_is_replaced_in_turn():
    simulation = start_network(7, FIXED_RATES)
    for _ in range(5):
        run_round(simulation, range(7))
    for peer in range(7):
        replace_disk(simulation, peer)

    read_all_tallies(simulation)


def test_status_names_a_round_of_a_new_disk_until_a_sum_replaces_its_votes(unrecorded_sums):
    simulation = start_network(10, FIXED_RATES)
    run_round(simulation, range(10))
    assert get_status(simulation, 0).first_missing_round is None
    simulation.wipe_peer(0)
    simulation.start_peers([0])
    assert get_status(simulation, 0).first_missing_round == 1  # it is not ready
    simulation.scheduler.advance_time(60)
    assert get_status(simulation, 0).first_missing_round == 1

    unrecorded_sums()
    wait_for_repair(simulation, 0)
    assert not simulation.chain.get_ledger(1).batches
    check_redundancy(simulation)


@pytest.mark.parametrize("wiped_count", [4, 5])  # with 5, the closed set is lost too
def test_lost_tally_does_not_keep_the_status_set(wiped_count):
    simulation = start_servers_and_phones(5, 2)
    run_round(simulation, range(7))
    wipe_without_repair(simulation, range(wiped_count))

    for peer in range(5):
        wait_for_repair(simulation, peer)
    assert simulation.nodes[0].process.peer.requests.list_lost_rounds() == ([], [1])
    read_tally(simulation, 6, simulation.last_final_round)


def test_tally_is_not_given_up_while_a_holder_that_can_restore_it_is_offline():
    simulation = start_network(10, FIXED_RATES)  # a vote needs 5 fragments
    run_round(simulation, range(10))
    simulation.stop_peers([8, 9])
    wipe_without_repair(simulation, range(4))
    simulation.scheduler.advance_time(120)
    assert get_status(simulation, 0).first_missing_round == 1

    start_peers(simulation, [8, 9])
    wait_for_repair(simulation, 0)
    assert not any(decision.lost_rounds for decision in simulation.chain.decisions)
    read_tally(simulation, 0, 1)


@pytest.mark.parametrize("server_count", [1, 3])
def test_data_stays_readable_while_each_server_is_replaced_by_a_new_one(server_count):
    simulation = start_servers_and_phones(server_count, 4)
    for server in range(server_count):
        for _ in range(3):
            run_round(simulation, list(simulation.registered))
        join_peers(simulation, 1)
        remove_peers(simulation, [server])

    read_all_tallies(simulation)
    assert get_status(simulation, max(simulation.registered)).first_missing_round is None


def test_removal_of_most_holders_takes_effect_while_rounds_continue():
    simulation = start_network(12, FIXED_RATES)
    run_round(simulation, range(12))
    simulation.request_removal(simulation.nodes[11].process, range(9))
    for _ in range(20):
        run_round(simulation, list(simulation.registered))
        simulation.scheduler.advance_time(1.5)
        if len(simulation.registered) == 3:
            break
    assert list(simulation.registered) == [9, 10, 11]
    simulation.stop_peers(range(9))

    read_all_tallies(simulation)
    assert count_interruptions(simulation) == 0


def test_removal_waits_for_the_handover_without_a_timeout(unrecorded_sums):
    simulation = start_network(4, FIXED_RATES)
    run_round(simulation, range(4))
    simulation.request_removal(simulation.nodes[3].process, [0])
    simulation.scheduler.advance_time(FIXED_RATES.repair_delay_seconds + TIMEOUT_SECONDS)
    assert list(simulation.chain.epoch.layout.leaving) == [0]

    unrecorded_sums()
    simulation.wait_until(lambda: 0 not in simulation.registered, TIMEOUT_SECONDS, "the removal")


def test_partition_does_not_use_up_the_timeout_of_a_handover():
    simulation = start_network(5, Timing(repair_delay_seconds=120, measurement_interval_seconds=0))
    run_round(simulation, range(5))
    simulation.network.lost_types.add(FragmentsReply)
    simulation.request_removal(simulation.nodes[0].process, range(1, 5))
    simulation.wait_until(lambda: simulation.chain.epoch.layout.leaving, 30, "the first decision")
    cut = simulation.cut_off_peers([0])
    simulation.scheduler.advance_time(240)
    simulation.network.remove_cut(cut)
    simulation.scheduler.advance_time(25)  # the first transfer after the heal is slow
    simulation.network.lost_types.clear()
    simulation.wait_until(lambda: len(simulation.registered) == 1, TIMEOUT_SECONDS, "the removal")
    simulation.stop_peers(range(1, 5))

    read_all_tallies(simulation)


def start_handover(lost_type, **settings):
    """Have the only server leave, while its successor copies no `lost_type` of round 1."""
    members = [build_member(index, accepts_inbound=index == 0) for index in range(5)]
    simulation = start_network(members, FIXED_RATES, **settings)
    for _ in range(4):
        run_round(simulation, range(5))

    def lose_messages(_, __, frame):
        frame[:] = [
            m for m in frame if type(m) is not lost_type or getattr(m, "round_number", 1) > 1
        ]

    simulation.hooks.on_send.insert(0, lose_messages)
    join_peers(simulation, 1)
    simulation.request_removal(simulation.nodes[5].process, [0])
    simulation.wait_until(lambda: simulation.chain.epoch.layout.leaving, 30, "the first decision")
    simulation.wait_for_catch_up(range(6), TIMEOUT_SECONDS)
    return simulation, lose_messages


@pytest.mark.parametrize("lost_type", [FragmentsReply, LabelsReply])
def test_server_that_restarts_while_it_is_leaving_still_hands_its_data_over(
    lost_type, unrecorded_sums
):
    simulation, lose_messages = start_handover(lost_type, retained_round_count=2)
    simulation.stop_peers([0])
    simulation.scheduler.advance_time(60)
    assert 0 in simulation.registered

    simulation.hooks.on_send.remove(lose_messages)
    unrecorded_sums()
    simulation.start_peers([0])
    simulation.wait_until(lambda: 0 not in simulation.registered, TIMEOUT_SECONDS, "the removal")
    simulation.stop_peers([0])
    simulation.clients[5].read_round(1)
    read_tally(simulation, 5, 4)


def test_server_that_fails_for_good_while_it_is_leaving_blocks_the_rounds_that_it_has(
    unrecorded_sums,
):
    simulation, _ = start_handover(FragmentsReply)
    simulation.stop_peers([0])
    unrecorded_sums()

    repair = simulation.nodes[5].process.peer._repair
    list_rounds = repair.list_blocked_rounds
    simulation.wait_until(lambda: list_rounds(*DataKind) == [1, 2, 3, 4], 30, "the searches")
    assert not list_rounds(DataKind.LABELS)
    simulation.scheduler.advance_time(FIXED_RATES.repair_delay_seconds + TIMEOUT_SECONDS)
    assert 0 in simulation.registered


@pytest.mark.parametrize("removed_count", [2, 3])
def test_removal_waits_for_the_fold_that_a_wiped_peer_delays(removed_count):
    simulation = start_network(24, FIXED_RATES)  # a vote is admitted with 22 fragments
    for _ in range(3):
        run_round(simulation, range(24))
    simulation.network.lost_types.add(FragmentsReply)
    simulation.wipe_peer(10)
    start_peers(simulation, [10])
    simulation.request_removal(simulation.nodes[23].process, range(removed_count))
    simulation.scheduler.advance_time(60)
    assert 0 in simulation.registered
    assert get_status(simulation, 10).first_missing_round is not None

    simulation.network.lost_types.clear()
    wait_for_repair(simulation, 10)
    simulation.wait_until(lambda: 0 not in simulation.registered, TIMEOUT_SECONDS, "the removal")
    simulation.stop_peers(range(removed_count))
    read_all_tallies(simulation)


def test_repaired_fragments_are_found_after_the_network_has_grown():
    simulation = start_servers_and_phones(2, 8)
    simulation.stop_peers([1])
    for _ in range(4):  # only peer 0 holds the later rounds
        run_round(simulation, list_running_peers(simulation))
    start_peers(simulation, [1])
    remove_peers(simulation, [0])
    simulation.network.lost_types.add(FragmentsReply)  # no repair follows the joins
    join_peers(simulation, 30)
    simulation.network.lost_types.clear()

    read_all_tallies(simulation)


def test_only_server_fetches_old_labels_from_outbound_only_peers():
    simulation = start_servers_and_phones(1, 4)
    for _ in range(3):
        run_round(simulation, range(5))
    simulation.wipe_peer(0)
    start_peers(simulation, [0])

    simulation.clients[0].read_round(1)
    simulation.wait_for_answers(TIMEOUT_SECONDS)


def test_lost_labels_do_not_block_the_backfill_of_later_rounds():
    simulation = start_network(3, FIXED_RATES, retained_round_count=1)
    for _ in range(4):
        run_round(simulation, range(3))

    def lose_first_round(_, __, frame):
        frame[:] = [m for m in frame if not (type(m) is LabelsReply and m.round_number == 1)]

    simulation.hooks.on_send.insert(0, lose_first_round)
    simulation.wipe_peer(0)
    start_peers(simulation, [0])
    simulation.scheduler.advance_time(60)

    assert simulation.nodes[0].storage.read_row(Key(Table.LABELS, 2))
    assert get_status(simulation, 0).first_missing_round == 1


def test_repair_reaches_old_rounds_while_rounds_are_fast():
    simulation = start_network(10, Timing(repair_delay_seconds=30, measurement_interval_seconds=0))
    run_round(simulation, range(10))
    simulation.stop_peers(range(3))
    for _ in range(12):
        run_round(simulation, range(3, 10))
        simulation.scheduler.advance_time(5)
    assert not simulation.chain.get_ledger(1).batches
    simulation.stop_peers(range(3, 6))  # 4 of the 10 holders remain; a vote needs 5 fragments

    read_tally(simulation, 9, 1)


@pytest.mark.parametrize(("peer_count", "offline_count"), [(6, 1), (10, 3)])
def test_disks_can_be_replaced_in_turn_while_other_peers_are_offline(peer_count, offline_count):
    simulation = start_network(peer_count, FIXED_RATES)
    simulation.stop_peers(range(offline_count))
    online_peers = range(offline_count, peer_count)
    run_round(simulation, online_peers)
    for peer in online_peers:
        replace_disk(simulation, peer)

    assert sorted(run_round(simulation, online_peers).counted) == list(online_peers)
    read_all_tallies(simulation)


@pytest.mark.parametrize(("absent_count", "is_missing"), [(2, False), (3, False), (8, True)])
def test_round_awaits_its_fold_only_if_many_holders_were_away(
    absent_count, is_missing, unrecorded_sums
):
    simulation = start_network(24, FIXED_RATES)  # a vote is admitted with 22 fragments
    cut = simulation.cut_off_peers(range(absent_count))
    run_round(simulation, range(absent_count, 24))
    simulation.scheduler.advance_time(LIMITS.unacknowledged_timeout_seconds)  # TCP gives up
    simulation.network.remove_cut(cut)
    simulation.wait_for_catch_up(range(24), TIMEOUT_SECONDS)
    simulation.scheduler.advance_time(30)
    rounds = {get_status(simulation, peer).first_missing_round for peer in range(24)}
    assert (1 in rounds) is is_missing

    if is_missing:
        unrecorded_sums()
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    check_redundancy(simulation)
