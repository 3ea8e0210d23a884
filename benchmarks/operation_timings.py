"""Time each command and client call, a peer's restart, and the catch-up after many rounds.

It needs root. It measures the `tallynet` of the interpreter that runs it, and uses only the
documented interface, so another release's interpreter gives that release's figures.

The last peer is a phone on a low-bandwidth link. The others have links without a practical limit,
so that their calls show the cost of the software. A repeated operation reports its median.
"""

import argparse
import contextlib
import resource
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil

from benchmarks.harness.emulator import EmulatedNetwork, enter_network_namespace, format_host
from benchmarks.harness.workload import Link
from tallynet.client import Client, ClientError

COMMAND = (sys.executable, "-m", "tallynet")
PROBE_COUNT = 50_000
CLASS_COUNT = 32_000
LOCAL_LINK = Link(1_000_000, 1_000_000, 0)
PHONE_LINK = Link(256, 1_000, 75)
CHANGED_LABEL_SHARE = 0.04  # from one round to the next
DISSENTING_VOTE_SHARE = 0.15
REPEAT_COUNT = 5
TIMEOUT_SECONDS = 900.0


class Timing(NamedTuple):
    wall_seconds: float
    cpu_seconds: float  # of this thread and of the commands that it ran, without the peers


def run_command(*arguments: object) -> None:
    run_process(*COMMAND, *arguments)


def run_process(*arguments: object) -> str:
    """Return the standard output."""
    process = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, check=False)
    if process.returncode:
        raise RuntimeError(f"{arguments} exited with {process.returncode}: {process.stderr}")
    return process.stdout


def read_clocks() -> Timing:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return Timing(time.perf_counter(), time.thread_time() + usage.ru_utime + usage.ru_stime)


def measure_call(operation: Callable[..., object], *arguments: object) -> Timing:
    start = read_clocks()
    operation(*arguments)
    return Timing(*np.subtract(read_clocks(), start))


def print_timing(name: str, *samples: Timing) -> None:
    wall_ms, cpu_ms = 1000 * np.median(samples, axis=0)
    print(f"{name:<52}{wall_ms:>10,.0f} ms{cpu_ms:>10,.0f} ms of CPU", flush=True)


def time_once(name: str, operation: Callable[..., object], *arguments: object) -> None:
    print_timing(name, measure_call(operation, *arguments))


def time_repeatedly(name: str, operation: Callable[..., object], *arguments: object) -> None:
    print_timing(name, *(measure_call(operation, *arguments) for _ in range(REPEAT_COUNT)))


def wait_until_ready(client: Client) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(ClientError):
            if client.get_status().state == "ready":
                return
        time.sleep(0.01)
    raise TimeoutError(f"{client.api_url} is not ready after {TIMEOUT_SECONDS:g} s")


class Network:
    def __init__(self, directory: Path, peer_count: int, probe_count: int) -> None:
        self.directory = directory
        self.peer_directories = [directory / f"peers/{index:04}" for index in range(peer_count)]
        self.clients = [Client.from_peer_directory(path) for path in self.peer_directories]
        self.round_number = 0
        self._random = np.random.default_rng(0)
        self._majority = self._sample_classes(probe_count)

    def generate_vote(self) -> np.ndarray:
        return self._change_classes(self._majority, DISSENTING_VOTE_SHARE)

    def run_round(self, clients: Sequence[Client]) -> None:
        self.round_number += 1
        self._majority = self._change_classes(self._majority, CHANGED_LABEL_SHARE)
        self.votes = [self.generate_vote() for _ in clients]

        def submit_vote(client: Client, vote: np.ndarray) -> None:
            client.submit_vote(self.round_number, vote, TIMEOUT_SECONDS)
            client.get_record(self.round_number, TIMEOUT_SECONDS)

        with ThreadPoolExecutor(len(clients)) as executor:
            list(executor.map(submit_vote, clients, self.votes))

    @contextlib.contextmanager
    def restart_peer(self, index: int) -> Iterator[Timing]:
        """Yield the time from the start of the peer's process until it is ready."""
        run_command("cluster", "stop", self.directory, "--peer", index)
        start_time = time.perf_counter()
        command = [*COMMAND, "peer", "run", str(self.peer_directories[index])]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            try:
                wait_until_ready(self.clients[index])
                cpu_seconds = sum(psutil.Process(process.pid).cpu_times()[:2])
                yield Timing(time.perf_counter() - start_time, cpu_seconds)
            finally:
                process.terminate()

    def _sample_classes(self, count: int) -> np.ndarray:
        """Classes are about as uneven as words: the frequency falls with the inverse rank."""
        return (CLASS_COUNT ** self._random.random(count)).astype(np.int32) - 1

    def _change_classes(self, vector: np.ndarray, share: float) -> np.ndarray:
        indices = self._random.integers(len(vector), size=int(share * len(vector)))
        changed = vector.copy()
        changed[indices] = self._sample_classes(len(indices))
        return changed


