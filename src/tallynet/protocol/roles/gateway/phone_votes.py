"""Gets the votes of phones admitted, in whichever cell they belong to.

1. A job checks the payload, and transcodes it for the cell.
2. The gateway announces the vote to the cell's leader, and names a *delegate* among the holders.
3. If the cell has no vote of the phone, the leader asks for it, and the delegate disperses it.
4. Once the vote is committed, the leader tells the listed servers, and they sign its receipt.

The gateway stores nothing: a phone repeats its vote until it has a receipt.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.labels import LabelStore
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.interface import Job
from tallynet.protocol.messages.gateway import (
    PhoneAdmitRequest,
    PhoneUpload,
    PhoneUploadRequest,
    PhoneVectorReply,
    SignatureRequest,
)
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.roles.gateway.answers import CertificateCallback, RefusalError
from tallynet.protocol.roles.gateway.chain_view import ChainView
from tallynet.protocol.roles.gateway.collector import CertificateCollector, Subject
from tallynet.protocol.roles.gateway.transcoding import EncodedVote, transcode_vote
from tallynet.protocol.services.tallying.vote_denials import VoteDenials
from tallynet.protocol.services.task_files.readiness import TaskReadiness
from tallynet.tally.codec import VectorCodec
from tallynet.voter_protocol.certificates import Signed
from tallynet.voter_protocol.codec import PayloadCodec
from tallynet.voter_protocol.fields import FormatError
from tallynet.voter_protocol.statements import Receipt, Vote

# A job takes a core a few milliseconds. Later votes are refused before any of that work.
MAX_TRANSCODING_COUNT = 256


class Payload(NamedTuple):
    codec: PayloadCodec
    data: bytes


class _Format(NamedTuple):
    """How a height stores the votes of a cell."""

    codec: VectorCodec
    slice_count: int
    holder_count: int


@dataclass(slots=True)
class _PendingVote:
    statement: Vote
    attempt: int  # the open one at its arrival
    sent_attempt: int  # the open one when the phone sent it, or 0 if the phone does not say
    payload: Payload | None  # without it, the gateway only asks for the receipt of a listed voter
    pending_request: PendingRequest
    ask_signers: Callable[[], None]
    vote_format: _Format | None = None  # of the last job
    encoded: EncodedVote | None = None  # its result
    delegate: int | None = None  # that of the last upload
    upload_time: float = math.inf  # of the first one


class PhoneVotes:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        history: History,
        labels: LabelStore,
        view: ChainView,
        collector: CertificateCollector,
        readiness: TaskReadiness,
        denials: VoteDenials,
    ) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._incumbents = environment.incumbents
        self._detector = detector
        self._history = history
        self._labels = labels
        self._view = view
        self._collector = collector
        self._readiness = readiness
        self._denials = denials
        self._pending: dict[Subject, _PendingVote] = {}
        self._transcoding_count = 0

    def check_capacity(self) -> None:
        if self._transcoding_count >= MAX_TRANSCODING_COUNT:
            raise RefusalError("overloaded", f"{MAX_TRANSCODING_COUNT} votes are being transcoded")

    def needs_vector(self, vote: Vote) -> bool:
        """Return whether the round of `vote`, which is open or decided, can still admit it."""
        is_open = vote.round_number == self._history.epoch.round_number
        return is_open and not self._view.is_listed(vote.round_number, vote.voter)

    def submit_vote(
        self,
        vote: Vote,
        payload: Payload | None,
        callback: CertificateCallback,
        sent_attempt: int,
    ) -> None:
        """The caller has verified `vote`. While a vote of the phone is pending, that one stands."""

        def handle_outcome(outcome: Signed | RefusalError) -> None:
            self._pending.pop(subject, None)
            if isinstance(outcome, Signed):
                self._readiness.add_voter(vote.voter, vote.ready_file_digest)
            elif is_other_request and self.needs_vector(vote):  # the refusal is not about this one
                outcome = RefusalError("unavailable", "another vote of this phone was pending")
            callback(outcome)

        subject = Subject(Receipt, vote.round_number, vote.voter)
        if subject not in self._pending:
            sender = self._collector.create_sender(
                subject, receipts=((vote.round_number, vote.voter),)
            )
            self._pending[subject] = _PendingVote(
                vote,
                self._history.epoch.attempt,
                sent_attempt,
                payload,
                PendingRequest(self._detector),
                sender,
            )
        pending = self._pending[subject]
        is_other_request = (pending.statement, pending.sent_attempt) != (vote, sent_attempt)
        self._collector.collect_certificate(
            subject, partial(self._send_requests, subject), handle_outcome
        )

    def is_pending(self, voter: int, vote_id: bytes) -> bool:
        pending = self._pending.get(Subject(Receipt, self._history.epoch.round_number, voter))
        return pending is not None and pending.statement.vote_id == vote_id

    def handle_upload_request(self, sender: int, request: PhoneUploadRequest) -> None:
        """Only now is a vote refused for its age: one that the cell has admitted gets a receipt."""
        epoch, voter = self._history.epoch, request.voter
        pending = self._pending.get(subject := Subject(Receipt, epoch.round_number, voter))
        if request.height != epoch.height or pending is None:
            return
        if self._denials.is_denied(voter, pending.statement.vote_id, pending.sent_attempt or 1):
            self._refuse_denied_vote(subject)
        elif pending.attempt != epoch.attempt or 0 < pending.sent_attempt < epoch.attempt:
            self._refuse_aborted_vote(subject)
        elif (cell := epoch.layout.get_cell(voter)) and (
            encoded := self._encode_vote(pending, cell)
        ):
            fragments = encoded.fragments if request.delegate == self._index else None
            vote_id = pending.statement.vote_id
            upload = PhoneUpload(epoch.height, voter, vote_id, encoded.slices, fragments)
            self._outbox.send_message(request.delegate, upload)
            pending.delegate = request.delegate
            pending.upload_time = min(pending.upload_time, self._clock.now)
            # The cell now waits for this vote, and the round can end before its receipt is signed.
            self._readiness.add_voter(voter, pending.statement.ready_file_digest)

    def handle_vector_reply(self, sender: int, reply: PhoneVectorReply) -> None:
        """The delegate can have a denial that this server lacks, and then ignores the upload."""
        subject = Subject(Receipt, self._history.epoch.round_number, reply.voter)
        is_denial = reply.height == self._history.height and not reply.has_vector
        is_pending = self.is_pending(reply.voter, reply.vote_id)
        if is_denial and is_pending and self._pending[subject].delegate == sender:
            self._refuse_denied_vote(subject)

    def _refuse_denied_vote(self, subject: Subject) -> None:
        message = "an inquiry has denied this vector, and the request names no later attempt"
        self._collector.finish_collection(subject, RefusalError("vector_denied", message))

    def _refuse_aborted_vote(self, subject: Subject) -> None:
        """That of a phone which has stopped could displace one that a recovery would count."""
        message = f"attempt {self._history.epoch.attempt} has begun; send the vote again"
        self._collector.finish_collection(subject, RefusalError("unavailable", message))

    def _encode_vote(self, pending: _PendingVote, cell: Cell) -> EncodedVote | None:
        """Return None while a job transcodes it. A new height can need another format."""
        codec, payload = self._labels.fetch_codec(self._history.epoch), pending.payload
        if codec is None or payload is None:
            return None
        vote_format = _Format(codec, cell.slice_count, len(cell.holders))
        if vote_format != pending.vote_format:
            pending.vote_format, pending.encoded = vote_format, None
            arguments = (payload.data, pending.statement.vote_digest, *vote_format[1:])
            job = Job(transcode_vote, (payload.codec, codec), arguments)
            callback = partial(self._handle_job_result, pending, vote_format)
            self._outbox.submit_job(job, callback)
            self._transcoding_count += 1
        return pending.encoded

    def _handle_job_result(
        self, pending: _PendingVote, vote_format: _Format, result: EncodedVote | FormatError | None
    ) -> None:
        self._transcoding_count -= 1
        subject = Subject(Receipt, pending.statement.round_number, pending.statement.voter)
        if self._pending.get(subject) is not pending or pending.vote_format != vote_format:
            return
        if isinstance(result, EncodedVote):
            pending.encoded = result
            self._send_requests(subject)
        elif result is None:
            error = RefusalError("unavailable", "the worker process that had this vote has failed")
            self._collector.finish_collection(subject, error)
        else:
            self._collector.finish_collection(subject, RefusalError("invalid_request", str(result)))

    def _send_requests(self, subject: Subject) -> None:
        pending, epoch = self._pending[subject], self._history.epoch
        round_number, voter = subject.round_number, pending.statement.voter
        if not self._view.vote_ids.prepare_ledger(round_number, voter):
            return  # the collector's next scan repeats this call
        if self._view.is_listed(round_number, voter):
            pending.ask_signers()
        elif round_number < epoch.round_number:
            self._collector.batcher.ask_signers(SignatureRequest(0, late_voters=(voter,)))
            message = f"round {round_number} is decided, and has no vote of voter {voter}"
            self._collector.finish_collection(subject, RefusalError("round_closed", message))
        elif pending.attempt != epoch.attempt:
            self._refuse_aborted_vote(subject)
        elif pending.payload is not None and (cell := epoch.layout.get_cell(voter)) is not None:
            if self._encode_vote(pending, cell) is not None:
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
        delegate = self._select_delegate(pending, cell)
        if leader is None or delegate is None:
            return
        if pending.pending_request.is_due(leader, (epoch.height, delegate)):
            request = PhoneAdmitRequest(epoch.height, vote.voter, vote.vote_id, delegate)
            self._collector.batcher.send_message(leader, request)

    def _select_delegate(self, pending: _PendingVote, cell: Cell) -> int | None:
        """A delegate that this peer reaches may miss other holders, so an overdue vote leaves it.

        The second delegate depends on the gateway, since a phone repeats its vote at another one.
        """
        if self._index in cell.rule.members:
            return self._index
        voter, is_server = pending.statement.voter, self._history.epoch.is_server
        first = self._detector.select_peer(filter(is_server, cell.iterate_holders(voter)))
        timeout = self._timing.ping_interval_seconds + self._timing.ping_timeout_seconds
        timeout += self._detector.delays.find_max_delay(cell.holders)
        if self._clock.now < pending.upload_time + timeout:
            return first
        holders = filter(is_server, cell.iterate_holders(voter + self._index))
        second = self._detector.select_peer(holder for holder in holders if holder != first)
        if second is None:
            return first
        # The leader drops a vote whose delegate it suspects, even if an earlier one still runs.
        if self._detector.was_heard_since(second, pending.upload_time + timeout):
            return second
        self._detector.ping_peers([second])
        return first
