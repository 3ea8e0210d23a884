"""`manifest.json`: the workload of a test network, and the peers of one host with their roles."""

from dataclasses import dataclass
from pathlib import Path

import msgspec

from benchmarks.hosts.votes import Workload


@dataclass(frozen=True)
class Network:
    """What the checker must know about a network. It is the same on every host."""

    workload: Workload
    peer_count: int  # including the peers that join later
    joining_peers: tuple[int, ...] = ()
    leaving_peers: tuple[int, ...] = ()
    learner_peers: tuple[int, ...] = ()


@dataclass(frozen=True)
class PeerEntry:
    index: int
    host: str
    api_url: str
    api_token: str
    change_round: int  # the peer joins or is removed once this round is final; 0 if neither


@dataclass(frozen=True)
class Manifest:
    network: Network
    peers: list[PeerEntry]


def get_own_cohort(peer: int) -> str:
    """A peer that joins or leaves has its own cohort, so each record shows if it is registered."""
    return f"peer-{peer}"


def get_peer_directory(share_directory: Path, peer: int) -> Path:
    return share_directory / "peers" / f"{peer:04}"


def read_manifest(share_directory: Path) -> Manifest:
    return msgspec.json.decode((share_directory / "manifest.json").read_bytes(), type=Manifest)


def write_manifest(share_directory: Path, manifest: Manifest) -> None:
    (share_directory / "manifest.json").write_bytes(msgspec.json.encode(manifest))
