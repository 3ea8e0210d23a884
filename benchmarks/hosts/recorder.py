"""Appends the events of one process to its own file of JSON lines, durably."""

import asyncio
import hashlib
import json
import os
import time
import uuid
from collections.abc import Iterable
from pathlib import Path


class Recorder:
    def __init__(self, history_directory: Path, role: str) -> None:
        history_directory.mkdir(parents=True, exist_ok=True)
        self.history_directory = history_directory
        self._clock_offset = _load_clock_offset(history_directory)
        self._file = (history_directory / f"{role}-{uuid.uuid4().hex}.jsonl").open("x")
        directory_descriptor = os.open(history_directory, os.O_RDONLY)
        os.fsync(directory_descriptor)
        os.close(directory_descriptor)
        self._document_keys: set[str] = set()
        self._written_count = self._synced_count = 0
        self._sync_lock = asyncio.Lock()

    def get_time(self) -> float:
        """Return Unix time that later changes of the system clock do not affect."""
        return time.monotonic() + self._clock_offset

    async def commit_event(self, event_type: str, **fields: object) -> None:
        """Return once the event, and all earlier ones, are fsynced."""
        self._write_event(event_type, **fields)
        await self._sync_events()

    async def mark_fault(self, edge: str, kind: str, peers: Iterable[int]) -> None:
        """Record `begin` after injecting a fault, and `end` before removing it."""
        await self.commit_event("fault", edge=edge, kind=kind, peers=list(peers))

    def _write_event(self, event_type: str, **fields: object) -> None:
        event = {"type": event_type, "time": round(self.get_time(), 4), **fields}
        self._file.write(json.dumps(event, separators=(",", ":")) + "\n")
        self._written_count += 1

    def write_document(self, content: bytes) -> str:
        """Store a JSON body that many replies share once, and return its key."""
        key = hashlib.sha256(content).hexdigest()[:24]
        if key not in self._document_keys:
            self._document_keys.add(key)
            self._write_event("document", key=key, body=json.loads(content))
        return key

    async def _sync_events(self) -> None:
        """Concurrent callers share one fsync."""
        required_count = self._written_count
        async with self._sync_lock:
            if self._synced_count < required_count:
                written_count = self._written_count
                self._file.flush()
                await asyncio.to_thread(os.fsync, self._file.fileno())
                self._synced_count = written_count


def _load_clock_offset(history_directory: Path) -> float:
    """The first recorder after a boot fixes the offset of the monotonic clock for all others."""
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    path = history_directory / f"clock-{boot_id}"
    if not path.exists():
        temporary_path = path.with_suffix(f".{os.getpid()}")
        temporary_path.write_text(repr(time.time() - time.monotonic()))
        temporary_path.replace(path)
    return float(path.read_text())
