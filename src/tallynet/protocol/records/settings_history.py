"""The settings of every round: those of the genesis, and the orders that have changed them.

Any decision *records* a signed `configure` order, which is then pending. A later `Final` *applies*
or *refuses* it, so the settings change only between two rounds. See journal/decisions/orders.md.
The exception is a recovery, whose round gets some pending values at once.
"""

import contextlib
import hashlib
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import Literal, NamedTuple, Self

import msgspec
from msgspec import Struct
from msgspec.structs import asdict, replace

from tallynet.protocol.genesis import Settings
from tallynet.protocol.records.decision import Decision
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.versions import VERSION_8
from tallynet.voter_protocol.statements import TaskFile

SettingChanges = dict[str, bool | int | float | str]  # the new values, by field of `Settings`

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
    "requires_signed_reads",
    "cluster_version",
)

# An order for a task has exactly these, and from version 8 on perhaps `TASK_MINIMUM_SETTING`.
TASK_SETTINGS = (
    "probe_count",
    "class_count",
    "averaged_probe_count",
    "has_accuracy_probes",
    "task_digest",
    "task_file_digest",
    "task_file_size",
)
TASK_MINIMUM_SETTING = "task_minimum_label_votes"
# No setting: beside `cluster_version`, it lets the order apply while acceptors are silent.
ALLOWS_UNREACHABLE_OPTION = "allows_unreachable"
MAX_TASK_DIGEST_LENGTH = 256  # each vote of a phone names it


class OrderRefusedError(RemoteProtocolError):
    """A `configure` order cannot take effect, so no correct peer applies it."""


class Verdicts(Struct, frozen=True, array_like=True):
    """The content of `Decision.order_verdicts`. A pending order that it omits stays pending."""

    applied: tuple[int, ...] = ()  # sequences
    refused: dict[int, str] = {}  # the causes, for display, by sequence
    deferred: dict[int, str] = {}  # the same for a task or an upgrade that stays pending

    @classmethod
    def from_decision(cls, decision: Decision) -> Self:
        if not decision.order_verdicts:
            return cls()
        try:
            return msgspec.msgpack.decode(decision.order_verdicts, type=cls)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise RemoteProtocolError(f"the decision's verdicts are invalid: {error}") from error

    def encode_verdicts(self) -> bytes:
        return (
            msgspec.msgpack.encode(self) if self.applied or self.refused or self.deferred else b""
        )


class RecordedOrder(Struct, frozen=True):
    sequence: int
    changes: SettingChanges
    state: Literal["pending", "applied", "refused"] = "pending"
    first_round: int | None = None  # that runs under it, if it is applied
    reason: str = ""  # of a refusal, or why the last `Final` has left it pending
    recorded_round: int = 0
    judged_round: int | None = None  # whose `Final` has applied or refused it

    def find_task_file(self) -> TaskFile | None:
        """Return None unless it is a valid order for a task."""
        if "task_digest" not in self.changes:
            return None
        try:
            return apply_changes(Settings(cluster_version=VERSION_8), self.changes).task_file
        except OrderRefusedError:
            return None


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
    if "cluster_version" in changes:
        changes = {name: v for name, v in changes.items() if name != ALLOWS_UNREACHABLE_OPTION}
    if "task_digest" in changes:
        _check_task_changes(changes, settings.cluster_version)
        settings = replace(settings, task_minimum_label_votes=msgspec.UNSET)
    for name in () if "task_digest" in changes else sorted(changes.keys() - CHANGEABLE_SETTINGS):
        raise OrderRefusedError(f"{name!r} is no setting that an order can change")
    if "requires_signed_reads" in changes and settings.cluster_version < VERSION_8:
        raise OrderRefusedError(
            f"signed reads need cluster version {VERSION_8}; run `tallynet cluster upgrade` first"
        )
    next_version = settings.cluster_version + 1
    if (version := changes.get("cluster_version", next_version)) != next_version:
        raise OrderRefusedError(f"cluster_version is {version}; expected {next_version}")
    try:
        return msgspec.convert(msgspec.to_builtins(settings) | changes, Settings)
    except msgspec.ValidationError as error:
        raise OrderRefusedError(str(error)) from error


def _check_task_changes(changes: SettingChanges, cluster_version: int) -> None:
    optional_names = {TASK_MINIMUM_SETTING} if cluster_version >= VERSION_8 else set()
    if changes.keys() - optional_names != set(TASK_SETTINGS):
        raise OrderRefusedError(f"an order for a task must have exactly {', '.join(TASK_SETTINGS)}")
    digest = str(changes["task_digest"])
    if not (digest.isprintable() and 0 < len(digest) <= MAX_TASK_DIGEST_LENGTH):
        raise OrderRefusedError(
            f"task_digest is {digest[:40]!r}; expected 1 to {MAX_TASK_DIGEST_LENGTH} printable "
            "characters"
        )


