"""What a poll's inventory says about the votes of released cells: which can be recovered.

A voter that has lost its disk can leave fragments of several vectors. The logs then decide, since
the newest one has every acknowledged vote. A vector that no log admits counts only if no log admits
another: the holders that logged an acknowledged vote may all be lost.
"""

from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.placement.released_layout import ReleasedCell
from tallynet.protocol.records.batch import Batch
from tallynet.protocol.records.cell_log import Admissions, compute_closed_set_checksum
from tallynet.protocol.records.decision import Abort, Checkpoint, Decision
from tallynet.protocol.records.inventory import Inventory, StoredVote

# Of a vote that the inventories show, but that its fragments do not rebuild.
MAX_RECOVERY_COUNT = 3


def list_recoveries(history: History, height: int, voter: int) -> list[Decision]:
    """Return the checkpoints that have recovered the vote that `voter` has cast at `height`."""
    return [
        decision
        for decision in map(history.get_decision, range(height, history.height))
        if isinstance(outcome := decision.outcome, Checkpoint)
        and any(batch.height == height and voter in batch.vote_ids for batch in outcome.recovered)
    ]


class ReleasedVotes:
    """It is valid for the height at which it is created."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._epoch = history.epoch
        self._inventory: Inventory = ()  # the one that the next three fields describe
        self._recoverable: list[tuple[StoredVote, ReleasedCell]] = []
        self._recoverable_voters = NO_PEERS
        self._incomplete_holders = NO_PEERS  # of the logged votes that have too few fragments

    def is_holder(self, peer: int) -> bool:
        """Return whether `peer` belongs to a released cell, and so can have a vote of it."""
        return peer in self._holders

    def select_awaited_holders(self, silent: PeerSet, inventory: Inventory) -> PeerSet:
        """Return the holders among `silent`, if the others may lack an acknowledged vote."""
        self._examine_inventory(inventory)
        return self.select_silent_holders(silent) | (self._incomplete_holders & silent)

    def select_silent_holders(self, silent: PeerSet) -> PeerSet:
        """Return the holders among `silent`, if only they may know of a vote."""
        return self._holders & silent if self.has_silent_cell(silent) else NO_PEERS

    def find_recoverable_voters(self, inventory: Inventory) -> PeerSet:
        self._examine_inventory(inventory)
        return self._recoverable_voters

    def build_batches(self, inventory: Inventory, excluded: PeerSet) -> tuple[Batch, ...]:
        """`excluded` are the voters that the same decision lists otherwise."""
        voters = set(self.find_recoverable_voters(inventory) - excluded)
        closed_sets: dict[int, dict[int, Admissions]] = defaultdict(lambda: defaultdict(dict))
        for vote, cell in self._recoverable:
            if vote.voter in voters:
                closed_sets[vote.height][cell.cell_index][vote.voter] = vote.vote_id
        return tuple(_build_batch(*item) for item in sorted(closed_sets.items()))

    def has_silent_cell(self, silent: PeerSet) -> bool:
        """Return whether the holders among `silent` can be the only ones that have a vote."""
        if self._holders_of_unlisted_votes & silent:
            return True
        registered = self._epoch.registry.indices
        holder_sets = (cell.rule.members & registered for cell in self._iterate_cells())
        return any(2 * len(holders & silent) > len(holders) for holders in holder_sets)

    def blocks_removal(
        self, peers: PeerSet, responders: PeerSet, inventory: Inventory, wiped: PeerSet
    ) -> bool:
        """Return whether a silent holder can have a vote that the removal of `peers` would lose.

        The `responders` among `wiped` have lost their logs of a released height.
        """
        silent, intact = self._epoch.registry.acceptors - responders, responders - wiped
        self._examine_inventory(inventory)
        if self._incomplete_holders & silent:
            return True
        # A commit is on a majority of the holders, so any half of them includes one that has it.
        return bool(silent) and any(
            holders & peers
            and holders & silent
            and 2 * len(holders & intact) < len(holders)
            and not self._has_earlier_removal(holders)
            for holders in {cell.rule.members for cell in self._iterate_cells()}
        )

    @cached_property
    def _holders(self) -> PeerSet:
        return PeerSet.from_indices(p for cell in self._iterate_cells() for p in cell.rule.members)

    @cached_property
    def _holders_of_unlisted_votes(self) -> PeerSet:
        """Those of the votes that an abort has taken out of the ledger, and that are still out."""
        epoch, ledger, holders = self._epoch, self._epoch.ledger, NO_PEERS
        unlisted = epoch.registry.indices - ledger.voters
        for height in range(min(ledger.released, default=epoch.height), epoch.height):
            outcome = self._history.get_decision(height).outcome
            for release in outcome.released if isinstance(outcome, Abort) else ():
                abandoned = ledger.abandoned.get(release.height, NO_PEERS)
                if voters := (release.voters & unlisted) - abandoned:
                    for cell in self._history.load_released_layout(release.height).cells:
                        if cell.voters & voters:
                            holders |= cell.rule.members
        return holders

    def _has_earlier_removal(self, holders: PeerSet) -> bool:
        """Return whether an earlier removal has needed the same evidence for this cell."""
        removed = holders - self._epoch.registry.indices
        return any(not self._history.read_removal(peer).is_loss_confirmed for peer in removed)

    def _iterate_cells(self) -> Iterator[ReleasedCell]:
        for height, indices in self._epoch.ledger.released.items():
            cells = self._history.load_released_layout(height).cells
            yield from (cell for cell in cells if cell.cell_index in indices)

    def _examine_inventory(self, inventory: Inventory) -> None:
        if inventory is self._inventory:
            return
        self._inventory, self._recoverable, self._incomplete_holders = inventory, [], NO_PEERS
        for votes in self._group_by_voter(inventory):
            logged = [(vote, cell) for vote, cell in votes if vote.log_ballot is not None]
            logged.sort(key=lambda item: (item[0].height, item[0].log_ballot), reverse=True)
            if logged:  # the same vector can have more fragments at a height that never logged it
                ids = list(dict.fromkeys(vote.vote_id for vote, _ in logged))
                votes = [item for vote_id in ids for item in votes if item[0].vote_id == vote_id]
            complete = (item for item in votes if self._is_complete(item[0]))
            if (selected := next(complete, None)) is not None:
                self._recoverable.append(selected)
            elif logged:
                self._incomplete_holders |= logged[0][1].rule.members
        self._recoverable_voters = PeerSet.from_indices(v.voter for v, _ in self._recoverable)

    def _group_by_voter(self, inventory: Inventory) -> list[list[tuple[StoredVote, ReleasedCell]]]:
        """Omit what no decision may recover. Each group has the most fragments first."""
        epoch, ledger = self._epoch, self._epoch.ledger
        unlisted = epoch.registry.indices - ledger.voters
        groups = defaultdict(list)
        for vote in sorted(inventory, key=lambda vote: (-len(vote.fragment_indices), vote[:3])):
            is_abandoned = vote.voter in ledger.abandoned.get(vote.height, NO_PEERS)
            if vote.height in ledger.released and vote.voter in unlisted and not is_abandoned:
                cell = self._history.load_released_layout(vote.height).get_cell(vote.voter)
                if cell is not None and cell.cell_index in ledger.released[vote.height]:
                    groups[vote.voter].append((vote, cell))
        return list(groups.values())

    def _is_complete(self, vote: StoredVote) -> bool:
        layout = self._history.load_released_layout(vote.height)
        return len(vote.fragment_indices) >= layout.slice_count


def _build_batch(height: int, closed_sets: dict[int, Admissions]) -> Batch:
    vote_ids = dict(sorted(vote for votes in closed_sets.values() for vote in votes.items()))
    checksums = {i: compute_closed_set_checksum(closed_sets[i]) for i in sorted(closed_sets)}
    return Batch(height, PeerSet.from_indices(vote_ids), checksums, vote_ids)
