"""Episodes of one to three overlapping faults. Disks are lost only within the documented bounds."""

import asyncio
import contextlib
import itertools
import math
import re
import shutil
from collections.abc import AsyncIterator, Collection, Iterable

from benchmarks.fault_check.clocks import OFFSET_DAYS
from benchmarks.fault_check.fleet import Fleet
from benchmarks.fault_check.scenarios import DISK_FAULTS
from benchmarks.fault_check.volumes import run_program
from benchmarks.harness.workload import compute_acceptor_quorum

PROGRESS_TIMEOUT_SECONDS = 150
REPAIR_TIMEOUT_SECONDS = 200
MAX_TRIGGER_SECONDS = 6


async def wait_for_round(fleet: Fleet) -> None:
    seconds = PROGRESS_TIMEOUT_SECONDS + fleet.scenario.voting_seconds
    last_round = fleet.last_final_round
    await fleet.wait_until("progress", lambda: fleet.last_final_round > last_round, seconds)


@contextlib.asynccontextmanager
async def suspend_votes(fleet: Fleet) -> AsyncIterator[None]:
    """Finish the open round, and wait until no always-on peer reports a missing one."""

    def has_redundancy() -> bool:
        statuses = [fleet.statuses.get(peer) for peer in fleet.list_acceptors()]
        return all(
            status and status["request_time"] > start_time and status["first_missing_round"] is None
            for status in statuses
        )

    number = fleet.last_permitted_round = fleet.last_final_round + 2
    while fleet.last_final_round < number:
        await wait_for_round(fleet)
    start_time = fleet.recorder.get_time()
    await fleet.wait_until("redundancy", has_redundancy, REPAIR_TIMEOUT_SECONDS)
    yield
    fleet.last_permitted_round = math.inf


