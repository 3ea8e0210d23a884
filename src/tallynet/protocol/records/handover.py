"""What the responders of a poll state about their shares of the network's data."""

from collections.abc import Callable, Iterable
from typing import Annotated, Self

from msgspec import Meta, Struct
from msgspec.structs import replace

from tallynet.consensus.messages import Natural
from tallynet.consensus.peer_set import NO_PEERS, PeerIndex, PeerSet
from tallynet.protocol.records.inventory import Inventory, InventoryWindow, merge_windows

MAX_RANGE_COUNT = 16

# The first and the last round of each range, ascending.
RoundRanges = Annotated[tuple[tuple[Natural, Natural], ...], Meta(max_length=MAX_RANGE_COUNT)]


def merge_ranges(ranges: Iterable[tuple[int, int]]) -> RoundRanges:
    """Return the union. Beyond `MAX_RANGE_COUNT`, the last range also covers the gaps."""
    merged: list[tuple[int, int]] = []
    for first, last in sorted(ranges):
        if merged and (first <= merged[-1][1] + 1 or len(merged) == MAX_RANGE_COUNT):
            merged[-1] = (merged[-1][0], max(merged[-1][1], last))
        else:
            merged.append((first, last))
    return tuple(merged)


def format_ranges(ranges: RoundRanges) -> str:
    texts = (str(first) if first == last else f"{first} to {last}" for first, last in ranges)
    return f"round{'' if ranges[0][0] == ranges[-1][1] else 's'} {', '.join(texts)}"


# Acceptors, each with the servers that it misses.
MissingLinks = tuple[tuple[PeerIndex, PeerSet], ...]


class VersionEvidence(Struct, frozen=True, array_like=True):
    upgraded: PeerSet = NO_PEERS  # responders whose release speaks the next cluster version
    too_old: PeerSet = NO_PEERS  # a responder has refused them: they do not speak the present one

    def __bool__(self) -> bool:
        return bool(self.upgraded or self.too_old)

    def __or__(self, other: "VersionEvidence") -> "VersionEvidence":
        return VersionEvidence(self.upgraded | other.upgraded, self.too_old | other.too_old)


NO_VERSIONS = VersionEvidence()


class TaskEvidence(Struct, frozen=True, array_like=True):
    """Of the announced task. Phones have no position in a subtree, so neither set is converted."""

    voters: PeerSet  # they have told a responder that they are ready for it
    holders: PeerSet  # responders that have its file

    def __or__(self, other: "TaskEvidence | None") -> "TaskEvidence":
        if other is None:
            return self
        return TaskEvidence(self.voters | other.voters, self.holders | other.holders)


class HandoverEvidence(Struct, frozen=True, array_like=True, omit_defaults=True):
    """A responder that is not in a set of peers that lack data has confirmed that it has them.

    An acceptor replies after an fsync, so a confirmation is about its disk. A peer that is no
    responder has confirmed nothing.
    """

    lacking_labels: PeerSet = NO_PEERS  # they miss the labels of a final round
    taking_over: PeerSet = NO_PEERS  # they miss a part of their share
    # What a responder cannot copy while some peer is silent.
    blocked_labels: RoundRanges = ()
    blocked_tallies: RoundRanges = ()
    duplicate_indices: PeerSet = NO_PEERS  # a responder has refused a second key for each
    has_confirmations: bool = False  # `Finality.has_majority` of any responder
    window: InventoryWindow = InventoryWindow()
    lacking_logs: PeerSet = (
        NO_PEERS  # they have lost the disk with which they held a released height
    )
    # An outbound-only responder reaches a parent that has a role in the layout.
    has_present_parent: bool = False
    history_source: Natural | None = None  # a responder is fetching later decisions from it
    lacking_reference: PeerSet = NO_PEERS  # they have not found the labels that votes are coded on
    degraded: PeerSet = NO_PEERS  # they ask for a renewal; see unsummed_votes.py
    versions: VersionEvidence | None = None  # None if it is empty, so that it takes no bytes
    task: TaskEvidence | None = None  # None unless a task is announced
    blocked_task_files: RoundRanges = ()  # the first rounds of their tasks
    missing_links: MissingLinks = ()  # only if the poll has `checks_links`

    @property
    def inventory(self) -> Inventory:
        return self.window.votes

    def __or__(self, other: "HandoverEvidence") -> "HandoverEvidence":
        if other == NO_EVIDENCE:
            return self
        return HandoverEvidence(
            self.lacking_labels | other.lacking_labels,
            self.taking_over | other.taking_over,
            merge_ranges(self.blocked_labels + other.blocked_labels),
            merge_ranges(self.blocked_tallies + other.blocked_tallies),
            self.duplicate_indices | other.duplicate_indices,
            self.has_confirmations or other.has_confirmations,
            merge_windows(self.window, other.window),
            self.lacking_logs | other.lacking_logs,
            self.has_present_parent or other.has_present_parent,
            other.history_source if self.history_source is None else self.history_source,
            self.lacking_reference | other.lacking_reference,
            self.degraded | other.degraded,
            (self.versions or NO_VERSIONS) | other.versions if other.versions else self.versions,
            other.task if self.task is None else self.task | other.task,
            merge_ranges(self.blocked_task_files + other.blocked_task_files),
            tuple(dict(self.missing_links + other.missing_links).items()),
        )

    def convert_sets(self, convert_set: Callable[[PeerSet], PeerSet]) -> Self:
        return replace(
            self,
            lacking_labels=convert_set(self.lacking_labels),
            taking_over=convert_set(self.taking_over),
            lacking_logs=convert_set(self.lacking_logs),
            lacking_reference=convert_set(self.lacking_reference),
            degraded=convert_set(self.degraded),
            versions=self.versions
            and replace(self.versions, upgraded=convert_set(self.versions.upgraded)),
        )


NO_EVIDENCE = HandoverEvidence()
