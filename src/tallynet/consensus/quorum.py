"""Quorums under the restart-rollback fault model.

Paxos needs every quorum to contain a member that remembers what an earlier quorum did. A member
that has restarted may have an old disk and cannot tell, so a quorum grows by one for each such
member, up to the number of rollbacks that the instance tolerates. What remains after removing the
rolled-back members is then still a majority.
"""

import enum
from dataclasses import dataclass

from msgspec import Struct

from tallynet.consensus.peer_set import NO_PEERS, PeerSet


class AcceptorStatus(enum.Enum):
    """How far an acceptor's state for one instance can be trusted."""

    FRESH = enum.auto()  # the process started before the instance did
    RESTARTED = enum.auto()  # it restarted since, with a disk that may be old
    WIPED = enum.auto()  # it is known to have lost its disk since


class Responders(Struct, frozen=True, array_like=True):
    """The acceptors behind a reply. The other sets are subsets of `members`."""

    members: PeerSet = NO_PEERS
    restarted: PeerSet = NO_PEERS
    wiped: PeerSet = NO_PEERS

    @classmethod
    def from_member(cls, index: int, status: AcceptorStatus) -> "Responders":
        member = PeerSet.from_indices([index])
        return cls(
            member,
            member if status is AcceptorStatus.RESTARTED else NO_PEERS,
            member if status is AcceptorStatus.WIPED else NO_PEERS,
        )

    def __or__(self, other: "Responders") -> "Responders":
        """Return the union. A member that replied from two processes keeps its worse status."""
        return Responders(
            self.members | other.members,
            self.restarted | other.restarted,
            self.wiped | other.wiped,
        )

    def __sub__(self, peers: PeerSet) -> "Responders":
        return Responders(self.members - peers, self.restarted - peers, self.wiped - peers)


@dataclass(frozen=True)
class QuorumRule:
    members: PeerSet
    rollback_tolerance: int
    minimum_count: int = 1  # of responders of any status
    # All members together are a quorum if at most this many of them are wiped. It must not exceed
    # half of the members, so that one member of every earlier quorum still has its disk.
    wipe_tolerance: int = 0
    servers: PeerSet = NO_PEERS  # the members that accept connections; all if it is empty

    def count_spare(self, responders: Responders) -> int:
        """Return how many of `responders` could be wiped or lost while the rest are a majority."""
        margin = min(len(responders.restarted), self.rollback_tolerance)
        return len(responders.members & self.members) - (len(self.members) // 2 + 1) - margin

    def is_quorum(self, responders: Responders, unreachable: PeerSet) -> bool:
        """Return whether `responders` suffice.

        A quorum that needs restarted members counts only once each member has replied or is
        `unreachable`. That keeps it safe beyond `rollback_tolerance` whenever a member that
        remembers is reachable.
        """
        replied = responders.members & self.members
        if len(replied) < self.minimum_count:
            return False
        majority = len(self.members) // 2 + 1
        with_disk = replied - responders.wiped
        restarted_count = len(with_disk & responders.restarted)
        if len(with_disk) - restarted_count >= majority:
            return True
        if replied == self.members and len(replied - with_disk) <= self.wipe_tolerance:
            return True
        required_count = majority + min(restarted_count, self.rollback_tolerance)
        return len(with_disk) >= required_count and self.members <= replied | unreachable


class RecoveryRule(QuorumRule):
    """The operator vouches for the members, so their statuses do not matter."""

    def is_quorum(self, responders: Responders, unreachable: PeerSet) -> bool:
        replied = responders.members & self.members
        is_complete = self.servers <= replied and self.members <= replied | unreachable
        return is_complete and len(replied) >= self.minimum_count
