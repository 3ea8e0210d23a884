"""Checks that an acknowledged vote survives an abort, also if its voter stays offline."""

from collections.abc import Iterator
from typing import NamedTuple

from benchmarks.fault_check.history import FleetHistory
from benchmarks.harness.checks.safety import Violations

UPLOAD_SECONDS = 3  # before its acknowledgement, a vote's fragments are on their way
RETURN_SECONDS = 5  # a server that has had a fault needs this long to answer a poll


class Acknowledgement(NamedTuple):
    round: int
    voter: int
    time: float


def list_acknowledgements(history: FleetHistory) -> Iterator[Acknowledgement]:
    for reply in history.select_replies("vote"):
        yield Acknowledgement(reply.round, reply.peer, reply.reply_time)
    visits = [event for event in history.events["java"] if event.get("outcome") == "VOTED"]
    for event in history.select_certified_requests("RCPT") + visits:
        yield Acknowledgement(event["round"], event["voter"], event["time"])


def list_omitted_votes(history: FleetHistory) -> list[Acknowledgement]:
    """Return the first acknowledgement of each registered voter that its final round lacks."""
    votes: dict[tuple[int, int], Acknowledgement] = {}
    for vote in list_acknowledgements(history):
        final = history.chain.finals.get(vote.round)
        if final and vote.voter in final.registered - final.participants:
            votes.setdefault(vote[:2], vote)
    return list(votes.values())


def find_missing_holders(history: FleetHistory, vote: Acknowledgement) -> set[int]:
    """Return the servers that may have missed the vote, lost it, or missed the last inventory.

    That inventory begins after the round has its quorum, and after its last abort.
    """
    final = history.chain.finals[vote.round]
    close_time = max(history.get_quorum_time(vote.round), *history.list_abort_times(vote.round))
    faults = history.list_faults(vote.time - UPLOAD_SECONDS - RETURN_SECONDS, vote.time)
    faults += history.list_faults(close_time - RETURN_SECONDS, final.proposed_time)
    later_faults = history.list_faults(vote.time, final.proposed_time)
    faults += [fault for fault in later_faults if fault.kind in ("wipe", "rollback")]
    return {fault.peer for fault in faults} & history.get_servers(vote.round)


def check_survival(history: FleetHistory) -> Violations:
    for vote in list_omitted_votes(history):
        if not history.list_abort_times(vote.round):
            yield "acknowledged_vote_lost", str(vote)
            continue
        missing = find_missing_holders(history, vote)
        server_count = len(history.get_servers(vote.round))
        if len(missing) <= history.scenario.count_tolerated_losses(server_count):
            yield "vote_not_recovered", f"{vote}; servers with faults: {sorted(missing)}"


CHECKS = (check_survival,)
