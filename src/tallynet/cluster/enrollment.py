"""A device's side of a join. Its private key is created in its peer directory and stays there."""

from functools import cached_property
from pathlib import Path
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct, field
from msgspec.structs import astuple, replace

from tallynet.cluster.creation import build_member, build_peer_config
from tallynet.cluster.roster import RosterEntry
from tallynet.errors import OperatorError
from tallynet.protocol.genesis import Genesis, Member
from tallynet.protocol.records.key_order import KeyOrder, KeyOrders
from tallynet.protocol.records.keyring import Keyring
from tallynet.runtime.directory import (
    CONFIG_NAME,
    CONTACTS_NAME,
    GENESIS_NAME,
    KEY_NAME,
    SERVER_LIST_NAME,
    STATE_NAME,
    TICKET_NAME,
    create_peer_directory,
    load_peer_directory,
    read_contacts,
)
from tallynet.runtime.documents import read_document, write_document
from tallynet.runtime.files import (
    create_staging_directory,
    is_existing_path,
    replace_file,
    stage_directory,
    sync_directory,
    write_new_file,
)
from tallynet.runtime.keys import generate_peer_key
from tallynet.voter_protocol.keys import derive_signing_key
from tallynet.voter_protocol.statements import Ticket

REQUEST_NAME = "request.json"


class JoinRequest(Struct, frozen=True, omit_defaults=True):
    public_key: Annotated[bytes, Meta(min_length=32, max_length=32)]
    entry: RosterEntry
    signing_key: bytes = b""  # of a phone that uses docs/voter-protocol.md

    def build_member(self, index: int) -> Member:
        member = build_member(index, self.public_key, self.entry)
        return replace(member, signing_key=self.signing_key)


class Certificates(Struct, frozen=True, dict=True):
    """The operator's answer to a batch of requests. It contains no secret."""

    # The bytes of `genesis.msgpack`. Format 1 has their content as a JSON object.
    stored_genesis: bytes | dict[str, Any] = field(name="genesis")
    members: list[Member]
    contacts: list[Member]  # every certificate that can be dialled and is not revoked
    key_orders: tuple[KeyOrder, ...] = ()  # they name the keys that have signed those

    def __post_init__(self) -> None:
        self.genesis  # noqa: B018 - an invalid genesis fails the decoding, which names the file

    @cached_property
    def genesis(self) -> Genesis:
        stored = self.stored_genesis
        return Genesis.decode_record(
            stored if isinstance(stored, bytes) else _restore_bytes(stored)
        )

    @cached_property
    def first_keyring(self) -> Keyring:
        return Keyring.from_genesis(self.genesis)


def _restore_bytes(document: dict[str, Any]) -> bytes:
    """Return the `genesis.msgpack` of format 1, without the fields that were added since."""
    genesis = msgspec.convert(document, Genesis)
    members = [
        astuple(member)[: len(stored)]
        for member, stored in zip(genesis.members, document["members"], strict=True)
    ]
    values = {"operator_public_key": genesis.operator_public_key, "members": members}
    return msgspec.msgpack.encode(document | values)


def create_request(peer_directory: Path, entry: RosterEntry) -> Path:
    """Create the new `peer_directory` with a key, and return the path of its request."""
    key = generate_peer_key()
    signing_key = derive_signing_key(key.private_key).public_key if entry.intermittent else b""
    with stage_directory(peer_directory) as staging_path:
        write_new_file(staging_path / KEY_NAME, key.private_key)
        write_document(staging_path / REQUEST_NAME, JoinRequest(key.public_key, entry, signing_key))
    return peer_directory / REQUEST_NAME


def install_certificate(peer_directory: Path, certificates: Certificates) -> Member:
    """Complete a directory from `create_request`, so that `tallynet peer run` joins the network.

    In a directory that is complete, add the contacts, and replace a certificate that was renewed.
    """
    if is_existing_path(peer_directory / CONFIG_NAME):
        directory = load_peer_directory(peer_directory)
        if directory.genesis_digest != certificates.genesis.compute_digest():
            raise OperatorError(f"{peer_directory} already has a certificate of another network")
        config = directory.config
        for renewed in certificates.members:
            index = config.member.index
            if renewed.public_key == config.member.public_key and renewed.index != index:
                raise OperatorError(
                    f"{peer_directory} is peer {index}, and its state cannot move to the "
                    f"new index {renewed.index}. If peer {index} is registered, it needs no "
                    "certificate; otherwise make a new request in another directory"
                )
            if renewed != config.member == replace(renewed, signature=config.member.signature):
                config = replace(
                    config, member=renewed, key_orders=_find_proof(certificates, renewed)
                )
        _write_contacts(peer_directory, certificates)
        _write_phone_files(peer_directory, certificates, config.member)
        if config != directory.config:
            write_document(peer_directory / CONFIG_NAME, config)
        return config.member
    request = read_document(peer_directory / REQUEST_NAME, JoinRequest)
    genesis = certificates.genesis
    member = next((m for m in certificates.members if m.public_key == request.public_key), None)
    if member is None:
        raise OperatorError(f"no certificate is for the key in {peer_directory / REQUEST_NAME}")
    config = build_peer_config(member, request.entry.api_port, _find_proof(certificates, member))
    _write_contacts(peer_directory, certificates)
    _write_phone_files(peer_directory, certificates, member)
    with create_staging_directory(peer_directory, peer_directory / CONFIG_NAME) as staging_path:
        source = staging_path / "peer"
        create_peer_directory(source, config, (peer_directory / KEY_NAME).read_bytes(), genesis)
        # The configuration is last, so an interrupted call can be repeated. Existing state stays.
        for name in (STATE_NAME, GENESIS_NAME, CONFIG_NAME):
            if not (peer_directory / name).is_dir():
                (source / name).replace(peer_directory / name)
                sync_directory(peer_directory)
    sync_directory(peer_directory)  # a power loss would restore the staged copy of the key
    return member


def encode_ticket(network_id: bytes, member: Member) -> bytes:
    authorization = msgspec.msgpack.encode(member)
    return Ticket(network_id, member.index, member.signing_key, authorization).encode_record()


def _write_phone_files(peer_directory: Path, certificates: Certificates, member: Member) -> None:
    """With these, a phone can visit the network's gateways in place of running a peer."""
    *_, keyring = certificates.first_keyring.iterate_successors(certificates.key_orders)
    if member.signing_key and keyring.server_lists:
        server_list = keyring.server_lists[-1].signed.encode_record()
        replace_file(peer_directory / SERVER_LIST_NAME, server_list)
        replace_file(peer_directory / TICKET_NAME, encode_ticket(keyring.network_id, member))


def _write_contacts(peer_directory: Path, certificates: Certificates) -> None:
    """The peer's other contacts stay: an offline signer may know fewer servers than the peer."""
    for contact in certificates.contacts:
        _find_proof(certificates, contact)
    indices = {contact.index for contact in certificates.contacts}
    others = (contact for contact in read_contacts(peer_directory) if contact.index not in indices)
    write_document(peer_directory / CONTACTS_NAME, [*certificates.contacts, *others])


def _find_proof(certificates: Certificates, member: Member) -> KeyOrders:
    if (proof := certificates.first_keyring.find_proof(member, certificates.key_orders)) is None:
        raise OperatorError(f"the certificate of peer {member.index} has an invalid signature")
    return proof
