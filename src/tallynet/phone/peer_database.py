"""Imports what a phone has stored as a peer, with release 0.2.0 or an earlier one.

The database stays in `state/`, and is not read again.
"""

import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor

from tallynet.phone.state import MAX_VOTE_RECORD_COUNT, PhoneState, SavedSlices
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.saved_vote import read_saved_vote
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key, Table
from tallynet.runtime.database import Owner
from tallynet.runtime.directory import PeerDirectory
from tallynet.runtime.state_directory import open_storage
from tallynet.voter_protocol.statements import pad_vote_id


def import_peer_database(directory: PeerDirectory, state: PhoneState) -> None:
    """Add its acknowledgements, its last result and the vote of its open round to `state`."""

    async def read_database() -> None:
        owner = Owner(directory.genesis_digest, state.voter)
        with contextlib.closing(open_storage(directory.state_path, owner)) as storage:
            disk = Disk(storage)
            _import_rows(disk, History(directory.genesis, disk), state)

    # `Storage` needs an event loop, and the caller's thread may be running another.
    with ThreadPoolExecutor(1) as executor:
        executor.submit(lambda: asyncio.run(read_database())).result()


def _import_rows(disk: Disk, history: History, state: PhoneState) -> None:
    epoch = history.epoch
    first_round = max(1, epoch.round_number - MAX_VOTE_RECORD_COUNT + 1)
    for round_number in range(first_round, epoch.round_number + 1):
        heights = history.list_heights(round_number)
        for height in range(heights.start, heights.stop + (round_number == epoch.round_number)):
            if (vote_id := disk.read_row(Key(Table.ADMISSION, height))) is not None:
                position = epoch if height == epoch.height else history.get_decision(height)
                record = state.get_vote_record(position.round_number)
                record.attempts[pad_vote_id(vote_id)] = position.attempt
    if last_round := history.last_final_round:
        state.imported_result = (last_round, history.get_final(last_round)[0].compute_hash())
    if (saved := read_saved_vote(disk, epoch.round_number)) is not None:
        state.imported_vote = SavedSlices(
            epoch.round_number, saved.digest, epoch.reference_round, saved.slices
        )
