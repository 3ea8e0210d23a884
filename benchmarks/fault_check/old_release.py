"""Write a network with an earlier release, and check that this one opens all of it.

The voters of the open round stay stopped after the upgrade, so that their votes must come from the
stored fragments. It needs root and iproute2. The exit status is 1 if a check fails.
"""

import argparse
import asyncio
import csv
import json
import re
import signal
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from benchmarks.fault_check.fleet import TALLYNET
from benchmarks.fault_check.tasks import Task
from benchmarks.fault_check.volumes import enter_mount_namespace, run_program
from benchmarks.harness.checks.tallies import compute_labels, compute_rows_digest, count_votes
from benchmarks.harness.client import Client, Reply, open_client
from benchmarks.harness.cluster import load_peers
from benchmarks.harness.emulator import enter_network_namespace
from benchmarks.harness.processes import Processes
from benchmarks.harness.recorder import Recorder
from benchmarks.harness.variants import CONFLICTING, SCHEDULED, compute_vector_digest

FINAL_ROUND_COUNT = 19  # above the 16 rounds between two labels that are stored whole
TIMEOUT_SECONDS = 150
# The kinds of the peers, the probe and class counts, and further options of `cluster init`.
FLEETS = {
    "one_cell": (["server"] * 7, 50_000, 32_000, []),
    "cells": (["outbound_only"] * 5 + ["server"] * 13, 600, 300, ["--holders-per-cell=4"]),
    "phones": (["intermittent"] * 8 + ["server"] * 5, 600, 300, []),  # from format 4 on
}


