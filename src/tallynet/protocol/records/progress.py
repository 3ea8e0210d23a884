"""The state of an open round, as the proposer reports it to every peer."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from tallynet.consensus.quorum import Responders
from tallynet.protocol.genesis import Settings
from tallynet.protocol.records.registry import Registry

UnixTime = Annotated[float, Meta(ge=0, le=2**53)]
# What only a proposer finds out, and no count shows.
Obstacle = Literal["no_quorum", "no_storage_quorum", "cohort_minimum"]
_UNTRUSTED_QUORUM = "too few of the reachable peers can vouch for their disks"


class Progress(Struct, frozen=True, omit_defaults=True):
    """Why the current round is not final yet, as far as this peer knows."""

    vote_count: int
    quorum: int
    reachable_count: int | None  # of the peers that are not intermittent; None until it is known
    reason: str
    # By the proposer's clock. The first is set only where the quorum needs intermittent peers, the
    # second once the round has waited for the participation target.
    estimated_quorum_time: UnixTime | None = None
    quorum_time: UnixTime | None = None
    # Whether the votes of all intermittent peers would still not end the wait for votes.
    needs_always_on_votes: bool = False
    unreachable: tuple[int, ...] = ()  # the lowest indices, while the heartbeats show no quorum
    # Both are set while the round is decided, and waits for confirmations.
    confirmation_count: int | None = None
    confirmation_quorum: int | None = None
    obstacle: Obstacle | None = None


def describe_untrusted_quorum(responders: Responders, has_conflict: bool) -> str:
    if has_conflict:
        return (
            f"{_UNTRUSTED_QUORUM} (a server that was resumed from a snapshot has proposed "
            "two decisions, and they cannot tell which one was chosen)"
        )
    counts = {
        "lost, damaged, moved or restored": len(responders.wiped),
        "restarted": len(responders.restarted),
    }
    details = "; ".join(f"{name}: {count:,}" for name, count in counts.items() if count)
    return f"{_UNTRUSTED_QUORUM} ({details})"


def describe_missing_quorum(reachable_count: int, registry: Registry, settings: Settings) -> str:
    subject = "1 peer is" if reachable_count == 1 else f"{reachable_count:,} peers are"
    if (acceptor_count := len(registry.acceptors)) < len(registry.members):
        verb = "is" if reachable_count == 1 else "are"
        subject = f"{reachable_count:,} of {acceptor_count:,} always-on peers {verb}"
    return f"{subject} reachable; a decision needs {registry.compute_decision_quorum(settings):,}"
