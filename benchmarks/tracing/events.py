"""The file format of a trace: one file for each peer, which all of its processes append to."""

import enum
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

# The monotonic time, which all processes of a machine share; the process's CPU time; the kind;
# the argument; the length of the payload that follows.
HEADER = struct.Struct("<ddBII")


class Kind(enum.IntEnum):
    SEND = 0  # the argument is the receiver, and the payload the frame
    RECEIVE = 1  # the argument is the sender, and the payload the frame's checksum
    WRITE = 2
    SYNCED = 3
    TIMER = 4
    SUBMIT = 5  # the argument is the round
    LABELS = 6  # the same
    RUN_QUEUE = 7  # the argument is the microseconds without a core since the previous event


class Event(NamedTuple):
    peer: int
    time: float
    cpu_seconds: float
    kind: Kind
    argument: int
    payload: bytes
    run_queue_seconds: float  # cumulative, as `cpu_seconds`


def read_events(path: Path) -> Iterator[Event]:
    data, offset, peer = path.read_bytes(), 0, int(path.stem)
    run_queue_seconds = 0.0
    while offset + HEADER.size <= len(data):
        time, cpu_seconds, kind, argument, length = HEADER.unpack_from(data, offset)
        offset += HEADER.size + length
        if kind == Kind.RUN_QUEUE:
            run_queue_seconds += argument / 1e6
        else:
            payload = data[offset - length : offset]
            yield Event(peer, time, cpu_seconds, Kind(kind), argument, payload, run_queue_seconds)
