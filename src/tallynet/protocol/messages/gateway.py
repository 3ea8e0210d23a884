"""Between a gateway, the cell of a phone, and the servers that sign for phones."""

from typing import Annotated

from msgspec import Meta

from tallynet.consensus.peer_set import PeerIndex, PeerSet
from tallynet.protocol.messages.base import AttemptMessage, Message
from tallynet.protocol.records.cell_log import Admissions, NewVoteId

Nonce = Annotated[bytes, Meta(min_length=32, max_length=32)]
RoundNumber = Annotated[int, Meta(ge=1, le=2**31 - 1)]


class PhoneAdmitRequest(AttemptMessage, tag=110):
    """Asks the receiver to lead the cell, and to admit the vote that `delegate` will disperse."""

    voter: PeerIndex
    vote_id: NewVoteId
    delegate: PeerIndex


class PhoneUploadRequest(Message, tag=111):
    """The cell has no vote of `voter`, so the gateway should send its vote to `delegate`."""

    voter: PeerIndex
    delegate: PeerIndex


class PhoneUpload(AttemptMessage, tag=112):
    voter: PeerIndex
    vote_id: NewVoteId
    slices: list[bytes]
    fragments: list[bytes] | None = None  # of `slices`, if the gateway is its own delegate


class PhoneAdmissions(Message, tag=113):
    """These votes are committed at `height`. The receiver signs their receipts for `gateway`."""

    gateway: PeerIndex
    admissions: Admissions


class SignatureRequest(Message, tag=114):
    """The receiver signs what its own state implies, and ignores the rest."""

    results: tuple[tuple[RoundNumber, bool], ...] = ()  # with whether the result must be final
    receipts: tuple[tuple[RoundNumber, PeerIndex], ...] = ()  # of voters that a decision lists
    # The round, the voter and the decision hash. The sender has verified the phone's signature.
    confirmations: tuple[tuple[RoundNumber, PeerIndex, bytes], ...] = ()
    late_voters: tuple[PeerIndex, ...] = ()  # they need no signature, and have not been idle
    freshness: tuple[tuple[RoundNumber, PeerIndex, Nonce], ...] = ()  # of `Freshness` statements
    # The round, the attempt, the voter and its vote id, as another server has signed them.
    vote_ids: tuple[tuple[RoundNumber, RoundNumber, PeerIndex, NewVoteId], ...] = ()


class SignatureReply(Message, tag=115):
    signatures: list[tuple[bytes, bytes]]  # each statement, with the sender's signature
    # The round, the attempt and the voter, for each signed `Freshness` of a phone with a vote.
    admissions: tuple[tuple[RoundNumber, RoundNumber, PeerIndex], ...] = ()


class PhoneVectorRequest(Message, tag=180):
    """Asks whether the receiver has that vector of the open round, stored or pending."""

    voter: PeerIndex
    vote_id: NewVoteId


class PhoneVectorReply(Message, tag=181):
    voter: PeerIndex
    vote_id: NewVoteId
    has_vector: bool


class SigningPhones(Message, tag=182):
    """The phones that have signed a read at the sender. It needs cluster version 8."""

    phones: PeerSet


class ForwardedEvidence(Message, tag=185):
    """A phone's certificate of a result that the sender's chain lacks. It needs version 8."""

    certificate: bytes
    list_sequence: int  # of the sender's newest server list
    issue_time: int  # of that list


class TunneledMessage(Message, tag=118):
    """From one listed server to another, through a third peer. See roles/gateway/tunnel.py."""

    source: PeerIndex
    destination: PeerIndex
    content: bytes  # an encoded message
    signature: bytes  # by the listed key of `source`


class RunningPhones(AttemptMessage, tag=116):
    """The phones that are connected to the sender, and may yet vote in the open round."""

    phones: PeerSet


class RunningPhonesRequest(Message, tag=183):
    """The sender proposes, and asks for the receiver's reports. It needs cluster version 8."""


class UploadingPhones(AttemptMessage, tag=184):
    """The `RunningPhones` whose votes the sender is receiving. It needs cluster version 8."""

    phones: PeerSet


class IdlePhones(AttemptMessage, tag=117):
    """The phones of which the sender has seen nothing in `expire_after_rounds` final rounds."""

    phones: PeerSet
