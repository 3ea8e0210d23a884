"""Describes a round to clients."""

from typing import NamedTuple

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import AbortedAttempt, CohortParticipation, Key, RoundRecord, Table
from tallynet.protocol.placement.task_graph import TaskGraph
from tallynet.protocol.records.decision import Abort
from tallynet.protocol.records.progress import Progress
from tallynet.protocol.records.serialization import decode_value, encode_value

_FINAL_TIME_KEY = Key(Table.CONFIRMATIONS, 2)  # formats 4 to 6 have another row at number 1


class RoundSpan(NamedTuple):
    round_number: int
    seconds: float  # from its opening to its decision
    vote_count: int


def build_final_record(history: History, round_number: int) -> RoundRecord:
    decision, final = history.get_final(round_number)
    epoch = history.build_epoch(decision.height)
    graph = TaskGraph(epoch.settings, epoch.layout, history.has_sum_stage(round_number))
    cohorts = {
        cohort: CohortParticipation(len(indices & final.participants), len(indices))
        for cohort, indices in epoch.registry.cohorts.items()
    }
    return RoundRecord(
        round=round_number,
        state="final",
        attempt=decision.attempt,
        aborted_attempts=_list_aborted_attempts(history, round_number),
        registered_count=len(epoch.registry.members),
        participants=final.participants.build_array().tolist(),
        labels_digest=final.labels_digest.hex(),
        tally_digest=final.tally_digest.hex(),
        count_exponents_digest=final.count_exponents_digest.hex() or None,
        tally_part_starts=graph.tally_part_starts,
        tally_digest_radix=epoch.settings.gather_radix,
        cohorts=cohorts,
        absent_cohorts=sorted(name for name, item in cohorts.items() if not item.participant_count),
        height=decision.height,
        decision_hash=decision.compute_hash().hex(),
        opened_time=_find_recorded_opened_time(history, round_number),
        quorum_time=decision.quorum_time,
        proposed_time=decision.proposed_unix_ms / 1000 or None,
    )


def build_current_record(
    history: History, disk: Disk, height: int, is_sealed: bool, progress: Progress
) -> RoundRecord:
    epoch = history.load_epoch(height)
    return RoundRecord(
        round=epoch.round_number,
        state="sealed" if is_sealed else "open",
        attempt=epoch.attempt,
        aborted_attempts=_list_aborted_attempts(history, epoch.round_number),
        registered_count=len(epoch.registry.members),
        progress=progress,
        opened_time=find_opened_time(history, disk, epoch.round_number),
    )


def store_final_time(disk: Disk, round_number: int, unix_time: float) -> None:
    disk.write_row(_FINAL_TIME_KEY, encode_value((round_number, round(1000 * unix_time))))


def read_final_unix_ms(disk: Disk, round_number: int) -> int:
    """Return when this peer saw the confirmations of that round end, or 0."""
    row = disk.read_row(_FINAL_TIME_KEY)
    stored_round, unix_ms = (0, 0) if row is None else decode_value(row, tuple[int, int])
    return unix_ms if stored_round == round_number else 0


def find_opened_time(history: History, disk: Disk, round_number: int) -> float | None:
    """Return when the round before `round_number`, which is not final, became final."""
    if round_number < 1:
        return None
    unix_ms = read_final_unix_ms(disk, round_number - 1)
    return unix_ms / 1000 or _find_previous_decision_time(history, round_number)


def list_round_spans(history: History, round_numbers: range) -> list[RoundSpan]:
    spans = []
    for number in round_numbers:
        decision, final = history.get_final(number)
        if (opened_time := _find_recorded_opened_time(history, number)) is not None:
            seconds = decision.proposed_unix_ms / 1000 - opened_time
            spans.append(RoundSpan(number, seconds, len(final.participants)))
    return spans


def _find_recorded_opened_time(history: History, round_number: int) -> float | None:
    """A proposer that has returned during the round has seen it open too late."""
    decision = history.get_final(round_number)[0]
    if decision.opened_unix_ms and decision.quorum_time is not None:
        return min(decision.opened_unix_ms / 1000, decision.quorum_time)
    return _find_previous_decision_time(history, round_number)


def _find_previous_decision_time(history: History, round_number: int) -> float | None:
    decision = history.get_decision(history.list_heights(round_number).start - 1)
    return decision.proposed_unix_ms / 1000 or None


def _list_aborted_attempts(history: History, round_number: int) -> list[AbortedAttempt]:
    decisions = map(history.get_decision, history.list_abort_heights(round_number))
    return [
        AbortedAttempt(decision.attempt, decision.outcome.reason)
        for decision in decisions
        if isinstance(decision.outcome, Abort)
    ]