class UpgradeCheck:
    def __init__(self, processes: Processes, client: Client, task: Task) -> None:
        self._processes, self._client, self._task = processes, client, task
        self._records: dict[int, dict] = {}  # the first that was read, by round
        self._voters: dict[int, set[int]] = {}  # with an acknowledgement, by round
        self.check_count = self.failure_count = 0

    async def run_upgrade(self, signal_number: int, has_phones: bool) -> None:
        processes, open_round = self._processes, FINAL_ROUND_COUNT + 1
        peers = sorted(processes.peers)
        early, others = peers[: 3 * len(peers) // 10], peers[3 * len(peers) // 10 :]
        await processes.start_peers(peers)
        for number in range(1, open_round):
            await self._finish_round(peers, number)
        heights = range(1, self._records[FINAL_ROUND_COUNT]["height"] + 1)
        decisions = [(await self._read(peers[-1], "decision", h)).content for h in heights]
        old_version = await self._read_wire_version(peers[-1])
        await self._submit_votes(early, open_round)
        self._check_equal("early voters", self._voters[open_round], set(early))
        for process in processes.peers.values():
            processes.kill_process(process, signal_number)
        for process in processes.peers.values():
            await processes.wait_for_exit(process)
            process.command = [*TALLYNET, *process.command[1:]]

        cluster = processes.cluster_directory
        if has_phones:  # the changelog's upgrade step
            await run_program(*TALLYNET, "gateway", "init", cluster)
        await processes.start_peers(others)
        if has_phones:
            await self._read(peers[-1], "labels", 1)
            server = processes.entries[peers[-1]].directory
            await run_program(*TALLYNET, "gateway", "publish", cluster, server)
        new_version = await self._read_wire_version(peers[-1])
        print(f"wire version {old_version} to {new_version}")
        self._check_equal("the earlier release is another one", old_version < new_version, True)
        for peer in others:
            actual = [(await self._read(peer, "decision", height)).content for height in heights]
            self._check_equal(f"decisions of peer {peer}", actual, decisions)
        for number in range(1, open_round):
            await self._check_round(others, number)
        await self._finish_round(others, open_round)
        await self._check_round(others, open_round)
        await processes.start_peers(early)
        await self._finish_round(peers, open_round + 1)
        for number in range(1, open_round + 2):
            await self._check_round(peers, number)

    async def _read_wire_version(self, peer: int) -> int:
        """Return 0 for a release whose metrics lack it."""
        metrics = (await self._client.send_request(peer, "metrics")).content.decode()
        return max(map(int, re.findall(r'wire_version="(\d+)"', metrics)), default=0)

    async def _finish_round(self, peers: Sequence[int], number: int) -> None:
        await self._submit_votes(peers, number)
        await asyncio.gather(*(self._read(peer, "labels", number) for peer in peers))
        self._records[number] = json.loads((await self._read(peers[-1], "record", number)).content)

    async def _submit_votes(self, peers: Sequence[int], number: int) -> None:
        replies = await asyncio.gather(*(self._put_vote(p, number, SCHEDULED) for p in peers))
        voters = {peer for peer, reply in zip(peers, replies, strict=True) if reply.status == 200}
        self._voters[number] = self._voters.get(number, set()) | voters

    async def _check_round(self, peers: Sequence[int], number: int) -> None:
        record, task = self._records[number], self._task
        votes = [task.generate_vote(number, p, SCHEDULED).content for p in record["participants"]]
        tally = count_votes(np.array([np.frombuffer(v, "<i4") for v in votes]), task.class_count)
        labels_digest = compute_vector_digest(compute_labels(tally))
        uncounted = self._voters[number].difference(record["participants"])
        self._check_equal(f"uncounted votes of round {number}", uncounted, set())
        rows = {"start": 0, "stop": task.probe_count}
        reply = await self._read(peers[number % len(peers)], "tally", number, **rows)
        self._check_equal(f"tally {number}", reply.body["digest"], compute_rows_digest(tally, 0))
        for peer in peers:
            name = f"of round {number} on peer {peer}"
            actual = json.loads((await self._read(peer, "record", number)).content)
            self._check_equal(f"record {name}", {key: actual.get(key) for key in record}, record)
            reply = await self._read(peer, "labels", number)
            self._check_equal(f"labels {name}", reply.body["digest"], labels_digest)
            if peer in self._voters[number]:
                reply = await self._put_vote(peer, number, SCHEDULED)
                self._check_equal(f"repeated vote {name}: {reply.body}", reply.status, 200)
                reply = await self._put_vote(peer, number, CONFLICTING)
                self._check_equal(f"other vector {name}: {reply.body}", reply.status, 409)

    async def _put_vote(self, peer: int, number: int, variant: int) -> Reply:
        return await self._read(
            peer, "vote", number, vote=self._task.generate_vote(number, peer, variant)
        )

    async def _read(self, peer: int, operation: str, number: int, **options: object) -> Reply:
        """Repeat the request until it has a definite answer."""
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while True:
                reply = await self._client.send_request(
                    peer, operation, number, timeout=20, **options
                )
                if reply.status in (200, 409) and reply.body.get("code") != "round_not_open":
                    return reply
                await asyncio.sleep(0.3)

    def _check_equal(self, name: str, actual: object, expected: object) -> None:
        self.check_count += 1
        if actual != expected:
            self.failure_count += 1
            print(f"VIOLATION {name}: {actual}; expected {expected}", flush=True)


def create_old_network(executable: str, directory: Path, fleet: str) -> int:
    """Return the number of peers. The roster has only the columns that the fleet needs."""
    kinds, probe_count, class_count, options = FLEETS[fleet]
    columns = sorted(set(kinds) - {"server"})
    with (roster := directory / "roster.csv").open("w") as file:
        rows = [
            [f"127.1.0.{peer + 1}", 7_000, 11_000 + peer, *(int(kind == name) for name in columns)]
            for peer, kind in enumerate(kinds)
        ]
        csv.writer(file).writerows([["host", "port", "api_port", *columns], *rows])
    arguments = (
        f"--roster={roster}",
        f"--probes={probe_count}",
        f"--classes={class_count}",
        *options,
    )
    command = executable, "cluster", "init", directory / "cluster", "--straggler-timeout=10"
    subprocess.run([*command, *arguments], check=True, stdout=subprocess.DEVNULL)
    return len(kinds)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("executable", help="the `tallynet` of the earlier release")
    add("fleet", choices=FLEETS)
    add("directory", type=lambda text: Path(text).resolve(), help="a new one, for all data")
    add("--seed", type=int, default=1, help="an odd one stops the peers with SIGKILL, not SIGTERM")
    options = parser.parse_args()
    enter_network_namespace()
    enter_mount_namespace()
    recorder = Recorder(options.directory / "history", "driver")
    peer_count = create_old_network(options.executable, options.directory, options.fleet)
    entries = load_peers(options.directory / "cluster", range(peer_count))
    processes = Processes(options.executable, options.directory, entries, (), recorder)

    async def run_check() -> UpgradeCheck:
        async with open_client(recorder, entries) as client:
            task = Task(*FLEETS[options.fleet][1:3], f"seed-{options.seed}")
            check = UpgradeCheck(processes, client, task)
            signal_number = signal.SIGKILL if options.seed % 2 else signal.SIGTERM
            await check.run_upgrade(signal_number, options.fleet == "phones")
            return check

    try:
        check = asyncio.run(run_check())
    finally:
        processes.kill_all()
    print(f"{check.check_count - check.failure_count} of {check.check_count} checks have passed")
    return int(check.failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
