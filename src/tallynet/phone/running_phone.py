"""A phone that stays running, and answers the requests of its application as a peer does.

One task holds a request at a gateway, which announces the phone and returns when the status
changes. A second visits whenever there is a result to fetch or a vote to send. Each request of the
application is an idempotent poll, which is repeated after `notify_progress`.
"""

import contextlib
import math
from collections.abc import Awaitable, Callable, Hashable
from dataclasses import dataclass, field
from functools import partial
from typing import Literal, TypeVar

from tallynet.errors import OperatorError
from tallynet.phone.confirmations import Confirmer
from tallynet.phone.directory import Credentials
from tallynet.phone.failover import Failover, ServerHints
from tallynet.phone.interface import FinalLabels, LabelStore, Outcome, RefusedError
from tallynet.phone.platform import ConcurrentPlatform, ServerError
from tallynet.phone.presence import PresenceWatch
from tallynet.phone.reads import read_record
from tallynet.phone.results import fetch_old_labels, fetch_old_result
from tallynet.phone.session import Session
from tallynet.phone.state import MAX_VOTE_RECORD_COUNT, PhoneState, StoredVote, VoteRecord
from tallynet.phone.visit import Visit
from tallynet.phone.votes import check_vector_sent
from tallynet.protocol.interface import VoteResult, VoteState
from tallynet.runtime.api.exchange import Response
from tallynet.tally.labels import Labels
from tallynet.tally.vector import Vector, compute_vector_digest
from tallynet.voter_protocol.bodies import Status
from tallynet.voter_protocol.codec import PayloadCodec
from tallynet.voter_protocol.statements import Task, TaskFile, matches_vote_digest

MAX_BACKOFF_SECONDS = 4.0  # its application is waiting
RETRY_DELAY_SECONDS = 2.0  # after a visit that has not registered the phone, or was refused
REVOKED_DELAY_SECONDS = 60.0  # only a recovery can revert a removal
LAG_DELAY_SECONDS = 0.1  # after a visit to a server that lacks a result which another one has
FETCH_TIMEOUT_SECONDS = 60.0  # a poll starts the next fetch
RECORD_TIMEOUT_SECONDS = 300.0  # its three requests are not resumable
MAX_RECORD_COUNT = 4  # a learner reads those of its checkpoint and of the last final round

_Key = TypeVar("_Key")
_Result = TypeVar("_Result")


@dataclass
class _ChainState:
    """What the phone knows only in memory, and a recovery can outdate."""

    generation: int  # of the `PhoneState`
    watch: PresenceWatch
    status: Status | None = None  # the newest whose results the phone has
    was_ready: bool = False
    # By round and digest, whether a vector that the phone has not stored may have been sent.
    sent_digests: dict[tuple[int, bytes], bool] = field(default_factory=dict)
    records: dict[int, Response] = field(default_factory=dict)  # of final rounds
    # By round, the start of the last fetch that has found its labels lost.
    loss_times: dict[int, float] = field(default_factory=dict)


def _store_entry(entries: dict[_Key, _Result], key: _Key, value: _Result, max_count: int) -> None:
    """Beyond `max_count`, it evicts the entry that was stored least recently."""
    entries.pop(key, None)
    entries[key] = value
    if len(entries) > max_count:
        del entries[next(iter(entries))]


