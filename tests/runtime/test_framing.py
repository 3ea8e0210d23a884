"""Records are Noise transport messages: the library's own cipher states read and write them."""

from noise.connection import Keypair, NoiseConnection

from tallynet.runtime.framing import LENGTH_BYTES, FrameCipher
from tallynet.runtime.handshake import NOISE_PROTOCOL_NAME
from tallynet.runtime.keys import derive_peer_public_key


def run_handshake():
    initiator, responder = (NoiseConnection.from_name(NOISE_PROTOCOL_NAME) for _ in range(2))
    initiator.set_as_initiator()
    responder.set_as_responder()
    responder_key = bytes([2]) * 32
    initiator.set_keypair_from_private_bytes(Keypair.STATIC, bytes([1]) * 32)
    responder.set_keypair_from_private_bytes(Keypair.STATIC, responder_key)
    initiator.set_keypair_from_public_bytes(
        Keypair.REMOTE_STATIC, derive_peer_public_key(responder_key)
    )
    initiator.start_handshake()
    responder.start_handshake()
    responder.read_message(initiator.write_message())
    initiator.read_message(responder.write_message())
    return initiator, responder


def test_records_are_compatible_with_the_noise_library():
    initiator, responder = run_handshake()
    cipher = FrameCipher(initiator)

    for index in range(300):  # the counter exceeds one byte
        frame = b"frame %d" % index
        assert responder.decrypt(cipher.encrypt_frame(frame)[LENGTH_BYTES:]) == frame
        assert cipher.decrypt_record(responder.encrypt(frame)) == frame