class PhoneSettings(Settings, frozen=True, kw_only=True):
    """What a gateway tells a running phone about one round."""

    has_changed_task: bool = False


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

    @cached_property
    def task_orders(self) -> tuple[tuple[RecordedOrder, TaskFile], ...]:
        """The valid ones, the oldest first."""
        return tuple((order, file) for order in self.orders if (file := order.find_task_file()))

    @cached_property
    def announced_task(self) -> TaskFile | None:
        """That of the newest order for a task, while it is pending."""
        pending = (file for order, file in self.task_orders[-1:] if order.state == "pending")
        return next(pending, None)

    @cached_property
    def first_rounds_by_file(self) -> dict[TaskFile, int]:
        """For each published task that a round has had."""
        files = ((period.settings.task_file, period.first_round) for period in self.periods)
        return {file: first_round for file, first_round in files if file.file_size}

    def list_task_files(self, includes_past: bool) -> list[TaskFile]:
        """Return those of the announced task and of the newest round, and perhaps earlier ones."""
        files = list(self.first_rounds_by_file)
        return [*filter(None, [self.announced_task]), *(files if includes_past else files[:1])]

    def find_task_files(self, round_number: int) -> tuple[TaskFile | None, TaskFile | None]:
        """Return `Result.next_task` and `Result.announced_task` of a decided round."""
        earlier = [item for item in self.task_orders if item[0].recorded_round <= round_number]
        if not earlier:
            return None, None
        order, file = earlier[-1]
        is_pending = order.judged_round is None or order.judged_round > round_number
        return self.get_settings(round_number + 1).task_file, file if is_pending else None

    def has_changed_task(self, round_number: int) -> bool:
        """Return whether that round or an earlier one has another task than the genesis."""
        tasks = {p.settings.task for p in self.periods if p.first_round <= round_number}
        return len(tasks) > 1

    def get_task_minimum(self, settings: Settings) -> int:
        """Return the lowest `minimum_label_votes` under which the task of `settings` gets votes.

        Version 7 does not record it. Only a keyboard's task has accuracy probes, and it is then
        taken to need the lowest minimum that its rounds have had, or else the present one.
        """
        if settings.task_minimum_label_votes or not settings.has_accuracy_probes:
            return settings.task_minimum_label_votes or 1
        past = (period.settings for period in self.periods if period.settings.task == settings.task)
        minimums = (item.minimum_label_votes for item in past)
        return min(minimums, default=self.newest_settings.minimum_label_votes)

    def build_phone_settings(self, round_number: int) -> PhoneSettings:
        fields = asdict(self.get_settings(round_number))
        return PhoneSettings(**fields, has_changed_task=self.has_changed_task(round_number))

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

    @cached_property
    def lowest_quorum_percent(self) -> int:
        """Of the newest round, and of the next one, to which pending orders may apply."""
        return min(settings.quorum_percent for settings in self.iterate_planned_settings())

    def compute_first_retained_round(self, last_final_round: int) -> int:
        """The result never falls as `last_final_round` rises."""
        period = self._find_period(last_final_round + 1)
        first_round = last_final_round - period.settings.retained_round_count + 1
        return max(first_round, period.first_retained_round)

    def apply_decision(self, decision: Decision) -> "SettingsHistory":
        """The caller has verified the signatures. Invalid verdicts raise `RemoteProtocolError`."""
        recorded = tuple(_record_orders(decision.key_orders, decision.round_number))
        if decision.is_recovery:  # it has no verdicts
            history = SettingsHistory(self.periods, (*self.orders, *recorded))
            return history._apply_recovery(max(1, decision.round_number))
        if not (recorded or decision.order_verdicts):
            return self
        verdicts, first_round = Verdicts.from_decision(decision), decision.round_number + 1
        periods, settings, orders = self.periods, self.newest_settings, []
        for order in self.orders:
            if order.sequence in verdicts.applied:
                settings = apply_changes(settings, order.changes)
                order = replace(order, state="applied", first_round=first_round, reason="")
                orders.append(replace(order, judged_round=decision.round_number))
            elif (reason := verdicts.refused.get(order.sequence)) is not None:
                order = replace(order, state="refused", reason=reason)
                orders.append(replace(order, judged_round=decision.round_number))
            else:
                orders.append(
                    replace(order, reason=verdicts.deferred.get(order.sequence, order.reason))
                )
        if verdicts.applied:
            first_retained_round = self.compute_first_retained_round(decision.round_number - 1)
            periods = (_Period(first_round, settings, first_retained_round), *periods)
        return SettingsHistory(periods, (*orders, *recorded))

    def _apply_recovery(self, round_number: int) -> "SettingsHistory":
        """Give the open round the pending values that protect its voters.

        A lost part of the chain may have applied them. `newest_settings` stays, so that the round's
        `Final` judges the orders as usual.
        """
        *_, planned = self.iterate_planned_settings()
        current, period = self.get_settings(round_number), self.periods[0]
        settings = replace(
            current,
            minimum_label_votes=max(current.minimum_label_votes, planned.minimum_label_votes),
            requires_signed_reads=planned.requires_signed_reads or current.requires_signed_reads,
        )
        if settings == current or current.cluster_version < VERSION_8:
            return self
        next_period = period._replace(first_round=round_number + 1)
        open_period = period._replace(first_round=round_number, settings=settings)
        return SettingsHistory((next_period, open_period, *self.periods), self.orders)

    def _find_period(self, round_number: int) -> _Period:
        for period in self.periods:
            if period.first_round <= round_number:
                break
        return period


def _record_orders(orders: Iterable[KeyOrder], round_number: int = 0) -> Iterable[RecordedOrder]:
    return (
        RecordedOrder(order.sequence, decode_changes(order), recorded_round=round_number)
        for order in orders
        if order.action == "configure"
    )
