"""Check that this machine can run the peers of a cluster before any of them starts."""

import errno
import resource
import socket
from pathlib import Path

import psutil

from tallynet.cluster.manifest import Cluster
from tallynet.cluster.roster import LOOPBACK_HOST
from tallynet.errors import OperatorError
from tallynet.runtime.directory import load_peer_config, load_peer_directory
from tallynet.runtime.limits import TransportLimits

MEMORY_BYTES_PER_PEER = 48 * 2**20  # of an idle peer, without the pages that processes share
BASE_DESCRIPTOR_COUNT = 64
CONNECTIONS_PER_LINK = 2  # both peers may connect at once


def check_machine(cluster: Cluster) -> None:
    """Raise OperatorError, which names the cause, if a peer of `cluster` could not start."""
    directories = [cluster.get_peer_directory(peer) for peer in cluster.peers]
    check_memory(len(directories))
    _check_descriptor_limit(len(load_peer_directory(directories[0]).genesis.members))
    for directory in directories:
        _check_addresses(directory)


def check_memory(peer_count: int, learner_bytes_per_peer: int = 0) -> None:
    required_bytes = peer_count * (MEMORY_BYTES_PER_PEER + learner_bytes_per_peer)
    if (available_bytes := psutil.virtual_memory().available) < required_bytes:
        raise OperatorError(
            f"too little memory: {peer_count} peers need about {required_bytes // 2**20} MiB, and "
            f"{available_bytes // 2**20} MiB are available; start fewer peers on this machine"
        )


def _check_descriptor_limit(member_count: int) -> None:
    """Only the hard limit matters, since each peer raises its own soft limit."""
    link_count = min(member_count, TransportLimits().link_count)
    required_count = BASE_DESCRIPTOR_COUNT + CONNECTIONS_PER_LINK * link_count
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit != resource.RLIM_INFINITY and hard_limit < required_count:
        raise OperatorError(
            f"too few file descriptors: a peer in a network of {member_count} needs "
            f"{required_count}, and the hard limit (`ulimit -Hn`) is {hard_limit}"
        )


def _check_addresses(peer_directory: Path) -> None:
    config = load_peer_config(peer_directory)
    member = config.member
    _check_address(member.index, "api_port", LOOPBACK_HOST, config.api_port)
    if member.accepts_inbound:
        _check_address(member.index, "port", member.host, config.listen_port or member.port)


def _check_address(peer_index: int, port_name: str, host: str, port: int) -> None:
    try:
        family, _, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        socket.create_server(address, family=family).close()
    except socket.gaierror as error:
        raise OperatorError(f"peer {peer_index}: cannot resolve host {host}: {error}") from error
    except OSError as error:
        causes: dict[int | None, str] = {
            errno.EADDRINUSE: f"{port_name} {port} on {host} is already in use",
            errno.EADDRNOTAVAIL: f"host {host} is not an address of this machine; "
            "select this machine's peers with --host",
        }
        cause = causes.get(error.errno, f"cannot listen on {port_name} {port}: {error.strerror}")
        raise OperatorError(f"peer {peer_index}: {cause}") from error
