"""Which phones have a vote in the open attempt, for a phone whose disk has lost its receipt.

The ledger lists the votes of earlier heights. Those of the current one are on the disk of each
server that has signed their receipts, and the signers of a `Freshness` include one of these.
"""

from collections import defaultdict
from collections.abc import Iterable

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.records.serialization import decode_value, encode_value
from tallynet.voter_protocol.bodies import Admission


class AdmittedPhones:
    def __init__(self, disk: Disk, history: History) -> None:
        self._disk = disk
        self._history = history
        self._reported: dict[int, defaultdict[Admission, set[int]]] = {}  # by height
        self._stored_height = 0
        self._stored_voters: set[int] = set()  # of that height

    def store_voters(self, voters: Iterable[int]) -> None:
        """They are admitted at the current height. Sign their receipts after the next sync."""
        self._update_height()
        if added := sorted(set(voters) - self._stored_voters):
            self._stored_voters.update(added)
            key = Key(Table.SIGNED_PHONES, self._stored_height, encode_value(added[0]))
            self._disk.write_row(key, encode_value(added))
            self._disk.truncate_table(Table.SIGNED_PHONES, self._stored_height)

    def add_reported_voter(self, height: int, admission: Admission, voter: int) -> None:
        """The sender of a `SignatureReply` may be at a later `height` than this server."""
        self._update_height()
        if height >= self._history.height:
            self._reported.setdefault(height, defaultdict(set))[admission].add(voter)

    def find_admission(self, voter: int) -> Admission | None:
        self._update_height()
        for height in sorted(self._reported, reverse=True):
            for admission, voters in self._reported[height].items():
                if voter in voters:
                    return admission
        epoch = self._history.epoch
        is_admitted = voter in self._stored_voters or voter in epoch.ledger.voters
        return Admission(epoch.round_number, epoch.attempt) if is_admitted else None

    def _update_height(self) -> None:
        """A decision lists or releases every vote of its height."""
        for height in [height for height in self._reported if height < self._history.height]:
            del self._reported[height]
        if self._stored_height != self._history.height:
            self._stored_height = self._history.height
            rows = self._disk.read_rows(Table.SIGNED_PHONES, self._stored_height).values()
            self._stored_voters = {voter for row in rows for voter in decode_value(row, list[int])}
