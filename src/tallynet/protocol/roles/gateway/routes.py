"""The routes of the voter protocol: a request's bytes in, an answer's bytes out."""

import hashlib
from collections.abc import Callable, Hashable, Mapping
from functools import partial
from typing import Any, NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.task_files import MAX_PART_BYTES
from tallynet.protocol.roles.gateway.answers import Answer, CertificateCallback, RefusalError
from tallynet.protocol.roles.gateway.chain_poll import ChainPolls
from tallynet.protocol.roles.gateway.chain_view import ChainView
from tallynet.protocol.roles.gateway.client_shares import SharedRateLimiter
from tallynet.protocol.roles.gateway.collector import CertificateCollector, Subject
from tallynet.protocol.roles.gateway.evidence import Evidence
from tallynet.protocol.roles.gateway.label_pacer import LabelPacer
from tallynet.protocol.roles.gateway.list_comparison import select_substitute_lists
from tallynet.protocol.roles.gateway.parameters import Parameters, parse_parameters
from tallynet.protocol.roles.gateway.phone_votes import Payload, PhoneVotes
from tallynet.protocol.roles.gateway.presence import PhonePresence
from tallynet.protocol.roles.gateway.rate_limiter import RateLimiter
from tallynet.protocol.roles.gateway.read_access import ReadAccess
from tallynet.protocol.roles.gateway.results import Results
from tallynet.protocol.roles.gateway.uploads import PartialUploads
from tallynet.protocol.roles.gateway.vector_search import VectorSearches
from tallynet.protocol.services.membership.agent import MembershipAgent
from tallynet.protocol.services.task_files.service import TaskFiles
from tallynet.voter_protocol.bodies import (
    MAX_LIST_COUNT,
    Body,
    Response,
    Status,
    Transfer,
    decode_body,
    encode_body,
    require_section,
)
from tallynet.voter_protocol.certificates import Signed, VerificationError
from tallynet.voter_protocol.codec import PayloadCodec, compute_max_payload_size
from tallynet.voter_protocol.fields import FormatError
from tallynet.voter_protocol.statements import (
    NO_DIGEST,
    Confirmation,
    Freshness,
    Inquiry,
    Participation,
    Presence,
    Read,
    Ticket,
    Vote,
)

# A visit has a few signed requests, or one for each part of its vote.
PHONE_REQUESTS_PER_SECOND, PHONE_REQUEST_BURST = 1, 32
# Those of a running phone follow the rounds and its application, and cost no signature.
READS_PER_SECOND, READ_BURST = 20, 100
# All clients share them. This is at most 50 MB/s, and about a tenth of the event loop's time.
TASK_PARTS_PER_SECOND, TASK_PART_BURST = 200, 50
MAX_PACED_TASK_PART_BYTES = 2**14  # the signatures of a thin uplink queue behind it

_Statement = TypeVar("_Statement", Vote, Confirmation, Presence, Read, Inquiry)
# It gets a verified `Read`, and calls the second argument once.
ReadHandler = Callable[[Read, Callable[[Response, bytes], None]], None]


class _Request(NamedTuple):
    parameters: Parameters
    body: Body
    send_answer: Callable[[Answer], None]
    client: Hashable = None  # of a GET: the phone that has signed it, or else the address


