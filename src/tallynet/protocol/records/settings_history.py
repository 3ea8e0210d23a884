"""The settings of every round: those of the genesis, and the orders that have changed them.

Any decision *records* a signed `configure` order, which is then pending. A later `Final` *applies*
or *refuses* it, so the settings change only between two rounds. See journal/decisions/orders.md.
"""

import contextlib
import hashlib
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import Literal, NamedTuple, Self

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tallynet.protocol.genesis import Settings
from tallynet.protocol.records.decision import Decision
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.serialization import RemoteProtocolError

SettingChanges = dict[str, int | float | str]  # the new values, by field of `Settings`

# The other fields determine the layouts and task graphs, and so where the stored votes are.
CHANGEABLE_SETTINGS = (
    "straggler_timeout_seconds",
    "quorum_percent",
    "target_participation_percent",
    "target_timeout_seconds",
    "expire_after_rounds",
    "cohort_minimum_percent",
    "retained_round_count",
    "minimum_label_votes",
    "cluster_version",
)


class OrderRefusedError(RemoteProtocolError):
    """A `configure` order cannot take effect, so no correct peer applies it."""


class Verdicts(Struct, frozen=True, array_like=True):
    """The content of `Decision.order_verdicts`. A pending order that it omits stays pending."""

    applied: tuple[int, ...] = ()  # sequences
    refused: dict[int, str] = {}  # the causes, for display, by sequence

    @classmethod
    def from_decision(cls, decision: Decision) -> Self:
        if not decision.order_verdicts:
            return cls()
        try:
            return msgspec.msgpack.decode(decision.order_verdicts, type=cls)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise RemoteProtocolError(f"the decision's verdicts are invalid: {error}") from error

    def encode_verdicts(self) -> bytes:
        return msgspec.msgpack.encode(self) if self.applied or self.refused else b""


class RecordedOrder(Struct, frozen=True):
    sequence: int
    changes: SettingChanges
    state: Literal["pending", "applied", "refused"] = "pending"
    first_round: int | None = None  # that runs under it, if it is applied
    reason: str = ""  # of a refusal


def build_settings_order(changes: Mapping[str, object], sequence: int = 0) -> KeyOrder:
    encoded = msgspec.msgpack.encode(changes)
    return KeyOrder(sequence, "configure", hashlib.sha256(encoded).digest(), changes=encoded)


def decode_changes(order: KeyOrder) -> SettingChanges:
    """Return no change if the content is invalid. `apply_changes` refuses that."""
    try:
        return msgspec.msgpack.decode(order.changes, type=SettingChanges)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return {}


def apply_changes(settings: Settings, changes: SettingChanges) -> Settings:
    if not changes:
        raise OrderRefusedError("the order has no map of settings and their values")
    for name in sorted(changes.keys() - CHANGEABLE_SETTINGS):
        raise OrderRefusedError(f"{name!r} is no setting that an order can change")
    next_version = settings.cluster_version + 1
    if (version := changes.get("cluster_version", next_version)) != next_version:
        raise OrderRefusedError(f"cluster_version is {version}; expected {next_version}")
    try:
        return msgspec.convert(msgspec.to_builtins(settings) | changes, Settings)
    except msgspec.ValidationError as error:
        raise OrderRefusedError(str(error)) from error


class _Period(NamedTuple):
    first_round: int
    settings: Settings
    first_retained_round: int = 1  # when it began: a longer retention restores no deleted tally


@dataclass(frozen=True)
class SettingsHistory:
    periods: tuple[_Period, ...]  # the newest first
    orders: tuple[RecordedOrder, ...] = ()  # the oldest first

    @classmethod
    def from_settings(cls, settings: Settings) -> Self:
        return cls((_Period(0, settings),))

    @cached_property
    def pending_orders(self) -> tuple[RecordedOrder, ...]:
        return tuple(order for order in self.orders if order.state == "pending")

    @cached_property
    def has_pending_upgrade(self) -> bool:
        return any("cluster_version" in order.changes for order in self.pending_orders)

    @property
    def newest_settings(self) -> Settings:
        return self.periods[0].settings

    def get_settings(self, round_number: int) -> Settings:
        """A round that is not open yet gets those of the open one."""
        return self._find_period(round_number).settings

    def iterate_planned_settings(self, orders: Iterable[KeyOrder] = ()) -> Iterator[Settings]:
        """Yield the newest settings, and those after each valid one of the pending and `orders`."""
        yield (settings := self.newest_settings)
        for order in (*self.pending_orders, *_record_orders(orders)):
            with contextlib.suppress(OrderRefusedError):
                settings = apply_changes(settings, order.changes)
            yield settings

    def compute_first_retained_round(self, last_final_round: int) -> int:
        """The result never falls as `last_final_round` rises."""
        period = self._find_period(last_final_round + 1)
        first_round = last_final_round - period.settings.retained_round_count + 1
        return max(first_round, period.first_retained_round)

    def apply_decision(self, decision: Decision) -> "SettingsHistory":
        """The caller has verified the signatures. Invalid verdicts raise `RemoteProtocolError`."""
        recorded = tuple(_record_orders(decision.key_orders))
        if not (recorded or decision.order_verdicts):
            return self
        verdicts, first_round = Verdicts.from_decision(decision), decision.round_number + 1
        periods, settings, orders = self.periods, self.newest_settings, []
        for order in self.orders:
            if order.sequence in verdicts.applied:
                settings = apply_changes(settings, order.changes)
                orders.append(replace(order, state="applied", first_round=first_round))
            elif (reason := verdicts.refused.get(order.sequence)) is not None:
                orders.append(replace(order, state="refused", reason=reason))
            else:
                orders.append(order)
        if verdicts.applied:
            first_retained_round = self.compute_first_retained_round(decision.round_number - 1)
            periods = (_Period(first_round, settings, first_retained_round), *periods)
        return SettingsHistory(periods, (*orders, *recorded))

    def _find_period(self, round_number: int) -> _Period:
        for period in self.periods:
            if period.first_round <= round_number:
                break
        return period


def _record_orders(orders: Iterable[KeyOrder]) -> Iterable[RecordedOrder]:
    return (RecordedOrder(o.sequence, decode_changes(o)) for o in orders if o.action == "configure")
