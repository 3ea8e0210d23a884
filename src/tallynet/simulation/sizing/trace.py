"""Records what each device handles, and which earlier event has caused it."""

from collections.abc import Callable
from typing import NamedTuple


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

    def record_step(self, time: float, peer: int, description: str, cause: Step | None) -> Step:
        if self._write_line is not None:
            offset = time - self.origin_time
            self._write_line(f"{self.round_number}\t{offset:.4f}\t{peer}\t{description}\n")
        return Step(time, peer, description, cause)


def list_causes(step: Step | None, start_time: float) -> list[Step]:
    """Return the chain of causes that ends with `step`, from the last one before `start_time`."""
    steps: list[Step] = []
    while step is not None and (not steps or steps[-1].time >= start_time):
        steps.append(step._replace(cause=None))
        step = step.cause
    return steps[::-1]
