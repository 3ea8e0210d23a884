"""An acceptor's checks of a decision's `PhoneChanges`. They depend only on the chain."""

from tallynet.consensus.peer_set import PeerSet
from tallynet.consensus.quorum import compute_fraction
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.records.decision import Decision, Final
from tallynet.protocol.records.serialization import RemoteProtocolError


def check_phone_changes(epoch: Epoch, decision: Decision, lowest_quorum_percent: int) -> None:
    """Raise `RemoteProtocolError` for a change that no correct proposer makes."""
    if (changes := decision.phones) is None:
        return
    registry, settings, outcome = epoch.registry, epoch.settings, decision.outcome
    for index, key in changes.registrations.items():
        if not registry.accepts_registration(index, key):
            raise RemoteProtocolError(f"peer {index} is no phone that is expired or lacks a key")
    if (batch := changes.batch) is not None:
        joined = PeerSet.from_indices(member.index for member in decision.joins)
        if joined & batch.indices or not registry.accepts_batch(batch):
            raise RemoteProtocolError(f"the batch from index {batch.first_index} has a used index")
    if not (expired := changes.expired):
        return
    if not (isinstance(outcome, Final) and decision.needs_confirmations):
        raise RemoteProtocolError("the decision expires phones, and is no confirmed `Final`")
    if not 0 < settings.expire_after_rounds < epoch.round_number:
        raise RemoteProtocolError(f"round {epoch.round_number} is too early to expire a phone")
    if not expired <= registry.phones - outcome.participants:
        raise RemoteProtocolError("the decision expires a participant, or a peer that is no phone")
    quorum = compute_fraction(len(registry.members) - len(expired), lowest_quorum_percent)
    if 2 * max(quorum, len(registry.acceptors)) <= len(registry.members):
        raise RemoteProtocolError(f"without {len(expired)} phones, a minority would be a quorum")
