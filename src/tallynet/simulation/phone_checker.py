"""Checks that a phone's disk has what its requests and its acknowledgements rely on."""

from tallynet.phone.state import PhoneState
from tallynet.protocol.messages.base import Message
from tallynet.protocol.records.cell_log import VoteId, get_vote_id
from tallynet.simulation.frames import PhoneRequest
from tallynet.simulation.node import Process
from tallynet.simulation.phone_peer import read_phone_state
from tallynet.simulation.storage import Storage
from tallynet.simulation.violation import ViolationError
from tallynet.tally.vector import compute_vector_digest
from tallynet.voter_protocol.bodies import decode_body, require_section
from tallynet.voter_protocol.codec import PayloadCodec
from tallynet.voter_protocol.statements import Confirmation, Vote


def has_acknowledged_vote(
    storage: Storage, round_number: int, vote_id: VoteId, is_aborted: bool
) -> bool:
    """Return whether the disk has the vote's id and, unless `is_aborted`, its vector."""
    state = read_phone_state(storage)
    if state is None or (record := state.vote_records.get(round_number)) is None:
        return False
    return vote_id in record.attempts and (
        is_aborted or _find_vote_id(state, round_number) == vote_id
    )


def check_phone_requests(process: Process, _: int, frame: list[Message]) -> None:
    for request in frame if process.phone is not None else ():
        assert isinstance(request, PhoneRequest)
        if request.route not in ("PUT /v1/vote", "PUT /v1/confirmation"):
            continue
        statement = require_section(decode_body(request.body).signed, "signed").statement
        state = read_phone_state(process.node.storage)
        if state is None or not _is_stored(state, statement):
            detail = f"phone {process.index} sends {request.route} before its fsync"
            raise ViolationError("durability", detail)


def _is_stored(state: PhoneState, statement: bytes) -> bool:
    if statement.startswith(Vote.CONTEXT):
        vote = Vote.decode_record(statement)
        return _find_vote_id(state, vote.round_number) == vote.vote_id
    confirmation, held = Confirmation.decode_record(statement), state.decided_result
    return confirmation.round_number <= state.last_final_round or (
        held is not None and held.statement.decision_hash == confirmation.decision_hash
    )


def _find_vote_id(state: PhoneState, round_number: int) -> VoteId | None:
    if state.vote is None or round_number != state.last_final_round + 1:
        return None
    vector = PayloadCodec(state.vote.task).decode_payload(state.vote.payload).vector
    return get_vote_id(compute_vector_digest(vector))
