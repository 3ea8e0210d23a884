"""The id of each counted vote. It outlives the retention, for the answer to a repeated vote."""

from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.cell_log import Admissions
from tallynet.protocol.records.serialization import decode_value, encode_value


def archive_closed_sets(disk: Disk, height: int) -> None:
    """Merge this peer's closed sets of `height`, which are about to expire, into one row.

    The runtime keeps a few bytes of memory for each row with a name, but none for this one.
    """
    rows = disk.read_rows(Table.CLOSED_SET, height).values()
    if merged := {
        voter: item for row in rows for voter, item in decode_value(row, Admissions).items()
    }:
        write_vote_ids(disk, height, read_vote_ids(disk, height) | merged)


def read_vote_ids(disk: Disk, height: int) -> Admissions:
    row = disk.read_row(Key(Table.VOTE_IDS, height))
    return {} if row is None else decode_value(row, Admissions)


def write_vote_ids(disk: Disk, height: int, vote_ids: Admissions) -> None:
    disk.write_row(Key(Table.VOTE_IDS, height), encode_value(vote_ids))


def read_archived_set(disk: Disk, height: int, cell: Cell) -> Admissions | None:
    """Return the archived votes of `cell`. They are none if its closed set was not among them."""
    if (row := disk.read_row(Key(Table.VOTE_IDS, height))) is None:
        return None
    merged = decode_value(row, Admissions)
    return {voter: vote_id for voter, vote_id in merged.items() if voter in cell.voters}
