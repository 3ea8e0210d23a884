"""Run the `tallynet` command, and record a peer's frames, commits, timers and client requests."""

import functools
import os
import sys
import time
import zlib
from pathlib import Path

from benchmarks.tracing.events import HEADER, Kind
from tallynet.runtime.process import optimize_imports


def compute_checksum(frame: bytes) -> bytes:
    return zlib.crc32(frame).to_bytes(4)


class RunQueueClock:
    """The time for which the thread that created it was runnable, but had no core."""

    def __init__(self) -> None:
        self._descriptor = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        self._total_microseconds = 0
        self.read_increase_microseconds()

    def read_increase_microseconds(self) -> int:
        previous_microseconds = self._total_microseconds
        self._total_microseconds = int(os.pread(self._descriptor, 64, 0).split()[1]) // 1000
        return self._total_microseconds - previous_microseconds


def install_hooks(peer_directory: Path, trace_directory: Path) -> None:
    with optimize_imports():
        from tallynet.protocol.client_requests import ClientRequests
        from tallynet.protocol.peer import Peer
        from tallynet.runtime.directory import load_peer_config
        from tallynet.runtime.driver import Driver
        from tallynet.runtime.transport import Transport
        from tallynet.runtime.writer_thread import WriterThread

    trace_directory.mkdir(parents=True, exist_ok=True)
    path = trace_directory / f"{load_peer_config(peer_directory).member.index}.trace"
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    clocks = {"loop": RunQueueClock()}
    run_jobs = WriterThread._run_jobs

    def run_writer_thread(thread: WriterThread) -> None:
        clocks["writer"] = RunQueueClock()
        run_jobs(thread)

    WriterThread._run_jobs = run_writer_thread

    def write_event(kind: Kind, argument: int = 0, payload: bytes = b"") -> None:
        times = time.monotonic(), time.process_time()
        content = HEADER.pack(*times, kind, argument, len(payload)) + payload
        microseconds = clocks["loop"].read_increase_microseconds()
        if kind is Kind.SYNCED:
            microseconds += clocks["writer"].read_increase_microseconds()
        if microseconds:
            content = HEADER.pack(*times, Kind.RUN_QUEUE, microseconds, 0) + content
        os.write(descriptor, content)  # unbuffered, since peers are killed

    def record_calls(owner: type, name: str, kind: Kind, describe_call=lambda *_: ()) -> None:
        method = getattr(owner, name)

        @functools.wraps(method)
        def call_method(self, *arguments, **options):
            write_event(kind, *describe_call(*arguments))
            return method(self, *arguments, **options)

        setattr(owner, name, call_method)

    record_calls(Transport, "send_frame", Kind.SEND, lambda peer, frame, *_: (peer, frame))
    record_calls(
        Driver, "_deliver_frame", Kind.RECEIVE, lambda peer, frame: (peer, compute_checksum(frame))
    )
    record_calls(Driver, "_start_write", Kind.WRITE)
    record_calls(Peer, "handle_write_done", Kind.SYNCED)
    record_calls(Peer, "handle_timeout", Kind.TIMER)
    record_calls(ClientRequests, "submit_vote", Kind.SUBMIT, lambda number, *_: (number,))

    def record_labels(owner: type, name: str) -> None:
        read_labels = getattr(owner, name)

        def call_method(self, round_number, *arguments):
            if (labels := read_labels(self, round_number, *arguments)) is not None:
                write_event(Kind.LABELS, round_number)
            return labels

        setattr(owner, name, call_method)

    record_labels(ClientRequests, "read_labels")
    record_labels(Peer, "read_chosen_labels")


if __name__ == "__main__":
    if sys.argv[1:3] == ["peer", "run"]:
        install_hooks(Path(sys.argv[3]), Path(os.environ["TRACE_DIRECTORY"]))
    from tallynet.cli.main import main

    main(prog_name="tallynet")
