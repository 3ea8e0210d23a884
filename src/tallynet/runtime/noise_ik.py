"""The handshake of `Noise_IK_25519_ChaChaPoly_SHA256`, by revision 34 of the Noise specification.

    <- s
    ...
    -> e, es, s, ss
    <- e, ee, se

All primitives come from `cryptography`. journal/decisions/noise-handshake.md says why no Noise
library does this; the tests run it against one.
"""

import hashlib
import struct
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

PROTOCOL_NAME = b"Noise_IK_25519_ChaChaPoly_SHA256"  # 32 bytes, so it is the first hash as it is
NONCE = struct.Struct("<4xQ")  # section 12.3; it raises before a counter could repeat
TAG_BYTES = 16
_KEY_BYTES = 32


class HandshakeError(Exception):
    """A key is not a usable X25519 key, or a message is truncated or fails authentication."""


class TransportCiphers(NamedTuple):
    sending: ChaCha20Poly1305
    receiving: ChaCha20Poly1305


class _SymmetricState:
    """Section 5.2. In this pattern each key encrypts one message, so its nonce is always 0."""

    def __init__(self, prologue: bytes, responder_public_key: bytes) -> None:
        self._hash = self._chaining_key = PROTOCOL_NAME
        self._cipher: ChaCha20Poly1305 | None = None
        self.mix_hash(prologue)
        self.mix_hash(responder_public_key)

    def mix_hash(self, data: bytes) -> None:
        self._hash = hashlib.sha256(self._hash + data).digest()

    def mix_shared_secret(self, private_key: X25519PrivateKey, public_key: bytes) -> None:
        try:
            secret = private_key.exchange(X25519PublicKey.from_public_bytes(public_key))
        except ValueError as error:  # a wrong length, or a point of low order
            raise HandshakeError("a public key is invalid") from error
        self._chaining_key, key = self._derive_keys(secret)
        self._cipher = ChaCha20Poly1305(key)

    def encrypt_and_hash(self, plaintext: bytes) -> bytes:
        ciphertext = self._take_cipher().encrypt(NONCE.pack(0), plaintext, self._hash)
        self.mix_hash(ciphertext)
        return ciphertext

    def decrypt_and_hash(self, ciphertext: bytes) -> bytes:
        try:
            plaintext = self._take_cipher().decrypt(NONCE.pack(0), ciphertext, self._hash)
        except InvalidTag as error:
            raise HandshakeError("a message failed authentication") from error
        self.mix_hash(ciphertext)
        return plaintext

    def split_ciphers(self) -> list[ChaCha20Poly1305]:
        """Return the initiator's cipher for sending, and then the responder's."""
        return [ChaCha20Poly1305(key) for key in self._derive_keys(b"")]

    def _take_cipher(self) -> ChaCha20Poly1305:
        cipher, self._cipher = self._cipher, None
        if cipher is None:
            raise RuntimeError("a handshake key would be used twice")
        return cipher

    def _derive_keys(self, secret: bytes) -> tuple[bytes, bytes]:
        keys = HKDF(SHA256(), 2 * _KEY_BYTES, salt=self._chaining_key, info=b"").derive(secret)
        return keys[:_KEY_BYTES], keys[_KEY_BYTES:]


class Initiator:
    """Sends `request`, and then reads one response."""

    def __init__(
        self, prologue: bytes, key: X25519PrivateKey, remote_public_key: bytes, payload: bytes
    ) -> None:
        self._key, self._ephemeral_key = key, X25519PrivateKey.generate()
        state = self._state = _SymmetricState(prologue, remote_public_key)
        state.mix_hash(ephemeral_public_key := _encode_public_key(self._ephemeral_key))
        state.mix_shared_secret(self._ephemeral_key, remote_public_key)
        encrypted_key = state.encrypt_and_hash(_encode_public_key(key))
        state.mix_shared_secret(key, remote_public_key)
        self.request = ephemeral_public_key + encrypted_key + state.encrypt_and_hash(payload)

    def read_response(self, message: bytes) -> tuple[bytes, TransportCiphers]:
        """Return its payload, and the ciphers."""
        state, remote_ephemeral_key = self._state, message[:_KEY_BYTES]
        state.mix_hash(remote_ephemeral_key)
        state.mix_shared_secret(self._ephemeral_key, remote_ephemeral_key)
        state.mix_shared_secret(self._key, remote_ephemeral_key)
        payload = state.decrypt_and_hash(message[_KEY_BYTES:])
        return payload, TransportCiphers(*state.split_ciphers())


class Responder:
    """Has read a request, which can be a replay, and then writes one response."""

    def __init__(self, prologue: bytes, key: X25519PrivateKey, request: bytes) -> None:
        state = self._state = _SymmetricState(prologue, _encode_public_key(key))
        self._remote_ephemeral_key = request[:_KEY_BYTES]
        state.mix_hash(self._remote_ephemeral_key)
        state.mix_shared_secret(key, self._remote_ephemeral_key)
        payload_offset = 2 * _KEY_BYTES + TAG_BYTES
        self.remote_public_key = state.decrypt_and_hash(request[_KEY_BYTES:payload_offset])
        state.mix_shared_secret(key, self.remote_public_key)
        self.payload = state.decrypt_and_hash(request[payload_offset:])

    def write_response(self, payload: bytes) -> tuple[bytes, TransportCiphers]:
        """Return the message, and the ciphers."""
        state, ephemeral_key = self._state, X25519PrivateKey.generate()
        state.mix_hash(ephemeral_public_key := _encode_public_key(ephemeral_key))
        state.mix_shared_secret(ephemeral_key, self._remote_ephemeral_key)
        state.mix_shared_secret(ephemeral_key, self.remote_public_key)
        message = ephemeral_public_key + state.encrypt_and_hash(payload)
        return message, TransportCiphers(*reversed(state.split_ciphers()))


def _encode_public_key(key: X25519PrivateKey) -> bytes:
    return key.public_key().public_bytes_raw()
