"""The worker processes of a gateway. It starts one, and further ones while those are busy.

A worker that dies or hangs is replaced. Its phones repeat their requests, and its jobs fail.
See journal/decisions/gateway-workers.md.
"""

import asyncio
import contextlib
import itertools
import math
import os
import socket
import subprocess
import sys
import time
from collections import OrderedDict
from collections.abc import Callable
from pathlib import Path
from typing import Any, Protocol

from tallynet.protocol.interface import Job
from tallynet.runtime.gateway.channel import (
    CONNECTION_HEADER,
    Channel,
    ConnectionOrder,
    JobRequest,
    JobResult,
    PhoneRequest,
    WorkerReport,
)
from tallynet.runtime.logs import log_info, log_warning

CHECK_INTERVAL_SECONDS = 0.5
MAX_UTILIZATION = 0.5  # of one core by the mean worker; above it, another one is started
SILENCE_TIMEOUT_SECONDS = 1.0  # then a worker gets nothing new while another one answers
# Checks are counted instead of seconds, since a blocked or paused peer reads no reply.
MAX_SILENT_CHECK_COUNT = 40
# Of one worker. Other jobs do not count: a busy peer has many whose results it has yet to read.
MAX_OPTIONAL_JOB_COUNT = 8
MIN_PARALLEL_WORKER_COUNT = 3  # fewer would finish optional jobs no sooner than the peer does
MAX_SHARED_OBJECT_COUNT = 8  # that a worker keeps for later jobs; see `Job.shared`
# By default, glibc returns a job's arrays to the kernel, and the next job takes their page faults.
_MALLOC_VARIABLES = {"MALLOC_MMAP_THRESHOLD_": str(2**25), "MALLOC_TRIM_THRESHOLD_": str(2**26)}


class PoolListener(Protocol):
    def handle_request(self, channel: Channel, request: PhoneRequest) -> None: ...

    def handle_closure(self, connection_id: int) -> None: ...

    def record_duration(self, route: str, status_code: int, seconds: float) -> None: ...


def count_usable_cores() -> int:
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1


def start_worker_process(peer_directory: Path, *sockets: socket.socket) -> subprocess.Popen[bytes]:
    """The worker imports what this process has, also if an application has extended the path."""
    descriptors = [item.fileno() for item in sockets]
    import_path = os.pathsep.join(map(os.path.abspath, sys.path))
    return subprocess.Popen(
        [sys.executable, "-P", "-m", __package__, peer_directory, *map(str, descriptors)],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        pass_fds=descriptors,
        env=_MALLOC_VARIABLES | os.environ | {"PYTHONPATH": import_path},
    )


class _WorkerHandle:
    def __init__(
        self,
        peer_directory: Path,
        listener: PoolListener,
        on_exit: Callable[["_WorkerHandle"], None],
    ) -> None:
        """Raise `OSError` if the process cannot be started."""
        with contextlib.ExitStack() as remote_ends, contextlib.ExitStack() as local_ends:
            pairs = []
            for _ in range(2):
                local, remote = socket.socketpair()
                pairs.append((local_ends.enter_context(local), remote_ends.enter_context(remote)))
            self.process = start_worker_process(peer_directory, *(pair[1] for pair in pairs))
            local_ends.pop_all()
        self._listener = listener
        self._channel = Channel(pairs[0][0], self._handle_message, lambda: on_exit(self))
        self._descriptors = pairs[1][0]
        self._descriptors.setblocking(False)
        self._connection_ids: set[int] = set()
        self._job_ids = itertools.count()
        self._callbacks: dict[int, Callable[[Any], None]] = {}  # by job id
        self.optional_job_ids: set[int] = set()
        self._shared_objects: OrderedDict[int, object] = OrderedDict()  # by `id`, oldest first
        self.is_ready = False
        self.wait_start_time = time.monotonic()  # of the oldest message without any reply since
        self.silent_check_count = 0
        self.cpu_seconds = 0.0

    def pass_connection(self, connection: socket.socket, order: ConnectionOrder) -> bool:
        """Return False if the worker has died, or is hundreds of connections behind."""
        header = CONNECTION_HEADER.pack(*order)
        try:
            socket.send_fds(self._descriptors, [header], [connection.fileno()])
        except OSError:
            return False
        self._connection_ids.add(order.connection_id)
        self.wait_start_time = min(self.wait_start_time, time.monotonic())
        return True

    def start_job(self, job: Job, callback: Callable[[Any], None]) -> None:
        objects, shared_ids = self._shared_objects, tuple(map(id, job.shared))
        added = {id(item): item for item in job.shared if id(item) not in objects}
        objects |= added
        for shared_id in shared_ids:
            objects.move_to_end(shared_id)
        surplus_count = len(objects) - MAX_SHARED_OBJECT_COUNT
        dropped = [objects.popitem(last=False)[0] for _ in range(surplus_count)]
        self._callbacks[job_id := next(self._job_ids)] = callback
        if job.is_optional:
            self.optional_job_ids.add(job_id)
        request = JobRequest(job_id, job.function, shared_ids, job.arguments, added, dropped)
        self._channel.send_message(request)
        self.wait_start_time = min(self.wait_start_time, time.monotonic())

    def send_message(self, message: object) -> None:
        self._channel.send_message(message)

    def kill_process(self) -> None:
        self._channel.close()
        self._descriptors.close()
        self.process.kill()
        self.process.wait()

    def report_losses(self) -> None:
        for connection_id in self._connection_ids:
            self._listener.handle_closure(connection_id)
        for callback in self._callbacks.values():
            callback(None)

    def _handle_message(self, message: PhoneRequest | JobResult | WorkerReport) -> None:
        self.is_ready, self.wait_start_time, self.silent_check_count = True, math.inf, 0
        if isinstance(message, PhoneRequest):
            self._listener.handle_request(self._channel, message)
        elif isinstance(message, JobResult):
            self.optional_job_ids.discard(message.job_id)
            self._callbacks.pop(message.job_id)(message.value)
        else:
            self.cpu_seconds = message.cpu_seconds
            for connection_id in message.closed_ids:
                self._connection_ids.remove(connection_id)
                self._listener.handle_closure(connection_id)
            for answer in message.own_answers:
                self._listener.record_duration(*answer)
            for reason in message.errors:
                log_warning("gateway_error", reason=reason)


