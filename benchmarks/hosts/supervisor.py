"""Run the peers of one host with their clients, learners, joins and removals, until Ctrl-C.

SIGUSR1 ends the load, and leaves the peers running. The program keeps no state, so after a power
loss it can be started again with the same arguments.
"""

import argparse
import asyncio
import contextlib
import json
import random
import signal
from collections.abc import AsyncIterator

from benchmarks.hosts.api import TALLYNET_COMMAND, RecordingClient, open_clients
from benchmarks.hosts.load import build_load_parser, run_clients
from benchmarks.hosts.manifest import PeerEntry, get_own_cohort, get_peer_directory, read_manifest
from benchmarks.hosts.processes import Processes
from benchmarks.hosts.recorder import Recorder

POLL_SECONDS = 0.3
REMOVAL_RETRY_SECONDS = 5.0
IDENTIFIER_READ_ATTEMPT_COUNT = 20
REREAD_ROUND_COUNT = 3  # rounds that the previous process of this program may not have read


class Supervisor:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.manifest = read_manifest(options.share_directory)
        self.recorder = Recorder(options.history_directory, "load")
        self.last_round = 0  # the highest that a local peer has reported as final

    @contextlib.asynccontextmanager
    async def run_peers(self) -> AsyncIterator[None]:
        async with open_clients(self.manifest, self.recorder) as self.clients:
            self.processes = Processes(self.options.share_directory, self.recorder, self.clients)
            await self.recorder.mark_fault("begin", "down", self.clients)
            try:
                joining_peers = self.manifest.network.joining_peers
                await self.processes.start_peers(self.clients.keys() - joining_peers)
                yield
            finally:
                await self.processes.kill_all()

    @contextlib.asynccontextmanager
    async def run_load(self) -> AsyncIterator[None]:
        network = self.manifest.network
        for peer in self.clients.keys() & network.learner_peers:
            await self.processes.start_learner(peer)
        coroutines = [
            run_clients(network, self.clients, self.options),
            self._poll_last_round(),
            self._read_identifiers(),
            *(self._change_membership(e) for e in self.manifest.peers if e.change_round),
        ]
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(coroutine) for coroutine in coroutines]
            yield
            for task in tasks:
                task.cancel()
        await self.processes.kill_learners(self.processes.learners)

    async def wait_for_round(self, round_number: int) -> None:
        while self.last_round < round_number:  # noqa: ASYNC110
            await asyncio.sleep(POLL_SECONDS)

    def select_client(self) -> RecordingClient:
        """Return the client of a random peer, a running one if there is any."""
        return self.clients[random.choice(list(self.processes.peers or self.clients))]

    async def _poll_last_round(self) -> None:
        while True:
            status, body, _ = await self.select_client().send_request("status")
            if status == 200:
                self.last_round = max(self.last_round, body["last_final_round"])
            await asyncio.sleep(POLL_SECONDS)

    async def _read_identifiers(self) -> None:
        """Read row 0 of each tally before it expires: it shows which vectors were counted."""
        await self.wait_for_round(1)
        round_number = max(1, self.last_round - REREAD_ROUND_COUNT)
        while True:
            await self.wait_for_round(round_number)
            for _ in range(IDENTIFIER_READ_ATTEMPT_COUNT):
                reply = await self.select_client().send_request("tally", round_number, stop=1)
                if reply.status in (200, 410):
                    break
                await asyncio.sleep(1)
            round_number += 1

    async def _change_membership(self, entry: PeerEntry) -> None:
        await self.wait_for_round(entry.change_round)
        if entry.index in self.manifest.network.joining_peers:
            await self.processes.start_peers([entry.index])
            return
        await self.recorder.mark_fault("begin", "removal", [entry.index])
        share_directory = self.options.share_directory
        removal_path = get_peer_directory(share_directory, entry.index) / "removal.json"
        while True:
            client = self.select_client()
            status, _, content = await client.send_request("record", self.last_round)
            record = json.loads(content) if status == 200 else {}
            is_final = record.get("state") == "final"
            if is_final and get_own_cohort(entry.index) not in record["cohorts"]:
                return
            peer_directory = get_peer_directory(share_directory, client.peer)
            command = [*TALLYNET_COMMAND, "membership", "submit", peer_directory, removal_path]
            await (await asyncio.create_subprocess_exec(*command)).wait()
            await asyncio.sleep(REMOVAL_RETRY_SECONDS)


async def supervise_host(options: argparse.Namespace) -> None:
    supervisor, stop_event = Supervisor(options), asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, stop_event.set)
    async with supervisor.run_peers():
        async with supervisor.run_load():
            await stop_event.wait()
        await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(supervise_host(build_load_parser(__doc__).parse_args()))
