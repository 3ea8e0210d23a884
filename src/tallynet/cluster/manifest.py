"""The cluster directory, and `cluster.json`, which lists its peers."""

from collections.abc import Collection, Iterable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Annotated, Self

from msgspec import Meta, Struct

from tallynet.client import Client, format_api_url
from tallynet.cluster.roster import normalize_host
from tallynet.errors import OperatorError
from tallynet.runtime.directory import CONFIG_NAME, PeerConfig, load_peer_config
from tallynet.runtime.documents import read_document, write_document

MANIFEST_NAME = "cluster.json"
OPERATOR_KEY_NAME = "operator.key"
PEERS_NAME = "peers"
LOGS_NAME = "logs"


class PeerEntry(Struct, frozen=True):
    index: int
    directory: str  # relative to the cluster directory
    api_url: str
    api_token: str
    host: str
    intermittent: bool = False

    def create_client(self, response_timeout: float = 60.0) -> Client:
        return Client(self.api_url, self.api_token, response_timeout)


class _Manifest(Struct):
    peers: Annotated[tuple[PeerEntry, ...], Meta(min_length=1)]


@dataclass(frozen=True)
class Cluster:
    """All peers of a cluster directory, or a selection of them."""

    directory: Path  # absolute, without symbolic links
    peers: tuple[PeerEntry, ...]

    def get_peer_directory(self, peer: PeerEntry) -> Path:
        return self.directory / peer.directory

    def get_log_path(self, peer: PeerEntry) -> Path:
        return self.directory / LOGS_NAME / f"{peer.index:04}.log"

    def select_peers(self, indices: Collection[int]) -> Self:
        """Return the cluster with only the peers `indices`."""
        selected = set(indices)
        if unknown := selected - {peer.index for peer in self.peers}:
            raise OperatorError(f"peer {min(unknown)} is not among the peers of {self.directory}")
        return replace(self, peers=tuple(peer for peer in self.peers if peer.index in selected))

    def select_host(self, host: str) -> Self:
        """Return the cluster with only the peers whose roster entry names `host`."""
        host = normalize_host(host)
        if not (indices := [peer.index for peer in self.peers if peer.host == host]):
            hosts = list(dict.fromkeys(peer.host for peer in self.peers))
            raise OperatorError(
                f"no peer of {self.directory} has host {host}; "
                f"its hosts include {', '.join(hosts[:10])}"
            )
        return self.select_peers(indices)


def build_peer_entry(config: PeerConfig, directory: str) -> PeerEntry:
    api_url, member = format_api_url(config.api_port), config.member
    return PeerEntry(
        member.index, directory, api_url, config.api_token, member.host, member.is_intermittent
    )


def load_cluster(directory: Path) -> Cluster:
    """A peer directory, such as that of a device that has joined, is a cluster of one peer."""
    if (directory / CONFIG_NAME).is_file():
        entry = build_peer_entry(load_peer_config(directory), directory=".")
        return Cluster(directory.resolve(), (entry,))
    path = directory / MANIFEST_NAME
    if not path.is_file():
        raise OperatorError(
            f"{directory} has no {MANIFEST_NAME}; create a cluster with `tallynet cluster init`"
        )
    return Cluster(directory.resolve(), read_document(path, _Manifest).peers)


def write_manifest(directory: Path, peers: Iterable[PeerEntry]) -> None:
    write_document(directory / MANIFEST_NAME, _Manifest(tuple(peers)))
