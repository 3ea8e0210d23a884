"""`GET /v1/state`: verifies and stores the next result."""

import hashlib
from collections.abc import Callable

import msgspec

from tallynet.phone.interface import FinalLabels
from tallynet.phone.platform import ServerError
from tallynet.phone.session import Session
from tallynet.phone.state import Download, HeldResult, PhoneState, decode_result
from tallynet.protocol.records.settings_history import PhoneSettings
from tallynet.tally.labels import Labels
from tallynet.tally.vector import Vector
from tallynet.voter_protocol.bodies import Body, Status, require_section
from tallynet.voter_protocol.certificates import Signed, VerificationError
from tallynet.voter_protocol.codec import PayloadCodec, compute_max_payload_size
from tallynet.voter_protocol.fields import FormatError
from tallynet.voter_protocol.statements import DecidedResult, FinalResult, Result


async def fetch_state(
    session: Session, url: str, backlog: int | None, serves_results: bool
) -> Status:
    """Store the answer's result or contradiction, and return its unsigned status.

    With `serves_results`, it also stores the settings of the round after the last final one, and
    an answer without the next result costs a request for the certificate of the held one.
    """
    state = session.state
    query = _build_query(state, backlog) | ({"settings": 1} if serves_results else {})
    _, answer = await session.send_request(url, "state", None, query)
    status = require_section(answer.status, "status")
    settings = _decode_settings(answer) if serves_results else None
    served_round = decode_result(answer.signed).round_number if answer.signed else 0
    is_linked = served_round == state.last_final_round + 1 and not _has_only_older_hash(state)
    if not (is_linked or state.contradiction):
        await _verify_held_results(session, url, answer, served_round, serves_results)
    if state.contradiction is not None:
        return status
    if state.imported_result and state.imported_result[0] > status.last_decided_round:
        raise _describe_missing_result(f"of round {state.imported_result[0]}", status)
    if answer.signed is not None:
        await _accept_result(session, url, answer, backlog, settings)
    elif state.decided_result or not (
        status.last_final_round == status.last_decided_round == state.last_final_round
    ):
        raise _describe_missing_result(f"after round {state.last_final_round}", status)
    if state.open_settings is None and state.contradiction is None:
        state.open_settings = settings
    return status


async def fetch_old_result(session: Session, url: str, round_number: int) -> Signed:
    """Return the certificate of a round that the phone knows to be final."""
    query: dict[str, int | str] = {"after": round_number - 1, "decided": 1}
    _, answer = await session.send_request(url, "state", None, query)
    return _verify_old_result(session, answer, round_number)[0]


async def fetch_old_labels(
    session: Session, url: str, round_number: int, base: Vector | None
) -> FinalLabels:
    """The phone knows the round to be final. `base` has the labels of the previous one."""
    query: dict[str, int | str] = {"after": round_number - 1, "base": int(base is not None)}
    download = session.state.old_downloads.get(round_number)
    _, answer = await session.send_request(url, "state", None, query | _build_resumption(download))
    _, result = _verify_old_result(session, answer, round_number)
    has_base = require_section(answer.transfer, "transfer").base_round > 0

    def store_download(value: Download | None) -> None:
        session.state.set_old_download(round_number, value)
        session.save_state()

    _, labels = _assemble_labels(
        result, answer, base if has_base else None, download, store_download
    )
    if download is not None:
        store_download(None)
    return describe_labels(result, labels)


def describe_labels(result: Result, labels: Labels) -> FinalLabels:
    counts = result.participant_count, result.registered_count
    return FinalLabels(
        result.round_number, *labels, result.decision_hash.hex(), *counts, result.task.task_digest
    )


async def _verify_held_results(
    session: Session, url: str, answer: Body, served_round: int, serves_results: bool
) -> None:
    """Compare the newest held result with the servers' one, which `answer` does not certify."""
    state, rounds = session.state, []
    number, held_hash = state.last_final_round, answer.held_hash
    if serves_results and state.decided_result:
        rounds.append(number + 1)
    elif state.find_hash_prefix(number) and (
        serves_results or held_hash is None or state.has_other_hash(number, held_hash)
    ):
        rounds.append(number)
    if state.imported_result and (
        number < state.imported_result[0] < served_round - 1 or _has_only_older_hash(state)
    ):
        rounds.append(state.imported_result[0])
    for round_number in rounds:
        if round_number <= require_section(answer.status, "status").last_final_round:
            _compare_result(session, await fetch_old_result(session, url, round_number))


def _has_only_older_hash(state: PhoneState) -> bool:
    """A discard can leave a last final round that the phone has skipped."""
    number, imported = state.last_final_round, state.imported_result
    return imported is not None and imported[0] < number and not state.find_hash_prefix(number)


def _compare_result(session: Session, certificate: Signed) -> bool:
    """Return whether the verified `certificate` fits all that the phone has held."""
    state, result = session.state, decode_result(certificate)
    if state.find_contradicted(result):
        state.contradiction = certificate
        session.save_state()
        return False
    hashes = result.previous_decision_hash, result.decision_hash
    for round_number, decision_hash in enumerate(hashes, result.round_number - 1):
        if state.has_other_hash(round_number, decision_hash):  # without a certificate as evidence
            message = f"the phone has stored another result of round {round_number}"
            raise ServerError("other_result", f"{message}; {_describe_remedy(round_number)}")
    return True


