"""Check that this machine can run the peers of a cluster before any of them starts."""

import contextlib
import errno
import socket
from pathlib import Path

import psutil

from tallynet.cluster.manifest import Cluster
from tallynet.cluster.roster import LOOPBACK_HOST
from tallynet.errors import OperatorError
from tallynet.runtime.descriptors import require_descriptors
from tallynet.runtime.directory import load_peer_config, load_peer_directory
from tallynet.runtime.gateway.config import read_gateway_config
from tallynet.runtime.hosts import find_own_addresses, get_family
from tallynet.runtime.limits import TransportLimits

MEMORY_BYTES_PER_PEER = 48 * 2**20  # of an idle peer, without the pages that processes share
CGROUP_MEMORY_LIMIT_PATH = Path("/sys/fs/cgroup/memory.max")
BASE_DESCRIPTOR_COUNT = 64
CONNECTIONS_PER_LINK = 2  # both peers may connect at once


def check_machine(cluster: Cluster) -> None:
    """Raise OperatorError, which names the cause, if a peer of `cluster` could not start."""
    directories = [cluster.get_peer_directory(peer) for peer in cluster.peers]
    check_memory(len(directories))
    members = load_peer_directory(directories[0]).genesis.members
    _check_descriptor_limit(len(members))
    addresses: dict[str, list[str]] = {}  # by host
    for directory in directories:
        member = (config := load_peer_config(directory)).member
        if member.is_dialable:
            if member.host not in addresses:
                addresses[member.host] = find_own_addresses(member, members)
            for address in addresses[member.host]:
                _check_port(member.index, "port", address, config.listen_port or member.port)
                if (gateway := read_gateway_config(directory)) and gateway.port is not None:
                    _check_port(member.index, "gateway port", address, gateway.port)
        _check_port(member.index, "api_port", LOOPBACK_HOST, config.api_port)


def check_memory(peer_count: int, learner_bytes_per_peer: int = 0) -> None:
    required_bytes = peer_count * (MEMORY_BYTES_PER_PEER + learner_bytes_per_peer)
    if (available_bytes := _measure_available_memory()) < required_bytes:
        raise OperatorError(
            f"too little memory: {peer_count} peers need about {required_bytes // 2**20} MiB, and "
            f"{available_bytes // 2**20} MiB are available; start fewer peers on this machine"
        )


def _measure_available_memory() -> int:
    """In a container, psutil reports the memory of the host."""
    available_bytes = psutil.virtual_memory().available
    with contextlib.suppress(OSError, ValueError):  # no cgroup v2, or the limit is "max"
        return min(available_bytes, int(CGROUP_MEMORY_LIMIT_PATH.read_text()))
    return available_bytes


def _check_descriptor_limit(member_count: int) -> None:
    """Only the hard limit matters, since each peer raises its own soft limit."""
    link_count = min(member_count, TransportLimits().link_count)
    required_count = BASE_DESCRIPTOR_COUNT + CONNECTIONS_PER_LINK * link_count
    require_descriptors(required_count, f"a peer in a network of {member_count}")


def _check_port(peer_index: int, port_name: str, address: str, port: int) -> None:
    try:
        socket.create_server((address, port), family=get_family(address)).close()
    except OSError as error:
        cause = f"cannot listen on {port_name} {port}: {error.strerror}"
        if error.errno == errno.EADDRINUSE:
            cause = f"{port_name} {port} on {address} is already in use"
        raise OperatorError(f"peer {peer_index}: {cause}") from error
