"""Quorums under the restart-rollback fault model.

Paxos needs every quorum to contain a member that remembers what an earlier quorum did. So a quorum
is half of the members, rounded up, plus one for each responder that may have been rolled back, up
to the number of rollbacks that the instance tolerates. A member that has restarted may have been.
So may one that reports nothing: a resumed machine snapshot, or a second process with one key.
Two quorums then share more members than can have forgotten. See journal/decisions/quorum-size.md.
"""

import enum
from dataclasses import dataclass

from msgspec import Struct

from tallynet.consensus.peer_set import NO_PEERS, PeerSet


def compute_fraction(count: int, percent: int) -> int:
    """Return ceil(count * percent / 100) in integer arithmetic, so that all peers agree on it."""
    return (count * percent + 99) // 100


def count_required_members(
    member_count: int, restarted_count: int = 0, rollback_tolerance: int = 1
) -> int:
    """Return the size of a quorum without wiped members, of which `restarted_count` restarted."""
    # One member cannot tolerate an undetected rollback, and three only by tolerating no failure.
    undetected_count = 0 if member_count in (1, 3) else 1
    return (member_count + 1) // 2 + min(restarted_count + undetected_count, rollback_tolerance)


def count_decision_quorum(acceptor_count: int, quorum_percent: int) -> int:
    """Return how many of `acceptor_count` peers a decision or a certificate needs."""
    share = compute_fraction(acceptor_count, quorum_percent)
    return max(share, count_required_members(acceptor_count))


def count_required_confirmations(peer_count: int, acceptor_count: int, vote_quorum: int) -> int:
    """Return how many of `peer_count` peers must confirm a decided round.

    Two such sets share more peers than there are acceptors, and so an intermittent one, which a
    rollback of all servers does not reach. The result is at most `vote_quorum`, so that a round
    needs no more peers to confirm than to vote. That limit binds from a fifth of acceptors on.
    """
    return min((peer_count + acceptor_count) // 2 + 1, vote_quorum)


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
        """Return how many of `responders` could be wiped or lost while the rest are a quorum."""
        required_count = self._count_required(len(responders.restarted))
        return len(responders.members & self.members) - required_count

    def is_quorum(self, responders: Responders, unreachable: PeerSet) -> bool:
        """Return whether `responders` suffice.

        A quorum that needs restarted members counts only once each member has replied or is
        `unreachable`. That keeps it safe beyond `rollback_tolerance` whenever a member that
        remembers is reachable.
        """
        replied = responders.members & self.members
        if len(replied) < self.minimum_count:
            return False
        with_disk = replied - responders.wiped
        restarted_count = len(with_disk & responders.restarted)
        if len(with_disk) - restarted_count >= self._count_required(0):
            return True
        if replied == self.members and len(replied - with_disk) <= self.wipe_tolerance:
            return True
        required_count = self._count_required(restarted_count)
        return len(with_disk) >= required_count and self.members <= replied | unreachable

    def excludes_commit(self, peers: PeerSet, responders: Responders, resumed_peer: int) -> bool:
        """Return whether an entry that only `peers` of `responders` report is never committed.

        Silent and wiped members may have it too. So may `resumed_peer`, which is known to have been
        rolled back, and the restarted ones, within the remaining tolerance.
        """
        resumed = PeerSet.from_indices([resumed_peer])
        lacking = (responders.members & self.members) - responders.wiped - peers - resumed
        forgetting_count = min(len(lacking & responders.restarted), self.rollback_tolerance - 1)
        return len((self.members | resumed) - lacking) + forgetting_count < self._count_required(0)

    def _count_required(self, restarted_count: int) -> int:
        return count_required_members(len(self.members), restarted_count, self.rollback_tolerance)


class RecoveryRule(QuorumRule):
    """The operator vouches for the members, so their statuses do not matter."""

    def is_quorum(self, responders: Responders, unreachable: PeerSet) -> bool:
        replied = responders.members & self.members
        is_complete = self.servers <= replied and self.members <= replied | unreachable
        return is_complete and len(replied) >= self.minimum_count

    def excludes_commit(self, peers: PeerSet, responders: Responders, resumed_peer: int) -> bool:
        """A recovery continues the log that most acceptors have."""
        return True
