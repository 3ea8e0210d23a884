"""Damages the database of a stopped peer. docs/formats.md describes its files and its table."""

import contextlib
import sqlite3
from pathlib import Path
from random import Random

DATABASE_NAME = "peer.sqlite"
DAMAGED_ROW_COUNT = 5
DAMAGED_BLOCK_BYTES = 512


def damage_rows(state_path: Path, random: Random) -> bool:
    """Flip one bit in the values of some rows. Return whether the peer must detect damage."""
    if not (path := state_path / DATABASE_NAME).exists():
        return False
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        query = "SELECT value, kind, number, name FROM entries WHERE length(value) > 0"
        rows = connection.execute(query).fetchall()
        for value, *key in random.sample(rows, min(DAMAGED_ROW_COUNT, len(rows))):
            damaged_value = bytearray(value)
            damaged_value[random.randrange(len(value))] ^= 1 << random.randrange(8)
            statement = "UPDATE entries SET value = ? WHERE kind = ? AND number = ? AND name = ?"
            connection.execute(statement, [damaged_value, *key])
    return bool(rows)


def damage_files(state_path: Path, random: Random) -> bool:
    """Overwrite one block of the database and one of its WAL. Both may be unused: return False."""
    for path in (state_path / DATABASE_NAME, state_path / f"{DATABASE_NAME}-wal"):
        if path.exists() and (block_count := path.stat().st_size // DAMAGED_BLOCK_BYTES):
            with path.open("r+b") as file:
                file.seek(random.randrange(block_count) * DAMAGED_BLOCK_BYTES)
                file.write(random.randbytes(DAMAGED_BLOCK_BYTES))
    return False


DAMAGE_FUNCTIONS = {"damage_rows": damage_rows, "damage_files": damage_files}
