"""Describes a round to clients."""

from tallynet.protocol.chain.history import History
from tallynet.protocol.interface import AbortedAttempt, CohortParticipation, RoundRecord
from tallynet.protocol.records.decision import Abort
from tallynet.protocol.records.progress import Progress


def build_final_record(history: History, round_number: int) -> RoundRecord:
    decision, final = history.get_final(round_number)
    epoch = history.build_epoch(decision.height)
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
        participants=list(final.participants),
        labels_digest=final.labels_digest.hex(),
        tally_digest=final.tally_digest.hex(),
        count_exponents_digest=final.count_exponents_digest.hex() or None,
        tally_part_starts=epoch.graph.tally_part_starts,
        tally_digest_radix=epoch.settings.gather_radix,
        cohorts=cohorts,
        absent_cohorts=sorted(name for name, item in cohorts.items() if not item.participant_count),
        height=decision.height,
        decision_hash=decision.compute_hash().hex(),
        opened_time=find_opened_time(history, round_number),
        quorum_time=decision.quorum_time,
        proposed_time=decision.proposed_unix_ms / 1000 or None,
    )


def build_current_record(
    history: History, height: int, is_sealed: bool, progress: Progress
) -> RoundRecord:
    epoch = history.load_epoch(height)
    return RoundRecord(
        round=epoch.round_number,
        state="sealed" if is_sealed else "open",
        attempt=epoch.attempt,
        aborted_attempts=_list_aborted_attempts(history, epoch.round_number),
        registered_count=len(epoch.registry.members),
        progress=progress,
        opened_time=find_opened_time(history, epoch.round_number),
    )


def find_opened_time(history: History, round_number: int) -> float | None:
    """Return when the decision that opened the round was proposed."""
    if round_number < 1:
        return None
    decision = history.get_decision(history.list_heights(round_number).start - 1)
    return decision.proposed_unix_ms / 1000 or None


def _list_aborted_attempts(history: History, round_number: int) -> list[AbortedAttempt]:
    decisions = map(history.get_decision, history.list_heights(round_number)[:-1])
    return [
        AbortedAttempt(decision.attempt, decision.outcome.reason)
        for decision in decisions
        if isinstance(decision.outcome, Abort)
    ]
