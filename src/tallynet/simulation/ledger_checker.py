"""Follows each round's ledger vote by vote, and checks every decision against it.

It reads the fields of the decisions and the fsynced logs and fragments, and uses none of the
protocol's ledger code. These are the invariants; deletion_checker.py checks the fourth.

1. The sum and the batches have disjoint voters, and the tally is their total.
2. Within an attempt the ledger only grows, and a `Checkpoint` or `Final` lists every admitted vote.
3. An admitted voter of an ended height is listed, or is in a cell or a sum that an `Abort` names.
4. Nothing listed is deleted before a decision names its stored replacement.
5. A decision voids only a sum that the servers' disks cannot rebuild.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.records.batch import Batch, Release, Sum
from tallynet.protocol.records.cell_log import Admissions, VoteId
from tallynet.protocol.records.decision import Abort, Checkpoint, Decision, Final
from tallynet.simulation.chain import Chain
from tallynet.simulation.ledger import Ledger
from tallynet.simulation.node import Node
from tallynet.simulation.stored_blobs import read_sum_indices
from tallynet.simulation.violation import ViolationError


class ListedBatch(NamedTuple):
    height: int
    votes: Admissions
    is_recovered: bool = False


@dataclass
class ListedRound:
    attempt: int = 1
    stored: Sum | None = None
    earlier_sums: list[Sum | None] = field(default_factory=list)  # a voiding returns to the last
    summed: list[ListedBatch] = field(default_factory=list)
    unsummed: list[ListedBatch] = field(default_factory=list)
    released_cells: set[tuple[int, int]] = field(default_factory=set)  # (height, cell index)
    # By attempt: each (voter, vote id) that the ledger has listed at one of its heights.
    attempt_votes: defaultdict[int, set[tuple[int, VoteId]]] = field(
        default_factory=lambda: defaultdict(set)
    )

    @property
    def votes(self) -> Admissions:
        return merge_votes(self.summed + self.unsummed)


def merge_votes(batches: Iterable[ListedBatch]) -> Admissions:
    return {voter: vote_id for batch in batches for voter, vote_id in batch.votes.items()}


class LedgerChecker:
    def __init__(self, chain: Chain, synced: Ledger, nodes: Mapping[int, Node]) -> None:
        self.rounds: defaultdict[int, ListedRound] = defaultdict(ListedRound)
        self.on_sum: list[Callable[[Sum, Admissions], None]] = []
        self._chain = chain
        self._synced = synced
        self._nodes = nodes
        chain.on_decision.append(self._check_decision)

    def _check_decision(self, decision: Decision) -> None:
        for stored in decision.stored:
            self._record_sum(stored)
        listed, outcome = self.rounds[decision.round_number], decision.outcome
        cell_indices = range(len(self._chain.get_epoch(decision.height).layout.cells))
        if isinstance(outcome, Final):
            self._add_batch(listed, self._read_closed_sets(decision.height, cell_indices))
            self._check_final(listed, decision, outcome)
        elif isinstance(outcome, Abort):
            self._apply_abort(listed, decision, outcome)
        if isinstance(outcome, Abort | Checkpoint):
            self._apply_batches(listed, decision, outcome)
        for round_number in decision.voided_sums:
            self._void_sum(round_number, decision.height)
        listed.attempt_votes[listed.attempt].update(listed.votes.items())

    def _record_sum(self, stored: Sum) -> None:
        listed = self.rounds[stored.round_number]
        added_count = stored.batch_count - len(listed.summed)
        if stored.attempt != listed.attempt:
            detail = f"{stored} is recorded in attempt {listed.attempt}"
            raise ViolationError("ledger_sum", detail)
        if not 0 < added_count <= len(listed.unsummed):
            detail = f"{stored} does not extend {listed.stored} by listed batches"
            raise ViolationError("ledger_sum", detail)
        listed.earlier_sums.append(listed.stored)
        listed.stored = stored
        listed.summed += listed.unsummed[:added_count]
        del listed.unsummed[:added_count]
        for listener in self.on_sum:
            listener(stored, merge_votes(listed.summed))

    def _void_sum(self, round_number: int, height: int) -> None:
        listed = self.rounds[round_number]
        if listed.stored is None:
            raise ViolationError("ledger_sum", f"round {round_number} has no sum to void")
        servers = self._chain.get_epoch(height).registry.servers
        if read_sum_indices((self._nodes[peer] for peer in servers), listed.stored) is not None:
            detail = f"height {height} voids {listed.stored}, which {servers} can rebuild"
            raise ViolationError("ledger_voiding", detail)
        listed.stored = listed.earlier_sums.pop()
        count = 0 if listed.stored is None else listed.stored.batch_count
        listed.unsummed[:0] = listed.summed[count:]
        del listed.summed[count:]

    def _apply_abort(self, listed: ListedRound, decision: Decision, abort: Abort) -> None:
        listed.attempt += 1
        for release in abort.released:
            self._release_cells(listed, release)
        if abort.batch is None:
            cells = self._chain.get_epoch(decision.height).layout.cells
            listed.released_cells.update((decision.height, index) for index in range(len(cells)))
        if abort.drops_sum:
            listed.stored, listed.earlier_sums, listed.summed = None, [], []

    def _release_cells(self, listed: ListedRound, release: Release) -> None:
        cells = self._chain.get_epoch(release.height).layout.cells
        voters = {voter for index in release.cells for voter in cells[index].voters}
        unlisted: set[int] = set()
        for batch in listed.unsummed:
            for voter in voters & batch.votes.keys() if batch.height == release.height else ():
                del batch.votes[voter]
                unlisted.add(voter)
        if unlisted != set(release.voters):
            raise ViolationError("ledger_release", f"{release} unlists {sorted(unlisted)}")
        listed.unsummed = [batch for batch in listed.unsummed if batch.votes]
        listed.released_cells.update((release.height, index) for index in release.cells)

    def _apply_batches(
        self, listed: ListedRound, decision: Decision, outcome: Abort | Checkpoint
    ) -> None:
        if isinstance(outcome, Abort) and decision.resets_codec:  # no vote can be decoded
            listed.unsummed, listed.released_cells = [], set()
            return
        kept_cells = () if outcome.batch is None else outcome.batch.closed_set_checksums.keys()
        for index in range(len(self._chain.get_epoch(decision.height).layout.cells)):
            if (index in kept_cells) == ((decision.height, index) in listed.released_cells):
                detail = f"cell {index} is not either kept or released by {decision}"
                raise ViolationError("ledger_accounting", detail)
        if outcome.batch is not None:
            batch = self._read_closed_sets(decision.height, kept_cells)
            self._check_voters(batch.votes, outcome.batch.voters, decision)
            self._add_batch(listed, batch)
        for recovered in outcome.recovered if isinstance(outcome, Checkpoint) else ():
            self._check_voters(recovered.vote_ids, recovered.voters, decision)
            self._check_recovered_batch(listed, recovered)
            self._add_batch(listed, ListedBatch(recovered.height, dict(recovered.vote_ids), True))

    def _read_closed_sets(self, height: int, cell_indices: Iterable[int]) -> ListedBatch:
        """`InvariantChecker` ensures that a closed set has every admitted vote of its cell."""
        closed_sets = self._synced.heights[height].closed_sets
        votes = (vote for index in cell_indices for vote in closed_sets[index][1].items())
        return ListedBatch(height, dict(votes))

    def _add_batch(self, listed: ListedRound, batch: ListedBatch) -> None:
        if doubled := sorted(batch.votes.keys() & listed.votes.keys()):
            detail = f"a batch of height {batch.height} lists the voters {doubled} a second time"
            raise ViolationError("ledger_disjoint", detail)
        if batch.votes:
            listed.unsummed.append(batch)

    def _check_voters(self, votes: Admissions, voters: PeerSet, decision: Decision) -> None:
        if sorted(votes) != list(voters):
            detail = f"the votes are those of {sorted(votes)}, not of {voters}, in {decision}"
            raise ViolationError("exact_tally", detail)

    def _check_recovered_batch(self, listed: ListedRound, batch: Batch) -> None:
        layout = self._chain.get_epoch(batch.height).layout
        for vote in batch.vote_ids.items():
            subject = f"the recovered vote of peer {vote[0]} at height {batch.height}"
            cell = layout.get_cell(vote[0])
            if cell is None or (batch.height, cell.index) not in listed.released_cells:
                raise ViolationError("ledger_recovery", f"{subject} is in no released cell")
            indices = {index for _, index in self._synced.heights[batch.height].fragments[vote]}
            if len(indices) < layout.slice_count:
                raise ViolationError("ledger_recovery", f"{subject} has the fragments {indices}")

    def _check_final(self, listed: ListedRound, decision: Decision, final: Final) -> None:
        self._check_voters(listed.votes, final.participants, decision)
        if any(batch.is_recovered for batch in listed.unsummed):
            detail = f"no stored sum has the recovered votes of {decision}"
            raise ViolationError("ledger_recovery", detail)
        listed.released_cells.clear()
