"""The id of each counted vote. It outlives the retention, for the answer to a repeated vote."""

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.cell_log import Admissions
from tallynet.protocol.records.serialization import decode_value, encode_value

MIN_RECORDED_HEIGHT_COUNT = 8  # the rows of a shorter round are quick to check
_BYTES_PER_ID = 25  # in a row, with its voter


def archive_closed_sets(disk: Disk, height: int) -> int:
    """Merge this peer's closed sets of `height`, which are about to expire, into one row.

    The runtime keeps a few bytes of memory for each row with a name, but none for this one.
    Return about how many ids it has read.
    """
    rows = disk.read_rows(Table.CLOSED_SET, height).values()
    if list(rows) == [disk.read_row(Key(Table.VOTE_IDS, height))]:  # as on a replica of one cell
        return sum(map(len, rows)) // _BYTES_PER_ID
    if merged := {
        voter: item for row in rows for voter, item in decode_value(row, Admissions).items()
    }:
        write_vote_ids(disk, height, read_vote_ids(disk, height) | merged)
    return len(merged)


def read_vote_ids(disk: Disk, height: int) -> Admissions:
    row = disk.read_row(Key(Table.VOTE_IDS, height))
    return {} if row is None else decode_value(row, Admissions)


def write_vote_ids(disk: Disk, height: int, vote_ids: Admissions) -> None:
    disk.write_row(Key(Table.VOTE_IDS, height), encode_value(vote_ids))


def record_archived_round(
    disk: Disk, history: History, round_number: int, heights: list[int]
) -> None:
    """Note that `heights` have all ids of a final round, so that a start reads none of them."""
    if len(history.list_heights(round_number)) >= MIN_RECORDED_HEIGHT_COUNT:
        stored = [height for height in heights if disk.list_names(Table.VOTE_IDS, height)]
        value = (history.get_final(round_number)[0].compute_hash(), stored)
        disk.write_row(Key(Table.ARCHIVED_ROUND, round_number), encode_value(value))


def is_round_archived(disk: Disk, history: History, round_number: int) -> bool:
    """Return whether `record_archived_round` was called in this chain, and no row is lost since."""
    row = disk.read_row(Key(Table.ARCHIVED_ROUND, round_number))
    if row is None or round_number > history.last_final_round:
        return False
    decision_hash, heights = decode_value(row, tuple[bytes, list[int]])
    return decision_hash == history.get_final(round_number)[0].compute_hash() and all(
        disk.list_names(Table.VOTE_IDS, height) for height in heights
    )


def read_archived_set(disk: Disk, height: int, cell: Cell) -> Admissions | None:
    """Return the archived votes of `cell`. They are none if its closed set was not among them."""
    if (row := disk.read_row(Key(Table.VOTE_IDS, height))) is None:
        return None
    merged = decode_value(row, Admissions)
    return {voter: vote_id for voter, vote_id in merged.items() if voter in cell.voters}
