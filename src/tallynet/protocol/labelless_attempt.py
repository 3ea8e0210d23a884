"""The roles of a peer that has searched in vain for the labels that votes are coded against.

It can handle no vote, but takes part in the fleet's ballots. So if no reachable peer has those
labels, a quorum can still decide: it adopts any proposal that may be chosen, and then resets the
codec with an `Abort`. See journal/decisions/codec-reset.md.
"""

from tallynet.consensus.messages import Prepare
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.attempt import Attempt
from tallynet.protocol.dispatcher import Handlers
from tallynet.protocol.messages.election import LeaderNotice, PreVoteReply, PreVoteRequest
from tallynet.protocol.messages.history import (
    ConfirmationReply,
    ConfirmationRequest,
    FreshnessRequest,
)
from tallynet.protocol.messages.relay import RelayChunk, RelayReply, RelayRequest
from tallynet.protocol.records.handover import HandoverEvidence

_HANDLED_TYPES = (
    FreshnessRequest,
    PreVoteRequest,
    PreVoteReply,
    LeaderNotice,
    RelayRequest,
    RelayChunk,
    RelayReply,
    ConfirmationRequest,
    ConfirmationReply,
)


class LabellessAttempt(Attempt):
    """Construct it with `HeightStates.create_empty_states`, so that it decodes no stored vote."""

    def select_handlers(self) -> Handlers:
        return {kind: self.handlers[kind] for kind in _HANDLED_TYPES}

    def transfer_ballot_state(self, successor: Attempt) -> None:
        """The labels have arrived. One process must not use a ballot twice at one height."""
        self.relay.end_broadcasts()
        successor.fleet_acceptor.adopt_confirmations(self.fleet_acceptor)
        successor.proposer_ballots.continue_after(self.proposer_ballots)

    def check_timeouts(self) -> None:
        self._requester.send_request()
        self._services.forwarder.check_timeouts(self._router, self.cell.index)
        self.elections.check_timeouts()
        self._proposer.check_timeouts()
        self.relay.check_timeouts()
        if self._needs_confirmations:
            self._confirmations.check_timeouts(True)

    def _build_evidence(self, prepare: Prepare) -> HandoverEvidence:
        own = PeerSet.from_indices([self._services.environment.identity.index])
        return super()._build_evidence(prepare) | HandoverEvidence(lacking_reference=own)
