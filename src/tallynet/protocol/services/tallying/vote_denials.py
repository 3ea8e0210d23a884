"""The vectors of phones that this peer has denied having, in answer to an inquiry.

A request with such a vector can still be in transit, for any time. So a denial is a promise for
the whole round: only a request that was sent in a later attempt may get that vector admitted.
"""

from collections.abc import Callable

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.records.cell_log import VoteId
from tallynet.protocol.records.serialization import decode_value, encode_value
from tallynet.protocol.versions import VERSION_8


class VoteDenials:
    def __init__(self, disk: Disk, history: History) -> None:
        self._disk = disk
        self._history = history
        self._round_number: int | None = None  # of `_attempts`
        self._attempts: dict[int, dict[VoteId, int]] = {}  # by voter: that of the last denial

    def add_denial(self, voter: int, vote_id: VoteId, max_count: int) -> bool:
        """Return False if `voter` has `max_count` others. Report it from `call_after_sync`."""
        self._load_round()
        epoch, attempts = self._history.epoch, self._attempts.setdefault(voter, {})
        if vote_id not in attempts and len(attempts) >= max_count:
            return False
        if attempts.get(vote_id) != epoch.attempt:
            attempts[vote_id] = epoch.attempt
            if epoch.settings.cluster_version >= VERSION_8:
                key = Key(Table.DENIED_VOTE, epoch.height, encode_value((voter, vote_id)))
                self._disk.write_row(key, encode_value(epoch.attempt))
                self._disk.truncate_table(Table.DENIED_VOTE, epoch.round_height)
        return True

    def call_after_sync(self, callback: Callable[[], None]) -> None:
        self._disk.call_after_sync(callback)

    def is_denied(self, voter: int, vote_id: VoteId, attempt: int) -> bool:
        """Return whether a request that was sent in `attempt` may be older than a denial."""
        self._load_round()
        return self._attempts.get(voter, {}).get(vote_id, 0) >= attempt

    def _load_round(self) -> None:
        if self._round_number == (epoch := self._history.epoch).round_number:
            return
        self._round_number, self._attempts = epoch.round_number, {}
        for height in range(epoch.round_height, epoch.height + 1):
            for name, row in self._disk.read_rows(Table.DENIED_VOTE, height).items():
                voter, vote_id = decode_value(name, tuple[int, bytes])
                self._attempts.setdefault(voter, {})[vote_id] = decode_value(row, int)
