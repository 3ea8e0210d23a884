"""The registered peers at one height."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import cached_property, lru_cache
from typing import Any

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import compute_fraction as compute_fraction
from tallynet.consensus.quorum import count_decision_quorum
from tallynet.formatting import format_count
from tallynet.protocol.genesis import Genesis, Member, Removal, Settings
from tallynet.protocol.members import PackedMembers
from tallynet.protocol.records.member_table import MemberTable, build_initial_table
from tallynet.protocol.records.phone_changes import PhoneBatch
from tallynet.protocol.versions import VERSION_8
from tallynet.voter_protocol.fields import PUBLIC_KEY_BYTES

# The peers of a cell, and the others that one peer watches or dials. A member takes 250 bytes.
CACHED_MEMBER_COUNT = 256


def _read_no_member(index: int) -> Member:
    raise KeyError(index)


@dataclass(frozen=True)
class Phones:
    # Those that have joined with a signing key, even if they have expired or were removed since.
    # They are in no `MemberTable`, and `read_member` reads their entries from the disk.
    enrolled: PeerSet = NO_PEERS
    expired: PeerSet = NO_PEERS  # of any kind; they are no members until they return
    # Of `enrolled`, and of phones that enroll at later heights.
    cohorts: Mapping[str, PeerSet] = field(default_factory=dict, compare=False)
    read_member: Callable[[int], Member] = _read_no_member


NO_PHONES = Phones()


class _Members(Mapping[int, Member]):
    def __init__(self, table: MemberTable, phones: Phones, indices: PeerSet) -> None:
        self._decode_member = lru_cache(maxsize=CACHED_MEMBER_COUNT)(table.__getitem__)
        self._phones = phones
        self._indices = indices
        self._count = len(indices)
        self._has_phones = bool(phones.enrolled or phones.expired)

    def __getitem__(self, index: int) -> Member:
        if not self._has_phones:  # the table then has exactly `_indices`
            return self._decode_member(index)
        if index not in self:
            raise KeyError(index)
        is_enrolled = index in self._phones.enrolled
        return self._phones.read_member(index) if is_enrolled else self._decode_member(index)

    def __contains__(self, index: Any) -> bool:
        return index >= 0 and index in self._indices

    def __iter__(self) -> Iterator[int]:
        return iter(self._indices)

    def __len__(self) -> int:
        return self._count


class Registry:
    """Immutable. `chain/registries.py` derives that of each height."""

    def __init__(self, members: MemberTable | Iterable[Member], phones: Phones = NO_PHONES) -> None:
        if not isinstance(members, MemberTable):
            members = MemberTable(PackedMembers.pack_members(members))
        self.table = members
        self._phones = phones
        self.removed = members.removed
        removed = members.removed_peers
        self.expired = phones.expired - removed
        self.indices = (members.indices | phones.enrolled) - phones.expired - removed
        # The peers that are not intermittent. They decide, and only they can have a role.
        self.acceptors = members.acceptors
        self.servers = members.servers  # the peers that can be dialled
        self.phones = self.indices - self.acceptors
        self.non_voting = members.non_voting - phones.expired
        self.members: Mapping[int, Member] = _Members(members, phones, self.indices)

    @property
    def has_intermittent_peers(self) -> bool:
        return bool(self.phones)

    @cached_property
    def cohorts(self) -> Mapping[str, PeerSet]:
        table, phones = self.table.cohorts, self._phones.cohorts
        return {
            name: indices
            for name in sorted({*table, *phones})
            if (indices := (table.get(name, NO_PEERS) | phones.get(name, NO_PEERS)) & self.indices)
        }

    def is_unused_index(self, index: int) -> bool:
        return not (index in self.members or index in self.removed or index in self.expired)

    def is_phone(self, index: int) -> bool:
        """Return whether it is a registered or an expired one."""
        return index in self.phones or index in self.expired

    def find_member(self, index: int) -> Member | None:
        """Return a registered member, or an expired phone."""
        if index in self._phones.enrolled and index not in self.removed:
            return self._phones.read_member(index)
        return self.table.get(index)

    def accepts_batch(self, batch: PhoneBatch) -> bool:
        """Return whether `batch` enrolls some phone, and has no index of another device."""
        indices, phones = batch.indices, self._phones
        return not (indices <= phones.enrolled or indices & self.table.indices) and all(
            phones.read_member(index).signing_key == batch.get_key(index)
            for index in indices & phones.enrolled
        )

    def accepts_registration(self, index: int, signing_key: bytes) -> bool:
        """Return whether the entry of `Registrations` returns a phone, or gives it a first key."""
        if (member := self.find_member(index)) is None or not member.is_intermittent:
            return False
        if member.signing_key:
            return not signing_key and index not in self.members
        return len(signing_key) == PUBLIC_KEY_BYTES

    def names_other_key(self, removal: Removal) -> bool:
        """Return whether `removal` is meant for another key than the one that has its index."""
        member = self.find_member(removal.index)
        return member is not None and removal.public_key not in (b"", member.public_key)

    def __eq__(self, other: object) -> bool:
        return (
            isinstance(other, Registry)
            and self._phones == other._phones
            and self.table == other.table
        )

    def __hash__(self) -> int:
        return len(self.members)

    def compute_quorum(self, settings: Settings) -> int:
        """Return how many votes a final round needs."""
        return compute_fraction(len(self.members), settings.quorum_percent)

    def compute_target(self, settings: Settings) -> int:
        """Return how many votes a round stays open for. It is at least the quorum."""
        voter_count = len(self.members) - len(self.non_voting)
        target = compute_fraction(voter_count, settings.target_participation_percent)
        return max(target, self.compute_quorum(settings))

    def compute_cohort_minimum(self, cohort: str, settings: Settings) -> int:
        """Return how many votes of `cohort` a final round needs."""
        voters = self.cohorts[cohort]
        if self.non_voting and settings.cluster_version >= VERSION_8:
            voters -= self.non_voting
        return compute_fraction(len(voters), settings.cohort_minimum_percent)

    def compute_decision_quorum(self, settings: Settings) -> int:
        """Return how many acceptors a decision needs."""
        return count_decision_quorum(len(self.acceptors), settings.quorum_percent)

    def find_shortfall(self, participants: PeerSet, settings: Settings) -> str | None:
        """Return why `participants` cannot make a round final, or None if they can."""
        voters = participants & self.indices
        return self.describe_shortfall(
            len(voters), lambda cohort: len(voters & self.cohorts[cohort]), settings
        )

    def describe_shortfall(
        self, vote_count: int, count_cohort_votes: Callable[[str], int], settings: Settings
    ) -> str | None:
        """Like `find_shortfall`, for the counts of the registered participants."""
        if vote_count < (quorum := self.compute_quorum(settings)):
            return describe_missing_votes(vote_count, len(self.members), quorum)
        for cohort in self.cohorts if settings.cohort_minimum_percent else ():
            minimum = self.compute_cohort_minimum(cohort, settings)
            if (vote_count := count_cohort_votes(cohort)) < minimum:
                votes = format_count(vote_count, "vote")
                return f"cohort {cohort!r} has {votes}; its minimum is {minimum:,}"
        return None


def describe_missing_votes(vote_count: int, peer_count: int, quorum: int) -> str:
    peers, verb = format_count(peer_count, "peer"), "has" if vote_count == 1 else "have"
    return f"{vote_count:,} of {peers} {verb} voted; the quorum is {quorum:,}"


@lru_cache(maxsize=2)
def intern_registry(registry: Registry) -> Registry:
    """Return equal registries as one object, so that the peers of a simulation share it."""
    return registry


def build_registry(genesis: Genesis) -> Registry:
    return intern_registry(Registry(build_initial_table(genesis.packed_members)))
