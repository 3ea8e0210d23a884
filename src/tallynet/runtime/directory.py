"""The peer directory: key, configuration and genesis at the top, mutable data under `state/`."""

import contextlib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

from tallynet.errors import OperatorError
from tallynet.protocol.environment.disk import build_initial_batch
from tallynet.protocol.genesis import Genesis, Member
from tallynet.protocol.records.key_order import KeyOrders
from tallynet.protocol.records.keyring import Keyring
from tallynet.runtime.commit_counter import get_counter_path
from tallynet.runtime.database import DATABASE_NAME, Owner, build_database_image
from tallynet.runtime.documents import encode_document, parse_file, read_document
from tallynet.runtime.files import (
    PRIVATE_DIRECTORY_MODE,
    PUBLIC_FILE_MODE,
    create_file,
    is_existing_path,
    lock_exclusively,
    sync_directory,
    sync_tree,
)
from tallynet.runtime.gateway.config import GatewayConfig, read_gateway_config
from tallynet.runtime.keys import derive_peer_public_key
from tallynet.runtime.listen_options import ListenOptions
from tallynet.runtime.rollback_markers import COMMITS_NAME

CONFIG_FORMAT_VERSION = 1
CONFIG_NAME = "peer.json"
KEY_NAME = "peer.key"
MAX_GENESIS_BYTES = 2**30  # a member has 50 to 600
GENESIS_NAME = "genesis.msgpack"
CONTACTS_NAME = "contacts.json"
STATE_NAME = "state"
PHONE_STATE_NAME = f"{STATE_NAME}/phone.bin"
SERVER_LIST_NAME = "server_list.bin"
TICKET_NAME = "ticket.bin"


class PeerConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: int = CONFIG_FORMAT_VERSION
    member: Member
    api_port: Annotated[int, Meta(ge=1, le=65_535)]
    api_token: Annotated[str, Meta(min_length=1)]
    # Set if a router or a proxy forwards `member.port` to another port of this peer.
    listen_port: Annotated[int, Meta(ge=1, le=65_535)] | None = None
    key_orders: KeyOrders = ()  # they link the key that has signed `member` to the genesis
    # It bounds the labels on a phone's disk, at about 4 KB a round. It is unset because phones have
    # the last copies if all servers are lost; set it where space matters. See
    # journal/decisions/status.md.
    retained_label_rounds: Annotated[int, Meta(ge=1)] | None = None

    def __post_init__(self) -> None:
        if self.retained_label_rounds is not None and self.member.is_dialable:
            raise ValueError(
                "retained_label_rounds is set; expected only for an outbound-only or "
                "intermittent peer"
            )


class _Versioned(Struct):
    format_version: int


@dataclass(frozen=True)
class PeerDirectory:
    """The validated content of a peer directory."""

    path: Path
    config: PeerConfig = field(repr=False)
    private_key: bytes = field(repr=False)
    genesis: Genesis = field(repr=False)
    genesis_digest: bytes
    contacts: tuple[Member, ...] = field(repr=False)  # peers that have joined since the genesis
    gateway: GatewayConfig | None = None
    listen_options: ListenOptions = field(default_factory=ListenOptions)  # of this process

    @property
    def state_path(self) -> Path:
        return self.path / STATE_NAME


def create_peer_directory(
    path: Path, config: PeerConfig, private_key: bytes, genesis: Genesis
) -> None:
    """Write the directory of a peer that has never run, and fsync it. `path` must not exist."""
    write_peer_files(path, config, private_key, genesis.compute_digest())
    create_file(path / GENESIS_NAME, genesis.encoded, PUBLIC_FILE_MODE)
    sync_tree(path)
    sync_directory(path.parent)


def write_peer_files(
    path: Path, config: PeerConfig, private_key: bytes, genesis_digest: bytes
) -> None:
    """Write all that `create_peer_directory` does except the genesis, without any fsync."""
    state_path = path / STATE_NAME
    path.mkdir()
    state_path.mkdir(PRIVATE_DIRECTORY_MODE)
    if not config.member.is_intermittent:
        owner = Owner(genesis_digest, config.member.index)
        create_file(state_path / DATABASE_NAME, build_database_image(owner, build_initial_batch()))
        create_file(path / COMMITS_NAME, b"")
    create_file(path / KEY_NAME, private_key)
    create_file(path / CONFIG_NAME, encode_document(config))


def has_peer_run(path: Path) -> bool:
    """The first start of a peer creates its commit counter, and that of a phone its state."""
    counter_path = get_counter_path(path / STATE_NAME / DATABASE_NAME)
    return is_existing_path(counter_path) or is_existing_path(path / PHONE_STATE_NAME)


def read_genesis(directory: Path) -> Genesis:
    return parse_file(directory / GENESIS_NAME, Genesis.decode_record, MAX_GENESIS_BYTES)


def read_contacts(directory: Path) -> tuple[Member, ...]:
    path = directory / CONTACTS_NAME
    return read_document(path, tuple[Member, ...]) if is_existing_path(path) else ()


def load_peer_config(path: Path) -> PeerConfig:
    """Read only the configuration of the peer directory `path`."""
    config_path = path / CONFIG_NAME
    if (version := read_document(config_path, _Versioned).format_version) != CONFIG_FORMAT_VERSION:
        raise OperatorError(
            f"cannot use {config_path}: format_version is {version}; "
            f"this release of tallynet reads {CONFIG_FORMAT_VERSION}"
        )
    return read_document(config_path, PeerConfig)


def load_peer_directory(path: Path) -> PeerDirectory:
    """Read the top of the peer directory `path`, and check that its files belong together."""
    config = load_peer_config(path)
    genesis = read_genesis(path)
    private_key, public_key = parse_file(
        path / KEY_NAME, lambda key: (key, derive_peer_public_key(key))
    )
    member, genesis_digest = config.member, genesis.compute_digest()
    if public_key != member.public_key:
        raise OperatorError(f"{path / KEY_NAME} is not the private key of peer {member.index}")
    keyring = Keyring(genesis_digest, genesis.operator_public_key)
    if member not in genesis.members and keyring.find_proof(member, config.key_orders) is None:
        raise OperatorError(
            f"the member in {path / CONFIG_NAME} (peer {member.index}) is neither an entry of "
            f"{GENESIS_NAME} nor signed by the operator of that network"
        )
    contacts = read_contacts(path)
    other_contacts = tuple(contact for contact in contacts if contact.index != member.index)
    gateway = read_gateway_config(path)
    return PeerDirectory(
        path, config, private_key, genesis, genesis_digest, other_contacts, gateway
    )


def lock_peer_directory(path: Path) -> contextlib.AbstractContextManager[None]:
    """Exclude other processes from the peer directory `path`.

    The lock is on the directory itself, so deleting or copying `state/` does not affect it.
    """
    return lock_exclusively(path, f"another process is running the peer in {path}")
