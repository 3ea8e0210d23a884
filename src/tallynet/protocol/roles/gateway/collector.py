"""Collects the signatures of the listed servers, until a quorum has signed the same statement.

A gateway names only the *subject* that it needs. Each signer builds the statement itself.
"""

import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Any, NamedTuple

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.gateway import SignatureReply, SignatureRequest
from tallynet.protocol.roles.gateway.answers import CertificateCallback, RefusalError
from tallynet.protocol.roles.gateway.chain_view import ChainView
from tallynet.protocol.roles.gateway.request_batcher import BATCH_INTERVAL_SECONDS, RequestBatcher
from tallynet.protocol.roles.gateway.tunnel import Tunnel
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
    Result,
    ServerStatement,
    decode_statement,
)

# Later requests are refused at once, so those that wait keep their latency under overload.
MAX_WAITING_COUNT = 1_024
# Slow servers cannot finish that many in time, and would spend their work on requests that expire.
MAX_LATE_COUNT, LATE_SECONDS = 128, 3.0
_STATEMENT_TYPES = (Receipt, Participation, Freshness, DecidedResult, FinalResult)


class Subject(NamedTuple):
    statement_type: type[ServerStatement]
    round_number: int
    voter: int | None = None
    nonce: bytes = b""  # of a `Freshness`


@dataclass(slots=True)
class _Collection:
    send_requests: Callable[[], None]  # called on every scan; it limits its own repetitions
    start_time: float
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
        self.batcher = RequestBatcher(environment, detector, history, tunnel)
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._history = history
        self._view = view
        self._tunnel = tunnel
        self._collections: dict[Subject, _Collection] = {}  # oldest first
        self._waiting_count = 0  # of callbacks
        self._scan_time = -math.inf  # the earliest for the next scan, unless `_context` changes
        self._context = (0, NO_PEERS)  # the height and the suspected peers, as of the last scan
        self._needs_tunnel = False  # as of the last scan

    def check_capacity(self) -> None:
        if self._waiting_count >= MAX_WAITING_COUNT:
            raise RefusalError("overloaded", f"{MAX_WAITING_COUNT} requests wait for certificates")
        late = itertools.islice(self._collections.values(), MAX_LATE_COUNT - 1, None)
        if (last := next(late, None)) and self._clock.now > last.start_time + LATE_SECONDS:
            message = f"{MAX_LATE_COUNT} requests have waited for over {LATE_SECONDS:g} s"
            raise RefusalError("overloaded", message)

    def collect_certificate(
        self, subject: Subject, send_requests: Callable[[], None], callback: CertificateCallback
    ) -> None:
        """Call `callback` exactly once. A collection that is in progress keeps its requests."""
        now = self._clock.now
        collection = self._collections.setdefault(subject, _Collection(send_requests, now))
        collection.callbacks.append(callback)
        self._waiting_count += 1
        self._clock.schedule_tick()
        collection.send_requests()

    def create_sender(self, subject: Subject, **items: Any) -> Callable[[], None]:
        """Return a `send_requests` that asks all signers for `items` of a `SignatureRequest`."""
        timing, context, send_time, delay = self._timing, None, 0.0, 0.0

        def send_requests() -> None:
            nonlocal context, send_time, delay
            if context == self._context:
                signers = self._history.keyring.listed_servers
                timeout = delay + self._detector.delays.find_max_delay(signers)
                if self._clock.now < send_time + (
                    self._timing.initial_hedge_timeout_seconds if self._needs_tunnel else timeout
                ):
                    return
                delay = min(2 * delay, timing.max_retry_delay_seconds)
            else:
                context, delay = self._context, timing.tick_interval_seconds
            send_time = self._clock.now + BATCH_INTERVAL_SECONDS
            vote_ids = self._collections[subject].vote_ids
            self.batcher.ask_signers(SignatureRequest(0, vote_ids=vote_ids, **items))

        return send_requests

    def finish_collection(self, subject: Subject, outcome: Signed | RefusalError) -> None:
        callbacks = self._collections.pop(subject).callbacks
        self._waiting_count -= len(callbacks)
        for callback in callbacks:
            callback(outcome)

    def handle_reply(self, sender: int, reply: SignatureReply) -> None:
        for round_number, attempt, voter in reply.admissions:
            admission = Admission(round_number, attempt)
            self._view.admitted_phones.add_reported_voter(reply.height, admission, voter)
        if not self._collections or not (server := self._view.server_list.find_server(sender)):
            return
        # A certificate has no surplus signature, so one invalid one would spoil it. A signer with
        # a wrong key fails the first check. Only a result is stored, and served to other phones.
        is_key_checked = sender == self._index
        for statement, signature in reply.signatures:
            decoded = _decode_statement(statement)
            if decoded is None or (subject := _get_subject(decoded)) not in self._collections:
                continue
            if not is_key_checked or isinstance(decoded, Result):
                if not verify_signature(server.public_key, signature, statement):
                    return
                is_key_checked = True
            self._add_signature(subject, sender, decoded, (statement, signature))

    def check_timeouts(self) -> None:
        """A busy peer checks far more often than any request is repeated."""
        previous, self._context = self._context, (self._history.height, self._detector.suspected)
        if not self._collections:
            return
        self._clock.schedule_tick()
        self._needs_tunnel = bool(self._tunnel.find_destinations())  # it also watches the signers
        if self._clock.now < self._scan_time and previous == self._context:
            return
        self._scan_time = self._clock.now + self._timing.tick_interval_seconds / 2
        for subject, collection in list(self._collections.items()):
            if self._clock.now < collection.start_time + self._timing.outage_timeout_seconds:
                collection.send_requests()
                continue
            message = (
                f"{len(collection.signatures)} servers have signed within "
                f"{self._timing.outage_timeout_seconds:g} s; a certificate needs "
                f"{self._view.server_list.quorum} that agree"
            )
            self.finish_collection(subject, RefusalError("unavailable", message))

    def _add_signature(
        self, subject: Subject, signer: int, decoded: ServerStatement, signed: tuple[bytes, bytes]
    ) -> None:
        """`signed` is the encoded statement and the signature."""
        collection, server_list = self._collections[subject], self._view.server_list
        if decoded.list_sequence != server_list.sequence:
            return
        collection.signatures[signer] = signed
        if isinstance(decoded, Receipt | Participation) and decoded.vote_id != NO_VOTE_ID:
            number = decoded.round_number
            attempt = (
                decoded.attempt
                if isinstance(decoded, Receipt)
                else self._history.get_attempt(number)
            )
            collection.vote_ids = ((number, attempt, decoded.voter, decoded.vote_id),)
        if len(collection.signatures) < server_list.quorum:
            return
        signatures = tuple(
            Signature(index, value)
            for index, (statement, value) in collection.signatures.items()
            if statement == signed[0]
        )
        if len(signatures) >= server_list.quorum:
            self.finish_collection(subject, Signed(signed[0], signatures))


@lru_cache(MAX_WAITING_COUNT)  # each signer sends the same bytes
def _decode_statement(statement: bytes) -> ServerStatement | None:
    try:
        return decode_statement(statement, *_STATEMENT_TYPES)
    except FormatError:  # a later release may have further types
        return None


def _get_subject(statement: ServerStatement) -> Subject:
    voter, nonce = getattr(statement, "voter", None), getattr(statement, "nonce", b"")
    return Subject(type(statement), statement.round_number, voter, nonce)
