"""Gets the votes of phones admitted, in whichever cell they belong to.

1. The gateway announces the vote to the cell's leader, and names a *delegate* among the holders.
2. If the cell has no vote of the phone, the leader asks for it, and the delegate disperses it.
3. Once the vote is committed, the leader tells the listed servers, and they sign its receipt.

The gateway stores nothing: a phone repeats its vote until it has a receipt.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.labels import LabelStore
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.gateway import (
    PhoneAdmitRequest,
    PhoneUpload,
    PhoneUploadRequest,
    SignatureRequest,
)
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.roles.gateway.answers import CertificateCallback, RefusalError
from tallynet.protocol.roles.gateway.chain_view import ChainView
from tallynet.protocol.roles.gateway.collector import CertificateCollector, Subject
from tallynet.tally.codec import VectorCodec
from tallynet.tally.vector import Vector
from tallynet.voter_protocol.certificates import Signed
from tallynet.voter_protocol.statements import Receipt, Vote


@dataclass(slots=True)
class _PendingVote:
    statement: Vote
    attempt: int  # the open one at its arrival
    # The vector, compressed. Without it, the gateway only asks for the receipt of a listed voter.
    encoded: tuple[VectorCodec, list[bytes]] | None
    pending_request: PendingRequest
    ask_signers: Callable[[], None]


class PhoneVotes:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        history: History,
        labels: LabelStore,
        view: ChainView,
        collector: CertificateCollector,
    ) -> None:
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._incumbents = environment.incumbents
        self._detector = detector
        self._history = history
        self._labels = labels
        self._view = view
        self._collector = collector
        self._pending: dict[Subject, _PendingVote] = {}

    def needs_vector(self, vote: Vote) -> bool:
        """Return whether the round of `vote`, which is open or decided, can still admit it."""
        is_open = vote.round_number == self._history.epoch.round_number
        return is_open and not self._view.is_listed(vote.round_number, vote.voter)

    def submit_vote(self, vote: Vote, vector: Vector | None, callback: CertificateCallback) -> None:
        """The caller has verified both. While a vote of the phone is pending, that one stands."""

        def handle_outcome(outcome: Signed | RefusalError) -> None:
            self._pending.pop(subject, None)
            callback(outcome)

        subject = Subject(Receipt, vote.round_number, vote.voter)
        if subject not in self._pending:
            encoded, cell = None, self._history.epoch.layout.get_cell(vote.voter)
            codec = None if vector is None else self._labels.fetch_codec(self._history.epoch)
            if vector is not None and cell is not None and codec is not None:
                encoded = (codec, codec.encode_slices(vector, cell.slice_count))
            request = partial(SignatureRequest, receipts=((vote.round_number, vote.voter),))
            pending_request, sender = (
                PendingRequest(self._detector),
                self._collector.create_sender(subject, request),
            )
            self._pending[subject] = _PendingVote(
                vote, self._history.epoch.attempt, encoded, pending_request, sender
            )
        self._collector.collect_certificate(
            subject, partial(self._send_requests, subject), handle_outcome
        )

    def is_pending(self, voter: int, vote_id: bytes) -> bool:
        pending = self._pending.get(Subject(Receipt, self._history.epoch.round_number, voter))
        return pending is not None and pending.statement.vote_id == vote_id

    def handle_upload_request(self, sender: int, request: PhoneUploadRequest) -> None:
        epoch, voter = self._history.epoch, request.voter
        pending = self._pending.get(Subject(Receipt, epoch.round_number, voter))
        if request.height != epoch.height or pending is None or pending.encoded is None:
            return
        cell, codec = epoch.layout.get_cell(voter), self._labels.fetch_codec(epoch)
        if cell is None or codec is None:
            return
        old_codec, slices = pending.encoded
        if old_codec is not codec or len(slices) != cell.slice_count:  # the height has changed
            slices = codec.encode_slices(old_codec.decode_slices(slices), cell.slice_count)
            pending.encoded = (codec, slices)
        upload = PhoneUpload(epoch.height, voter, pending.statement.vote_id, slices)
        self._outbox.send_message(request.delegate, upload)

    def _send_requests(self, subject: Subject) -> None:
        pending, epoch = self._pending[subject], self._history.epoch
        round_number, voter = subject.round_number, pending.statement.voter
        is_indexed = round_number >= self._view.vote_ids.first_round
        if is_indexed and self._view.is_listed(round_number, voter):
            pending.ask_signers()
        elif round_number < epoch.round_number:
            request = SignatureRequest(epoch.height, late_voters=(voter,))
            for signer in self._history.keyring.listed_servers:
                self._outbox.send_message(signer, request)
            message = f"round {round_number} is decided, and has no receipt for voter {voter}"
            self._collector.finish_collection(subject, RefusalError("round_closed", message))
        elif pending.attempt != epoch.attempt:  # a stopped phone's could displace a recoverable one
            message = f"attempt {pending.attempt} was aborted; send the vote again"
            self._collector.finish_collection(subject, RefusalError("unavailable", message))
        elif pending.encoded is not None and (cell := epoch.layout.get_cell(voter)) is not None:
            self._announce_vote(pending, cell)
        else:
            message = f"a decision has just unlisted or removed voter {voter}"
            self._collector.finish_collection(subject, RefusalError("unavailable", message))

    def _announce_vote(self, pending: _PendingVote, cell: Cell) -> None:
        epoch, vote, select_peer = (
            self._history.epoch,
            pending.statement,
            self._detector.select_peer,
        )
        leaders = cell.list_connected_leaders(epoch.height, self._detector.suspected)
        leader = select_peer(self._incumbents.order_candidates(epoch.height, cell.index, leaders))
        delegate: int | None = self._index
        if self._index not in cell.rule.members:
            delegate = select_peer(filter(epoch.is_server, cell.iterate_holders(vote.voter)))
        if leader is None or delegate is None:
            return
        if pending.pending_request.is_due(leader, (epoch.height, delegate)):
            request = PhoneAdmitRequest(epoch.height, vote.voter, vote.vote_id, delegate)
            self._outbox.send_message(leader, request)
