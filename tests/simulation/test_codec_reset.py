"""ret-110: a quorum continues without labels that no reachable peer has."""

import numpy as np
import pytest

from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.history import Decided, HistoryPage
from tallynet.protocol.messages.links import Pong
from tallynet.protocol.records.decision import AbortCause
from tallynet.simulation.redundancy import wait_for_shares
from tests.simulation.support import (
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    run_round,
    start_network,
    start_peers,
    submit_votes,
)

pytestmark = pytest.mark.usefixtures("unrecorded_sums")

PROBE_COUNT = 400  # smaller vectors are packed, and decode with any reference
PEERS = range(5)


def choose_vectors(simulation):
    """Most classes repeat those of the previous round, so the codec uses its reference."""
    round_number = simulation.last_final_round + 1
    for peer in PEERS:
        vector = np.arange(PROBE_COUNT) // 40
        vector[[round_number, 100 + peer]] = 30 + round_number
        simulation.clients[peer].set_vector(round_number, vector)


def finish_round(simulation, voters=PEERS):
    choose_vectors(simulation)
    return run_round(simulation, voters)


def start_with_rounds(round_count):
    simulation = start_network(len(PEERS), probe_count=PROBE_COUNT, class_count=50)
    for _ in range(round_count):
        finish_round(simulation)
    simulation.scheduler.advance_time(3)  # until the last decision is fsynced
    return simulation


def lose_labels(simulation, peers, round_number):
    for peer in peers:
        simulation.nodes[peer].stop_process()
        simulation.nodes[peer].storage.destroy_rows([Key(Table.LABELS, round_number)])


def list_resets(simulation):
    return [decision for decision in simulation.chain.decisions if decision.resets_codec]


def read_round(simulation, peer, round_number):
    """The simulator compares the labels and the tally with its reference."""
    simulation.clients[peer].read_labels(round_number)
    simulation.clients[peer].read_tally(round_number, range(PROBE_COUNT))
    simulation.wait_for_answers(TIMEOUT_SECONDS)


def list_lost_rounds(simulation, peer):
    return simulation.nodes[peer].process.peer.requests.list_lost_rounds()


@pytest.mark.parametrize("lost_round", [1, 3])
def test_rounds_after_a_reset_are_exact_and_readable_after_a_restart(lost_round, unrecorded_sums):
    simulation = start_with_rounds(3)
    lose_labels(simulation, PEERS, lost_round)
    start_peers(simulation, PEERS)
    for _ in range(2):
        assert len(finish_round(simulation).counted) == len(PEERS)
    simulation.scheduler.advance_time(3)
    for peer in PEERS:
        simulation.nodes[peer].stop_process()
    start_peers(simulation, PEERS)
    for round_number in (4, 5):
        read_round(simulation, 0, round_number)
    simulation.scheduler.advance_time(30)

    (reset,) = list_resets(simulation)
    assert (reset.round_number, reset.outcome.cause) == (4, AbortCause.LOST_LABELS)
    lost_labels, lost_tallies = list_lost_rounds(simulation, 0)
    assert (lost_labels, lost_tallies) == ([], [])  # the votes are intact
    assert get_status(simulation, 0).first_missing_round <= lost_round
    unrecorded_sums()
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    for round_number in range(1, 6):
        read_round(simulation, 0, round_number)


@pytest.mark.parametrize("has_new_vectors", [False, True])
def test_reset_records_the_attempt_of_acknowledged_votes_as_aborted(has_new_vectors):
    simulation = start_with_rounds(2)
    choose_vectors(simulation)
    admit_votes(simulation, [0, 1])
    lose_labels(simulation, PEERS, 2)
    start_peers(simulation, PEERS)
    simulation.scheduler.advance_time(10)

    record = simulation.nodes[0].process.peer.requests.get_record(3)
    assert [attempt.attempt for attempt in record.aborted_attempts] == [1]
    assert [get_status(simulation, peer).vote for peer in (0, 1)] == ["none", "none"]
    if has_new_vectors:
        for peer in (0, 1):
            simulation.clients[peer].set_vector(3, np.zeros(PROBE_COUNT))
    assert len(run_round(simulation, PEERS).counted) == len(PEERS)


def test_final_that_may_be_chosen_is_adopted_without_its_reference():
    simulation = start_with_rounds(2)

    def drop_decisions(_process, _destination, frame):
        for index, message in enumerate(frame):
            if type(message) in (Decided, HistoryPage):
                frame[index] = Pong(0)

    simulation.hooks.on_send.insert(0, drop_decisions)
    choose_vectors(simulation)
    submit_votes(simulation, PEERS)
    chosen = simulation.wait_for_round(3, TIMEOUT_SECONDS).decision
    simulation.scheduler.advance_time(2)
    (proposer,) = (peer for peer in PEERS if get_status(simulation, peer).last_final_round == 3)
    simulation.nodes[proposer].stop_process()
    others = [peer for peer in PEERS if peer != proposer]
    lose_labels(simulation, others, 2)
    simulation.hooks.on_send.remove(drop_decisions)
    start_peers(simulation, others)

    assert [decision.height for decision in list_resets(simulation)] == [chosen.height + 1]
    finish_round(simulation, others)
    start_peers(simulation, [proposer])
    read_round(simulation, others[0], 3)


def test_labels_that_return_in_time_prevent_the_reset():
    simulation = start_with_rounds(2)
    choose_vectors(simulation)
    admit_votes(simulation, [0])
    simulation.nodes[4].stop_process()
    lose_labels(simulation, range(4), 2)
    simulation.start_peers(range(4))
    simulation.scheduler.advance_time(12)
    start_peers(simulation, PEERS[4:])
    simulation.wait_for_catch_up(PEERS, TIMEOUT_SECONDS)

    final_round = run_round(simulation, range(1, 5))
    assert (final_round.decision.attempt, len(final_round.counted)) == (1, len(PEERS))


def test_labels_and_tallies_return_with_a_peer_that_missed_the_reset():
    simulation = start_with_rounds(3)
    simulation.nodes[4].stop_process()
    lose_labels(simulation, range(4), 2)
    start_peers(simulation, range(4))
    assert len(list_resets(simulation)) == 1
    start_peers(simulation, [4])
    assert len(finish_round(simulation).counted) == len(PEERS)
    for round_number in range(1, 5):
        read_round(simulation, 0, round_number)


def test_minority_without_labels_resets_nothing():
    simulation = start_with_rounds(2)
    lose_labels(simulation, PEERS, 2)
    simulation.start_peers([0, 1])
    simulation.scheduler.advance_time(120)
    assert not list_resets(simulation)
    assert get_status(simulation, 0).state == "catching_up"
