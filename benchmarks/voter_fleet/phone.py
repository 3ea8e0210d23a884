"""The product's `Visit`, except that the phones of a process share their decoded results.

A real phone spends most of a visit on decoding and encoding labels. Here each distinct answer is
verified once, and a vote is derived from the seed instead of being stored.
"""

import time
from functools import lru_cache

from msgspec.structs import replace

from benchmarks.voter_fleet.network import Network
from benchmarks.voter_fleet.records import CertifiedResult, PhoneLog
from benchmarks.voter_fleet.schedule import Plan, StageClock, compute_stage
from benchmarks.voter_fleet.votes import FleetVotes
from tallynet.phone.interface import Application, Outcome
from tallynet.phone.platform import ServerError
from tallynet.phone.session import Session
from tallynet.phone.state import HeldResult, PhoneState, StoredVote
from tallynet.phone.visit import Visit
from tallynet.phone.votes import VoteUploader
from tallynet.tally.labels import Labels
from tallynet.tally.vector import Vector, compute_vector_digest
from tallynet.voter_protocol.bodies import Body, Status, require_section
from tallynet.voter_protocol.certificates import Signed, VerificationError, verify_certificate
from tallynet.voter_protocol.codec import PayloadCodec
from tallynet.voter_protocol.fields import FormatError
from tallynet.voter_protocol.statements import (
    DecidedResult,
    FinalResult,
    Receipt,
    Result,
    ServerList,
    Vote,
)

_SHARED_PAYLOAD = b"shared"  # the labels are in `SharedResults`


class SharedResults:
    def __init__(self, plan: Plan, server_list: ServerList, log: PhoneLog) -> None:
        self.clock, self.task = StageClock(), plan.task
        self.registered_count = plan.phone_count  # of the newest result
        self._server_list, self._log = server_list, log
        self._codecs = {0: PayloadCodec(self.task)}  # by the round of the base
        self.verify_answer = lru_cache(maxsize=1_024)(self._verify_answer)
        self._decode_labels = lru_cache(maxsize=64)(self._decode_labels)

    def get_codec(self, base_round: int) -> PayloadCodec:
        return self._codecs[base_round]

    def _verify_answer(
        self, certificate: Signed, base_round: int, payload: bytes | None
    ) -> tuple[HeldResult, Result]:
        result = verify_certificate(certificate, self._server_list, DecidedResult, FinalResult)
        if payload is not None:
            self._decode_labels(result, base_round, payload)
        is_final, now = isinstance(result, FinalResult), time.time()
        self._log.results.setdefault(CertifiedResult.describe_result(result), now)
        self.clock.observe_stage(compute_stage(result.round_number - 1, True) + is_final, now)
        if result.round_number >= self.clock.stage // 2 - 1:
            self.registered_count = result.registered_count
        return HeldResult(certificate, _SHARED_PAYLOAD), result

    def _decode_labels(self, result: Result, base_round: int, payload: bytes) -> None:
        labels = self._codecs[base_round].decode_result(payload, result)
        self._codecs[result.round_number] = PayloadCodec(self.task, labels.vector)


class LoggingApplication(Application):
    def __init__(self, log: PhoneLog, voter: int) -> None:
        self._log, self._voter = log, voter

    def accept_participation(self, round_number: int, is_counted: bool) -> None:
        self._log.add_participation(round_number, self._voter, is_counted)

    def report_violation(self, description: str, certificates) -> None:
        self._log.add_violation(self._voter, description)


class _DerivedVoteUploader(VoteUploader):
    def __init__(self, session: Session, vector: Vector, codec: PayloadCodec) -> None:
        state, self._session = session.state, session
        self._vote, self._is_retry = state.vote, state.vote.is_sent
        self._payload = codec.encode_payload(Labels(vector))
        self._statement = Vote(
            state.server_list.network_id,
            state.last_final_round + 1,
            state.voter,
            compute_vector_digest(vector),
            state.vote.task,
        )

    async def _send_vote(self, url: str, attempt: int) -> Body:
        signed, self._vote.is_sent = self._session.sign_statement(self._statement), True
        base_round = self._session.state.last_final_round
        return await self._send_payload(url, signed, attempt, base_round, self._payload)


class LightVisit(Visit):
    def __init__(
        self,
        session: Session,
        network: Network,
        backlog: int | None,
        results: SharedResults,
        votes: FleetVotes | None,
        log: PhoneLog,
    ) -> None:
        """Without `votes`, the phone does not vote."""
        super().__init__(session, session.ticket, results.task, backlog)
        self._network, self._results, self._votes, self._log = network, results, votes, log

    async def _send_ticket(self, url: str) -> bool:
        self._ticket = self._ticket or self._network.issue_ticket(self._state.voter)
        return await super()._send_ticket(url)

    def _deliver_labels(self) -> None:
        """The checker compares the digests of `SharedResults`."""

    async def _fetch_results(self, url: str) -> Status:
        state = self._state
        while True:
            query = {
                "after": state.last_final_round,
                "base": int(state.final_result is not None),
                "decided": int(state.decided_result is not None),
            } | ({"backlog": self._backlog} if self._backlog else {})
            _, answer = await self._session.send_request(url, "state", None, query)
            status = require_section(answer.status, "status")
            is_current = status.last_decided_round == state.last_final_round
            if answer.signed is not None:
                self._accept_result(answer)
            elif state.decided_result or not is_current:
                raise ServerError("stale", f"no result after round {state.last_final_round}")
            if status.last_decided_round <= state.last_final_round or state.decided_result:
                return status

    def _accept_result(self, answer: Body) -> None:
        state, base_round = self._state, answer.transfer.base_round if answer.transfer else 0
        if base_round not in (0, state.last_final_round):
            raise FormatError(f"the phone has no labels of base_round {base_round}")
        held, result = self._results.verify_answer(answer.signed, base_round, answer.payload)
        is_final = isinstance(result, FinalResult)
        skipped_count = result.round_number - state.last_final_round - 1
        if skipped_count < 0 or (skipped_count and not (self._backlog and is_final)):
            raise VerificationError(f"round {result.round_number} is not the requested one")
        if state.find_contradicted(result):
            self._log.add_violation(state.voter, f"round {result.round_number} is contradicted")
        if skipped_count or state.decided_result is None:
            require_section(answer.payload, "payload")
        if is_final or state.decided_result is None:
            state.add_result(held)

    async def _submit_vote(self, url: str, status: Status) -> Outcome:
        state, round_number = self._state, self._state.last_final_round + 1
        if self._votes is None or round_number > self._log.plan.schedule.round_count:
            return Outcome.NOT_VOTED
        state.vote = vote = state.vote or StoredVote(self._task, b"", is_sent=False)
        if get_receipt_attempt(state) >= status.attempt:
            return Outcome.NOT_VOTED
        vector = self._votes.generate_vote(round_number, state.voter)
        uploader = _DerivedVoteUploader(
            self._session, vector, self._results.get_codec(round_number - 1)
        )
        self._log.add_sent_vote(round_number, state.voter)
        if not await uploader.obtain_receipt(url, status.attempt):
            self._log.add_violation(state.voter, f"round {round_number} has another vote id")
        self._log.add_receipt(round_number, state.voter, get_receipt_attempt(state))
        vote.receipt = replace(vote.receipt, signatures=vote.receipt.signatures[:1])  # memory
        return Outcome.VOTED


def get_receipt_attempt(state: PhoneState) -> int:
    """Return 0 if the phone has no receipt for its open round."""
    receipt = state.vote.receipt if state.vote else None
    return Receipt.decode_record(receipt.statement).attempt if receipt else 0
