"""A tunnel gives neither its forwarder nor its source access to another vote."""

from functools import partial

import pytest
from msgspec.structs import replace

from tallynet.protocol.environment.tunnel_cipher import TunnelCipher
from tallynet.protocol.messages.dispersal import Fragment
from tallynet.protocol.messages.links import TunnelFrame
from tallynet.protocol.messages.tallying import FragmentsReply, FragmentsRequest
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.runtime.keys import compute_shared_secret, derive_peer_public_key
from tests.protocol.test_authorization import find_roles, list_replies, start_two_cells

SOURCE, DESTINATION, FORWARDER = range(3)
PRIVATE_KEYS = [bytes([index + 1]) * 32 for index in range(3)]
PUBLIC_KEYS = [derive_peer_public_key(key) for key in PRIVATE_KEYS]
CIPHERS = [TunnelCipher(partial(compute_shared_secret, key)) for key in PRIVATE_KEYS]
MESSAGE = FragmentsReply(3, 2, 7, [Fragment(7, bytes(8), 0, b"fragment data")])


def encrypt_message(peer, public_key=PUBLIC_KEYS[DESTINATION]):
    return CIPHERS[peer].encrypt_message(public_key, SOURCE, DESTINATION, MESSAGE)


def test_only_the_destination_decrypts_a_frame():
    frame = encrypt_message(SOURCE)
    assert b"fragment data" not in frame.ciphertext
    assert CIPHERS[DESTINATION].decrypt_frame(PUBLIC_KEYS[SOURCE], frame) == MESSAGE
    with pytest.raises(RemoteProtocolError):
        CIPHERS[FORWARDER].decrypt_frame(PUBLIC_KEYS[SOURCE], frame)


def test_frame_that_the_forwarder_has_encrypted_is_refused():
    with pytest.raises(RemoteProtocolError):
        CIPHERS[DESTINATION].decrypt_frame(PUBLIC_KEYS[SOURCE], encrypt_message(FORWARDER))


def test_reflected_frame_is_refused():
    frame = replace(encrypt_message(SOURCE), source=DESTINATION, destination=SOURCE)
    with pytest.raises(RemoteProtocolError):
        CIPHERS[SOURCE].decrypt_frame(PUBLIC_KEYS[DESTINATION], frame)


def test_public_key_of_low_order_gives_no_constant_secret():
    assert len({compute_shared_secret(PRIVATE_KEYS[SOURCE], bytes(32)) for _ in range(2)}) == 2


@pytest.mark.parametrize(("role", "expected_count"), [("holder", 1), ("other_holder", 0)])
def test_tunneled_request_is_authorized_by_the_role_of_its_source(role, expected_count):
    simulation = start_two_cells()
    receiver, peers = find_roles(simulation)
    height, peer = simulation.chain.epoch.height, simulation.nodes[receiver].process.peer
    request = peer.tag_message(FragmentsRequest(height, height, peers["phone"], bytes(8)))
    frame = peer._tunnels._cipher.encrypt_message(b"", peers[role], receiver, request)

    replies = list_replies(simulation, peers["phone"], receiver, frame, TunnelFrame)
    assert len(replies) == expected_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="vote-150: a frame has no nonce")
def test_replayed_frame_is_refused():
    simulation = start_two_cells()
    receiver, peers = find_roles(simulation)
    tunnels = simulation.nodes[receiver].process.peer._tunnels
    frame = tunnels._cipher.encrypt_message(b"", peers["holder"], receiver, MESSAGE)

    assert [tunnels.receive_frame(peers["phone"], frame) for _ in range(2)] == [MESSAGE, None]


def test_invalid_frame_from_an_earlier_forwarder_is_no_error_of_the_last_one():
    simulation = start_two_cells()
    receiver, peers = find_roles(simulation)
    tunnels = simulation.nodes[receiver].process.peer._tunnels
    frame = TunnelFrame(simulation.chain.epoch.height, peers["holder"], receiver, bytes(32))

    with pytest.raises(RemoteProtocolError):
        tunnels.receive_frame(peers["phone"], frame)
    forwarded = replace(frame, return_route=(peers["phone"],))
    assert tunnels.receive_frame(peers["other_holder"], forwarded) is None
