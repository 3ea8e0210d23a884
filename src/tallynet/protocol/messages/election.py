"""The choice of a cell's leader or of the proposer; see replication/election.py.

`cell_index` names the role: the leader of that cell or, if it is None, the proposer.
"""

import enum

from tallynet.consensus.messages import Ballot
from tallynet.consensus.peer_set import PeerIndex
from tallynet.protocol.messages.base import AttemptMessage


class Priority(enum.IntEnum):
    """A candidate starts a ballot only if its priority exceeds that of each rival."""

    NONE = 0  # the peer has no claim to the role, or is silent
    RESTARTED = 1  # it is a `CANDIDATE` that has started during the height
    CANDIDATE = 2  # another peer has asked it to lead
    LEADER = 3
    REQUIRED = 4  # it has requesters that no other leader serves
    POLLING = 5  # its phase 1 is in progress, or it has just regained its quorum
    RESULT = 6  # it is `REQUIRED`, and has the round's result
    PROPOSING = 7  # it has a proposal or the result, and a phase is in progress


class PreVoteRequest(AttemptMessage, tag=36):
    cell_index: PeerIndex | None
    candidate: PeerIndex
    priority: Priority
    incumbent: Ballot  # as the candidate knows it
    is_forwarded: bool = False  # by an elector, to a rival of the candidate


class PreVoteReply(AttemptMessage, tag=37):
    cell_index: PeerIndex | None
    candidate: PeerIndex
    priority: Priority  # of the sender if `is_forwarded`, otherwise the highest of any rival
    incumbent: Ballot
    highest_ballot: Ballot  # that the sender or a rival has started
    is_forwarded: bool = False


class LeaderNotice(AttemptMessage, tag=38):
    """The owner of `incumbent` was elected, and a quorum has promised that ballot."""

    cell_index: PeerIndex | None
    incumbent: Ballot


class LeaderTransfer(AttemptMessage, tag=45):
    """The sender is about to exit, and asks the receiver to take the role."""

    cell_index: PeerIndex | None
