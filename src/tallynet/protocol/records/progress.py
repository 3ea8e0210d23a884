"""The state of an open round, as the proposer reports it to every peer."""

from msgspec import Struct


class Progress(Struct, frozen=True):
    """Why the current round is not final yet, as far as this peer knows."""

    vote_count: int
    quorum: int
    reachable_count: int | None  # None until it is known
    reason: str


def describe_missing_quorum(reachable_count: int, quorum: int) -> str:
    subject = "1 peer is" if reachable_count == 1 else f"{reachable_count:,} peers are"
    return f"{subject} reachable; a decision needs {quorum:,}"
