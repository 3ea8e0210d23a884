"""The processes, volumes and links of one run, and what its clients have seen of them so far."""

import asyncio
import contextlib
import csv
import hashlib
import json
import math
import os
import signal
import subprocess
import sys
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Sequence
from dataclasses import replace
from pathlib import Path
from random import Random

from benchmarks.fault_check.chain import Chain
from benchmarks.fault_check.clocks import Clock
from benchmarks.fault_check.scenarios import Scenario
from benchmarks.fault_check.tasks import Task
from benchmarks.fault_check.volumes import HOST_RECORD_DIRECTORY, Volume
from benchmarks.harness.client import Client
from benchmarks.harness.cluster import Addresses, PeerEntry, get_peer_directory, load_peers
from benchmarks.harness.emulator import EmulatedNetwork, format_host
from benchmarks.harness.processes import COMMAND_PREFIX, Processes
from benchmarks.harness.recorder import Recorder

TALLYNET = (sys.executable, "-m", "tallynet")
NEXT_RELEASE = (
    sys.executable,
    "-P",
    Path(__file__).parents[2] / "tests/changes/next_release/tallynet",
)
RETAINED_ROUND_COUNTS = (12, 20, 100)
# Voters wait for the reader of the tallies, so that none expires before it has been read.
MAX_UNREAD_ROUND_COUNT = min(RETAINED_ROUND_COUNTS) - 4
BOOT_DIGEST_OFFSET = 72  # in a host record


def get_first_task(scenario: Scenario, seed: int) -> Task:
    return Task(scenario.probe_count, scenario.class_count, f"first-{seed}")


