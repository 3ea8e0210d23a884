"""A leader's machine is resumed from a snapshot that has its prepared ballot (disk-5).

The running process plays the resumed one. Each test first delivers what its original has sent after
the snapshot, and loses the replies.
"""

import pytest

from tallynet.consensus.messages import Accept, Log, Prepare
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.messages.cell_log import CellReply, CellRequest
from tallynet.protocol.messages.relay import RelayReply, RelayRequest
from tallynet.protocol.records.cell_log import CellEntry
from tallynet.protocol.records.decision import Abort, Decision, Proposal, encode_proposal
from tallynet.protocol.records.serialization import encode_value
from tallynet.protocol.replication.acceptors import CELL_LOG, FLEET_LOG, read_acceptor_state
from tallynet.protocol.roles.proposer.recovery import RecoveryPlan
from tallynet.protocol.services.routing.chunked_request import ChunkedRequest
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    deliver_message,
    get_status,
    list_abort_reasons,
    run_round,
    start_network,
    start_peers,
    submit_votes,
)


def read_state(simulation, peer, log_name):
    disk = simulation.nodes[peer].process.peer._disk
    return read_acceptor_state(disk, simulation.chain.epoch.height, log_name)


def deliver_without_replies(simulation, sender, messages_by_peer):
    simulation.network.lost_types = {RelayReply, CellReply}
    for peer, message in messages_by_peer.items():
        deliver_message(simulation, sender, peer, message)
    simulation.scheduler.advance_time(0.5)
    simulation.network.lost_types = set()


def relay_request(simulation, peers, request, poll_number=0):
    epoch = simulation.chain.epoch
    messages = {
        peer: RelayRequest(
            epoch.height, epoch.layout.get_node(peer), request, NO_PEERS, poll_number=poll_number
        )
        for peer in peers
    }
    deliver_without_replies(simulation, request.ballot.peer, messages)


def propose_abort(simulation, peers, ballot, reason):
    epoch = simulation.chain.epoch
    decision = Decision(*epoch.position, Abort(reason), epoch.registry.acceptors)
    relay_request(simulation, peers, Accept(ballot, 0, (encode_proposal(Proposal(decision)),)))


def start_with_prepared_proposer(peer_count):
    """Return the simulation, the proposer's ballot and the other peers."""
    simulation = start_network(peer_count, FIXED_RATES)
    ballot = read_state(simulation, 0, FLEET_LOG).promised
    return simulation, ballot, [peer for peer in range(peer_count) if peer != ballot.peer]


@pytest.mark.parametrize("peer_count", [4, 5])
def test_resumed_proposer_announces_the_decision_that_its_original_had_chosen(peer_count):
    simulation, ballot, others = start_with_prepared_proposer(peer_count)
    propose_abort(simulation, others, ballot, "of the original")

    assert len(run_round(simulation, range(peer_count)).counted) == peer_count
    assert list_abort_reasons(simulation) == ["of the original"]


@pytest.mark.parametrize("peer_count", [4, 5, 6])
def test_next_ballot_keeps_a_decision_that_only_the_resumed_peer_has_forgotten(peer_count):
    simulation, ballot, others = start_with_prepared_proposer(peer_count)
    acceptor_count = get_status(simulation, 0).decision_quorum - 1
    propose_abort(simulation, others[:acceptor_count], ballot, "of the original")

    run_round(simulation, range(peer_count))
    assert list_abort_reasons(simulation) == ["of the original"]


def test_resumed_proposer_is_not_ignored_for_its_old_poll_number():
    simulation, ballot, others = start_with_prepared_proposer(4)
    relay_request(simulation, others, Prepare(ballot, Log().log_id), poll_number=10_000)
    simulation.stop_peers(others[:1])
    start_peers(simulation, others[:1])


@pytest.mark.parametrize("is_recovered", [False, True])
def test_conflict_that_only_a_silent_peer_can_resolve_is_reported_and_ends(is_recovered):
    simulation, ballot, (first, second, silent) = start_with_prepared_proposer(4)
    propose_abort(simulation, [first, silent], ballot, "of the original")
    propose_abort(simulation, [ballot.peer, second], ballot, "of the resumed process")
    simulation.stop_peers([silent])
    submit_votes(simulation, [first])
    simulation.stop_peers([ballot.peer])
    simulation.start_peers([ballot.peer])
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)
    assert list_abort_reasons(simulation) == []
    assert "resumed from a snapshot" in get_status(simulation, first).progress.reason

    if is_recovered:
        process = simulation.nodes[first].process
        plan = RecoveryPlan(PeerSet.from_indices([silent]), (), ())
        for _ in range(30):
            if not list_abort_reasons(simulation):
                process.call_peer(process.peer.submit_recovery, plan)
                process.request_flush()
            simulation.scheduler.advance_time(1)
    else:
        start_peers(simulation, [silent])
    run_round(simulation, [ballot.peer, first, second])
    expected_reason = "of the resumed process" if is_recovered else "of the original"
    assert list_abort_reasons(simulation)[0] == expected_reason


def test_resumed_cell_leader_acknowledges_no_vote_after_the_close_of_its_original():
    simulation = start_network(4, FIXED_RATES)
    height, ballot = simulation.chain.epoch.height, read_state(simulation, 0, CELL_LOG).promised
    others = [peer for peer in range(4) if peer != ballot.peer]
    close = encode_value(CellEntry({}, is_close=True))
    request = CellRequest(height, Accept(ballot, 0, (close,)))
    deliver_without_replies(simulation, ballot.peer, dict.fromkeys(others[:2], request))

    submit_votes(simulation, others[:1])
    simulation.wait_for_answers(TIMEOUT_SECONDS)

    assert not simulation.chain.decisions[height - 1].outcome.batch.voters
    assert others[0] in run_round(simulation, range(4)).counted


def test_chunks_of_two_proposals_of_one_ballot_are_no_proposal():
    _, ballot, _ = start_with_prepared_proposer(4)
    first, second = (
        ChunkedRequest.split_request(Accept(ballot, 0, (letter * 64,)), 16)
        for letter in (b"x", b"y")
    )
    mixed = ChunkedRequest(first.head, first.tail_count, first.entry_hash, second.tail)
    assert first.assemble_request().entries == (b"x" * 64,)
    assert mixed.assemble_request().entries == ()
