"""What components ask of the driver, collected until `Peer` hands it over."""

from collections import Counter, deque
from collections.abc import Callable
from typing import Any, Protocol

from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.interface import Effects, Job, WriteBatch
from tallynet.protocol.messages.base import Message


class Outbox(Protocol):
    def send_message(self, peer: int, message: Message) -> None:
        """`peer` may be this peer, which then handles `message` after the current event."""

    def send_trailer(self, peer: int) -> None:
        """Follow this event's messages to `peer`, for which a round waits, with an empty frame.

        TCP repeats a lost last segment after a round trip and 200 ms. The acknowledgement of a
        later segment reveals the loss at once. It costs two packets, of 123 bytes together.
        """

    def open_connection(self, peer: int) -> None:
        """Announce that `peer` will be needed soon."""

    def submit_job(self, job: Job, callback: Callable[[Any], None]) -> None:
        """Call `callback` in a later event with the result, or with None if the job was lost."""

    def notify_progress(self) -> None:
        """Have the waiting client requests polled again."""

    def count_mark(self, mark: Mark) -> None: ...

    def report_violation(self, reason: str) -> None:
        """Report something that no correct peer causes, and for which no connection is closed.

        The runtime logs `reason`, and a simulation fails.
        """


class PeerOutbox:
    """The `Outbox`, with the methods that only `Peer` calls."""

    def __init__(self, own_index: int) -> None:
        self.marks: Counter[Mark] = Counter()
        self._own_index = own_index
        self._local_messages: deque[Message] = deque()
        self._messages: list[tuple[int, Message]] = []
        self._connections: list[int] = []
        self._trailers: set[int] = set()
        self._jobs: list[tuple[Job, Callable[[Any], None]]] = []
        self._violations: list[str] = []
        self._has_progress = False

    @property
    def has_effects(self) -> bool:
        has_messages = self._messages or self._local_messages
        has_reports = self._has_progress or self._violations
        return bool(has_messages or self._connections or self._jobs or has_reports)

    def send_message(self, peer: int, message: Message) -> None:
        if peer == self._own_index:
            self._local_messages.append(message)
        else:
            self._messages.append((peer, message))

    def send_trailer(self, peer: int) -> None:
        if peer != self._own_index:
            self._trailers.add(peer)

    def open_connection(self, peer: int) -> None:
        if peer != self._own_index:
            self._connections.append(peer)

    def submit_job(self, job: Job, callback: Callable[[Any], None]) -> None:
        self._jobs.append((job, callback))

    def notify_progress(self) -> None:
        self._has_progress = True

    def count_mark(self, mark: Mark) -> None:
        self.marks[mark] += 1

    def report_violation(self, reason: str) -> None:
        self._violations.append(reason)

    def take_local_message(self) -> Message | None:
        return self._local_messages.popleft() if self._local_messages else None

    def take_effects(self, batch: WriteBatch | None, deadline: float) -> Effects:
        effects = Effects(
            self._messages, self._connections, batch, deadline, self._has_progress, self._trailers
        )
        self._messages, self._connections, self._has_progress = [], [], False
        self._trailers = set()
        if self._jobs:
            effects.jobs, self._jobs = self._jobs, []
        if self._violations:
            effects.violations, self._violations = self._violations, []
        return effects
