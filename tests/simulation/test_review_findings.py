"""A directed test for each bug that reading the protocol found; journal/review.md lists them."""

import itertools
import math

import pytest
from msgspec import structs

from tallynet.consensus.messages import Log, Reply
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.decision import Abort, Decision, Proposal
from tallynet.protocol.context import MAX_REDIRECTION_COUNT, Retries
from tallynet.protocol.interface import Table, VoteState
from tallynet.protocol.messages import FragmentsRequest, RelayReply, TaskRequest, TaskResult
from tallynet.protocol.serialization import RemoteProtocolError, encode_value
from tallynet.protocol.submission.voter import Vote
from tallynet.protocol.tallying.talliers import MAX_FINISHED_HEIGHT_COUNT
from tallynet.protocol.timing import Timing
from tallynet.protocol.topology import layout
from tallynet.simulation.network import Cut
from tallynet.simulation.reference import hash_integers
from tallynet.simulation.scenario import build_member
from tallynet.tally.vector import parse_vector
from tests.simulation.support import (
    PROBE_COUNT,
    TIMEOUT_SECONDS,
    admit_votes,
    count_sent_messages,
    get_status,
    list_abort_reasons,
    list_running_peers,
    read_tally,
    run_round,
    start_network,
    start_peers,
    submit_votes,
)

FIXED_RATES = Timing(measurement_interval_seconds=0)


def isolate_peer(simulation, peer, reachable_peers):
    others = PeerSet.from_indices(set(simulation.nodes) - {peer, *reachable_peers})
    simulation.network.cuts.append(Cut(PeerSet.from_indices([peer]), others))


@pytest.mark.parametrize("peer_count", [2, 5, 20])
@pytest.mark.parametrize("voter_count", [0, 1])
def test_every_disk_can_be_replaced_in_turn_without_a_round(peer_count, voter_count):
    simulation = start_network(peer_count)
    run_round(simulation, range(peer_count))
    admit_votes(simulation, range(voter_count))
    for peer in range(peer_count):
        simulation.wipe_peer(peer)
        start_peers(simulation, [peer])
        simulation.scheduler.advance_time(2)  # for the fsync of what it has fetched

    assert len(run_round(simulation, range(peer_count)).counted) == peer_count


@pytest.mark.parametrize(("peer", "bridge"), list(itertools.permutations(range(5), 2)))
def test_peer_that_reaches_one_other_peer_does_not_stall_the_round(peer, bridge):
    simulation = start_network(5)
    isolate_peer(simulation, peer, [bridge])
    submit_votes(simulation, range(5))
    counted = simulation.wait_for_round(1, 2 * TIMEOUT_SECONDS).counted
    assert set(range(5)) - {peer, bridge} <= counted.keys()


@pytest.mark.parametrize("peer_count", [20, 40])
def test_leader_that_reaches_only_its_backup_is_replaced(peer_count):
    simulation = start_network(peer_count)
    epoch = simulation.chain.epoch
    leader, backup, *_ = epoch.layout.cells[0].iterate_leaders(epoch.height)
    isolate_peer(simulation, leader, [backup])
    submit_votes(simulation, range(peer_count))
    counted = simulation.wait_for_round(1, 2 * TIMEOUT_SECONDS).counted
    assert set(range(peer_count)) - {leader, backup} <= counted.keys()


@pytest.mark.parametrize(("peer_count", "stalled_count"), [(5, 1), (24, 3)])
def test_fsync_that_never_returns_does_not_stall_the_round(peer_count, stalled_count):
    simulation = start_network(peer_count)
    for peer in range(stalled_count):
        simulation.nodes[peer].disk_stall_end_time = math.inf
    voters = range(stalled_count, peer_count)
    assert sorted(run_round(simulation, voters).counted) == list(voters)


def test_tally_survives_the_fastest_peers_when_half_are_outbound_only():
    members = [build_member(i, 20_000 if i < 12 else 2_000, "", i < 20) for i in range(40)]
    simulation = start_network(members, FIXED_RATES)
    run_round(simulation, range(40))
    simulation.stop_peers(range(12))
    read_tally(simulation, 15, 1)


def test_tally_survives_the_fastest_peers_when_thin_ones_were_absent():
    uplinks = [20_000] * 12 + [2_000] * 8 + [256] * 20
    simulation = start_network(
        list(itertools.starmap(build_member, enumerate(uplinks))), FIXED_RATES
    )
    simulation.stop_peers(range(28, 40))
    run_round(simulation, range(28))
    run_round(simulation, range(28))
    start_peers(simulation, range(28, 40))
    simulation.stop_peers(range(12))
    read_tally(simulation, 15, 2)


def test_overlapping_reads_are_not_taken_for_retransmissions():
    simulation = start_network(10)
    run_round(simulation, range(10))
    for stop in range(PROBE_COUNT, PROBE_COUNT - 5, -1):
        simulation.clients[0].read_tally(1, range(stop))
        simulation.wait_for_answers(Timing().retry_delay_seconds)


def test_vote_is_carried_over_if_its_holders_return_before_the_close():
    members = [build_member(index, 2_000 if index < 16 else 256) for index in range(20)]
    simulation = start_network(members, FIXED_RATES, holders_per_cell=8)
    cell = simulation.chain.epoch.layout.cells[0]
    sleeper, absent_holders = cell.other_voters[0], cell.holders[:6]
    admit_votes(simulation, [sleeper])
    simulation.stop_peers([sleeper, *absent_holders])
    submit_votes(simulation, list_running_peers(simulation)[:3])
    simulation.scheduler.advance_time(120)
    assert len(list_abort_reasons(simulation)) == 1
    start_peers(simulation, absent_holders)

    assert sleeper in run_round(simulation, list_running_peers(simulation)).counted


