"""What servers still have of the votes of released cells. The replies of a poll merge it.

One poll covers a *window* of the unlisted voters: those from its start index to below the reply's
stop index. So no reply grows with the number of released votes.
"""

from typing import NamedTuple

from tallynet.consensus.messages import Natural
from tallynet.consensus.peer_set import PeerIndex, PeerSet
from tallynet.protocol.records.cell_log import VoteId

MAX_WINDOW_VOTER_COUNT = 2_000


class StoredVote(NamedTuple):
    height: Natural
    voter: PeerIndex
    vote_id: VoteId
    fragment_indices: PeerSet
    # The counter and the peer of the highest ballot whose log admits this vector.
    log_ballot: tuple[Natural, PeerIndex] | None = None


Inventory = tuple[StoredVote, ...]  # of unlisted voters


class InventoryWindow(NamedTuple):
    votes: Inventory = ()
    stop_voter: Natural | None = None  # None: the window extends to the last voter


def merge_windows(first: InventoryWindow, second: InventoryWindow) -> InventoryWindow:
    """Both begin at the same voter. The result ends where the shorter one does, or earlier."""
    merged = {vote[:3]: vote for vote in first.votes}
    for vote in second.votes:
        if (known := merged.setdefault(vote[:3], vote)) != vote:
            merged[vote[:3]] = StoredVote(
                *vote[:3],
                known.fragment_indices | vote.fragment_indices,
                max(filter(None, (known.log_ballot, vote.log_ballot)), default=None),
            )
    stops = [item.stop_voter for item in (first, second) if item.stop_voter is not None]
    stops += sorted({key[1] for key in merged})[MAX_WINDOW_VOTER_COUNT:][:1]
    stop = min(stops, default=None)
    votes = (vote for vote in merged.values() if stop is None or vote.voter < stop)
    return InventoryWindow(tuple(votes), stop)
