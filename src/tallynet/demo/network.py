"""Creates the demo's network on free loopback ports."""

import contextlib
import errno
import random
import socket
from pathlib import Path

from msgspec.structs import replace

from tallynet.cluster.creation import create_cluster
from tallynet.cluster.manifest import Cluster
from tallynet.cluster.roster import LOOPBACK_HOST, RosterEntry
from tallynet.demo.phone import TIMEOUT_SECONDS
from tallynet.demo.proxy import Route
from tallynet.demo.scenario import Scenario
from tallynet.errors import OperatorError
from tallynet.learning.synthetic import LANGUAGE_NAMES, assign_language
from tallynet.learning.task import Task
from tallynet.runtime.directory import CONFIG_NAME, load_peer_config
from tallynet.runtime.documents import write_document

MINORITY_HOST = "127.0.0.2"  # of the peers that a partition cuts off
# Below the ephemeral range, so that no outbound connection takes a port before its peer listens.
PORT_RANGE = range(12_000, 20_000)
PORTS_PER_BLOCK = 100


def create_network(
    directory: Path, scenario: Scenario, task: Task, reservations: contextlib.ExitStack
) -> tuple[Cluster, list[Route]]:
    """Return the cluster, and the proxies that it needs: none unless there is a partition."""
    has_partition = scenario.partition_round is not None
    minority = scenario.select_faulty_indices() if has_partition else []
    intermittent_indices = set(scenario.select_intermittent_indices())
    ports = find_free_ports(3 * scenario.peer_count, reservations)
    roster = [
        RosterEntry(
            host=MINORITY_HOST if index in minority else LOOPBACK_HOST,
            port=ports.pop(),
            api_port=ports.pop(),
            cohort=LANGUAGE_NAMES[assign_language(index)],
            outbound_only=index in intermittent_indices,
            intermittent=index in intermittent_indices,
        )
        for index in range(scenario.peer_count)
    ]
    # All phones share this machine's cores, so the last one may vote long after the first.
    settings = replace(task.create_settings(), straggler_timeout_seconds=TIMEOUT_SECONDS / 2)
    cluster = create_cluster(directory, roster, settings)
    proxied_peers = cluster.peers if has_partition else ()
    routes = [move_listener(cluster.get_peer_directory(p), ports.pop()) for p in proxied_peers]
    return cluster, routes


def move_listener(peer_directory: Path, listen_port: int) -> Route:
    """Make the peer listen on `listen_port`, so that a proxy can take its registered port."""
    config = load_peer_config(peer_directory)
    write_document(peer_directory / CONFIG_NAME, replace(config, listen_port=listen_port))
    return Route(config.member.host, config.member.port, listen_port)


def find_free_ports(port_count: int, reservations: contextlib.ExitStack) -> list[int]:
    """Return TCP ports that no other caller gets until `reservations` is closed.

    A UDP socket on the first port of a block reserves that block.
    """
    ports: list[int] = []
    first_ports = PORT_RANGE[::PORTS_PER_BLOCK]
    for first_port in random.sample(first_ports, len(first_ports)):
        guard = reservations.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        if not _bind_socket(guard, first_port):
            continue
        for port in range(first_port, first_port + PORTS_PER_BLOCK):
            with socket.socket() as probe:
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                if _bind_socket(probe, port):
                    ports.append(port)
            if len(ports) == port_count:
                return ports
    raise OperatorError(
        f"the demo needs {port_count} free ports from {PORT_RANGE[0]} to {PORT_RANGE[-1]}"
    )


def _bind_socket(unbound_socket: socket.socket, port: int) -> bool:
    """Return False if `port` is in use."""
    try:
        unbound_socket.bind((LOOPBACK_HOST, port))
    except OSError as error:
        if error.errno != errno.EADDRINUSE:
            raise
        return False
    return True
