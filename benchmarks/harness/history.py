"""The merged record of all hosts: requests with their replies, fault intervals and other events."""

import itertools
import lzma
import math
import zlib
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from benchmarks.harness.variants import SCHEDULED, VARIANT_COUNT
from benchmarks.harness.workload import (
    LATE_START_ACTIONS,
    Workload,
    compute_acceptor_quorum,
    compute_quorum,
    get_own_cohort,
)
from benchmarks.workloads import load_workload

Event = dict[str, Any]

NO_REPLY = 0  # the status after a connection error or a client timeout
MALFORMED = -1  # the status of a reply that lacks a documented field
CLOCK_TOLERANCE_SECONDS = 0.25  # between two hosts


class Run(msgspec.Struct, frozen=True):
    """The arguments that are the same on every host."""

    workload: str
    peer_count: int
    seed: int
    parameters: dict[str, Any] = {}
    host_count: int = 1

    def load_workload(self) -> Workload:
        return load_workload(self.workload, self.peer_count, self.seed, self.parameters)


class Exchange(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    """One request. `status` is None if its client ended before the reply."""

    peer: int
    operation: str
    round: int  # for a decision, its height
    request_time: float
    duration: float | None = None
    status: int | None = None
    body: dict = {}  # a summary; see `client.summarize_body`
    variant: int | None = None
    digest: str | None = None
    send_count: int = 1  # 0: no connection; 2: the HTTP library has repeated it
    start: int = 0
    stop: int = 0

    @property
    def reply_time(self) -> float:
        return math.inf if self.duration is None else round(self.request_time + self.duration, 4)

    def has_no_effect(self) -> bool:
        is_refused = self.status is not None and (400 <= self.status < 500 or self.status == 503)
        return self.send_count == 0 or (self.send_count == 1 and is_refused)

    def get_final_round(self) -> int:
        """Return the round that the reply shows to be final, or 0."""
        operations = "status", "record", "labels", "exponents", "tally"
        if self.status != 200 or self.operation not in operations:
            return 0
        if self.operation == "status":
            return self.body["last_final_round"]
        return self.round if self.body.get("state", "final") == "final" else 0

    def describe_request(self) -> str:
        return (
            f"{self.operation} of round {self.round} on peer {self.peer} at "
            f"{self.request_time:.1f} gave {self.status} {str(self.body)[:150]}"
        )


@dataclass
class FaultInterval:
    kind: str
    peer: int
    begin_time: float
    end_time: float = math.inf


@dataclass
class History:
    run: Run
    workload: Workload
    exchanges: list[Exchange]  # ordered by request_time
    faults: list[FaultInterval] = field(default_factory=list)
    events: defaultdict[str, list[Event]] = field(default_factory=lambda: defaultdict(list))
    label_files: dict[str, Path] = field(default_factory=dict)  # by digest

    @property
    def clock_tolerance(self) -> float:
        return CLOCK_TOLERANCE_SECONDS if self.run.host_count > 1 else 0.0

    @cached_property
    def first_peers(self) -> set[int]:
        late_peers = self.workload.list_peers(*LATE_START_ACTIONS)
        return set(range(self.workload.peer_count)).difference(late_peers)

    @cached_property
    def _changing_peers(self) -> list[int]:
        return self.workload.list_peers(*LATE_START_ACTIONS, "remove")

    def get_workload(self, round_number: int) -> Workload:
        """Return the workload with the task of that round."""
        return self.workload

    def get_registered_peers(self, round_number: int) -> set[int]:
        """A round without a final record has the peers of the last record, or the first peers."""
        record = self.records.get(round_number) or next(reversed(self.records.values()), None)
        if record is None:
            return set(self.first_peers)
        absent = {p for p in self._changing_peers if get_own_cohort(p) not in record["cohorts"]}
        return set(range(self.workload.peer_count)) - absent

    def has_quorum(self, round_number: int, peers: set[int]) -> bool:
        registered_peers = self.get_registered_peers(round_number)
        return len(peers & registered_peers) >= compute_quorum(len(registered_peers))

    def has_acceptor_quorum(self, round_number: int, peers: set[int]) -> bool:
        acceptors = self.get_registered_peers(round_number) - self.workload.intermittent_peers
        return len(peers & acceptors) >= compute_acceptor_quorum(len(acceptors))

    @cached_property
    def _replies(self) -> dict[tuple[str, int | None], list[Exchange]]:
        replies = defaultdict(list)
        for exchange in self.exchanges:
            replies[exchange.operation, exchange.status].append(exchange)
        return replies

    def select_replies(self, operation: str, status: int = 200) -> list[Exchange]:
        return self._replies[operation, status]

    @cached_property
    def records(self) -> dict[int, dict]:
        """The first final record that was read for each round."""
        replies = reversed(self.select_replies("record"))
        return dict(sorted({e.round: e.body for e in replies if e.get_final_round()}.items()))

    @cached_property
    def final_times(self) -> dict[int, float]:
        """The time of the first reply that showed each round as final."""
        times: dict[int, float] = {}
        for exchange in self.exchanges:
            if round_number := exchange.get_final_round():
                times[round_number] = min(times.get(round_number, math.inf), exchange.reply_time)
        return dict(sorted(times.items()))

    @cached_property
    def attempt_times(self) -> dict[tuple[int, int], float]:
        """By round and attempt, the time of the first reply that showed it as open."""
        times: dict[tuple[int, int], float] = {}
        for reply in self.select_replies("vote") + self.select_replies("status"):
            number = reply.round or reply.body["last_final_round"] + 1
            key = number, reply.body.get("attempt")
            times[key] = min(times.get(key, math.inf), reply.reply_time)
        return times

    @cached_property
    def submissions(self) -> dict[tuple[int, int], list[Exchange]]:
        """By round and peer, the vote requests that may have had an effect."""
        submissions = defaultdict(list)
        for exchange in self.exchanges:
            if exchange.operation == "vote" and not exchange.has_no_effect():
                submissions[exchange.round, exchange.peer].append(exchange)
        return dict(submissions)

    @cached_property
    def counted_variants(self) -> dict[int, dict[int, int]]:
        """By round and participant, the variant that the tally names, or the only one submitted."""
        identifiers = {e.round: e.body["identifiers"] for e in self._list_first_rows()}
        rounds = {}
        for number, record in self.records.items():
            if number in identifiers:
                named = dict(divmod(value, VARIANT_COUNT) for value in identifiers[number])
                rounds[number] = {p: named.get(p, SCHEDULED) for p in record["participants"]}
                continue
            rounds[number] = {}
            for peer in record["participants"]:
                variants = {e.variant for e in self.submissions.get((number, peer), [])}
                if len(variants) == 1:
                    rounds[number][peer] = variants.pop()
        return rounds

    def _list_first_rows(self) -> list[Exchange]:
        return [e for e in self.select_replies("tally") if "identifiers" in e.body]

    @cached_property
    def submit_times(self) -> dict[int, dict[int, float]]:
        """By final round and participant, the time of the first submission."""
        return {
            number: {
                peer: self.submissions[number, peer][0].request_time
                for peer in record["participants"]
                if (number, peer) in self.submissions
            }
            for number, record in self.records.items()
        }

    def get_last_submit_time(self, round_number: int) -> float:
        """Return a time before which the round cannot have been final."""
        return max(self.submit_times[round_number].values(), default=0)

    def list_faults(self, start: float, stop: float) -> list[FaultInterval]:
        return [f for f in self.faults if f.begin_time <= stop and start <= f.end_time]

    def is_down(self, peer: int, start: float, stop: float) -> bool:
        """Return whether `peer` has no process in the whole interval."""
        return any(f.begin_time <= start and stop <= f.end_time for f in self._downtimes[peer])

    @cached_property
    def _downtimes(self) -> defaultdict[int, list[FaultInterval]]:
        downtimes = defaultdict(list)
        for fault in self.faults:
            if fault.kind == "down":
                downtimes[fault.peer].append(fault)
        return downtimes

    def find_healthy_peers(self, kinds: tuple[str, ...], start: float, stop: float) -> set[int]:
        """Return the peers that have no fault of `kinds` that lasts for the whole interval."""
        return set(range(self.workload.peer_count)) - {
            fault.peer
            for fault in self.faults
            if fault.kind in kinds and fault.begin_time <= start and stop <= fault.end_time
        }

    @cached_property
    def rounds(self) -> dict[int, list[Event]]:
        """By round, the `round` event of each host."""
        rounds = defaultdict(list)
        for event in self.events["round"]:
            rounds[event["round"]].append(event)
        return dict(sorted(rounds.items()))

    def find_undisturbed_peers(self, round_number: int, ignored: tuple[str, ...] = ()) -> set[int]:
        """Return the peers that began the round up to date, and had no fault but `ignored`."""
        events = self.rounds.get(round_number, [])
        start = min((event["start_time"] for event in events), default=math.inf)
        faults = self.list_faults(start, max((event["time"] for event in events), default=0))
        peers = {
            peer
            for event in events
            for peer in range(event["host"], self.workload.peer_count, self.run.host_count)
        }
        peers.difference_update(*(event["lagging_peers"] for event in events))
        return peers - {f.peer for f in faults if f.kind not in ("clock_offset", *ignored)}

    def load_labels(self, digest: str) -> np.ndarray | None:
        path = self.label_files.get(digest)
        return None if path is None else np.frombuffer(zlib.decompress(path.read_bytes()), "<i4")


def load_history(directory: Path) -> History:
    exchanges, faults, events = read_history_files(directory)
    runs = {msgspec.json.encode(event["run"]) for event in events["run"]}
    if len(runs) != 1:
        raise ValueError(f"{directory} has the histories of {len(runs)} runs; expected 1")
    run = msgspec.json.decode(runs.pop(), type=Run)
    label_files = {path.stem: path for path in directory.rglob("*.labels")}
    return History(run, run.load_workload(), exchanges, faults, events, label_files)


def read_history_files(
    directory: Path,
) -> tuple[list[Exchange], list[FaultInterval], defaultdict[str, list[Event]]]:
    """Merge all `.jsonl` and `.jsonl.xz` files below `directory`."""
    exchanges, events, documents = [], defaultdict(list), {}
    for path in sorted(directory.rglob("*.jsonl*")):
        # A vote has one line before it is sent, which the line with its reply replaces.
        requests = {}
        for line in _read_lines(path):
            if line.startswith(b"["):
                exchange = msgspec.json.decode(line, type=Exchange)
                exchange.body = documents.get(exchange.body.get("document"), exchange.body)
                key = exchange.peer, exchange.operation, exchange.round, exchange.request_time
                if exchange.duration is None:
                    requests[*key, exchange.variant] = exchange
                else:
                    requests.pop((*key, exchange.variant), None)
                    exchanges.append(exchange)
            elif (event := msgspec.json.decode(line))["type"] != "document":
                events[event["type"]].append(event)
            elif event["key"] not in documents:
                participants = list(itertools.accumulate(event["body"]["participants"]))
                documents[event["key"]] = event["body"] | {"participants": participants}
        exchanges.extend(requests.values())
    exchanges.sort(key=lambda exchange: exchange.request_time)
    return exchanges, _pair_marks(events["fault"]), events


def _read_lines(path: Path) -> Iterator[bytes]:
    with (lzma.open if path.suffix == ".xz" else open)(path, "rb") as lines:
        # A power loss can truncate the last line. No request depended on that event.
        yield from (line for line in lines if line.endswith(b"\n"))


def _pair_marks(marks: list[Event]) -> list[FaultInterval]:
    faults, open_faults = [], {}
    for mark in sorted(marks, key=lambda mark: mark["time"]):
        for peer in mark["peers"]:
            key = mark["kind"], mark["key"], peer
            if mark["edge"] == "begin":
                if key not in open_faults:
                    open_faults[key] = FaultInterval(mark["kind"], peer, mark["time"])
                    faults.append(open_faults[key])
            # The history of a replacement host has an `end` without its `begin`.
            elif fault := open_faults.pop(key, None):
                fault.end_time = mark["time"]
    return faults
