"""Databases with known rows, for the tests of the storage."""

import asyncio
import contextlib
import random
import sqlite3

from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.runtime.database import DATABASE_NAME, Owner
from tallynet.runtime.state_directory import open_storage

OWNER = Owner(bytes(32), 3)
ROWS = {
    Key(Table.ACCEPTOR, number, bytes([name])): random.Random(name).randbytes(name * 900)
    for number in range(2)
    for name in range(7)
}


def open_database(state_path):
    return contextlib.closing(open_storage(state_path, OWNER))


def execute_statement(state_path, statement):
    with contextlib.closing(sqlite3.connect(state_path / DATABASE_NAME)) as connection, connection:
        return connection.execute(statement).fetchall()


async def write_batch(storage, batch):
    result = asyncio.get_running_loop().create_future()
    storage.start_write(batch, result.set_result)
    if error := await result:
        raise error


async def store_rows(state_path):
    with open_database(state_path) as storage:
        await write_batch(storage, WriteBatch(ROWS, {}))
