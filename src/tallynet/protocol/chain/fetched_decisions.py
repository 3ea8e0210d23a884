"""The decisions that a catch-up has fetched, and cannot apply yet.

They follow this peer's chain, and their changes are signed. They are no part of `History`: nothing
is served, confirmed or derived from them until a source shows that its own chain ends with one.
"""

from functools import reduce

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.records.decision import Decision, Position
from tallynet.protocol.records.keyring import Keyring


class FetchedDecisions:
    def __init__(self, disk: Disk, history: History) -> None:
        self.decisions: list[Decision] = []  # consecutive, from `history.height` on
        self._disk = disk
        self._history = history
        while (row := disk.read_row(Key(Table.FETCHED_DECISION, self.next_height))) is not None:
            if (decision := Decision.decode_record(row)).previous_hash != self._last_hash:
                break
            self.decisions.append(decision)
        self._unsaved_height = self.next_height
        self.keyring = self._compute_keyring()  # that of `next_height`

    @property
    def next_height(self) -> int:
        return self._history.height + len(self.decisions)

    def conflicts_with(self, decision: Decision) -> bool:
        """Return whether `decision` is of another chain than one of the fetched decisions."""
        index = decision.height - self._history.height
        if 0 <= index < len(self.decisions):
            return decision.encoded != self.decisions[index].encoded
        return 0 < index == len(self.decisions) and decision.previous_hash != self._last_hash

    def append_decision(self, decision: Decision) -> None:
        decision.check_position(self._next_position)
        self.decisions.append(decision)
        self.keyring = self.keyring.apply_decision(decision)

    def save_decisions(self) -> None:
        unsaved = self.decisions[max(0, self._unsaved_height - self._history.height) :]
        for decision in unsaved:
            self._disk.write_row(Key(Table.FETCHED_DECISION, decision.height), decision.encoded)
        if unsaved:
            self._disk.request_sync()
        self._unsaved_height = self.next_height

    def discard_decisions(self) -> None:
        self.decisions, self._unsaved_height = [], self._history.height
        self.keyring = self._compute_keyring()
        self._disk.discard_rows(Table.FETCHED_DECISION, self._history.height)

    def handle_new_height(self) -> None:
        """Keep those that follow the new height's chain."""
        epoch = self._history.epoch
        self._disk.truncate_table(Table.FETCHED_DECISION, epoch.height)
        self.decisions = [item for item in self.decisions if item.height >= epoch.height]
        if self.decisions and self.decisions[0].previous_hash != epoch.previous_hash:
            self.discard_decisions()
        self.keyring = self._compute_keyring()

    def _compute_keyring(self) -> Keyring:
        return reduce(Keyring.apply_decision, self.decisions, self._history.keyring)

    @property
    def _next_position(self) -> Position:
        if self.decisions:
            return self.decisions[-1].compute_next_position()
        return self._history.epoch.position

    @property
    def _last_hash(self) -> bytes:
        return self._next_position.previous_hash
