"""Overlapping random faults of a network whose peers all run in one network namespace."""

import asyncio
import contextlib
import random
import shutil
import signal
import subprocess
from collections.abc import Iterator, Sequence

from benchmarks.hosts.manifest import get_peer_directory
from benchmarks.hosts.supervisor import Supervisor

# Disk losses are sequential, which keeps them within the bounds for safety. This share of the peers
# in 100 rounds, plus the removals, stays below the 30% that a retained tally survives.
DISK_LOSS_PERCENT = 15
ABORT_SECONDS = 10  # above the time for which a cell must lack its majority before an abort


def change_routing_rules(*commands: str) -> None:
    batch = "".join(f"rule {command}\n" for command in commands)
    subprocess.run(["ip", "-batch", "-"], input=batch, text=True, check=True)


def prepare_namespace() -> None:
    """Give the table `local` a lower priority than the rules that drop packets."""
    links = subprocess.run(["ip", "address"], capture_output=True, text=True, check=True).stdout
    if "inet" in links:
        raise SystemExit("this network namespace is in use; run the soak under `unshare --net`")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    change_routing_rules("add priority 100 lookup local", "delete priority 0")


class RandomFaults:
    def __init__(self, supervisor: Supervisor) -> None:
        self._supervisor = supervisor
        self._processes, self._recorder = supervisor.processes, supervisor.recorder
        self._generator = random.Random(supervisor.manifest.network.workload.seed)
        self._peer_count = len(supervisor.clients)
        self._reserved_peers: set[int] = set()
        self._connected_hosts = {entry.host for entry in supervisor.manifest.peers}

    async def inject_faults(self, last_round: int, mean_gap_seconds: float) -> None:
        """Return once `last_round` is final and every fault has ended."""
        weights = {
            self._kill_group: 12,
            self._kill_leader: 8,
            self._kill_cell: 2,
            self._kill_all: 1,
            self._pause_group: 6,
            self._cut_off_host: 4,
            self._kill_learner: 8,
        }
        async with asyncio.TaskGroup() as group:
            group.create_task(self._lose_disks(last_round))
            while self._supervisor.last_round < last_round:
                (inject_fault,) = self._generator.choices(list(weights), list(weights.values()))
                group.create_task(inject_fault())
                await asyncio.sleep(self._generator.expovariate(1 / mean_gap_seconds))

    @contextlib.contextmanager
    def _reserve_peers(self, count: int, candidates: Sequence[int] = ()) -> Iterator[list[int]]:
        """Select up to `count` running peers that no other process fault is using."""
        free_peers = self._processes.peers.keys() - self._reserved_peers
        free_peers = sorted(free_peers.intersection(candidates or free_peers))
        peers = self._generator.sample(free_peers, min(count, len(free_peers)))
        self._reserved_peers.update(peers)
        yield peers
        self._reserved_peers.difference_update(peers)

    async def _wait_for_duration(self) -> None:
        await asyncio.sleep(self._generator.uniform(1, 10))

    async def _restart_peers(
        self, count: int, candidates: Sequence[int] = (), extra_seconds: float = 0
    ) -> None:
        with self._reserve_peers(count, candidates) as peers:
            await self._processes.kill_peers(peers)
            await self._wait_for_duration()
            await asyncio.sleep(extra_seconds)
            await self._processes.start_peers(peers)

    async def _kill_group(self) -> None:
        await self._restart_peers(self._generator.randint(1, self._peer_count // 4))

    async def _kill_all(self) -> None:
        await self._restart_peers(self._peer_count)

    async def _kill_cell(self) -> None:
        """Kill two thirds of one cell, for long enough that the other cells abort the attempt."""
        clients = [self._supervisor.clients[peer] for peer in sorted(self._processes.peers)]
        replies = await asyncio.gather(*(client.send_request("status") for client in clients))
        peers = [c.peer for c, r in zip(clients, replies, strict=True) if r.body.get("cell") == 0]
        if any(reply.body.get("cell") for reply in replies):  # there is another cell
            await self._restart_peers(len(peers) * 2 // 3, peers, ABORT_SECONDS)

    async def _kill_leader(self) -> None:
        role = self._generator.choice(["proposer", "cell_leader"])
        status, body, _ = await self._supervisor.select_client().send_request("status")
        if status == 200:
            await self._restart_peers(1, [body[role]])

    async def _pause_group(self) -> None:
        with self._reserve_peers(self._generator.randint(1, self._peer_count // 8)) as peers:
            for peer in peers:
                self._processes.peers[peer].send_signal(signal.SIGSTOP)
            await self._recorder.mark_fault("begin", "paused", peers)
            await self._wait_for_duration()
            await self._recorder.mark_fault("end", "paused", peers)
            for peer in peers:
                self._processes.peers[peer].send_signal(signal.SIGCONT)

    async def _cut_off_host(self) -> None:
        if not self._connected_hosts:
            return
        host = self._generator.choice(sorted(self._connected_hosts))
        peers = [entry.index for entry in self._supervisor.manifest.peers if entry.host == host]
        rules = [f"priority 1 from {host} to {host} lookup local"]
        rules += [f"priority 2 from {host} to {other} blackhole" for other in self._list_hosts()]
        if self._generator.random() < 0.5:
            rules += [
                f"priority 3 from {other} to {host} blackhole" for other in self._list_hosts()
            ]
        self._connected_hosts.remove(host)
        change_routing_rules(*(f"add {rule}" for rule in rules))
        await self._recorder.mark_fault("begin", "cut_off", peers)
        await asyncio.sleep(self._generator.uniform(3, 20))
        await self._recorder.mark_fault("end", "cut_off", peers)
        change_routing_rules(*(f"delete {rule}" for rule in rules))
        self._connected_hosts.add(host)

    def _list_hosts(self) -> set[str]:
        return {entry.host for entry in self._supervisor.manifest.peers}

    async def _kill_learner(self) -> None:
        if learners := sorted(self._processes.learners):
            peer = self._generator.choice(learners)
            await self._processes.kill_learners([peer])
            await self._processes.start_learner(peer)

    async def _lose_disks(self, last_round: int) -> None:
        round_gap = -(-100 * 100 // (DISK_LOSS_PERCENT * self._peer_count))
        while (round_number := self._supervisor.last_round + round_gap) < last_round:
            await self._supervisor.wait_for_round(round_number)
            with self._reserve_peers(1) as peers:
                for peer in peers:
                    await self._lose_disk(peer, is_rollback=self._generator.random() < 0.5)

    async def _lose_disk(self, peer: int, is_rollback: bool) -> None:
        state = get_peer_directory(self._supervisor.options.share_directory, peer) / "state"
        old_state = state.with_name("old_state")
        if is_rollback:
            await self._processes.kill_peers([peer])
            await asyncio.to_thread(shutil.copytree, state, old_state)
            await self._processes.start_peers([peer])
        await self._wait_for_duration()
        await self._processes.kill_peers([peer])
        await asyncio.to_thread(shutil.rmtree, state)
        if is_rollback:
            old_state.rename(state)
        await self._recorder.mark_fault("begin", "rollback" if is_rollback else "wipe", [peer])
        await self._recorder.mark_fault("end", "rollback" if is_rollback else "wipe", [peer])
        await self._processes.start_peers([peer])
