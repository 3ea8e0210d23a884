"""The batches of removals in a `ChangeRequest`, and the bound on their size."""

from collections.abc import Iterable
from itertools import accumulate
from typing import NamedTuple

from msgspec.structs import replace

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Removal
from tallynet.protocol.messages.membership import ChangeRequest
from tallynet.protocol.records.serialization import RemoteProtocolError

# Of all batches in a request or a decision. The HTTP API accepts no batch above 8 MiB.
MAX_BATCH_LIST_BYTES = 16 * 2**20
_ENCODING_OVERHEAD_BYTES = 16  # of a removal or a peer set


class RequestedBatch(NamedTuple):
    peers: PeerSet
    removals: tuple[Removal, ...]  # those that a decision has yet to record
    is_dry_run: bool = False  # it gets a verdict, and enters no decision

    def estimate_bytes(self) -> int:
        content_bytes = sum(len(item.signature) + len(item.public_key) for item in self.removals)
        overhead_bytes = _ENCODING_OVERHEAD_BYTES * (1 + len(self.removals))
        return self.peers.byte_count + content_bytes + overhead_bytes


def select_batches(batches: Iterable[RequestedBatch]) -> list[RequestedBatch]:
    """Return the distinct `batches` that fit `MAX_BATCH_LIST_BYTES`; the others wait.

    The order is kept, except that recorded batches, which need only a verdict, come last.
    """
    selected, total_bytes = [], 0
    for batch in sorted(dict.fromkeys(batches), key=lambda batch: not batch.removals):
        if total_bytes + (byte_count := batch.estimate_bytes()) <= MAX_BATCH_LIST_BYTES:
            selected.append(batch)
            total_bytes += byte_count
    return selected


def attach_batches(request: ChangeRequest, batches: Iterable[RequestedBatch]) -> ChangeRequest:
    """Return `request` with those of `batches` that `select_batches` returns."""
    selected = select_batches(batches)
    return replace(
        request,
        removals=[removal for batch in selected for removal in batch.removals],
        batches=tuple(batch.peers for batch in selected),
        removal_counts=tuple(len(batch.removals) for batch in selected),
        dry_run_flags=tuple(batch.is_dry_run for batch in selected),
    )


def extract_batches(request: ChangeRequest) -> list[RequestedBatch]:
    """Invert `attach_batches`. The removals of a request without `batches` are one batch."""
    removals, counts = tuple(request.removals), request.removal_counts
    if removals and not request.batches:
        return [RequestedBatch(PeerSet.from_indices(item.index for item in removals), removals)]
    if (len(counts), sum(counts)) != (len(request.batches), len(removals)):
        raise RemoteProtocolError("removal_counts does not match batches and removals")
    if len(request.dry_run_flags) != len(counts):
        raise RemoteProtocolError("dry_run_flags does not match batches")
    columns = zip(request.batches, counts, accumulate(counts), request.dry_run_flags, strict=True)
    return [
        RequestedBatch(peers, removals[stop - count : stop], is_dry_run)
        for peers, count, stop, is_dry_run in columns
    ]