class FaultSchedule:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet, self._scenario, self._recorder = fleet, fleet.scenario, fleet.recorder
        self._random = fleet.create_random("faults")
        self._link_lock = asyncio.Lock()
        self._cut_side: set[int] = set()
        self._silent_peers: set[int] = set()  # without power, so they reset no connection
        self._keys = itertools.count(1)

    async def run_episodes(self, seconds: float) -> None:
        """Each kind of fault begins an episode in turn, in a random order."""
        random, end_time = self._random, self._recorder.get_time() + seconds
        names = random.sample(self._scenario.faults, len(self._scenario.faults))
        others = [name for name in names if name not in (*DISK_FAULTS, "move")]
        for name in itertools.cycle(names):
            if self._recorder.get_time() > end_time:
                return
            async with asyncio.TaskGroup() as group:
                if name in DISK_FAULTS:
                    peers = await self._lose_disks(name)
                    group.create_task(self._restart_held_peers(*peers))
                elif name == "move":
                    await self._move_acceptors()
                    recovery = self._recover_network()
                    group.create_task(
                        self._fleet.require_completion("recovery", recovery, REPAIR_TIMEOUT_SECONDS)
                    )
                else:
                    await self._wait_for_trigger()
                    group.create_task(self._inject_fault(name, 0))
                for other in random.choices(others, k=random.choice([0, 1, 1, 2])):
                    group.create_task(self._inject_fault(other, random.uniform(0, 5)))
            if random.random() < 0.5:
                await wait_for_round(self._fleet)

    async def _wait_for_trigger(self) -> None:
        """Wait for a random time, or until shortly after a decision, a receipt or a command."""
        fleet, random = self._fleet, self._random
        read_counter = random.choice(
            [
                lambda: len(fleet.chain.decisions),
                lambda: fleet.acknowledgement_count,
                lambda: fleet.command_count,
                lambda: 0,
            ]
        )
        counter = read_counter()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(random.uniform(0.5, 1) * MAX_TRIGGER_SECONDS):
                while read_counter() == counter:
                    await asyncio.sleep(0.005)
                await asyncio.sleep(random.choice([0, random.uniform(0, 2)]))

    async def _inject_fault(self, name: str, delay_seconds: float) -> None:
        await asyncio.sleep(delay_seconds)
        fleet, random = self._fleet, self._random
        self._recorder.add_event("injection", action=name)
        match name:
            case "kill" | "kill_roles":
                await self._kill_peers(self._select_roles() if "roles" in name else self._sample())
            case "crash_loop":
                peers = self._sample()
                for _ in range(3):
                    await self._kill_peers(peers, seconds=0)
                    await asyncio.sleep(random.uniform(0, 1.5))
            case "pause":
                await self._pause_peers(random.choice([self._sample(), self._select_roles()]))
            case "power_loss":
                await self._cut_power(random.choice([self._sample(), self._select_roles()]))
            case "power_loss_of_all":
                await self._cut_power(fleet.started_peers, seconds=random.uniform(0, 2))
            case "break_cell":
                stop_peers = random.choice([self._kill_peers, self._pause_peers, self._cut_power])
                await stop_peers(self._select_cell_majority(), seconds=random.uniform(10, 25))
            case "full_disk":
                await self._fill_disks(self._sample())
            case "partition" | "one_way_partition":
                await self._partition_peers(self._sample(0.5), is_one_way="one_way" in name)
            case "isolate_roles":
                await self._partition_peers(self._select_roles(), random.random() < 0.3)
            case "partial_links":
                await self._cut_pairs(random.choice([self._sample(0.3), self._select_roles()]))
            case "packet_loss":
                await self._drop_packets(self._sample(), random.choice([0.02, 0.1, 0.3]))
            case "clock_step":
                for peer in random.choice([self._sample(), self._select_roles()]):
                    fleet.clocks[peer].set_offset(day_count := random.choice(OFFSET_DAYS))
                    self._recorder.add_event("clock", peer=peer, offset_days=day_count)
            case _:
                raise ValueError(f"the scenario has the unknown fault {name}")

    def _sample(self, maximum_share: float = 0.7) -> list[int]:
        members, random = self._fleet.list_members(), self._random
        share = min(maximum_share, random.choice([0.2, 0.3, 0.4, 0.7]))
        return random.sample(members, random.randint(1, max(1, int(share * len(members)))))

    def _select_roles(self) -> list[int]:
        statuses = map(self._fleet.statuses.get, self._fleet.list_acceptors())
        status = self._random.choice([status for status in statuses if status])
        roles = self._random.sample(["proposer", "cell_leader"], self._random.randint(1, 2))
        return sorted({status[role] for role in roles} - {None}) or self._sample()

    def _select_cell_majority(self) -> list[int]:
        cells = {p: self._fleet.statuses.get(p, {}).get("cell") for p in self._fleet.list_servers()}
        cell = self._random.choice(list(cells.values()))
        peers = [peer for peer in cells if cells[peer] == cell]
        return self._random.sample(peers, self._random.randint(len(peers) // 2 + 1, len(peers)))

    async def _sleep_for_fault(self, seconds: float | None = None) -> None:
        bounds = self._random.choice([(0.1, 1), (0.1, 3), (3, 8), (8, 20)])
        await asyncio.sleep(self._random.uniform(*bounds) if seconds is None else seconds)

    async def _kill_peers(self, candidates: Iterable[int], seconds: float | None = None) -> None:
        async with self._fleet.hold_peers(candidates) as peers:
            await self._fleet.stop_peers(peers, spares_workers=True)
            await self._sleep_for_fault(seconds)
            await self._fleet.start_peers(peers)

    async def _cut_power(self, candidates: Iterable[int], seconds: float | None = None) -> None:
        async with self._fleet.hold_peers(candidates) as peers:
            self._silent_peers.update(peers)
            self._apply_partition()
            await self._fleet.stop_peers(peers)
            await self._fleet.lose_power(peers, self._random)
            await self._sleep_for_fault(seconds)
            self._silent_peers.difference_update(peers)
            self._apply_partition()
            await self._fleet.start_peers(peers)

    async def _pause_peers(self, candidates: Iterable[int], seconds: float | None = None) -> None:
        async with self._fleet.hold_peers(candidates) as peers:
            for peer in peers:
                self._fleet.processes.peers[peer].add_pause(1)
            async with self._mark_fault("paused", peers):
                await self._sleep_for_fault(seconds)
            for peer in peers:
                self._fleet.processes.peers[peer].add_pause(-1)

    async def _fill_disks(self, candidates: Iterable[int]) -> None:
        async with self._fleet.hold_peers(candidates) as peers:
            volumes = [self._fleet.volumes[peer] for peer in peers]
            await asyncio.gather(*(asyncio.to_thread(v.fill_free_space) for v in volumes))
            async with self._mark_fault("disk_full", peers):
                await self._sleep_for_fault(self._random.uniform(5, 15))
            await asyncio.gather(*(asyncio.to_thread(v.release_free_space) for v in volumes))

    async def _partition_peers(self, peers: Collection[int], is_one_way: bool) -> None:
        """`peers` count as cut off or muted only if they have at most half of the acceptors."""
        async with self._link_lock:
            acceptors, addresses = self._fleet.chain.acceptors, self._scenario.phone_addresses
            side = {*peers, *self._random.sample(addresses, len(addresses) // 4)}
            minority = peers if 2 * len(acceptors & side) <= len(acceptors) else []
            if is_one_way:
                self._fleet.network.set_one_way_partitions([side])
            else:
                self._cut_side = side
                self._apply_partition()
            sides = side, self._fleet.volumes.keys() - side
            quorum = compute_acceptor_quorum(len(acceptors))
            without_quorum = set().union(*(s for s in sides if len(s & acceptors) < quorum))
            async with (
                self._mark_fault("muted" if is_one_way else "cut_off", minority),
                self._mark_fault("without_quorum", without_quorum),
                self._mark_fault("partial_link", peers if is_one_way else []),
            ):
                await self._sleep_for_fault()
            self._fleet.network.set_one_way_partitions([])
            self._cut_side = set()
            self._apply_partition()

    async def _cut_pairs(self, peers: Collection[int]) -> None:
        """Each of `peers` loses its links to some others, in one direction or in both."""
        async with self._link_lock:
            pairs, random = set[tuple[int, int]](), self._random
            for pair in ((p, other) for p in peers for other in self._sample() if other != p):
                pairs.update(random.choice([[pair], [pair[::-1]], [pair, pair[::-1]]]))
            self._fleet.network.set_blocked_pairs(pairs)
            async with self._mark_fault("partial_link", set().union(*pairs)):
                await self._sleep_for_fault(random.uniform(5, 45))
            self._fleet.network.set_blocked_pairs([])

    async def _drop_packets(self, peers: Collection[int], loss_rate: float) -> None:
        """The phones of one address lose packets too."""
        async with self._link_lock:
            links = *peers, self._random.choice(self._scenario.phone_addresses)
            self._fleet.network.set_loss_rate(links, loss_rate)
            async with self._mark_fault("packet_loss", peers):
                await self._sleep_for_fault(self._random.uniform(5, 25))
            self._fleet.network.set_loss_rate(links, 0)

    def _apply_partition(self) -> None:
        links = range(self._scenario.phone_addresses.stop)
        groups = [2 + i if i in self._silent_peers else int(i in self._cut_side) for i in links]
        self._fleet.network.set_partition(groups)

    @contextlib.asynccontextmanager
    async def _mark_fault(self, kind: str, peers: Collection[int]) -> AsyncIterator[None]:
        self._recorder.mark_fault("begin", kind, peers, key := next(self._keys))
        yield
        self._recorder.mark_fault("end", kind, peers, key)

    async def _lose_disks(self, name: str) -> tuple[list[int], contextlib.AsyncExitStack]:
        """Return the stopped peers, and the context that holds them.

        As the manual requires, no round is missing beforehand. The fault then hits the next round.
        """
        fleet, random, stack = self._fleet, self._random, contextlib.AsyncExitStack()
        await stack.enter_async_context(fleet.maintenance_lock)
        candidates = self._select_disks(name)
        peers = await stack.enter_async_context(fleet.hold_peers(candidates))
        backups = {peer: fleet.directory / f"backup-{peer}" for peer in peers}
        for peer in peers:
            if name == "restore":
                await fleet.run_command("peer", "backup", fleet.volumes[peer].path, backups[peer])
            elif name == "rollback" and not fleet.volumes[peer].has_snapshot:
                await fleet.stop_peers([peer])
                await fleet.lose_power([peer], random)
                await fleet.start_peers([peer])
        async with suspend_votes(fleet):
            pass
        await asyncio.sleep(random.uniform(0.3, 1.5) * self._scenario.voting_seconds)
        self._recorder.add_event("injection", action=name)
        await fleet.stop_peers(peers)
        for peer in peers:
            state = fleet.volumes[peer].path / "state"
            if name == "rollback":
                await fleet.volumes[peer].restore_snapshot()
                fleet.reboot_host(peer, keeps_record=False)
                continue
            shutil.rmtree(state)
            if backups[peer].exists():
                shutil.copytree(backups[peer] / "state", state)
                shutil.rmtree(backups[peer])
            await run_program("sync", "--file-system", state.parent)
        fleet.disk_fault_counts.update(peers)
        fleet.mark_event("rollback" if name == "rollback" else "wipe", peers)
        return peers, stack

    def _select_disks(self, name: str) -> list[int]:
        fleet, random, scenario = self._fleet, self._random, self._scenario
        servers = fleet.list_servers()
        if name == "rollback":
            return [random.choice([p for p in servers if fleet.volumes[p].has_snapshot] or servers)]
        count = random.randint(1, scenario.count_tolerated_losses(len(servers)))
        peers = random.sample(servers, count)
        phones = scenario.running_phones if name == "wipe" else []
        return peers + random.sample(phones, min(1, len(phones)))

    async def _restart_held_peers(self, peers: list[int], stack: contextlib.AsyncExitStack) -> None:
        async with stack:
            await self._sleep_for_fault(self._random.uniform(0, 3))
            await self._fleet.start_peers(peers)

    async def _move_acceptors(self) -> None:
        """Each runs on a complete copy of its state, so the recovery must lose nothing."""
        fleet = self._fleet
        await self._wait_for_trigger()
        async with fleet.maintenance_lock, fleet.hold_peers(fleet.list_acceptors()) as peers:
            self._recorder.add_event("injection", action="move")
            await fleet.stop_peers(peers)
            for state in (fleet.volumes[peer].path / "state" for peer in peers):
                await run_program("cp", "-r", state, copy := state.with_name("copy"))
                shutil.rmtree(state)
                await run_program("sync", "--file-system", copy.rename(state))
            fleet.mark_event("move", peers)
            await fleet.start_peers(peers)

    async def _recover_network(self) -> None:
        """Repeat the command through one server, with the round that it has last named."""
        fleet, options = self._fleet, ()
        path = fleet.volumes[self._random.choice(fleet.list_servers())].path
        arguments = "cluster", "recover", fleet.cluster_directory, path, "--timeout", 20
        while not await fleet.run_command(*arguments, *options):
            if match := re.search(r"--after-round\s+(\d+)", fleet.last_output):
                options = "--after-round", match[1]
            await asyncio.sleep(1)
