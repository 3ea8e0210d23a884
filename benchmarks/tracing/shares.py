"""Divide a round's time into computing, sending, disk and waiting: by peer, and along its paths."""

import itertools
from collections import Counter
from collections.abc import Sequence

from benchmarks.harness.workload import Link
from benchmarks.tracing.events import Event, Kind
from benchmarks.tracing.trace import Trace

COMPUTING, RUN_QUEUE, DISK, SENDING = "computing", "run queue", "disk", "sending"
PROPAGATION, TIMER, CLIENT = "propagation", "timer", "client"
PATH_CATEGORIES = (COMPUTING, RUN_QUEUE, DISK, SENDING, PROPAGATION, TIMER, CLIENT)
SEGMENT_BYTES, SEGMENT_HEADER_BYTES, RECORD_HEADER_BYTES = 1_448, 52, 18


def compute_transfer_seconds(frame_bytes: int, rate_kbps: float) -> float:
    """With the headers of IP, TCP and Noise, but no acknowledgement or retransmission."""
    record_bytes = frame_bytes + RECORD_HEADER_BYTES
    segment_count = -(-record_bytes // SEGMENT_BYTES)
    return (record_bytes + segment_count * SEGMENT_HEADER_BYTES) * 8 / (1e3 * rate_kbps)


class Shares:
    """The results are seconds by category, and leave out the time before `start_time`."""

    def __init__(self, trace: Trace, links: Sequence[Link], start_time: float) -> None:
        self._trace, self._links, self._start_time = trace, links, start_time
        self._steps: dict[Event, tuple[Event | None, Counter]] = {}

    def divide_peer_time(self, peer: int, phase_ends: Sequence[tuple[str, float]]) -> Counter:
        """Idle time gets the name of the first phase that has not ended.

        Where activities overlap, the first of computing, run queue, disk and sending counts.
        """
        seconds: Counter = Counter()
        end_time, rate_kbps = phase_ends[-1][1], self._links[peer].uplink_kbps
        events = self._trace.list_peer_events(peer, 0, end_time)
        marks = [(event.time, event) for event in events]
        marks += [(time, None) for time in (self._start_time, *dict(phase_ends).values())]
        marks.sort(key=lambda mark: mark[0])
        uplink_idle_time, is_writing = 0.0, False
        for (time, event), (next_time, _) in itertools.pairwise(marks):
            if event and event.kind is Kind.SEND:
                transfer_seconds = compute_transfer_seconds(len(event.payload), rate_kbps)
                uplink_idle_time = max(uplink_idle_time, time) + transfer_seconds
            elif event and event.kind in (Kind.WRITE, Kind.SYNCED):
                is_writing = event.kind is Kind.WRITE
            if self._start_time <= time < next_time <= end_time:
                parts = self._divide_interval(peer, time, next_time, DISK)
                if not is_writing:
                    idle_seconds = parts.pop(DISK)
                    parts[SENDING] = min(idle_seconds, max(0.0, uplink_idle_time - time))
                    phase = next(name for name, end in phase_ends if time < end)
                    parts[phase] = idle_seconds - parts[SENDING]
                seconds.update(parts)
        return seconds

    def list_path_steps(self, event: Event) -> list[tuple[Event, Counter]]:
        """Return `event` and its causes, last first, each with the time since its own cause."""
        steps: list[tuple[Event, Counter]] = []
        cause: Event | None = event
        while cause is not None and cause.time > self._start_time:
            if cause not in self._steps:
                self._steps[cause] = self._divide_step(cause)
            steps.append((cause, self._steps[cause][1]))
            cause = self._steps[cause][0]
        return steps

    def divide_path_time(self, event: Event) -> Counter:
        return sum((parts for _, parts in self.list_path_steps(event)), Counter())

    def _divide_step(self, event: Event) -> tuple[Event | None, Counter]:
        cause = None if event.kind is Kind.SUBMIT else self._trace.find_cause(event)
        start_time = max(self._start_time, cause.time if cause else 0.0)
        if cause is None or event.kind is not Kind.RECEIVE:
            idle_category = {Kind.SYNCED: DISK, Kind.SUBMIT: CLIENT}.get(event.kind, TIMER)
            return cause, self._divide_interval(event.peer, start_time, event.time, idle_category)
        # Sending includes the queues of both links, retransmissions and handshakes. What the
        # receiver does while the frame cannot have arrived delays nothing.
        sender, receiver = self._links[cause.peer], self._links[event.peer]
        rate_kbps = min(sender.uplink_kbps, receiver.downlink_kbps)
        first_bit_time, last_bit_time = (
            min(event.time, max(start_time, cause.time + seconds))
            for seconds in itertools.accumulate(
                [
                    (sender.delay_ms + receiver.delay_ms) / 1e3,
                    compute_transfer_seconds(len(cause.payload), rate_kbps),
                ]
            )
        )
        parts = self._divide_interval(event.peer, last_bit_time, event.time, SENDING)
        parts[PROPAGATION] = first_bit_time - start_time
        parts[SENDING] += last_bit_time - first_bit_time
        return cause, parts

    def _divide_interval(
        self, peer: int, start_time: float, end_time: float, idle_category: str
    ) -> Counter:
        start, end = (self._trace.interpolate_usage(peer, t) for t in (start_time, end_time))
        seconds = end_time - start_time
        cpu_seconds = min(seconds, max(0.0, end[0] - start[0]))  # a restart resets the CPU time
        run_queue_seconds = min(seconds - cpu_seconds, end[1] - start[1])
        idle_seconds = seconds - cpu_seconds - run_queue_seconds
        return Counter(
            {COMPUTING: cpu_seconds, RUN_QUEUE: run_queue_seconds, idle_category: idle_seconds}
        )