class Routes:
    def __init__(
        self,
        environment: Environment,
        disk: Disk,
        history: History,
        membership: MembershipAgent,
        task_files: TaskFiles,
        view: ChainView,
        evidence: Evidence,
        collector: CertificateCollector,
        results: Results,
        votes: PhoneVotes,
        presence: PhonePresence,
        polls: ChainPolls,
        searches: VectorSearches,
        access: ReadAccess,
        explain_outage: Callable[[], str],
    ) -> None:
        """`explain_outage` returns why this server cannot serve the open round, or ""."""
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._disk = disk
        self._history = history
        self._membership = membership
        self._task_files = task_files
        self._view = view
        self._evidence = evidence
        self._collector = collector
        self._results = results
        self._votes = votes
        self._presence = presence
        self._polls = polls
        self._searches = searches
        self._access = access
        self._index = environment.identity.index
        self._explain_outage = explain_outage
        self.handle_read: ReadHandler | None = None  # the driver sets it
        self._read_limiter = RateLimiter("reads of a phone", READS_PER_SECOND, READ_BURST)
        self._task_limiter = SharedRateLimiter(
            "parts of task files", TASK_PARTS_PER_SECOND, TASK_PART_BURST
        )
        self._uploads = PartialUploads(environment.identity.timing)
        self._pacer = LabelPacer(environment, history)
        self._phone_limiter = RateLimiter(
            "requests of a phone", PHONE_REQUESTS_PER_SECOND, PHONE_REQUEST_BURST
        )
        self._state: tuple[Status, int] | None = None  # with the number of server lists
        self._state_version = 0

    def get_state_version(self) -> int:
        """Return a number that changes when a reusable answer of `GET /v1/state` does, or 0.

        With 0, no answer is reusable: a request could be refused, or is paced.
        """
        is_restricted = self._access.is_required or self._pacer.is_limited
        if is_restricted or self._explain_outage() or self._is_removed():
            return 0
        state = (self._view.get_status(), len(self._history.keyring.server_lists))
        if state != self._state:
            self._state, self._state_version = state, self._state_version + 1
        return self._state_version

    def handle_request(
        self,
        route: str,
        query: Mapping[str, str],
        body: bytes,
        send_answer: Callable[[Answer], None],
    ) -> None:
        """`route` is the method, a space and the path. `send_answer` is called exactly once."""
        try:
            if (handler := ROUTES.get(route)) is None:
                raise RefusalError("unknown_route", f"expected one of {', '.join(ROUTES)}")
            parameters = parse_parameters(query)
            if lists := select_substitute_lists(self._history.keyring.server_lists, parameters):
                send_answer(Answer(202, encode_body(Body(server_lists=lists, repeat=b""))))
                return
            if (sections := decode_body(body)).evidence is not None:
                send_answer = partial(self._send_after_sync, send_answer)
            request = _Request(parameters, sections, send_answer)
            count = len(self._history.keyring.server_lists)
            if parameters.list_sequence < count and self._is_removed():
                self._send_body(request, 202)  # the later lists name its successors
            elif not route.startswith("GET "):
                handler(self, request)
            elif parameters.list_sequence < count and self._access.is_required:
                self._send_body(request, 202, repeat=b"")  # the lists are public
            else:
                voter = self._access.identify_reader(parameters.authorization)
                handler(
                    self, request._replace(client=parameters.address if voter is None else voter)
                )
        except (FormatError, VerificationError) as error:
            send_answer(RefusalError("invalid_request", str(error)).answer)
        except RefusalError as error:
            send_answer(error.answer)

    def _handle_enrollment(self, request: _Request) -> None:
        signed = require_section(request.body.signed, "signed")
        ticket = Ticket.decode_record(signed.statement)
        self._view.check_network(ticket)
        if not signed.is_signed_by(ticket.voter, ticket.public_key):
            raise RefusalError("invalid_signature", "the key of the ticket has not signed it")
        self._check_availability()
        self._view.check_not_revoked(ticket.voter)
        registry, is_accepted = self._history.epoch.registry, True
        if (member := registry.find_member(ticket.voter)) is None:
            if (member := self._view.verify_ticket(ticket)).signing_key:  # see `submit_signing_key`
                is_accepted = self._membership.phones.add_join(member)
        elif member.signing_key == ticket.public_key:
            if ticket.voter in registry.members:
                self._send_body(request, 200)
                return
            is_accepted = self._membership.phones.add_registration(ticket.voter)
        elif member.signing_key or not member.is_intermittent:
            raise self._view.refuse_other_key(ticket)
        if not is_accepted:
            raise RefusalError("overloaded", "too many phones wait for a decision", 60)
        self._send_body(request, 202)

    def _verify_request(self, signed: Signed, statement_type: type[_Statement]) -> _Statement:
        """An expired phone is registered again. Until then, it can confirm and read."""
        statement = self._view.verify_request(signed, statement_type)
        if statement.voter not in self._history.epoch.registry.members:
            self._membership.phones.add_registration(statement.voter)
            if statement_type in (Vote, Presence):
                raise RefusalError("not_registered", f"voter {statement.voter} has expired")
        return statement

    def _handle_state(self, request: _Request) -> None:
        parameters, status = request.parameters, self._view.get_status()
        round_number = self._select_served_round(parameters, status.last_final_round)
        is_final = round_number <= status.last_final_round
        sections: dict[str, Any] = {"status": status}
        version = 0 if parameters.settings else self.get_state_version()  # it omits the settings
        if parameters.settings:
            settings = self._history.keyring.settings.build_phone_settings(round_number + is_final)
            sections["settings"] = msgspec.json.encode(settings)
        is_next = round_number == parameters.after + 1
        has_result = round_number <= status.last_decided_round
        # The next result has that hash itself.
        if 0 < parameters.after <= status.last_final_round and not (is_next and has_result):
            sections["held_hash"] = self._read_decision_hash(parameters.after, request.client)
        if not has_result:
            self._check_availability()
            self._send_body(request, 200, version, **sections)
            return
        # No later final round exists to which `backlog` could skip.
        may_skip = parameters.backlog is not None and round_number >= status.last_final_round
        is_skipped = may_skip and self._results.are_labels_lost(round_number)
        oldest_round = status.last_final_round - (parameters.backlog or 0) + 1
        if is_skipped or (not is_next and round_number > oldest_round):
            version = 0  # lost labels can return
        if not (is_skipped or (is_next and parameters.decided)):
            has_base = is_next and bool(parameters.base)
            transfer, payload = self._results.get_payload(round_number, has_base, request.client)
            if parameters.payload == transfer.payload_digest.hex():
                transfer = replace(transfer, offset=min(parameters.offset, transfer.size))
            sections |= {"transfer": transfer, "payload": payload[transfer.offset :]}
        if not is_final:  # a server that is cut off would hide that the round has become final
            self._check_availability()
        certificate = self._results.find_certificate(round_number, is_final, request.client)
        if certificate is not None:
            self._send_certificate(request, certificate, version, **sections)
            return
        self._check_availability()
        self._collector.check_capacity()
        send_certificate: CertificateCallback = partial(self._send_certificate, request, **sections)
        self._results.collect_certificate(round_number, is_final, send_certificate)

    def _select_served_round(self, parameters: Parameters, last_final_round: int) -> int:
        """With `backlog`, a phone also skips each earlier round whose labels are lost."""
        if not parameters.backlog:
            return parameters.after + 1
        round_number = max(parameters.after, last_final_round - parameters.backlog) + 1
        if parameters.decided and round_number == parameters.after + 1:  # the phone has its labels
            return round_number
        while round_number < last_final_round and self._results.are_labels_lost(round_number):
            round_number += 1
        return round_number

    def _read_decision_hash(self, round_number: int, client: Hashable) -> bytes:
        if not self._view.is_hash_cached(round_number):
            self._results.limit_cold_read(round_number, client)
        return self._view.get_decision_hash(round_number)

    def _handle_confirmation(self, request: _Request) -> None:
        signed = require_section(request.body.signed, "signed")
        self._collector.check_capacity()
        self._check_availability()
        confirmation = self._verify_request(signed, Confirmation)
        round_number, voter = confirmation.round_number, confirmation.voter
        self._phone_limiter.take_token(voter, self._clock.now)
        if request.body.evidence is not None:
            is_list_verified = request.parameters.issued is not None
            self._evidence.add_certificate(request.body.evidence, is_list_verified)
            self._outbox.notify_progress()  # the driver logs a contradiction
        if round_number > self._history.last_final_round:
            raise RefusalError("unavailable", f"round {round_number} is not decided on this server")
        self._load_old_vote_id(round_number, voter)
        if confirmation.decision_hash != (expected := self._view.get_decision_hash(round_number)):
            message = f"the decision_hash of round {round_number} is {expected.hex()}"
            raise RefusalError("other_result", message)
        self._task_files.readiness.add_voter(voter, confirmation.ready_file_digest)
        subject = Subject(Participation, round_number, voter)
        self._collector.collect_certificate(
            subject,
            self._collector.create_sender(
                subject, confirmations=((round_number, voter, expected),)
            ),
            partial(self._send_certificate, request),
        )

    def _load_old_vote_id(self, round_number: int, voter: int) -> None:
        if self._view.vote_ids.is_cold_read(round_number, voter):
            self._results.limit_cold_read(round_number, voter)
            self._view.vote_ids.fetch_vote_id(round_number, voter)  # for the rest of its batch

    def _handle_vote(self, request: _Request) -> None:
        signed = require_section(request.body.signed, "signed")
        transfer = require_section(request.body.transfer, "transfer")
        part = require_section(request.body.payload, "payload")
        self._votes.check_capacity()
        self._collector.check_capacity()
        self._check_availability()
        vote, status = self._verify_request(signed, Vote), self._view.get_status()
        self._phone_limiter.take_token(vote.voter, self._clock.now)
        if vote.round_number > status.last_final_round + 1:
            message = f"the last final round on this server is {status.last_final_round}"
            raise RefusalError("round_not_open", message)
        if vote.task != (task := self._view.get_task(vote.round_number)):
            raise RefusalError("wrong_task", f"the vote is for {vote.task}; expected {task}")
        self._load_old_vote_id(vote.round_number, vote.voter)
        payload = None
        if self._votes.needs_vector(vote):
            if transfer.size > (limit := compute_max_payload_size(vote.task)):
                raise RefusalError("too_large", f"size is {transfer.size}; the limit is {limit}")
            codec = self._get_codec(vote, transfer.base_round)  # it fails at the first part
            data = self._uploads.add_part(vote.voter, transfer, part, self._clock.now)
            if isinstance(data, Transfer):
                self._presence.record_upload(vote, request.body)
                self._send_body(request, 202, transfer=data)
                return
            payload = Payload(codec, data)
        send_receipt = partial(self._send_certificate, request)
        self._votes.submit_vote(vote, payload, send_receipt, self._find_sent_attempt(request))

    def _find_sent_attempt(self, request: _Request) -> int:
        """A phone of 0.3.0 names none. Only a listed server has each denial since that request."""
        if request.parameters.attempt:
            return request.parameters.attempt
        lists = self._history.keyring.server_lists[request.parameters.list_sequence - 1 :]
        return 0 if all(self._index in item.servers for item in lists) else 1

    def _get_codec(self, vote: Vote, base_round: int) -> PayloadCodec:
        if base_round not in (0, vote.round_number - 1):
            raise FormatError(f"base_round is {base_round}; expected 0 or {vote.round_number - 1}")
        if (codec := self._results.find_codec(vote.round_number, base_round)) is None:
            raise RefusalError("unknown_base", f"the labels of round {base_round} are lost")
        return codec

    def _handle_task(self, request: _Request) -> None:
        """An upload that no order names is not public."""
        file_digest, offset = bytes.fromhex(request.parameters.file), request.parameters.offset
        files = self._history.keyring.settings.list_task_files(includes_past=True)
        file = next((item for item in files if item.file_digest == file_digest), None)
        has_lists = request.parameters.list_sequence < len(self._history.keyring.server_lists)
        if has_lists and not (file and self._task_files.store.get_size(file_digest)):
            self._send_body(request, 202)  # a recovery may have undone the switch to that task
            return
        if file is None:
            self._check_availability()
            raise RefusalError("unknown_task", f"no task has the file {request.parameters.file!r}")
        if offset >= file.file_size:
            raise FormatError(f"offset is {offset}; expected 0 to {file.file_size - 1}")
        self._task_limiter.take_token(request.client, self._clock.now)
        max_bytes = MAX_PACED_TASK_PART_BYTES if self._pacer.is_limited else MAX_PART_BYTES
        if (part := self._task_files.store.read_part(file_digest, offset, max_bytes)) is None:
            raise RefusalError("missing_task_file", "this server is fetching the task's file")
        if (refusal := self._pacer.reserve_uplink(len(part), request.client)) is not None:
            raise refusal
        transfer = Transfer(0, file.file_size, file_digest, offset)
        self._send_body(request, 200, transfer=transfer, payload=part)

    def _handle_presence(self, request: _Request) -> None:
        def send_status() -> None:
            self._send_body(request, 200, **self._build_presence_sections(presence))

        signed, parameters = require_section(request.body.signed, "signed"), request.parameters
        self._check_availability()
        presence, status = self._verify_request(signed, Presence), self._view.get_status()
        self._read_limiter.take_token(presence.voter, self._clock.now)
        seen = (parameters.after, parameters.after + parameters.decided, parameters.attempt)
        is_held = (
            seen == (status.last_final_round, status.last_decided_round, status.attempt)
            and parameters.list_sequence == self._view.server_list.sequence
            and presence.nonce == NO_DIGEST
        )
        self._presence.add_phone(presence, send_status if is_held else None)
        if presence.nonce != NO_DIGEST:
            self._prove_freshness(request, presence)
        elif not is_held:
            send_status()

    def _prove_freshness(self, request: _Request, presence: Presence) -> None:
        """The answer has no certificate if the round becomes final meanwhile."""

        def send_requests() -> None:
            if self._view.get_status().last_final_round >= subject.round_number:
                self._collector.finish_collection(subject, round_ended)
            elif self._polls.demand_proof(poll_number):
                ask_signers()

        def send_outcome(outcome: Signed | RefusalError) -> None:
            if outcome is round_ended:
                self._send_body(request, 200, **self._build_presence_sections(presence))
            else:
                self._send_certificate(request, outcome, **self._build_presence_sections(presence))

        self._collector.check_capacity()
        self._phone_limiter.take_token(presence.voter, self._clock.now)
        entry = (self._view.get_status().last_final_round + 1, presence.voter, presence.nonce)
        subject = Subject(Freshness, *entry)
        poll_number = self._polls.next_number
        ask_signers = self._collector.create_sender(subject, freshness=(entry,))
        round_ended = RefusalError("unavailable", f"round {subject.round_number} has become final")
        self._collector.collect_certificate(subject, send_requests, send_outcome)

    def _build_presence_sections(self, presence: Presence) -> dict[str, Any]:
        admission = self._view.admitted_phones.find_admission(presence.voter)
        is_new = admission is not None and admission.round_number > presence.voted_round
        return {"status": self._view.get_status(), "admission": admission if is_new else None}

    def _handle_inquiry(self, request: _Request) -> None:
        def send_outcome(may_exist: bool) -> None:
            self._send_body(request, 202 if may_exist else 200)

        self._check_availability()
        inquiry = self._verify_request(require_section(request.body.signed, "signed"), Inquiry)
        self._phone_limiter.take_token(inquiry.voter, self._clock.now)
        if inquiry.round_number > (last_round := self._view.get_status().last_final_round) + 1:
            message = f"the last final round on this server is {last_round}"
            raise RefusalError("round_not_open", message)
        self._searches.search_vector(
            inquiry.round_number, inquiry.voter, inquiry.vote_id, send_outcome
        )

    def _handle_read(self, request: _Request) -> None:
        """A phone that has only a ticket may be any install, and gets no list of the members."""

        def send_response(response: Response, content: bytes) -> None:
            self._send_body(request, 200, response=response, payload=content)

        read = self._verify_request(require_section(request.body.signed, "signed"), Read)
        self._read_limiter.take_token(read.voter, self._clock.now)
        member = self._history.epoch.registry.find_member(read.voter)
        assert member is not None
        if member.public_key == hashlib.sha256(member.signing_key).digest():
            raise RefusalError("not_permitted", f"voter {read.voter} has no peer directory")
        if self.handle_read is None:
            raise RefusalError("unknown_route", "this server has no HTTP API")
        self.handle_read(read, send_response)

    def _is_removed(self) -> bool:
        return self._index in self._history.epoch.registry.removed

    def _check_availability(self) -> None:
        if reason := self._explain_outage():
            raise RefusalError("unavailable", reason)

    def _send_after_sync(self, send_answer: Callable[[Answer], None], answer: Answer) -> None:
        self._disk.call_after_sync(partial(send_answer, answer))

    def _send_certificate(
        self,
        request: _Request,
        outcome: Signed | RefusalError,
        state_version: int = 0,
        **sections: Any,
    ) -> None:
        if isinstance(outcome, Signed) and (payload := sections.get("payload")):
            outcome = self._pacer.reserve_uplink(len(payload), request.client) or outcome
        if isinstance(outcome, RefusalError):
            request.send_answer(outcome.answer)
        else:
            self._send_body(request, 200, state_version, signed=outcome, **sections)

    def _send_body(
        self, request: _Request, status_code: int, state_version: int = 0, **sections: Any
    ) -> None:
        start = request.parameters.list_sequence
        lists = self._history.keyring.server_lists[start : start + MAX_LIST_COUNT]
        if len(lists) == MAX_LIST_COUNT:
            sections = {}
        body = Body(server_lists=tuple(item.signed for item in lists), **sections)
        request.send_answer(Answer(status_code, encode_body(body), state_version=state_version))


ROUTES = {
    "PUT /v1/enrollment": Routes._handle_enrollment,
    "GET /v1/state": Routes._handle_state,
    "PUT /v1/confirmation": Routes._handle_confirmation,
    "PUT /v1/vote": Routes._handle_vote,
    "GET /v1/task": Routes._handle_task,
    "PUT /v1/presence": Routes._handle_presence,
    "PUT /v1/inquiry": Routes._handle_inquiry,
    "PUT /v1/read": Routes._handle_read,
}
