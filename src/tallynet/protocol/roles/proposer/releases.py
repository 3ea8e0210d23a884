"""Which cells an `Abort` releases: those that cannot be closed or counted, and no other."""

from collections import defaultdict
from collections.abc import Iterable

from msgspec.structs import replace

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.records.batch import Batch, Release
from tallynet.protocol.records.decision import Abort, AbortCause, Checkpoint
from tallynet.protocol.records.ledger import Ledger, release_batches
from tallynet.protocol.roles.proposer.loss_reports import Loss

# Of one vote. Its fragments may be corrupt, while another of its holders has failed for good.
MAX_RECOVERY_COUNT = 3


def plan_releases(
    abort: Abort,
    history: History,
    ledger: Ledger,
    closed: Batch,
    losses: Iterable[Loss],
    reachable: PeerSet,
) -> Abort:
    """`ledger` has the decision's sum, and `closed` the cells of this height that have closed."""
    abandoned: dict[int, PeerSet] = defaultdict(PeerSet)  # by height
    if abort.cause in (AbortCause.TALLY_TIMEOUT, AbortCause.LOST_LABELS):  # no cell is singled out
        # The poll can reach a holder that no executor reaches. Each recovery would then time out.
        for loss in losses:
            abandoned[loss.height] |= _find_futile_voters(history, ledger, loss, reachable)
        released = (replace(r, abandoned=abandoned[r.height]) for r in release_batches(ledger))
        return replace(abort, released=tuple(released))
    epoch = history.epoch
    cells: dict[int, PeerSet] = defaultdict(PeerSet)  # by height
    for loss in losses:
        cells[loss.height] |= PeerSet.from_indices([loss.cell_index])
        abandoned[loss.height] |= _find_futile_voters(history, ledger, loss, reachable)
        # Its fragments are corrupt, so each inventory would show the vote.
        if loss.voter is not None and not _find_silent_holders(history, loss):
            abandoned[loss.height] |= PeerSet.from_indices([loss.voter])
    for batch in ledger.recovered_batches if abort.cause is AbortCause.UNSTORED_RECOVERY else ():
        cells[batch.height] |= PeerSet.from_indices(batch.closed_set_checksums)
    for index in closed.nonempty_cells:  # its count would cause the next abort
        cell = epoch.layout.cells[index]
        if len(cell.rule.members & reachable) < cell.slice_count:
            cells[epoch.height] |= PeerSet.from_indices([index])
    all_cells = PeerSet.from_range(0, len(epoch.layout.cells))
    cells[epoch.height] |= all_cells - PeerSet.from_indices(closed.closed_set_checksums)
    releases = []
    for height, indices in sorted(cells.items()):
        if voters := ledger.find_batch_voters(height):
            voters &= history.load_released_layout(height).collect_voters(indices)
        if voters or (indices and height == epoch.height):
            releases.append(Release(height, indices, voters, abandoned[height]))
    kept, voters = all_cells - cells[epoch.height], NO_PEERS
    for index in kept:
        voters |= closed.voters & epoch.layout.cells[index].voters
    batch = Batch(
        epoch.height, voters, {index: closed.closed_set_checksums[index] for index in kept}
    )
    return replace(abort, batch=batch if kept else None, released=tuple(releases))


def _find_futile_voters(
    history: History, ledger: Ledger, loss: Loss, reachable: PeerSet
) -> PeerSet:
    """Return those whose votes another recovery would list, and no executor would get.

    A report names one vote. If too few holders have answered, it applies to the whole cell.
    """
    if loss.voter is None or not _has_recovered_vote(ledger.batches, loss):
        return NO_PEERS
    layout, silent = history.load_released_layout(loss.height), _find_silent_holders(history, loss)
    if (cell := layout.get_cell(loss.voter)) is None:
        return NO_PEERS
    # Otherwise a holder that the poll misses too may have stopped since the last recovery.
    polled_count = len(silent & reachable & cell.rule.members)
    is_polled = silent <= reachable or polled_count >= layout.slice_count
    recovery_count = _count_recoveries(history, loss)
    if not is_polled and recovery_count < MAX_RECOVERY_COUNT:
        return NO_PEERS
    # A substitute has a second fragment. One more recovery shows whether the other votes need it.
    fragments_per_holder = 2 if not is_polled and recovery_count == MAX_RECOVERY_COUNT else 1
    if fragments_per_holder * len(cell.rule.members - silent) >= layout.slice_count:
        return PeerSet.from_indices([loss.voter])
    return ledger.find_batch_voters(loss.height) & cell.voters


def _find_silent_holders(history: History, loss: Loss) -> PeerSet:
    """A voter that is no holder is a source too, but no inventory shows its copy."""
    if loss.voter is None or _is_holder(history, loss, loss.voter):
        return loss.silent_sources
    return loss.silent_sources - PeerSet.from_indices([loss.voter])


def _is_holder(history: History, loss: Loss, voter: int) -> bool:
    if not history.epoch.round_height <= loss.height <= history.height:
        return False
    cell = history.load_released_layout(loss.height).get_cell(voter)
    return cell is not None and voter in cell.rule.members


def _count_recoveries(history: History, loss: Loss) -> int:
    outcomes = (history.get_decision(h).outcome for h in range(loss.height, history.height))
    checkpoints = (outcome for outcome in outcomes if isinstance(outcome, Checkpoint))
    return sum(_has_recovered_vote(checkpoint.recovered, loss) for checkpoint in checkpoints)


def _has_recovered_vote(batches: Iterable[Batch], loss: Loss) -> bool:
    return any(batch.height == loss.height and loss.voter in batch.vote_ids for batch in batches)
