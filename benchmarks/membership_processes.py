"""Time the membership commands, and joins and removals of real peers on loopback while rounds run.

`--requests` devices are signed and later revoked. The first `--joins` of them also run, 70% as
outbound-only peers. The proposer is killed once as they start. Each command is a new process.
"""

import argparse
import contextlib
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from tallynet.client import Client, ClientError
from tallynet.cluster.creation import create_cluster
from tallynet.cluster.enrollment import Certificates, create_request, install_certificate
from tallynet.cluster.launcher import run_cluster
from tallynet.cluster.processes import build_peer_command, find_peer_processes
from tallynet.cluster.roster import LOOPBACK_HOST, RosterEntry, build_loopback_roster
from tallynet.protocol.genesis import Settings
from tallynet.runtime.documents import read_document
from tallynet.runtime.signals import interrupt_on_termination

TIMEOUT_SECONDS = 300
SETTINGS = Settings(probe_count=1_000, class_count=100, straggler_timeout_seconds=TIMEOUT_SECONDS)


@contextlib.contextmanager
def print_duration(name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{name}: {time.monotonic() - start_time:.1f} s", flush=True)


def run_membership_command(name: str, *arguments: object) -> None:
    command = [sys.executable, "-m", "tallynet", "membership", name, *map(str, arguments)]
    with print_duration(f"membership {name}"):
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def run_rounds_until(clients: list[Client], condition: Callable[[int], bool]) -> None:
    """Each ready peer votes in each round, until `condition(participant count)` holds."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    round_number = clients[0].get_status().last_final_round + 1
    vote = np.zeros(SETTINGS.probe_count, np.int32)

    def try_vote(client: Client) -> None:
        with contextlib.suppress(ClientError):
            client.submit_vote(round_number, vote, timeout=0)

    with ThreadPoolExecutor(8) as executor:
        while time.monotonic() < deadline:
            list(executor.map(try_vote, clients))
            record = clients[0].get_record(round_number, timeout=1)
            if record.state == "final":
                print(
                    f"  round {round_number}: {len(record.participants)} participants of "
                    f"{record.registered_count}, {len(record.aborted_attempts)} aborts",
                    flush=True,
                )
                if condition(len(record.participants)):
                    return
                round_number += 1
    sys.exit(f"the condition is false after {TIMEOUT_SECONDS} s")


def run_benchmark(arguments: argparse.Namespace, path: Path, stack: contextlib.ExitStack) -> None:
    total_count = arguments.peers + arguments.joins
    first_port = arguments.first_port
    roster = build_loopback_roster(total_count, first_port, first_port + total_count)
    cluster = create_cluster(path / "network", roster[: arguments.peers], SETTINGS)
    entries = [
        RosterEntry(entry.host, entry.port, entry.api_port, outbound_only=number % 10 >= 3)
        for number, entry in enumerate(roster[arguments.peers :])
    ]
    absent_entry = RosterEntry(LOOPBACK_HOST, 1, 1, outbound_only=True)
    entries += [absent_entry] * (arguments.requests - arguments.joins)
    directories = [path / str(number) for number in range(len(entries))]
    with ThreadPoolExecutor(16) as executor:
        requests = list(executor.map(create_request, directories, entries))
    certificates_path, removals_path = path / "certificates.json", path / "removals.json"
    run_membership_command("sign", cluster.directory, *requests, "--output", certificates_path)
    run_membership_command("install", directories[0], certificates_path)
    certificates = read_document(certificates_path, Certificates)
    for directory in directories[1 : arguments.joins]:
        install_certificate(directory, certificates)

    stack.enter_context(run_cluster(cluster))
    proposer = cluster.peers[0].create_client().get_status().proposer
    survivors = [peer for peer in cluster.peers if peer.index != proposer]
    clients = [peer.create_client() for peer in survivors]
    devices = list(map(Client.from_peer_directory, directories[: arguments.joins]))
    with print_duration("from the first start to a round with every device"):
        for directory in directories[: arguments.joins]:
            process = subprocess.Popen(build_peer_command(directory), stderr=subprocess.DEVNULL)
            stack.enter_context(process)
            stack.callback(process.kill)
        dict(find_peer_processes(cluster))[proposer].kill()
        run_rounds_until(clients + devices, lambda count: count == total_count - 1)

    indices = [member.index for member in certificates.members]
    run_membership_command("revoke", cluster.directory, *indices, "--output", removals_path)
    with print_duration("from the submission to a round without the devices"):
        run_membership_command("submit", cluster.get_peer_directory(survivors[0]), removals_path)
        run_rounds_until(clients + devices, lambda count: count == len(survivors))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=50, help="in the genesis")
    parser.add_argument("--joins", type=int, default=250)
    parser.add_argument("--requests", type=int, default=10_000)
    parser.add_argument("--first-port", type=int, default=21_000)
    arguments = parser.parse_args()
    with interrupt_on_termination(), contextlib.ExitStack() as stack:
        run_benchmark(arguments, Path(stack.enter_context(tempfile.TemporaryDirectory())), stack)


if __name__ == "__main__":
    main()
