"""Peer keys (X25519, for the Noise handshake) and the operator key (Ed25519, for membership).

Every key is 32 raw bytes.
"""

from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from tallynet.protocol.chain.holder_tunnel import TUNNEL_KEY_BYTES
from tallynet.protocol.genesis import Member


class KeyPair(NamedTuple):
    private_key: bytes
    public_key: bytes


def generate_peer_key() -> KeyPair:
    key = X25519PrivateKey.generate()
    return KeyPair(key.private_bytes_raw(), key.public_key().public_bytes_raw())


def derive_peer_public_key(private_key: bytes) -> bytes:
    return X25519PrivateKey.from_private_bytes(private_key).public_key().public_bytes_raw()


def derive_tunnel_key(private_key: bytes, other: Member) -> bytes:
    public_key = X25519PublicKey.from_public_bytes(other.public_key)
    secret = X25519PrivateKey.from_private_bytes(private_key).exchange(public_key)
    return HKDF(SHA256(), TUNNEL_KEY_BYTES, salt=None, info=b"tallynet holder tunnel").derive(
        secret
    )


def generate_operator_key() -> KeyPair:
    key = Ed25519PrivateKey.generate()
    return KeyPair(key.private_bytes_raw(), key.public_key().public_bytes_raw())
