"""Peers fetch the rows that damage has destroyed, and vouch for no state that they have lost."""

import pytest

from tallynet.protocol.interface import Key, Table
from tests.simulation.damage import destroy_rows, start_with_rounds
from tests.simulation.support import (
    get_status,
    run_round,
    start_peers,
)


def test_network_continues_although_no_peer_can_decode_the_last_labels():
    simulation = start_with_rounds(5, 5)
    for peer in range(5):
        destroy_rows(simulation, peer, Key(Table.LABELS, peer + 1))
    start_peers(simulation, range(5))
    assert run_round(simulation, range(5)).decision.attempt == 1
    simulation.scheduler.advance_time(10)
    assert {get_status(simulation, peer).first_missing_round for peer in range(5)} == {None}


@pytest.mark.parametrize("lost_round", [2, 3])
def test_network_continues_after_every_copy_of_recent_labels_is_lost(lost_round):
    simulation = start_with_rounds(3, 3)
    for peer in range(3):
        destroy_rows(simulation, peer, Key(Table.LABELS, lost_round))
    start_peers(simulation, range(3))
    assert len(run_round(simulation, range(3)).counted) == 3


def test_old_decisions_lost_on_a_majority_do_not_stop_the_network():
    simulation = start_with_rounds(5, 4)
    for peer in range(3):
        destroy_rows(simulation, peer, Key(Table.DECISION, peer + 2))
    start_peers(simulation, range(3))
    assert run_round(simulation, range(5)).decision.attempt == 1


def test_peer_without_the_base_of_a_delta_catches_up():
    simulation = start_with_rounds(5, 2)
    destroy_rows(simulation, 4, Key(Table.LABELS, 1))
    run_round(simulation, range(4))
    start_peers(simulation, [4])
    assert get_status(simulation, 4).last_final_round == 3


def test_peers_behind_a_lost_decision_supply_labels_to_the_one_ahead():
    simulation = start_with_rounds(3, 6)
    destroy_rows(simulation, 0, Key(Table.LABELS, 2), Key(Table.DECISION, 2))
    destroy_rows(simulation, 1, Key(Table.LABELS, 3), Key(Table.DECISION, 4))
    destroy_rows(simulation, 2, Key(Table.LABELS, 4))
    start_peers(simulation, range(3))
    run_round(simulation, range(3))
