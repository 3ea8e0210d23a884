"""Computations that their caller can interrupt, so that none blocks an event loop.

Such a function is a generator. After each bounded step, it yields an estimate of that step's CPU
time in nanoseconds. Estimates come from sizes and not from a clock, so a simulation replays.

A step can also offer `Calls`, which the caller may run in other processes, or ignore.
"""

from collections.abc import Callable, Generator, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

_Result = TypeVar("_Result")
Steps = Generator[int, None, _Result]

# A step handles at most this many entries of a tally, or one longer row.
MAX_STEP_ENTRY_COUNT = 2**18

# CPU time per entry; see journal/decisions/incremental-counting.md.
SCAN_NANOSECONDS = 6  # hashing, electing labels, or copying
MERGE_NANOSECONDS = 20
CODEC_NANOSECONDS = 60  # encoding or decoding
CODEC_CALL_NANOSECONDS = 500_000  # for a page of any size
# A shorter call saves too little, since its arguments and its result are copied.
MIN_REMOTE_NANOSECONDS = 2_500_000
PARALLEL_CALL_COUNT = 8


@dataclass
class Call:
    function: Callable[..., object]  # it is pure, and never returns None
    arguments: tuple[object, ...]
    nanoseconds: int
    is_remote: bool = False  # whether another process is running it
    result: Any = None


class Calls(int):
    """A step without a cost. The first time it offers `items`; later it waits for any of them."""

    items: Sequence[Call]
    is_offered = False


def run_calls(calls: Sequence[Call]) -> Steps[list[Any]]:
    """Return their results. Each that the caller has not taken, or has lost, is one step."""
    offer = Calls()
    offer.items = [call for call in calls if call.nanoseconds >= MIN_REMOTE_NANOSECONDS]
    if offer.items:
        yield offer
    while unfinished := [call for call in calls if call.result is None]:
        if (call := next((item for item in unfinished if not item.is_remote), None)) is None:
            yield offer
        else:
            call.result = call.function(*call.arguments)
            yield call.nanoseconds
    return [call.result for call in calls]


def estimate_codec_nanoseconds(entry_count: int) -> int:
    return CODEC_CALL_NANOSECONDS + CODEC_NANOSECONDS * entry_count


def run_steps(steps: Steps[_Result]) -> _Result:
    """Return the result of `steps`, without interruption."""
    while True:
        try:
            next(steps)
        except StopIteration as stop:
            result: _Result = stop.value
            return result
