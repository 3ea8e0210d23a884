"""Encrypts a message between two servers, so that its forwarder can neither read nor forge it."""

from collections.abc import Callable
from functools import lru_cache

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.frames import decode_messages, encode_messages
from tallynet.protocol.messages.links import TunnelFrame
from tallynet.protocol.records.serialization import RemoteProtocolError, encode_value

KEY_CONTEXT = b"tallynet tunnel"
KEY_BYTES = 64


class TunnelCipher:
    """AES-SIV needs no nonce, and lets the transport recognize a repeat that is in transit."""

    def __init__(self, compute_shared_secret: Callable[[bytes], bytes]) -> None:
        """`compute_shared_secret` takes the public key of the other server."""
        self._compute_shared_secret = lru_cache(compute_shared_secret)

    def encrypt_message(
        self, public_key: bytes, source: int, destination: int, message: Message
    ) -> TunnelFrame:
        header = encode_value((source, destination))
        ciphertext = self._build_cipher(public_key).encrypt(encode_messages([message]), [header])
        return TunnelFrame(
            message.height, source, destination, ciphertext, chain_tag=message.chain_tag
        )

    def decrypt_frame(self, public_key: bytes, frame: TunnelFrame) -> Message:
        header = encode_value((frame.source, frame.destination))
        try:
            plaintext = self._build_cipher(public_key).decrypt(frame.ciphertext, [header])
            (message,) = decode_messages(plaintext)
        except (InvalidTag, msgspec.DecodeError, ValueError, RecursionError) as error:
            raise RemoteProtocolError(
                f"the ciphertext of a tunnel frame is not one message of peer {frame.source}"
            ) from error
        return message

    def _build_cipher(self, public_key: bytes) -> AESSIV:
        secret = self._compute_shared_secret(public_key)
        return AESSIV(HKDF(SHA256(), KEY_BYTES, salt=None, info=KEY_CONTEXT).derive(secret))
