"""Run one scenario, record its history and check it. The exit status is 1 if a rule is violated.

README.md lists what it needs.
"""

import argparse
import asyncio
import json
import os
import resource
import shutil
import sys
from collections.abc import Coroutine
from pathlib import Path

from benchmarks.fault_check import peer_clients
from benchmarks.fault_check.changes import Operator
from benchmarks.fault_check.check import report_results
from benchmarks.fault_check.faults import (
    PROGRESS_TIMEOUT_SECONDS,
    REPAIR_TIMEOUT_SECONDS,
    FaultSchedule,
    suspend_votes,
    wait_for_round,
)
from benchmarks.fault_check.fleet import Fleet, create_network
from benchmarks.fault_check.phones import ABSENCE_SECONDS, open_sessions
from benchmarks.fault_check.scenarios import SCENARIOS
from benchmarks.fault_check.volumes import enter_mount_namespace
from benchmarks.harness.client import open_client
from benchmarks.harness.cluster import get_peer_directory
from benchmarks.harness.emulator import EmulatedNetwork, enter_network_namespace
from benchmarks.harness.logs import record_log_findings
from benchmarks.harness.processes import PEER_NICENESS, Processes
from benchmarks.harness.recorder import Recorder

DISK_LOSS_EVENTS = ("database_restored", "database_damaged")


