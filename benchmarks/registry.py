"""Time the import of a fleet of phones, enrollments over HTTPS, a restart and a lost disk.

    python -m benchmarks.registry --phones 1000000 --servers 9 --installs 50000

The servers are real processes on loopback. The last line is one JSON object.
"""

import argparse
import contextlib
import http.client
import json
import shutil
import ssl
import tempfile
import time
import urllib.parse
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from tallynet.cluster.creation import create_cluster
from tallynet.cluster.launcher import start_cluster
from tallynet.cluster.manifest import Cluster
from tallynet.cluster.processes import find_peer_processes, stop_cluster
from tallynet.cluster.roster import build_loopback_roster
from tallynet.cluster.tickets import import_phones, issue_tickets
from tallynet.protocol.genesis import Settings
from tallynet.protocol.services.membership.pending_changes import URGENT_PHONE_COUNT
from tallynet.runtime.directory import SERVER_LIST_NAME, STATE_NAME
from tallynet.runtime.documents import read_document, write_document
from tallynet.runtime.gateway.config import GATEWAY_CONFIG_NAME, GatewayConfig
from tallynet.voter_protocol.bodies import Body, encode_body
from tallynet.voter_protocol.certificates import Signed
from tallynet.voter_protocol.keys import SigningKey
from tallynet.voter_protocol.statements import ServerList, Ticket

FIRST_PORT, FIRST_API_PORT, FIRST_GATEWAY_PORT = 27_000, 27_100, 27_200
TIMEOUT_SECONDS = 600


def derive_public_key(number: int) -> bytes:
    return SigningKey(number + 1).public_key


def send_enrollments(server_list: ServerList, tickets: list[tuple[int, bytes]]) -> None:
    """Each phone opens a connection of its own, and repeats a refused request."""
    context = ssl.create_default_context(cadata=server_list.tls_root)
    for number, encoded in tickets:
        ticket, status = Ticket.decode_record(encoded), 0
        signed = Signed.sign_statement(ticket, ticket.voter, SigningKey(number + 1))
        url = server_list.servers[number % len(server_list.servers)].url
        while status not in (200, 202):
            address = urllib.parse.urlsplit(url).netloc
            with contextlib.closing(
                http.client.HTTPSConnection(address, context=context)
            ) as client:
                client.request("PUT", "/v1/enrollment?list=1", encode_body(Body(signed=signed)))
                status = client.getresponse().status
            if status not in (200, 202, 429, 503):
                raise RuntimeError(f"the enrollment of voter {ticket.voter} got status {status}")
            time.sleep(0.2 if status > 202 else 0)


def measure_seconds(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return round(time.monotonic() - start_time, 2)


def enroll_phones(
    cluster: Cluster, pool: ProcessPoolExecutor, tickets: list[tuple[int, bytes]]
) -> None:
    client = cluster.peers[0].create_client()
    expected_count = client.get_status().registered_count + len(tickets)
    signed = Signed.decode_record((cluster.directory / SERVER_LIST_NAME).read_bytes())
    groups = [tickets[start : start + 200] for start in range(0, len(tickets), 200)]
    list(pool.map(partial(send_enrollments, ServerList.decode_record(signed.statement)), groups))
    # The last ones are too few for a checkpoint without a delay.
    while client.get_status().registered_count <= expected_count - URGENT_PHONE_COUNT:
        time.sleep(0.1)


def restart_server(cluster: Cluster, index: int, is_wiped: bool) -> tuple[float, int]:
    """Return the seconds until it is ready, and its peak memory in MB."""
    server = cluster.select_peers([index])
    stop_cluster(server)
    directory = cluster.get_peer_directory(cluster.peers[index])
    if is_wiped:
        shutil.rmtree(directory / STATE_NAME)
    seconds = measure_seconds(lambda: start_cluster(server, timeout_seconds=TIMEOUT_SECONDS))
    ((_, process),) = find_peer_processes(server)
    status = Path(f"/proc/{process.pid}/status").read_text()
    return seconds, int(status.split("VmHWM:")[1].split()[0]) // 1000


def run_benchmark(cluster: Cluster, options: argparse.Namespace) -> dict[str, object]:
    directory, client = cluster.directory, cluster.peers[0].create_client()
    numbers = range(options.phones, options.phones + options.installs)
    with ProcessPoolExecutor(options.processes) as pool:
        keys = list(pool.map(derive_public_key, range(numbers.stop), chunksize=2_000))
        imported, installed = keys[: numbers.start], keys[numbers.start :]
        results: dict[str, object] = {
            "import_s": measure_seconds(lambda: import_phones(directory, client, imported))
        }
        tickets = list(zip(numbers, issue_tickets(directory, installed), strict=True))
        results["ticket_s"] = measure_seconds(lambda: issue_tickets(directory, installed[:1]))
        seconds = measure_seconds(lambda: enroll_phones(cluster, pool, tickets))
    results["enrollments_per_second"] = round(len(tickets) / seconds)
    results["restart_s"], results["restart_mb"] = restart_server(cluster, 1, is_wiped=False)
    results["wiped_s"], results["wiped_mb"] = restart_server(cluster, 2, is_wiped=True)
    paths = (cluster.get_peer_directory(cluster.peers[0]) / STATE_NAME).glob("peer.sqlite*")
    results["database_mb"] = sum(path.stat().st_size for path in paths) // 10**6
    return results | {"attempt": client.get_status().attempt}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--phones", type=int, default=1_000_000, help="that are imported")
    parser.add_argument("--installs", type=int, default=50_000, help="that enroll with tickets")
    parser.add_argument("--servers", type=int, default=9)
    parser.add_argument("--processes", type=int, default=12, help="that act as phones")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        roster = build_loopback_roster(options.servers, FIRST_PORT, FIRST_API_PORT)
        cluster = create_cluster(Path(directory, "network"), roster, Settings(), FIRST_GATEWAY_PORT)
        for peer in cluster.peers:  # all phones share one address
            path = cluster.get_peer_directory(peer) / GATEWAY_CONFIG_NAME
            config = read_document(path, GatewayConfig)
            write_document(path, replace(config, requests_per_address_second=100_000))
        try:
            start_cluster(cluster, timeout_seconds=TIMEOUT_SECONDS)
            print(json.dumps(run_benchmark(cluster, options)))
        finally:
            stop_cluster(cluster)


if __name__ == "__main__":
    main()