def create_network(scenario: Scenario, seed: int, directory: Path) -> dict[int, PeerEntry]:
    """Write `directory`/cluster. Its peer directories never run; the commands use them as PEER_DIR.

    Each returned entry names the volume on which a copy runs.
    """

    def run_command(*arguments: object) -> None:
        subprocess.run([*TALLYNET, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)

    def build_row(peer: int) -> dict:
        api_port = Addresses.first_api_port + peer
        return {"host": format_host(peer), "port": Addresses.first_port, "api_port": api_port}

    cluster, roster = directory / "cluster", directory / "roster.csv"
    rows = [
        build_row(peer)
        | {
            "cohort": f"c{peer % 3}",
            "outbound_only": int(not scenario.is_server(peer)),
            "intermittent": int(peer in scenario.running_phones),
            "non_voting": int(scenario.is_server(peer) and not scenario.has_voting_servers),
        }
        for peer in range(scenario.spare_servers.start)
    ]
    with roster.open("w") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(rows)
    task = get_first_task(scenario, seed)
    run_command(
        *("cluster", "init", cluster, "--roster", roster, "--straggler-timeout", 2),
        *("--probes", task.probe_count, "--classes", task.class_count),
        *("--task-digest", task.task_digest, "--holders-per-cell", scenario.holders_per_cell),
        *("--retained-rounds", RETAINED_ROUND_COUNTS[1], "--expire-after-rounds", 2),
    )
    for peer in scenario.spare_servers:
        path, certificate = get_peer_directory(cluster, peer), directory / "certificate.json"
        options = [f"--{name.replace('_', '-')}={value}" for name, value in build_row(peer).items()]
        options += ["--non-voting"] * (not scenario.has_voting_servers)
        run_command("membership", "request", path, *options)
        run_command("membership", "sign", cluster, path / "request.json", "--output", certificate)
        run_command("membership", "install", path, certificate)
    return {
        peer: replace(entry, directory=directory / "volumes" / f"{peer:04}")
        for peer, entry in load_peers(cluster, range(scenario.peer_count)).items()
    }


class Fleet:
    def __init__(
        self,
        scenario: Scenario,
        seed: int,
        directory: Path,
        processes: Processes,
        client: Client,
        network: EmulatedNetwork,
        peer_command_prefix: Sequence[str],
    ) -> None:
        self.scenario, self.seed, self.directory = scenario, seed, directory
        self.processes, self.client, self.network = processes, client, network
        self.recorder: Recorder = client.recorder
        self.cluster_directory = processes.cluster_directory
        self.genesis = (self.cluster_directory / "genesis.msgpack").read_bytes()
        self.chain = Chain.from_genesis(self.genesis)
        self.volumes = {peer: Volume(entry.directory) for peer, entry in processes.entries.items()}
        self.clocks = {peer: Clock(directory / f"clock-{peer}") for peer in self.volumes}
        self.started_peers: set[int] = set()
        self.statuses: dict[int, dict] = {}  # with the `request_time`
        self.last_final_round = 0
        self.last_read_round = 0  # whose tally has been read
        self.last_permitted_round = math.inf  # for votes
        self.acknowledgement_count = 0
        # From `priority_round` on, these vote before all others, until each is acknowledged.
        self.priority_voters: set[int] = set()
        self.priority_round = math.inf
        self.disk_fault_counts: Counter[int] = Counter()
        self.command_count = 0
        self.is_calm = False  # the faults have ended, and no phone is absent for long
        self.maintenance_lock = asyncio.Lock()  # no disk is lost while the operator restarts a peer
        self.last_output = ""  # of a command
        self._held_peers: set[int] = set()
        self._peer_command_prefix = peer_command_prefix
        for peer in processes.peers:
            self.set_release(peer, TALLYNET)

    def create_random(self, purpose: object) -> Random:
        return Random(f"{self.seed} {purpose}")

    def set_release(self, peer: int, command: Sequence[object]) -> None:
        arguments = "peer", "run", self.volumes[peer].path
        prefix = self.clocks[peer].build_command_prefix() + list(self._peer_command_prefix)
        self.processes.peers[peer].command = [*prefix, *command, *arguments]

    def list_members(self) -> list[int]:
        """Return the registered peers that have a process, and the running phones that expired."""
        return sorted(self.started_peers & {*self.chain.registered, *self.scenario.running_phones})

    def list_acceptors(self) -> list[int]:
        return sorted(self.started_peers & self.chain.acceptors)

    def list_servers(self) -> list[int]:
        return list(filter(self.scenario.is_server, self.list_acceptors()))

    def select_running_peer(self, random: Random, peers: Sequence[int]) -> int:
        """Return a stopped or paused one only if all are."""
        processes = map(self.processes.peers.__getitem__, peers)
        running = [p.index for p in processes if p.listening.is_set() and not p.pause_count]
        return random.choice(running or peers)

    def add_acknowledgement(self, round_number: int, voter: int) -> None:
        self.acknowledgement_count += 1
        if round_number >= self.priority_round:
            self.priority_voters.discard(voter)

    def may_vote(self, round_number: int, voter: int) -> bool:
        if round_number >= self.priority_round and self.priority_voters:
            return voter in self.priority_voters
        limit = min(self.last_permitted_round, self.last_read_round + MAX_UNREAD_ROUND_COUNT)
        return round_number <= limit

    async def read_status(self, peer: int) -> dict | None:
        request_time = self.recorder.get_time()
        if (reply := await self.client.send_request(peer, "status")).status != 200:
            return None
        status = json.loads(reply.content) | {"request_time": request_time}
        if status["cell_leader"] != self.statuses.get(peer, {}).get("cell_leader"):
            self.recorder.add_event("leader", peer=peer, leader=status["cell_leader"])
        self.statuses[peer] = status
        self.last_final_round = max(self.last_final_round, status["last_final_round"])
        return status

    async def start_peers(self, peers: Collection[int]) -> None:
        self.started_peers.update(peers)
        await self.processes.start_peers(peers)

    async def stop_peers(
        self, peers: Collection[int], number: int = signal.SIGKILL, spares_workers: bool = False
    ) -> None:
        """A power loss also ends a gateway's workers, which are in the peer's process group."""
        for process in map(self.processes.peers.__getitem__, peers):
            self.processes.kill_process(process, number)
            if process.pid and not spares_workers:
                os.killpg(process.pid, number)
        self.recorder.mark_fault("begin", "down", peers)
        for peer in peers:
            await self.processes.wait_for_exit(self.processes.peers[peer])

    @contextlib.asynccontextmanager
    async def hold_peers(self, peers: Iterable[int]) -> AsyncIterator[list[int]]:
        """Yield those whose process and volume no other fault or change is using."""
        held = sorted(set(peers) - self._held_peers)
        self._held_peers.update(held)
        try:
            yield held
        finally:
            self._held_peers.difference_update(held)

    async def lose_power(self, peers: Collection[int], random: Random) -> None:
        """The peers must be stopped. Some volumes are also saved for a rollback."""
        has_rollbacks = "rollback" in self.scenario.faults
        snapshot_peers = random.sample(sorted(peers), min(3 * has_rollbacks, len(peers)))
        await asyncio.gather(*(self.volumes[p].lose_power(p in snapshot_peers) for p in peers))
        for peer in peers:
            self.reboot_host(peer, keeps_record=random.random() < 0.5)
        self.mark_event("power_loss", peers)

    def reboot_host(self, peer: int, keeps_record: bool) -> None:
        """The host record is never synced, so it may be lost. If not, it is of another boot."""
        owner = hashlib.sha256(self.genesis).digest(), peer
        name = hashlib.sha256(repr((owner, os.fsencode(self.volumes[peer].path))).encode())
        path = HOST_RECORD_DIRECTORY / f"tallynet-{name.hexdigest()[:32]}-0"
        if path.exists() and keeps_record:
            os.truncate(path, min(path.stat().st_size, BOOT_DIGEST_OFFSET))
        else:
            path.unlink(missing_ok=True)

    def mark_event(self, kind: str, peers: Collection[int]) -> None:
        for edge in ("begin", "end"):
            self.recorder.mark_fault(edge, kind, peers)

    async def run_command(
        self, *arguments: object, release: Sequence[object] = TALLYNET, **fields: object
    ) -> bool:
        """Record the command with `fields`, and return whether it has succeeded."""
        start_time, command = self.recorder.get_time(), (*COMMAND_PREFIX, *release, *arguments)
        self.command_count += 1
        process = await asyncio.create_subprocess_exec(
            *map(str, command), stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )
        try:
            output, _ = await process.communicate()
        except asyncio.CancelledError:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.communicate()
            raise
        self.last_output = output.decode()[-2_000:]
        self.recorder.add_event(
            "command",
            name=" ".join(map(str, arguments[:2])),
            start_time=start_time,
            status=process.returncode,
            output=self.last_output,
            **fields,
        )
        return process.returncode == 0

    async def wait_until(self, name: str, predicate: Callable[[], object], seconds: float) -> None:
        async def poll_predicate() -> None:
            while not predicate():
                await asyncio.sleep(0.1)

        await self.require_completion(name, poll_predicate(), seconds)

    async def require_completion(self, name: str, step: Awaitable, seconds: float) -> None:
        """Record a step that the promises require to end. Raise `TimeoutError` if it does not."""
        start_time, statuses = self.recorder.get_time(), None
        try:
            await asyncio.wait_for(step, seconds)
        except TimeoutError:
            statuses = {str(peer): status for peer, status in self.statuses.items()}
            raise
        finally:
            self.recorder.add_event("wait", name=name, start_time=start_time, stalled=statuses)
