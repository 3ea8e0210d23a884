"""Checks that a round counts each running phone and outbound-only peer that votes in time."""

from benchmarks.fault_check.history import FleetHistory
from benchmarks.harness.checks.safety import Violations
from benchmarks.harness.history import Exchange

# A voter that has had a fault needs this long to catch up, and to find its leaders or a gateway.
RECOVERY_SECONDS = 20
SUBMIT_MARGIN_SECONDS = 0.5
LINK_FAULT_KINDS = ("cut_off", "muted", "isolated")  # they can hide any voter from its leader


def list_timely_votes(history: FleetHistory) -> list[Exchange]:
    """Return the votes of undisturbed voters that their peers took within the straggler timeout."""
    scenario, votes = history.scenario, []
    for vote in filter(_is_taken_vote, history.exchanges):
        number, peer, record = vote.round, vote.peer, history.records.get(vote.round)
        if record is None or not scenario.server_count <= peer < scenario.running_phones.stop:
            continue
        start_time = record["quorum_time"] - RECOVERY_SECONDS
        faults = history.list_faults(start_time, record["proposed_time"])
        if peer not in history.get_registered_peers(number) or any(
            fault.peer == peer or fault.kind in LINK_FAULT_KINDS for fault in faults
        ):
            continue
        timeout = history.chain.get_settings(number)["straggler_timeout_seconds"]
        deadline = record["quorum_time"] + timeout - SUBMIT_MARGIN_SECONDS
        if vote.request_time < deadline:
            votes.append(vote)
    return votes


def _is_taken_vote(exchange: Exchange) -> bool:
    is_taken = exchange.status in (200, 202) or exchange.body.get("code") == "round_closed"
    return exchange.operation == "vote" and is_taken


def check_inclusion(history: FleetHistory) -> Violations:
    for vote in list_timely_votes(history):
        if vote.peer not in history.records[vote.round]["participants"]:
            yield "running_voter_missing", vote.describe_request()


CHECKS = (check_inclusion,)
