"""Runs a baseline's clients, and its server if it has one, on a workload's links and votes.

Every client and the server is a forked process. Start times and results pass through shared memory,
outside the emulated network. Faults are ignored, since they would not delay a server. The output
is one JSON line, with the harness's names for the figures. Round 1 includes connecting.
"""

import argparse
import contextlib
import json
import mmap
import multiprocessing
import os
import signal
import sys
import time
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from benchmarks.baselines.coding import ABSTAIN_CODE, Vector
from benchmarks.harness.checks.tallies import compute_labels, count_votes
from benchmarks.harness.emulator import EmulatedNetwork, enter_network_namespace
from benchmarks.harness.figures import compute_quantiles, parse_parameter, summarize_values
from benchmarks.harness.workload import ALL_PROBES, CLASS_COUNT, PROBE_COUNT, Link
from benchmarks.workloads import WORKLOADS, load_workload

PORT = 7000
SERVER_LINK = Link(uplink_kbps=1_000_000, downlink_kbps=1_000_000, delay_ms=5)
SERVER_NICENESS = -15


def _allocate_shared_array(*shape: int) -> NDArray[np.float64]:
    return np.frombuffer(mmap.mmap(-1, 8 * int(np.prod(shape))), np.float64).reshape(shape)


def _convert_classes(vector: np.ndarray) -> Vector:
    return np.where(vector < 0, ABSTAIN_CODE, vector).astype(np.uint16)


class Experiment:
    """The clients are the network's peers 0 to `peer_count - 1`, and the server is the last."""

    def __init__(self, description: str | None, has_server: bool = True) -> None:
        parser = argparse.ArgumentParser(description=description)
        parser.add_argument("workload", choices=WORKLOADS)
        parser.add_argument("--peers", type=int, required=True)
        parser.add_argument("--seed", type=int, default=0)
        parser.add_argument("--set", type=parse_parameter, nargs="+", default=[])
        parser.add_argument("--time-limit", type=float, default=600, help="seconds for each round")
        self._options = options = parser.parse_args()
        enter_network_namespace()
        workload = load_workload(options.workload, options.peers, options.seed, dict(options.set))
        self.peer_count: int = options.peers
        self.time_limit: float = options.time_limit
        self.round_indices = range(workload.round_count)
        self.initial_labels = np.zeros(PROBE_COUNT, np.uint16)
        self.votes: list[Vector] = []
        self._expected_labels: list[Vector] = []
        for index in self.round_indices:
            votes = workload.generate_votes(index + 1, range(self.peer_count), ALL_PROBES)
            labels = compute_labels(count_votes(votes, CLASS_COUNT))
            self.votes.append(_convert_classes(votes))
            self._expected_labels.append(_convert_classes(labels))
        self._submit_offsets = [workload.get_submit_times(i + 1) for i in self.round_indices]
        self.links = workload.links
        self.network = EmulatedNetwork([*workload.links, *[SERVER_LINK] * has_server])
        self._start_times = _allocate_shared_array(workload.round_count)
        self._label_times = _allocate_shared_array(workload.round_count, self.peer_count)
        self._is_correct = _allocate_shared_array(workload.round_count, self.peer_count)

    def wait_for_start(self, round_index: int) -> None:
        deadline = time.monotonic() + 2 * self.time_limit
        while not self._start_times[round_index]:
            if time.monotonic() > deadline:
                raise TimeoutError(f"round {round_index + 1} did not start within --time-limit")
            time.sleep(0.5)
        time.sleep(max(0.0, self._start_times[round_index] - time.monotonic()))

    def wait_for_submit(self, round_index: int, peer: int) -> None:
        self.wait_for_start(round_index)
        submit_time = self._start_times[round_index] + self._submit_offsets[round_index][peer]
        time.sleep(max(0.0, submit_time - time.monotonic()))

    def record_labels(self, round_index: int, peer: int, labels: Vector) -> None:
        is_correct = np.array_equal(labels, self._expected_labels[round_index])
        self.record_result(round_index, peer, is_correct)

    def record_result(self, round_index: int, peer: int, is_correct: bool) -> None:
        self._is_correct[round_index, peer] = is_correct
        self._label_times[round_index, peer] = time.monotonic()

    def run_processes(
        self,
        run_client: Callable[["Experiment", int], None],
        run_server: Callable[["Experiment"], None] | None = None,
    ) -> None:
        """A real server has its own machine, so it gets a quarter of the cores and priority."""
        context = multiprocessing.get_context("fork")
        processes = [context.Process(target=run_server, args=(self,))] if run_server else []
        peers = range(self.peer_count)
        processes += [context.Process(target=run_client, args=(self, peer)) for peer in peers]
        cpus = sorted(os.sched_getaffinity(0))
        server_cpus = cpus[: len(cpus) // 4] if run_server else []
        with self.network:
            try:
                for process in processes:
                    is_server = process is processes[0] and bool(server_cpus)
                    os.sched_setaffinity(0, server_cpus if is_server else cpus[len(server_cpus) :])
                    os.setpriority(os.PRIO_PROCESS, 0, SERVER_NICENESS if is_server else 0)
                    process.start()
                rounds = [self._measure_round(index) for index in self.round_indices]
                health = self.network.read_health()
            finally:
                for process in reversed(processes):
                    if process.pid is not None:
                        with contextlib.suppress(ProcessLookupError):  # if it leads no group
                            os.killpg(process.pid, signal.SIGKILL)
                        process.kill()
        options, has_passed = self._options, bool(self._is_correct.all())
        summary = {"workload": options.workload, "peer_count": options.peers, "seed": options.seed}
        print(json.dumps({"passed": has_passed, **summary, "emulator": health, "rounds": rounds}))
        sys.exit(not has_passed)

    def _measure_round(self, round_index: int) -> dict:
        before = self.network.read_counters()
        self._start_times[round_index] = start_time = time.monotonic() + 1.0
        last_submit_time = start_time + self._submit_offsets[round_index].max()
        times = self._label_times[round_index]
        while not times.all():
            if time.monotonic() > last_submit_time + self.time_limit:
                raise TimeoutError(
                    f"round {round_index + 1}: {int((times == 0).sum())} clients have no labels "
                    f"after {self.time_limit} s"
                )
            time.sleep(0.1)
        time.sleep(2.0)  # the trailing acknowledgements count for this round
        counters = {key: after - before[key] for key, after in self.network.read_counters().items()}
        return {
            "round": round_index + 1,
            "after_start_seconds": summarize_values(times - start_time),
            "after_submit_seconds": summarize_values(times - last_submit_time),
            "after_submit_quantiles": compute_quantiles(times - last_submit_time),
            **{
                name: summarize_values(counters[name][: self.peer_count])
                | {"server": int(counters[name][self.peer_count :].sum())}
                for name in ("sent_bytes", "received_bytes")
            },
        }
