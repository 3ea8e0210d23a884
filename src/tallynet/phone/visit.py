"""The steps of a visit. After a failure they begin again, at another server."""

from collections.abc import Callable
from http import HTTPStatus

from tallynet.client import InvalidVoteError, convert_vote
from tallynet.phone.backfill import BackfillHistory, backfill_rounds
from tallynet.phone.confirmations import Confirmer
from tallynet.phone.interface import Application, Outcome, logger
from tallynet.phone.platform import ServerError
from tallynet.phone.results import describe_labels, fetch_state
from tallynet.phone.session import SERVER_ERRORS, Session, log_failure
from tallynet.phone.state import StoredVote, decode_result
from tallynet.phone.task_files import TaskDownloads
from tallynet.phone.votes import VoteUploader, check_vote_admitted
from tallynet.tally.labels import Labels
from tallynet.tally.vector import ClassRangeError, check_class_range
from tallynet.voter_protocol.bodies import Body, Status
from tallynet.voter_protocol.certificates import Signed
from tallynet.voter_protocol.codec import PayloadCodec
from tallynet.voter_protocol.statements import Task


def can_vote_on_task(application: Application, phone_task: Task, task: Task) -> bool:
    return (task == phone_task and application.has_task_of_phone) or application.has_task(task)


class Visit:
    def __init__(
        self,
        session: Session,
        ticket: bytes,
        task: Task,
        backlog: int | None,
        status: Status | None = None,
        accept_status: Callable[[Status], None] = lambda _: None,
        serves_results: bool = False,
        downloads: TaskDownloads | None = None,
        asks_for_votes: bool = True,
    ) -> None:
        """`status` saves the first request, if a server has just sent it and it has nothing new.

        `accept_status` is called once the phone has all results of that status.
        `serves_results` is for a running phone; see `fetch_state`.
        """
        self._session, self._state = session, session.state
        self._ticket, self._task, self._backlog = ticket, task, backlog
        self._status, self._accept_status = status, accept_status
        self._serves_results = serves_results
        self._confirmer, self._asks_for_votes = Confirmer(session), asks_for_votes
        self._downloads = downloads if session.application.accepts_task_files else None
        self._backfill_history = BackfillHistory()

    async def run_steps(self) -> Outcome:
        self._discard_replaced_rounds()
        if self._downloads:
            self._downloads.delete_oversized_downloads()
        held = self._state.final_result
        if not (self._downloads and held) or self._has_task(held.statement.task):
            self._deliver_labels()
        if outcome := await self._session.try_servers(self._visit_server):
            return outcome
        return Outcome.FORKED if self._state.contradiction else Outcome.TIMED_OUT

    def _discard_replaced_rounds(self) -> None:
        """A damaged state's successor has the shipped list, which may follow a recovery."""
        state, held = self._state, self._state.server_list
        has_progress = state.generation or state.last_final_round or state.decided_result
        if not state.may_have_voted or has_progress or state.vote:
            return
        rounds = [item.first_round for item in held.lineage.replacements] if held.lineage else []
        if first_round := min(filter(None, (held.first_replaced_round, *rounds)), default=0):
            self._session.application.discard_rounds(first_round)
            state.discard_rounds(first_round)
            self._session.save_state()

    async def _visit_server(self, url: str) -> Outcome:
        state = self._state
        # The application of a running phone is in another process, so its tasks are unknown.
        is_enrolling = not (self._asks_for_votes or await self._ensure_registration(url))
        outcome, can_vote = Outcome.CONFIRMED, True
        try:
            status, self._status = self._status, None
            status = status or await self._fetch_results(url)
            state.adopt_imported_vote(self._task)
            self._accept_status(status)
            if state.contradiction is not None:
                return await self._report_contradiction(state.contradiction)
            if self._asks_for_votes:
                await self._confirm_before_downloads(url, status)
                # A registered phone raises the quorum, also of a round in which it cannot vote.
                can_vote = await self._prepare_open_round(url, status.task)
                is_enrolling = can_vote and not await self._ensure_registration(url)
                if is_enrolling and not (state.vote or state.decided_result):
                    return Outcome.ENROLLING
            if state.decided_result is None:
                await self._confirmer.check_receipts(url)
                outcome = await self._submit_vote(url, status)
            else:
                await self._ensure_confirmation(url, status)
        except ServerError as error:
            if error.code != "not_registered":
                raise
            if not can_vote:
                logger.warning("the phone does not enroll, since it lacks the next round's task")
                return Outcome.NOT_VOTED
            if is_enrolling or not await self._send_ticket(url):
                return Outcome.ENROLLING
            raise
        await self._prepare_announced_task(url)
        return outcome

    async def _confirm_before_downloads(self, url: str, status: Status) -> None:
        """The round waits for the confirmation, and not for what a learner lacks."""
        try:
            if self._state.is_registered:
                await self._ensure_confirmation(url, status)
        except ServerError as error:
            if error.code != "not_registered":  # a visit that enrolls must fetch those rounds too
                raise

    async def _ensure_confirmation(self, url: str, status: Status) -> None:
        state, held = self._state, self._state.decided_result
        if held and (not state.is_confirmed or state.may_have_lost_confirmation(status)):
            state.is_confirmed, state.renewal_height = False, status.renewal_height or 0
            await self._confirmer.confirm_result(url, held.certificate)

    def _has_task(self, task: Task) -> bool:
        return can_vote_on_task(self._session.application, self._task, task)

    async def _prepare_open_round(self, url: str, task: Task) -> bool:
        """Return whether the application has `task`, that of the first undecided round."""
        session, state = self._session, self._state
        if self._downloads and not (state.decided_result and state.is_registered):
            await self._downloads.fetch_open_task(session, url, task)
        await backfill_rounds(session, url, self._backlog, self._downloads, self._backfill_history)
        return self._has_task(task)

    async def _prepare_announced_task(self, url: str) -> None:
        """The visit is complete without it, so the next one continues after a failure."""
        try:
            if self._downloads:
                await self._downloads.fetch_announced_task(self._session, url)
        except SERVER_ERRORS as error:
            log_failure(url, error)
        except OSError as error:
            logger.warning("the announced task is not stored: %s", error)

    async def _ensure_registration(self, url: str) -> bool:
        return self._state.is_registered or await self._send_ticket(url)

    async def _send_ticket(self, url: str) -> bool:
        """Return whether the phone is registered."""
        request = Body(signed=self._session.sign_statement(self._ticket))
        status_code, _ = await self._session.send_request(url, "enrollment", request)
        if (is_registered := status_code == HTTPStatus.OK) != self._state.is_registered:
            self._state.is_registered = is_registered
            self._session.save_state()
        if not is_registered:
            await self._session.platform.register_signing_key()
        return is_registered

    async def _fetch_results(self, url: str) -> Status:
        state = self._state
        await self._deliver_labels_with_task(url)
        while True:
            status = await fetch_state(self._session, url, self._backlog, self._serves_results)
            await self._deliver_labels_with_task(url)
            is_current = status.last_decided_round <= state.last_final_round
            if is_current or state.decided_result or state.contradiction:
                return status

    async def _deliver_labels_with_task(self, url: str) -> None:
        """The application gets each task before the labels of its rounds."""
        held = self._state.final_result
        if self._downloads and held and self._state.has_undelivered_labels:
            await self._downloads.fetch_round_task(self._session, url, held.statement)
        self._deliver_labels()

    def _deliver_labels(self) -> None:
        if self._state.has_undelivered_labels and (held := self._state.final_result):
            labels = describe_labels(held.statement, held.decode_labels())
            self._session.application.accept_labels(labels)
            self._state.has_undelivered_labels = False
            self._session.save_state()

    async def _report_contradiction(self, certificate: Signed) -> Outcome:
        own = self._state.find_contradicted(other := decode_result(certificate))
        assert own is not None
        self._session.application.report_violation(
            f"a result of round {other.round_number} contradicts the stored one",
            [own.certificate.encode_record(), certificate.encode_record()],
        )
        await self._confirmer.send_evidence(own.certificate)
        return Outcome.FORKED

    async def _submit_vote(self, url: str, status: Status) -> Outcome:
        is_unknown = self._asks_for_votes and self._state.may_have_voted and not self._state.vote
        if is_unknown and await check_vote_admitted(self._session, url, status.attempt):
            logger.warning("the round has a vote from before the damage to the phone's state")
            return Outcome.NOT_VOTED
        if (vote := self._state.vote or self._store_new_vote(status)) is None:
            return Outcome.NOT_VOTED
        is_retry, vote.is_sent = vote.is_sent, True
        try:
            uploader = VoteUploader(self._session, vote, is_retry)
            is_own = await uploader.obtain_receipt(url, status.attempt)
        except ServerError as error:
            if error.code == "not_registered" and self._asks_for_votes and not is_retry:
                self._state.vote = None  # no server has admitted it, and the text may change
                self._session.save_state()
            raise
        return Outcome.VOTED if is_own else Outcome.VOTED_EARLIER

    def _store_new_vote(self, status: Status) -> StoredVote | None:
        application, task = self._session.application, self._state.open_task or status.task
        minimum = self._state.server_list.minimum_label_votes
        if not (self._asks_for_votes and application.select_task(task, minimum)):
            return None
        if status.task != task or not self._has_task(task):
            expected = self._task if status.task == task else task
            raise ServerError("wrong_task", f"the round has {status.task}; expected {expected}")
        values = application.compute_vote(self._state.last_final_round + 1)
        if values is None:
            return None
        if len(vector := convert_vote(values)) != task.probe_count:
            raise InvalidVoteError(f"vote has {len(vector)} values; expected {task.probe_count}")
        try:
            check_class_range(vector, task.class_count)
        except ClassRangeError as error:
            raise InvalidVoteError(str(error)) from error
        self._state.vote = StoredVote(task, PayloadCodec(task).encode_payload(Labels(vector)))
        self._session.save_state()
        self._state.vote.is_sent = False
        return self._state.vote
