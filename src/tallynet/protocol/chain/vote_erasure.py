"""Erases the votes that no ledger needs, and the vote ids of removed devices."""

import math
from collections.abc import Callable, Iterable

from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.vote_ids import read_vote_ids, write_vote_ids
from tallynet.protocol.environment.clock import Clock
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.records.decision import Checkpoint, Decision
from tallynet.protocol.records.fragment_index import MIN_INDEXED_ROW_BYTES, FragmentIndexRow
from tallynet.protocol.records.serialization import decode_value, encode_value

# (a number of removed peers, a round): the archive has none of those peers before that round.
ERASED_KEY = Key(Table.VOTE_IDS, 0)
IDS_PER_STEP, STEP_INTERVAL_SECONDS = 50_000, 0.05  # a step takes about 10 ms
ERASED_BYTES_PER_COMMIT = 2**22  # each is overwritten twice: in the WAL, and in the main file
ERASED_BLOBS_PER_COMMIT = 200  # each is a file, whose deletion takes about 0.2 ms


class VoteEraser:
    """Deletes at most about `ERASED_BYTES_PER_COMMIT` with each commit, for which votes wait.

    The first of those also stores the decision that allows it. A restart examines all heights.
    """

    def __init__(
        self, clock: Clock, disk: Disk, history: History, may_erase_inputs: Callable[[int], bool]
    ) -> None:
        self._clock = clock
        self._disk = disk
        self._history = history
        self._may_erase_inputs = may_erase_inputs
        self._held_rounds: set[int] = set()  # whose sum is being checked
        self._rounds: dict[int, int] = {}  # by height that may have rows to delete
        self._keys: list[Key] = []  # of the height that is being erased
        self._next_step_time = -math.inf
        self._add_rounds(range(history.first_retained_round, history.epoch.round_number + 1))

    def handle_decisions(self, decisions: list[Decision]) -> None:
        """A checkpoint without a sum frees no earlier height, of which a round can have many."""
        self._add_rounds(stored.round_number for item in decisions for stored in item.stored)
        self._add_rounds(d.round_number for d in decisions if not isinstance(d.outcome, Checkpoint))
        self._rounds |= {item.height: item.round_number for item in decisions}
        self._delete_next_rows()

    def erase_expired_round(self, round_number: int) -> float:
        """Return the fraction of one commit's bytes that it has deleted at once."""
        self._held_rounds.discard(round_number)
        self._add_rounds([round_number])
        is_due = self._clock.check_deadline(self._next_step_time)
        return self._delete_next_rows() / ERASED_BYTES_PER_COMMIT if is_due else 0

    def is_erasing(self, round_number: int) -> bool:
        heights = self._history.list_heights(round_number)
        has_keys = bool(self._keys) and self._keys[0].number in heights
        return has_keys or not self._rounds.keys().isdisjoint(heights)

    def check_timeouts(self) -> None:
        for number in filter(self._may_erase_inputs, sorted(self._held_rounds)):
            self._held_rounds.remove(number)
            self._add_rounds([number])
        is_due = (self._rounds or self._keys) and self._clock.check_deadline(self._next_step_time)
        if is_due and self._delete_next_rows():
            self._disk.request_sync()

    def _add_rounds(self, round_numbers: Iterable[int]) -> None:
        for number in round_numbers:
            self._rounds |= dict.fromkeys(self._history.list_heights(number), number)

    def _delete_next_rows(self) -> int:
        """Return their bytes."""
        keys, byte_count = [], 0
        while byte_count < ERASED_BYTES_PER_COMMIT and (self._keys or self._rounds):
            if not self._keys:
                self._keys = self._list_unneeded_keys(next(iter(self._rounds)))
                continue
            key = self._keys.pop()
            index_key = key._replace(table=Table.FRAGMENT_INDEX)
            keys += [key, index_key]
            byte_count += _estimate_row_bytes(self._disk.read_row(index_key))
        for key in keys:
            self._disk.delete_row(key)
        if self._keys or self._rounds:
            self._next_step_time = math.inf
            self._disk.call_after_next_commit(self._schedule_step)
        return byte_count

    def _list_unneeded_keys(self, height: int) -> list[Key]:
        round_number = self._rounds.pop(height)
        names = self._disk.list_names(Table.FRAGMENT, height)
        names |= self._disk.list_names(Table.FRAGMENT_INDEX, height)
        if not names or self._history.needs_votes(round_number, height):
            return []
        if round_number >= self._history.first_retained_round and (
            round_number in self._held_rounds or not self._may_erase_inputs(round_number)
        ):
            self._held_rounds.add(round_number)
            return []
        return [Key(Table.FRAGMENT, height, name) for name in sorted(names)]

    def _schedule_step(self) -> None:
        self._next_step_time = self._clock.now + STEP_INTERVAL_SECONDS
        self._clock.schedule_check(self._next_step_time)


def _estimate_row_bytes(index_row: bytes | None) -> int:
    if index_row is None:
        return MIN_INDEXED_ROW_BYTES
    return sum(byte_count for *_, byte_count in decode_value(index_row, FragmentIndexRow))


class VoteIdEraser:
    """Removals cause a pass over the archived vote ids of all expired rounds.

    A pass is finished before the next one starts, so frequent removals starve no round.
    """

    def __init__(self, clock: Clock, disk: Disk, history: History) -> None:
        self._clock = clock
        self._disk = disk
        self._history = history
        row = disk.read_row(ERASED_KEY)
        self._position = (0, 1) if row is None else decode_value(row, tuple[int, int])
        self._height = 0  # the next to examine in the round of `_position`, or an earlier one
        self._next_step_time = -math.inf

    def erase_next_ids(self, stop_round: int) -> None:
        """The closed sets of the rounds before `stop_round` must have been archived."""
        history, removed = self._history, self._history.epoch.registry.removed
        (removed_count, number), id_count = self._position, 0
        is_finished = not removed or (removed_count == len(removed) and number >= stop_round)
        if is_finished or not self._clock.check_deadline(self._next_step_time):
            return
        while id_count < IDS_PER_STEP:
            if removed_count != len(removed) and (number >= stop_round or not removed_count):
                removed_count, number, self._height = len(removed), 1, 0
            if number >= stop_round:
                break
            heights = history.list_heights(number)
            self._height = max(self._height, heights.start)
            vote_ids = read_vote_ids(self._disk, self._height)
            if not removed.isdisjoint(vote_ids):
                kept = {voter: item for voter, item in vote_ids.items() if voter not in removed}
                write_vote_ids(self._disk, self._height, kept)
                self._disk.request_sync()
            self._height, id_count = self._height + 1, id_count + len(vote_ids)
            number += self._height == heights.stop
        else:
            self._next_step_time = self._clock.now + STEP_INTERVAL_SECONDS
            self._clock.schedule_check(self._next_step_time)
        if self._position != (removed_count, number):
            self._position = (removed_count, number)
            self._disk.write_row(ERASED_KEY, encode_value(self._position))
