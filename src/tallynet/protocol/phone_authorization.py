"""The messages and fields that a phone may use: a peer that is no acceptor, and is not trusted.

They let it cast its own vote, confirm, read, and pass on what it cannot forge. Any other type is
refused, and a listed one must also satisfy its rule in authorization.py. See
journal/bugs/trust-1-one-phone-forges-a-round.md.
"""

from collections.abc import Callable
from typing import Any

from tallynet.consensus.messages import Reply
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.messages import (
    blobs,
    dispersal,
    history,
    links,
    membership,
    monitoring,
    relay,
    tallying,
)
from tallynet.protocol.messages.base import Message
from tallynet.protocol.records.confirmations import ConfirmationState
from tallynet.protocol.records.handover import NO_EVIDENCE

# A peer that reaches no leader forwards its own request, to level 1 of the router's tree.
MAX_OWN_REQUEST_LEVEL = 1


class Phone:
    """The sender `index`. `epoch` is that of the receiver."""

    def __init__(self, index: int, epoch: Epoch) -> None:
        self._index = index
        self._epoch = epoch

    def may_use_any_field(self, _: Message) -> bool:
        return True

    def reports_no_acceptor(self, message: monitoring.Heartbeat) -> bool:
        return not message.reachable

    def announces_a_vote(self, message: dispersal.AdmitRequest) -> bool:
        return message.vote_id is not None and message.quorum_time is None

    def suspects_no_peer(self, message: dispersal.DispersalRequest) -> bool:
        return not message.unreachable

    def reads_without_suspicions(self, message: tallying.TaskRequest) -> bool:
        return not message.unreachable and message.is_substitute_allowed

    def names_no_acceptor(self, message: history.FreshnessRequest) -> bool:
        return not message.incarnations

    def confirms_for_itself(self, message: history.ConfirmationRequest) -> bool:
        own = PeerSet.from_indices([self._index])
        return message.state in (ConfirmationState(), ConfirmationState(own))

    def acknowledges_a_proposal(self, message: relay.RelayReply) -> bool:
        """It says only how many chunks have arrived, since the phone accepts nothing."""
        return (
            message.is_accept
            and message.node == self._epoch.layout.get_node(self._index)
            and message.reply == Reply(message.reply.ballot)
            and not message.unreachable
            and message.evidence == NO_EVIDENCE
        )

    def submits_signed_orders(self, message: membership.ChangeRequest) -> bool:
        """No device can dial a phone to join through it."""
        return not (message.joins or message.nonces) and message.level <= MAX_OWN_REQUEST_LEVEL

    def supplies_own_vote_id(self, message: tallying.ClosedSetReply) -> bool:
        return message.closed_set is None

    def supplies_own_vote(self, message: tallying.FragmentsReply) -> bool:
        """The receiver checks `slices` against the vote's id, and cannot check a fragment."""
        return not (message.fragments or message.is_restored)


PHONE_RULES: dict[type[Message], Callable[[Phone, Any], bool]] = {
    # Presence.
    links.Ping: Phone.may_use_any_field,
    links.Pong: Phone.may_use_any_field,
    monitoring.Heartbeat: Phone.reports_no_acceptor,
    membership.JoinRequest: Phone.may_use_any_field,
    history.FreshnessRequest: Phone.names_no_acceptor,
    # Its vote, which a delegate checks and disperses, and its confirmation.
    dispersal.AdmitRequest: Phone.announces_a_vote,
    dispersal.LeaseRenewal: Phone.may_use_any_field,
    dispersal.Upload: Phone.may_use_any_field,
    dispersal.UploadRequest: Phone.may_use_any_field,
    dispersal.DispersalRequest: Phone.suspects_no_peer,
    history.ConfirmationRequest: Phone.confirms_for_itself,
    # Reads.
    relay.RelayReply: Phone.acknowledges_a_proposal,
    history.HistoryRequest: Phone.may_use_any_field,
    history.LabelsRequest: Phone.may_use_any_field,
    monitoring.AttendanceRequest: Phone.may_use_any_field,
    blobs.BlobRequest: Phone.may_use_any_field,
    tallying.ClosedSetRequest: Phone.may_use_any_field,
    tallying.FragmentsRequest: Phone.may_use_any_field,
    tallying.TaskRequest: Phone.reads_without_suspicions,
    # What the receiver checks against a digest, a signature or a key.
    history.LabelsReply: Phone.may_use_any_field,
    tallying.ClosedSetReply: Phone.supplies_own_vote_id,
    tallying.FragmentsReply: Phone.supplies_own_vote,
    membership.ChangeRequest: Phone.submits_signed_orders,
    # Decisions, which `Sender.is_history_source` takes only during the operator's recovery.
    history.HistoryPage: Phone.may_use_any_field,
    history.Decided: Phone.may_use_any_field,
}
