"""Checks that a round counts each running phone and outbound-only peer that votes in time."""

from benchmarks.fault_check.history import FleetHistory
from benchmarks.harness.checks.safety import Violations
from benchmarks.harness.history import Exchange

# A voter that has had a fault needs this long to catch up, and to find its leaders or a gateway.
RECOVERY_SECONDS = 20
SUBMIT_MARGIN_SECONDS = 0.5
# A leader with one of these "can cost the round the votes of the peers that it leads".
LEADER_FAULT_KINDS = ("partial_link", "packet_loss")


def find_leaders(history: FleetHistory, peer: int, start: float, stop: float) -> set[int]:
    """Return the leaders that `peer` has named. A phone names none, so any may be its leader."""
    is_phone, first_leaders, leaders = peer in history.scenario.running_phones, {}, set()
    for event in history.events["leader"]:
        if event["time"] <= stop and (is_phone or event["peer"] == peer):
            if event["time"] < start:
                first_leaders[event["peer"]] = event["leader"]
            else:
                leaders.add(event["leader"])
    return leaders.union(first_leaders.values())


def list_timely_votes(history: FleetHistory) -> list[Exchange]:
    """Return the votes of undisturbed voters that their peers took within the straggler timeout."""
    scenario, votes = history.scenario, []
    for vote in filter(_is_taken_vote, history.exchanges):
        number, peer, record = vote.round, vote.peer, history.records.get(vote.round)
        if record is None or not scenario.server_count <= peer < scenario.running_phones.stop:
            continue
        quorum_time = history.get_quorum_time(number)
        interval = quorum_time - RECOVERY_SECONDS, history.correct_time(record["proposed_time"])
        leaders = find_leaders(history, peer, *interval)
        if peer not in history.get_registered_peers(number) or any(
            fault.peer == peer or (fault.peer in leaders and fault.kind in LEADER_FAULT_KINDS)
            for fault in history.list_faults(*interval)
        ):
            continue
        timeout = history.chain.get_settings(number)["straggler_timeout_seconds"]
        deadline = quorum_time + timeout - SUBMIT_MARGIN_SECONDS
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
