"""A vote on its way from its voter to the holders of its cell."""

from typing import Annotated, NamedTuple

from msgspec import Meta

from tallynet.consensus.messages import Natural
from tallynet.consensus.peer_set import PeerIndex, PeerSet
from tallynet.protocol.messages.base import AttemptMessage
from tallynet.protocol.records.cell_log import NewVoteId, VoteId
from tallynet.protocol.records.progress import Progress, UnixTime

FragmentKey = tuple[int, VoteId, int]  # voter, vote id, fragment index
FragmentHolders = dict[Natural, PeerIndex]  # the holder for each fragment index


class Fragment(NamedTuple):
    voter: PeerIndex
    vote_id: VoteId
    fragment_index: Natural
    data: bytes


class AdmitRequest(AttemptMessage, tag=11):
    """Asks the receiver to lead the cell, and to admit the sender's vote.

    Without `vote_id`, the sender only knows of admitted votes that need a leader.
    """

    vote_id: NewVoteId | None
    uplink_kbps: Natural = 0
    quorum_time: UnixTime | None = None  # set if it is earlier than the leader has announced
    vote_bytes: Natural = 0  # of the upload that follows
    # The sender may have forgotten another vector, so it uploads this one only after `SlotFree`.
    is_slot_unknown: bool = False


class LeaseRequest(AttemptMessage, tag=34):
    """From a leader to an outbound-only voter or to another leader; see voter_leases.py."""

    age_seconds: Natural  # since the cell's first request


class LeaseRenewal(AttemptMessage, tag=35):
    """From `voter`, or from a backup leader that it addresses. The next follows in the interval."""

    voter: PeerIndex
    interval_seconds: Natural


class EarlyLeaseRenewal(AttemptMessage, tag=217):
    """From a voter that has had no `LeaseRequest`. With an interval of 0, its lease has ended."""

    interval_seconds: Natural


class SlotFree(AttemptMessage, tag=62):
    """The cell has no admitted vector of the receiver, and none that it is about to admit."""


class Admission(AttemptMessage, tag=12):
    """The receiver's committed vote; None if the cell has closed without one."""

    vote_id: VoteId | None
    # The sender reaches an earlier leader, so it leads only while voters keep asking it.
    is_backup: bool = False


class LateVoteNotice(AttemptMessage, tag=130):
    """Most of the cell has voted and the receiver has not, so the round may wait for its vote."""

    absent: PeerSet  # of the receiver's late delegates


class UploadBase(AttemptMessage, tag=131):
    """The sender's vote of the previous round, as one slice. Its `Upload` will be a revision."""

    vote_id: NewVoteId
    payload: bytes


class DispersalSplit(NamedTuple):
    """The receiver sends the first or the last fragments, and the delegate `partner` the rest."""

    partner: PeerIndex
    is_first: bool
    lead_milliseconds: Annotated[int, Meta(ge=0, le=60_000)]  # of the first delegate's upload


class Upload(AttemptMessage, tag=13):
    """The sender's vote, for the receiver to disperse."""

    vote_id: NewVoteId
    slices: list[bytes]  # those of the cell, or a single one
    # With it, that single one is a revision of that earlier vote of the sender.
    base_id: NewVoteId | None = None
    split: DispersalSplit | None = None

    @property
    def byte_count(self) -> int:
        return sum(map(len, self.slices))


class UploadPart(AttemptMessage, tag=196):
    """Some fragments of the sender's vote, in the systematic form; see upload_parts.py."""

    vote_id: NewVoteId
    slice_count: Natural
    fragments: Annotated[dict[Natural, bytes], Meta(min_length=1)]  # by index
    is_resumed: bool  # an earlier delegate may have given the holders other fragments


class PartialVoteRequest(AttemptMessage, tag=197):
    """From the delegate of a resumed upload. A holder without a fragment of it does not answer."""

    voter: PeerIndex
    vote_id: VoteId


class PartialVoteReply(AttemptMessage, tag=198):
    voter: PeerIndex
    vote_id: VoteId
    fragments: dict[Natural, bytes]  # by index


class UploadComplete(AttemptMessage, tag=199):
    """The sender has the receiver's whole vote, and needs no further part of a resumed upload."""

    vote_id: VoteId


class OffloadedVote(AttemptMessage, tag=132):
    """A vote as one slice, from its delegate. The receiver disperses it unless it is busy."""

    voter: PeerIndex
    vote_id: NewVoteId
    payload: bytes


class UploadRequest(AttemptMessage, tag=14):
    """The sender was asked to disperse a vote that it does not have, or refuses an `Upload`."""

    is_own: bool = False  # it is the voter, and has lost its disk since it announced the vote
    voter: PeerIndex | None = None  # whose vote a `DispersalRequest` has named


class SlowDelegateNotice(AttemptMessage, tag=218):
    """The sender has the receiver's upload, but an overstated uplink or no link to some holders."""


class StoreFragments(AttemptMessage, tag=15):
    fragments: list[Fragment]


class ReceiptRequest(AttemptMessage, tag=39):
    voters: list[PeerIndex]
    is_compact: bool  # whether one `Receipt` may cover several votes
    includes_new: bool = False  # whether it also asks for each receipt that was never sent


class Receipt(NamedTuple):
    fragment_index: Natural
    voters: Annotated[list[PeerIndex], Meta(min_length=1)]
    checksum: VoteId  # see `combine_vote_ids`


class Receipts(AttemptMessage, tag=16):
    """Fragments that the sender has fsynced."""

    receipts: list[Receipt]


class RoundStatus(NamedTuple):
    is_sealed: bool
    progress: Progress
    is_blocked: bool = False  # the sender reaches too few holders to admit a vote


class CellView(AttemptMessage, tag=48):
    """An update of what the cell's leader knows. A field that is None keeps its last value."""

    absent: PeerSet | None = None  # the voters that it does not reach and that concern the receiver
    status: RoundStatus | None = None  # from the proposer's last `CloseRequest`


class DispersalRequest(AttemptMessage, tag=17):
    voter: PeerIndex
    vote_id: VoteId
    placements: FragmentHolders
    unreachable: PeerSet
    is_hedge: bool = False  # the round waits, so other holders get even what may be in transit
