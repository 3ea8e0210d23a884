"""The operator's record of every change that it has signed. It prevents the reuse of an index.

A ledger that was restored from a backup lacks the latest certificates. Two other sources have them
or their indices: a second file with the next index, and the decisions of a running peer.
"""

import contextlib
import fcntl
from collections.abc import Iterator
from pathlib import Path

from msgspec import Struct

from tallynet.cluster.manifest import OPERATOR_KEY_NAME
from tallynet.errors import OperatorError
from tallynet.protocol.genesis import Member
from tallynet.protocol.records.decision import Decision
from tallynet.runtime.documents import read_document, write_document

LEDGER_NAME = "ledger.json"
NEXT_INDEX_NAME = "next-index.json"


class Ledger(Struct):
    joins: list[Member] = []
    removed_indices: set[int] = set()
    next_index: int = 0  # no lower one may be issued
    # Certificates whose index the network has registered for another key. They can never join.
    duplicates: list[Member] = []
    merged_height: int = 0  # of the last decision that `merge_decision` has seen

    def merge_decision(self, decision: Decision) -> None:
        """Add the changes of a decision, whose signatures the caller has verified."""
        keys = {member.index: member.public_key for member in decision.joins}
        if keys:
            duplicates = [m for m in self.joins if keys.get(m.index, m.public_key) != m.public_key]
            self.duplicates += duplicates
            self.removed_indices -= {member.index for member in duplicates}
            self.joins = [*(m for m in self.joins if m.index not in keys), *decision.joins]
        self.removed_indices.update(removal.index for removal in decision.removals)
        self.merged_height = decision.height

    def find_next_index(self, first_index: int) -> int:
        used_indices = (*(member.index for member in self.joins), *self.removed_indices)
        return max(first_index, self.next_index, max(used_indices, default=-1) + 1)


def write_ledger(directory: Path, ledger: Ledger) -> None:
    write_document(directory / LEDGER_NAME, ledger)


@contextlib.contextmanager
def update_ledger(directory: Path) -> Iterator[tuple[Ledger, bytes]]:
    """Yield the ledger and the operator's private key, then save the ledger.

    A lock excludes concurrent updates. Publish a signature only after the block, so that a crash
    cannot leave an issued index unrecorded.
    """
    key_path = directory / OPERATOR_KEY_NAME
    if not key_path.is_file():
        raise OperatorError(
            f"{directory} has no {OPERATOR_KEY_NAME}; signing needs the directory that "
            "`tallynet cluster init` created"
        )
    with key_path.open("rb") as key_file:
        fcntl.flock(key_file, fcntl.LOCK_EX)
        ledger = read_document(directory / LEDGER_NAME, Ledger)
        if (next_index_path := directory / NEXT_INDEX_NAME).exists():
            ledger.next_index = max(ledger.next_index, read_document(next_index_path, int))
        yield ledger, key_file.read()
        write_document(next_index_path, ledger.next_index)
        write_ledger(directory, ledger)
