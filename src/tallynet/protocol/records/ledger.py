"""Which votes a round counts, and where they are: a pure function of the chain.

A round's *ledger* is a stored sum and the batches that are not yet in it. Their voters are
disjoint, and are the *listed* voters. Within an attempt the ledger only grows. Only an `Abort`
unlists voters, by *releasing* their cells or dropping the sum.

Decisions of formats 1 to 6 need no conversion: a `Final` is one batch without a stored sum, and an
`Abort` releases all of its cells. See journal/decisions/ledger.md.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from functools import reduce

from tallynet.consensus.peer_set import MAX_PEER_INDEX, NO_PEERS, PeerSet
from tallynet.protocol.records.batch import Batch, Release, Sum
from tallynet.protocol.records.cell_log import combine_checksums
from tallynet.protocol.records.decision import Abort, Checkpoint, Decision, Final, Outcome

ALL_CELLS = PeerSet.from_range(0, MAX_PEER_INDEX + 1)  # of any layout


@dataclass(frozen=True)
class Ledger:
    round_number: int
    attempt: int = 1
    is_final: bool = False
    voters: PeerSet = NO_PEERS  # the listed ones; a removal unlists none
    sum: Sum | None = None
    sum_checksum: int = 0  # `combine_checksums` of the batches in `sum`
    batches: tuple[Batch, ...] = ()  # those that are not in `sum`, oldest first; none is empty
    summed_batches: tuple[Batch, ...] = ()  # their votes are erased, and their vote ids stay
    released: Mapping[int, PeerSet] = field(default_factory=dict)  # cells by height, until `Final`
    abandoned: Mapping[int, PeerSet] = field(default_factory=dict)  # voters by released height
    earlier_sums: tuple[Sum, ...] = field(default=(), compare=False)  # those that `sum` extends

    @property
    def summed_batch_count(self) -> int:
        return 0 if self.sum is None else self.sum.batch_count

    @property
    def summed_voters(self) -> PeerSet:
        return reduce(PeerSet.__sub__, (batch.voters for batch in self.batches), self.voters)

    @property
    def checksum(self) -> int:
        """Names the votes of all listed voters."""
        return combine_checksums([self.sum_checksum, *(batch.checksum for batch in self.batches)])

    @property
    def needed_heights(self) -> set[int]:
        """The decided heights whose votes must not be deleted."""
        return {batch.height for batch in self.batches}.union(self.released)

    @property
    def has_recovered_batch(self) -> bool:
        """Such a batch may have a single copy, so no `Final` is valid until a sum has it."""
        return bool(self.recovered_batches)

    @property
    def recovered_batches(self) -> tuple[Batch, ...]:
        return tuple(batch for batch in self.batches if batch.is_recovered)

    def find_batch_voters(self, height: int) -> PeerSet:
        voters = (batch.voters for batch in self.batches if batch.height == height)
        return reduce(PeerSet.__or__, voters, NO_PEERS)

    def can_record(self, stored: Sum) -> bool:
        """Return whether `stored` extends the sum. An abort renumbers the batches, and voids it."""
        added_count = stored.batch_count - self.summed_batch_count
        return stored.attempt == self.attempt and 0 < added_count <= len(self.batches)


def count_batches(ledger: Ledger) -> int:
    """Count those that are in the sum too."""
    return ledger.summed_batch_count + len(ledger.batches)


def compute_ledger(round_number: int, decisions: Iterable[Decision]) -> Ledger:
    """`decisions` ascend, and include those that belong to the round or record its sum."""
    return reduce(apply_decision, decisions, Ledger(round_number))


def apply_decision(ledger: Ledger, decision: Decision) -> Ledger:
    """A decision records its sums, releases cells, adds its batches, and then voids sums."""
    ledger = record_sums(ledger, decision.stored)
    if decision.round_number == ledger.round_number:
        ledger = _apply_outcome(ledger, decision)
    return void_sum(ledger) if ledger.round_number in decision.voided_sums else ledger


def _apply_outcome(ledger: Ledger, decision: Decision) -> Ledger:
    outcome = decision.outcome
    if isinstance(outcome, Final):
        ledger = add_batches(ledger, [build_final_batch(ledger, decision.height, outcome)])
        return replace(ledger, is_final=True, released={})
    if isinstance(outcome, Abort):
        ledger = release_votes(ledger, decision.height, outcome)
        if decision.resets_codec:  # nothing can decode the votes of this or an earlier height
            return replace(ledger, voters=ledger.summed_voters, batches=(), released={})
    return add_batches(ledger, list_batches(outcome))


def list_batches(outcome: Outcome) -> tuple[Batch, ...]:
    """Return those that a `Checkpoint` or an `Abort` adds."""
    if isinstance(outcome, Checkpoint):
        return (outcome.batch, *outcome.recovered)
    return (outcome.batch,) if isinstance(outcome, Abort) and outcome.batch is not None else ()


def build_own_batch(ledger: Ledger, decision: Decision) -> Batch | None:
    """Return the closed sets of its own height that `decision` lists. `ledger` precedes it."""
    if isinstance(outcome := decision.outcome, Final):
        return build_final_batch(ledger, decision.height, outcome)
    return outcome.batch if isinstance(outcome, Abort | Checkpoint) else None


def release_batches(ledger: Ledger) -> tuple[Release, ...]:
    """Return the releases by which an `Abort` unlists every batch."""
    cells: dict[int, PeerSet] = defaultdict(PeerSet)  # by height, which can have several batches
    for batch in ledger.batches:
        cells[batch.height] |= PeerSet.from_indices(batch.closed_set_checksums)
    return tuple(Release(h, cells[h], ledger.find_batch_voters(h)) for h in sorted(cells))


def build_final_batch(ledger: Ledger, height: int, final: Final) -> Batch:
    checksums = dict(enumerate(final.closed_set_checksums))
    return Batch(height, final.participants - ledger.voters, checksums)


def record_sums(ledger: Ledger, sums: Iterable[Sum]) -> Ledger:
    """Skip those of other rounds."""
    own_sums = (stored for stored in sums if stored.round_number == ledger.round_number)
    return reduce(record_sum, own_sums, ledger)


def record_sum(ledger: Ledger, stored: Sum) -> Ledger:
    if not ledger.can_record(stored):
        return ledger
    added_count = stored.batch_count - ledger.summed_batch_count
    added = (batch.checksum for batch in ledger.batches[:added_count])
    checksum = combine_checksums([ledger.sum_checksum, *added])
    return replace(
        ledger,
        sum=stored,
        earlier_sums=(*ledger.earlier_sums, *filter(None, [ledger.sum])),
        sum_checksum=checksum,
        batches=ledger.batches[added_count:],
        summed_batches=ledger.summed_batches + ledger.batches[:added_count],
    )


def void_sum(ledger: Ledger) -> Ledger:
    """Return to the previous sum. The same voters stay listed."""
    earlier = ledger.earlier_sums[-1] if ledger.earlier_sums else None
    count = 0 if earlier is None else earlier.batch_count
    return replace(
        ledger,
        sum=earlier,
        earlier_sums=ledger.earlier_sums[:-1],
        sum_checksum=combine_checksums(batch.checksum for batch in ledger.summed_batches[:count]),
        batches=ledger.summed_batches[count:] + ledger.batches,
        summed_batches=ledger.summed_batches[:count],
    )


def add_batches(ledger: Ledger, batches: Iterable[Batch]) -> Ledger:
    added = tuple(batch for batch in batches if batch.voters)
    voters = reduce(PeerSet.__or__, (batch.voters for batch in added), ledger.voters)
    return replace(ledger, voters=voters, batches=ledger.batches + added)


def release_votes(ledger: Ledger, height: int, abort: Abort) -> Ledger:
    """Return the ledger of the next attempt, without the batches that `abort` adds."""
    batches, released, abandoned = ledger.batches, dict(ledger.released), dict(ledger.abandoned)
    for release in abort.released:
        batches = tuple(_remove_cells(batch, release) for batch in batches)
        released[release.height] = released.get(release.height, NO_PEERS) | release.cells
        abandoned[release.height] = abandoned.get(release.height, NO_PEERS) | release.abandoned
    if abort.batch is None:
        released[height] = ALL_CELLS
    emptied = Ledger(
        ledger.round_number, ledger.attempt + 1, released=released, abandoned=abandoned
    )
    if not abort.drops_sum:
        voters = ledger.summed_voters
        emptied = replace(
            emptied,
            voters=voters,
            sum=ledger.sum,
            earlier_sums=ledger.earlier_sums,
            sum_checksum=ledger.sum_checksum,
            summed_batches=ledger.summed_batches,
        )
    return add_batches(emptied, batches)


def _remove_cells(batch: Batch, release: Release) -> Batch:
    if batch.height != release.height:
        return batch
    voters = set(release.voters) if batch.is_recovered else ()
    return Batch(
        batch.height,
        batch.voters - release.voters,
        {i: value for i, value in batch.closed_set_checksums.items() if i not in release.cells},
        {voter: vote_id for voter, vote_id in batch.vote_ids.items() if voter not in voters},
    )
