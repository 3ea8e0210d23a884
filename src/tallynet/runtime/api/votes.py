"""The parts of `PUT /v1/rounds/{round}/vote` that a peer and a phone share."""

import hashlib

from tallynet.protocol.genesis import Settings
from tallynet.protocol.interface import VoteResult, VoteState
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.runtime.api.bodies import Acknowledgement
from tallynet.runtime.api.exchange import ApiError, Request, Response, build_json_response
from tallynet.runtime.api.parameters import parse_digest
from tallynet.tally.vector import ClassRangeError, VectorLengthError, parse_vector
from tallynet.voter_protocol.statements import Task

DEFAULT_VOTE_TIMEOUT_SECONDS = 60.0

_VOTE_CONFLICTS = {
    VoteState.ROUND_CLOSED: "round {} has closed without this vector",
    VoteState.ROUND_NOT_OPEN: "round {} is not open yet",
    VoteState.ALREADY_VOTED: "this peer has voted with a different vector in round {}",
    VoteState.UNKNOWN: (
        "neither this peer's disk nor a holder that it reaches shows whether this vector was "
        "admitted in round {}"
    ),
}


class SubmittedVote:
    """The request can outlast a change of the task, so it is checked again for each submit."""

    def __init__(self, request: Request, body: bytes) -> None:
        self.task_digest = request.query.get("task_digest")
        text = request.query.get("ready_task_file")
        self.ready_file_digest = parse_digest("ready_task_file", text) if text else None
        self._body = body
        self._parsed: tuple[Task, Vote] | None = None

    def parse_vote(self, settings: Settings, has_changed_task: bool = False) -> Vote:
        """After a change, a vote that names no task may have been computed for the old one."""
        if self.task_digest is None and has_changed_task:
            message = "the network has changed its task, so a vote must have task_digest; it is"
            raise ApiError(422, "wrong_task", f"{message} {settings.task_digest!r}")
        if self.task_digest not in (None, settings.task_digest):
            message = f"the vote is for the task {self.task_digest!r}; the network has"
            raise ApiError(422, "wrong_task", f"{message} {settings.task_digest!r}")
        if self._parsed is None or self._parsed[0] != settings.task:
            try:
                vector = parse_vector(self._body, settings.probe_count, settings.class_count)
            except VectorLengthError as error:
                raise ApiError(400, "wrong_length", str(error)) from error
            except ClassRangeError as error:
                raise ApiError(422, "class_out_of_range", str(error)) from error
            self._parsed = (settings.task, Vote(vector, hashlib.sha256(self._body).digest()))
        return self._parsed[1]


async def read_vote(request: Request, settings: Settings) -> Vote:
    return SubmittedVote(request, await request.read_body()).parse_vote(settings)


def build_conflict_error(state: VoteState, round_number: int) -> ApiError:
    return ApiError(409, state.value, _VOTE_CONFLICTS[state].format(round_number))


def build_vote_response(result: VoteResult, round_number: int, index: int, vote: Vote) -> Response:
    """`result` is neither pending nor catching up."""
    if result.state is not VoteState.ACKNOWLEDGED:
        raise build_conflict_error(result.state, round_number)
    return build_json_response(
        Acknowledgement(round_number, result.attempt, index, vote.digest.hex())
    )
