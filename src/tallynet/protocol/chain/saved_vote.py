"""This peer's own vote of each retained round, as stored."""

from msgspec import Struct

from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.records.cell_log import VoteId, get_vote_id, is_id_of_vote
from tallynet.protocol.records.serialization import decode_value


class SavedVote(Struct, frozen=True, array_like=True):
    digest: bytes
    height: int  # whose layout gave the number of slices
    slices: list[bytes]


def read_saved_vote(disk: Disk, round_number: int) -> SavedVote | None:
    row = disk.read_row(Key(Table.VOTE, round_number))
    return None if row is None else decode_value(row, SavedVote)


def read_own_vote_id(disk: Disk, round_number: int, height: int) -> VoteId | None:
    """Return the id that `height` has admitted or, without that row, that of the saved vote."""
    if (vote_id := disk.read_row(Key(Table.ADMISSION, height))) is not None:
        return vote_id
    saved = read_saved_vote(disk, round_number)
    return None if saved is None else get_vote_id(saved.digest)


def find_admitted_height(disk: Disk, heights: range, vote_digest: bytes) -> int | None:
    """Return the last of `heights` that admitted that vector."""
    for height in reversed(heights):
        if is_id_of_vote(disk.read_row(Key(Table.ADMISSION, height)), vote_digest):
            return height
    return None
