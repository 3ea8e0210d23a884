"""Reads final rounds again: records, labels, tally rows and the chain of decisions."""

import asyncio
import functools
import itertools
import random
import subprocess
from collections.abc import Callable, Collection, Coroutine

from benchmarks.harness.checks.tallies import is_fully_checked, list_round_reads
from benchmarks.harness.client import LONG_POLL_SECONDS, Client
from benchmarks.harness.history import MALFORMED
from benchmarks.harness.logs import record_log_findings
from benchmarks.harness.processes import Processes
from benchmarks.harness.recorder import Host
from benchmarks.harness.rounds import Round
from benchmarks.harness.variants import IDENTIFIER_ROW_COUNT
from benchmarks.harness.workload import Workload

# In a large fleet, only this many peers of each host are read again, and only this many hosts read
# a tally or save the labels. That keeps the history small; all labels are still read once.
SAMPLE_SIZE = 3
TALLY_ROW_COUNT = 300
TALLY_TIMEOUT_SECONDS = 300
MAX_FULL_TALLY_PEER_COUNT = 100
MAX_FULL_TALLY_ROUND_COUNT = 10

Read = Coroutine[None, None, object]


class Auditor:
    def __init__(
        self, workload: Workload, host: Host, processes: Processes, client: Client
    ) -> None:
        self._workload = workload
        self._host_index, self._host_count = host.index, host.run.host_count
        self._processes = processes
        self._client = client
        self._is_sampling = not is_fully_checked(workload)
        self._random = random.Random(host.index)

    async def wait_until_ready(self, peer: int, round_number: int) -> int:
        """Return the peer's last final round, once that is at least `round_number`."""
        status = {}

        async def send_request() -> bool:
            status.update((await self._client.send_request(peer, "status")).body)
            return status.get("state") == "ready" and status["last_final_round"] >= round_number

        await self._processes.retry_until(peer, send_request)
        return status["last_final_round"]

    def plan_record_reads(self, current: Round, peers: Collection[int]) -> list[Read]:
        position = (self._host_index - SAMPLE_SIZE * current.number) % self._host_count
        if self._is_sampling and position < SAMPLE_SIZE and current.labels:
            self._client.recorder.save_labels(current.labels)
        readers = self._select_readers(peers)
        return [self._client.send_request(peer, "record", current.number) for peer in readers]

    async def read_final(self, peer: int, operation: str, number: int, **query: float) -> None:
        async def send_request() -> bool:
            reply = await self._client.send_request(peer, operation, number, **query)
            is_final = reply.status == 200 and "state" not in reply.body
            return is_final or reply.status in (410, MALFORMED)

        await self._processes.retry_until(peer, send_request)

    async def read_identifiers(self, round_number: int, peer: int) -> None:
        await self._read_tally(peer, round_number, 0, IDENTIFIER_ROW_COUNT)

    def plan_reads(
        self, peers: list[int], last_round: int
    ) -> tuple[list[Read], list[Callable[[], Read]]]:
        """Return the reads of labels and records by peer, and those of tallies by round."""
        readers, rounds = self._select_readers(peers), range(last_round, 0, -1)
        has_tallies = bool(peers) and self._host_index < SAMPLE_SIZE
        tallies = {n: self._select_rows(peers, n) for n in rounds if has_tallies}
        self._client.recorder.add_event(
            "audit",
            host=self._host_index,
            peers=readers,
            last_round=last_round,
            tally_reads=[(n, peer) for n, reads in tallies.items() for peer, _, _ in reads],
        )

        async def read_peer(peer: int) -> None:
            await self.wait_until_ready(peer, last_round)
            for number, operation in itertools.product(rounds, list_round_reads(self._workload)):
                await self.read_final(peer, operation, number, timeout=LONG_POLL_SECONDS)

        async def read_tallies(number: int) -> None:
            await asyncio.gather(*(self._read_tally(p, number, *r) for p, *r in tallies[number]))

        return [*map(read_peer, readers)], [functools.partial(read_tallies, n) for n in tallies]

    async def check_host(self, peers: list[int], last_round: int) -> None:
        """Read the decisions and the removed peers' status, check the logs, and run `audit`."""
        processes, recorder = self._processes, self._client.recorder
        for height in itertools.count() if peers else ():
            operation = "decision" if height else "genesis"
            readers = self._random.choices(peers, k=2)
            replies = [await self._client.send_request(p, operation, height) for p in readers]
            if all(reply.status != 200 for reply in replies):
                break
        for peer in processes.peers.keys() & self._workload.list_peers("remove"):
            await self._client.send_request(peer, "status")
        await asyncio.to_thread(record_log_findings, processes, recorder)
        if self._workload.extra_request_rate and peers and last_round:
            directories = [processes.entries[peer].directory for peer in peers]
            command = processes.executable, "audit", *directories, "--round", str(last_round)
            process = await asyncio.create_subprocess_exec(*command, stdout=2)
            if status := await process.wait():
                recorder.add_event("exit", role="audit", peer=peers[0], status=status)

    def _select_readers(self, peers: Collection[int]) -> list[int]:
        count = min(SAMPLE_SIZE, len(peers)) if self._is_sampling else len(peers)
        return sorted(self._random.sample(sorted(peers), count))

    def _select_rows(self, peers: list[int], round_number: int) -> list[tuple[int, int, int]]:
        """Return (peer, start, stop). A peer with the fastest link reads the first rows, or all."""
        workload, shuffled = self._workload, self._random.sample(peers, len(peers))
        row_count = min(TALLY_ROW_COUNT, workload.probe_count)
        fastest = max(shuffled, key=lambda peer: workload.links[peer].downlink_kbps)
        stride = -(-workload.round_count // MAX_FULL_TALLY_ROUND_COUNT)
        is_full = workload.peer_count <= MAX_FULL_TALLY_PEER_COUNT and round_number % stride == 0
        reads = [(fastest, 0, workload.probe_count if is_full else row_count)]
        for peer in shuffled[: SAMPLE_SIZE - 1]:
            start = self._random.randint(0, workload.probe_count - row_count)
            reads.append((peer, start, start + row_count))
        return reads[self._host_index :: self._host_count]

    async def _read_tally(self, peer: int, round_number: int, start: int, stop: int) -> None:
        query = {"start": start, "stop": stop, "timeout": TALLY_TIMEOUT_SECONDS}
        if self._workload.minimum_label_votes > 1:
            other_peer = (peer + 1) % self._workload.peer_count
            query["permission"], *invalid_permissions = await asyncio.gather(
                self._sign_permission(round_number, peer),
                self._sign_permission(round_number, other_peer),
                self._sign_permission(round_number + 1, peer),
            )
        await self.read_final(peer, "tally", round_number, **query)
        if query.pop("permission", None):  # the peer has these rows now, and must still refuse them
            await self._client.send_request(peer, "tally_without_permission", round_number, **query)
            for permission in invalid_permissions:
                operation, query["permission"] = "tally_with_other_permission", permission
                await self._client.send_request(peer, operation, round_number, **query)

    async def _sign_permission(self, round_number: int, peer: int) -> str:
        arguments = "round", "permit", self._processes.cluster_directory, round_number, peer
        command = [self._processes.executable, *map(str, arguments)]
        return (await asyncio.to_thread(subprocess.check_output, command, text=True)).strip()
