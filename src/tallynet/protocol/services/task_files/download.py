"""Fetches one task file from one source at a time, in the pauses of the open round."""

import math
from collections import deque
from collections.abc import Callable

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.task_files import MAX_PART_BYTES, TaskFileRequest
from tallynet.voter_protocol.statements import TaskFile


class Download:
    """A *pass* asks a few sources in turn. One that sends a part stays the source."""

    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        file: TaskFile,
        select_sources: Callable[[TaskFile], list[int]],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._detector = detector
        self.file = file
        self.deniers = NO_PEERS  # the sources that have answered that they lack the file
        self._select_sources = select_sources
        self._sources: deque[int] = deque()  # of this pass; the first one is asked
        self._reply_deadline: float | None = None  # None while no request is outstanding
        self._pass_time = -math.inf  # the earliest for the next pass
        self._pause_seconds = self._timing.retry_delay_seconds

    def check_request(self, max_pause_seconds: float) -> bool:
        """Return whether a request is due. The pause between passes doubles up to that limit."""
        if self._reply_deadline is not None:
            if not self._clock.check_deadline(self._reply_deadline):
                return False
            self.end_request(has_part=False)
        if not self._sources and self._clock.check_deadline(self._pass_time):
            self._sources.extend(self._select_sources(self.file))
            self._pass_time = self._clock.now + self._pause_seconds
            self._pause_seconds = min(2 * self._pause_seconds, max_pause_seconds)
            self._clock.schedule_check(self._pass_time)
        return bool(self._sources)

    def send_request(self, height: int, offset: int, window_bytes: int) -> None:
        source, max_bytes = self._sources[0], min(window_bytes, MAX_PART_BYTES)
        timeout = self._timing.ping_timeout_seconds + self._detector.delays.get_delay(source)
        self._reply_deadline = self._clock.now + timeout
        self._clock.schedule_check(self._reply_deadline)
        request = TaskFileRequest(height, self.file.file_digest, offset, max_bytes)
        self._outbox.send_message(source, request)

    def is_awaited(self, peer: int) -> bool:
        return self._reply_deadline is not None and peer == self._sources[0]

    def handle_reply(self, has_part: bool) -> None:
        source = PeerSet.from_indices([self._sources[0]])
        self.deniers = self.deniers - source if has_part else self.deniers | source
        self.end_request(has_part)

    def end_request(self, has_part: bool) -> None:
        self._reply_deadline = None
        if has_part:
            self._pause_seconds = self._timing.retry_delay_seconds
        else:
            self._sources.popleft()

    def add_source(self, peer: int) -> None:
        self.deniers -= PeerSet.from_indices([peer])
        if peer not in self._sources:
            self._sources.append(peer)

    def discard_sources(self) -> None:
        """Wait for the next pass, since a source has sent a file with another digest."""
        self._sources.clear()
        self._reply_deadline = None
