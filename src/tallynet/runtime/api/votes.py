"""The parts of `PUT /v1/rounds/{round}/vote` that a peer and a phone share."""

import hashlib

from tallynet.protocol.genesis import Settings
from tallynet.protocol.interface import VoteResult, VoteState
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.runtime.api.bodies import Acknowledgement
from tallynet.runtime.api.exchange import ApiError, Request, Response, build_json_response
from tallynet.tally.vector import ClassRangeError, VectorLengthError, parse_vector

DEFAULT_VOTE_TIMEOUT_SECONDS = 60.0

_VOTE_CONFLICTS = {
    VoteState.ROUND_CLOSED: "round {} has closed without this vector",
    VoteState.ROUND_NOT_OPEN: "round {} is not open yet",
    VoteState.ALREADY_VOTED: "this peer has voted with a different vector in round {}",
    VoteState.UNKNOWN: (
        "this peer has a vote in round {}, but the holders that it reaches cannot tell whether "
        "this vector is counted"
    ),
}


async def read_vote(request: Request, settings: Settings) -> Vote:
    body = await request.read_body()
    if (task_digest := request.query.get("task_digest")) not in (None, settings.task_digest):
        message = f"the vote is for the task {task_digest!r}; the network has"
        raise ApiError(422, "wrong_task", f"{message} {settings.task_digest!r}")
    try:
        vector = parse_vector(body, settings.probe_count, settings.class_count)
    except VectorLengthError as error:
        raise ApiError(400, "wrong_length", str(error)) from error
    except ClassRangeError as error:
        raise ApiError(422, "class_out_of_range", str(error)) from error
    return Vote(vector, hashlib.sha256(body).digest())


def build_vote_response(result: VoteResult, round_number: int, index: int, vote: Vote) -> Response:
    """`result` is neither pending nor catching up."""
    if result.state is not VoteState.ACKNOWLEDGED:
        raise ApiError(409, result.state.value, _VOTE_CONFLICTS[result.state].format(round_number))
    return build_json_response(
        Acknowledgement(round_number, result.attempt, index, vote.digest.hex())
    )
