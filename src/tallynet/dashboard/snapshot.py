"""Reads what the page shows from the HTTP API of a peer."""

import contextlib
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from tallynet.client import ApiError, Client, ClientError, PeerStatus
from tallynet.protocol.genesis import Settings
from tallynet.protocol.interface import RoundRecord
from tallynet.runtime.api.bodies import Attendance
from tallynet.tally.accuracy import FleetAccuracy, decode_accuracy
from tallynet.tally.vector import ABSTAIN, Vector

SHOWN_ROUND_COUNT = 20
# How long a page waits for data that the peer fetches from others. A later page shows the rest.
FETCH_WAIT_SECONDS = 0.5


class FinalRound(NamedTuple):
    record: RoundRecord  # without `participants`, which has 40,000 entries in a large fleet
    participant_count: int
    # Shares of the probes. None until the labels are here; round 1, or one after a lost
    # round or a change of the task, has no `changed_fraction`.
    labeled_fraction: float | None = None
    changed_fraction: float | None = None
    accuracy: FleetAccuracy | None = None


@dataclass(frozen=True)
class Snapshot:
    read_time: float  # Unix time
    status: PeerStatus
    metrics: dict[str, float]  # the samples without labels, by name
    open_record: RoundRecord | None  # None while the peer is catching up
    attendance: Attendance | None  # None if no proposer has answered for this attempt
    final_rounds: list[FinalRound]  # newest first
    non_voting_cohorts: frozenset[str] = frozenset()  # all of their peers are `non_voting`


class SnapshotReader:
    def __init__(self, client: Client) -> None:
        self.last_snapshot: Snapshot | None = None
        self._client = client
        self._lock = threading.Lock()
        self._attendance: Attendance | None = None
        self._non_voting_cohorts = frozenset[str]()  # of the last attendance that has arrived
        self._final_rounds: dict[int, FinalRound] = {}  # of one chain of decisions
        self._threads: dict[str, threading.Thread] = {}  # by the name of their function

    def update_snapshot(self) -> None:
        """Raise `ClientError`, and keep `last_snapshot`, if the peer does not answer."""
        status, open_record = self._client.get_status(), None
        families = text_string_to_metric_families(self._client.get_metrics())
        metrics = {s.name: s.value for family in families for s in family.samples if not s.labels}
        round_numbers = range(status.last_final_round, 0, -1)[:SHOWN_ROUND_COUNT]
        if status.state == "ready":
            open_record = self._client.get_record(status.last_final_round + 1)
            deadline = time.monotonic() + FETCH_WAIT_SECONDS
            for thread in (
                self._ensure_thread("attendance", self._fetch_attendance),
                self._ensure_thread("rounds", lambda: self._fetch_rounds(round_numbers)),
            ):
                thread.join(max(0.0, deadline - time.monotonic()))
        attendance, known = self._attendance, self._final_rounds
        position = (status.last_final_round + 1, status.attempt)
        if open_record is None or (
            attendance and (attendance.round, attendance.attempt) != position
        ):
            attendance = None
        final_rounds = [known[number] for number in round_numbers if number in known]
        cohorts = self._non_voting_cohorts
        self.last_snapshot = Snapshot(
            time.time(), status, metrics, open_record, attendance, final_rounds, cohorts
        )

    def _ensure_thread(self, name: str, function: Callable[[], None]) -> threading.Thread:
        def call_function() -> None:
            with contextlib.suppress(ClientError):  # the next page tries again
                function()

        with self._lock:
            if name not in self._threads or not self._threads[name].is_alive():
                self._threads[name] = threading.Thread(target=call_function, daemon=True)
                self._threads[name].start()
            return self._threads[name]

    def _fetch_attendance(self) -> None:
        try:
            self._attendance = attendance = self._client.get_attendance()
        except ClientError:
            self._attendance = None
            return
        if attendance.is_complete:
            self._non_voting_cohorts = frozenset(
                name
                for name, cohort in attendance.cohorts.items()
                if not (cohort.vote_count or cohort.not_voted)
            )

    def _fetch_rounds(self, round_numbers: range) -> None:
        """Read all records first, because labels can take long to arrive at a phone."""
        known = self._final_rounds = {
            number: item for number, item in self._final_rounds.items() if number in round_numbers
        }
        if known:  # a recovery can decide rounds again; the newest hash covers the earlier ones
            newest = known[max(known)].record
            if self._client.get_record(newest.round).decision_hash != newest.decision_hash:
                known = self._final_rounds = {}
        for number in round_numbers:
            if number not in known and (record := self._client.get_record(number)).state == "final":
                known[number] = FinalRound(
                    replace(record, participants=[]), len(record.participants)
                )
        previous: Vector | None = None
        for number in round_numbers:
            if number not in known or known[number].labeled_fraction is not None:
                previous = None
                continue
            if (labels := self._fetch_labels(number) if previous is None else previous) is None:
                continue
            previous = self._fetch_labels(number - 1) if number > 1 else None
            settings = self._client.get_settings(number).settings
            is_comparable = previous is not None and (
                self._client.get_settings(number - 1).settings.task == settings.task
            )
            known[number] = known[number]._replace(
                labeled_fraction=float(np.mean(labels != ABSTAIN)),
                changed_fraction=float(np.mean(labels != previous)) if is_comparable else None,
                accuracy=_read_accuracy(settings, number, labels),
            )

    def _fetch_labels(self, round_number: int) -> Vector | None:
        """Return None if the labels of `round_number` are lost."""
        try:
            return self._client.get_labels(round_number)
        except ApiError as error:
            if error.code != "lost":
                raise
            return None


def _read_accuracy(settings: Settings, round_number: int, labels: Vector) -> FleetAccuracy | None:
    if not settings.has_accuracy_probes:
        return None
    averaged_labels = labels[settings.first_averaged_probe :]
    return decode_accuracy(round_number, averaged_labels, settings.class_count)
