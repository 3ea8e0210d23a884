"""The elected leaders that this peer knows of. Each precedes the other candidates of its role."""

import itertools
from collections.abc import Iterable, Iterator

from tallynet.consensus.messages import NO_BALLOT, Ballot
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.placement.layout import HEIGHTS_PER_ROTATION, Cell, Layout
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT

MAX_RATE_RATIO = 2


class Incumbents:
    """A role is the index of a cell, or None for the proposer. Only one height is kept."""

    def __init__(self) -> None:
        self._height = 0
        self._ballots: dict[int | None, Ballot] = {}

    def get_ballot(self, height: int, cell_index: int | None) -> Ballot:
        """Return the ballot of the role's last election, or `NO_BALLOT`."""
        return self._ballots.get(cell_index, NO_BALLOT) if height == self._height else NO_BALLOT

    def add_ballot(self, height: int, cell_index: int | None, ballot: Ballot) -> None:
        if height != self._height:
            self._height, self._ballots = height, {}
        self._ballots[cell_index] = max(ballot, self.get_ballot(height, cell_index))

    def select_demoted(self, layout: Layout, height: int) -> PeerSet:
        """Return `Decision.demoted`, so that elected leaders keep their roles until they rotate."""
        if height == BOOTSTRAP_HEIGHT:  # its elections only show who has started first
            return NO_PEERS
        demoted = layout.demoted if (height + 1) % HEIGHTS_PER_ROTATION else NO_PEERS
        for cell_index, ballot in self._ballots.items() if height == self._height else ():
            candidates = (
                layout.iterate_proposers(height)
                if cell_index is None
                else layout.cells[cell_index].iterate_leaders(height)
            )
            first = next(candidates)
            second = next(filter(first.__ne__, candidates), first)
            demoted -= PeerSet.from_indices([ballot.peer])
            # A slower successor would delay every round by more than a takeover costs.
            get_rate = layout.placement.get_rate
            if first != ballot.peer and get_rate(first) <= MAX_RATE_RATIO * get_rate(second):
                demoted |= PeerSet.from_indices([first])
        return demoted

    def iterate_leaders(self, cell: Cell, height: int) -> Iterator[int]:
        return self.order_candidates(height, cell.index, cell.iterate_leaders(height))

    def iterate_proposers(self, layout: Layout, height: int) -> Iterator[int]:
        return self.order_candidates(height, None, layout.iterate_proposers(height))

    def order_candidates(
        self, height: int, cell_index: int | None, candidates: Iterable[int]
    ) -> Iterator[int]:
        if (ballot := self.get_ballot(height, cell_index)) == NO_BALLOT:
            return iter(candidates)
        return itertools.chain([ballot.peer], filter(ballot.peer.__ne__, candidates))
