"""What an acceptor requires of a decision's effect on the ledger, whoever proposes it."""

from collections.abc import Callable

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.placement.released_layout import ReleasedLayout
from tallynet.protocol.records.batch import Batch, Release
from tallynet.protocol.records.decision import Abort, Checkpoint, Decision, Final
from tallynet.protocol.records.ledger import Ledger, build_own_batch, record_sums
from tallynet.protocol.records.serialization import RemoteProtocolError

LayoutSource = Callable[[int], ReleasedLayout]  # by height, in the open round


def check_ledger_changes(epoch: Epoch, decision: Decision, load_layout: LayoutSource) -> None:
    """Raise `RemoteProtocolError` if `decision` doubles a voter, or drops one without a release."""
    ledger, outcome = record_sums(epoch.ledger, decision.stored), decision.outcome
    unlisted = epoch.registry.indices - ledger.voters
    if isinstance(outcome, Final) and not ledger.voters <= outcome.participants:
        raise RemoteProtocolError("a listed voter is no participant")
    if isinstance(outcome, Final) and ledger.has_recovered_batch:
        raise RemoteProtocolError("a recovered batch is in no stored sum")
    if isinstance(outcome, Abort):
        _check_releases(epoch, ledger, outcome, load_layout)
    if (batch := build_own_batch(ledger, decision)) is not None:
        _check_own_batch(epoch, batch, outcome.released if isinstance(outcome, Abort) else ())
        unlisted = _remove_voters(unlisted, batch)
    for batch in outcome.recovered if isinstance(outcome, Checkpoint) else ():
        cells = PeerSet.from_indices(batch.closed_set_checksums)
        if not (cells and cells <= ledger.released.get(batch.height, NO_PEERS)):
            raise RemoteProtocolError("a recovered batch names a cell that is not released")
        voters = load_layout(batch.height).collect_voters(cells)
        if not PeerSet.from_indices(batch.vote_ids) == batch.voters <= voters:
            raise RemoteProtocolError("the vote ids of a recovered batch do not fit its cells")
        unlisted = _remove_voters(unlisted, batch)


def _check_own_batch(epoch: Epoch, batch: Batch, releases: tuple[Release, ...]) -> None:
    if batch.height != epoch.height or batch.is_recovered:
        raise RemoteProtocolError(f"the batch is not the closed sets of height {epoch.height}")
    released = [index for item in releases if item.height == epoch.height for index in item.cells]
    if sorted([*batch.closed_set_checksums, *released]) != list(range(len(epoch.layout.cells))):
        raise RemoteProtocolError("the decision does not name the closed set of every cell")
    if any(batch.voters & epoch.layout.cells[index].voters for index in released):
        raise RemoteProtocolError("the batch has a voter of a released cell")


def _check_releases(epoch: Epoch, ledger: Ledger, abort: Abort, load_layout: LayoutSource) -> None:
    for release in abort.released:
        if not epoch.round_height <= release.height <= epoch.height:
            raise RemoteProtocolError(f"height {release.height} is released, but not of the round")
        listed = ledger.find_batch_voters(release.height)
        if listed and (listed & load_layout(release.height).collect_voters(release.cells)) != (
            release.voters
        ):
            raise RemoteProtocolError("a release does not name the listed voters of its cells")


def _remove_voters(unlisted: PeerSet, batch: Batch) -> PeerSet:
    if not batch.voters <= unlisted:
        raise RemoteProtocolError("a voter of a batch is not registered, or is listed already")
    return unlisted - batch.voters
