"""Records what each process handles, and which earlier event has caused it."""

from collections.abc import Callable
from typing import Any, NamedTuple

from tallynet.protocol.interface import WriteBatch
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.links import Ping, Pong
from tallynet.simulation.node import Process
from tallynet.simulation.simulation import Simulation

_MAX_PRINTED_FRAME_BYTES = 200


class Event(NamedTuple):
    time: float
    peer: int
    description: str
    cause: "Event | None"

    def list_causes(self, start_time: float) -> list["Event"]:
        """Return the chain that ends with this event, from the last one before `start_time`."""
        events = [self]
        while (cause := events[-1].cause) is not None and events[-1].time >= start_time:
            events.append(cause)
        return [event._replace(cause=None) for event in reversed(events)]


class Tracer:
    def __init__(self, simulation: Simulation, on_event: Callable[[Event], object]) -> None:
        self.answers: dict[tuple[int, int, str], Event] = {}  # by peer, round and answer
        self._scheduler, hooks = simulation.scheduler, simulation.hooks
        self._on_event = on_event
        # By peer: its last event but for pings and timers, the cause of its timer, and its write.
        self._work_events: dict[int, Event] = {}
        self._timer_causes: dict[int, Event | None] = {}
        self._writes: dict[int, tuple[Event | None, WriteBatch]] = {}
        hooks.on_start.append(lambda process: self.record_event(process, "start", None))
        hooks.on_stop.append(lambda process: self.record_event(process, "stop", None))
        hooks.on_event.append(self._describe_event)
        hooks.on_timer_start.append(self._record_timer_cause)
        hooks.on_write.append(lambda p, batch: self._writes.update({p.index: (p.cause, batch)}))
        hooks.on_answer.append(self._record_answer)

    def record_event(
        self, process: Process, description: str, cause: Event | None, is_work: bool = True
    ) -> None:
        process.cause = Event(self._scheduler.now, process.index, description, cause)
        self._on_event(process.cause)
        if is_work:
            self._work_events[process.index] = process.cause

    def _describe_event(self, process: Process, name: str, arguments: Any) -> None:
        if name == "frame":
            sender, (messages, data, send_time, cause, _) = arguments
            is_short = len(data) <= _MAX_PRINTED_FRAME_BYTES
            names = dict.fromkeys(str(m) if is_short else type(m).__name__ for m in messages)
            text = f"from {sender} after {self._scheduler.now - send_time:.3f} s, {len(data)} B: "
            is_work = any(type(message) not in (Ping, Pong) for message in messages)
            self.record_event(process, text + " ".join(names), cause, is_work)
        elif name == "timer":
            cause = self._timer_causes[process.index] or self._work_events[process.index]
            self.record_event(process, name, cause, is_work=False)
        elif name == "fsync":
            cause, batch = self._writes[process.index]
            rows = dict.fromkeys(f"{key.table.name}/{key.number}" for key in batch.rows)
            self.record_event(process, " ".join([name, *rows]), cause)
        elif name == "job":  # the text of its callback has memory addresses
            self.record_event(process, name, process.cause)
        elif name != "activity":
            self.record_event(process, f"{name} with {arguments[0]}", process.cause)

    def _record_timer_cause(self, process: Process) -> None:
        is_work = process.cause is self._work_events[process.index]
        self._timer_causes[process.index] = process.cause if is_work else None

    def _record_answer(self, process: Process, round_number: int, answer: str) -> None:
        event = Event(self._scheduler.now, process.index, answer, self._work_events[process.index])
        self.answers.setdefault((process.index, round_number, answer), event)
        self._on_event(event._replace(description=f"{answer} in round {round_number}"))


def attach_trace(simulation: Simulation, write_line: Callable[[str], None]) -> None:
    """Print the scenario, and a line for each event, fault and sent message."""

    def write_event(text: str) -> None:
        write_line(f"{simulation.scheduler.now:9.4f} {text}")

    def write_sent(process: Process, destination: int, messages: list[Message]) -> None:
        for message in messages:
            write_event(f"{process.index} -> {destination} {message}")

    write_line(str(simulation.scenario))
    Tracer(simulation, lambda event: write_event(f"{event.peer} {event.description}"))
    simulation.hooks.on_note.append(write_event)
    simulation.hooks.on_send.insert(0, write_sent)  # before a check can end the run