def test_counted_vote_is_acknowledged_again_after_the_retention():
    simulation = start_network(5, retained_round_count=2)
    simulation.clients[0].set_vector(1, [0] * PROBE_COUNT)
    admit_votes(simulation, [0])
    simulation.scheduler.advance_time(0.1)
    simulation.stop_peers([0])
    for _ in range(4):
        run_round(simulation, range(1, 5))
    start_peers(simulation, [0])

    vector = parse_vector(bytes(4 * PROBE_COUNT), PROBE_COUNT, 5)
    process, vote = simulation.nodes[0].process, Vote(vector, hash_integers([0] * PROBE_COUNT))
    result = process.peer.submit_vote(1, vote, process.clock.read_time())
    assert result.state is VoteState.ACKNOWLEDGED


def test_round_with_its_votes_but_too_few_acceptors_says_so():
    simulation = start_network(10)
    admit_votes(simulation, range(6))
    simulation.stop_peers(range(5))
    simulation.scheduler.advance_time(60)
    assert get_status(simulation, 9).progress.reason == "5 peers are reachable; a decision needs 6"


def test_holder_fetches_the_fragments_that_it_missed_within_minutes():
    simulation = start_network(20, FIXED_RATES)
    for _ in range(5):
        run_round(simulation, range(20))
    simulation.stop_peers(range(6))
    height = run_round(simulation, range(6, 20)).decision.height
    start_peers(simulation, range(6))
    simulation.scheduler.advance_time(150)

    assert all(
        simulation.nodes[peer].storage.read_rows(Table.FRAGMENT, height) for peer in range(6)
    )


def test_uplink_of_an_unregistered_peer_is_never_decided():
    simulation = start_network(5)
    epoch = simulation.chain.epoch
    decision = Decision(*epoch.position, Abort(""), epoch.registry.indices)
    acceptor = simulation.nodes[0].process.peer._attempt.fleet_acceptor
    for peer, is_valid in ((4, True), (5, False)):
        proposal = Proposal(structs.replace(decision, uplinks={peer: 1_000}))
        assert acceptor.verify_entry(encode_value(proposal)) is is_valid


@pytest.mark.parametrize("entries", [(), (b"",), (b"a", b"b")])
def test_promise_with_a_malformed_log_is_a_protocol_error(entries):
    simulation = start_network(5)
    epoch = simulation.chain.epoch
    process = simulation.nodes[next(epoch.layout.iterate_proposers(epoch.height))].process
    ballot = process.peer._attempt.fleet_acceptor.state.promised
    reply = Reply(ballot, newer_log=Log(ballot, entries))
    message = RelayReply(epoch.height, 0, False, reply, PeerSet(), True)
    with pytest.raises(RemoteProtocolError, match="exactly one proposal"):
        process.peer.handle_message(0, message, process.clock.read_time())


def test_offline_voter_does_not_ping_the_whole_fleet(monkeypatch):
    monkeypatch.setattr(layout, "FALLBACK_CANDIDATE_COUNT", 4)
    simulation = start_network(60, holders_per_cell=10)
    voter, destinations = simulation.chain.epoch.layout.ranked[-1], set()
    simulation.cut_off_peers([voter])
    simulation.hooks.on_send.append(
        lambda process, destination, _: process.index == voter and destinations.add(destination)
    )
    submit_votes(simulation, [voter])
    simulation.scheduler.advance_time(120)

    assert 10 < len(destinations) < 35  # its cell, 6 proposers, and one gossip peer every 10 s


def test_reading_many_tallies_keeps_few_in_memory():
    simulation = start_network(5)
    for _ in range(8):
        run_round(simulation, range(5))
    for round_number in [*range(1, 9), 1]:
        read_tally(simulation, 0, round_number)

    loaded_heights = simulation.nodes[0].process.peer._talliers._stores
    assert len(loaded_heights) <= MAX_FINISHED_HEIGHT_COUNT + 2  # the newest read, and the attempt


KNOWN_EXCESS = pytest.mark.xfail(
    strict=True, reason="1,495 requests after the heal; see journal/failure-detection.md"
)


@pytest.mark.parametrize("seed", [0, pytest.param(1, marks=KNOWN_EXCESS), 2])
def test_sides_without_a_quorum_ask_for_no_substitute(seed):
    simulation = start_network(96, FIXED_RATES, seed, holders_per_cell=24)
    simulation.network.lost_types.add(TaskResult)
    admit_votes(simulation, range(96))
    cut = Cut(PeerSet.from_indices(range(0, 96, 2)), PeerSet.from_indices(range(1, 96, 2)))
    simulation.network.cuts.append(cut)
    simulation.network.lost_types.clear()
    simulation.scheduler.advance_time(20)  # the proposers have learned of the cut
    requests = []
    simulation.hooks.on_send.append(
        lambda _, __, frame: requests.extend(m for m in frame if isinstance(m, TaskRequest))
    )
    simulation.scheduler.advance_time(40)
    assert {request.is_substitute_allowed for request in requests} == {False}

    message_counts = count_sent_messages(simulation)
    simulation.network.remove_cut(cut)
    assert len(simulation.wait_for_round(1, TIMEOUT_SECONDS).counted) == 96
    assert message_counts[FragmentsRequest] <= 48 * 24  # one rebuild of each vote of one side


def test_message_whose_destination_keeps_changing_waits_for_its_timer():
    retries = Retries(start_network(1).nodes[0].process.peer._context)
    sent_count = sum(retries.claim_send("key", peer) for peer in range(100))
    assert sent_count == 1 + MAX_REDIRECTION_COUNT
