"""Joins and removals on their way to the proposer."""

from typing import Literal

from msgspec import field

from tallynet.consensus.messages import Natural
from tallynet.consensus.peer_set import PeerIndex, PeerSet
from tallynet.protocol.genesis import Member, Removal
from tallynet.protocol.messages.base import AttemptMessage, Message
from tallynet.protocol.records.key_order import KeyOrders
from tallynet.protocol.records.phone_changes import PhoneBatch, Registrations

# A blocked batch is accepted, but cannot take effect before some peer returns or the operator acts.
Verdict = Literal["accepted", "blocked", "refused"]


class JoinRequest(Message, tag=8):
    member: Member
    nonce: Natural = 0  # of the joining process
    age_seconds: Natural = 0  # since a contact first answered it; a new placement changes contacts


class ChangeRequest(AttemptMessage, tag=27):
    """All changes that the sender passes on to this level. It withdraws any other."""

    joins: list[Member]
    removals: list[Removal]  # those that a decision has yet to record
    nonces: dict[PeerIndex, Natural] = field(default_factory=dict)  # of the joining processes
    age_seconds: Natural = 0  # how long the oldest has waited in this round, over all attempts
    key_orders: KeyOrders = ()
    level: Natural = 0  # of the receiver, in the tree of `services/routing/router.py`
    # The peers of each batch, recorded or not, oldest first. Each batch has its own verdict.
    batches: tuple[PeerSet, ...] = ()
    removal_counts: tuple[Natural, ...] = ()  # by batch: the length of its slice of `removals`
    dry_run_flags: tuple[bool, ...] = ()  # by batch: whether it asks only for the verdict
    # A server has authenticated each of these phones.
    registrations: Registrations = field(default_factory=dict)
    phone_batch: PhoneBatch | None = None


class RemovalReply(Message, tag=70):
    """What the proposer's newest poll means for one batch of a `ChangeRequest`."""

    peers: PeerSet
    verdict: Verdict
    reason: str
    level: Natural | None = None  # at which the receiver forwards; None for the origin