class Run:
    def __init__(self, fleet: Fleet, group: asyncio.TaskGroup) -> None:
        self._fleet, self._group, self._random = fleet, group, fleet.create_random("audit")
        self._tasks: list[asyncio.Task] = []

    async def run_phases(self, seconds: float) -> None:
        """A step that times out ends the run; the checker reports it."""
        async with open_sessions(self._fleet) as sessions:
            try:
                operator = Operator(self._fleet, sessions, self._start_task)
                await self._start_fleet(operator)
                changes = self._start_task(operator.run_changes())
                await FaultSchedule(self._fleet).run_episodes(seconds)
                operator.is_stopping = True
                await self._require_step("last_change", changes)
                await self._require_step("removals", operator.finish_removals())
                await self._wait_for_voters(operator)
                async with suspend_votes(self._fleet):
                    await self._audit_rounds()
                self._fleet.recorder.add_event("end")
            except* TimeoutError:
                pass
            finally:
                for task in self._tasks:
                    task.cancel()
                await asyncio.wait(self._tasks)

    async def _start_fleet(self, operator: Operator) -> None:
        fleet, scenario = self._fleet, self._fleet.scenario
        self._start_task(self._reap_processes())
        for peer, volume in fleet.volumes.items():
            await volume.create_file_system(get_peer_directory(fleet.cluster_directory, peer))
            client = peer_clients.PeerClient(fleet, peer)
            for run_loop in (client.poll_status, client.follow_rounds, client.read_earlier_rounds):
                self._start_task(run_loop())
        fleet.recorder.mark_fault("begin", "down", fleet.volumes)
        await fleet.start_peers(range(scenario.spare_servers.start))
        self._start_task(peer_clients.follow_chain(fleet))
        self._start_task(peer_clients.read_new_tallies(fleet))
        for reader in range(3):
            self._start_task(peer_clients.read_future_rounds(fleet, reader))
        if scenario.phone_count:
            await self._require_step("import", operator.import_phones(scenario.phone_count))
        if scenario.java_phone_count:
            await self._require_step("java_phones", operator.start_java_phones())
        await wait_for_round(fleet)

    async def _wait_for_voters(self, operator: Operator) -> None:
        """After the faults, each voter gets an acknowledgement, also if it has expired.

        A round may close at its quorum, so those that have one wait for the others.
        """
        fleet, scenario = self._fleet, self._fleet.scenario
        peers = fleet.list_members()
        peers = [p for p in peers if scenario.has_voting_servers or not scenario.is_server(p)]
        fleet.priority_voters, fleet.is_calm = (
            {*peers, *operator.phones, *operator.java_phones},
            True,
        )
        fleet.priority_round = fleet.last_final_round + 2
        seconds = PROGRESS_TIMEOUT_SECONDS + ABSENCE_SECONDS[1]
        await fleet.wait_until("acknowledgements", lambda: not fleet.priority_voters, seconds)

    async def _audit_rounds(self) -> None:
        """Read all rounds after the erasure and a power loss of all; then without 30% of them."""
        fleet = self._fleet
        last_round = fleet.last_final_round

        def are_votes_erased() -> bool:
            erased = (fleet.statuses[peer]["last_erased_round"] for peer in fleet.list_servers())
            return min(*erased, fleet.last_read_round) >= last_round

        await fleet.wait_until("erasure", are_votes_erased, REPAIR_TIMEOUT_SECONDS)
        await fleet.stop_peers(peers := sorted(fleet.started_peers))
        await fleet.lose_power(peers, self._random)
        await fleet.start_peers(members := fleet.list_members())
        fleet.recorder.add_event("audit", peers=members, last_round=last_round)
        reads = asyncio.gather(*(self._read_rounds(peer, last_round) for peer in members))
        await self._require_step("rounds", reads)
        acceptors = fleet.list_acceptors()
        await fleet.stop_peers(self._random.sample(acceptors, 3 * len(acceptors) // 10))
        fleet.recorder.add_event("outage")
        await self._require_step("tallies", self._read_tallies(last_round))

    async def _read_rounds(self, peer: int, last_round: int) -> None:
        for number in range(last_round, 0, -1):
            for operation in ("labels", "record"):
                send_request = self._fleet.client.send_request
                while not (await send_request(peer, operation, number, timeout=5)).body.keys() & {
                    "digest",
                    "document",
                }:
                    await asyncio.sleep(0.5)

    async def _read_tallies(self, last_round: int) -> None:
        fleet = self._fleet
        for number in range(1, last_round + 1):
            peer = fleet.select_running_peer(self._random, fleet.list_servers())
            while await peer_clients.read_tally(fleet, peer, number) not in (200, 410):
                await asyncio.sleep(0.5)

    async def _reap_processes(self) -> None:
        while True:
            self._fleet.processes.reap_processes()
            await asyncio.sleep(0.5)

    async def _require_step(self, name: str, step: Coroutine | asyncio.Future) -> None:
        await self._fleet.require_completion(name, step, REPAIR_TIMEOUT_SECONDS)

    def _start_task(self, coroutine: Coroutine) -> asyncio.Task:
        self._tasks.append(task := self._group.create_task(coroutine))
        return task


def record_disk_losses(processes: Processes, recorder: Recorder) -> None:
    for peer in processes.peers:
        path = processes.log_directory / f"peer-{peer}.log"
        for line in path.read_text().splitlines() if path.exists() else ():
            if any(f'"{event}"' in line for event in DISK_LOSS_EVENTS):
                recorder.add_event("disk_loss_report", peer=peer, entry=json.loads(line))


def record_history(options: argparse.Namespace) -> None:
    scenario, seed, directory = SCENARIOS[options.scenario], options.seed, options.directory
    enter_network_namespace()
    enter_mount_namespace()
    recorder = Recorder(directory / "history", "driver")
    recorder.add_event("run", name=options.scenario, scenario=scenario, seed=seed)
    entries = create_network(scenario, seed, directory)
    processes = Processes("", directory, entries, (), recorder)
    prefix = ["eatmydata"] * options.without_fsync
    if scenario.has_one_core:
        cores = sorted(os.sched_getaffinity(0))
        prefix += ["taskset", "--cpu-list", str(cores[seed % len(cores)])]

    async def run_fleet(network: EmulatedNetwork) -> None:
        async with open_client(recorder, entries) as client, asyncio.TaskGroup() as group:
            fleet = Fleet(scenario, seed, directory, processes, client, network, prefix)
            await Run(fleet, group).run_phases(options.seconds)

    with EmulatedNetwork(scenario.list_links()) as network:
        network.set_default_source(scenario.phone_addresses[0])  # for the Java phones
        os.nice(-PEER_NICENESS)
        try:
            asyncio.run(run_fleet(network))
        finally:
            processes.kill_all()
    record_log_findings(processes, recorder)
    record_disk_losses(processes, recorder)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("scenario", choices=SCENARIOS)
    add("directory", type=lambda text: Path(text).resolve(), help="a new one, for all data")
    add("--seed", type=int, default=1)
    add("--seconds", type=float, default=240, help="in which episodes of faults begin")
    add("--without-fsync", action="store_true", help="run the peers under eatmydata; it must fail")
    options = parser.parse_args()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    options.directory.mkdir(parents=True)
    record_history(options)
    if has_passed := report_results(options.directory / "history"):
        for path in options.directory.glob("volumes/*.*"):
            path.unlink()
        shutil.rmtree(options.directory / "cluster")
    return int(not has_passed)


if __name__ == "__main__":
    sys.exit(main())
