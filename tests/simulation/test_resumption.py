"""A round with admitted votes goes on after any restart, although no running peer has a vote."""

import pytest

from tallynet.consensus.messages import Accept
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.relay import RelayRequest
from tallynet.protocol.messages.reports import CellReport, CloseRequest
from tallynet.simulation.scenario import build_member
from tests.simulation.damage import destroy_rows
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    run_round,
    start_network,
    start_peers,
)

PHONE_COUNT = 12


def start_fleet(server_count, phone_count):
    members = [
        build_member(index, is_intermittent=index >= server_count)
        for index in range(server_count + phone_count)
    ]
    return start_network(
        members, FIXED_RATES, target_participation_percent=100, target_timeout_seconds=40.0
    )


def start_with_offline_voters(server_count, phone_count):
    """Return a simulation in which only the intermittent peers have voted, and have stopped."""
    simulation = start_fleet(server_count, phone_count)
    phones = range(server_count, server_count + phone_count)
    admit_votes(simulation, phones)
    simulation.stop_peers(phones)
    return simulation


@pytest.mark.parametrize("server_count", [1, 3, 5])
def test_round_becomes_final_after_all_always_on_peers_restart(server_count):
    simulation = start_with_offline_voters(server_count, PHONE_COUNT)
    leader = get_status(simulation, 0).cell_leader
    simulation.stop_peers(range(server_count))
    simulation.start_peers([leader])
    simulation.scheduler.advance_time(2)
    start_peers(simulation, range(server_count))

    assert len(simulation.wait_for_round(1, TIMEOUT_SECONDS).counted) == PHONE_COUNT


def test_round_becomes_final_after_the_leader_and_the_proposer_stop_during_the_proposal():
    simulation = start_with_offline_voters(7, PHONE_COUNT)
    status = get_status(simulation, 0)

    def stop_roles(_process, _sender, frame):
        if any(type(item) is RelayRequest and type(item.request) is Accept for item in frame):
            simulation.hooks.on_receive.remove(stop_roles)
            roles = [status.cell_leader, status.proposer]
            simulation.scheduler.call_later(0, simulation.stop_peers, roles)

    simulation.hooks.on_receive.append(stop_roles)

    assert len(simulation.wait_for_round(1, 2 * TIMEOUT_SECONDS).counted) == PHONE_COUNT


def test_round_becomes_final_after_both_backups_have_yielded_their_roles():
    simulation = start_fleet(7, PHONE_COUNT)
    status, phones = get_status(simulation, 0), range(7, 7 + PHONE_COUNT)
    cut = simulation.cut_off_peers([status.cell_leader, status.proposer])
    admit_votes(simulation, phones)
    simulation.stop_peers(phones)
    simulation.scheduler.advance_time(20)
    simulation.network.lost_types = {CellReport, CloseRequest}  # until both have yielded
    simulation.network.remove_cut(cut)
    simulation.scheduler.advance_time(15)
    simulation.network.lost_types = set()

    assert len(simulation.wait_for_round(1, TIMEOUT_SECONDS).counted) == len(phones)


def test_only_server_loads_a_decision_behind_the_gap_that_no_phone_has():
    members = [build_member(i, accepts_inbound=i == 0, is_intermittent=i > 1) for i in range(5)]
    simulation, phones = start_network(members, FIXED_RATES), [2, 3, 4]
    for _ in range(11):
        run_round(simulation, range(5))
    admit_votes(simulation, [1, *phones])
    simulation.stop_peers(phones)
    backup = simulation.nodes[1].storage.copy_contents()
    admit_votes(simulation, [0])
    simulation.wait_until(
        lambda: get_status(simulation, 0).cause == "waiting_for_confirmations",
        TIMEOUT_SECONDS,
        "the decision of round 12",
    )
    simulation.scheduler.advance_time(3)  # for its fsync
    destroy_rows(simulation, 0, Key(Table.DECISION, 3))
    simulation.nodes[1].replace_storage(backup)

    start_peers(simulation, range(5))
    assert len(simulation.wait_for_round(12, TIMEOUT_SECONDS).counted) == 5
    assert run_round(simulation, range(5)).decision.round_number == 13
