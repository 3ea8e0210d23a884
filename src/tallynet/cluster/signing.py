"""The operator's side of joins, removals and permissions. It needs no network connection."""

from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from tallynet.cluster.creation import build_member
from tallynet.cluster.enrollment import Certificates, JoinRequest
from tallynet.cluster.ledger import update_ledger
from tallynet.cluster.manifest import OPERATOR_KEY_NAME
from tallynet.errors import OperatorError
from tallynet.protocol.genesis import Genesis, Member, Removal
from tallynet.protocol.records.permission import TallyPermission
from tallynet.protocol.records.signatures import sign_change
from tallynet.runtime.directory import GENESIS_NAME
from tallynet.runtime.documents import parse_file, read_document


def sign_requests(directory: Path, request_paths: Iterable[Path]) -> Certificates:
    """Give each request the next index. A repeated request gets its earlier certificate again.

    The certificates are in the order of `request_paths`. If any request is refused, none is signed.
    """
    with update_ledger(directory) as (ledger, operator_key):
        genesis = _load_genesis(directory, operator_key)
        genesis_digest = genesis.compute_digest()
        members = {member.public_key: member for member in (*genesis.members, *ledger.joins)}
        listeners = {
            (member.host, member.port): member.index
            for member in members.values()
            if member.accepts_inbound and member.index not in ledger.removed_indices
        }
        certificates: list[Member] = []
        for path in request_paths:
            request = read_document(path, JoinRequest)
            if (member := members.get(request.public_key)) is None:
                member = build_member(len(members), request.public_key, request.entry)
                _reserve_address(path, member, listeners)
                member = sign_change(member, operator_key, genesis_digest)
                members[member.public_key] = member
                ledger.joins.append(member)
            elif member.index in ledger.removed_indices:
                raise OperatorError(
                    f"{path} has the revoked key of peer {member.index}; make a new request"
                )
            elif msgspec.structs.replace(member, signature=b"") != build_member(
                member.index, request.public_key, request.entry
            ):
                raise OperatorError(
                    f"{path} has the key of peer {member.index} but differs from its certificate"
                )
            certificates.append(member)
    contacts = [
        member
        for member in ledger.joins
        if member.accepts_inbound and member.index not in ledger.removed_indices
    ]
    return Certificates(genesis.encoded, certificates, contacts)


def sign_removals(directory: Path, indices: Sequence[int]) -> list[Removal]:
    """Return the orders that remove the peers `indices` and revoke their keys."""
    with update_ledger(directory) as (ledger, operator_key):
        genesis = _load_genesis(directory, operator_key)
        issued_count = len(genesis.members) + len(ledger.joins)
        for index in indices:
            if not 0 <= index < issued_count:
                raise OperatorError(f"peer index is {index}; expected 0 to {issued_count - 1}")
        ledger.removed_indices.update(indices)
    genesis_digest = genesis.compute_digest()
    return [sign_change(Removal(i), operator_key, genesis_digest) for i in sorted(set(indices))]


def sign_tally_permission(directory: Path, round_number: int, reader: int) -> str:
    """Return the `permission` with which the peer `reader` serves the tally of a round."""
    operator_key = parse_file(directory / OPERATOR_KEY_NAME, bytes)
    genesis_digest = _load_genesis(directory, operator_key).compute_digest()
    permission = TallyPermission(round_number, reader)
    return sign_change(permission, operator_key, genesis_digest).format_text()


def _reserve_address(path: Path, member: Member, listeners: dict[tuple[str, int], int]) -> None:
    if member.accepts_inbound:
        owner = listeners.setdefault((member.host, member.port), member.index)
        if owner != member.index:
            raise OperatorError(
                f"{path}: port {member.port} on host {member.host} belongs to peer {owner}"
            )


def _load_genesis(directory: Path, operator_key: bytes) -> Genesis:
    try:
        genesis = Genesis.decode_record((directory / GENESIS_NAME).read_bytes())
        public_key = Ed25519PrivateKey.from_private_bytes(operator_key).public_key()
    except (ValueError, msgspec.DecodeError) as error:
        raise OperatorError(
            f"{GENESIS_NAME} or {OPERATOR_KEY_NAME} in {directory} is damaged: {error}"
        ) from error
    if public_key.public_bytes_raw() != genesis.operator_public_key:
        raise OperatorError(f"{directory / OPERATOR_KEY_NAME} is the key of another network")
    return genesis
