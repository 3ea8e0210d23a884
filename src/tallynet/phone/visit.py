"""The steps of a visit. After a failure they begin again, at another server."""

from http import HTTPStatus

from tallynet.client import InvalidVoteError, convert_vote
from tallynet.phone.confirmations import Confirmer
from tallynet.phone.interface import FinalLabels, Outcome, logger
from tallynet.phone.results import fetch_state
from tallynet.phone.session import SERVER_ERRORS, RoundsReplacedError, Session
from tallynet.phone.state import StoredVote, decode_result
from tallynet.phone.transport import ServerError
from tallynet.phone.votes import VoteUploader
from tallynet.tally.labels import Labels
from tallynet.tally.vector import ClassRangeError, check_class_range
from tallynet.voter_protocol.bodies import Body, Status
from tallynet.voter_protocol.certificates import Signed
from tallynet.voter_protocol.codec import PayloadCodec
from tallynet.voter_protocol.statements import Task


class Visit:
    def __init__(self, session: Session, ticket: bytes, task: Task, backlog: int | None) -> None:
        self._session, self._state = session, session.state
        self._ticket, self._task, self._backlog = ticket, task, backlog
        self._confirmer = Confirmer(session)

    def run_steps(self) -> Outcome:
        self._deliver_labels()
        failover = self._session.failover
        while url := failover.select_server(self._session.list_urls()):
            try:
                return self._visit_server(url)
            except RoundsReplacedError:
                continue
            except SERVER_ERRORS as error:
                logger.info("%s: %s", url, error)
                if not isinstance(error, ServerError):
                    error = ServerError("invalid_answer", str(error))
                failover.record_failure(url, error, len(self._session.list_urls()))
        return Outcome.FORKED if self._state.contradiction else Outcome.TIMED_OUT

    def _visit_server(self, url: str) -> Outcome:
        state = self._state
        is_enrolling = not (state.is_registered or self._send_ticket(url))
        try:
            status = self._fetch_results(url)
            if state.contradiction is not None:
                return self._report_contradiction(state.contradiction)
            if state.decided_result is None:
                self._check_final_receipt(url)
                return self._submit_vote(url, status)
            if not state.is_confirmed:
                self._confirmer.confirm_result(url, state.decided_result.certificate)
        except ServerError as error:
            if error.code == "not_registered" and (is_enrolling or not self._send_ticket(url)):
                return Outcome.ENROLLING
            raise
        return Outcome.CONFIRMED

    def _send_ticket(self, url: str) -> bool:
        """Return whether the phone is registered."""
        request = Body(signed=self._session.sign_statement(self._ticket))
        is_registered = self._session.send_request(url, "enrollment", request)[0] == HTTPStatus.OK
        if is_registered and not self._state.is_registered:
            self._state.is_registered = True
            self._session.save_state()
        return is_registered

    def _fetch_results(self, url: str) -> Status:
        state = self._state
        while True:
            status = fetch_state(self._session, url, self._backlog)
            self._deliver_labels()
            is_current = status.last_decided_round <= state.last_final_round
            if is_current or state.decided_result or state.contradiction:
                return status

    def _deliver_labels(self) -> None:
        if self._state.has_undelivered_labels and (held := self._state.final_result):
            result = held.statement
            self._session.application.accept_labels(
                FinalLabels(
                    result.round_number,
                    *held.decode_labels(),
                    result.decision_hash.hex(),
                    result.participant_count,
                    result.registered_count,
                )
            )
            self._state.has_undelivered_labels = False
            self._session.save_state()

    def _report_contradiction(self, certificate: Signed) -> Outcome:
        own = self._state.find_contradicted(other := decode_result(certificate))
        assert own is not None
        self._session.application.report_violation(
            f"a result of round {other.round_number} contradicts the stored one",
            [own.certificate.encode_record(), certificate.encode_record()],
        )
        self._confirmer.send_evidence(own.certificate)
        return Outcome.FORKED

    def _check_final_receipt(self, url: str) -> None:
        """A failure must not keep the phone from voting, so the next visit repeats the check."""
        try:
            if self._state.unchecked is not None:
                self._confirmer.confirm_result(url, self._state.unchecked.result)
        except SERVER_ERRORS as error:
            logger.info("%s: %s", url, error)

    def _submit_vote(self, url: str, status: Status) -> Outcome:
        is_retry = self._state.vote is not None
        if (vote := self._state.vote or self._store_new_vote(status)) is None:
            return Outcome.NOT_VOTED
        is_own = VoteUploader(self._session, vote, is_retry).obtain_receipt(url, status.attempt)
        return Outcome.VOTED if is_own else Outcome.VOTED_EARLIER

    def _store_new_vote(self, status: Status) -> StoredVote | None:
        if status.task != (task := self._task):
            raise ServerError("wrong_task", f"the round has {status.task}; expected {task}")
        values = self._session.application.compute_vote(self._state.last_final_round + 1)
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
        return self._state.vote