@contextlib.contextmanager
def run_network(peer_count: int, probe_count: int) -> Iterator[Network]:
    links = [LOCAL_LINK] * (peer_count - 1) + [PHONE_LINK]
    rows = ["host,port,api_port,uplink_kbps,downlink_kbps"] + [
        f"{format_host(index)},7000,{11_000 + index},{link.uplink_kbps},{link.downlink_kbps}"
        for index, link in enumerate(links)
    ]
    with tempfile.TemporaryDirectory() as name, EmulatedNetwork(links):
        roster_path, directory = Path(name, "roster.csv"), Path(name, "cluster")
        roster_path.write_text("\n".join(rows))
        arguments = ("init", directory, "--roster", roster_path, "--probes", probe_count)
        time_once("cluster init", run_command, "cluster", *arguments)
        time_once("cluster start", run_command, "cluster", "start", directory)
        try:
            yield Network(directory, peer_count, probe_count)
        finally:
            time_once("cluster stop", run_command, "cluster", "stop", directory)


def time_restarts(network: Network, name: str, index: int) -> None:
    samples = []
    for _ in range(REPEAT_COUNT):
        with network.restart_peer(index) as timing:
            samples.append(timing)
    print_timing(name, *samples)
    run_command("cluster", "start", network.directory, "--peer", index)


def time_calls(network: Network) -> None:
    for _ in range(REPEAT_COUNT + 1):
        network.run_round(network.clients)
    client, last_round = network.clients[0], network.round_number
    # Each first read of a round's tally computes it again. Round 1 has no previous labels.
    rounds = range(2, last_round + 1)
    samples = [measure_call(client.get_tally, number, 100, 400) for number in rounds]
    print_timing("get_tally, 300 rows", *samples)
    print_timing("get_tally", *(measure_call(client.get_tally, number) for number in rounds))
    time_repeatedly("get_status", client.get_status)
    time_repeatedly("submit_vote, repeated", client.submit_vote, last_round, network.votes[0])
    time_repeatedly("get_record", client.get_record, last_round)
    time_repeatedly("get_labels", client.get_labels, last_round)
    time_repeatedly("get_metrics", client.get_metrics)

    np.save(vote_path := network.directory / "vote.npy", network.votes[0])
    subject, output_path = (network.peer_directories[0], last_round), network.directory / "output"
    time_repeatedly("round vote, repeated", run_command, "round", "vote", *subject, vote_path)
    time_repeatedly("round record", run_command, "round", "record", *subject)
    time_repeatedly("round labels", run_command, "round", "labels", *subject, output_path)
    time_repeatedly("round tally", run_command, "round", "tally", *subject, output_path)
    time_repeatedly("cluster status", run_command, "cluster", "status", network.directory)
    time_repeatedly("audit", run_command, "audit", network.directory, "--round", last_round)
    time_restarts(network, "peer run, until ready", 0)
    time_restarts(network, "peer run, until ready; phone", len(network.clients) - 1)


def time_catch_up(network: Network, round_count: int) -> None:
    *servers, phone = network.clients
    run_command("cluster", "stop", network.directory, "--peer", len(servers))
    for _ in range(round_count):
        network.run_round(servers)
    last_round = network.round_number

    def read_labels(client: Client, rounds: range) -> None:
        for number in rounds:
            client.get_labels(number, TIMEOUT_SECONDS)

    with network.restart_peer(len(servers)) as timing:
        print_timing("peer run, until ready; phone that missed them", timing)
        half = last_round // 2
        time_once("get_labels, one missed round", read_labels, phone, range(half, half + 1))
        for name, rounds in (
            ("100 missed rounds, newest first", range(last_round, half, -1)[:100]),
            ("all rounds, oldest first", range(1, last_round + 1)),
        ):
            time_once(f"get_labels, {name}", read_labels, phone, rounds)
    time_restarts(network, "peer run, until ready", 0)
    rounds = range(1, last_round + 1)
    time_once("get_labels, all rounds, from the disk", read_labels, servers[0], rounds)
    time_repeatedly("audit", run_command, "audit", network.directory, "--round", last_round)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=20, help="in the networks of the calls")
    parser.add_argument("--probes", type=int, nargs="*", default=[PROBE_COUNT, 10 * PROBE_COUNT])
    parser.add_argument("--rounds", type=int, default=1_000, help="that the phone misses; 0 skips")
    arguments = parser.parse_args()
    enter_network_namespace()
    for probe_count in arguments.probes:
        print(f"{arguments.peers} peers, {probe_count:,} probes")
        with run_network(arguments.peers, probe_count) as network:
            time_calls(network)
    if arguments.rounds:
        print(f"5 peers, {PROBE_COUNT:,} probes, {arguments.rounds:,} rounds")
        with run_network(5, PROBE_COUNT) as network:
            time_catch_up(network, arguments.rounds)


if __name__ == "__main__":
    main()
