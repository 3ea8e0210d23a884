"""ECDSA on P-256 with SHA-256, which Android and iOS can keep in hardware."""

from functools import lru_cache

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from tallynet.voter_protocol.fields import PUBLIC_KEY_BYTES

_CURVE = ec.SECP256R1()
_GROUP_ORDER = 0xFFFFFFFF00000000FFFFFFFFFFFFFFFFBCE6FAADA7179E84F3B9CAC2FC632551


class SigningKey:
    def __init__(self, private_value: int) -> None:
        self.private_key = ec.derive_private_key(private_value, _CURVE)
        point = self.private_key.public_key().public_numbers()
        self.public_key = b"\4" + point.x.to_bytes(32) + point.y.to_bytes(32)

    def __reduce__(self) -> tuple[type["SigningKey"], tuple[int]]:
        """A server passes its key to its own worker processes."""
        return SigningKey, (self.private_key.private_numbers().private_value,)

    def create_signature(self, data: bytes) -> bytes:
        """Return a DER signature. It is deterministic (RFC 6979), so a simulation replays."""
        return self.private_key.sign(data, ec.ECDSA(hashes.SHA256(), deterministic_signing=True))


def derive_signing_key(secret: bytes, purpose: str = "statements") -> SigningKey:
    """Return a key that `secret`, such as the content of `peer.key`, determines.

    128 surplus bits make the bias of the reduction negligible.
    """
    info = f"tallynet voter protocol: {purpose}".encode()
    material = HKDF(hashes.SHA256(), length=48, salt=None, info=info).derive(secret)
    return SigningKey(int.from_bytes(material) % (_GROUP_ORDER - 1) + 1)


@lru_cache(maxsize=64)  # the servers' keys recur
def load_public_key(public_key: bytes) -> ec.EllipticCurvePublicKey:
    """Raise `ValueError` unless `public_key` is an uncompressed point of P-256."""
    if len(public_key) != PUBLIC_KEY_BYTES or public_key[0] != 4:
        raise ValueError(f"expected a public key of {PUBLIC_KEY_BYTES} bytes that begins with 0x04")
    return ec.EllipticCurvePublicKey.from_encoded_point(_CURVE, public_key)


def verify_signature(public_key: bytes, signature: bytes, data: bytes) -> bool:
    try:
        load_public_key(public_key).verify(signature, data, ec.ECDSA(hashes.SHA256()))
    except (InvalidSignature, ValueError):
        return False
    return True
