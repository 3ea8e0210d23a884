"""Which settings orders a recovery withdraws, and which values it keeps in an order of its own."""

import sys
from collections.abc import Callable
from typing import NamedTuple

from tallynet.cluster.key_orders import WITHDRAWAL_KEY
from tallynet.cluster.ledger import UNCONDITIONAL_SETTINGS, Ledger
from tallynet.protocol.genesis import Settings
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.settings_history import (
    OrderRefusedError,
    SettingChanges,
    SettingsHistory,
    apply_changes,
    build_settings_order,
    decode_changes,
)

QUORUM_SETTINGS = {"quorum_percent", "cohort_minimum_percent"}  # a `Final` checks them on its votes
_MINIMUM_SETTING = "minimum_label_votes"
# A lower value of these exposes votes or deletes tallies, which no later order can undo.
_KEPT_SETTINGS = (_MINIMUM_SETTING, "retained_round_count")


class Withdrawal(NamedTuple):
    doubtful_orders: list[KeyOrder]
    kept_changes: SettingChanges
    # Unsigned. It overtakes `doubtful_orders`, of which a running peer or a file can have a copy.
    last_order: KeyOrder | None


class _PlannedOrder(NamedTuple):
    changes: SettingChanges
    was_applied: bool  # by a `Final` that the ledger has seen
    is_submitted: bool  # a `Final` after the recovery judges it

    @property
    def is_refusable(self) -> bool:
        """No `Final` refuses a higher minimum by itself."""
        return not self.changes.keys() <= {*UNCONDITIONAL_SETTINGS, _MINIMUM_SETTING}


def plan_withdrawal(
    ledger: Ledger,
    first_keyring: Keyring,
    recorded_sequence: int,
    read_history: Callable[[], SettingsHistory],
) -> Withdrawal:
    """Remove the doubtful orders from `ledger`. The last two arguments describe the restored chain.

    `read_history` is called only if the chain lacks an order with a value that can be kept.
    """
    signed = sorted((*ledger.applied_orders, *ledger.pending_orders), key=lambda o: o.sequence)
    doubtful = ledger.withdraw_doubtful_orders(recorded_sequence)
    keyring = ledger.build_keyring(first_keyring)  # it also lacks the overtaken orders
    orders = []
    for order in signed:
        if order.sequence > recorded_sequence:
            is_submitted = order in keyring.orders
            was_applied = is_submitted and order.sequence in ledger.effective_sequences
            orders.append(_PlannedOrder(decode_changes(order), was_applied, is_submitted))
    kept: SettingChanges = {}
    if names := [name for name in _KEPT_SETTINGS if any(name in o.changes for o in orders)]:
        history = read_history()
        pending = [
            _PlannedOrder(order.changes, order.sequence in ledger.effective_sequences, True)
            for order in history.pending_orders
        ]
        for name in names:
            if value := _find_kept_value(name, history.newest_settings, [*pending, *orders]):
                kept[name] = value
    if changes := _find_refusable_changes(orders) | kept:
        # A verdict names only the sequence, so no other settings order may have it.
        return Withdrawal(doubtful, kept, build_settings_order(changes, signed[-1].sequence + 1))
    if (sequence := max((order.sequence for order in doubtful), default=0)) > keyring.sequence:
        return Withdrawal(doubtful, kept, KeyOrder(sequence, "revoke", WITHDRAWAL_KEY))
    return Withdrawal(doubtful, kept, None)


def _find_refusable_changes(orders: list[_PlannedOrder]) -> SettingChanges:
    """Return the applied values that a second refusal of their order's quorum would revert."""
    refusable: SettingChanges = {}
    for changes in (order.changes for order in orders if order.was_applied):
        refusable = {name: value for name, value in refusable.items() if name not in changes}
        refusable |= changes if changes.keys() & QUORUM_SETTINGS else {}
    return {name: value for name, value in refusable.items() if name not in QUORUM_SETTINGS}


def _find_kept_value(name: str, settings: Settings, orders: list[_PlannedOrder]) -> int | None:
    """Return the upper bound of the lost chain's last value of `name`, if the new can be lower."""
    lost_bound: int = getattr(settings, name)
    new_bound, adopted_bound = lost_bound, sys.maxsize
    for order in orders:
        if isinstance(value := order.changes.get(name), int) and _is_valid(settings, name, value):
            if value > adopted_bound:  # the recovery can adopt an earlier order without this one
                new_bound = min(new_bound, adopted_bound)
            # A ledger of release 0.3.0 has no verdicts, and an unconditional order needs none.
            is_unconditional = order.changes.keys() <= UNCONDITIONAL_SETTINGS
            is_certain = order.was_applied or (order.is_submitted and is_unconditional)
            lost_bound = value if is_certain else max(lost_bound, value)
            if order.is_submitted:
                new_bound = min(new_bound, value) if order.is_refusable else value
            else:
                adopted_bound = min(adopted_bound, value)
    return lost_bound if lost_bound > new_bound else None


def _is_valid(settings: Settings, name: str, value: int) -> bool:
    try:
        apply_changes(settings, {name: value})
    except OrderRefusedError:
        return False
    return True
