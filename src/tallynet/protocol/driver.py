"""What every driver of a `Peer` does with its effects. The runtime and simulator add the I/O."""

import itertools
import math
from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import Any

from tallynet.protocol.interface import Effects, Job, WriteBatch
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.frames import split_frames
from tallynet.protocol.peer import Peer

TIMER_RESOLUTION_SECONDS = 0.001  # libuv rounds a delay to whole milliseconds


class PeerDriver(ABC):
    """Times are on the peer's clock."""

    def __init__(self, peer: Peer) -> None:
        self.peer = peer
        self._deadline = self._timer_deadline = math.inf

    def _apply_effects(self, effects: Effects) -> None:
        for reason in effects.violations:
            self._report_violation(reason)
        if effects.write_batch is not None:
            self._start_write(effects.write_batch)
        if effects.has_progress:
            self._report_progress()
        messages_by_peer: dict[int, list[Message]] = {}
        for peer, message in effects.messages:
            messages_by_peer.setdefault(peer, []).append(message)
        self._schedule_trailers(effects.trailers & messages_by_peer.keys())
        # Each child of a relay gets a chunk in turn, and can forward it while the next ones arrive.
        for frames in itertools.zip_longest(*map(split_frames, messages_by_peer.values())):
            for peer, messages in zip(messages_by_peer, frames, strict=True):
                if messages is not None:
                    self._send_messages(peer, messages)
        for peer in effects.connections:
            self._connect_peer(peer)
        for job, callback in effects.jobs:
            self._start_job(job, callback)
        self._deadline = effects.deadline
        if self._deadline < self._timer_deadline:  # a timer that is too early restarts itself
            self._restart_timer()

    def _restart_timer(self) -> None:
        self._timer_deadline = self._deadline
        delay = self._deadline - self._read_time()
        self._start_timer(delay + TIMER_RESOLUTION_SECONDS if delay > 0 else 0)

    def _check_timer(self) -> bool:
        """Call it when the timer fires. Return whether `Peer.handle_timeout` is due."""
        if self._read_time() < self._deadline:
            self._restart_timer()
            return False
        self._timer_deadline = math.inf
        return True

    @abstractmethod
    def _read_time(self) -> float: ...

    @abstractmethod
    def _start_timer(self, delay: float) -> None:
        """Replace the previous timer."""

    @abstractmethod
    def _start_job(self, job: Job, callback: Callable[[Any], None]) -> None: ...

    @abstractmethod
    def _start_write(self, batch: WriteBatch) -> None: ...

    @abstractmethod
    def _send_messages(self, peer: int, messages: list[Message]) -> None: ...

    @abstractmethod
    def _schedule_trailers(self, peers: set[int]) -> None:
        """They follow the frames that are sent next."""

    @abstractmethod
    def _connect_peer(self, peer: int) -> None: ...

    @abstractmethod
    def _report_progress(self) -> None: ...

    @abstractmethod
    def _report_violation(self, reason: str) -> None: ...
