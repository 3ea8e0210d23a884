"""`PUT /v1/vote`: sends the stored vote, and verifies and stores its receipt."""

from http import HTTPStatus

from msgspec.structs import replace

from tallynet.phone.platform import ServerError
from tallynet.phone.session import Session
from tallynet.phone.state import StoredVote
from tallynet.tally.vector import compute_vector_digest
from tallynet.voter_protocol.bodies import Body, Transfer, require_section
from tallynet.voter_protocol.certificates import Signed, VerificationError
from tallynet.voter_protocol.codec import PayloadCodec
from tallynet.voter_protocol.statements import (
    NO_DIGEST,
    VOTE_ID_BYTES,
    Inquiry,
    Presence,
    Receipt,
    Vote,
    matches_vote_digest,
)

FIRST_PART_BYTES = 256 * 1024
RETRY_PART_BYTES = 16 * 1024
MAX_PART_COUNT = 24  # a server allows a phone a burst of 32 signed requests


async def check_vector_sent(session: Session, url: str, round_number: int, digest: bytes) -> bool:
    """Return False only if no server has that vector of the open round."""
    state, vote_id = session.state, digest[:VOTE_ID_BYTES]
    inquiry = Inquiry(state.server_list.network_id, round_number, state.voter, vote_id)
    request = Body(signed=session.sign_statement(inquiry))
    return (await session.send_request(url, "inquiry", request))[0] != HTTPStatus.OK


async def check_vote_admitted(session: Session, url: str, attempt: int) -> bool:
    """Return whether a quorum knows a vote of this phone in `attempt` of the open round."""
    state = session.state
    nonce = session.platform.random.randbytes(len(NO_DIGEST))  # it makes the server ask the others
    presence = Presence(state.server_list.network_id, state.voter, state.last_final_round, nonce)
    request = Body(signed=session.sign_statement(presence))
    _, answer = await session.send_request(url, "presence", request)
    if require_section(answer.status, "status").last_decided_round != state.last_final_round:
        raise ServerError("stale", f"round {state.last_final_round + 1} is not open there")
    report = answer.admission
    position = (state.last_final_round + 1, attempt)
    return report is not None and (report.round_number, report.attempt) >= position


class VoteUploader:
    def __init__(self, session: Session, vote: StoredVote, is_retry: bool) -> None:
        """With `is_retry`, it asks for the server's offset, and sends smaller parts."""
        self._session, self._vote, self._is_retry = session, vote, is_retry
        self._content = PayloadCodec(vote.task).decode_payload(vote.payload)
        state, digest = session.state, compute_vector_digest(self._content.vector)
        self._statement = Vote(
            state.server_list.network_id,
            state.last_final_round + 1,
            state.voter,
            digest,
            vote.task,
            session.find_ready_file(),
        )

    async def obtain_receipt(self, url: str, attempt: int) -> bool:
        """Send the vote unless it has a receipt of `attempt`. Return whether that has its id."""
        stored = self._vote.receipt
        receipt = Receipt.decode_record(stored.statement) if stored else None
        if receipt is None or receipt.attempt < attempt:
            receipt = self._accept_receipt(await self._send_vote(url, attempt), attempt)
        return matches_vote_digest(receipt.vote_id, self._statement.vote_digest)

    async def _send_vote(self, url: str, attempt: int) -> Body:
        signed, state = self._session.sign_statement(self._statement), self._session.state
        base = state.final_result
        if base and base.payload and base.statement.task == self._vote.task:
            codec = PayloadCodec(self._vote.task, base.decode_labels().vector)
            if len(difference := codec.encode_payload(self._content)) < len(self._vote.payload):
                try:
                    return await self._send_payload(
                        url, signed, attempt, state.last_final_round, difference
                    )
                except ServerError as error:
                    if error.code != "unknown_base":
                        raise
        return await self._send_payload(url, signed, attempt, 0, self._vote.payload)

    async def _send_payload(
        self, url: str, signed: Signed, attempt: int, base_round: int, payload: bytes
    ) -> Body:
        transfer = Transfer.describe_payload(payload, base_round)
        part_size = RETRY_PART_BYTES if self._is_retry else FIRST_PART_BYTES
        part_size = max(part_size, len(payload) // MAX_PART_COUNT + 1)
        start, stop = 0, 0 if self._is_retry and len(payload) > part_size else part_size
        while True:
            part = Body(
                signed=signed,
                running=b"" if self._session.is_running else None,
                transfer=replace(transfer, offset=start),
                payload=payload[start:stop],
            )
            status, answer = await self._session.send_request(
                url, "vote", part, {"attempt": attempt}
            )
            if status == HTTPStatus.OK:
                return answer
            # Each part must advance the offset, or one server could keep the phone uploading.
            minimum, is_whole = stop if start else min(stop, 1), start == 0 and stop >= len(payload)
            start = require_section(answer.transfer, "transfer").offset
            if start < minimum and not is_whole:  # a load balancer has chosen another server
                start, part_size = 0, len(payload)
            elif not minimum <= start < len(payload):
                raise VerificationError(f"offset is {start} after a part that ends at {stop}")
            self._session.failover.record_upload(url, start // part_size)
            stop = start + part_size

    def _accept_receipt(self, answer: Body, open_attempt: int) -> Receipt:
        """The receipt of an aborted attempt is a repeated answer, or that of a lagging server."""
        certificate, receipt = self._session.verify_answer(answer, Receipt)
        expected = self._statement.round_number, self._statement.voter
        if (receipt.round_number, receipt.voter) != expected or receipt.attempt < open_attempt:
            raise VerificationError(
                f"the receipt is for voter {receipt.voter} in attempt {receipt.attempt} of round "
                f"{receipt.round_number}"
            )
        self._vote.receipt, self._session.state.is_registered = certificate, True
        self._session.state.may_have_voted = False
        record = self._session.state.get_vote_record(receipt.round_number)
        record.attempts[receipt.vote_id] = receipt.attempt
        self._session.save_state()
        return receipt
