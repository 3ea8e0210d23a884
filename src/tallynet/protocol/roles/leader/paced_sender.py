"""Limits a cell leader's messages to voters, and its repetitions, to a fraction of its uplink.

They go out over many connections, so TCP does not limit their sum. A burst that overflows the
uplink's queue stalls the connections to the holders. The leader then suspects those, which causes
further messages to each voter. See journal/bugs/hang-908-admissions-stop-with-few-servers.md.

Each of these messages has the whole state of its topic, so it replaces a queued one of that topic.
"""

import enum
import math
from collections.abc import Iterable

from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.genesis import Member
from tallynet.protocol.messages.base import Message
from tallynet.protocol.placement.delegation import PACKET_OVERHEAD_BYTES
from tallynet.protocol.placement.placement import MAX_KBPS
from tallynet.protocol.records.serialization import encode_value

# The rest is for the batches, the pongs and TCP's acknowledgements.
UPLINK_FRACTION = 0.25
# A burst is the budget of this time, but at least `MIN_BURST_BYTES`: half of a short queue.
BURST_SECONDS = 1.0
MIN_BURST_BYTES = 32_000
STEP_SECONDS = 0.1  # between two checks while messages are queued


class Topic(enum.Enum):
    FRAGMENTS = enum.auto()
    ABSENCES = enum.auto()
    PROGRESS = enum.auto()
    LOG = enum.auto()


class PacedSender:
    def __init__(self, environment: Environment, member: Member) -> None:
        """`member` is this peer. An unknown rate, or the highest measurable one, is not paced."""
        self._clock = environment.clock
        self._outbox = environment.outbox
        kbps = math.inf if member.uplink_kbps in (0, MAX_KBPS) else member.uplink_kbps
        self._bytes_per_second = UPLINK_FRACTION * kbps * 1000 / 8
        self.burst_bytes = max(MIN_BURST_BYTES, BURST_SECONDS * self._bytes_per_second)
        self._burst_seconds = max(BURST_SECONDS, MIN_BURST_BYTES / self._bytes_per_second)
        self._idle_time = -math.inf  # when the budget has covered all sent messages
        # By topic and by voter or holder: the recipient and the message. The topics take turns.
        self._queues: dict[Topic, dict[int, tuple[int, Message]]] = {}

    def send_message(self, topic: Topic, subject: int, recipient: int, message: Message) -> None:
        self._queues.setdefault(topic, {})[subject] = (recipient, message)
        self.check_timeouts()

    def cancel_messages(self, topic: Topic, subjects: Iterable[int]) -> None:
        if (queue := self._queues.get(topic)) is not None:
            for subject in subjects:
                queue.pop(subject, None)
            if not queue:
                del self._queues[topic]

    def check_timeouts(self) -> None:
        now = self._clock.now
        self._idle_time = max(self._idle_time, now)
        while self._queues and self._idle_time < now + self._burst_seconds:
            queue = self._queues.pop(topic := next(iter(self._queues)))
            recipient, message = queue.pop(next(iter(queue)))
            if queue:
                self._queues[topic] = queue
            self._outbox.send_message(recipient, message)
            byte_count = PACKET_OVERHEAD_BYTES + len(encode_value(message))
            self._idle_time += byte_count / self._bytes_per_second
        if self._queues:
            self._clock.schedule_check(now + STEP_SECONDS)
