"""Statements with their signatures, and the checks that make one count."""

from collections.abc import Iterable
from typing import Self, TypeVar

from msgspec.structs import replace

from tallynet.voter_protocol.fields import BLOB, INDEX, Nested, Record, Repeated
from tallynet.voter_protocol.keys import SigningKey, verify_signature
from tallynet.voter_protocol.statements import (
    MAX_SERVER_COUNT,
    NO_VOTE_ID,
    Participation,
    Receipt,
    Result,
    ServerList,
    ServerStatement,
    Statement,
    decode_statement,
)

OPERATOR_SIGNER = 0

_ServerStatement = TypeVar("_ServerStatement", bound=ServerStatement)


class VerificationError(ValueError):
    """An encoding is valid, but its signatures, its digests or its position in a chain are not."""


class Signature(Record, frozen=True):
    FIELDS = (INDEX, BLOB)

    signer: int
    value: bytes


class Signed(Record, frozen=True):
    """It keeps the statement as bytes, since the signatures also cover unknown fields."""

    FIELDS = (BLOB, Repeated(Nested(Signature), MAX_SERVER_COUNT))

    statement: bytes
    signatures: tuple[Signature, ...]

    @classmethod
    def sign_statement(cls, statement: Statement | bytes, signer: int, key: SigningKey) -> Self:
        data = statement if isinstance(statement, bytes) else statement.encode_record()
        return cls(data, (Signature(signer, key.create_signature(data)),))

    def is_signed_by(self, signer: int, public_key: bytes) -> bool:
        """Only the first signature that names `signer` is checked."""
        value = next((item.value for item in self.signatures if item.signer == signer), None)
        return value is not None and verify_signature(public_key, value, self.statement)


def verify_certificate(
    certificate: Signed, server_list: ServerList, *statement_types: type[_ServerStatement]
) -> _ServerStatement:
    """Return the statement, if it names `server_list` and a quorum of that list has signed it."""
    statement = decode_statement(certificate.statement, *statement_types)
    if statement.network_id != server_list.network_id:
        raise VerificationError("the certificate is of another network")
    if statement.list_sequence != server_list.sequence:
        raise VerificationError(
            f"the certificate names server list {statement.list_sequence}; "
            f"expected {server_list.sequence}"
        )
    count = sum(certificate.is_signed_by(s.index, s.public_key) for s in server_list.servers)
    if count < server_list.quorum:
        raise VerificationError(
            f"the certificate has valid signatures of {count} listed servers; "
            f"the quorum is {server_list.quorum}"
        )
    return statement


def verify_next_list(signed: Signed, previous: ServerList) -> ServerList:
    """Return the list of `signed`, if it is the successor of `previous`."""
    server_list = ServerList.decode_record(signed.statement)
    if server_list.sequence != previous.sequence + 1:
        raise VerificationError(
            f"the server list has sequence {server_list.sequence}; expected {previous.sequence + 1}"
        )
    _verify_list_signature(signed, server_list, previous)
    return server_list


def follow_lists(held: ServerList, candidates: Iterable[Signed]) -> tuple[ServerList, int]:
    """Return the list that a phone with `held` adopts, and the first round that it discards, or 0.

    Beside a successor, it adopts any later list with a lineage: the servers may have lost `held`.
    """
    rounds = []
    for signed in candidates:
        content = ServerList.decode_record(signed.statement)
        is_next = content.sequence == held.sequence + 1
        if not (is_next or content.is_later_than(held.sequence, held.issue_time)):
            continue
        if content.lineage is None:
            verify_next_list(signed, held)
        else:
            _verify_list_signature(signed, content, held)
        rounds += _list_replaced_rounds(held, content)
        held = content
    return held, min(filter(None, rounds), default=0)


def _verify_list_signature(signed: Signed, content: ServerList, previous: ServerList) -> None:
    if content.network_id != previous.network_id:
        raise VerificationError("the server list is of another network")
    if not signed.is_signed_by(OPERATOR_SIGNER, previous.operator_key):
        raise VerificationError(
            f"the operator key of server list {previous.sequence} has not signed the next one"
        )


def _list_replaced_rounds(held: ServerList, adopted: ServerList) -> list[int]:
    """The chains of two lists can differ from each replacement on that only one of them has."""
    if replace(adopted, lineage=None) == held:  # release 0.3.0 has stored it without its lineage
        return []
    unshared = set(adopted.lineage.replacements if adopted.lineage else ())
    if adopted.lineage and held.lineage:
        unshared.symmetric_difference_update(held.lineage.replacements)
    elif adopted.sequence == held.sequence + 1:
        unshared = set()
    else:
        unshared = {item for item in unshared if item.list_id > held.sequence}
    rounds = [adopted.first_replaced_round, *(item.first_round for item in unshared)]
    if held.lineage is None and adopted.sequence == held.sequence:  # a restore has lost `held`
        rounds.append(held.first_replaced_round)
    return rounds


def is_contradiction(held: Result, received: Result) -> bool:
    """Return whether the two results cannot be of one chain of decisions."""
    if received.round_number == held.round_number + 1:
        return received.previous_decision_hash != held.decision_hash
    is_same_round = received.round_number == held.round_number
    return is_same_round and received.decision_hash != held.decision_hash


def is_receipt_violated(receipt: Receipt, result: Result, participation: Participation) -> bool:
    """Return whether the attempt of `receipt` has ended in `result` without its vote."""
    is_kept = participation.is_counted and participation.vote_id in (receipt.vote_id, NO_VOTE_ID)
    return receipt.attempt == result.attempt and not is_kept
