"""Says why the open round is not final, from the most local cause to the most general one."""

from msgspec.structs import replace

from tallynet.protocol.attempt import Attempt
from tallynet.protocol.genesis import Settings
from tallynet.protocol.interface import Cause
from tallynet.protocol.records.progress import (
    Progress,
    describe_missing_quorum,
)
from tallynet.protocol.records.registry import Registry
from tallynet.protocol.records.vote_counter import VoteCounter
from tallynet.protocol.replication.finality import Finality
from tallynet.protocol.roles.maintenance.heartbeats import Heartbeats

DIVERGENCE_REASON = (
    "the peers around this one have another chain of decisions, as after a restore from a backup"
)
MISSING_LABELS_REASON = (
    "this peer has lost labels that the next round needs, and no other peer has sent them yet; if "
    "none has them, a quorum aborts the attempt and continues without them"
)


def diagnose_round(
    attempt: Attempt | None,
    heartbeats: Heartbeats,
    registry: Registry,
    settings: Settings,
    is_write_stalled: bool,
    is_diverged: bool,
    is_registered: bool,
    finality: Finality,
) -> tuple[Cause, Progress]:
    """The heartbeats take precedence over the proposer's report, which outlives its sender."""
    report = None if attempt is None else attempt.round_status
    votes = VoteCounter(registry, settings) if attempt is None else attempt.reported_votes
    vote_count = 0 if attempt is None else _count_known_votes(attempt)
    reachable_count = heartbeats.reachable_count
    decision_quorum = registry.compute_decision_quorum(settings)
    cause: Cause = "waiting_for_votes"
    if report is not None and report.progress.vote_count >= votes.vote_count:
        lacks_always_on = report.progress.needs_always_on_votes
    else:
        lacks_always_on = votes.needs_always_on_votes
    if len(registry.acceptors) < registry.compute_target(settings) and not lacks_always_on:
        cause = "waiting_for_intermittent_peers"
    if is_write_stalled:
        cause, reachable_count = "storage_failing", 0
        reason = "this peer is waiting for its disk, and does not answer other peers"
    elif is_diverged:
        cause, reason = "diverged", DIVERGENCE_REASON
    elif not is_registered:
        cause, reason = "not_registered", "this peer is not registered"
    elif attempt is None:
        cause, reason = "catching_up", MISSING_LABELS_REASON
    elif heartbeats.is_isolated:
        cause, reason = "isolated", "this peer reaches no peer that accepts connections"
    elif reachable_count is not None and heartbeats.lacks_quorum:
        cause, reason = "no_quorum", describe_missing_quorum(reachable_count, registry, settings)
    elif not attempt.is_ready:
        cause = "catching_up"
        reason = "this peer is waiting for a quorum to confirm the newest decision"
        reason = "; ".join(filter(None, (reason, attempt.describe_disk())))
    elif heartbeats.quorum_reason and (report is None or finality.unconfirmed_decision is not None):
        cause, reason = "no_quorum", heartbeats.quorum_reason
    elif finality.unconfirmed_decision is not None:
        cause = "waiting_for_confirmations"
        reason = (
            f"the votes are counted, and {finality.confirmation_count:,} of "
            f"{len(finality.confirming_peers):,} peers have confirmed the result; it needs "
            f"{finality.required_count:,}"
        )
        if finality.missing_opening_count > 0 and not finality.has_majority:
            reason += (
                f", and {finality.missing_opening_count:,} more of the peers that were registered "
                "when the round opened"
            )
    elif report is None:
        reason = "the round is waiting for votes"
        if not votes.vote_count:
            reason += "; no count has reached this peer"
        elif registry.compute_quorum(settings) <= vote_count < registry.compute_target(settings):
            target = registry.compute_target(settings)
            reason = f"the round has its quorum, and stays open for the target of {target:,} votes"
    else:
        cause = "deciding" if report.is_sealed else cause
        progress = replace(
            report.progress, vote_count=vote_count, needs_always_on_votes=lacks_always_on
        )
        return _diagnose_report(progress, cause, reachable_count, decision_quorum)
    quorum, missing = registry.compute_quorum(settings), tuple(heartbeats.first_unreachable_peers)
    progress = Progress(vote_count, quorum, reachable_count, reason, unreachable=missing)
    if votes.vote_count and cause == "waiting_for_votes":
        progress = replace(progress, needs_always_on_votes=lacks_always_on)
    if (participants := finality.unconfirmed_participants) is not None:
        progress = replace(
            progress,
            vote_count=len(participants),
            quorum=finality.vote_quorum,
            confirmation_count=finality.confirmation_count,
            confirmation_quorum=finality.required_count,
        )
    return cause, progress


def _count_known_votes(attempt: Attempt) -> int:
    announced_count = attempt.round_status.progress.vote_count if attempt.round_status else 0
    own_count = int(attempt.voter.admitted_id is not None)
    return max(announced_count, attempt.reported_votes.vote_count, own_count)


def _diagnose_report(
    progress: Progress, default_cause: Cause, heartbeat_count: int | None, decision_quorum: int
) -> tuple[Cause, Progress]:
    """`heartbeat_count` is a quorum or unknown. A partly connected proposer counts too few."""
    if progress.obstacle in ("no_quorum", "no_storage_quorum"):
        return progress.obstacle, progress
    if (progress.reachable_count or decision_quorum) >= decision_quorum:
        return default_cause, progress
    if heartbeat_count is None:
        return "no_quorum", progress
    reason = (
        f"the heartbeats count {heartbeat_count:,} peers, but a proposer counts only "
        f"{progress.reachable_count:,}; some links are down, or peers have just failed"
    )
    return default_cause, replace(progress, reachable_count=heartbeat_count, reason=reason)
