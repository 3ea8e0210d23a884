"""Erases the votes that no ledger needs, and the vote ids of removed devices."""

from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.vote_ids import read_vote_ids, write_vote_ids
from tallynet.protocol.environment.clock import Clock
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.records.decision import Checkpoint, Decision
from tallynet.protocol.records.serialization import decode_value, encode_value

# (a number of removed peers, a round): the archive has none of those peers before that round.
ERASED_KEY = Key(Table.VOTE_IDS, 0)
IDS_PER_STEP, STEP_INTERVAL_SECONDS = 50_000, 0.05  # a step takes about 10 ms


def erase_unneeded_votes(disk: Disk, history: History, decisions: list[Decision]) -> None:
    """The deletions become durable together with `decisions`, which allow them.

    A checkpoint without a sum frees no earlier height, of which its round can have hundreds.
    """
    rounds = {stored.round_number for item in decisions for stored in item.stored}
    rounds.update(
        item.round_number for item in decisions if not isinstance(item.outcome, Checkpoint)
    )
    heights = {height: number for number in rounds for height in history.list_heights(number)}
    heights |= {item.height: item.round_number for item in decisions}
    keys = [
        Key(table, height, name)
        for height, number in sorted(heights.items())
        if not history.needs_votes(number, height)
        for table in (Table.FRAGMENT, Table.FRAGMENT_INDEX)
        for name in sorted(disk.list_names(table, height))
    ]
    for key in keys:  # each pending deletion would slow `list_names`
        disk.delete_row(key)


class VoteIdEraser:
    """Each removal starts a pass over the archived vote ids of all expired rounds."""

    def __init__(self, clock: Clock, disk: Disk, history: History) -> None:
        self._clock = clock
        self._disk = disk
        self._history = history
        row = disk.read_row(ERASED_KEY)
        self._position = (0, 1) if row is None else decode_value(row, tuple[int, int])
        self._height = 0  # the next to examine, if a pass is in progress

    def erase_next_ids(self) -> None:
        """Call this only after the closed sets of expired rounds have been archived."""
        history = self._history
        removed, stop_round = history.epoch.registry.removed, history.first_retained_round
        if not removed or self._position == (len(removed), stop_round):
            return
        if self._position[0] != len(removed):
            self._position, self._height = (len(removed), 1), 0
        self._height = self._height or history.list_heights(self._position[1]).start
        id_count = 0
        while self._height < history.list_heights(stop_round).start:
            if id_count >= IDS_PER_STEP:
                self._clock.schedule_check(self._clock.now + STEP_INTERVAL_SECONDS)
                return
            vote_ids = read_vote_ids(self._disk, self._height)
            if not removed.isdisjoint(vote_ids):
                kept = {voter: item for voter, item in vote_ids.items() if voter not in removed}
                write_vote_ids(self._disk, self._height, kept)
                self._disk.request_sync()
            self._height, id_count = self._height + 1, id_count + len(vote_ids)
        if self._position[1] < stop_round:
            self._position = (len(removed), stop_round)
            self._disk.write_row(ERASED_KEY, encode_value(self._position))
