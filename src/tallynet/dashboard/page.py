"""Turns a snapshot into the page. Only the complete page grows with the peers and cohorts."""

import itertools
import time
from collections.abc import Sequence
from statistics import fmean
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from tallynet.dashboard.snapshot import SHOWN_ROUND_COUNT, FinalRound, Snapshot
from tallynet.html_templates import load_template
from tallynet.protocol.interface import RoundRecord
from tallynet.runtime.api.bodies import Attendance, CohortAttendance, PeerStatus
from tallynet.runtime.api.diagnosis import (
    HEALTHY_CAUSES,
    WAITING_CAUSES,
    attach_diagnosis,
    record_newer_progress,
)

SHOWN_COHORT_COUNT = 12
SHOWN_RANGE_COUNT = 6  # of peer indices, in one list
COMPLETE_PAGE_NAME = "all"  # it has every cohort and index

_Item = TypeVar("_Item")


class CohortHistory(NamedTuple):
    name: str
    shares: dict[int, float]  # of its registered peers that voted, by round; newest first
    newest_fraction: float | None
    mean_fraction: float
    registered_count: int  # in the newest round
    highest_count: int  # the most that any of the rounds has registered


class RoundTimes(NamedTuple):
    seconds_to_quorum: float
    seconds_to_decision: float
    confirmation_seconds: float


class IndexList(NamedTuple):
    ranges: str
    hidden_count: int


def render_page(snapshot: Snapshot | None, error: str | None, is_complete: bool = False) -> str:
    """With `error`, `snapshot` is the last one that could be read."""
    if snapshot is None:
        return _TEMPLATE.render(snapshot=None, error=error)
    status = attach_diagnosis(_merge_attendance(snapshot), snapshot.read_time)
    is_confirming = status.progress.confirmation_quorum is not None
    records = [snapshot.open_record, *(item.record for item in snapshot.final_rounds)]
    records_by_round = {record.round: record for record in records if record is not None}
    times = {
        item.record.round: _compute_times(item.record, records_by_round.get(item.record.round + 1))
        for item in snapshot.final_rounds
    }
    return _TEMPLATE.render(
        snapshot=snapshot,
        status=status,
        error=error,
        is_confirming=is_confirming,
        age_seconds=time.time() - snapshot.read_time,
        is_reason_current=status.progress.vote_count == snapshot.status.progress.vote_count,
        missing_cohorts=_list_missing_cohorts(snapshot.attendance, is_confirming),
        cohort_histories=[
            history
            for history in _list_cohort_histories(snapshot.final_rounds)
            if history.mean_fraction or history.name not in snapshot.non_voting_cohorts
        ],
        times=times,
        longest_seconds=max((sum(item) for item in times.values() if item), default=0) or 1,
        cohort_limit=None if is_complete else SHOWN_COHORT_COUNT,
        range_limit=None if is_complete else SHOWN_RANGE_COUNT,
    )


def format_indices(indices: Sequence[int], range_limit: int | None) -> IndexList:
    """Return the first `range_limit` ranges of the ascending `indices`."""
    runs = itertools.groupby(enumerate(indices), key=lambda item: item[1] - item[0])
    parts, shown_count = [], 0
    for _, run in itertools.islice(runs, range_limit):
        values = [index for _, index in run]
        parts.append(f"{values[0]}–{values[-1]}" if len(values) > 1 else str(values[0]))
        shown_count += len(values)
    return IndexList(", ".join(parts), len(indices) - shown_count)


def _merge_attendance(snapshot: Snapshot) -> PeerStatus:
    """The attendance is newer than the status. A fault's reason states the status's own counts."""
    status, progress = snapshot.status, snapshot.status.progress
    if snapshot.attendance is None or status.cause not in HEALTHY_CAUSES:
        return status
    cohorts = snapshot.attendance.cohorts.values()
    reachable_count = status.always_on_count - sum(len(item.unreachable) for item in cohorts)
    progress = replace(progress, reachable_count=reachable_count)
    if snapshot.attendance.is_voting and status.cause in WAITING_CAUSES:
        progress = replace(progress, vote_count=sum(item.vote_count for item in cohorts))
    return record_newer_progress(status, progress, snapshot.read_time)


