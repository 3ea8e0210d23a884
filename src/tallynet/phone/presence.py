"""`PUT /v1/presence`: announces a running phone, proves its freshness, and awaits changes."""

from collections.abc import Callable

from tallynet.phone.platform import SOCKET_TIMEOUT_SECONDS
from tallynet.phone.session import Session
from tallynet.protocol.environment.timing import DEFAULT_TIMING
from tallynet.protocol.versions import OLDEST_VERSION
from tallynet.voter_protocol.bodies import Body, Status, require_section
from tallynet.voter_protocol.certificates import VerificationError
from tallynet.voter_protocol.statements import NO_DIGEST, Freshness, Presence

ANSWER_TIMEOUT_SECONDS = 4.0  # beyond the time for which a server holds the request
# The same while a round waits for this phone, which must reach another server within its lease.
AWAITED_ANSWER_TIMEOUT_SECONDS = DEFAULT_TIMING.ping_interval_seconds


class PresenceWatch:
    """It is valid for one `PhoneState.generation`."""

    def __init__(
        self, accept_status: Callable[[Status], None], find_voted_round: Callable[[], int]
    ) -> None:
        self.freshness: Freshness | None = None  # a quorum has signed it since this process started
        self.status: Status | None = None  # the last answer; None after a failure
        self.is_resumed = False  # whether that answer has followed a failure
        self._admission = (0, 0)  # the highest reported round and attempt
        self._accept_status = accept_status
        self._find_voted_round = find_voted_round

    def has_admission(self, round_number: int, attempt: int) -> bool:
        """Return whether a server has reported a vote of this phone in `attempt` or a later one."""
        return self._admission[0] == round_number and self._admission[1] >= attempt

    async def await_status(self, session: Session, url: str) -> None:
        """Return once the server's status differs from its last answer, or after its timeout."""
        state, seen, voted_round = session.state, self.status, self._find_voted_round()
        nonce = NO_DIGEST if self.freshness else session.platform.random.randbytes(len(NO_DIGEST))
        presence = Presence(state.server_list.network_id, state.voter, voted_round, nonce)
        query: dict[str, int | str] = {}
        timeout_seconds = SOCKET_TIMEOUT_SECONDS
        if seen is not None and self.freshness:
            decided = seen.last_decided_round - seen.last_final_round
            query = {"after": seen.last_final_round, "decided": decided, "attempt": seen.attempt}
            is_awaited = not decided and voted_round <= seen.last_final_round
            settings = state.open_settings
            version = settings.cluster_version if settings else OLDEST_VERSION
            timeout_seconds = DEFAULT_TIMING.compute_hold_duration(is_awaited, version) + (
                AWAITED_ANSWER_TIMEOUT_SECONDS if is_awaited else ANSWER_TIMEOUT_SECONDS
            )
        status, self.is_resumed = None, seen is None and self.freshness is not None
        try:
            request = Body(signed=session.sign_statement(presence))
            _, answer = await session.send_request(url, "presence", request, query, timeout_seconds)
            if answer.signed is not None and not self.freshness:
                _, proof = session.verify_answer(answer, Freshness)
                if (proof.voter, proof.nonce) != (state.voter, nonce):
                    raise VerificationError("the proof of freshness has another voter or nonce")
                self.freshness = proof
            if (report := answer.admission) is not None:
                self._admission = max(self._admission, (report.round_number, report.attempt))
            status = require_section(answer.status, "status")
        finally:
            self.status = status
        self._accept_status(status)
