"""The handshake and the records, against an independent implementation of Noise."""

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from noise.connection import Keypair, NoiseConnection

from tallynet.runtime.framing import LENGTH_BYTES, FrameCipher
from tallynet.runtime.noise_ik import PROTOCOL_NAME, HandshakeError, Initiator, Responder

PROLOGUE = b"prologue"
INITIATOR_KEY, RESPONDER_KEY = (
    X25519PrivateKey.from_private_bytes(bytes([n]) * 32) for n in (8, 9)
)
RESPONDER_PUBLIC_KEY = RESPONDER_KEY.public_key().public_bytes_raw()


def start_reference(key):
    reference = NoiseConnection.from_name(PROTOCOL_NAME)
    reference.set_prologue(PROLOGUE)
    reference.set_keypair_from_private_bytes(Keypair.STATIC, key.private_bytes_raw())
    if key is INITIATOR_KEY:
        reference.set_as_initiator()
        reference.set_keypair_from_public_bytes(Keypair.REMOTE_STATIC, RESPONDER_PUBLIC_KEY)
    else:
        reference.set_as_responder()
    reference.start_handshake()
    return reference


def start_initiator(payload=b"request"):
    return Initiator(PROLOGUE, INITIATOR_KEY, RESPONDER_PUBLIC_KEY, payload)


def assert_records_are_compatible(ciphers, reference):
    cipher = FrameCipher(ciphers)
    for index in range(300):  # the counter exceeds one byte
        frame = b"frame %d" % index
        assert reference.decrypt(cipher.encrypt_frame(frame)[LENGTH_BYTES:]) == frame
        assert cipher.decrypt_record(reference.encrypt(frame)) == frame


def damage_message(message, index, is_truncated):
    flipped = bytes([message[index] ^ 1])
    return message[:index] if is_truncated else message[:index] + flipped + message[index + 1 :]


@pytest.mark.parametrize("payload", [b"", b"payload"])
def test_initiator_is_compatible_with_the_reference(payload):
    initiator, reference = start_initiator(payload), start_reference(RESPONDER_KEY)

    assert reference.read_message(initiator.request) == payload
    response, ciphers = initiator.read_response(bytes(reference.write_message(payload)))

    assert response == payload
    assert_records_are_compatible(ciphers, reference)


@pytest.mark.parametrize("payload", [b"", b"payload"])
def test_responder_is_compatible_with_the_reference(payload):
    reference = start_reference(INITIATOR_KEY)

    responder = Responder(PROLOGUE, RESPONDER_KEY, bytes(reference.write_message(payload)))
    message, ciphers = responder.write_response(payload)

    assert responder.payload == payload
    assert responder.remote_public_key == INITIATOR_KEY.public_key().public_bytes_raw()
    assert reference.read_message(message) == payload
    assert_records_are_compatible(ciphers, reference)


@pytest.mark.parametrize("is_truncated", [False, True])
def test_damage_at_any_byte_fails_the_handshake(is_truncated):
    request = start_initiator().request
    for index in range(len(request)):
        with pytest.raises(HandshakeError):
            Responder(PROLOGUE, RESPONDER_KEY, damage_message(request, index, is_truncated))
    for index in range(32 + len(b"response") + 16):
        initiator = start_initiator()
        message, _ = Responder(PROLOGUE, RESPONDER_KEY, initiator.request).write_response(
            b"response"
        )
        with pytest.raises(HandshakeError):
            initiator.read_response(damage_message(message, index, is_truncated))


@pytest.mark.parametrize(
    ("prologue", "key"), [(b"other", RESPONDER_KEY), (PROLOGUE, INITIATOR_KEY)]
)
def test_request_for_another_network_or_key_is_refused(prologue, key):
    with pytest.raises(HandshakeError):
        Responder(prologue, key, start_initiator().request)


def test_response_to_another_request_is_refused():
    message, _ = Responder(PROLOGUE, RESPONDER_KEY, start_initiator().request).write_response(b"")

    with pytest.raises(HandshakeError):
        start_initiator().read_response(message)


def test_replayed_request_gets_a_new_ephemeral_key():
    request = start_initiator().request

    messages = [
        Responder(PROLOGUE, RESPONDER_KEY, request).write_response(b"")[0] for _ in range(2)
    ]

    assert messages[0][:32] != messages[1][:32]


def test_key_of_low_order_is_refused():
    with pytest.raises(HandshakeError, match="public key"):
        Initiator(PROLOGUE, INITIATOR_KEY, bytes(32), b"")
    with pytest.raises(HandshakeError, match="public key"):
        Responder(PROLOGUE, RESPONDER_KEY, bytes(32) + start_initiator().request[32:])
