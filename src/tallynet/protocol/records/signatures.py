"""The operator's Ed25519 signature on a join, a removal, an order or a permission.

A change is stored as an array, in JSON files as well as in MessagePack. The signature covers that
array with an empty signature, and without those fields at its end that follow the signature and
have their default. So a change keeps its signature when a later release appends a field.
"""

from functools import lru_cache
from typing import TypeVar

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from tallynet.protocol.genesis import Member, Removal
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.permission import TallyPermission
from tallynet.protocol.records.phone_changes import PhoneBatch
from tallynet.protocol.records.recovery_order import RecoveryOrder

Change = Member | Removal | PhoneBatch
SignedChange = TypeVar(
    "SignedChange", Member, Removal, PhoneBatch, KeyOrder, TallyPermission, RecoveryOrder
)

_CONTEXTS = {
    Member: "tallynet member",
    Removal: "tallynet removal",
    PhoneBatch: "tallynet phone batch",
    KeyOrder: "tallynet key order",
    TallyPermission: "tallynet tally",
    RecoveryOrder: "tallynet recovery",
}
_load_private_key = lru_cache(maxsize=1)(Ed25519PrivateKey.from_private_bytes)  # a multiplication


def sign_change(
    change: SignedChange, operator_private_key: bytes, genesis_digest: bytes
) -> SignedChange:
    """Return `change` with a signature that is valid only in the network `genesis_digest`."""
    key = _load_private_key(operator_private_key)
    signature = key.sign(_encode_signed_content(change, genesis_digest))
    return msgspec.structs.replace(change, signature=signature)


def verify_change(
    change: Change | KeyOrder | TallyPermission | RecoveryOrder,
    operator_public_key: bytes,
    genesis_digest: bytes,
) -> bool:
    """Return whether the operator signed `change` for the network `genesis_digest`."""
    try:
        key = Ed25519PublicKey.from_public_bytes(operator_public_key)
        key.verify(change.signature, _encode_signed_content(change, genesis_digest))
    except (InvalidSignature, ValueError):  # the latter if the key is not one of Ed25519
        return False
    return True


def _encode_signed_content(
    change: Change | KeyOrder | TallyPermission | RecoveryOrder, genesis_digest: bytes
) -> bytes:
    context = next(text for kind, text in _CONTEXTS.items() if isinstance(change, kind))
    values = list(msgspec.structs.astuple(change))
    signature_index = change.__struct_fields__.index("signature")
    values[signature_index] = b""
    for default in reversed(change.__struct_defaults__):
        if len(values) == signature_index + 1 or values[-1] != default:
            break
        values.pop()
    return msgspec.msgpack.encode((context, genesis_digest, values))
