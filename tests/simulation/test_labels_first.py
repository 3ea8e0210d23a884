"""A client that waits for labels gets them before its peer builds the next height."""

import pytest

from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.dispersal import StoreFragments
from tallynet.protocol.messages.relay import RelayReply
from tallynet.simulation.client import LABELS
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    count_sent_messages,
    get_status,
    start_fleet,
    start_network,
    submit_votes,
)

PEERS = range(20)


def wait_for_labels(simulation, peers):
    def has_labels():
        return all((1, LABELS) in simulation.clients[peer].answer_times for peer in peers)

    simulation.wait_until(has_labels, TIMEOUT_SECONDS, "the labels")


def list_postponing_peers(simulation):
    return [p.index for p in simulation.list_processes() if p.peer.postponed_decision is not None]


@pytest.fixture
def simulation():
    """Every client has just got the labels of round 1."""
    simulation = start_network(len(PEERS), FIXED_RATES)
    admit_votes(simulation, PEERS[1:])
    for peer in PEERS:
        simulation.clients[peer].read_labels(1)
    submit_votes(simulation, PEERS[:1])
    wait_for_labels(simulation, PEERS)
    return simulation


def test_labels_precede_the_next_height_which_follows_without_a_request(simulation):
    assert len(list_postponing_peers(simulation)) > len(PEERS) / 2
    counts = count_sent_messages(simulation)
    simulation.scheduler.advance_time(FIXED_RATES.warm_up_delay_seconds / 2)
    assert {kind.__name__ for kind in counts} <= {"Ping", "Pong", "Decided"}
    simulation.scheduler.advance_time(FIXED_RATES.warm_up_delay_seconds)
    assert [get_status(simulation, peer).last_final_round for peer in PEERS] == [1] * len(PEERS)


def test_next_vote_does_not_wait_for_postponed_steps(simulation):
    voter, start_time = list_postponing_peers(simulation)[0], simulation.scheduler.now
    simulation.clients[voter].submit_vote(2)
    leader = simulation.chain.epoch.layout.get_cell(voter).get_first_leader(3)
    simulation.wait_until(
        lambda: get_status(simulation, leader).height == 3, TIMEOUT_SECONDS, "the leader's step"
    )
    assert simulation.scheduler.now < start_time + FIXED_RATES.warm_up_delay_seconds / 2


def test_peers_that_crash_during_the_postponement_serve_the_same_labels(simulation):
    simulation.stop_peers(PEERS)
    simulation.start_peers(PEERS)
    for peer in PEERS:
        simulation.clients[peer].answer_times.clear()
        simulation.clients[peer].read_round(1)
    wait_for_labels(simulation, PEERS)  # the simulator compares them with the first ones


def test_round_that_needs_confirmations_is_not_served_early():
    simulation, servers, phones = start_fleet(5, 10)
    for peer in servers:
        simulation.clients[peer].read_labels(1)
    submit_votes(simulation, servers + phones)
    wait_for_labels(simulation, servers)
    assert not any(simulation.nodes[p].process.peer.marks[Mark.STEP_POSTPONED] for p in servers)


def test_delegate_sends_no_fragments_once_its_closed_cell_has_a_proposal():
    simulation = start_network(6)
    simulation.network.lost_types = {RelayReply}
    submit_votes(simulation, simulation.nodes)
    attempts = [process.peer._attempt for process in simulation.list_processes()]
    simulation.wait_until(lambda: all(a.relay.has_proposal() for a in attempts), 10, "a proposal")
    simulation.scheduler.advance_time(3)
    message_counts = count_sent_messages(simulation)

    for attempt in attempts:  # as if this vote had waited in the queue
        attempt._disperser.disperse_vote(0, bytes(20), [b"x"] * attempt.cell.slice_count)
    simulation.scheduler.advance_time(3)

    assert simulation.last_final_round == 0
    assert message_counts[StoreFragments] == 0
