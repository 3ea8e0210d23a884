"""Records what each device handles, and which earlier event has caused it."""

from collections.abc import Callable
from typing import NamedTuple

from tallynet.protocol.messages.links import Ping, Pong
from tallynet.simulation.frames import Frame
from tallynet.simulation.node import Hooks, Process

_MAX_PRINTED_FRAME_BYTES = 200


class Step(NamedTuple):
    time: float
    peer: int
    description: str
    cause: "Step | None"


class Tracer:
    def __init__(self, write_line: Callable[[str], object] | None) -> None:
        """`write_line` gets each event: round, seconds from its last submit, peer, description."""
        self.round_number = 0
        self.origin_time = 0.0
        self._write_line = write_line
        # By peer: its last event but for pings and timers, and the causes of its timer and write.
        self._work_steps: dict[int, Step] = {}
        self._timer_causes: dict[int, Step | None] = {}
        self._write_causes: dict[int, Step | None] = {}

    def attach_hooks(self, hooks: Hooks) -> None:
        hooks.on_start.append(lambda process: self.record_step(process, "start", None))
        hooks.on_stop.append(self._record_stop)
        hooks.on_frame.append(self._record_frame)
        hooks.on_failure.append(self._record_failure)
        hooks.on_timer_start.append(self._record_timer_cause)
        hooks.on_timeout.append(self._record_timeout)
        hooks.on_write.append(lambda p, _: self._write_causes.update({p.index: p.cause}))
        hooks.on_sync.append(self._record_sync)

    def record_step(
        self, process: Process, description: str, cause: Step | None, is_work: bool = True
    ) -> Step:
        time = process.node.environment.scheduler.now
        if self._write_line is not None:
            offset = time - self.origin_time
            self._write_line(f"{self.round_number}\t{offset:.4f}\t{process.index}\t{description}\n")
        step = process.cause = Step(time, process.index, description, cause)
        if is_work:
            self._work_steps[process.index] = step
        return step

    def _record_stop(self, process: Process) -> None:
        self.record_step(process, "stop", None)

    def _record_frame(self, process: Process, sender: int, frame: Frame) -> None:
        is_short = frame.byte_count <= _MAX_PRINTED_FRAME_BYTES
        names = [str(m) if is_short else type(m).__name__ for m in frame.messages]
        seconds = process.node.environment.scheduler.now - frame.send_time
        text = f"from {sender} after {seconds:.3f} s, {frame.byte_count} B: "
        is_work = any(type(message) not in (Ping, Pong) for message in frame.messages)
        self.record_step(process, text + " ".join(dict.fromkeys(names)), frame.cause, is_work)

    def _record_failure(self, process: Process, remote: int) -> None:
        self.record_step(process, f"connection to {remote} fails", process.cause)

    def _record_timer_cause(self, process: Process) -> None:
        is_work = process.cause is self._work_steps[process.index]
        self._timer_causes[process.index] = process.cause if is_work else None

    def _record_timeout(self, process: Process) -> None:
        cause = self._timer_causes[process.index] or self._work_steps[process.index]
        self.record_step(process, "timer", cause, is_work=False)

    def _record_sync(self, process: Process, _: object) -> None:
        self.record_step(process, "fsync", self._write_causes[process.index])


def list_causes(step: Step | None, start_time: float) -> list[Step]:
    """Return the chain of causes that ends with `step`, from the last one before `start_time`."""
    steps: list[Step] = []
    while step is not None and (not steps or steps[-1].time >= start_time):
        steps.append(step._replace(cause=None))
        step = step.cause
    return steps[::-1]
