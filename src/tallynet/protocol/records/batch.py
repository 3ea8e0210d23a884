"""The parts of a round's ledger, as decisions name them. See ledger.py for their effects."""

from msgspec import Struct, field

from tallynet.consensus.messages import Natural
from tallynet.consensus.peer_set import NO_PEERS, PeerIndex, PeerSet
from tallynet.protocol.records.cell_log import (
    Admissions,
    combine_checksums,
    compute_closed_set_checksum,
)

EMPTY_SET_CHECKSUM = compute_closed_set_checksum({})


class Batch(Struct, frozen=True, array_like=True):
    """Votes that are counted where they lie: on the holders of the layout of `height`."""

    height: Natural
    voters: PeerSet
    closed_set_checksums: dict[PeerIndex, Natural]  # by cell; any other cell contributes nothing
    # Only of a *recovered* batch, whose cells have not closed: the union of its closed sets.
    vote_ids: Admissions = field(default_factory=dict)

    @property
    def is_recovered(self) -> bool:
        return bool(self.vote_ids)

    @property
    def checksum(self) -> int:
        """Names the batch's votes. It differs between the batches of one height."""
        return combine_checksums(self.closed_set_checksums.values())

    @property
    def nonempty_cells(self) -> PeerSet:
        """The cells whose holders a count of the batch needs."""
        checksums = self.closed_set_checksums.items()
        return PeerSet.from_indices(i for i, value in checksums if value != EMPTY_SET_CHECKSUM)


class Release(Struct, frozen=True, array_like=True):
    """Cells of `height` that cannot be closed or counted."""

    height: Natural
    cells: PeerSet
    voters: PeerSet  # those of `cells` that the ledger's batches of `height` have listed
    abandoned: PeerSet = NO_PEERS  # their fragments are corrupt, so no decision recovers them


class Sum(Struct, frozen=True, array_like=True):
    """The stored tally of the first `batch_count` batches of a round."""

    round_number: Natural
    attempt: Natural  # in which it was computed
    batch_count: Natural
    manifest_hash: bytes
