"""Time the commands of an operator and of a phone, in a small fleet and in a large one.

It needs root and a JDK. Seven servers run on the loopback interface of a new network namespace.
The first table varies the probes, and the second one the number of registered phones.
"""

import argparse
import contextlib
import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from benchmarks.harness.emulator import enter_network_namespace
from benchmarks.operation_timings import (
    CLASS_COUNT,
    PROBE_COUNT,
    REPEAT_COUNT,
    TIMEOUT_SECONDS,
    Network,
    measure_call,
    print_timing,
    run_command,
    run_process,
    time_once,
    time_repeatedly,
)
from tallynet.phone import Phone
from tallynet.phone.label_archive import LabelArchive

SERVER_COUNT = 7
JAVA_DIRECTORY = Path(__file__).parents[1] / "clients/java"
TASK_BYTES_PER_PROBE = 200
MISSED_ROUND_COUNT = 20


def generate_key() -> str:
    key = ec.generate_private_key(ec.SECP256R1()).public_key()
    return key.public_bytes(Encoding.X962, PublicFormat.UncompressedPoint).hex()


@contextlib.contextmanager
def run_servers(probe_count: int) -> Iterator[Network]:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name, "cluster")
        options = ("--peers", SERVER_COUNT, "--probes", probe_count, "--straggler-timeout", 0.1)
        run_command("cluster", "init", directory, *options, "--expire-after-rounds", 0)
        run_command("cluster", "start", directory)
        try:
            yield Network(directory, SERVER_COUNT, probe_count)
        finally:
            run_command("cluster", "stop", directory)


def wait_for_registration(network: Network, registered_count: int) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while network.clients[0].get_status().registered_count < registered_count:
        if time.monotonic() > deadline:
            raise TimeoutError(f"fewer than {registered_count} peers after {TIMEOUT_SECONDS:g} s")
        time.sleep(0.01)


def time_visits(network: Network, probe_count: int) -> None:
    directory = network.directory
    python_phone, java_phone, classes = (directory / name for name in ("python", "java", "classes"))
    certificates, vote_path = directory / "certificates.json", directory / "vote.npy"
    for name, arguments in (
        ("request", (python_phone, "--intermittent")),
        ("sign", (directory, python_phone / "request.json", "--output", certificates)),
        ("install", (python_phone, certificates)),
    ):
        time_once(f"membership {name}", run_command, "membership", name, *arguments)
    sources = (JAVA_DIRECTORY / "src/main/java", JAVA_DIRECTORY / "examples/CommandLinePhone.java")
    run_process("javac", "-d", classes, "-sourcepath", *sources)
    java = ("java", "-cp", classes, "CommandLinePhone")
    key = run_process(*java, "key", java_phone).strip()
    run_command("gateway", "ticket", directory, key, "--output", java_phone / "ticket.bin")
    shutil.copy(directory / "server_list.bin", java_phone)
    java_visit = (*java, "visit", java_phone, probe_count, CLASS_COUNT)

    time_once("visit, enrollment", run_command, "visit", python_phone)
    time_once("Java visit, enrollment", run_process, *java_visit)
    time_once("then, until both are registered", wait_for_registration, network, SERVER_COUNT + 2)
    network.run_round(network.clients)
    python_samples, java_samples = [], []
    for _ in range(REPEAT_COUNT):
        number = network.round_number + 1
        np.save(vote_path, network.generate_vote())
        np.savetxt(java_phone / f"vote-{number}.txt", network.generate_vote(), "%d")
        visit = ("visit", python_phone, "--vote", number, vote_path)
        python_samples.append(measure_call(run_command, *visit))
        java_samples.append(measure_call(run_process, *java_visit))
        network.run_round(network.clients)
    print_timing("visit, labels and a vote", *python_samples)
    print_timing("Java visit, labels and a vote", *java_samples)
    for _ in range(MISSED_ROUND_COUNT - 1):
        network.run_round(network.clients)
    time_once(f"visit, {MISSED_ROUND_COUNT} rounds", run_command, "visit", python_phone)
    time_once(f"Java visit, {MISSED_ROUND_COUNT} rounds", run_process, *java_visit)
    time_repeatedly("visit, nothing new", run_command, "visit", python_phone)
    time_repeatedly("Java visit, nothing new", run_process, *java_visit)
    application = LabelArchive(python_phone)
    time_repeatedly("run_visit, nothing new", Phone(python_phone).run_visit, application)


def time_task_change(network: Network, probe_count: int) -> None:
    directory, path = network.directory, network.directory / "task"
    first_peer, *_, last_peer = network.peer_directories
    path.write_bytes(os.urandom(TASK_BYTES_PER_PROBE * probe_count))
    publish = ("publish", directory, first_peer, path, "--probes", probe_count, "--classes", 100)
    time_once(f"task publish, {path.stat().st_size / 1e6:g} MB", run_command, "task", *publish)
    fetch = ("task", "fetch", last_peer, path, "--announced", "--timeout", TIMEOUT_SECONDS)
    time_once("task fetch, at once through another server", run_command, *fetch)
    time_repeatedly("task fetch, repeated", run_command, *fetch)


def time_import(network: Network, phone_count: int) -> None:
    path = network.directory / "keys.txt"
    path.write_text("\n".join(generate_key() for _ in range(phone_count)))
    arguments = ("gateway", "import", network.directory, network.peer_directories[0], path)
    time_once("gateway import", run_command, *arguments)
    time_once("gateway import, repeated", run_command, *arguments)


def time_administration(network: Network) -> None:
    directory, peer, client = network.directory, network.peer_directories[0], network.clients[0]
    for name in ("status", "metrics", "settings", "attendance", "versions", "members"):
        time_repeatedly(f"get_{name}", getattr(client, f"get_{name}"))
    output = ("--output", directory / "output")
    for name, arguments in (
        ("cluster status", (directory,)),
        ("cluster versions", (peer,)),
        ("settings show", (peer,)),
        ("membership list", (peer,)),
        ("membership list --not-voted", (peer,)),
        ("gateway ticket", (directory, generate_key(), *output)),
        ("keys list", (directory,)),
    ):
        time_repeatedly(name, run_command, *name.split(), *arguments)
    for name, arguments in (
        ("settings set", (directory, peer, "--retained-rounds", 200)),
        ("gateway publish", (directory, peer)),
        ("keys add", (directory, directory / "backend", "--output", directory / "orders")),
        ("keys submit", (peer, directory / "orders")),
        ("membership revoke", (directory, SERVER_COUNT, "--output", directory / "removals")),
        ("membership submit", (peer, directory / "removals")),
        ("peer backup", (peer, directory / "backup")),
    ):
        time_once(name, run_command, *name.split(), *arguments)
    with network.restart_peer(0) as timing:
        print_timing("peer run, until ready", timing)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--probes", type=int, nargs="*", default=[PROBE_COUNT, 10 * PROBE_COUNT])
    parser.add_argument("--phones", type=int, nargs="*", default=[4_000, 400_000])
    arguments = parser.parse_args()
    enter_network_namespace()
    for probe_count in arguments.probes:
        print(f"{SERVER_COUNT} servers, 2 phones, {probe_count:,} probes")
        with run_servers(probe_count) as network:
            time_visits(network, probe_count)
            time_task_change(network, probe_count)
    for phone_count in arguments.phones:
        print(f"{SERVER_COUNT} servers, {phone_count:,} phones")
        with run_servers(PROBE_COUNT) as network:
            time_import(network, phone_count)
            time_administration(network)


if __name__ == "__main__":
    main()
