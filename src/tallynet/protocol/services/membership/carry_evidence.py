"""Whether a poll proves that leaving servers have no acknowledged vote of an aborted attempt."""

from functools import cached_property

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.placement.aborted_layout import AbortedLayout
from tallynet.protocol.records.handover import HandoverEvidence


class CarryEvidence:
    """It is valid for the height at which it is created."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._epoch = history.epoch

    def is_carried(self, peers: PeerSet, responders: PeerSet, evidence: HandoverEvidence) -> bool:
        """Return whether each cell's leader has ended its searches, or no vote was admitted."""
        if self._are_cells_settled(evidence):
            return True
        return not (evidence.has_aborted_votes or self.is_blocked(peers, responders, evidence))

    def is_blocked(self, peers: PeerSet, responders: PeerSet, evidence: HandoverEvidence) -> bool:
        """Return whether a silent holder can have a vote that no responder has."""
        if self._are_cells_settled(evidence):
            return False
        if evidence.has_aborted_votes:  # their holders have started the leaders
            return evidence.has_blocked_votes
        silent = self._epoch.registry.acceptors - responders
        intact = responders - evidence.lacking_logs
        # A commit is on a majority of the holders, so any half of them includes one that has it.
        return bool(silent) and any(
            holders & silent
            and 2 * len(holders & intact) < len(holders)
            and not self._was_carried(holders)
            for holders in self._list_old_holders(peers)
        )

    def _was_carried(self, holders: PeerSet) -> bool:
        """Return whether an earlier removal has needed the same evidence for this cell."""
        removed = holders - self._epoch.registry.indices
        return any(not self._history.read_removal(peer).is_loss_confirmed for peer in removed)

    def _are_cells_settled(self, evidence: HandoverEvidence) -> bool:
        layout = self._epoch.layout
        cells = {cell.index for p in evidence.settled_leaders if (cell := layout.get_cell(p))}
        return len(cells) == len(layout.cells)

    def _list_old_holders(self, peers: PeerSet) -> set[PeerSet]:
        """Return the holders of each cell of an aborted attempt in which one of `peers` held."""
        return {
            cell.rule.members
            for layout in self._old_layouts
            for peer in peers & layout.servers
            if (cell := layout.get_cell(peer)) is not None and peer in cell.rule.members
        }

    @cached_property
    def _old_layouts(self) -> list[AbortedLayout]:
        return [self._history.load_aborted_layout(h) for h in self._epoch.aborted_heights]
