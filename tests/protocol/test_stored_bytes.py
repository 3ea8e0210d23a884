"""Hashes and signatures stay valid when a record gains a field."""

import copy
import hashlib
import pickle

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import astuple, replace

from tallynet.consensus.messages import Accept, Ballot
from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.genesis import Genesis, Member, Removal, Settings
from tallynet.protocol.hashed_record import HashedRecord
from tallynet.protocol.messages.frames import MESSAGE_TYPES
from tallynet.protocol.messages.relay import RelayRequest
from tallynet.protocol.records.decision import Decision, Proposal, encode_proposal
from tallynet.protocol.records.signatures import sign_change, verify_change
from tallynet.simulation.scenario import OPERATOR_PRIVATE_KEY, build_genesis, build_member
from tests.simulation.support import (
    TIMEOUT_SECONDS,
    deliver_message,
    get_status,
    run_round,
    start_network,
    start_peers,
)

GENESIS = build_genesis(Settings(), [build_member(0)])
KEYS = (GENESIS.operator_public_key, GENESIS.compute_digest())


def test_genesis_without_a_later_setting_keeps_its_bytes():
    document = msgspec.msgpack.decode(GENESIS.encoded)
    del document["settings"]["relay_chunk_bytes"]
    genesis = Genesis.decode_record(data := msgspec.msgpack.encode(document))

    assert genesis == GENESIS
    for item in (genesis, copy.copy(genesis), pickle.loads(pickle.dumps(genesis))):
        assert (item.encoded, item.compute_digest()) == (data, hashlib.sha256(data).digest())
    assert replace(genesis, members=()).compute_digest() != genesis.compute_digest()


def test_decision_is_stored_and_sent_as_it_was_proposed():
    """The proposal lacks fields, and writes its height in more bytes than this release does."""
    simulation = start_network(5)
    epoch, absent_peer = simulation.chain.epoch, simulation.chain.epoch.layout.ranked[-1]
    height = msgspec.Raw(b"\xcd\x00\x02")
    data = msgspec.msgpack.encode([height, *epoch.position[1:], [2, "x"], b"\x1f"])
    accept = Accept(Ballot(99, 0, 0), 0, (encode_proposal(Proposal(Decision.decode_record(data))),))
    proposer = get_status(simulation, 0).proposer
    assert proposer != absent_peer
    simulation.stop_peers([absent_peer])
    for peer in set(range(5)) - {absent_peer, proposer}:
        request = RelayRequest(2, epoch.layout.get_node(peer), accept, NO_PEERS)
        deliver_message(simulation, proposer, peer, request)

    run_round(simulation, set(range(5)) - {absent_peer})  # the proposer adopts the proposal
    start_peers(simulation, [absent_peer])  # it gets the decision in a `HistoryPage`
    simulation.wait_for_catch_up(range(5), TIMEOUT_SECONDS)

    assert {process.peer.requests.read_decision(2) for process in simulation.list_processes()} == {
        data
    }
    assert simulation.chain.decisions[2].previous_hash == hashlib.sha256(data).digest()


def test_no_message_embeds_a_hashed_record():
    description = repr(msgspec.inspect.multi_type_info(MESSAGE_TYPES))
    assert repr(Member) in description
    assert {Decision, Genesis} <= set(HashedRecord.__subclasses__())
    assert not [item for item in HashedRecord.__subclasses__() if repr(item) in description]


@pytest.mark.parametrize(
    ("change", "context", "field_count"),
    [(build_member(7, cohort="es"), "tallynet member", 9), (Removal(7), "tallynet removal", 2)],
)
def test_signature_of_format_1_covers_the_documented_array(change, context, field_count):
    content = msgspec.msgpack.encode([context, KEYS[1], astuple(change)[:field_count]])
    signature = Ed25519PrivateKey.from_private_bytes(OPERATOR_PRIVATE_KEY).sign(content)
    assert verify_change(replace(change, signature=signature), *KEYS)


def test_certificate_keeps_its_signature_when_members_gain_a_field():
    class LaterMember(Member, frozen=True):
        is_later: bool = False

    certificate = sign_change(build_member(7), OPERATOR_PRIVATE_KEY, KEYS[1])
    member = msgspec.json.decode(msgspec.json.encode(certificate), type=LaterMember)

    assert verify_change(member, *KEYS)
    assert not verify_change(later := replace(member, is_later=True), *KEYS)
    assert verify_change(later := sign_change(later, OPERATOR_PRIVATE_KEY, KEYS[1]), *KEYS)
    assert not verify_change(replace(later, is_later=False), *KEYS)
