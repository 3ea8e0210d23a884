"""Turns a snapshot into the page. Its size does not grow with the number of peers or cohorts."""

import itertools
import time
from collections.abc import Sequence
from typing import NamedTuple

from tallynet.dashboard.snapshot import SHOWN_ROUND_COUNT, FinalRound, Snapshot
from tallynet.html_templates import load_template
from tallynet.runtime.api.bodies import Attendance, CohortAttendance
from tallynet.runtime.api.remedies import HEALTHY_CAUSES, describe_wait

SHOWN_COHORT_COUNT = 12
SHOWN_RANGE_COUNT = 6  # of peer indices, in one list


class CohortHistory(NamedTuple):
    name: str
    shares: dict[int, float]  # of its registered peers that voted, by round; newest first
    mean_share: float


class RoundTimes(NamedTuple):
    seconds_to_quorum: float
    seconds_after_quorum: float


def render_page(snapshot: Snapshot | None, error: str | None) -> str:
    """With `error`, `snapshot` is the last one that could be read."""
    if snapshot is None:
        return _TEMPLATE.render(snapshot=None, error=error)
    status, attendance = snapshot.status, snapshot.attendance
    vote_count, reachable_count = status.progress.vote_count, status.progress.reachable_count
    is_healthy = status.cause in HEALTHY_CAUSES
    if attendance is not None:  # it is newer than the status
        cohorts = attendance.cohorts.values()
        if attendance.is_voting:
            vote_count = sum(cohort.vote_count for cohort in cohorts)
        if is_healthy:  # otherwise the alert states the count of the status
            reachable_count = status.always_on_count - sum(len(c.unreachable) for c in cohorts)
    quorum = status.progress.quorum
    is_wait_current = (vote_count < quorum) == (status.progress.vote_count < quorum)
    times = {item.record.round: _compute_times(item) for item in snapshot.final_rounds}
    return _TEMPLATE.render(
        snapshot=snapshot,
        error=error,
        age_seconds=time.time() - snapshot.read_time,
        is_healthy=is_healthy,
        wait_description=describe_wait(status, snapshot.read_time) if is_wait_current else "",
        vote_count=vote_count,
        reachable_count=reachable_count,
        missing_cohorts=_list_missing_cohorts(attendance),
        cohort_histories=_list_cohort_histories(snapshot.final_rounds),
        times=times,
        longest_seconds=max((sum(item) for item in times.values() if item), default=0) or 1,
    )


def format_indices(indices: Sequence[int]) -> str:
    """Return the first ranges of the ascending `indices`, and the number of the others."""
    runs = itertools.groupby(enumerate(indices), key=lambda item: item[1] - item[0])
    parts, shown_count = [], 0
    for _, run in itertools.islice(runs, SHOWN_RANGE_COUNT):
        values = [index for _, index in run]
        parts.append(f"{values[0]}–{values[-1]}" if len(values) > 1 else str(values[0]))
        shown_count += len(values)
    hidden_count = len(indices) - shown_count
    return ", ".join(parts) + (f" and {hidden_count:,} more" if hidden_count else "")


def _compute_times(final_round: FinalRound) -> RoundTimes | None:
    record = final_round.record
    if record.opened_time is None or record.quorum_time is None or record.proposed_time is None:
        return None
    # Two proposers' clocks can disagree.
    seconds_to_quorum = max(0.0, record.quorum_time - record.opened_time)
    return RoundTimes(seconds_to_quorum, record.proposed_time - record.quorum_time)


def _list_missing_cohorts(attendance: Attendance | None) -> list[tuple[str, CohortAttendance]]:
    """Return the cohorts that lack a vote or a peer, the worst first.

    The order alternates between the lowest share of votes and the highest of unreachable peers.
    """
    if attendance is None:
        return []
    cohorts = [
        (name, cohort)
        for name, cohort in attendance.cohorts.items()
        if cohort.unreachable or (cohort.not_voted and attendance.is_voting)
    ]
    by_votes = sorted(cohorts, key=lambda item: _rank_cohort(item[1]))
    by_outage = sorted(cohorts, key=lambda item: _rank_cohort(item[1])[::-1])
    return list(
        dict(item for pair in zip(by_votes, by_outage, strict=True) for item in pair).items()
    )


def _rank_cohort(cohort: CohortAttendance) -> tuple[float, float]:
    peer_count = cohort.registered_count
    return cohort.vote_count / peer_count, -len(cohort.unreachable) / peer_count


def _list_cohort_histories(final_rounds: Sequence[FinalRound]) -> list[CohortHistory]:
    """Return the cohorts of the newest round, by the lower of their newest and their mean share."""
    histories = []
    for name in final_rounds[0].record.cohorts if final_rounds else ():
        shares = {
            item.record.round: cohort.participant_count / cohort.registered_count
            for item in final_rounds
            if (cohort := item.record.cohorts.get(name)) is not None
        }
        histories.append(CohortHistory(name, shares, sum(shares.values()) / len(shares)))
    return sorted(histories, key=_rank_history)


def _rank_history(history: CohortHistory) -> tuple[float, float]:
    newest_share = next(iter(history.shares.values()))
    return min(newest_share, history.mean_share), history.mean_share


_TEMPLATE = load_template(
    "tallynet.dashboard", "page.html", {"indices": format_indices, "number": "{:,}".format}
)
_TEMPLATE.globals.update(cohort_limit=SHOWN_COHORT_COUNT, round_limit=SHOWN_ROUND_COUNT)
