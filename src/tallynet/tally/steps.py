"""Computations that their caller can interrupt, so that none blocks an event loop.

Such a function is a generator. After each bounded step, it yields an estimate of that step's CPU
time in nanoseconds. Estimates come from sizes and not from a clock, so a simulation replays.
"""

from collections.abc import Generator
from typing import TypeVar

_Result = TypeVar("_Result")
Steps = Generator[int, None, _Result]

# A step handles at most this many entries of a tally, or one longer row.
MAX_STEP_ENTRY_COUNT = 2**18

# CPU time per entry; see journal/decisions/incremental-counting.md.
SCAN_NANOSECONDS = 6  # hashing, electing labels, or copying
MERGE_NANOSECONDS = 20
CODEC_NANOSECONDS = 60  # encoding or decoding
CODEC_CALL_NANOSECONDS = 500_000  # for a page of any size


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
