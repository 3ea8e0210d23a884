"""Which cells an `Abort` releases: those that cannot be closed or counted, and no other."""

import math
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.released_votes import MAX_RECOVERY_COUNT, list_recoveries
from tallynet.protocol.records.batch import Batch, Release
from tallynet.protocol.records.decision import Abort, AbortCause, Checkpoint
from tallynet.protocol.records.ledger import Ledger, release_batches
from tallynet.protocol.roles.proposer.loss_reports import Loss


class LossVerdict(NamedTuple):
    """What the proposer knew when it confirmed the losses. A holder can return after that."""

    reachable: PeerSet
    expiry_age_seconds: float = -math.inf  # recoveries that began up to this quorum age have ended
    is_storage_overdue: bool = False  # no majority of the servers has stored the recovered votes


def plan_releases(
    abort: Abort,
    history: History,
    ledger: Ledger,
    closed: Batch,
    losses: Iterable[Loss],
    reachable: PeerSet,
    verdict: LossVerdict,
) -> Abort:
    """`ledger` has the decision's sum, and `closed` the cells of this height that have closed."""
    abandoned: dict[int, PeerSet] = defaultdict(PeerSet)  # by height
    if abort.cause in (AbortCause.TALLY_TIMEOUT, AbortCause.LOST_LABELS):  # no cell is singled out
        # The poll can reach a holder that no executor reaches. Each recovery would then time out.
        for loss in losses:
            abandoned[loss.height] |= _find_futile_voters(history, ledger, loss, verdict)
        released = (replace(r, abandoned=abandoned[r.height]) for r in release_batches(ledger))
        return replace(abort, released=tuple(released))
    epoch = history.epoch
    cells: dict[int, PeerSet] = defaultdict(PeerSet)  # by height
    for loss in losses:
        cells[loss.height] |= PeerSet.from_indices([loss.cell_index])
        if loss.voter is None or _find_silent_holders(history, loss):
            abandoned[loss.height] |= _find_futile_voters(history, ledger, loss, verdict)
        # Each inventory would show corrupt fragments. Absent ones can return before the decision.
        elif (
            loss.is_corrupt
            or len(list_recoveries(history, loss.height, loss.voter)) >= MAX_RECOVERY_COUNT
        ):
            abandoned[loss.height] |= PeerSet.from_indices([loss.voter])
    for batch in ledger.recovered_batches if abort.cause is AbortCause.UNSTORED_RECOVERY else ():
        cells[batch.height] |= PeerSet.from_indices(batch.closed_set_checksums)
        abandoned[batch.height] |= batch.voters if verdict.is_storage_overdue else NO_PEERS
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
    history: History, ledger: Ledger, loss: Loss, verdict: LossVerdict
) -> PeerSet:
    """Return the recovered votes whose holders have kept the round waiting for too long.

    A report names one vote. If too few holders have answered, it applies to the whole cell.
    """
    if loss.voter is None or not loss.is_recovered(ledger):
        return NO_PEERS
    layout, silent = history.load_released_layout(loss.height), _find_silent_holders(history, loss)
    if (cell := layout.get_cell(loss.voter)) is None:
        return NO_PEERS
    # Otherwise a holder that the poll misses too may have stopped since the last recovery.
    polled_count = len(silent & verdict.reachable & cell.rule.members)
    is_polled = silent <= verdict.reachable or polled_count >= layout.slice_count
    if not (is_polled or _has_recovery_expired(history, loss.height, loss.voter, verdict)):
        return NO_PEERS
    fragments_per_holder = 1 if is_polled else 2  # a substitute has a second fragment
    if fragments_per_holder * len(cell.rule.members - silent) >= layout.slice_count:
        return PeerSet.from_indices([loss.voter])
    return ledger.find_batch_voters(loss.height) & cell.voters


def _has_recovery_expired(history: History, height: int, voter: int, verdict: LossVerdict) -> bool:
    """Count only recoveries after the round had enough other votes, since no other delays it.

    Several must have failed, so that a proposer with a wrong clock cannot end the first.
    """
    ages = [
        decision.quorum_age_ms / 1000
        for decision in list_recoveries(history, height, voter)
        if isinstance(decision.outcome, Checkpoint) and decision.outcome.straggler_age_ms
    ]
    return len(ages) >= MAX_RECOVERY_COUNT and ages[0] <= verdict.expiry_age_seconds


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
