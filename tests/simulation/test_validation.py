"""Proposals, promises and votes that a peer must refuse or tell apart."""

import pytest

from tallynet.consensus.leader import Leader
from tallynet.consensus.messages import Accept, Ballot, Log, Reply
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.relay import RelayReply, RelayRequest
from tallynet.protocol.records.decision import Abort, Decision, Final, Proposal, encode_proposal
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.replication.acceptors import MAX_BALLOT_COUNTER
from tallynet.simulation.reference import hash_integers
from tallynet.simulation.violation import ViolationError
from tallynet.tally.codec import VectorCodec
from tallynet.tally.vector import parse_vector
from tests.simulation.support import (
    PROBE_COUNT,
    deliver_message,
    get_status,
    start_network,
)


def test_acceptor_refuses_a_final_below_the_quorum():
    simulation = start_network(5)
    epoch = simulation.chain.epoch
    labels = parse_vector(bytes(4 * PROBE_COUNT), PROBE_COUNT, 5)
    encoded_labels = VectorCodec(PROBE_COUNT, 5, None).encode_labels(labels)

    def propose_final(participant_count, ballot_counter):
        participants = PeerSet.from_indices(range(participant_count))
        final = Final(participants, hash_integers(labels.tolist()), b"", (0,))
        decision = Decision(2, epoch.previous_hash, 1, 1, final, epoch.registry.indices)
        entry = encode_proposal(Proposal(decision, encoded_labels))
        accept = Accept(Ballot(ballot_counter, 1, 0), 0, (entry,))
        request = RelayRequest(2, epoch.layout.get_node(0), accept, NO_PEERS)
        deliver_message(simulation, get_status(simulation, 0).proposer, 0, request)
        simulation.scheduler.advance_time(1)
        return simulation.ledger.heights[2].decision_acceptors[decision.compute_hash()]

    reasons = []
    simulation.hooks.on_violation[:] = [reasons.append]
    assert propose_final(participant_count=2, ballot_counter=100) == set()
    assert reasons == [
        "peer 0: the proposal for height 2 is invalid: 2 of 5 peers have voted; the quorum is 3"
    ]
    assert simulation.count_marks()[Mark.PROPOSAL_REFUSED] == 1
    assert propose_final(participant_count=3, ballot_counter=101) == {0}


def test_proposals_that_differ_only_in_the_order_of_uplinks_are_told_apart():
    simulation = start_network(5)
    epoch = simulation.chain.epoch
    acceptor = simulation.nodes[0].process.peer._attempt.fleet_acceptor
    for uplinks in ({1: 500, 2: 600}, {2: 600, 1: 500}):
        decision = Decision(*epoch.position, Abort(""), epoch.registry.indices, uplinks=uplinks)
        assert acceptor.verify_entry(encode_proposal(Proposal(decision)))
        assert acceptor.find_proposal(decision.compute_hash()) is not None


@pytest.mark.parametrize("entries", [(), (b"",), (b"a", b"b")])
def test_promise_with_a_malformed_log_is_a_protocol_error(entries):
    simulation = start_network(5)
    epoch = simulation.chain.epoch
    process = simulation.nodes[next(epoch.layout.iterate_proposers(epoch.height))].process
    ballot = process.peer._attempt.fleet_acceptor.state.promised
    reply = Reply(ballot, newer_logs=(Log(ballot, entries),))
    poll_number = process.peer._attempt._proposer._poll_number
    message = RelayReply(epoch.height, 0, False, reply, PeerSet(), True, poll_number=poll_number)
    with pytest.raises(RemoteProtocolError, match="exactly one proposal"):
        deliver_message(simulation, epoch.layout.ranked[0], process.index, message)


def test_invalid_message_of_the_peer_itself_fails_the_simulation():
    simulation = start_network(5)
    process, epoch = simulation.nodes[0].process, simulation.chain.epoch
    prepare = Leader(Ballot(MAX_BALLOT_COUNTER + 1, 0, 0), epoch.layout.fleet_rule, Log()).prepare
    request = RelayRequest(2, epoch.layout.get_node(0), prepare, NO_PEERS)

    with pytest.raises(ViolationError, match="RelayRequest of peer 0 is invalid: the ballot"):
        process.peer._outbox.send_message(0, request)
        process.request_flush()
        simulation.scheduler.advance_time(1)
