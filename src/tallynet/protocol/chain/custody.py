"""Which peers work on the votes of one height. Requesters and receivers both follow this."""

from collections.abc import Iterator
from itertools import islice

from tallynet.protocol.chain.history import Epoch, History
from tallynet.protocol.chain.released_votes import MAX_RECOVERY_COUNT, list_recoveries
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.placement.repairers import REPAIRER_CHOICE_COUNT
from tallynet.protocol.records.batch import Batch
from tallynet.protocol.records.ledger import build_own_batch


class Custody:
    """The roles of `epoch`. Once its votes are listed, current peers succeed lost ones."""

    def __init__(self, history: History, epoch: Epoch) -> None:
        self._history = history
        self._epoch = epoch

    @property
    def is_final(self) -> bool:
        history, epoch = self._history, self._epoch
        is_round_final = epoch.round_number <= history.last_final_round
        return is_round_final and epoch.height == history.get_last_height(epoch.round_number)

    @property
    def is_listed(self) -> bool:
        """Whether the ledger of the round, which may be open, has a batch of this height."""
        epoch = self._epoch
        if epoch.height == self._history.height:
            return False
        ledger = self._history.get_ledger(epoch.round_number)
        heights = (batch.height for batch in (*ledger.batches, *ledger.summed_batches))
        return self.is_final or epoch.height in heights

    @property
    def is_released(self) -> bool:
        """Whether an abort of the open round has released a cell of this height."""
        return self._epoch.height in self._history.epoch.ledger.released

    def read_batch(self) -> Batch | None:
        """Return the closed sets that the height's decision has listed, if it is decided."""
        if self._epoch.height == self._history.height:
            return None
        return build_own_batch(self._epoch.ledger, self._history.get_decision(self._epoch.height))

    def is_custodian(self, peer: int, voter: int) -> bool:
        """Return whether `peer` may have the fragments of `voter`, and so its whole vote."""
        if (cell := self._epoch.layout.get_cell(voter)) is None:
            return False
        return peer in cell.rule.members or peer in self.iterate_successors(cell)

    def has_exhausted_recoveries(self, voter: int) -> bool:
        """Return whether the open round has recovered the vote `MAX_RECOVERY_COUNT` times."""
        recoveries = (
            list_recoveries(self._history, self._epoch.height, voter) if self.is_released else []
        )
        return len(recoveries) >= MAX_RECOVERY_COUNT

    def iterate_successors(self, cell: Cell, first_index: int = 0) -> Iterator[int]:
        """Yield some repairers for each absent holder, starting with the fragment `first_index`.

        A cell that has lost few holders has no successors.
        """
        if not self.is_listed:
            return
        layout, count = self._history.epoch.layout, len(cell.holders)
        present = cell.rule.members & (layout.reachable - layout.leaving)
        if len(present) >= cell.required_fragment_count:
            return
        for index in (*range(first_index, count), *range(first_index)):
            if cell.holders[index] not in present:
                repairers = layout.iterate_repairers(self._epoch.height, cell.index, index)
                yield from islice(repairers, REPAIRER_CHOICE_COUNT)
