"""What the genesis and the operator's orders have set: keys, server lists and settings."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Self

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.genesis import Genesis, Member, Removal, Settings
from tallynet.protocol.records.decision import Decision
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.permission import TallyPermission
from tallynet.protocol.records.phone_changes import PhoneBatch
from tallynet.protocol.records.recovery_order import RecoveryOrder
from tallynet.protocol.records.server_lists import PublishedList, extend_lists
from tallynet.protocol.records.settings_history import SettingsHistory
from tallynet.protocol.records.signatures import Change, verify_change

_DEFAULT_HISTORY = SettingsHistory.from_settings(Settings())


@dataclass(frozen=True, eq=False)
class Keyring:
    genesis_digest: bytes
    operator_public_key: bytes
    settings: SettingsHistory = _DEFAULT_HISTORY
    orders: tuple[KeyOrder, ...] = ()  # all that were applied, oldest first
    # By peer: those that a decision has accepted and none has applied. A rotation voids none.
    accepted_removals: Mapping[int, Removal] = field(default_factory=dict)
    # Accepted peers that no decision lists as reachable, from the last that has recorded them on.
    unreachable_since_acceptance: PeerSet = NO_PEERS
    server_lists: tuple[PublishedList, ...] = ()  # oldest first
    # The first round that a recovery may have decided again, until a list tells the phones; or 0.
    first_replaced_round: int = 0
    has_phones: bool = False  # whether any was ever registered; until then no list matters

    @classmethod
    def from_genesis(cls, genesis: Genesis) -> Self:
        lists = extend_lists((), filter(None, [genesis.server_list]))
        has_phones = bool(genesis.packed_members.columns["is_intermittent"].any())
        digest, public_key = genesis.compute_digest(), genesis.operator_public_key
        settings = SettingsHistory.from_settings(genesis.settings)
        return cls(digest, public_key, settings, server_lists=lists, has_phones=has_phones)

    def get_settings(self, round_number: int) -> Settings:
        return self.settings.get_settings(round_number)

    @property
    def network_id(self) -> bytes:
        """Identifies the network in the voter protocol."""
        return self.server_lists[0].content.network_id if self.server_lists else self.genesis_digest

    @cached_property
    def listed_servers(self) -> PeerSet:
        return self.server_lists[-1].servers if self.server_lists else NO_PEERS

    @property
    def sequence(self) -> int:
        return self.orders[-1].sequence if self.orders else 0

    @cached_property
    def enrollment_orders(self) -> tuple[KeyOrder, ...]:
        """The orders of the enrollment keys that are not revoked."""
        revoked = {order.public_key for order in self.orders if order.action == "revoke"}
        return tuple(o for o in self.orders if o.action == "enroll" and o.public_key not in revoked)

    def is_authorized(self, change: Change | KeyOrder | TallyPermission | RecoveryOrder) -> bool:
        """Return whether a key that may sign `change` has done so."""
        if isinstance(change, KeyOrder) and change.sequence <= self.sequence:
            return False
        if isinstance(change, Removal) and self.accepted_removals.get(change.index) == change:
            return True
        return self._find_signing_order(change) is not None or verify_change(
            change, self.operator_public_key, self.genesis_digest
        )

    def apply_orders(self, orders: Iterable[KeyOrder]) -> "Keyring":
        """The caller has verified `orders`."""
        keyring = self
        for order in orders:
            is_rotation = order.action == "rotate"
            public_key = order.public_key if is_rotation else keyring.operator_public_key
            keyring = replace(
                keyring, operator_public_key=public_key, orders=(*keyring.orders, order)
            )
            if order.action == "publish":
                keyring = keyring._add_server_list(order.server_list)
        return keyring

    def apply_decision(self, decision: Decision) -> "Keyring":
        """The caller has verified the changes of `decision`."""
        keyring = self.apply_orders(decision.key_orders)
        if (settings := self.settings.apply_decision(decision)) is not self.settings:
            keyring = replace(keyring, settings=settings)
        if not keyring.has_phones and decision.has_phone_joins:
            keyring = replace(keyring, has_phones=True)
        if decision.is_recovery and keyring.server_lists and keyring.has_phones:
            first_round = keyring.first_replaced_round or max(1, decision.round_number)
            keyring = replace(keyring, first_replaced_round=first_round)
        if not (decision.accepted_removals or self.accepted_removals):
            return keyring
        recorded = PeerSet.from_indices(removal.index for removal in decision.accepted_removals)
        unreachable = (self.unreachable_since_acceptance | recorded) - decision.reachable
        if unreachable != self.unreachable_since_acceptance:
            keyring = replace(keyring, unreachable_since_acceptance=unreachable)
        if not (recorded or decision.removals):
            return keyring
        accepted = {**self.accepted_removals, **{r.index: r for r in decision.accepted_removals}}
        for removal in decision.removals:
            accepted.pop(removal.index, None)
        return replace(keyring, accepted_removals=accepted)

    def iterate_successors(self, orders: Iterable[KeyOrder]) -> Iterator["Keyring"]:
        """Yield this keyring, and the one after each newer order, until an order is not signed."""
        yield (keyring := self)
        for order in orders:
            if order.sequence > keyring.sequence:
                if not keyring.is_authorized(order):
                    return
                yield (keyring := keyring.apply_orders([order]))

    def select_orders(self, orders: Iterable[KeyOrder]) -> tuple[KeyOrder, ...]:
        """Return those of `orders` that can be applied to this keyring."""
        *_, keyring = self.iterate_successors(orders)
        return keyring.orders[len(self.orders) :]

    def find_proof(self, member: Member, orders: Iterable[KeyOrder]) -> tuple[KeyOrder, ...] | None:
        """Return the orders that link `member` to the genesis, or None if none do.

        This keyring and each of its successors by `orders` is tried. A peer that has not learned
        the result from decisions needs it to accept the certificate.
        """
        for keyring in self.iterate_successors(orders):
            if keyring.is_authorized(member):
                signing_order = keyring._find_signing_order(member)
                return tuple(
                    o for o in keyring.orders if o.action == "rotate" or o == signing_order
                )
        return None

    def _add_server_list(self, encoded: bytes) -> "Keyring":
        lists, first_round = extend_lists(self.server_lists, [encoded]), self.first_replaced_round
        if lists != self.server_lists and 0 < lists[-1].content.first_replaced_round <= first_round:
            first_round = 0
        return replace(self, server_lists=lists, first_replaced_round=first_round)

    def _find_signing_order(self, change: object) -> KeyOrder | None:
        if isinstance(change, Member | PhoneBatch):
            first_index = change.index if isinstance(change, Member) else change.first_index
            stop_index = first_index + 1 if isinstance(change, Member) else change.stop_index
            for order in self.enrollment_orders:
                is_owner = order.first_index <= first_index < stop_index <= order.stop_index
                if is_owner and verify_change(change, order.public_key, self.genesis_digest):
                    return order
        return None
