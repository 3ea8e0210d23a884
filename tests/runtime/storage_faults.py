"""Stores, reads and damages the rows of a database."""

import contextlib
import random
import shutil

from tallynet.protocol.environment.disk import WIPED_HEIGHT_KEY, build_initial_batch
from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.protocol.records.serialization import decode_value
from tallynet.runtime import state_directory
from tallynet.runtime.database import DATABASE_NAME
from tests.runtime.databases import OWNER, execute_statement, open_database, write_batch

WAL_NAME, COUNTER_NAME = f"{DATABASE_NAME}-wal", f"{DATABASE_NAME}-commits"
NEVER_WIPED, WIPED_WITHOUT_LIMIT = 0, None
ROWS = {
    Key(table, number): random.Random(10 * table + number).randbytes(number * 900)
    for table, numbers in {
        Table.DECISION: range(1, 5),
        Table.LABELS: range(1, 7),
        Table.FRAGMENT: range(3, 6),
        Table.ACCEPTOR: [5],
    }.items()
    for number in numbers
}


async def store_rows(state_path, is_killed=False):
    """Commit each of `ROWS` separately. A killed process leaves its WAL."""
    source_path = state_path.with_name("source")
    with open_database(source_path) as source:
        await write_batch(source, build_initial_batch())
        for key, value in ROWS.items():
            await write_batch(source, WriteBatch({key: value}, {}))
        if is_killed:
            shutil.copytree(source_path, state_path)
    if not is_killed:
        source_path.rename(state_path)


def read_state(state_path, commit_count=0):
    """Return the keys of `ROWS` that are lost, and the last height for which the peer is wiped."""
    with contextlib.closing(
        state_directory.open_storage(state_path, OWNER, commit_count)
    ) as opened:
        values = {key: opened.read_row(key) for key in ROWS}
        marker = opened.read_row(WIPED_HEIGHT_KEY)
    assert all(value in (None, ROWS[key]) for key, value in values.items())
    return {key for key in ROWS if values[key] is None}, marker and decode_value(marker, int)


def damage_row(state_path, key):
    condition = f"kind = {key.table:d} AND number = {key.number}"
    execute_statement(state_path, f"UPDATE entries SET checksum = checksum + 1 WHERE {condition}")
