"""Appends the requests and events of one process to its own file of JSON lines."""

import hashlib
import lzma
import os
import time
import uuid
import zlib
from collections.abc import Iterable
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.harness.history import Exchange, Run

HOST_NAME = "host.json"


class Host(msgspec.Struct, frozen=True):
    run: Run
    index: int

    def list_peers(self) -> range:
        return range(self.index, self.run.peer_count, self.run.host_count)


def save_host(history_directory: Path, host: Host) -> None:
    (history_directory / HOST_NAME).write_bytes(msgspec.json.encode(host))


def load_host(history_directory: Path) -> Host:
    return msgspec.json.decode((history_directory / HOST_NAME).read_bytes(), type=Host)


class Recorder:
    """Each line reaches the kernel at once. With `is_durable`, it is also fsynced."""

    def __init__(self, history_directory: Path, role: str, is_durable: bool = False) -> None:
        history_directory.mkdir(parents=True, exist_ok=True)
        self.history_directory = history_directory
        self._clock_offset = _load_clock_offset(history_directory)
        self._path = history_directory / f"{role}-{uuid.uuid4().hex}.jsonl"
        flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL | (os.O_DSYNC if is_durable else 0)
        self._descriptor = os.open(self._path, flags, 0o644)
        self._lines: dict[object, bytes] = {}
        self._document_keys: set[str] = set()

    def get_time(self) -> float:
        """Return Unix time that later changes of the system clock do not affect."""
        return round(time.monotonic() + self._clock_offset, 4)

    def add_event(self, event_type: str, **fields: object) -> None:
        self._write_line(object(), {"type": event_type, "time": self.get_time(), **fields})

    def add_exchange(self, key: object, exchange: Exchange) -> None:
        """A later exchange with the same `key` replaces this one."""
        self._write_line(key, exchange)

    def mark_fault(self, edge: str, kind: str, peers: Iterable[int], key: int = 0) -> None:
        """Record `begin` after injecting a fault, and `end` before removing it.

        Faults of one kind and peer that overlap need different values of `key`.
        """
        if indices := sorted(peers):
            self.add_event("fault", edge=edge, kind=kind, peers=indices, key=key)

    def add_record(self, record: dict) -> str:
        """Store a round's record once, with its participants as differences. Return its key."""
        key = hashlib.sha256(msgspec.json.encode(record)).hexdigest()[:16]
        if key not in self._document_keys:
            self._document_keys.add(key)
            differences = np.diff(record["participants"], prepend=0).tolist()
            self.add_event("document", key=key, body=record | {"participants": differences})
        return key

    def save_labels(self, content: bytes) -> None:
        name = f"{hashlib.sha256(content).hexdigest()}.labels"
        (self.history_directory / name).write_bytes(zlib.compress(content))

    def compress_file(self) -> None:
        """Replace the file with a compressed one. Nothing can be added afterwards."""
        os.close(self._descriptor)
        temporary_path = self._path.with_suffix(".tmp")
        temporary_path.write_bytes(lzma.compress(b"".join(self._lines.values())))
        temporary_path.replace(self._path.with_suffix(".jsonl.xz"))
        self._path.unlink()

    def _write_line(self, key: object, value: object) -> None:
        line = self._lines[key] = msgspec.json.encode(value) + b"\n"
        os.write(self._descriptor, line)


def _load_clock_offset(history_directory: Path) -> float:
    """The first recorder after a boot fixes the offset of the monotonic clock for all others."""
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    path = history_directory / f"clock-{boot_id}"
    if not path.exists():
        temporary_path = path.with_suffix(f".{os.getpid()}")
        temporary_path.write_text(repr(time.time() - time.monotonic()))
        temporary_path.replace(path)
    return float(path.read_text())