class WorkerPool:
    """Create it in the peer's event loop."""

    def __init__(self, peer_directory: Path, listener: PoolListener) -> None:
        self._peer_directory = peer_directory
        self._listener = listener
        self._loop = asyncio.get_running_loop()
        self._workers: list[_WorkerHandle] = []
        self._target_count = 0
        self._turns = itertools.count()
        self._timer: asyncio.TimerHandle | None = None
        self._usage: tuple[float, dict[_WorkerHandle, float]] = (0.0, {})  # at the last check

    @property
    def worker_count(self) -> int:
        return sum(worker.is_ready for worker in self._workers)

    def start(self) -> None:
        if not self._target_count:
            self._target_count = 1
            self._check_workers()

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._target_count = 1  # so that no later connection starts it
        while self._workers:
            self._workers.pop().kill_process()

    def pass_connection(self, connection: socket.socket, order: ConnectionOrder) -> bool:
        """Return whether a worker has got a duplicate of `connection`."""
        self.start()
        worker = self._select_worker()
        return bool(worker and worker.pass_connection(connection, order))

    def broadcast_message(self, message: object) -> None:
        for worker in self._workers:
            worker.send_message(message)

    def start_job(self, job: Job, callback: Callable[[Any], None]) -> bool:
        """Return False if no worker is ready or, for an optional job, free."""
        worker = self._select_free_worker() if job.is_optional else self._select_worker()
        if worker is None or not worker.is_ready:
            return False
        worker.start_job(job, callback)
        return True

    def _select_free_worker(self) -> _WorkerHandle | None:
        workers = self._list_responsive_workers()
        if not workers or self.worker_count < MIN_PARALLEL_WORKER_COUNT:
            return None
        worker = min(workers, key=lambda item: len(item.optional_job_ids))
        return worker if len(worker.optional_job_ids) < MAX_OPTIONAL_JOB_COUNT else None

    def _list_responsive_workers(self) -> list[_WorkerHandle]:
        start_time = time.monotonic() - SILENCE_TIMEOUT_SECONDS
        return [w for w in self._workers if w.is_ready and w.wait_start_time > start_time]

    def _select_worker(self) -> _WorkerHandle | None:
        """Handshakes and jobs are short and alike, so turns balance them without any feedback."""
        workers = self._list_responsive_workers() or self._workers
        return workers[next(self._turns) % len(workers)] if workers else None

    def _check_workers(self) -> None:
        now = time.monotonic()
        self._timer = self._loop.call_later(CHECK_INTERVAL_SECONDS, self._check_workers)
        for worker in list(self._workers):
            worker.silent_check_count += worker.wait_start_time < now
            if worker.silent_check_count > MAX_SILENT_CHECK_COUNT:
                log_warning("gateway_worker_silent", pid=worker.process.pid)
                self._remove_worker(worker)
        check_time, previous = self._usage
        self._usage = (now, {w: w.cpu_seconds for w in self._workers if w.is_ready})
        if previous.keys() == set(self._workers) and len(previous) == self._target_count:
            cpu_seconds = sum(worker.cpu_seconds - seconds for worker, seconds in previous.items())
            if cpu_seconds > MAX_UTILIZATION * len(previous) * (now - check_time):
                self._target_count = min(self._target_count + 1, count_usable_cores())
        if len(self._workers) < self._target_count:
            self._add_worker()

    def _add_worker(self) -> None:
        try:
            worker = _WorkerHandle(self._peer_directory, self._listener, self._remove_worker)
        except OSError as error:
            log_warning("gateway_worker_lost", reason=f"it cannot be started: {error}")
        else:
            self._workers.append(worker)
            log_info("gateway_worker_started", pid=worker.process.pid, count=len(self._workers))

    def _remove_worker(self, worker: _WorkerHandle) -> None:
        """The next check replaces it, so a worker that cannot run causes no busy loop."""
        self._workers.remove(worker)
        worker.kill_process()
        reason = f"process {worker.process.pid} has ended with status {worker.process.returncode}"
        log_warning("gateway_worker_lost", reason=reason)
        worker.report_losses()
