"""The operator's record of every change that it has signed. It prevents the reuse of an index."""

import contextlib
import fcntl
from collections.abc import Iterator
from pathlib import Path

from msgspec import Struct

from tallynet.cluster.manifest import OPERATOR_KEY_NAME
from tallynet.errors import OperatorError
from tallynet.protocol.genesis import Member
from tallynet.runtime.documents import read_document, write_document

LEDGER_NAME = "ledger.json"


class Ledger(Struct):
    joins: list[Member] = []
    removed_indices: set[int] = set()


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
        yield ledger, key_file.read()
        write_ledger(directory, ledger)
