"""What all components of a peer share: identity, time, disk, failure detector and outbox."""

import math
import random
from collections import Counter, deque
from collections.abc import Hashable
from typing import NamedTuple

from tallynet.protocol.chain.decision import BOOTSTRAP_HEIGHT
from tallynet.protocol.disk import Disk
from tallynet.protocol.genesis import Genesis, Member
from tallynet.protocol.interface import Effects
from tallynet.protocol.marks import Mark
from tallynet.protocol.membership.change_verifier import ChangeVerifier
from tallynet.protocol.messages import Message
from tallynet.protocol.recovery.detector import FailureDetector
from tallynet.protocol.timing import Timing

# Under overload, suspicions come and go. A message that has changed its destination this often in a
# row then waits for its timer, so that its copies do not add to the load.
MAX_REDIRECTION_COUNT = 6


class Context:
    """Components have no timers of their own. Each has a `check_timeouts` method that looks at
    its state and does what is due; the peer calls all of them at the earliest requested time.
    """

    def __init__(
        self, genesis: Genesis, member: Member, disk: Disk, seed: int, now: float, timing: Timing
    ) -> None:
        self.settings = genesis.settings
        self.certificate = member
        self.member = member  # as registered, that is, with the last measured uplink
        self.measured_uplink_kbps = 0  # set while the registry disagrees with it
        self.index = member.index
        self.disk = disk
        self.timing = timing
        self.random = random.Random(seed)
        self.nonce = self.random.getrandbits(62)  # names this process
        self.now = now
        self.height = BOOTSTRAP_HEIGHT
        self.marks: Counter[Mark] = Counter()
        self.detector = FailureDetector(self)
        self.verifier = ChangeVerifier(self, genesis)
        self.local_messages: deque[Message] = deque()
        self.connections: list[int] = []
        self.deadline = now
        self.has_progress = False
        self._write_time = math.inf  # when the outstanding write began
        self._messages: list[tuple[int, Message]] = []

    @property
    def is_write_stalled(self) -> bool:
        return self.now > self._write_time + self.timing.write_timeout_seconds

    def handle_write_done(self) -> None:
        self._write_time = math.inf
        self.disk.handle_write_done()

    def send_message(self, peer: int, message: Message) -> None:
        if peer == self.index:
            self.local_messages.append(message)
        else:
            self._messages.append((peer, message))

    def count_mark(self, mark: Mark) -> None:
        self.marks[mark] += 1

    def schedule_check(self, time: float) -> None:
        if time < self.deadline:
            self.deadline = time

    def schedule_tick(self) -> None:
        self.schedule_check(self.now + self.timing.tick_interval_seconds)

    def wait_until(self, time: float) -> bool:
        """Return whether `time` has come. If not, schedule a check for it."""
        if self.now >= time:
            return True
        self.schedule_check(time)
        return False

    def begin_check(self) -> None:
        self.deadline = math.inf

    def take_effects(self) -> Effects:
        if (batch := self.disk.take_batch()) is not None:
            self._write_time = self.now
        effects = Effects(self._messages, self.connections, batch, self.deadline, self.has_progress)
        self._messages, self.connections, self.has_progress = [], [], False
        return effects


class _Transmission(NamedTuple):
    destination: tuple[int, int]  # the peer and its session
    repeat_time: float
    delay: float
    redirection_count: int


class Retries:
    """Decides when a message that is still unanswered is sent, with exponential backoff."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._entries: dict[Hashable, _Transmission] = {}

    def claim_send(self, key: Hashable, peer: int, first_delay: float | None = None) -> bool:
        """Return whether to send the message named `key` to `peer` now.

        It is sent at once if it is new, if `peer` differs from the last call, or if the
        connection has failed since.
        """
        context = self._context
        destination = (peer, context.detector.get_session(peer))
        delay, count = first_delay or context.timing.retry_delay_seconds, 0
        if (entry := self._entries.get(key)) is not None:
            is_redirected = entry.destination != destination
            if is_redirected and entry.redirection_count < MAX_REDIRECTION_COUNT:
                count = entry.redirection_count + 1
            elif context.now < entry.repeat_time:
                return False
            else:
                delay = max(delay, min(2 * entry.delay, context.timing.max_retry_delay_seconds))
                count = entry.redirection_count if is_redirected else 0
        self._entries[key] = _Transmission(destination, context.now + delay, delay, count)
        return True

    def postpone_send(self, key: Hashable) -> None:
        """Restart the delay of `key`, because its transmission is making progress."""
        if (entry := self._entries.get(key)) is not None:
            self._entries[key] = entry._replace(repeat_time=self._context.now + entry.delay)
