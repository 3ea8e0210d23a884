"""Gaps and foreign rows in the stored chain, and the ids of a removed device's votes."""

import pytest
from msgspec.structs import replace

from tallynet.protocol.chain import vote_erasure
from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.protocol.records.cell_log import Admissions
from tallynet.protocol.records.decision import Decision
from tallynet.protocol.records.serialization import decode_value, encode_value
from tests.simulation.damage import destroy_rows, start_with_rounds
from tests.simulation.support import (
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    run_round,
    start_network,
    start_peers,
    synchronize_unix_clocks,
)


def test_peer_loads_the_decisions_behind_a_gap_that_it_has_filled():
    simulation = start_with_rounds(5, 12)
    for peer in range(5):
        destroy_rows(simulation, peer, Key(Table.DECISION, 3 + 2 * peer))
    start_peers(simulation, range(5))
    assert run_round(simulation, range(5)).decision.round_number == 13


def test_peer_fetches_its_last_labels_from_suspected_peers_that_are_behind_it():
    simulation = start_with_rounds(3, 6)
    destroy_rows(simulation, 0, Key(Table.DECISION, 2), Key(Table.LABELS, 2))
    destroy_rows(simulation, 1, Key(Table.DECISION, 4), Key(Table.LABELS, 3))
    destroy_rows(simulation, 2, Key(Table.LABELS, 4))
    for peer in (2, 0, 1):
        simulation.nodes[peer].start_process()
        simulation.scheduler.advance_time(3)
    simulation.wait_for_catch_up(range(3), TIMEOUT_SECONDS)
    assert run_round(simulation, range(3)).decision.round_number == 7


@pytest.mark.parametrize("lost_rounds", [(3, 4), (1,), (5, 6)])
def test_peer_fetches_several_bases_from_peers_that_cannot_decode_them(lost_rounds):
    simulation = start_with_rounds(3, 6)
    destroy_rows(simulation, 0, *(Key(Table.LABELS, number) for number in lost_rounds))
    for peer in (1, 2):
        destroy_rows(simulation, peer, Key(Table.DECISION, 2))
    start_peers(simulation, range(3))
    assert run_round(simulation, range(3)).decision.round_number == 7


def test_decision_of_another_chain_is_not_loaded():
    simulation = start_with_rounds(5, 4)
    node, key = simulation.nodes[0], Key(Table.DECISION, 3)
    node.stop_process()
    own = Decision.decode_record(node.storage.read_row(key))
    foreign = replace(own, previous_hash=bytes(32))
    node.storage.apply_batch(WriteBatch({key: foreign.encoded}, {}))
    node.storage.lost_height = 5  # the simulator requires the peer to answer as wiped
    node.start_process()
    assert get_status(simulation, 0).height == 3
    assert node.process.peer.requests.read_decision(3) is None
    simulation.wait_for_catch_up([0], TIMEOUT_SECONDS)
    run_round(simulation, range(5))
    assert node.storage.read_row(key) == own.encoded


def test_quorum_time_of_another_chain_does_not_end_the_wait_for_the_target(monkeypatch):
    simulation = start_network(5, target_participation_percent=100, target_timeout_seconds=300)
    synchronize_unix_clocks(simulation, monkeypatch)
    for _ in range(4):
        run_round(simulation, range(5))
    simulation.scheduler.advance_time(600)
    node, key = simulation.nodes[get_status(simulation, 0).proposer], Key(Table.DECISION, 3)
    node.stop_process()
    foreign = replace(Decision.decode_record(node.storage.read_row(key)), previous_hash=bytes(32))
    rows = {key: foreign.encoded, Key(Table.QUORUM_TIME, 0): encode_value((5, 1.0))}
    node.storage.apply_batch(WriteBatch(rows, {}))
    node.storage.lost_height = 5
    start_peers(simulation, [node.index])
    admit_votes(simulation, range(4))
    simulation.scheduler.advance_time(100)

    assert simulation.last_final_round == 4


@pytest.mark.parametrize("ids_per_step", [vote_erasure.IDS_PER_STEP, 1])
def test_vote_ids_of_a_removed_peer_end_with_the_retention(ids_per_step, monkeypatch):
    monkeypatch.setattr(vote_erasure, "IDS_PER_STEP", ids_per_step)
    simulation = start_network(5, retained_round_count=2)
    for _ in range(4):
        run_round(simulation, range(5))
    simulation.request_removal(simulation.nodes[0].process, [4])
    simulation.wait_until(lambda: 4 not in simulation.registered, TIMEOUT_SECONDS, "the removal")
    for _ in range(3):
        run_round(simulation, range(4))
    simulation.scheduler.advance_time(3)
    for peer in range(4):
        archive = simulation.nodes[peer].storage.tables[Table.VOTE_IDS]
        voters = [set(decode_value(rows[b""], Admissions)) for h, rows in archive.items() if h]
        assert voters == [{0, 1, 2, 3}] * 5


def test_wiped_peer_copies_its_labels_while_it_waits_for_the_next_height():
    simulation = start_with_rounds(2, 3)
    simulation.wipe_peer(0)
    simulation.start_peers([0])
    simulation.scheduler.advance_time(4)
    assert get_status(simulation, 0).state == "catching_up"
    assert simulation.nodes[0].storage.read_rows(Table.LABELS, 1)
