"""`PUT /v1/read`: what grows with the fleet, a phone passes through from a gateway's HTTP API."""

import hashlib

import msgspec

from tallynet.phone.platform import ServerError
from tallynet.phone.results import fetch_old_result
from tallynet.phone.session import Session
from tallynet.phone.state import decode_result
from tallynet.protocol.interface import RoundRecord
from tallynet.protocol.records.decision import Decision, Final
from tallynet.runtime.api.exchange import Response
from tallynet.voter_protocol.bodies import Body, require_section
from tallynet.voter_protocol.certificates import VerificationError
from tallynet.voter_protocol.fields import FormatError
from tallynet.voter_protocol.statements import Read

READ_SOCKET_TIMEOUT_SECONDS = 45.0  # a server may fetch and encode a tally first


async def read_target(
    target: str, session: Session, url: str, timeout_seconds: float = READ_SOCKET_TIMEOUT_SECONDS
) -> Response:
    """Return the server's answer to a GET of `target`. Another server may do better than a 503."""
    read = Read(session.state.server_list.network_id, session.state.voter, target)
    request = Body(signed=session.sign_statement(read))
    _, answer = await session.send_request(url, "read", request, None, timeout_seconds)
    head = require_section(answer.response, "response")
    content = require_section(answer.payload, "payload")
    if head.status_code == 503 or not head.content_type.isprintable():
        raise ServerError("unavailable", f"the answer to {target.partition('?')[0]} is 503")
    return Response(content, head.content_type, head.status_code)


async def read_result(target: str, session: Session, url: str) -> Response:
    """Like `read_target`, but a 404 counts only from a server that has this phone's final round."""
    response = await read_target(target, session, url)
    if response.status == 404 and session.state.last_final_round:
        await read_record(session.state.last_final_round, session, url)
        return await read_target(target, session, url)  # the server may just have caught up
    return response


class _RoundView(msgspec.Struct):
    """The members have the first field, and the attendance has the second."""

    last_final_round: int | None = None
    round: int = 1


def parse_final_round(response: Response) -> int | None:
    """Return the last final round according to the members or the attendance; None for an error."""
    if response.status != 200:
        return None
    try:
        view = msgspec.json.decode(response.body, type=_RoundView)
    except msgspec.DecodeError as error:
        raise FormatError(f"the answer is invalid: {error}") from error
    return view.round - 1 if view.last_final_round is None else view.last_final_round


async def read_round_view(target: str, session: Session, url: str) -> Response:
    """Like `read_result`, but the server must have the round that was final here at the request."""
    last_final_round = session.state.last_final_round
    response = await read_result(target, session, url)
    if (number := parse_final_round(response)) is not None and number < last_final_round:
        raise ServerError("stale", f"round {last_final_round} is not final there")
    return response


async def read_record(round_number: int, session: Session, url: str) -> Response:
    """A record is final exactly if its round is so on this phone, and is then checked.

    The round must be open or final on this phone. The participants come from the decision, where
    each takes a bit; a server of release 0.3.0 sends them in the record too.
    """
    response = await read_target(f"/v1/rounds/{round_number}?omit_participants=true", session, url)
    if response.status == 404:
        raise ServerError("stale", f"round {round_number} is not open there")
    try:
        record = None
        if response.status == 200:
            record = msgspec.json.decode(response.body, type=RoundRecord)
        is_final = record is not None and record.state == "final"
        if is_final != (round_number <= session.state.last_final_round):
            raise ServerError("stale", f"round {round_number} is final only there, or only here")
        if record is not None and is_final:
            participants = await _verify_record(round_number, record, session, url)
            fields = msgspec.json.decode(response.body) | {"participants": participants}
            response = response._replace(body=msgspec.json.encode(fields))
    except msgspec.DecodeError as error:
        raise VerificationError(f"the record or its decision is invalid: {error}") from error
    return response


async def _verify_record(
    round_number: int, record: RoundRecord, session: Session, url: str
) -> list[int]:
    """Return the participants of the certified decision."""
    if (held := session.state.final_result) and round_number == session.state.last_final_round:
        result = held.statement
    else:
        result = decode_result(await fetch_old_result(session, url, round_number))
    encoded = bytes((await read_target(f"/v1/decisions/{record.height}", session, url)).body)
    if hashlib.sha256(encoded).digest() != result.decision_hash:
        raise VerificationError(f"the decision of round {round_number} has another hash")
    final = Decision.decode_record(encoded).outcome
    assert isinstance(final, Final)
    digests = (result.decision_hash, final.labels_digest, final.tally_digest)
    participants = list(final.participants)
    if (
        (record.decision_hash, record.labels_digest, record.tally_digest)
        != tuple(digest.hex() for digest in digests)
        or (record.round, record.attempt) != (round_number, result.attempt)
        or record.registered_count != result.registered_count
        or record.participants not in ([], participants)
    ):
        raise VerificationError(f"the record of round {round_number} contradicts its certificate")
    return participants
