"""What this holder's logs of the open round's aborted attempts say about votes to carry over."""

from functools import cached_property

from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.records.cell_log import CellState
from tallynet.protocol.replication.acceptors import CELL_LOG, read_acceptor_state
from tallynet.protocol.replication.freshness import Freshness


class AbortedLogs:
    def __init__(self, index: int, disk: Disk, history: History, freshness: Freshness) -> None:
        self._index = index
        self._disk = disk
        self._history = history
        self._heights = history.epoch.aborted_heights
        self._freshness = freshness

    @cached_property
    def is_incomplete(self) -> bool:
        """Whether this peer has lost the disk with which it was a holder of such an attempt."""
        return any(
            self._freshness.get_acceptor_status(height) is AcceptorStatus.WIPED
            and self._history.load_aborted_layout(height).is_holder(self._index)
            for height in self._heights
        )

    def read_voters(self) -> set[int]:
        """Return the voters that the logs admit. An entry may not have been committed."""
        states = (read_acceptor_state(self._disk, height, CELL_LOG) for height in self._heights)
        return {voter for state in states for voter in CellState(state.log.entries).admissions}
