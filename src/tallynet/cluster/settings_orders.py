"""The operator's changes to the settings of a running network."""

from dataclasses import replace
from pathlib import Path

from tallynet.client import ApiError, Client
from tallynet.cluster.key_orders import WITHDRAWAL_KEY, append_order, send_orders, submit_orders
from tallynet.cluster.ledger import write_ledger
from tallynet.cluster.server_lists import read_network_keyring, save_server_list, sign_server_list
from tallynet.cluster.signer import Signer, open_signer
from tallynet.errors import OperatorError
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.settings_history import (
    OrderRefusedError,
    RecordedOrder,
    SettingChanges,
    apply_changes,
    build_settings_order,
    decode_changes,
)


def format_changes(changes: SettingChanges) -> str:
    return ", ".join(f"{name} = {value}" for name, value in changes.items())


def order_settings(
    directory: Path, client: Client, changes: SettingChanges, timeout_seconds: float
) -> RecordedOrder:
    """Return once a decision has recorded the order. A later `Final` applies or refuses it."""
    with open_signer(directory, client) as signer:
        list_order = _sign_needed_list(directory, client, signer, changes)
        if list_order and list_order not in signer.keyring.orders:
            signer = replace(signer, keyring=signer.keyring.apply_orders([list_order]))
        order = _find_unrecorded_order(signer, changes)
        orders = list(signer.keyring.orders)
        is_retry, refusal = order is not None, None
        if order is None:
            order = (orders := append_order(signer, build_settings_order(changes)))[-1]
        # Each command submits all pending orders, so the lock is held until the peer has answered.
        ledger = signer.ledger
        signer.phones.commit_changes()
        write_ledger(directory, ledger)
        try:
            send_orders(client, orders)
        except ApiError as error:
            if is_retry and error.code != "invalid_order":
                raise
            refusal, refused = error, (list_order, order)
            if is_retry:  # another peer may have accepted it from the first command
                orders = append_order(signer, KeyOrder(0, "revoke", WITHDRAWAL_KEY))
            orders = [item for item in orders if item not in refused]
            ledger.pending_orders = [item for item in ledger.pending_orders if item not in refused]
    if refusal is None:
        submit_orders(client, orders, timeout_seconds)
        if list_order is not None:
            save_server_list(directory, client, list_order)
    elif not is_retry or _withdraw_order(client, orders, order, timeout_seconds):
        raise OperatorError(f"the order is refused, and nothing changes: {refusal}") from refusal
    return next(o for o in client.get_settings().orders if o.sequence == order.sequence)


def _withdraw_order(
    client: Client, orders: list[KeyOrder], order: KeyOrder, timeout_seconds: float
) -> bool:
    """Submit `orders`, which lack `order`. Return False if a decision has recorded it first."""
    try:
        if client.get_status().key_sequence < order.sequence:
            submit_orders(client, orders, timeout_seconds)
    except OperatorError as error:
        raise OperatorError(
            "this peer refuses the order, but another may have it from an earlier command, and "
            f"its withdrawal has not finished: {error}. `tallynet settings show` gives its state"
        ) from error
    return all(item.sequence != order.sequence for item in client.get_settings().orders)


def _find_unrecorded_order(signer: Signer, changes: SettingChanges) -> KeyOrder | None:
    """A command that has timed out leaves its order, after which a second one changes nothing."""
    order = next((o for o in reversed(signer.keyring.orders) if o.action == "configure"), None)
    is_unrecorded = order is not None and order in signer.ledger.pending_orders
    return order if order and is_unrecorded and decode_changes(order) == changes else None


def _sign_needed_list(
    directory: Path, client: Client, signer: Signer, changes: SettingChanges
) -> KeyOrder | None:
    """The phones' server list has two of the settings, and must precede an order to lower one."""
    if not {"minimum_label_votes", "quorum_percent"} & changes.keys():
        return None
    keyring = read_network_keyring(signer.genesis, client)
    *_, old = planned = list(keyring.settings.iterate_planned_settings())
    try:
        new = apply_changes(old, changes)
    except OrderRefusedError:
        return None  # the peer reports it
    task_minimum = max(map(keyring.settings.get_task_minimum, planned))
    if new.minimum_label_votes < min(task_minimum, old.minimum_label_votes):
        return None  # likewise. The list of an interrupted command would stop the keyboards
    is_lowered = (
        new.minimum_label_votes < old.minimum_label_votes or new.quorum_percent < old.quorum_percent
    )
    if not (is_lowered and keyring.server_lists):
        return None
    if signer.keyring.orders[-1:] == (_find_unrecorded_order(signer, changes),):
        # A retry reuses its list: the peer checks a settings order only if it is the last order.
        for order in signer.keyring.orders[-2:-1]:
            if order.action == "publish" and order in signer.ledger.pending_orders:
                return order
    return sign_server_list(directory, client, next_settings=new, signer=signer)[-1]