class RunningPhone:
    def __init__(
        self,
        platform: ConcurrentPlatform,
        credentials: Credentials,
        state: PhoneState,
        labels: LabelStore,
    ) -> None:
        self.state = state
        self.hints = ServerHints()
        self.refusal: RefusedError | None = None  # of the last visit
        self.is_enrolling = False  # according to the last visit
        self.ready_file_digest: bytes | None = None  # the application's last report
        self._platform = platform
        self._credentials = credentials
        self._labels = labels
        self._chain_state: _ChainState | None = None
        self._is_visiting = self._is_visit_due = False
        self._fetches: set[Hashable] = set()
        self._vote_digest: tuple[StoredVote, bytes] | None = None

    def start_tasks(self) -> None:
        self._request_visit()
        self._platform.start_task(self._watch_network())

    @property
    def is_ready(self) -> bool:
        """Whether it has, and has confirmed, each result from before its start or a recovery."""
        state, chain = self.state, self._chain
        if not chain.was_ready and chain.watch.freshness and chain.status and not self._is_behind():
            chain.was_ready = state.is_confirmed or state.decided_result is None
        is_excluded = self.refusal is not None or state.contradiction is not None
        has_settings = state.open_settings is not None  # a recovery can discard them
        return chain.was_ready and state.is_registered and has_settings and not is_excluded

    @property
    def _chain(self) -> _ChainState:
        if self._chain_state is None or self._chain_state.generation != self.state.generation:
            watch = PresenceWatch(self._handle_status, self._find_voted_round)
            self._chain_state = _ChainState(self.state.generation, watch)
        return self._chain_state

    @property
    def open_task(self) -> Task:
        """That of the round after the last final one."""
        settings = self.state.open_settings  # a recovery can discard the certificate
        return self.state.open_task or (settings.task if settings else self._credentials.task)

    @property
    def last_decided_round(self) -> int:
        return self.state.last_final_round + (self.state.decided_result is not None)

    @property
    def vote_state(self) -> Literal["none", "pending", "admitted"]:
        """Of the round after the last final one. A lost or old disk lacks that vote's receipt."""
        state, stored = self.state, self._stored_vote_state
        position = (self.last_decided_round + 1, self.attempt)
        is_reported = state.decided_result is None and self._chain.watch.has_admission(*position)
        return "admitted" if is_reported else stored

    @property
    def _stored_vote_state(self) -> Literal["none", "pending", "admitted"]:
        """According to certificates alone."""
        record = self.state.vote_records.get(self.state.last_final_round + 1, VoteRecord())
        if (result := self.state.decided_result) is not None:
            has_receipt = result.statement.attempt in record.attempts.values()
            return "admitted" if has_receipt or record.is_counted else "none"
        if max(record.attempts.values(), default=0) >= self.attempt:
            return "admitted"
        return "none" if self.state.vote is None else "pending"

    def submit_vote(self, round_number: int, vector: Vector, digest: bytes) -> VoteResult:
        state = self.state
        if not self.is_ready:
            return VoteResult(VoteState.CATCHING_UP)
        if round_number > state.last_final_round + 1:
            return VoteResult(VoteState.ROUND_NOT_OPEN)
        record = state.vote_records.get(round_number, VoteRecord())
        attempts = (a for key, a in record.attempts.items() if matches_vote_digest(key, digest))
        attempt = max(attempts, default=0)
        if round_number <= self.last_decided_round:
            return self._check_decided_vote(round_number, digest, record, attempt)
        is_taken, stored_digest = self._stored_vote_state == "admitted", self._get_vote_digest()
        if attempt >= self.attempt:
            if stored_digest != digest:  # only a stored vector is sent again after an abort
                self._store_vote(vector, digest)
            return VoteResult(VoteState.ACKNOWLEDGED, attempt)
        if stored_digest is None and not is_taken:
            self._store_vote(vector, digest).is_sent = False
            self._request_visit()
        elif stored_digest != digest and not (
            state.vote and digest in state.vote.displaced_digests
        ):
            if not (is_taken or attempt):  # after a restore, the receipt may name this vector
                return VoteResult(VoteState.CATCHING_UP)
            if attempt:
                return VoteResult(VoteState.ACKNOWLEDGED, attempt)
            return VoteResult(self._classify_other_vector(round_number, digest))
        # Also if another vector holds the slot: a gateway may admit this one after an abort.
        return VoteResult(VoteState.PENDING, attempt)

    def read_labels(self, round_number: int) -> FinalLabels | None:
        """Return the labels of a final round, or None while they are being fetched."""
        labels = self.read_stored_labels(round_number)
        if labels is None:
            self._start_fetch(("labels", round_number), partial(self._fetch_labels, round_number))
        return labels

    def read_final_record(self, round_number: int) -> Response | None:
        """Return None while it is being fetched, or if a recovery has replaced the round."""
        if (response := self._chain.records.get(round_number)) is not None:
            _store_entry(self._chain.records, round_number, response, MAX_RECORD_COUNT)
        elif round_number <= self.state.last_final_round:
            fetch = partial(self._fetch_record, round_number)
            self._start_fetch(("record", round_number), fetch, RECORD_TIMEOUT_SECONDS)
        return response

    def are_labels_lost(self, round_number: int, start_time: float) -> bool:
        """Lost labels can return, so only a fetch that has begun since `start_time` counts."""
        return self._chain.loss_times.get(round_number, -math.inf) >= start_time

    async def try_servers(
        self, use_server: Callable[[Session, str], Awaitable[_Result]], timeout_seconds: float
    ) -> _Result | None:
        """Return None after `timeout_seconds`. Raise `RefusedError` if a retry will not help."""
        session = self._create_session(timeout_seconds, is_read=True)
        return await session.try_servers(partial(use_server, session))

    @property
    def _retry_delay_seconds(self) -> float:
        is_revoked = self.refusal is not None and self.refusal.code == "revoked"
        return REVOKED_DELAY_SECONDS if is_revoked else RETRY_DELAY_SECONDS

    @property
    def attempt(self) -> int:
        """That of the open round."""
        status = self._chain.status
        is_current = status is not None and status.last_decided_round == self.last_decided_round
        return status.attempt if status is not None and is_current else 1

    def _create_session(self, timeout_seconds: float, is_read: bool = False) -> Session:
        failover = Failover(
            self._platform, self.hints, timeout_seconds, MAX_BACKOFF_SECONDS, is_read
        )
        key, ticket, shipped_list, _ = self._credentials
        return Session(
            self.state,
            shipped_list,
            key,
            self._labels,
            failover,
            self._platform,
            self._has_task,
            ticket,
            is_running=True,
        )

    def _has_task(self, file: TaskFile) -> bool:
        return file.file_digest == self.ready_file_digest

    def _classify_other_vector(self, round_number: int, digest: bytes) -> VoteState:
        """A recovery can count a vector that a lost or old disk has sent, so that stays pending."""

        async def ask_server(session: Session, url: str) -> bool:
            is_sent = await check_vector_sent(session, url, round_number, digest)
            record_answer(is_sent)
            return True

        def record_answer(is_sent: bool) -> None:
            key = (round_number, digest)
            _store_entry(self._chain.sent_digests, key, is_sent, MAX_VOTE_RECORD_COUNT)

        assert self._chain.watch.freshness is not None
        if round_number > self._chain.watch.freshness.round_number:  # it has opened since the start
            record_answer(False)
        if (is_sent := self._chain.sent_digests.get((round_number, digest))) is None:
            self._start_fetch(("inquiry", digest), ask_server)
            return VoteState.CATCHING_UP
        return VoteState.PENDING if is_sent else VoteState.ALREADY_VOTED

    def _store_vote(self, vector: Vector, digest: bytes) -> StoredVote:
        self._chain.sent_digests.pop((self.state.last_final_round + 1, digest), None)
        task = self.open_task
        vote = StoredVote(task, PayloadCodec(task).encode_payload(Labels(vector)))
        if (old := self.state.vote) is not None and (old_digest := self._get_vote_digest()):
            vote.receipt, vote.displaced_digests = old.receipt, (*old.displaced_digests, old_digest)
        self.state.vote, self._vote_digest = vote, (vote, digest)
        self._platform.write_state(self.state)
        return vote

    def _get_vote_digest(self) -> bytes | None:
        if (vote := self.state.vote) is None:
            return None
        if self._vote_digest is None or self._vote_digest[0] is not vote:
            vector = PayloadCodec(vote.task).decode_payload(vote.payload).vector
            self._vote_digest = (vote, compute_vector_digest(vector))
        return self._vote_digest[1]

    def _find_voted_round(self) -> int:
        return self.state.last_final_round + (self._stored_vote_state == "admitted")

    def _check_decided_vote(
        self, round_number: int, digest: bytes, record: VoteRecord, attempt: int
    ) -> VoteResult:
        if attempt:
            return VoteResult(VoteState.ACKNOWLEDGED, attempt)
        if record.is_complete or self._chain.sent_digests.get((round_number, digest)) is False:
            is_taken = record.is_counted or record.attempts  # as while the round was open
            return VoteResult(VoteState.ALREADY_VOTED if is_taken else VoteState.ROUND_CLOSED)
        if round_number <= self.state.last_final_round:  # otherwise a visit confirms it
            fetch = partial(self._fetch_participation, round_number)
            self._start_fetch(("participation", round_number), fetch)
        return VoteResult(VoteState.UNKNOWN if record.is_counted else VoteState.PENDING)

    def read_stored_labels(self, round_number: int) -> FinalLabels | None:
        with contextlib.suppress(OperatorError):  # the file is damaged, and is fetched again
            labels = self._labels.read_labels(round_number)
            decision_hash = bytes.fromhex(labels.decision_hash) if labels else b""
            return None if self.state.has_other_hash(round_number, decision_hash) else labels
        return None

    def _start_fetch(
        self,
        key: Hashable,
        fetch: Callable[[Session, str], Awaitable[bool]],
        timeout_seconds: float = FETCH_TIMEOUT_SECONDS,
    ) -> None:
        async def run_fetch() -> None:
            start_time = self._platform.read_time()
            try:
                await self.try_servers(fetch, timeout_seconds)
            except RefusedError as error:
                if error.code == "labels_lost" and isinstance(key, tuple):
                    self._chain.loss_times[key[1]] = start_time
                    self._platform.notify_progress()
                await self._platform.sleep(self._retry_delay_seconds)
            self._fetches.remove(key)
            self._platform.notify_progress()

        if key not in self._fetches:
            self._fetches.add(key)
            self._platform.start_task(run_fetch())

    async def _fetch_labels(self, round_number: int, session: Session, url: str) -> bool:
        previous = self.read_stored_labels(round_number - 1)
        base = None if previous is None else previous.labels
        self._labels.accept_labels(await fetch_old_labels(session, url, round_number, base))
        self._chain.loss_times.pop(round_number, None)
        return True

    async def _fetch_record(self, round_number: int, session: Session, url: str) -> bool:
        if round_number <= self.state.last_final_round:  # otherwise a recovery has replaced it
            response = await read_record(round_number, session, url)
            _store_entry(self._chain.records, round_number, response, MAX_RECORD_COUNT)
        return True

    async def _fetch_participation(self, round_number: int, session: Session, url: str) -> bool:
        certificate = await fetch_old_result(session, url, round_number)
        await Confirmer(session).confirm_result(url, certificate)
        if not self.state.get_vote_record(round_number).is_complete:
            self._platform.notify_progress()
            await self._platform.sleep(RETRY_DELAY_SECONDS)  # a server with the id may return
        return True

    async def _watch_network(self) -> None:
        async def watch_server(session: Session, url: str) -> bool:
            try:
                await self._chain.watch.await_status(session, url)
            except ServerError as error:
                if error.code == "not_registered":
                    self._chain.status = None
                    self._request_visit(is_registered=False)
                raise
            return True

        while True:
            try:
                session = self._create_session(math.inf)
                await session.try_servers(partial(watch_server, session))
            except RefusedError:
                self._request_visit(is_registered=False)  # the visit learns the same refusal
                await self._platform.sleep(self._retry_delay_seconds)

    def _handle_status(self, status: Status) -> None:
        is_open = status.last_decided_round == self.last_decided_round
        is_aborted = is_open and status.attempt > self.attempt
        # After a failure, the servers may have been rolled back to a chain of the same length.
        may_differ = self._chain.status is None or self._chain.watch.is_resumed
        is_new_chain = may_differ and not self._is_visiting
        is_outdated = self.state.open_settings is None or self.state.may_have_lost_confirmation(
            status
        )
        if self._is_behind() or is_aborted or is_new_chain or is_outdated:
            self._request_visit()
        self._platform.notify_progress()

    def _request_visit(self, is_registered: bool = True) -> None:
        self.state.is_registered &= is_registered
        if not (self._is_visiting or self._is_visit_due):
            self._platform.start_task(self._run_visits())
        self._is_visit_due = True

    async def _run_visits(self) -> None:
        self._is_visiting = True
        while self._is_visit_due:
            self._is_visit_due, outcome = False, None
            ticket, status = self._credentials.ticket, self._find_current_status()
            visit = Visit(
                self._create_session(math.inf),
                ticket,
                self._credentials.task,
                backlog=1,
                status=status,
                accept_status=partial(self._accept_status, status, self._chain),
                serves_results=True,
                asks_for_votes=False,
            )
            try:
                outcome, self.refusal = await visit.run_steps(), None
            except RefusedError as error:
                self.refusal = error
            self.is_enrolling = outcome is Outcome.ENROLLING or not self.state.is_registered
            self._platform.notify_progress()
            if outcome in (None, Outcome.FORKED) or self.is_enrolling:
                self._is_visit_due = True
                await self._platform.sleep(self._retry_delay_seconds)
            elif self._is_behind():
                self._is_visit_due = True
                await self._platform.sleep(LAG_DELAY_SECONDS)
        self._is_visiting = False
        self._platform.notify_progress()

    def _is_behind(self) -> bool:
        """Return whether the watched server, or the proof of freshness, shows a later result."""
        rounds = [(0, 0)]
        if (status := self._chain.watch.status) is not None:
            rounds.append((status.last_final_round, status.last_decided_round))
        if (proof := self._chain.watch.freshness) is not None and not self._chain.was_ready:
            rounds.append((proof.round_number - 1, proof.round_number - (not proof.is_decided)))
        return max(rounds) > (self.state.last_final_round, self.last_decided_round)

    def _find_current_status(self) -> Status | None:
        """Return the status that the watched server would send, if a new vote is all the work."""
        vote, status = self.state.vote, self._chain.watch.status
        return status if vote and not vote.is_sent and status == self._chain.status else None

    def _accept_status(self, first: Status | None, chain: _ChainState, status: Status) -> None:
        """The visit has begun with the status `first` of `chain`."""
        old = (chain := chain if status is first else self._chain).status
        is_same_round = old is not None and old.last_decided_round == status.last_decided_round
        if not (old is not None and is_same_round and old.attempt > status.attempt):
            chain.status = status
        self._platform.notify_progress()
