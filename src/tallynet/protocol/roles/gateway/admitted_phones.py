"""Which phones have a vote in the open attempt, for a phone whose disk has lost its receipt.

The ledger lists the votes of earlier heights. Those of the current one are known to each server
that has signed their receipts, and the signers of a `Freshness` include one of these.
"""

from collections import defaultdict

from tallynet.protocol.chain.history import History
from tallynet.voter_protocol.bodies import Admission


class AdmittedPhones:
    def __init__(self, history: History) -> None:
        self._history = history
        self._unlisted: dict[int, defaultdict[Admission, set[int]]] = {}  # by height

    def add_voter(self, height: int, admission: Admission, voter: int) -> None:
        """The sender of a `SignatureReply` may be at a later `height` than this server."""
        self._discard_decided_heights()
        if height >= self._history.height:
            self._unlisted.setdefault(height, defaultdict(set))[admission].add(voter)

    def find_admission(self, voter: int) -> Admission | None:
        self._discard_decided_heights()
        for height in sorted(self._unlisted, reverse=True):
            for admission, voters in self._unlisted[height].items():
                if voter in voters:
                    return admission
        epoch = self._history.epoch
        is_listed = voter in epoch.ledger.voters
        return Admission(epoch.round_number, epoch.attempt) if is_listed else None

    def _discard_decided_heights(self) -> None:
        """A decision lists or releases every vote of its height."""
        for height in [height for height in self._unlisted if height < self._history.height]:
            del self._unlisted[height]
