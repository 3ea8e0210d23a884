"""The state of an open round, as the proposer reports it to every peer."""

from msgspec import Struct


class Progress(Struct, frozen=True):
    """Why the current round is not final yet, as far as this peer knows."""

    vote_count: int
    quorum: int
    reachable_count: int | None  # None until the proposer has reported it
    reason: str
