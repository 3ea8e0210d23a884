"""The merged history of all hosts: requests with their replies, and fault intervals."""

import gzip
import json
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

import msgspec

from benchmarks.hosts.manifest import Network, get_own_cohort
from benchmarks.hosts.votes import VARIANT_COUNT


@dataclass(slots=True)
class Exchange:
    """One request. `status` is None if its client ended before the reply, and 0 if it failed."""

    client: str  # the name of the history file
    peer: int
    operation: str
    round: int
    request_time: float
    reply_time: float = math.inf
    status: int | None = None
    body: dict = field(default_factory=dict)
    variant: int | None = None
    digest: str | None = None
    start: int = 0
    stop: int = 0

    def has_no_effect(self) -> bool:
        return self.status is not None and (400 <= self.status < 500 or self.status == 503)

    def get_final_round(self) -> int:
        """Return the round that the reply shows to be final, or 0."""
        if self.status != 200 or self.operation not in ("status", "record", "labels", "tally"):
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
class Fault:
    kind: str
    peer: int
    begin_time: float
    end_time: float = math.inf


@dataclass
class Training:
    """A learner trained on the labels with `digest`, as those of `round`."""

    peer: int
    round: int
    time: float
    digest: str
    previous_chain: str


@dataclass
class History:
    network: Network
    exchanges: list[Exchange]  # ordered by request_time
    faults: list[Fault] = field(default_factory=list)
    trainings: list[Training] = field(default_factory=list)
    exits: list[dict] = field(default_factory=list)  # of processes that nothing had killed
    log_errors: list[dict] = field(default_factory=list)

    def get_registered_peers(self, round_number: int) -> set[int]:
        """A round without a final record has the peers of the last record, or the first peers."""
        network = self.network
        record = self.records.get(round_number) or next(reversed(self.records.values()), None)
        if record is None:
            return set(range(network.peer_count)).difference(network.joining_peers)
        changing_peers = network.joining_peers + network.leaving_peers
        absent_peers = {p for p in changing_peers if get_own_cohort(p) not in record["cohorts"]}
        return set(range(network.peer_count)) - absent_peers

    def has_quorum(self, round_number: int, peers: set[int]) -> bool:
        registered_peers = self.get_registered_peers(round_number)
        return 5 * len(peers & registered_peers) >= 3 * len(registered_peers)

    def select_replies(self, operation: str, status: int = 200) -> list[Exchange]:
        return [e for e in self.exchanges if e.operation == operation and e.status == status]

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
    def submissions(self) -> dict[tuple[int, int], list[Exchange]]:
        """By round and peer, the vote requests that may have had an effect."""
        submissions = defaultdict(list)
        for exchange in self.exchanges:
            if exchange.operation == "vote" and not exchange.has_no_effect():
                submissions[exchange.round, exchange.peer].append(exchange)
        return dict(submissions)

    @cached_property
    def counted_variants(self) -> dict[int, dict[int, int]]:
        """By round and peer, the variant in row 0 of the tally, or else the only one submitted."""
        rounds: dict[int, dict[int, int]] = {round_number: {} for round_number in self.records}
        for (round_number, peer), exchanges in self.submissions.items():
            if round_number in rounds and len({e.variant for e in exchanges}) == 1:
                rounds[round_number][peer] = exchanges[0].variant
        for exchange in self.select_replies("tally"):
            identifiers = exchange.body.get("identifiers", [])
            rounds.get(exchange.round, {}).update(divmod(i, VARIANT_COUNT) for i in identifiers)
        return {
            number: {p: rounds[number][p] for p in record["participants"] if p in rounds[number]}
            for number, record in self.records.items()
        }

    def get_submit_times(self, round_number: int) -> dict[int, float]:
        """Return the time of each participant's first submission."""
        return {
            peer: self.submissions[round_number, peer][0].request_time
            for peer in self.records[round_number]["participants"]
            if (round_number, peer) in self.submissions
        }

    def find_healthy_peers(self, kinds: tuple[str, ...], start: float, stop: float) -> set[int]:
        """Return the peers that have no fault of `kinds` that lasts for the whole interval."""
        return set(range(self.network.peer_count)) - {
            fault.peer
            for fault in self.faults
            if fault.kind in kinds and fault.begin_time <= start and stop <= fault.end_time
        }


def load_history(history_directory: Path) -> History:
    """Merge all `.jsonl` and `.jsonl.gz` files below `history_directory`."""
    networks, exchanges, marks, trainings, exits, documents = set(), [], [], [], [], {}
    log_errors = []
    for path in sorted(history_directory.rglob("*.jsonl*")):
        requests: dict[int, Exchange] = {}
        for event in _read_events(path):
            match event["type"]:
                case "network":
                    networks.add(msgspec.convert(event["network"], Network))
                case "training":
                    trainings.append(msgspec.convert(event, Training))
                case "exit":
                    exits.append(event)
                case "log_error":
                    log_errors.append(event)
                case "fault":
                    marks.append(event)
                case "document":
                    documents.setdefault(event["key"], event["body"])
                case "request":
                    names = ("peer", "operation", "round", "variant", "digest", "start", "stop")
                    fields = {name: event[name] for name in names if name in event}
                    requests[event["id"]] = Exchange(
                        path.name, request_time=event["time"], **fields
                    )
                case "reply":
                    exchange, body = requests[event["id"]], event["body"]
                    exchange.reply_time, exchange.status = event["time"], event["status"]
                    exchange.body = documents[body["document"]] if "document" in body else body
        exchanges.extend(requests.values())
    if len(networks) != 1:
        raise ValueError(f"{history_directory} has {len(networks)} networks; expected 1")
    exchanges.sort(key=lambda exchange: exchange.request_time)
    return History(networks.pop(), exchanges, _pair_marks(marks), trainings, exits, log_errors)


def _read_events(path: Path) -> Iterator[dict]:
    with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as lines:
        # A power loss can truncate the last line. No request or decision depended on that event.
        yield from (json.loads(line) for line in lines if line.endswith("\n"))


def _pair_marks(marks: list[dict]) -> list[Fault]:
    faults, open_faults = [], {}
    for mark in sorted(marks, key=lambda mark: mark["time"]):
        for peer in mark["peers"]:
            key = mark["kind"], peer
            if mark["edge"] == "begin":
                if key not in open_faults:
                    open_faults[key] = Fault(*key, mark["time"])
                    faults.append(open_faults[key])
            # The history of a replacement host has an `end` without its `begin`.
            elif fault := open_faults.pop(key, None):
                fault.end_time = mark["time"]
    return faults
