"""The operator's Ed25519 signature on a join or a removal."""

from typing import TypeVar

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from tallynet.protocol.genesis import Member, Removal

Change = Member | Removal
_Change = TypeVar("_Change", Member, Removal)


def sign_change(change: _Change, operator_private_key: bytes, genesis_digest: bytes) -> _Change:
    """Return `change` with a signature that is valid only in the network `genesis_digest`."""
    key = Ed25519PrivateKey.from_private_bytes(operator_private_key)
    signature = key.sign(_encode_signed_content(change, genesis_digest))
    return msgspec.structs.replace(change, signature=signature)


def verify_change(change: Change, operator_public_key: bytes, genesis_digest: bytes) -> bool:
    """Return whether the operator signed `change` for the network `genesis_digest`."""
    key = Ed25519PublicKey.from_public_bytes(operator_public_key)
    try:
        key.verify(change.signature, _encode_signed_content(change, genesis_digest))
    except InvalidSignature:
        return False
    return True


def _encode_signed_content(change: Change, genesis_digest: bytes) -> bytes:
    context = "tallynet member" if isinstance(change, Member) else "tallynet removal"
    unsigned_change = msgspec.structs.replace(change, signature=b"")
    return msgspec.msgpack.encode((context, genesis_digest, unsigned_change))