def _compute_times(record: RoundRecord, next_record: RoundRecord | None) -> RoundTimes | None:
    """A round is final when the next one opens."""
    if record.opened_time is None or record.quorum_time is None or record.proposed_time is None:
        return None
    final_time = (next_record and next_record.opened_time) or record.proposed_time
    times = (record.opened_time, record.quorum_time, record.proposed_time, final_time)
    # Two proposers' clocks can disagree.
    return RoundTimes(*(max(0.0, end - start) for start, end in itertools.pairwise(times)))


def _list_missing_cohorts(
    attendance: Attendance | None, is_confirming: bool
) -> list[tuple[str, CohortAttendance]]:
    """Return the cohorts that lack a vote or a peer, the worst first.

    The order alternates between the lowest share of votes and the highest of unreachable peers.
    """
    if attendance is None:
        return []
    is_voting = attendance.is_voting and not is_confirming
    cohorts = [
        (name, cohort)
        for name, cohort in attendance.cohorts.items()
        if cohort.unreachable or cohort.not_confirmed or (cohort.not_voted and is_voting)
    ]
    by_votes = sorted(cohorts, key=lambda item: _rank_cohort(item[1]))
    by_outage = sorted(cohorts, key=lambda item: _rank_cohort(item[1])[::-1])
    return list(dict(_interleave_orders(by_votes, by_outage)).items())


def _interleave_orders(first: list[_Item], second: list[_Item]) -> list[_Item]:
    return [item for pair in zip(first, second, strict=True) for item in pair]


def _rank_cohort(cohort: CohortAttendance) -> tuple[float, float]:
    peer_count = cohort.registered_count
    present_count = (
        peer_count - len(cohort.not_confirmed) if cohort.not_confirmed else cohort.vote_count
    )
    return present_count / peer_count, -len(cohort.unreachable) / peer_count


def _list_cohort_histories(final_rounds: Sequence[FinalRound]) -> list[CohortHistory]:
    """Return the cohorts of any of `final_rounds`, the worst first.

    The order alternates between the lowest share and the largest fall. In a round that does not
    register a cohort, it has no share.
    """
    shares: dict[str, dict[int, float]] = {}
    highest_counts: dict[str, int] = {}
    for item in final_rounds:
        for name, cohort in item.record.cohorts.items():
            share = cohort.participant_count / cohort.registered_count
            shares.setdefault(name, {})[item.record.round] = share
            highest_counts[name] = max(highest_counts.get(name, 0), cohort.registered_count)
    histories = [
        CohortHistory(
            name,
            values,
            values.get((newest := final_rounds[0].record).round),
            fmean(values.values()),
            newest.cohorts[name].registered_count if name in newest.cohorts else 0,
            highest_counts[name],
        )
        for name, values in shares.items()
    ]
    by_fraction = sorted(
        histories, key=lambda item: min(item.newest_fraction or 0, item.mean_fraction)
    )
    by_fall = sorted(histories, key=_compute_change)
    return list({item.name: item for item in _interleave_orders(by_fraction, by_fall)}.values())


def _compute_change(history: CohortHistory) -> float:
    """Expired peers count as absent, since their expiry raises the share of the others."""
    remaining_fraction = history.registered_count / history.highest_count
    return (history.newest_fraction or 0) * remaining_fraction - history.mean_fraction


_TEMPLATE = load_template("tallynet.dashboard", "page.html", {"number": "{:,}".format})
_TEMPLATE.globals.update(
    round_limit=SHOWN_ROUND_COUNT, complete_page=COMPLETE_PAGE_NAME, format_indices=format_indices
)
