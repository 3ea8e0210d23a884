"""`PUT /v1/confirmation`: confirms stored results, checks receipts, and reports forks."""

from tallynet.phone.platform import ServerError
from tallynet.phone.session import SERVER_ERRORS, Session, log_failure
from tallynet.phone.state import decode_result
from tallynet.voter_protocol.bodies import Body
from tallynet.voter_protocol.certificates import Signed, VerificationError, is_receipt_violated
from tallynet.voter_protocol.statements import Confirmation, Participation, Receipt, Result

MAX_CHECK_COUNT = 4  # in one visit; the parts of a vote need most of the burst of 32 requests


class Confirmer:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._has_sent_evidence = self._has_check_failed = False

    async def confirm_result(self, url: str, result_certificate: Signed) -> None:
        """`result_certificate` must be fsynced."""
        session, state = self._session, self._session.state
        result = decode_result(result_certificate)
        try:
            request = Body(signed=self._sign_confirmation(result))
            _, answer = await session.send_request(url, "confirmation", request)
        except ServerError as error:
            if error.code == "other_result":
                await self.send_evidence(result_certificate)
            raise
        certificate, participation = session.verify_answer(answer, Participation)
        actual = participation.round_number, participation.voter, participation.decision_hash
        if actual != (result.round_number, state.voter, result.decision_hash):
            raise VerificationError("the participation has another round, voter or decision_hash")
        state.record_participation(participation, result.attempt)
        session.application.accept_participation(result.round_number, participation.is_counted)
        matches = (item for item in state.unchecked_receipts if item.result == result_certificate)
        if unchecked := next(matches, None):
            receipt = Receipt.decode_record(unchecked.receipt.statement)
            if is_receipt_violated(receipt, result, participation):
                state.violation = unchecked.receipt, unchecked.result, certificate
                session.save_state()
                session.application.report_violation(
                    f"round {result.round_number} does not count the vote of its receipt",
                    [item.encode_record() for item in state.violation],
                )
            state.unchecked_receipts.remove(unchecked)
        state.is_confirmed |= result.round_number > state.last_final_round
        state.is_registered = True
        session.save_state()

    async def check_receipts(self, url: str) -> None:
        """A failure must not keep the phone from voting, so the next visit repeats the check."""
        if self._has_check_failed:  # each `Retry-After` would also forbid the vote at that server
            return
        try:
            for unchecked in self._session.state.unchecked_receipts[::-1][:MAX_CHECK_COUNT]:
                await self.confirm_result(url, unchecked.result)
        except SERVER_ERRORS as error:
            self._has_check_failed = True
            log_failure(url, error)

    async def send_evidence(self, result_certificate: Signed) -> None:
        """Show every server the phone's own result, at most once in a visit."""
        if self._has_sent_evidence:
            return
        self._has_sent_evidence = True
        signed = self._sign_confirmation(decode_result(result_certificate))
        request = Body(signed=signed, evidence=result_certificate)
        for url in self._session.list_urls():
            try:
                await self._session.send_request(url, "confirmation", request)
            except SERVER_ERRORS as error:
                log_failure(url, error)
            self._session.platform.leave_server(url)

    def _sign_confirmation(self, result: Result) -> Signed:
        fields = result.round_number, self._session.state.voter, result.decision_hash
        return self._session.sign_statement(
            Confirmation(result.network_id, *fields, self._session.find_ready_file())
        )
