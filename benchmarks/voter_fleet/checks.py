"""Compares what the phones have sent and got with what the servers publish."""

import hashlib
import multiprocessing
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import cached_property, partial
from pathlib import Path
from typing import Self

import numpy as np

from benchmarks.harness.workload import compute_quorum
from benchmarks.voter_fleet.records import (
    COUNTED,
    NOT_COUNTED,
    CertifiedResult,
    RoundLog,
    ServedRound,
    ServerRecord,
    ShardRecord,
    read_record,
)
from benchmarks.voter_fleet.schedule import Plan
from benchmarks.voter_fleet.votes import FleetVotes, RowHasher

HASHED_BATCH_SIZE = 2_000
# Expiries are limited to a share of the fleet in each round, and apply with a later round.
EXPIRY_MARGIN_ROUNDS = 2

_inherited: tuple[FleetVotes, RowHasher]  # by the processes of `Run.expected_row_hashes`


def _hash_batch(round_number: int, voters: np.ndarray) -> np.ndarray:
    votes, hasher = _inherited
    return hasher.hash_votes(votes.generate_vote(round_number, int(voter)) for voter in voters)


@dataclass
class Run:
    plan: Plan
    servers: list[ServerRecord]
    shards: list[ShardRecord]
    votes: FleetVotes

    @classmethod
    def read_records(cls, directory: Path, votes: FleetVotes | None = None) -> Self:
        """Read the records anywhere below `directory`."""
        servers = [read_record(p, ServerRecord) for p in directory.rglob("server-*.record")]
        shards = [read_record(p, ShardRecord) for p in directory.rglob("shard-*.record")]
        if not (servers and shards):
            raise ValueError(
                f"{directory} has the records of {len(servers)} servers and {len(shards)} shards"
            )
        servers.sort(key=lambda server: server.index)
        shards.sort(key=lambda shard: shard.shard)
        return cls(plan := shards[0].plan, servers, shards, votes or FleetVotes(plan))

    @property
    def rounds(self) -> dict[int, ServedRound]:
        """Each as one of the servers has answered."""
        return dict(sorted({n: r for s in self.servers for n, r in s.rounds.items()}.items()))

    @property
    def results(self) -> set[CertifiedResult]:
        return {result for shard in self.shards for result, _ in shard.results}

    @cached_property
    def expected_row_hashes(self) -> dict[int, np.ndarray]:
        """Derive the vote of each published participant from the seed again."""
        global _inherited
        _inherited, hashes = (self.votes, RowHasher(self.plan)), {}
        context = multiprocessing.get_context("fork")
        with ProcessPoolExecutor(min(8, len(self.shards)), context) as pool:
            for number, served in self.rounds.items():
                voters = served.list_participants()
                batches = np.array_split(voters, len(voters) // HASHED_BATCH_SIZE + 1)
                hashes[number] = sum(pool.map(partial(_hash_batch, number), batches))
        return hashes

    def select_voters(self, number: int, select: Callable[[RoundLog], np.ndarray]) -> np.ndarray:
        return np.concatenate([s.get_voters(select(s.rounds[number])) for s in self.shards])

    def join_rows(self, number: int, field: str) -> np.ndarray:
        parts = [getattr(s.rounds[number], field) for s in self.servers if number in s.rounds]
        return np.concatenate(parts)


def _describe_voters(number: int, voters: np.ndarray, description: str) -> Iterator[str]:
    if len(voters):
        yield f"round {number}: {len(voters)} {description}, such as {voters[:5].tolist()}"


def check_completeness(run: Run) -> Iterator[str]:
    plan = run.plan
    if [server.index for server in run.servers] != list(range(plan.server_count)):
        yield f"the records are of the servers {[server.index for server in run.servers]}"
    if (indices := [s.shard for s in run.shards]) != list(range(run.shards[0].shard_count)):
        yield f"the records are of the shards {indices} of {run.shards[0].shard_count}"
    if any(record.plan != plan for record in (*run.servers, *run.shards)):
        yield "the records have different plans"
    for server in run.servers:
        yield from (f"server {server.index}: {error}" for error in server.errors)
        if len(server.rounds) != plan.schedule.round_count:
            yield f"server {server.index} has {len(server.rounds)} final rounds"
    injected = {number for server in run.servers for number, _ in server.faults}
    for number, fault in enumerate(plan.schedule.faults):
        if number not in injected:
            yield f"{fault.action} of round {fault.round} has hit no server"


def check_phones(run: Run) -> Iterator[str]:
    """Each phone has verified its certificates, and the vote id of its receipts."""
    for shard in run.shards:
        yield from shard.violations


def check_agreement(run: Run) -> Iterator[str]:
    for number, served in run.rounds.items():
        answers = [server.rounds[number] for server in run.servers if number in server.rounds]
        results = [result for result in run.results if result.round_number == number]
        for field in ("attempt", "decision_hash", "labels_digest", "registered_count"):
            if len(values := {getattr(item, field) for item in (*answers, *results)}) > 1:
                yield f"round {number} has the {field} values {sorted(values)}"
        if any(
            not np.array_equal(a.participant_bitmap, served.participant_bitmap) for a in answers
        ):
            yield f"round {number}: the servers list different participants"
        if {result.participant_count for result in results} != {len(served.list_participants())}:
            yield f"round {number}: the phones have no or another participant_count"


def check_order(run: Run) -> Iterator[str]:
    hashes = {0: bytes(32).hex()} | {n: served.decision_hash for n, served in run.rounds.items()}
    for result in run.results:
        if result.previous_decision_hash != hashes.get(result.round_number - 1):
            yield f"round {result.round_number} does not follow the previous final round"


def check_quorum(run: Run) -> Iterator[str]:
    for number, served in run.rounds.items():
        if (count := len(served.list_participants())) < compute_quorum(served.registered_count):
            yield f"round {number} has {count} votes of {served.registered_count} registered"


def check_receipts(run: Run) -> Iterator[str]:
    for number, served in run.rounds.items():
        aborted = [0, *(item["attempt"] for item in served.aborted_attempts)]
        voters = run.select_voters(number, lambda log, a=aborted: ~np.isin(log.receipt_attempts, a))
        lost = np.setdiff1d(voters, served.list_participants())
        yield from _describe_voters(number, lost, "acknowledged votes are not counted")


def check_participants(run: Run) -> Iterator[str]:
    for number, served in run.rounds.items():
        senders = run.select_voters(number, lambda log: log.is_sent)
        unsent = np.setdiff1d(served.list_participants(), senders)
        yield from _describe_voters(number, unsent, "participants have sent no vote")


def check_participations(run: Run) -> Iterator[str]:
    for number, served in run.rounds.items():
        counted = run.select_voters(number, lambda log: log.participations & COUNTED)
        uncounted = run.select_voters(number, lambda log: log.participations & NOT_COUNTED)
        participants = served.list_participants()
        wrong = np.union1d(
            np.setdiff1d(counted, participants), np.intersect1d(uncounted, participants)
        )
        yield from _describe_voters(number, wrong, "phones have a wrong participation")


def check_tallies(run: Run) -> Iterator[str]:
    for number, expected in run.expected_row_hashes.items():
        if len(actual := run.join_rows(number, "row_hashes")) != len(expected):
            yield f"round {number}: {len(actual)} of {len(expected)} rows were read"
        else:
            rows = np.flatnonzero(actual != expected)
            yield from _describe_voters(number, rows, "rows are not the sum of the listed votes")


def check_labels(run: Run) -> Iterator[str]:
    for number, served in run.rounds.items():
        expected = hashlib.sha256(run.join_rows(number, "row_labels").astype("<i4")).hexdigest()
        if served.labels_digest != expected:
            yield f"round {number}: the labels are not the pluralities of the tally"


def check_registry(run: Run) -> Iterator[str]:
    """The voters of the previous round are registered, and phones that stay away are not."""
    expiry, rounds = run.plan.schedule.build_settings().expire_after_rounds, run.rounds
    last_visit_rounds = np.concatenate([shard.last_visit_rounds for shard in run.shards])
    for number, served in rounds.items():
        previous = rounds.get(number - 1, served).list_participants()
        minimum = len(np.union1d(previous, served.list_participants()))
        oldest_round = number - expiry - EXPIRY_MARGIN_ROUNDS if expiry else 0
        maximum = np.count_nonzero(last_visit_rounds >= oldest_round)
        if not minimum <= (count := served.registered_count - run.plan.server_count) <= maximum:
            yield f"round {number} has {count} registered phones; expected {minimum} to {maximum}"


CHECKS = (
    check_completeness,
    check_phones,
    check_agreement,
    check_order,
    check_quorum,
    check_receipts,
    check_participants,
    check_participations,
    check_tallies,
    check_labels,
    check_registry,
)


def list_failures(run: Run) -> dict[str, list[str]]:
    failures = {check.__name__.removeprefix("check_"): list(check(run))[:5] for check in CHECKS}
    return {name: messages for name, messages in failures.items() if messages}
