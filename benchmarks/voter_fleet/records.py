"""What each process writes at its end. The checker reads nothing else."""

import lzma
import time
from array import array
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path
from typing import Any, Self, TypeVar

import msgspec
import numpy as np
from msgspec import Struct

from benchmarks.voter_fleet.schedule import Plan
from benchmarks.voter_fleet.usage import Usage
from tallynet.voter_protocol.statements import FinalResult, Result

OUTCOMES = ("voted", "confirmed", "not_voted", "enrolling", "interrupted", "timed_out", "refused")
MAX_VIOLATION_COUNT = 100  # of one shard
NOT_COUNTED, COUNTED = 1, 2  # bits of `RoundLog.participations`

_Record = TypeVar("_Record")


class CertifiedResult(Struct, frozen=True):
    round_number: int
    is_final: bool
    attempt: int
    decision_hash: str
    previous_decision_hash: str
    labels_digest: str
    participant_count: int
    registered_count: int

    @classmethod
    def describe_result(cls, result: Result) -> Self:
        return cls(
            result.round_number,
            isinstance(result, FinalResult),
            result.attempt,
            result.decision_hash.hex(),
            result.previous_decision_hash.hex(),
            result.labels_digest.hex(),
            result.participant_count,
            result.registered_count,
        )


class RoundLog(Struct):
    """The first three have one element for each phone of the shard."""

    is_sent: np.ndarray
    receipt_attempts: np.ndarray  # the last one; 0: no receipt
    participations: np.ndarray
    receipt_delays_ms: np.ndarray  # of each phone's first receipt, since the previous one


class ShardRecord(Struct, kw_only=True):
    plan: Plan
    shard: int
    shard_count: int
    start_time: float
    end_time: float
    cpu_seconds: float
    day_count: float
    stage_days: dict[int, float]  # the virtual clock at the start of each stage
    counts: dict[str, int]
    violations: list[str]
    results: list[tuple[CertifiedResult, float]]  # with the time of the first answer that had it
    rounds: dict[int, RoundLog]
    last_visit_rounds: np.ndarray  # by phone: the open round at its last visit; 0: it made none
    # By visit, in the order of their starts:
    visit_delays_ms: np.ndarray  # of the scheduled start, since the previous one
    visit_durations_ms: np.ndarray  # from the scheduled start
    visit_outcomes: np.ndarray  # indices into `OUTCOMES`
    visit_peaks: np.ndarray  # 1 + the index into the schedule's peaks; 0: none
    max_start_lag_seconds: float  # of the generator itself

    def get_voters(self, is_selected: np.ndarray) -> np.ndarray:
        first_voter = self.plan.server_count + self.shard
        return first_voter + np.flatnonzero(is_selected) * self.shard_count


class ServedRound(Struct, kw_only=True):
    """One server's answers about a final round."""

    attempt: int
    aborted_attempts: list[dict[str, Any]]
    registered_count: int
    decision_hash: str
    labels_digest: str  # computed from the served labels
    participant_bitmap: np.ndarray
    # Of this server's share of the tally's rows:
    row_hashes: np.ndarray
    row_labels: np.ndarray  # computed from the served rows
    entry_count: int

    def list_participants(self) -> np.ndarray:
        return np.flatnonzero(np.unpackbits(self.participant_bitmap))


class ServerRecord(Struct, kw_only=True):
    plan: Plan
    index: int
    core_count: int
    ready_seconds: float | None = None  # from the first start
    import_seconds: float = 0.0
    samples: list[tuple[float, float, int]] = []  # Unix time, CPU seconds, peak memory bytes
    usage: list[Usage] = []
    stage_times: dict[int, float] = {}  # the Unix time at which the server entered each stage
    peak_memory_bytes: int = 0  # until the last round is final
    peak_read_memory_bytes: int = 0  # including the checker's reads of all tallies
    peak_disk_bytes: int = 0
    faults: list[tuple[int, float]] = []  # the index into the schedule's faults, and the Unix time
    marks: dict[str, int] = {}  # of its last process
    errors: list[str] = []
    rounds: dict[int, ServedRound] = {}


class PhoneLog:
    """Collects what the phones of one shard send and get, in a few bytes for each."""

    def __init__(self, plan: Plan, shard: int, shard_count: int) -> None:
        self.plan, self._first_voter, self._step = plan, plan.server_count + shard, shard_count
        self.start_time = time.time()
        self.counts: Counter[str] = Counter()
        self.violations: list[str] = []
        self.results: dict[CertifiedResult, float] = {}
        self._columns: defaultdict[tuple[str, int], bytearray] = defaultdict(bytearray)
        self._receipt_times: defaultdict[int, array] = defaultdict(partial(array, "d"))

    def add_violation(self, voter: int, description: str) -> None:
        if len(self.violations) < MAX_VIOLATION_COUNT:
            self.violations.append(f"phone {voter}: {description}")

    def add_sent_vote(self, round_number: int, voter: int) -> None:
        column, position = self._locate_phone("is_sent", round_number, voter)
        column[position] = 1

    def add_receipt(self, round_number: int, voter: int, attempt: int) -> None:
        column, position = self._locate_phone("receipt_attempts", round_number, voter)
        if not column[position]:
            self._receipt_times[round_number].append(time.time())
        column[position] = min(attempt, 255)

    def count_receipts(self, round_number: int) -> int:
        return len(self._receipt_times[round_number])

    def add_participation(self, round_number: int, voter: int, is_counted: bool) -> None:
        column, position = self._locate_phone("participations", round_number, voter)
        column[position] |= COUNTED if is_counted else NOT_COUNTED

    def build_rounds(self, phone_count: int) -> dict[int, RoundLog]:
        names = RoundLog.__struct_fields__[:3]
        return {
            number: RoundLog(
                *(
                    np.array(self._columns[name, number].ljust(phone_count, b"\0"))
                    for name in names
                ),
                encode_times(self._receipt_times[number], self.start_time),
            )
            for number in range(1, self.plan.schedule.round_count + 1)
        }

    def _locate_phone(self, name: str, round_number: int, voter: int) -> tuple[bytearray, int]:
        column, position = (
            self._columns[name, round_number],
            (voter - self._first_voter) // self._step,
        )
        column.extend(bytes(max(0, position + 1 - len(column))))
        return column, position


def encode_times(times: array, start_time: float) -> np.ndarray:
    """Differences compress better than times."""
    return np.diff(np.rint((np.array(times) - start_time) * 1e3), prepend=0).astype(np.int32)


def decode_times(delays_ms: np.ndarray, start_time: float) -> np.ndarray:
    return start_time + np.cumsum(delays_ms, dtype=np.int64) / 1e3


def write_record(path: Path, record: ShardRecord | ServerRecord) -> None:
    content = msgspec.msgpack.encode(record, enc_hook=lambda a: (a.dtype.str, a.tobytes()))
    (partial_path := path.with_suffix(".partial")).write_bytes(lzma.compress(content, preset=1))
    partial_path.replace(path)


def read_record(path: Path, record_type: type[_Record]) -> _Record:
    return msgspec.msgpack.decode(
        lzma.decompress(path.read_bytes()),
        type=record_type,
        dec_hook=lambda _, value: np.frombuffer(value[1], value[0]).copy(),
    )
