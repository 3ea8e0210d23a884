"""The registered peers at one height."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from functools import cached_property, lru_cache

from msgspec.structs import replace

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Member, Removal, Settings
from tallynet.wording import format_count


def compute_share(count: int, percent: int) -> int:
    """Return ceil(count * percent / 100) in integer arithmetic, so that all peers agree on it."""
    return (count * percent + 99) // 100


class Registry:
    def __init__(self, members: tuple[Member, ...], removed: frozenset[int] = frozenset()) -> None:
        self.members: Mapping[int, Member] = {member.index: member for member in members}
        self.removed = removed
        self.indices = PeerSet.from_indices(self.members)

    @cached_property
    def cohorts(self) -> Mapping[str, PeerSet]:
        indices = defaultdict(list)
        for member in self.members.values():
            indices[member.cohort].append(member.index)
        return {cohort: PeerSet.from_indices(indices[cohort]) for cohort in sorted(indices)}

    def is_unused_index(self, index: int) -> bool:
        return index not in self.members and index not in self.removed

    def names_other_key(self, removal: Removal) -> bool:
        """Return whether `removal` is meant for another key than the one that has its index."""
        member = self.members.get(removal.index)
        return member is not None and removal.public_key not in (b"", member.public_key)

    def apply_changes(
        self,
        joins: Iterable[Member],
        removals: Iterable[Removal],
        uplinks: Mapping[int, int] | None = None,
    ) -> "Registry":
        removed = self.removed | {removal.index for removal in removals}
        members = {m.index: m for m in (*self.members.values(), *joins) if m.index not in removed}
        for index, uplink_kbps in (uplinks or {}).items():
            if index in members:
                members[index] = replace(members[index], uplink_kbps=uplink_kbps)
        return build_registry(tuple(members.values()), removed)

    def compute_quorum(self, settings: Settings) -> int:
        return compute_share(len(self.members), settings.quorum_percent)

    def find_shortfall(self, participants: PeerSet, settings: Settings) -> str | None:
        """Return why `participants` cannot make a round final, or None if they can."""
        vote_count, quorum = len(participants & self.indices), self.compute_quorum(settings)
        if vote_count < quorum:
            peers = format_count(len(self.members), "peer")
            verb = "has" if vote_count == 1 else "have"
            return f"{vote_count:,} of {peers} {verb} voted; the quorum is {quorum:,}"
        for cohort, indices in self.cohorts.items():
            minimum = compute_share(len(indices), settings.cohort_minimum_percent)
            if (vote_count := len(participants & indices)) < minimum:
                votes = format_count(vote_count, "vote")
                return f"cohort {cohort!r} has {votes}; its minimum is {minimum:,}"
        return None


@lru_cache(maxsize=4)
def build_registry(members: tuple[Member, ...], removed: frozenset[int] = frozenset()) -> Registry:
    """Return equal registries as one object, which `build_placement` uses as a cache key."""
    return Registry(members, removed)