def _describe_missing_result(position: str, status: Status) -> ServerError:
    return ServerError(
        "stale",
        f"no result {position}, with last_decided_round {status.last_decided_round}. If a restore "
        f"has removed rounds from all servers, {_describe_remedy(status.last_decided_round + 1)}",
    )


def _describe_remedy(round_number: int) -> str:
    return (
        "the operator must run `tallynet gateway publish --first-replaced-round` with "
        f"{round_number} or less"
    )


def _verify_old_result(session: Session, answer: Body, round_number: int) -> tuple[Signed, Result]:
    certificate, result = session.verify_answer(answer, FinalResult)
    if result.round_number != round_number:
        raise VerificationError(f"round_number is {result.round_number}; expected {round_number}")
    return certificate, result


def _build_query(state: PhoneState, backlog: int | None) -> dict[str, int | str]:
    query: dict[str, int | str] = {"after": state.last_final_round}
    if state.final_result and state.final_result.payload:
        query["base"] = 1
    if state.decided_result and state.decided_result.payload:
        query["decided"] = 1
    if backlog:
        query["backlog"] = backlog
    return query | _build_resumption(state.download)


def _build_resumption(download: Download | None) -> dict[str, int | str]:
    if download is None:
        return {}
    return {"payload": download.payload_digest.hex(), "offset": len(download.prefix)}


def _decode_settings(answer: Body) -> PhoneSettings:
    try:
        return msgspec.json.decode(require_section(answer.settings, "settings"), type=PhoneSettings)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise FormatError(f"the settings are invalid: {error}") from error


async def _accept_result(
    session: Session, url: str, answer: Body, backlog: int | None, settings: PhoneSettings | None
) -> None:
    state, next_round = session.state, session.state.last_final_round + 1
    certificate, result = session.verify_answer(answer, DecidedResult, FinalResult)
    if not _compare_result(session, certificate):
        return
    is_final, is_next = isinstance(result, FinalResult), result.round_number == next_round
    if not (is_next or (backlog and is_final and result.round_number > next_round)):
        raise VerificationError(f"round_number is {result.round_number}; expected {next_round}")
    decided = state.decided_result if is_next else None
    if decided and not is_final:
        return
    if decided and decided.payload:
        held = HeldResult(certificate, decided.payload)
        held.decode_labels()
    elif backlog and answer.transfer is None:
        held = HeldResult(certificate, await _fetch_omitted_labels(session, url, result))
    else:
        held = HeldResult(certificate, _assemble_next_labels(session, result, answer))
    state.add_result(held)
    state.open_settings = settings
    session.save_state()


async def _fetch_omitted_labels(session: Session, url: str, result: Result) -> bytes:
    """Return no bytes only if the server states their loss: a proxy may have cut them off."""
    query = {"after": result.round_number - 1, **_build_resumption(session.state.download)}
    try:
        _, answer = await session.send_request(url, "state", None, query)
    except ServerError as error:
        if error.code == "labels_lost":
            return b""
        raise
    return _assemble_next_labels(session, result, answer)


def _assemble_next_labels(session: Session, result: Result, answer: Body) -> bytes:
    """Return the verified labels as a payload without a base."""
    state = session.state

    def store_download(value: Download | None) -> None:
        state.download = value
        session.save_state()

    base = _get_base(state, result, require_section(answer.transfer, "transfer").base_round)
    payload, labels = _assemble_labels(result, answer, base, state.download, store_download)
    return payload if base is None else PayloadCodec(result.task).encode_payload(labels)


def _assemble_labels(
    result: Result,
    answer: Body,
    base: Vector | None,
    download: Download | None,
    store_download: Callable[[Download | None], None],
) -> tuple[bytes, Labels]:
    """Return the whole payload and its verified labels. `answer` may continue `download`."""
    transfer = require_section(answer.transfer, "transfer")
    payload = require_section(answer.payload, "payload")
    if transfer.size > (limit := compute_max_payload_size(result.task)):
        raise FormatError(f"the transfer's size is {transfer.size}; the limit is {limit}")
    if transfer.offset:
        start = transfer.payload_digest, transfer.offset
        if download is None or (download.payload_digest, len(download.prefix)) != start:
            raise FormatError(f"the transfer's offset {transfer.offset} was not requested")
        payload = download.prefix + payload
    if len(payload) < transfer.size:
        store_download(Download(transfer.payload_digest, payload))
        raise ServerError("interrupted", f"{len(payload)} of {transfer.size} bytes have arrived")
    try:
        if hashlib.sha256(payload).digest() != transfer.payload_digest:
            raise VerificationError("the payload does not match payload_digest")
        return payload, PayloadCodec(result.task, base).decode_result(payload, result)
    except (FormatError, VerificationError):
        if download is not None:
            store_download(None)
        raise


def _get_base(state: PhoneState, result: Result, base_round: int) -> Vector | None:
    if base_round == 0:
        return None
    held = state.final_result
    if held is None or (state.last_final_round, held.statement.task) != (base_round, result.task):
        raise FormatError(f"the phone has no labels of base_round {base_round}")
    return held.decode_labels().vector
