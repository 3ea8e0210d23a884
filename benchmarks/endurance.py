"""Run many rounds over emulated links while one peer is away, then time that peer's catch-up.

It needs root. It prints one JSON line for each sample of memory, file descriptors and disk, and one
for each step of the catch-up; KB is 1,000 bytes. The harness's figures and verdict go to stderr.
Further arguments go to `benchmarks.harness.run`.
"""

import argparse
import asyncio
import contextlib
import json
import sqlite3
import statistics
import sys
from collections.abc import Iterable
from functools import partial

import psutil

from benchmarks.harness import run
from benchmarks.harness.client import LONG_POLL_SECONDS
from benchmarks.harness.cluster import PeerEntry
from benchmarks.harness.driver import SETTLE_SECONDS, Driver
from benchmarks.harness.processes import Processes
from tallynet.protocol.interface import Table
from tallynet.runtime.database import DATABASE_NAME

RETRY_DELAY_FACTOR = 1.02  # so that the polls add little to the catch-up's times


def print_record(**fields: object) -> None:
    print(json.dumps(fields, separators=(",", ":")), file=sys.__stdout__, flush=True)


def measure_peer(processes: Processes, peer: PeerEntry) -> dict[str, float]:
    process, state_path = psutil.Process(processes.peers[peer.index].pid), peer.directory / "state"
    query = "SELECT kind, sum(length(value)) FROM entries GROUP BY kind"
    uri = f"{(state_path / DATABASE_NAME).as_uri()}?mode=ro"
    with contextlib.closing(sqlite3.connect(uri, uri=True)) as connection:
        table_bytes = dict(connection.execute(query))
    memory = process.memory_full_info()
    return {
        "pss_mb": memory.pss / 1e6,
        # Unlike PSS, it does not depend on how many other processes map the same libraries.
        "anonymous_kb": (memory.rss - memory.shared) / 1e3,
        "file_descriptors": process.num_fds(),
        "database_kb": (state_path / DATABASE_NAME).stat().st_size / 1e3,
        "wal_kb": (state_path / f"{DATABASE_NAME}-wal").stat().st_size / 1e3,
        **{f"{table.name.lower()}_kb": table_bytes.get(table, 0) / 1e3 for table in Table},
    }


class EnduranceDriver(Driver):
    def __init__(self, *arguments, sample_interval: int) -> None:
        super().__init__(*arguments)
        self._sample_interval = sample_interval

    async def _run_round(self, number: int) -> bool:
        is_final = await super()._run_round(number)
        if number == 1 or number % self._sample_interval == 0:
            await asyncio.sleep(SETTLE_SECONDS)  # for garbage collection and the last commit
            self._print_sample(number)
        return is_final

    async def _finish_run(self, last_round: int) -> None:
        await self._run_all([self._measure_catch_up(last_round)], self._schedule.time_limit)
        await super()._finish_run(last_round)

    def _list_label_readers(self, round_number: int) -> Iterable[int]:
        """The absent peer's client must not request all labels at once when the peer returns."""
        absent_peers = self._workload.list_peers("kill") if round_number > 1 else []
        return self._processes.peers.keys() - absent_peers

    def _print_sample(self, round_number: int) -> None:
        processes, peers = self._processes, self._injector.find_unaffected_peers()
        samples = [measure_peer(processes, processes.entries[peer]) for peer in peers]
        columns = {name: [sample[name] for sample in samples] for name in samples[0]}
        print_record(
            round=round_number,
            mean={name: round(statistics.mean(values), 1) for name, values in columns.items()},
            max={name: round(max(values), 1) for name, values in columns.items()},
        )

    async def _measure_catch_up(self, last_round: int) -> None:
        """The peer has round 1. Times count from the start of its process."""
        (peer,), start_time = self._workload.list_peers("kill"), self._recorder.get_time()
        start_bytes = self._network.read_counters()["received_bytes"][peer]
        read_labels = partial(self._auditor.read_final, peer, "labels", timeout=LONG_POLL_SECONDS)

        def print_step(step: str) -> None:
            byte_count = self._network.read_counters()["received_bytes"][peer] - start_bytes
            seconds = round(self._recorder.get_time() - start_time, 1)
            print_record(catch_up=step, seconds=seconds, received_kb=round(byte_count / 1e3))

        self._processes.retry_delay_factor = RETRY_DELAY_FACTOR
        await self._injector.undo_temporary_faults()
        await self._auditor.wait_until_ready(peer, 0)
        print_step("ready")
        await read_labels(last_round)
        print_step("newest_labels")
        for round_number in range(2, last_round):
            await read_labels(round_number)
        print_step("all_labels")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=20, help="not counting the absent peer")
    parser.add_argument("--rounds", type=int, default=500, help="that the absent peer misses")
    parser.add_argument("--sample-interval", type=int, default=50, help="in rounds")
    parser.add_argument("--seed", type=int, default=7)
    options, other_arguments = parser.parse_known_args()
    arguments = ["long_absence", f"--peers={options.peers + 1}", f"--seed={options.seed}"]
    arguments += [f"--rounds={options.rounds + 1}", *other_arguments]
    with contextlib.redirect_stdout(sys.stderr):
        return run.main(
            arguments, partial(EnduranceDriver, sample_interval=options.sample_interval)
        )


if __name__ == "__main__":
    sys.exit(main())
