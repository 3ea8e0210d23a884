"""The operator's orders: how each is signed and submitted, and those on the signing keys."""

import time
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from tallynet.client import ApiError, Client
from tallynet.cluster.ledger import write_ledger
from tallynet.cluster.signer import (
    ENROLLMENT_KEY_NAME,
    Signer,
    locate_next_operator_key,
    open_signer,
)
from tallynet.errors import OperatorError
from tallynet.protocol.records.key_order import MAX_ORDER_COUNT, MAX_ROTATION_COUNT, KeyOrder
from tallynet.runtime.api.diagnosis import append_fault
from tallynet.runtime.directory import GENESIS_NAME
from tallynet.runtime.files import PUBLIC_FILE_MODE, replace_file, stage_directory, write_new_file
from tallynet.runtime.keys import generate_operator_key

WITHDRAWAL_KEY = bytes(32)  # no key has it, so its revocation only consumes a sequence
_POLL_SECONDS = 0.1


def format_key_id(public_key: bytes) -> str:
    return public_key[:8].hex()


def add_enrollment_key(
    directory: Path, enrollment_directory: Path, capacity: int, client: Client | None = None
) -> list[KeyOrder]:
    """Create `enrollment_directory`, with a key that can sign `capacity` joins and nothing else."""
    key = generate_operator_key()
    # The directory appears only after the operator's ledger has reserved its indices.
    with stage_directory(enrollment_directory) as path, open_signer(directory, client) as signer:
        indices = signer.allocate_indices(capacity)
        order = KeyOrder(0, "enroll", key.public_key, indices.start, indices.stop)
        orders = append_order(signer, order)
        write_ledger(path, replace(signer.ledger, next_index=indices.start))
        write_new_file(path / ENROLLMENT_KEY_NAME, key.private_key)
        write_new_file(path / GENESIS_NAME, signer.genesis.encoded, PUBLIC_FILE_MODE)
    return orders


def revoke_enrollment_key(
    directory: Path, key_id: str, client: Client | None = None
) -> list[KeyOrder]:
    """A repeated call signs a new order, in case the first was overtaken by a later one."""
    with open_signer(directory, client) as signer:
        enrolling = (order for order in signer.keyring.orders if order.action == "enroll")
        keys = {format_key_id(order.public_key): order.public_key for order in enrolling}
        if (public_key := keys.get(key_id.lower())) is None:
            expected = f"one of {', '.join(keys)}" if keys else "a key of `tallynet keys add`"
            raise OperatorError(f"the key is {key_id!r}; expected {expected}")
        return append_order(signer, KeyOrder(0, "revoke", public_key))


def rotate_operator_key(directory: Path, client: Client | None = None) -> list[KeyOrder]:
    """Replace the operator key in `directory`. Enrollment keys stay valid."""
    key = generate_operator_key()
    with open_signer(directory, client) as signer:
        if sum(order.action == "rotate" for order in signer.keyring.orders) >= MAX_ROTATION_COUNT:
            raise OperatorError(f"a network's key can be rotated only {MAX_ROTATION_COUNT} times")
        orders = append_order(signer, KeyOrder(0, "rotate", key.public_key))
        replace_file(locate_next_operator_key(directory), key.private_key)
    return orders


def append_order(signer: Signer, order: KeyOrder) -> list[KeyOrder]:
    """Return all orders, so that the network cannot miss an earlier one that was not submitted.

    The sequence is the time, so that it also exceeds those that a restored ledger has lost.
    """
    sequence = max(signer.keyring.sequence + 1, int(time.time()))
    signer.ledger.pending_orders.append(
        signed := signer.sign_change(replace(order, sequence=sequence))
    )
    return [*signer.keyring.orders, signed]


def submit_orders(client: Client, orders: Sequence[KeyOrder], timeout_seconds: float) -> None:
    """Return once a decision has recorded the last of `orders`."""
    deadline = time.monotonic() + timeout_seconds
    sent_sequence = send_orders(client, orders)
    while (status := client.get_status()).key_sequence < orders[-1].sequence:
        if status.key_sequence >= sent_sequence:
            sent_sequence = send_orders(client, orders)
        if time.monotonic() >= deadline:
            message = (
                f"no decision has applied the orders after {timeout_seconds:g} s; "
                "the peer repeats them until it stops"
            )
            raise OperatorError(append_fault(message, status))
        time.sleep(_POLL_SECONDS)
    send_orders(client, orders)  # fails if another order has overtaken these


def send_orders(client: Client, orders: Sequence[KeyOrder]) -> int:
    """Send as many as one message holds, and return the last sequence. A repetition succeeds."""
    selected = select_next_orders(orders, client.get_status().key_sequence) or orders[-1:]
    try:
        client.submit_key_orders(selected)
    except ApiError as error:
        if error.code != "replayed_order":
            raise
    return selected[-1].sequence


def select_next_orders(orders: Sequence[KeyOrder], recorded_sequence: int) -> list[KeyOrder]:
    """Return those after `recorded_sequence` that fit into one message or decision."""
    return [order for order in orders if order.sequence > recorded_sequence][:MAX_ORDER_COUNT]
