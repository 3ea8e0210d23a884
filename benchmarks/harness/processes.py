"""The peer and learner processes of one host. Each start, stop and unexpected exit is recorded."""

import asyncio
import contextlib
import os
import signal
import sys
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

from benchmarks.harness.cluster import PeerEntry
from benchmarks.harness.recorder import Recorder

# The kernel ends the process when this one ends, even by SIGKILL.
COMMAND_PREFIX = ("setpriv", "--pdeathsig", "KILL", "--")
# The peers run at a lower priority, so that the clients stay punctual when every core is busy.
PEER_NICENESS = 10
MAX_RETRY_DELAY_SECONDS = 1.0


@dataclass(eq=False)
class Process:
    role: str
    index: int
    command: Sequence[object]
    pid: int | None = None
    start_count: int = 0
    is_killed: bool = False
    pause_count: int = 0
    exit_status: int | None = None  # of the last process that has ended
    exited_cpu_seconds: float = 0.0  # of earlier processes
    listening: asyncio.Event = field(default_factory=asyncio.Event)

    def send_signal(self, signal_number: int) -> None:
        if self.pid is not None:
            os.kill(self.pid, signal_number)

    def add_pause(self, count: int) -> None:
        self.pause_count += count
        self.send_signal(signal.SIGSTOP if self.pause_count else signal.SIGCONT)


class Processes:
    def __init__(
        self,
        executable: str,
        directory: Path,
        entries: Mapping[int, PeerEntry],
        learner_peers: Iterable[int],
        recorder: Recorder,
    ) -> None:
        self.executable = executable
        self.entries = entries
        self.cluster_directory = directory / "cluster"
        self.log_directory = directory / "logs"
        self.log_directory.mkdir(exist_ok=True)
        self.peers = {
            peer: Process("peer", peer, [executable, "peer", "run", entry.directory])
            for peer, entry in entries.items()
        }
        learner = [sys.executable, "-m", "benchmarks.harness.learner", directory]
        self.learners = {
            peer: Process("learner", peer, [*learner, recorder.history_directory, peer])
            for peer in entries.keys() & learner_peers
        }
        self.has_failed = False  # whether a process has exited by itself
        self.retry_delay_factor = 2.0
        self._recorder = recorder
        self._initial_niceness = os.nice(0)  # the harness lowers its own niceness later

    async def start_peers(self, peers: Collection[int]) -> None:
        """Return once the API of each peer accepts connections, or its process has ended."""
        self._recorder.mark_fault("begin", "starting", peers)
        self._recorder.mark_fault("end", "down", peers)
        for peer in peers:
            self.start_process(self.peers[peer])
            await asyncio.sleep(0)
        await asyncio.gather(*(self._wait_until_listening(self.peers[peer]) for peer in peers))

    def kill_peers(self, peers: Collection[int]) -> None:
        for peer in peers:
            self.kill_process(self.peers[peer])
        self._recorder.mark_fault("begin", "down", peers)

    def start_process(self, process: Process) -> None:
        log_path = self.log_directory / f"{process.role}-{process.index}.log"
        process.pid = os.posix_spawnp(
            COMMAND_PREFIX[0],
            [*COMMAND_PREFIX, *map(str, process.command)],
            os.environ,
            file_actions=[
                (os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0),
                (os.POSIX_SPAWN_OPEN, 1, log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644),
                (os.POSIX_SPAWN_DUP2, 1, 2),
            ],
            setpgroup=0,
            setsigdef=[signal.SIGPIPE],
        )
        niceness = max(self._initial_niceness, os.nice(0) + PEER_NICENESS)
        os.setpriority(os.PRIO_PROCESS, process.pid, min(19, niceness))
        process.start_count += 1
        process.is_killed = False
        if process.pause_count:
            process.send_signal(signal.SIGSTOP)

    def kill_process(self, process: Process, signal_number: int = signal.SIGKILL) -> None:
        process.is_killed = True
        process.listening.clear()
        process.send_signal(signal_number)

    async def wait_for_exit(self, process: Process) -> None:
        while self.reap_process(process):  # noqa: ASYNC110 (a child watcher costs a thread each)
            await asyncio.sleep(0.02)

    def reap_processes(self) -> None:
        for process in (*self.peers.values(), *self.learners.values()):
            self.reap_process(process)

    def kill_all(self) -> None:
        """End the run. This is not a fault, so nothing is recorded."""
        processes = [p for p in (*self.learners.values(), *self.peers.values()) if p.pid]
        for process in processes:
            self.kill_process(process)
        for process in processes:
            os.waitpid(process.pid, 0)

    async def retry_until(self, peer: int, send_request: Callable[[], Awaitable[bool]]) -> None:
        """Call `send_request` while `peer` runs, until it returns True. The caller limits this."""
        loop, delay = asyncio.get_running_loop(), 0.05
        while True:
            await self.peers[peer].listening.wait()
            retry_time = loop.time() + delay
            if await send_request():
                return
            await asyncio.sleep(retry_time - loop.time())
            delay = min(self.retry_delay_factor * delay, MAX_RETRY_DELAY_SECONDS)

    def reap_process(self, process: Process) -> bool:
        """Return whether `process` is still running."""
        if process.pid is None:
            return False
        pid, wait_status, usage = os.wait4(process.pid, os.WNOHANG)
        if pid:
            process.pid = None
            process.listening.clear()
            process.exited_cpu_seconds += usage.ru_utime + usage.ru_stime
            process.exit_status = status = os.waitstatus_to_exitcode(wait_status)
            if not process.is_killed:
                self.has_failed = True
                self._recorder.add_event(
                    "exit", role=process.role, peer=process.index, status=status
                )
        return not pid

    async def _wait_until_listening(self, process: Process) -> None:
        pid, url = process.pid, urlsplit(self.entries[process.index].api_url)
        while process.pid == pid and not process.is_killed and not process.listening.is_set():
            await asyncio.sleep(max(0.1, len(self.peers) / 1000))
            with contextlib.suppress(OSError):
                _, writer = await asyncio.open_connection(url.hostname, url.port)
                writer.close()
                if process.pid == pid and not process.is_killed:
                    process.listening.set()
                    self._recorder.mark_fault("end", "starting", [process.index])
