"""What servers still have of the votes of released cells. The replies of a poll merge it."""

from typing import NamedTuple

from tallynet.consensus.messages import Natural
from tallynet.consensus.peer_set import PeerIndex, PeerSet
from tallynet.protocol.records.cell_log import VoteId


class StoredVote(NamedTuple):
    height: Natural
    voter: PeerIndex
    vote_id: VoteId
    fragment_indices: PeerSet
    # The counter and the peer of the highest ballot whose log admits this vector.
    log_ballot: tuple[Natural, PeerIndex] | None = None


Inventory = tuple[StoredVote, ...]  # of unlisted voters


def merge_inventories(first: Inventory, second: Inventory) -> Inventory:
    if not (first and second):
        return first or second
    merged = {vote[:3]: vote for vote in first}
    for vote in second:
        known = merged.get(vote[:3], vote)
        merged[vote[:3]] = vote._replace(
            fragment_indices=known.fragment_indices | vote.fragment_indices,
            log_ballot=max(filter(None, (known.log_ballot, vote.log_ballot)), default=None),
        )
    return tuple(merged.values())
