"""Applies and undoes a workload's faults on one host, and tracks the peers that they affect."""

import asyncio
import contextlib
import itertools
import json
import shutil
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Coroutine, Iterable
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random

from benchmarks.harness.client import Client
from benchmarks.harness.disk_damage import DAMAGE_FUNCTIONS
from benchmarks.harness.emulator import EmulatedNetwork
from benchmarks.harness.key_changes import change_keys
from benchmarks.harness.processes import Processes
from benchmarks.harness.workload import (
    DISK_ACTIONS,
    LATE_START_ACTIONS,
    Fault,
    Workload,
    get_own_cohort,
)

ROLE_QUERY_COUNT = 20
REMOVAL_RETRY_SECONDS = 5.0
SNAPSHOT_AGE_ROUNDS = 2
SLEEP_PAUSE_SHARE = 0.3  # the others are kills
VOID_JOIN_SECONDS = 20  # for which a peer with a void certificate is observed

StartTask = Callable[[Coroutine[None, None, object]], asyncio.Task]


class FaultInjector:
    def __init__(
        self,
        workload: Workload,
        processes: Processes,
        client: Client,
        network: EmulatedNetwork | None,
        start_task: StartTask,
        on_recovery: Callable[[Fault, int], None],
    ) -> None:
        self._workload = workload
        self._processes = processes
        self._client = client
        self._recorder = client.recorder
        self._network = network
        self._start_task = start_task
        self._on_recovery = on_recovery
        self._pending = defaultdict(list)
        for fault in workload.faults:
            self._pending[fault.round_number, fault.trigger].append(fault)
        # A peer is stopped while it has kills. One that has yet to join begins with one.
        self._kill_counts = Counter(self._select_local(workload.list_peers(*LATE_START_ACTIONS)))
        self._unregistered_peers = set(self._kill_counts)  # or about to be removed
        self._partitions: dict[int, frozenset[int]] = {}
        self._one_way_keys: set[int] = set()  # of `_partitions`
        self._isolated_peers: set[int] = set()  # on a side with at most half of the peers
        self._keys = itertools.count(1)
        self._tasks: list[asyncio.Task] = []
        self._finishing = asyncio.Event()
        self._state_lock = asyncio.Lock()
        self._round_number = 0  # the last that has started

    def is_unaffected(self, peer: int) -> bool:
        process = self._processes.peers[peer]
        is_running = process.pid is not None and not (process.is_killed or process.pause_count)
        return (
            is_running and peer not in self._isolated_peers and peer not in self._unregistered_peers
        )

    def find_unaffected_peers(self) -> set[int]:
        return set(filter(self.is_unaffected, self._processes.peers))

    def list_first_peers(self) -> list[int]:
        return sorted(self._processes.peers.keys() - self._kill_counts.keys())

    def resume_changes(self, round_number: int) -> None:
        """Repeat the operator's changes before `round_number`, after a restart of this program."""
        for fault in self._workload.faults:
            is_change = fault.action in (*LATE_START_ACTIONS, "remove")
            if fault.round_number < round_number and is_change:
                self._start_fault(fault)

    def fire_trigger(self, round_number: int, trigger: str) -> None:
        if trigger == "start":
            if not self._round_number and self._workload.sleep_cycle:
                for peer in self._select_local(self._workload.intermittent_peers):
                    self._tasks.append(self._start_task(self._run_sleep_cycle(peer)))
            self._round_number = round_number
        for fault in self._pending.pop((round_number, trigger), ()):
            self._start_fault(fault)

    async def undo_temporary_faults(self) -> None:
        """Undo every fault that has a duration, and skip those that have not started."""
        self._finishing.set()
        await asyncio.gather(*self._tasks)

    async def take_snapshots(self, round_number: int) -> None:
        """Copy `state/` for later rollbacks. The peer is paused, so the copy is a crash image."""
        for fault in self._workload.faults:
            is_due = max(1, fault.round_number - SNAPSHOT_AGE_ROUNDS) == round_number
            if fault.action == "rollback" and is_due:
                for peer in self._select_local(fault.peers):
                    async with self._state_lock:
                        self._processes.peers[peer].add_pause(1)
                        await asyncio.sleep(0.02)  # SIGSTOP is delivered asynchronously
                        paths = self._get_state_paths(fault, peer)
                        await asyncio.to_thread(_replace_directory, *paths)
                        self._processes.peers[peer].add_pause(-1)

    def _start_fault(self, fault: Fault) -> None:
        task = self._start_task(self._run_fault(fault))
        if fault.action not in ("join", "remove"):  # these end only with a later round
            self._tasks.append(task)

    def _select_local(self, peers: Iterable[int]) -> list[int]:
        return sorted(self._processes.peers.keys() & map(int, peers))

    def _get_state_paths(self, fault: Fault, peer: int) -> tuple[Path, Path]:
        state = self._processes.entries[peer].directory / "state"
        return state, state.with_name(f"snapshot-{fault.round_number}")

    async def _run_fault(self, fault: Fault) -> None:
        await self._sleep_unless_finishing(fault.offset_seconds)
        if fault.action in ("kill_proposer", "kill_cell_leader"):
            peers = self._select_local(await self._find_role(fault.action.removeprefix("kill_")))
        elif fault.action == "kill_cell":
            peers = await self._select_cell_peers()
        elif fault.leader_count:
            peers = list(dict.fromkeys([*await self._find_leaders(fault), *fault.peers]))
            peers = self._select_local(peers[: len(fault.peers)])
        else:
            peers = self._select_local(fault.peers)
        is_skipped = self._finishing.is_set() or not peers
        if peers or len(self._processes.peers) == self._workload.peer_count:
            self._recorder.add_event("injection", action=fault.action, is_skipped=is_skipped)
        if is_skipped:
            return
        match fault.action:
            case "partition" | "one_way_partition":
                await self._partition_peers(fault, peers)
            case "pause":
                await self._pause_peers(fault, peers)
            case "kill_learner":
                await self._restart_learners(peers)
            case "replace_disks":
                await self._replace_disks(fault, peers)
            case "join":
                await asyncio.gather(*map(self._join_peer, peers))
            case "remove":
                await asyncio.gather(*map(self._remove_peer, peers))
            case "change_keys":
                await self._change_keys(peers)
            case _:
                await self._kill_peers(fault, peers)

    async def _run_sleep_cycle(self, peer: int) -> None:
        cycle = self._workload.sleep_cycle
        random = Random(f"{cycle.seed} {peer}")
        await self._sleep_unless_finishing(random.uniform(0, cycle.mean_awake_seconds))
        while self._round_number < self._workload.round_count and not self._finishing.is_set():
            action = "pause" if random.random() < SLEEP_PAUSE_SHARE else "kill"
            seconds = random.uniform(0, 2 * cycle.mean_asleep_seconds)
            fault = Fault(self._round_number, action, duration_seconds=seconds)
            await (self._pause_peers if action == "pause" else self._kill_peers)(fault, [peer])
            await self._sleep_unless_finishing(random.uniform(0, 2 * cycle.mean_awake_seconds))

    async def _wait_for_end(self, fault: Fault) -> bool:
        """Return False at once for a fault that is never undone."""
        if fault.duration_seconds is not None:
            await self._sleep_unless_finishing(fault.duration_seconds)
        return fault.duration_seconds is not None

    def _report_recovery(self, fault: Fault, peers: list[int]) -> None:
        for peer in peers:
            self._on_recovery(fault, peer)

    async def _partition_peers(self, fault: Fault, peers: list[int]) -> None:
        key, everyone = next(self._keys), self._processes.peers.keys()
        sides = set(peers), everyone - peers
        cut_peers = set().union(*(side for side in sides if 2 * len(side) <= len(everyone)))
        kind = "cut_off"
        if fault.action == "one_way_partition":
            kind, cut_peers = "muted", cut_peers.intersection(peers)
            self._one_way_keys.add(key)
        self._partitions[key] = frozenset(peers)
        self._apply_partitions()
        self._recorder.mark_fault("begin", kind, cut_peers, key)
        if await self._wait_for_end(fault):
            self._recorder.mark_fault("end", kind, cut_peers, key)
            del self._partitions[key]
            self._apply_partitions()
            self._report_recovery(fault, peers)

    def _apply_partitions(self) -> None:
        assert self._network is not None
        keys = self._partitions.keys()
        self._network.set_partition(self._compute_groups(keys - self._one_way_keys))
        self._network.set_one_way_partitions(
            [self._partitions[key] for key in keys & self._one_way_keys]
        )
        groups = self._compute_groups(keys)  # a connection needs both directions
        sizes, previous = Counter(groups), self._isolated_peers
        self._isolated_peers = {i for i, g in enumerate(groups) if 2 * sizes[g] <= len(groups)}
        self._recorder.mark_fault("begin", "isolated", self._isolated_peers - previous)
        self._recorder.mark_fault("end", "isolated", previous - self._isolated_peers)

    def _compute_groups(self, keys: Collection[int]) -> list[int]:
        """Return an id for each peer. Two are equal if no partition of `keys` separates them."""
        peer_keys: defaultdict[int, tuple[int, ...]] = defaultdict(tuple)
        for key in keys:
            for peer in self._partitions[key]:
                peer_keys[peer] += (key,)
        ids: dict[tuple[int, ...], int] = {}
        return [ids.setdefault(peer_keys[peer], len(ids)) for peer in self._processes.peers]

    async def _pause_peers(self, fault: Fault, peers: list[int]) -> None:
        key = next(self._keys)
        for peer in peers:
            self._processes.peers[peer].add_pause(1)
        self._recorder.mark_fault("begin", "paused", peers, key)
        if await self._wait_for_end(fault):
            self._recorder.mark_fault("end", "paused", peers, key)
            for peer in peers:
                self._processes.peers[peer].add_pause(-1)
            self._report_recovery(fault, peers)

    async def _kill_peers(self, fault: Fault, peers: list[int]) -> None:
        self._kill_counts.update(peers)
        self._processes.kill_peers(peers)
        if not await self._wait_for_end(fault):
            return
        for peer in peers:
            await self._processes.wait_for_exit(self._processes.peers[peer])
            if fault.action in DISK_ACTIONS:
                async with self._state_lock:
                    await self._alter_state(fault, peer)
        self._report_recovery(fault, peers)
        await self._release_peers(peers)

    async def _alter_state(self, fault: Fault, peer: int) -> None:
        state, snapshot = self._get_state_paths(fault, peer)  # a wipe has no snapshot
        if damage_database := DAMAGE_FUNCTIONS.get(fault.action):
            random = Random(f"{fault.round_number} {peer}")
            if await asyncio.to_thread(damage_database, state, random):
                self._recorder.add_event("detectable_damage", peer=peer)
        else:
            await asyncio.to_thread(_replace_directory, snapshot, state)
        for edge in ("begin", "end"):
            self._recorder.mark_fault(edge, fault.action, [peer])

    async def _release_peers(self, peers: list[int]) -> None:
        self._kill_counts -= Counter(peers)
        await self._processes.start_peers([peer for peer in peers if not self._kill_counts[peer]])

    async def _restart_learners(self, peers: list[int]) -> None:
        for learner in map(self._processes.learners.__getitem__, peers):
            if not learner.is_killed:
                self._processes.kill_process(learner)
                await self._processes.wait_for_exit(learner)
                self._processes.start_process(learner)

    async def _replace_disks(self, fault: Fault, peers: list[int]) -> None:
        async def check_status(peer: int) -> bool:
            return (await self._read_status(peer)).get("first_missing_round", 0) is None

        for peer in peers:
            await self._kill_peers(replace(fault, action="wipe", duration_seconds=0), [peer])
            await self._processes.retry_until(peer, partial(check_status, peer))

    async def _join_peer(self, peer: int) -> None:
        async def check_status() -> bool:
            return (await self._read_status(peer)).get("state") == "ready"

        self._recorder.mark_fault("begin", "joining", [peer])
        await self._release_peers([peer])
        await self._processes.retry_until(peer, check_status)
        self._unregistered_peers.discard(peer)
        self._recorder.mark_fault("end", "joining", [peer])

    async def _change_keys(self, void_peers: list[int]) -> None:
        directory = self._processes.cluster_directory
        registered_count = self._workload.peer_count - len(self._workload.list_peers("change_keys"))
        await change_keys(self._client, self._list_listening_peers, directory, registered_count)
        self._recorder.mark_fault("begin", "joining", void_peers)
        await self._release_peers(void_peers)
        for _ in range(VOID_JOIN_SECONDS):
            await asyncio.sleep(1)
            await asyncio.gather(*map(self._read_status, void_peers))

    async def _remove_peer(self, peer: int) -> None:
        """Submit the removal through other peers, until a final record lacks the peer's cohort."""
        entries = self._processes.entries
        self._unregistered_peers.add(peer)
        self._recorder.mark_fault("begin", "removal", [peer])
        for index in itertools.count():
            if sources := self._list_listening_peers():
                source = sources[index % len(sources)]
                status = (await self._client.send_request(source, "status")).body
                if number := status.get("last_final_round"):
                    reply = await self._client.send_request(source, "record", number)
                    record = json.loads(reply.content) if reply.status == 200 else None
                    if record and get_own_cohort(peer) not in record["cohorts"]:
                        return
                paths = entries[source].directory, entries[peer].directory / "removal.json"
                command = self._processes.executable, "membership", "submit", *paths
                silence = dict.fromkeys(("stdout", "stderr"), asyncio.subprocess.DEVNULL)
                await (await asyncio.create_subprocess_exec(*command, **silence)).wait()
            await asyncio.sleep(REMOVAL_RETRY_SECONDS)

    def _list_listening_peers(self) -> list[int]:
        peers = sorted(self.find_unaffected_peers())
        return [peer for peer in peers if self._processes.peers[peer].listening.is_set()]

    async def _read_status(self, peer: int) -> dict:
        reply = await self._client.send_request(peer, "status")
        return json.loads(reply.content) if reply.status == 200 else {}

    async def _find_role(self, role: str) -> list[int]:
        """Return the first holder of `role` that a peer names and that is not stopped, if any."""
        for index in range(ROLE_QUERY_COUNT):
            if sources := self._list_listening_peers():
                peer = (await self._read_status(sources[index % len(sources)])).get(role)
                if peer is not None and not self._kill_counts[peer]:
                    return [peer]
            await self._sleep_unless_finishing(0.5)
        return []

    async def _find_leaders(self, fault: Fault) -> list[int]:
        """Return the proposer, and the leaders of the cells of the first peers that are asked."""
        sources = self._list_listening_peers()[: 4 * fault.leader_count]
        statuses = await asyncio.gather(*map(self._read_status, sources))
        proposers, leaders = (
            [*dict.fromkeys(status[role] for status in statuses if status.get(role) is not None)]
            for role in ("proposer", "cell_leader")
        )
        return proposers[:1] + leaders[: fault.leader_count]

    async def _select_cell_peers(self) -> list[int]:
        sources = self._list_listening_peers()
        statuses = await asyncio.gather(*map(self._read_status, sources))
        peers = [status["peer"] for status in statuses if status.get("cell") == 0]
        return peers[: -(-2 * len(peers) // 3)]

    async def _sleep_unless_finishing(self, seconds: float) -> None:
        if seconds > 0:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._finishing.wait(), seconds)


def _replace_directory(source: Path, destination: Path) -> None:
    """Delete `destination`, and copy `source` to it if that exists."""
    if destination.exists():
        shutil.rmtree(destination)
    if source.exists():
        shutil.copytree(source, destination)
