"""Deletes the rows of the rounds that are no longer retained, in bounded steps.

A small round goes with the decision that ends its retention. A lower retention can end many large
ones at once. No position is stored: a start continues at the first expired round that has rows.
"""

import math

from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.vote_erasure import ERASED_BLOBS_PER_COMMIT, VoteEraser, VoteIdEraser
from tallynet.protocol.chain.vote_ids import archive_closed_sets, is_round_archived
from tallynet.protocol.environment.clock import Clock
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key, Table

# A step ends after this many archived vote ids, or the work that takes as long: about 10 ms.
IDS_PER_STEP, IDS_PER_HEIGHT, IDS_PER_BLOB = 20_000, 20, 100
STEP_INTERVAL_SECONDS = 0.05
_HEIGHT_TABLES = (Table.CLOSED_SET, Table.FRAGMENT, Table.FRAGMENT_INDEX)


class RoundExpiry:
    def __init__(self, clock: Clock, disk: Disk, history: History, eraser: VoteEraser) -> None:
        self._clock = clock
        self._disk = disk
        self._history = history
        self._vote_eraser = eraser
        self._id_eraser = VoteIdEraser(clock, disk, history)
        stop = history.first_retained_round
        self._first_round = next(filter(self._has_rows, range(1, stop)), stop)  # of those with rows
        self._unarchived_heights: list[int] | None = None  # of that round, once it is begun
        self._next_step_time = -math.inf

    def handle_decisions(self) -> None:
        history = self._history
        self._disk.truncate_table(Table.VOTE, history.first_retained_round)
        # The logs of aborted attempts are kept to tell which of two vectors to recover.
        first_height = history.list_heights(history.epoch.round_number).start
        self._disk.truncate_table(Table.ACCEPTOR, first_height)
        self._take_step()
        self._id_eraser.erase_next_ids(self._first_round)

    def check_timeouts(self) -> None:
        is_behind = self._first_round < self._history.first_retained_round
        if is_behind and self._clock.check_deadline(self._next_step_time):
            self._take_step()
            self._disk.call_after_next_commit(lambda: None)  # a truncation alone is not synced
        self._id_eraser.erase_next_ids(self._first_round)

    def _take_step(self) -> None:
        disk, history, work = self._disk, self._history, 0
        while self._first_round < history.first_retained_round and work < IDS_PER_STEP:
            number = self._first_round
            if self._unarchived_heights is None:
                self._unarchived_heights = self._list_unarchived_heights(number)
                work += int(IDS_PER_STEP * self._vote_eraser.erase_expired_round(number))
                work += IDS_PER_HEIGHT * len(history.list_heights(number))
            while self._unarchived_heights and work < IDS_PER_STEP:
                work += archive_closed_sets(disk, self._unarchived_heights.pop())
            if self._unarchived_heights or self._vote_eraser.is_erasing(number):
                break
            if len(names := disk.list_names(Table.BLOB, number)) > ERASED_BLOBS_PER_COMMIT:
                for name in sorted(names)[:ERASED_BLOBS_PER_COMMIT]:
                    disk.delete_row(Key(Table.BLOB, number, name))
                break
            work += IDS_PER_BLOB * len(names)
            self._first_round, self._unarchived_heights = number + 1, None
        disk.truncate_table(Table.BLOB, self._first_round)
        for table in _HEIGHT_TABLES:
            disk.truncate_table(table, history.list_heights(self._first_round).start)
        if self._first_round < history.first_retained_round:
            self._next_step_time = math.inf
            disk.call_after_next_commit(self._schedule_step)

    def _schedule_step(self) -> None:
        self._next_step_time = self._clock.now + STEP_INTERVAL_SECONDS
        self._clock.schedule_check(self._next_step_time)

    def _list_unarchived_heights(self, number: int) -> list[int]:
        """The ledger of a long round is slow to replay, and its ids are normally archived."""
        if is_round_archived(self._disk, self._history, number):
            return []
        return self._history.list_batch_heights(number) + self._history.list_summed_heights(number)

    def _has_rows(self, number: int) -> bool:
        heights, list_names = self._history.list_heights(number), self._disk.list_names
        return bool(list_names(Table.BLOB, number)) or any(
            list_names(table, height) for height in heights for table in _HEIGHT_TABLES
        )
