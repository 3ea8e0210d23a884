"""Records the bytes, CPU time, memory and connections of each peer of one host."""

import asyncio
import contextlib
import re
from collections import Counter, defaultdict
from collections.abc import Collection

import psutil

from benchmarks.harness.client import Client
from benchmarks.harness.emulator import EmulatedNetwork
from benchmarks.harness.processes import Processes

SCRAPE_TIMEOUT_SECONDS = 5.0
LOOP_CHECK_SECONDS = 0.02
_METRIC = re.compile(rb"^tallynet_(sent_bytes|received_bytes|connections)(?:_total)? (\S+)", re.M)


class UsageMeter:
    """Bytes are the emulator's IP bytes, or else the TCP payload that the peers report."""

    def __init__(
        self, processes: Processes, client: Client, network: EmulatedNetwork | None
    ) -> None:
        self._processes = processes
        self._client = client
        self._network = network
        self._totals: defaultdict[str, Counter[int]] = defaultdict(Counter)
        self._scraped: dict[tuple[str, int, int], int] = {}  # by name, peer and start count
        self._peaks: defaultdict[str, Counter[int]] = defaultdict(Counter)
        self._host_peaks: Counter[str] = Counter()
        self._start_time = client.recorder.get_time()

    async def record_window(self, name: int | str, responsive_peers: Collection[int]) -> None:
        """Record what the peers have used since the last call. `name` is a round or a phase."""
        peers, recorder = self._processes.peers, self._client.recorder
        totals = {"cpu_ms": Counter({peer: self._read_cpu_ms(peer) for peer in peers})}
        if self._network is None:
            totals |= await self._scrape_counters(responsive_peers)
        else:
            counters = self._network.read_counters().items()
            totals |= {key: Counter(dict(enumerate(values.tolist()))) for key, values in counters}
        columns = {key: total - self._totals[key] for key, total in totals.items()} | self._peaks
        recorder.add_event(
            "usage",
            window=name,
            start_time=self._start_time,
            first_peer=min(peers),
            columns={key: [values[peer] for peer in peers] for key, values in columns.items()},
            host=dict(self._host_peaks),
        )
        self._totals.update(totals)
        self._host_peaks.clear()
        self._start_time = recorder.get_time()

    async def sample_periodically(self) -> None:
        """Keep the peaks of the whole run for each peer, and of each window for the host."""
        psutil.cpu_percent()
        while True:
            await asyncio.sleep(min(5.0, max(0.5, len(self._processes.peers) / 50)))
            self._processes.reap_processes()
            for name, values in (await asyncio.to_thread(self._sample_peers)).items():
                self._peaks[name] |= values
            load = {"cpu": psutil.cpu_percent(), "memory": psutil.virtual_memory().percent}
            self._host_peaks |= Counter({f"{key}_percent": value for key, value in load.items()})

    async def monitor_event_loop(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            expected_time = loop.time() + LOOP_CHECK_SECONDS
            await asyncio.sleep(LOOP_CHECK_SECONDS)
            self._host_peaks |= Counter(client_delay_ms=round(1e3 * (loop.time() - expected_time)))

    def _sample_peers(self) -> dict[str, Counter[int]]:
        """A peer has a file descriptor for each connection, and about 15 more."""
        sizes, descriptor_counts = Counter(), Counter()
        for peer, process in self._processes.peers.items():
            if (pid := process.pid) is not None:
                with contextlib.suppress(psutil.Error):
                    sizes[peer] = psutil.Process(pid).memory_full_info().pss // 100_000 * 100
                    descriptor_counts[peer] = psutil.Process(pid).num_fds()
        return {"peak_pss_kb": sizes, "peak_file_descriptors": descriptor_counts}

    def _read_cpu_ms(self, peer: int) -> int:
        process = self._processes.peers[peer]
        seconds = process.exited_cpu_seconds
        if process.pid is not None:
            seconds += sum(psutil.Process(process.pid).cpu_times()[:2])
        return round(1e3 * seconds)

    async def _scrape_counters(self, peers: Collection[int]) -> dict[str, Counter[int]]:
        """The bytes of a peer that does not answer count for a later window, or are lost."""
        connections = self._peaks["connections"] = Counter()

        async def scrape_peer(peer: int) -> None:
            start_count = self._processes.peers[peer].start_count
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(SCRAPE_TIMEOUT_SECONDS):
                    reply = await self._client.send_request(peer, "metrics")
                for name, value in _METRIC.findall(reply.content):
                    if name == b"connections":
                        connections[peer] = int(float(value))
                    else:
                        self._scraped[name.decode(), peer, start_count] = int(float(value))

        await asyncio.gather(*map(scrape_peer, peers))
        totals = {"sent_bytes": Counter(), "received_bytes": Counter()}
        for (name, peer, _), value in self._scraped.items():
            totals[name][peer] += value
        return totals
