"""The operator's order to change the signing keys, the server list or the settings."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from tallynet.consensus.messages import Natural

MAX_ORDER_COUNT = 1_000  # in one message
# A handshake has 4,096 bytes for a certificate and its proof, which includes every rotation.
MAX_ROTATION_COUNT = 24


class KeyOrder(Struct, frozen=True, array_like=True):
    """One of five actions on `public_key`.

    - `rotate`: it replaces the operator key, which has signed this order.
    - `enroll`: it may sign the joins of the indices from `first_index` to `stop_index` - 1.
    - `revoke`: it may no longer do that. The peers that it has enrolled stay.
    - `publish`: `server_list`, whose SHA-256 it is, becomes the newest one; see server_lists.py.
    - `configure`: `changes`, whose SHA-256 it is, has new settings; see settings_history.py.
    """

    sequence: Natural  # an order applies only after those with a lower one, and so only once
    action: Literal["rotate", "enroll", "revoke", "publish", "configure"]
    public_key: Annotated[bytes, Meta(min_length=32, max_length=32)]
    first_index: Natural = 0
    stop_index: Natural = 0
    signature: bytes = b""
    server_list: bytes = b""
    changes: bytes = b""


KeyOrders = Annotated[tuple[KeyOrder, ...], Meta(max_length=MAX_ORDER_COUNT)]
