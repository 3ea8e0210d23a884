"""The operator's side of joins, removals and permissions. It needs no network connection."""

import contextlib
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from tallynet.client import Client
from tallynet.cluster.creation import build_member
from tallynet.cluster.enrollment import Certificates, JoinRequest
from tallynet.cluster.ledger import Ledger, update_ledger
from tallynet.cluster.manifest import OPERATOR_KEY_NAME, PEERS_NAME
from tallynet.cluster.removals import iterate_decisions
from tallynet.errors import OperatorError
from tallynet.protocol.environment.change_verifier import list_changes
from tallynet.protocol.genesis import Genesis, Member, Removal
from tallynet.protocol.records.permission import TallyPermission
from tallynet.protocol.records.signatures import sign_change, verify_change
from tallynet.runtime.database import DATABASE_NAME
from tallynet.runtime.directory import GENESIS_NAME, STATE_NAME
from tallynet.runtime.documents import parse_file, read_document

_RESPONSE_TIMEOUT_SECONDS = 5.0


def sign_requests(
    directory: Path, request_paths: Iterable[Path], client: Client | None = None
) -> Certificates:
    """Give each request the next index. A repeated request gets its earlier certificate again.

    The certificates are in the order of `request_paths`. If any request is refused, none is signed.
    The ledger first learns what `client`, or else a running peer of `directory`, has registered.
    """
    with update_ledger(directory) as (ledger, operator_key):
        genesis = _load_genesis(directory, operator_key)
        genesis_digest = genesis.compute_digest()
        _update_from_network(directory, ledger, genesis, client)
        duplicates = {member.public_key: member.index for member in ledger.duplicates}
        members = {member.public_key: member for member in (*genesis.members, *ledger.joins)}
        listeners = {
            (member.host, member.port): member.index
            for member in members.values()
            if member.accepts_inbound and member.index not in ledger.removed_indices
        }
        certificates: list[Member] = []
        for path in request_paths:
            request = read_document(path, JoinRequest)
            if (index := duplicates.get(request.public_key)) is not None:
                raise OperatorError(
                    f"{path} has a certificate for index {index}, which was issued twice and "
                    "belongs to another device; make a new request"
                )
            if (member := members.get(request.public_key)) is None:
                member = build_member(ledger.next_index, request.public_key, request.entry)
                ledger.next_index += 1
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


def sign_removals(
    directory: Path, indices: Sequence[int], client: Client | None = None, *, force: bool = False
) -> list[Removal]:
    """Return the orders that remove the peers `indices` and revoke their keys.

    An index that is known to have been issued twice needs `force`, and names the registered key.
    """
    with update_ledger(directory) as (ledger, operator_key):
        genesis = _load_genesis(directory, operator_key)
        _update_from_network(directory, ledger, genesis, client)
        ambiguous_indices = set() if force else {member.index for member in ledger.duplicates}
        for index in indices:
            if not 0 <= index < ledger.next_index:
                raise OperatorError(f"peer index is {index}; expected 0 to {ledger.next_index - 1}")
            if index in ambiguous_indices:
                raise OperatorError(
                    f"index {index} was issued twice. One of the two devices cannot join, and "
                    "needs no removal; to remove the one that is registered, add --force"
                )
        ledger.removed_indices.update(indices)
    genesis_digest = genesis.compute_digest()
    keys = {member.index: member.public_key for member in ledger.joins}
    removals = (Removal(index, public_key=keys.get(index, b"")) for index in sorted(set(indices)))
    return [sign_change(removal, operator_key, genesis_digest) for removal in removals]


def _update_from_network(
    directory: Path, ledger: Ledger, genesis: Genesis, client: Client | None
) -> None:
    genesis_digest = genesis.compute_digest()
    if client is not None and client.get_status().genesis_digest != genesis_digest.hex():
        raise OperatorError(f"the peer at {client.api_url} belongs to another network")
    if (client := client or _find_running_peer(directory)) is not None:
        for decision in iterate_decisions(client, ledger.merged_height):
            changes = list_changes(decision)
            if not all(
                verify_change(c, genesis.operator_public_key, genesis_digest) for c in changes
            ):
                raise OperatorError(f"decision {decision.height} has an invalid signature")
            ledger.merge_decision(decision)
    ledger.next_index = ledger.find_next_index(len(genesis.members))


def _find_running_peer(directory: Path) -> Client | None:
    """Only a database that is open, or was left open, has a WAL."""
    for path in directory.glob(f"{PEERS_NAME}/*/{STATE_NAME}/{DATABASE_NAME}-wal"):
        with contextlib.suppress(OperatorError):
            client = Client.from_peer_directory(path.parents[1], _RESPONSE_TIMEOUT_SECONDS)
            if client.get_status().state == "ready":
                return client
    return None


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
