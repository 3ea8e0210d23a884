"""Collects the signatures of the listed servers, until a quorum has signed the same statement.

A gateway names only the *subject* that it needs. Each signer builds the statement itself.
"""

import contextlib
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.gateway import SignatureReply, SignatureRequest
from tallynet.protocol.roles.gateway.answers import CertificateCallback, RefusalError
from tallynet.protocol.roles.gateway.chain_view import ChainView
from tallynet.protocol.roles.gateway.tunnel import RETRY_DELAY_SECONDS, Tunnel
from tallynet.voter_protocol.bodies import Admission
from tallynet.voter_protocol.certificates import Signature, Signed
from tallynet.voter_protocol.fields import FormatError
from tallynet.voter_protocol.keys import verify_signature
from tallynet.voter_protocol.statements import (
    NO_VOTE_ID,
    DecidedResult,
    FinalResult,
    Freshness,
    Participation,
    Receipt,
    ServerStatement,
    decode_statement,
)

CERTIFICATE_TIMEOUT_SECONDS = 10.0
# Later requests are refused at once, so those that wait keep their latency under overload.
MAX_WAITING_COUNT = 1_024
_STATEMENT_TYPES = (Receipt, Participation, Freshness, DecidedResult, FinalResult)


class Subject(NamedTuple):
    statement_type: type[ServerStatement]
    round_number: int
    voter: int | None = None


@dataclass(slots=True)
class _Collection:
    send_requests: Callable[[], None]  # called on every check; it limits its own repetitions
    deadline: float
    callbacks: list[CertificateCallback] = field(default_factory=list)
    signatures: dict[int, tuple[bytes, bytes]] = field(default_factory=dict)  # by signer
    vote_ids: tuple[tuple[int, int, int, bytes], ...] = ()  # for the signers that lack it


class CertificateCollector:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        history: History,
        view: ChainView,
        tunnel: Tunnel,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._history = history
        self._view = view
        self._tunnel = tunnel
        self._collections: dict[Subject, _Collection] = {}
        self._waiting_count = 0  # of callbacks

    def check_capacity(self) -> None:
        if self._waiting_count >= MAX_WAITING_COUNT:
            raise RefusalError("overloaded", f"{MAX_WAITING_COUNT} requests wait for certificates")

    def collect_certificate(
        self, subject: Subject, send_requests: Callable[[], None], callback: CertificateCallback
    ) -> None:
        """Call `callback` exactly once. A collection that is in progress keeps its requests."""
        deadline = self._clock.now + CERTIFICATE_TIMEOUT_SECONDS
        collection = self._collections.setdefault(subject, _Collection(send_requests, deadline))
        collection.callbacks.append(callback)
        self._waiting_count += 1
        self._clock.schedule_tick()
        collection.send_requests()

    def create_sender(
        self, subject: Subject, build_request: Callable[[int], SignatureRequest]
    ) -> Callable[[], None]:
        """Return a `send_requests` that asks all signers. `build_request` takes the height."""
        request, delay = PendingRequest(self._detector), self._timing.tick_interval_seconds
        tunnel_time = self._clock.now

        def build_message() -> SignatureRequest:
            collection = self._collections.get(subject)
            vote_ids = () if collection is None else collection.vote_ids
            return replace(build_request(self._history.height), vote_ids=vote_ids)

        def send_requests() -> None:
            nonlocal tunnel_time
            if self._clock.now >= tunnel_time:
                tunnel_time = self._clock.now + RETRY_DELAY_SECONDS
                for signer in self._tunnel.find_destinations():
                    self._tunnel.send_message(signer, build_message())
            if signers := request.select_recipients(self._history.keyring.listed_servers, delay):
                message = build_message()
                for signer in signers:
                    self._outbox.send_message(signer, message)

        return send_requests

    def finish_collection(self, subject: Subject, outcome: Signed | RefusalError) -> None:
        callbacks = self._collections.pop(subject).callbacks
        self._waiting_count -= len(callbacks)
        for callback in callbacks:
            callback(outcome)

    def handle_reply(self, sender: int, reply: SignatureReply) -> None:
        for round_number, attempt, voter in reply.admissions:
            admission = Admission(round_number, attempt)
            self._view.admitted_phones.add_voter(reply.height, admission, voter)
        for statement, signature in reply.signatures if self._collections else ():
            with contextlib.suppress(FormatError):  # a later release may have further types
                decoded = decode_statement(statement, *_STATEMENT_TYPES)
                self._add_signature(sender, decoded, statement, signature)

    def check_timeouts(self) -> None:
        for subject, collection in list(self._collections.items()):
            self._clock.schedule_tick()
            if self._clock.now < collection.deadline:
                collection.send_requests()
                continue
            message = (
                f"{len(collection.signatures)} servers have signed within "
                f"{CERTIFICATE_TIMEOUT_SECONDS:g} s; a certificate needs "
                f"{self._view.server_list.quorum} that agree"
            )
            self.finish_collection(subject, RefusalError("unavailable", message))

    def _add_signature(
        self, signer: int, decoded: ServerStatement, statement: bytes, signature: bytes
    ) -> None:
        subject = Subject(type(decoded), decoded.round_number, getattr(decoded, "voter", None))
        collection, server_list = self._collections.get(subject), self._view.server_list
        if collection is None or decoded.list_sequence != server_list.sequence:
            return
        server = server_list.find_server(signer)
        # A certificate has no surplus signature, so one invalid one would spoil it.
        if server is None or not (
            signer == self._index or verify_signature(server.public_key, signature, statement)
        ):
            return
        collection.signatures[signer] = (statement, signature)
        if isinstance(decoded, Receipt | Participation) and decoded.vote_id != NO_VOTE_ID:
            number = decoded.round_number
            attempt = (
                decoded.attempt
                if isinstance(decoded, Receipt)
                else self._history.get_ledger(number).attempt
            )
            collection.vote_ids = ((number, attempt, decoded.voter, decoded.vote_id),)
        signatures = tuple(
            Signature(index, value)
            for index, (other, value) in collection.signatures.items()
            if other == statement
        )
        if len(signatures) >= server_list.quorum:
            self.finish_collection(subject, Signed(statement, signatures))
