"""Between a gateway, the cell of a phone, and the servers that sign for phones."""

from typing import Annotated

from msgspec import Meta

from tallynet.consensus.peer_set import PeerIndex
from tallynet.protocol.messages.base import AttemptMessage, Message
from tallynet.protocol.records.cell_log import Admissions, NewVoteId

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


class PhoneAdmissions(Message, tag=113):
    """These votes are committed at `height`. The receiver signs their receipts for `gateway`."""

    gateway: PeerIndex
    admissions: Admissions


class SignatureRequest(Message, tag=114):
    """The receiver signs what its own state implies, and ignores the rest."""

    results: tuple[tuple[RoundNumber, bool], ...] = ()  # with whether the result must be final
    receipts: tuple[tuple[RoundNumber, PeerIndex], ...] = ()  # of voters that a decision lists
    confirmations: tuple[bytes, ...] = ()  # each a `Signed` of a phone


class SignatureReply(Message, tag=115):
    signatures: list[tuple[bytes, bytes]]  # each statement, with the sender's signature
