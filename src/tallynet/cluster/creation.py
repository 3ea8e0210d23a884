"""Create the directory of a new network."""

import secrets
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from tallynet.cluster.gateways import InitialGateways, add_signing_key, assign_gateway_ports
from tallynet.cluster.ledger import Ledger, write_ledger
from tallynet.cluster.manifest import (
    OPERATOR_KEY_NAME,
    PEERS_NAME,
    Cluster,
    PeerEntry,
    build_peer_entry,
    load_cluster,
    write_manifest,
)
from tallynet.cluster.roster import UNSPECIFIED_HOSTS, RosterEntry, validate_reachability
from tallynet.cluster.space import GenesisWriter, require_space
from tallynet.protocol.environment.disk_record import MAX_NAMED_ACCEPTOR_COUNT
from tallynet.protocol.genesis import Genesis, Member, Settings
from tallynet.protocol.records.key_order import KeyOrders
from tallynet.protocol.versions import NEWEST_VERSION
from tallynet.runtime.database import Owner
from tallynet.runtime.directory import GENESIS_NAME, PeerConfig, write_peer_files
from tallynet.runtime.files import PUBLIC_FILE_MODE, stage_directory, write_new_file
from tallynet.runtime.host_record import create_host_record
from tallynet.runtime.keys import generate_operator_key, generate_peer_key


def build_member(index: int, public_key: bytes, entry: RosterEntry) -> Member:
    return Member(
        index=index,
        public_key=public_key,
        host=entry.host,
        port=entry.port,
        uplink_kbps=entry.uplink_kbps,
        downlink_kbps=entry.downlink_kbps,
        cohort=entry.cohort,
        accepts_inbound=not (entry.outbound_only or entry.host in UNSPECIFIED_HOSTS),
        is_intermittent=entry.intermittent,
        is_non_voting=entry.non_voting,
    )


def build_peer_config(member: Member, api_port: int, key_orders: KeyOrders = ()) -> PeerConfig:
    token = secrets.token_urlsafe(32)
    return PeerConfig(member=member, api_port=api_port, api_token=token, key_orders=key_orders)


def build_first_settings(settings: Settings) -> Settings:
    """The defaults of `Settings` are those of a stored genesis; a new network has later ones."""
    is_signed = settings.requires_signed_reads is not False
    return replace(settings, cluster_version=NEWEST_VERSION, requires_signed_reads=is_signed)


def create_cluster(
    directory: Path,
    roster: Sequence[RosterEntry],
    settings: Settings,
    gateway_port: int | None = None,
) -> Cluster:
    """Create the keys and the directory of every peer. A failure leaves `directory` unchanged.

    The first servers are gateways: on their peers' ports, or on those from `gateway_port` on.
    """
    validate_reachability(roster)
    with stage_directory(directory) as staging_path:
        operator_key = generate_operator_key()
        keys = [generate_peer_key() for _ in roster]
        members = tuple(
            build_member(index, keys[index].public_key, entry) for index, entry in enumerate(roster)
        )
        ports = assign_gateway_ports(roster, gateway_port)
        members = tuple(map(add_signing_key, members, keys))
        gateways = InitialGateways(staging_path, members, keys, ports, settings)
        settings = build_first_settings(settings)
        genesis = Genesis(settings, operator_key.public_key, members, gateways.server_list)
        genesis_digest, genesis_writer = genesis.compute_digest(), GenesisWriter(genesis.encoded)
        (staging_path / PEERS_NAME).mkdir()
        peers: list[PeerEntry] = []
        for member, entry, key in zip(members, roster, keys, strict=True):
            config = build_peer_config(member, entry.api_port)
            peers.append(build_peer_entry(config, f"{PEERS_NAME}/{member.index:04}"))
            path = staging_path / peers[-1].directory
            write_peer_files(path, config, key.private_key, genesis_digest)
            genesis_writer.write_copy(path / GENESIS_NAME)
            gateways.write_peer_files(path, member, key.private_key)
            if len(peers) == 1:
                require_space(path, len(roster) - 1, directory)
        write_manifest(staging_path, peers)
        write_ledger(staging_path, Ledger())
        write_new_file(staging_path / OPERATOR_KEY_NAME, operator_key.private_key)
        write_new_file(staging_path / GENESIS_NAME, genesis.encoded, PUBLIC_FILE_MODE)
    acceptors = [member.index for member in members if not member.is_intermittent]
    for index in acceptors if len(acceptors) <= MAX_NAMED_ACCEPTOR_COUNT else ():
        owner = Owner(genesis_digest, index)
        create_host_record(directory / peers[index].directory, owner, keys[index].private_key)
    return load_cluster(directory)
