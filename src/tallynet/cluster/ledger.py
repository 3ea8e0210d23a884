"""A signer's record of every change that it has signed. It prevents the reuse of an index.

A ledger that was restored from a backup lacks the latest certificates. Two other sources have them
or their indices: a second file with the next index, and the decisions of a running peer.
"""

import hashlib
import itertools
from dataclasses import replace
from pathlib import Path

from msgspec import Struct

from tallynet.cluster.phone_ledger import PhoneLedger, PhoneRow, has_ticket_key
from tallynet.protocol.genesis import Member, Removal
from tallynet.protocol.records.decision import Decision
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.settings_history import Verdicts, decode_changes
from tallynet.runtime.documents import read_document, write_document
from tallynet.runtime.files import is_existing_path

LEDGER_NAME = "ledger.json"
NEXT_INDEX_NAME = "next-index.json"
# The verdict on an order that has only these depends on neither the round nor another order.
UNCONDITIONAL_SETTINGS = {
    "straggler_timeout_seconds",
    "target_participation_percent",
    "target_timeout_seconds",
    "expire_after_rounds",
    "retained_round_count",
}


class Ledger(Struct):
    joins: list[Member] = []  # `PhoneLedger` has the phones with tickets
    removed_indices: set[int] = set()  # their removal is signed; the network may have refused it
    next_index: int = 0  # no lower one may be issued
    # Certificates whose index the network has registered for another key. They can never join.
    duplicates: list[Member] = []
    merged_height: int = 0  # of the last decision that `merge_decision` has seen
    applied_orders: list[KeyOrder] = []  # by those decisions
    pending_orders: list[KeyOrder] = []  # signed, and in none of them
    accepted_removals: list[Removal] = []  # by those decisions, and not applied
    applied_removal_indices: set[int] = set()  # by those decisions
    merged_hash: bytes = b""  # of the decision at `merged_height`; earlier releases stored none
    # A decision had accepted or applied their removal, and none since the last `reset_chain` has.
    reverted_removal_indices: set[int] = set()
    phone_cohorts: set[str] = set()  # of the `PhoneLedger`
    # The options of the removals in any merged decision, which a recovery repeats with them.
    confirmed_loss_indices: set[int] = set()
    single_server_indices: set[int] = set()
    effective_sequences: set[int] = set()  # of the settings orders that any merged `Final` applied
    # Up to which the last three fields are complete. Release 0.3.0 drops all four when it writes.
    verdict_height: int = 0

    @property
    def decided_removal_indices(self) -> set[int]:
        """The peers whose removal was in any merged decision, also of an abandoned chain."""
        accepted = {removal.index for removal in self.accepted_removals}
        return accepted | self.applied_removal_indices | self.reverted_removal_indices

    def reset_chain(self, first_keyring: Keyring) -> None:
        """Prepare to merge a chain from its first decision. All signed changes stay."""
        self.pending_orders = list(self.build_keyring(first_keyring).orders)
        self.reverted_removal_indices = self.decided_removal_indices
        self.applied_orders, self.accepted_removals, self.applied_removal_indices = [], [], set()
        self.merged_height, self.merged_hash = 0, b""
        self.verdict_height = 0

    def merge_decision(self, decision: Decision, phones: PhoneLedger) -> None:
        """Add the changes of a decision, whose signatures the caller has verified."""
        self._merge_joins(decision, phones)
        applied_indices = {removal.index for removal in decision.removals}
        self.applied_removal_indices |= applied_indices
        decided_indices = applied_indices | {r.index for r in decision.accepted_removals}
        self.removed_indices |= decided_indices
        self.reverted_removal_indices -= decided_indices
        for removal in (*decision.removals, *decision.accepted_removals):
            if removal.is_loss_confirmed or decision.is_recovery:
                self.confirmed_loss_indices.add(removal.index)
            if removal.allows_single_server or decision.is_recovery:
                self.single_server_indices.add(removal.index)
        accepted = (*self.accepted_removals, *decision.accepted_removals)
        self.accepted_removals = [r for r in accepted if r.index not in applied_indices]
        self.effective_sequences.update(Verdicts.from_decision(decision).applied)
        self.applied_orders += decision.key_orders
        self.pending_orders = [o for o in self.pending_orders if o not in decision.key_orders]
        self.merged_height, self.merged_hash = decision.height, decision.compute_hash()
        self.verdict_height = decision.height

    def _merge_joins(self, decision: Decision, phones: PhoneLedger) -> None:
        enrolled = [
            PhoneRow(member.index, member.public_key, member.cohort)
            for member in filter(has_ticket_key, decision.joins)
        ]
        issued = [row for m in decision.joins for row in phones.list_phones(m.index, m.index + 1)]
        if (batch := decision.phone_batch) is not None:
            enrolled += (
                PhoneRow(index, hashlib.sha256(batch.get_key(index)).digest(), batch.cohort)
                for index in range(batch.first_index, batch.stop_index)
            )
            issued += phones.list_phones(batch.first_index, batch.stop_index)
        keys = {member.index: member.public_key for member in decision.joins}
        if not (keys := keys | {row.voter: row.public_key for row in enrolled}):
            return
        duplicates = [m for m in self.joins if keys.get(m.index, m.public_key) != m.public_key]
        for row in issued:
            if keys[row.voter] != row.public_key:
                duplicates.append(Member(row.voter, row.public_key, "", 0))
                phones.delete_phone(row.voter)
        self.duplicates += duplicates
        self.removed_indices -= {member.index for member in duplicates}
        self.joins = [member for member in self.joins if member.index not in keys]
        self.joins += itertools.filterfalse(has_ticket_key, decision.joins)
        if missing := set(enrolled).difference(issued):
            phones.write_phones(sorted(missing))
        self.phone_cohorts.update(row.cohort for row in enrolled)

    def withdraw_doubtful_orders(self, recorded_sequence: int) -> list[KeyOrder]:
        """Remove and return the settings orders that a lost part of the chain may have refused.

        `recorded_sequence` is that of the chain's last order. A second verdict could differ.
        Release 0.3.0 has stored no verdicts, so its orders stay if none has two outcomes.
        """
        doubtful = [
            order
            for order in (*self.applied_orders, *self.pending_orders)
            if order.action == "configure"
            and order.sequence > recorded_sequence
            and order.sequence not in self.effective_sequences
        ]
        if self.verdict_height != self.merged_height and all(
            order in self.applied_orders and decode_changes(order).keys() <= UNCONDITIONAL_SETTINGS
            for order in doubtful
        ):
            return []
        self.applied_orders = [order for order in self.applied_orders if order not in doubtful]
        self.pending_orders = [order for order in self.pending_orders if order not in doubtful]
        return doubtful

    def find_next_index(self, indices: range, phones: PhoneLedger) -> int:
        """Other keys issue the indices outside `indices`."""
        used_indices = (*(member.index for member in self.joins), *self.removed_indices)
        last_index = max(filter(indices.__contains__, used_indices), default=-1)
        last_index = max(last_index, phones.find_last_index(indices))
        return max(indices.start, self.next_index, last_index + 1)

    def list_contacts(self) -> list[Member]:
        """A signed removal may never take effect, so it only moves its peer to the end."""
        removed = self.applied_removal_indices
        contacts = (m for m in self.joins if m.is_dialable and m.index not in removed)
        return sorted(contacts, key=lambda member: member.index in self.removed_indices)

    def build_applied_keyring(self, first_keyring: Keyring) -> Keyring:
        """Return the keyring of the network after `merged_height`."""
        accepted = {removal.index: removal for removal in self.accepted_removals}
        return replace(first_keyring.apply_orders(self.applied_orders), accepted_removals=accepted)

    def build_keyring(self, first_keyring: Keyring) -> Keyring:
        """Return the keys that the network has once every order is submitted."""
        keyring = first_keyring.apply_orders(self.applied_orders)
        return keyring.apply_orders(keyring.select_orders(self.pending_orders))


def read_ledger(directory: Path) -> Ledger:
    ledger = read_document(directory / LEDGER_NAME, Ledger)
    if is_existing_path(next_index_path := directory / NEXT_INDEX_NAME):
        ledger.next_index = max(ledger.next_index, read_document(next_index_path, int))
    return ledger


def write_ledger(directory: Path, ledger: Ledger) -> None:
    write_document(directory / NEXT_INDEX_NAME, ledger.next_index)
    write_document(directory / LEDGER_NAME, ledger)
