"""The events of all peers, with each received frame matched to the event that sent it."""

import bisect
import functools
import re
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from benchmarks.tracing.events import Event, Kind, read_events
from benchmarks.tracing.recorder import compute_checksum
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.frames import decode_messages, encode_messages

_INPUT_KINDS = (Kind.RECEIVE, Kind.SYNCED, Kind.TIMER, Kind.SUBMIT)
_BACKGROUND_NAME = re.compile(r"Heartbeat|Ping|Pong|Share|LogVersion|Blob|\.old|\.batch")


def get_message_name(message: Message) -> str:
    """Return the name of its type, with the qualifier that tells the type's uses apart."""
    name = type(message).__name__
    if (request := getattr(message, "request", None)) is not None:
        return f"{name}.{type(request).__name__}"
    if getattr(message, "batch_checksum", None) is not None:
        return f"{name}.batch"
    if getattr(message, "subject_height", message.height) < message.height:
        return f"{name}.old"
    return f"{name}.provisional" if getattr(message, "is_provisional", False) else name


@functools.cache
def measure_messages(send: Event) -> list[tuple[str, int]]:
    """Return the name and the bytes of each message in the frame."""
    messages = decode_messages(send.payload)
    return [(get_message_name(item), len(encode_messages([item]))) for item in messages]


@dataclass(frozen=True)
class Round:
    number: int
    submits: list[Event]  # the first of each peer, if it precedes all labels; in order of time
    labels: list[Event]  # the first of each timed peer, in order of time

    @property
    def last_submit_time(self) -> float:
        return self.submits[-1].time

    def get_labels_event(self, percentile: float) -> Event:
        return self.labels[round(percentile / 100 * (len(self.labels) - 1))]


class Trace:
    def __init__(self, directory: Path) -> None:
        paths = directory.glob("*.trace")
        self.events_by_peer = {int(path.stem): list(read_events(path)) for path in paths}
        self._events_by_kind: dict[Kind, list[Event]] = defaultdict(list)
        for events in self.events_by_peer.values():
            for event in events:
                self._events_by_kind[event.kind].append(event)
        for events in self._events_by_kind.values():
            events.sort(key=lambda event: event.time)
        self._sends: dict[tuple[int, int, bytes], list[Event]] = defaultdict(list)
        for send in self._events_by_kind[Kind.SEND]:
            self._sends[send.peer, send.argument, compute_checksum(send.payload)].append(send)

    def list_events(self, kind: Kind, start_time: float, end_time: float) -> list[Event]:
        return _slice_events(self._events_by_kind[kind], start_time, end_time)

    def list_peer_events(self, peer: int, start_time: float, end_time: float) -> list[Event]:
        return _slice_events(self.events_by_peer[peer], start_time, end_time)

    def list_rounds(self, untimed_peers: dict[int, list[int]]) -> list[Round]:
        rounds = []
        for number in sorted({event.argument for event in self._events_by_kind[Kind.LABELS]}):
            labels = self.list_first_events(Kind.LABELS, number)
            submits = self.list_first_events(Kind.SUBMIT, number)
            submits = [event for event in submits if event.time < labels[0].time]
            untimed = set(untimed_peers.get(number, ()))
            timed_labels = [event for event in labels if event.peer not in untimed]
            rounds.append(Round(number, submits, timed_labels or labels))
        return rounds

    def find_send(self, receive: Event) -> Event:
        """Of equal frames, return the last one that was sent before `receive`."""
        sends = self._sends[receive.argument, receive.peer, receive.payload]
        return _slice_events(sends, 0, receive.time)[-1]

    def find_cause(self, event: Event) -> Event | None:
        """Exact for a received frame and a commit; otherwise the peer's most recent input."""
        if event.kind is Kind.RECEIVE:
            return self.find_send(event)
        kinds = (Kind.WRITE,) if event.kind is Kind.SYNCED else _INPUT_KINDS
        events = self.events_by_peer[event.peer]
        earlier_events = map(events.__getitem__, reversed(range(_find_index(events, event.time))))
        causes = (earlier for earlier in earlier_events if earlier.kind in kinds)
        return next((cause for cause in causes if not self._is_background(cause)), None)

    def interpolate_usage(self, peer: int, time: float) -> tuple[float, float]:
        """Return the peer's CPU seconds and run-queue seconds up to `time`.

        Between two events, a peer computes first, then sleeps, and then waits for a core.
        """
        events = self.events_by_peer[peer]
        index = _find_index(events, time)
        before, after = events[max(0, index - 1)], events[min(index, len(events) - 1)]
        return (
            min(after.cpu_seconds, before.cpu_seconds + max(0.0, time - before.time))
            if time < after.time
            else after.cpu_seconds,
            max(before.run_queue_seconds, after.run_queue_seconds - max(0.0, after.time - time)),
        )

    def _is_background(self, event: Event) -> bool:
        return event.kind is Kind.RECEIVE and all(
            _BACKGROUND_NAME.search(name) for name, _ in measure_messages(self.find_send(event))
        )

    def list_first_events(self, kind: Kind, round_number: int) -> list[Event]:
        first_events: dict[int, Event] = {}
        for event in self._events_by_kind[kind]:
            if event.argument == round_number:
                first_events.setdefault(event.peer, event)
        return list(first_events.values())


def _find_index(events: list[Event], time: float) -> int:
    return bisect.bisect_left(events, time, key=lambda event: event.time)


def _slice_events(events: list[Event], start_time: float, end_time: float) -> list[Event]:
    return events[_find_index(events, start_time) : _find_index(events, end_time)]
