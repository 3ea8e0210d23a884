"""Joins and removals on their way to the proposer."""

from msgspec import field

from tallynet.consensus.messages import Natural
from tallynet.consensus.peer_set import PeerIndex, PeerSet
from tallynet.protocol.genesis import Member, Removal
from tallynet.protocol.messages.base import AttemptMessage, Message
from tallynet.protocol.records.key_order import KeyOrders


class JoinRequest(Message, tag=8):
    member: Member
    nonce: Natural = 0  # of the joining process
    age_seconds: Natural = 0  # since a contact first answered it; a new placement changes contacts


class ChangeRequest(AttemptMessage, tag=27):
    joins: list[Member]  # all that the sender is the contact of; it withdraws any other
    removals: list[Removal]  # likewise, all that were submitted through the sender
    nonces: dict[PeerIndex, Natural] = field(default_factory=dict)  # of the joining processes
    join_age_seconds: Natural = 0  # of the oldest; a batch of joins can take several attempts
    key_orders: KeyOrders = ()


class RemovalReply(Message, tag=70):
    """What the proposer's newest poll means for the removals of a `ChangeRequest`."""

    peers: PeerSet
    is_refused: bool
    reason: str
