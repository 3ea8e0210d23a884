"""Behavior that random seeds reach rarely, or for which they cannot know the expected outcome."""

import pytest

from tallynet.consensus.messages import Accept, Ballot
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol import messages
from tallynet.protocol.admission.cell_log import get_vote_id
from tallynet.protocol.chain.decision import Decision, Final, Proposal
from tallynet.protocol.interface import Table
from tallynet.protocol.marks import Mark
from tallynet.protocol.serialization import encode_value
from tallynet.protocol.timing import Timing
from tallynet.simulation.reference import hash_integers
from tallynet.simulation.scenario import build_member
from tallynet.tally.codec import VectorCodec
from tallynet.tally.vector import parse_vector
from tests.simulation.support import (
    PROBE_COUNT,
    TIMEOUT_SECONDS,
    admit_votes,
    count_sent_messages,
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

REPAIR_SECONDS = Timing().repair_delay_seconds + 10 * Timing().repair_interval_seconds


def test_vote_of_a_sleeping_voter_is_carried_over_an_abort():
    simulation = start_network(10, holders_per_cell=5)
    sleeper_cell, blocked_cell = simulation.chain.epoch.layout.cells
    sleeper = sleeper_cell.holders[0]
    admit_votes(simulation, [sleeper])
    simulation.stop_peers([sleeper, *blocked_cell.holders[:3]])

    final_round = run_round(simulation, list_running_peers(simulation))

    assert list_abort_reasons(simulation) == ["cell 1 has too few reachable holders to commit"]
    assert sleeper in final_round.counted


def test_peer_that_missed_500_rounds_catches_up_and_serves_them():
    simulation = start_network(3)
    simulation.stop_peers([2])
    for _ in range(500):
        run_round(simulation, [0, 1])

    start_peers(simulation, [2])

    assert len(simulation.nodes[2].storage.tables[Table.LABELS]) <= 3
    for round_number in (1, 250, 499, 500):
        simulation.clients[2].read_round(round_number)
    read_tally(simulation, 2, 401)
    assert 2 in run_round(simulation, [0, 1, 2]).counted


@pytest.mark.parametrize(("peer_count", "holders_per_cell"), [(20, 10), (40, 96)])
def test_repair_keeps_a_tally_readable_while_its_holders_are_replaced(peer_count, holders_per_cell):
    simulation = start_network(peer_count, holders_per_cell=holders_per_cell)
    run_round(simulation, range(peer_count))
    lost_count = peer_count * 3 // 10
    for start in range(0, 3 * lost_count, lost_count):
        lost_peers = range(start, start + lost_count)
        simulation.stop_peers(lost_peers)
        simulation.request_removal(simulation.nodes[peer_count - 1].process, lost_peers)
        join_peers(simulation, lost_count)
        simulation.scheduler.advance_time(REPAIR_SECONDS)

    assert list(simulation.registered) == list(range(3 * lost_count, 3 * lost_count + peer_count))
    read_tally(simulation, max(simulation.registered), 1)


def test_repair_keeps_a_tally_readable_while_every_disk_is_lost_in_turn():
    simulation = start_network(20, holders_per_cell=20)
    run_round(simulation, range(20))
    for lost_peers in (range(6), range(6, 12), range(12, 18), range(18, 20)):
        for peer in lost_peers:
            simulation.wipe_peer(peer)
        start_peers(simulation, lost_peers)
        run_round(simulation, range(20))
        simulation.scheduler.advance_time(REPAIR_SECONDS)

    read_tally(simulation, 0, 1)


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
    assert list_abort_reasons(simulation) == []


@pytest.mark.parametrize("peer_count", [5, 10, 50])
def test_side_of_exactly_60_percent_makes_rounds_final(peer_count):
    simulation = start_network(peer_count, holders_per_cell=8)
    majority, minority = range(peer_count * 6 // 10), range(peer_count * 6 // 10, peer_count)
    simulation.cut_off_peers(minority)
    submit_votes(simulation, minority)

    for _ in range(2):
        assert sorted(run_round(simulation, majority).counted) == list(majority)
    assert {get_status(simulation, peer).last_final_round for peer in minority} == {0}


@pytest.mark.parametrize("peer_count", [10, 50])
def test_side_one_peer_short_of_60_percent_decides_nothing(peer_count):
    simulation = start_network(peer_count, holders_per_cell=8)
    cut = simulation.cut_off_peers(range(peer_count * 6 // 10 - 1))
    submit_votes(simulation, range(peer_count))
    simulation.scheduler.advance_time(120)
    assert len(simulation.chain.decisions) == 1

    simulation.network.remove_cut(cut)
    simulation.wait_for_round(1, TIMEOUT_SECONDS)


def test_round_waits_for_the_minimum_of_each_cohort():
    members = [build_member(index, cohort="en" if index < 8 else "es") for index in range(10)]
    simulation = start_network(members, cohort_minimum_percent=50)
    admit_votes(simulation, range(8))
    simulation.scheduler.advance_time(120)
    assert get_status(simulation, 0).progress.reason == "cohort 'es' has 0 votes; its minimum is 1"

    assert sorted(run_round(simulation, [8]).counted) == list(range(9))


def test_removal_that_leaves_no_reachable_quorum_is_refused():
    simulation = start_network(5)
    simulation.stop_peers([3, 4])
    simulation.request_removal(simulation.nodes[0].process, [1, 2])
    run_round(simulation, [0, 1, 2])

    assert simulation.count_marks()[Mark.REMOVAL_REFUSED]
    assert len(simulation.registered) == 5


@pytest.mark.parametrize("stopped_count", [0, 6])
def test_idle_peers_only_compare_heights(stopped_count):
    simulation = start_network(20, holders_per_cell=10)
    run_round(simulation, range(20))
    read_tally(simulation, 0, 1)
    simulation.stop_peers(range(20 - stopped_count, 20))
    simulation.scheduler.advance_time(120)

    counts = count_sent_messages(simulation)
    simulation.scheduler.advance_time(10 * Timing().gossip_interval_seconds)

    assert counts.keys() == {messages.Ping, messages.Pong}
    assert counts[messages.Ping] <= 10 * 20


def test_acceptor_refuses_a_final_below_the_quorum():
    simulation = start_network(5)
    epoch, node = simulation.chain.epoch, simulation.nodes[0]
    labels = parse_vector(bytes(4 * PROBE_COUNT), PROBE_COUNT, 5)
    encoded_labels = VectorCodec(PROBE_COUNT, 5, None).encode_labels(labels)

    def propose_final(participant_count, ballot_counter):
        participants = PeerSet.from_indices(range(participant_count))
        final = Final(participants, hash_integers(labels.tolist()), b"", (0,))
        decision = Decision(2, epoch.previous_hash, 1, 1, final, epoch.registry.indices)
        entry = encode_value(Proposal(decision, encoded_labels))
        accept = Accept(Ballot(ballot_counter, 1, 0), 0, (entry,))
        node.process.receive_frame(
            1, [messages.RelayRequest(2, epoch.layout.get_node(0), accept, NO_PEERS)]
        )
        simulation.scheduler.advance_time(1)
        return simulation.ledger.heights[2].decision_acceptors[decision.compute_hash()]

    assert propose_final(participant_count=2, ballot_counter=100) == set()
    assert simulation.count_marks()[Mark.PROPOSAL_REFUSED] == 1
    assert propose_final(participant_count=3, ballot_counter=101) == {0}


def test_undecodable_slice_counts_as_abstentions():
    simulation = start_network(5)
    abstentions = [-1] * PROBE_COUNT
    simulation.clients[0].set_vector(1, abstentions)
    fragment = messages.Fragment(0, get_vote_id(hash_integers(abstentions)), 0, b"\xff" * 200)
    holder = simulation.chain.epoch.layout.cells[0].holders[0]
    simulation.nodes[holder].process.receive_frame(0, [messages.StoreFragments(2, [fragment])])

    assert len(run_round(simulation, range(5)).counted) == 5
    assert simulation.count_marks()[Mark.SLICE_UNDECODABLE] == 1


def test_lost_leader_and_proposer_are_replaced_without_a_rebalance():
    members = [build_member(index, 1_000 if index % 5 else 256) for index in range(60)]
    simulation = start_network(members, Timing(measurement_interval_seconds=0), holders_per_cell=12)
    run_round(simulation, range(60))
    old_epoch, status = simulation.chain.epoch, get_status(simulation, 0)
    lost_peers = {status.cell_leader, status.proposer}
    simulation.stop_peers(list(lost_peers))
    voters = list_running_peers(simulation)
    run_round(simulation, voters)

    epoch = simulation.chain.epoch
    assert epoch.partition_height == old_epoch.partition_height
    assert lost_peers.isdisjoint(holder for cell in epoch.layout.cells for holder in cell.holders)
    assert next(epoch.layout.iterate_proposers(epoch.height)) not in lost_peers
    assert sorted(run_round(simulation, voters).counted) == voters
    start_peers(simulation, list(lost_peers))
    assert sorted(run_round(simulation, range(60)).counted) == list(range(60))
    for round_number in (1, 3):
        read_tally(simulation, status.proposer, round_number)
