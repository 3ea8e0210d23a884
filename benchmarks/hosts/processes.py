"""The peer and learner processes of one host. Each start, stop and unexpected exit is recorded."""

import asyncio
import sys
from asyncio.subprocess import Process
from collections.abc import Collection
from pathlib import Path

from benchmarks.hosts.api import NO_REPLY, TALLYNET_COMMAND, RecordingClient
from benchmarks.hosts.manifest import get_peer_directory
from benchmarks.hosts.recorder import Recorder

STARTUP_POLL_SECONDS = 0.5


class Processes:
    def __init__(
        self, share_directory: Path, recorder: Recorder, clients: dict[int, RecordingClient]
    ) -> None:
        self.peers: dict[int, Process] = {}
        self.learners: dict[int, Process] = {}
        self._share_directory = share_directory
        self._recorder = recorder
        self._clients = clients
        self._exit_watchers: set[asyncio.Task] = set()

    async def start_peers(self, peers: Collection[int]) -> None:
        """Return once the API of each peer answers, or its process has exited."""
        await self._recorder.mark_fault("begin", "starting", peers)
        await self._recorder.mark_fault("end", "down", peers)
        await asyncio.gather(*map(self._start_peer, peers))

    async def kill_peers(self, peers: Collection[int]) -> None:
        await _kill_processes(self.peers, peers)
        await self._recorder.mark_fault("begin", "down", peers)

    async def kill_all(self) -> None:
        """End the test. This is not a fault, so nothing is recorded."""
        await _kill_processes(self.learners, self.learners)
        await _kill_processes(self.peers, self.peers)

    async def start_learner(self, peer: int) -> None:
        command = [sys.executable, "-m", "benchmarks.hosts.learner", self._share_directory]
        command += [self._recorder.history_directory, peer]
        self.learners[peer] = await self._start_process("learner", self.learners, peer, command)

    async def kill_learners(self, peers: Collection[int]) -> None:
        await _kill_processes(self.learners, peers)

    async def _start_peer(self, peer: int) -> None:
        directory = get_peer_directory(self._share_directory, peer)
        command = [*TALLYNET_COMMAND, "peer", "run", directory]
        process = await self._start_process("peer", self.peers, peer, command)
        self.peers[peer] = process
        while process.returncode is None:
            if (await self._clients[peer].send_request("status")).status != NO_REPLY:
                break
            await asyncio.sleep(STARTUP_POLL_SECONDS)
        await self._recorder.mark_fault("end", "starting", [peer])

    async def _start_process(
        self, role: str, expected_processes: dict[int, Process], peer: int, command: list
    ) -> Process:
        with (self._recorder.history_directory / f"{role}-{peer}.log").open("ab") as log:
            arguments = map(str, command)
            process = await asyncio.create_subprocess_exec(*arguments, stdout=log, stderr=log)

        async def record_unexpected_exit() -> None:
            status = await process.wait()
            if expected_processes.get(peer) is process:
                await self._recorder.commit_event("exit", role=role, peer=peer, status=status)

        self._exit_watchers.add(asyncio.create_task(record_unexpected_exit()))
        return process


async def _kill_processes(processes: dict[int, Process], peers: Collection[int]) -> None:
    selected_processes = [processes.pop(peer) for peer in list(peers)]
    for process in selected_processes:
        if process.returncode is None:
            process.kill()
    await asyncio.gather(*(process.wait() for process in selected_processes))
