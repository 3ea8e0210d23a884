"""The peer's two acceptors of an attempt, with their state on disk."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import msgspec

from tallynet.consensus.acceptor import AcceptorState, apply_request
from tallynet.consensus.messages import Accept, Reply, Request
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.chain.labels import LabelStore
from tallynet.protocol.chain.order_checks import check_verdicts
from tallynet.protocol.environment.change_verifier import (
    ChangeVerifier,
    list_proposed_decisions,
)
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.history import EncodedLabels
from tallynet.protocol.records.decision import Final, Proposal, decode_proposal
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.records.uplinks import decode_uplinks
from tallynet.protocol.replication.acceptor_rows import AcceptorRows
from tallynet.protocol.replication.freshness import Freshness
from tallynet.protocol.replication.ledger_checks import LayoutSource, check_ledger_changes
from tallynet.protocol.replication.phone_checks import check_phone_changes
from tallynet.tally.labels import Labels

CELL_LOG = b"cell"
FLEET_LOG = b"fleet"
MAX_BALLOT_COUNTER = 2**61  # leaves room for higher ballots within the limit of the formats


def read_acceptor_state(disk: Disk, height: int, log_name: bytes) -> AcceptorState:
    return AcceptorRows(disk, height, log_name).read_state()


class DurableAcceptor:
    def __init__(
        self,
        environment: Environment,
        disk: Disk,
        epoch: Epoch,
        freshness: Freshness,
        log_name: bytes,
    ) -> None:
        self._index = environment.identity.index
        self._disk = disk
        self._rows = AcceptorRows(disk, epoch.height, log_name)
        self.state = self._rows.read_state()
        self._epoch = epoch
        self._freshness = freshness
        self._log_name = log_name
        self._confirmed: dict[int, int] = {}  # incarnations, by acceptor

    def handle_request(self, request: Request, send_reply: Callable[[Reply], None]) -> None:
        if request.ballot.counter > MAX_BALLOT_COUNTER:
            raise RemoteProtocolError(f"the ballot counter is {request.ballot.counter}")
        responder = self._freshness.describe_responder(self._epoch, self._log_name == CELL_LOG)
        state, reply = apply_request(self.state, request, responder)
        if self._log_name == FLEET_LOG and not isinstance(request, Accept):
            incarnations = self._freshness.list_incarnations(self._epoch)
            self._confirmed.update(self._epoch.select_named(request.confirmed))
            confirmed = tuple(sorted(self._confirmed.items()))
            reply = msgspec.structs.replace(reply, incarnations=incarnations, confirmed=confirmed)
        if state != self.state:
            self.state = state
            self._rows.write_state(state)
        # A repeated request changes nothing, but the first one's write may still be outstanding.
        self._disk.call_after_sync(lambda: send_reply(reply))


class _VerifiedEntry(NamedTuple):
    entry: bytes
    proposal: Proposal
    labels: Labels | None


class FleetAcceptor(DurableAcceptor):
    """Accepts only a valid decision, whoever proposes it."""

    def __init__(
        self,
        environment: Environment,
        disk: Disk,
        verifier: ChangeVerifier,
        epoch: Epoch,
        freshness: Freshness,
        labels: LabelStore,
        load_layout: LayoutSource,
    ) -> None:
        self._outbox = environment.outbox
        self._settings = epoch.settings
        self._verifier = verifier
        super().__init__(environment, disk, epoch, freshness, FLEET_LOG)
        self._labels = labels
        self._load_layout = load_layout
        self._verified: _VerifiedEntry | None = None

    def handle_request(
        self, request: Request, send_reply: Callable[[Reply], None], is_chosen: bool = False
    ) -> None:
        callback = partial(self._answer_request, request, send_reply, is_chosen)
        claims = self._verifier.list_claims(list_proposed_decisions(request))
        self._verifier.call_when_verified(type(request), claims, callback)

    def _answer_request(
        self, request: Request, send_reply: Callable[[Reply], None], is_chosen: bool
    ) -> None:
        if isinstance(request, Accept) and not (
            request.start == 0 and len(request.entries) == 1 and self.verify_entry(*request.entries)
        ):
            self._outbox.count_mark(Mark.PROPOSAL_REFUSED)
            send_reply(Reply(request.ballot))
        else:
            if is_chosen:
                self._record_choice()
            super().handle_request(request, send_reply)

    def _record_choice(self) -> None:
        """A later process applies the verified proposal without the peers that it removes."""
        assert self._verified is not None
        decision = self._verified.proposal.decision
        if all(removal.index != self._index for removal in decision.removals):
            self._disk.write_row(Key(Table.CHOSEN, decision.height), decision.compute_hash())

    def verify_entry(self, entry: bytes) -> bool:
        """Return whether `entry` is valid. If so, keep it for `find_proposal`."""
        try:
            # Bytes are compared: equal proposals can order a map differently, and so hash apart.
            if self._verified is None or entry != self._verified.entry:
                proposal = decode_proposal(entry)
                self._verified = _VerifiedEntry(entry, proposal, self._verify_proposal(proposal))
        except (msgspec.DecodeError, RemoteProtocolError) as error:
            subject = f"the proposal for height {self._epoch.height}"
            self._outbox.report_violation(f"{subject} is invalid: {error}")
            return False
        return True

    def adopt_confirmations(self, earlier: "FleetAcceptor") -> None:
        """`earlier` is of this process and height, and has the only state that is not on disk."""
        self._confirmed |= earlier._confirmed

    def get_proposal_hash(self) -> bytes:
        return b"" if self._verified is None else self._verified.proposal.decision.compute_hash()

    def find_entry(self, decision_hash: bytes) -> bytes:
        """Return the encoded proposal with this hash, or no bytes if this peer has not seen it."""
        return self._verified.entry if self.find_proposal(decision_hash) and self._verified else b""

    def find_proposal(self, decision_hash: bytes) -> tuple[Proposal, Labels | None] | None:
        """Return the proposal with this hash and its labels, if this peer has seen it."""
        if self._verified is None and self.state.log.entries:
            self.verify_entry(self.state.log.entries[0])
        verified = self._verified
        if verified is None or verified.proposal.decision.compute_hash() != decision_hash:
            return None
        return verified.proposal, verified.labels

    def _verify_proposal(self, proposal: Proposal) -> Labels | None:
        decision, outcome, epoch = proposal.decision, proposal.decision.outcome, self._epoch
        decision.check_position(epoch.position)
        self._verifier.require_signatures(self._verifier.list_claims([decision]))
        # Otherwise the registry would depend on how many decisions a peer applies at once.
        if not PeerSet.from_mask(decode_uplinks(decision.uplinks) > 0) <= epoch.registry.indices:
            raise RemoteProtocolError("the decision corrects the uplink of an unregistered peer")
        if not all(epoch.registry.is_unused_index(member.index) for member in decision.joins):
            raise RemoteProtocolError("a peer joins with an index that is already used")
        if any(map(epoch.registry.names_other_key, decision.removals + decision.accepted_removals)):
            raise RemoteProtocolError("a removal names another key than the registered one")
        check_verdicts(self._verifier.keyring, epoch.registry, decision)
        check_phone_changes(epoch, decision, self._verifier.keyring.settings.lowest_quorum_percent)
        check_ledger_changes(epoch, decision, self._load_layout)
        if not isinstance(outcome, Final):
            return None
        if shortfall := epoch.registry.find_shortfall(outcome.participants, self._settings):
            raise RemoteProtocolError(shortfall)
        if self._labels.fetch_codec(epoch) is None:
            return None  # it may be chosen already; every read checks its labels
        encoded = EncodedLabels(not epoch.reset_height, proposal.labels)
        return self._labels.verify_labels(epoch.round_number, encoded, outcome)
