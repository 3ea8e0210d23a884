"""Checks of promise 3, of the meaning of each refusal, and of the votes that must be counted."""

import math

from benchmarks.harness.checks.safety import Violations
from benchmarks.harness.history import Exchange, History
from benchmarks.harness.workload import DISK_ACTIONS

RETAINED_ROUND_COUNT = 100
# A restarted peer's vote must count if the peer takes it this long before the last submit.
RESTART_MARGIN_SECONDS = 1.0


def is_counted(history: History, vote: Exchange) -> bool:
    return history.counted_variants.get(vote.round, {}).get(vote.peer) == vote.variant


def check_acknowledgements(history: History) -> Violations:
    acknowledged_digests: dict[tuple[int, int, int], str | None] = {}
    for exchange in history.select_replies("vote"):
        body, attempt = exchange.body, exchange.body["attempt"]
        expected = exchange.round, exchange.peer, exchange.digest
        if (body["round"], body["peer"], body["digest"]) != expected:
            yield "acknowledgement_of_other_vote", exchange.describe_request()
        slot = exchange.round, attempt, exchange.peer
        if acknowledged_digests.setdefault(slot, exchange.digest) != exchange.digest:
            yield "two_vectors_acknowledged", exchange.describe_request()
        if (record := history.records.get(exchange.round)) is None:
            continue
        is_aborted = any(entry["attempt"] == attempt for entry in record["aborted_attempts"])
        if not is_aborted and not (attempt == record["attempt"] and is_counted(history, exchange)):
            yield "acknowledged_vote_lost", exchange.describe_request()
    for round_number, record in history.records.items():
        attempts = [entry["attempt"] for entry in record["aborted_attempts"] if entry["reason"]]
        if attempts != list(range(1, record["attempt"])):
            yield "abort_not_recorded", f"round {round_number}: {record['aborted_attempts']}"


def check_refusals(history: History) -> Violations:
    """A 409 has no effect, and each of its codes states a fact."""
    tolerance = history.clock_tolerance
    submit_times = {number: history.get_last_submit_time(number) for number in history.records}
    for refusal in history.select_replies("vote", 409):
        code, others = (
            refusal.body["code"],
            history.submissions.get((refusal.round, refusal.peer), []),
        )
        if code == "round_not_open":
            answered = [
                e for e in others if e.status in (200, 202) and e.variant == refusal.variant
            ]
            if any(_precedes_in_process(history, other, refusal) for other in answered):
                yield "pending_vote_refused", refusal.describe_request()
        elif code == "vote_unknown":
            if _was_acknowledged_with_this_disk(history, refusal):
                yield "counted_vote_refused", refusal.describe_request()
        elif is_counted(history, refusal):
            yield "counted_vote_refused", refusal.describe_request()
        if (
            code == "round_closed"
            and refusal.reply_time < submit_times.get(refusal.round, 0) - tolerance
        ):
            yield "closed_before_final", refusal.describe_request()
        if code == "already_voted" and not any(
            other.digest != refusal.digest and other.request_time < refusal.reply_time
            for other in others
        ):
            yield "refused_without_conflict", refusal.describe_request()


def _precedes_in_process(history: History, first: Exchange, second: Exchange) -> bool:
    faults = history.list_faults(first.request_time, second.reply_time)
    has_restarted = any(fault.kind == "down" and fault.peer == first.peer for fault in faults)
    return first.reply_time < second.request_time and not has_restarted


def _was_acknowledged_with_this_disk(history: History, vote: Exchange) -> bool:
    loss_times = [
        fault.begin_time
        for fault in history.faults
        if fault.peer == vote.peer and fault.kind in DISK_ACTIONS
    ]
    return any(
        (other.status, other.variant) == (200, vote.variant)
        and other.reply_time < vote.request_time
        and not any(other.request_time < time < vote.reply_time for time in loss_times)
        for other in history.submissions.get((vote.round, vote.peer), [])
    )


def check_inclusion(history: History) -> Violations:
    """No round is made faster by closing without a peer that runs and votes in time."""
    workload = history.workload
    for number, record in history.records.items():
        if number not in workload.inclusive_rounds:
            continue
        offsets, undisturbed = (
            workload.get_submit_times(number),
            history.find_undisturbed_peers(number),
        )
        absent = history.get_registered_peers(number).difference(record["participants"])
        if peers := sorted(p for p in absent & undisturbed if not math.isnan(offsets[p])):
            yield "undisturbed_vote_missing", f"round {number}: {len(peers)} peers, {peers[:10]}"
        deadline = history.get_last_submit_time(number) - RESTART_MARGIN_SECONDS
        restarted = history.find_undisturbed_peers(number, ("down", "starting")) - undisturbed
        stopped = {f.peer for f in history.list_faults(deadline, history.final_times[number])}
        for peer in sorted(absent & restarted - stopped):
            yield "restarted_vote_missing", f"round {number}, peer {peer}"


def is_offline_in_abort(history: History, vote: Exchange) -> bool:
    """Return whether only other peers can have moved this acknowledged vote to the last attempt.

    Its attempt was aborted, and its voter was down from the first reply of a later attempt until
    the round was final.
    """
    attempt = vote.body["attempt"]
    if attempt >= history.records.get(vote.round, {}).get("attempt", 0):
        return False
    final_time = history.final_times[vote.round]
    start_time = history.attempt_times.get((vote.round, attempt + 1), final_time)
    return history.is_down(vote.peer, start_time, final_time)


def check_recovered_votes(history: History) -> Violations:
    for number in history.records.keys() & history.workload.recovering_rounds:
        votes = [vote for vote in history.select_replies("vote") if vote.round == number]
        if not any(is_offline_in_abort(history, vote) for vote in votes):
            yield "abort_not_exercised", f"round {number}: no offline voter in an aborted attempt"
        for vote in votes:
            if not is_counted(history, vote):
                yield "vote_not_recovered", vote.describe_request()


CHECKS = (check_acknowledgements, check_refusals, check_inclusion, check_recovered_votes)
