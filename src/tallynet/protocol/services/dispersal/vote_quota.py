"""Bounds what a peer keeps of one voter in one attempt: the vectors, and their fragments' size."""

from collections import defaultdict
from collections.abc import Iterable

from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.dispersal import Fragment
from tallynet.protocol.records.cell_log import VoteId

# A correct voter sends a further vector only after it has lost its disk, before any was admitted.
MAX_VECTORS_PER_VOTER = 8
# Neither a slice nor a shard is longer than its classes as int32 values, and some headers.
_MAX_BYTES_PER_PROBE = 8
_MAX_HEADER_BYTES = 256


class VoteQuota:
    def __init__(
        self,
        environment: Environment,
        probe_count: int,
        slice_count: int,
        stored_votes: Iterable[tuple[int, VoteId]],
    ) -> None:
        self._outbox = environment.outbox
        slice_length = probe_count // slice_count + 1
        self._max_fragment_bytes = _MAX_BYTES_PER_PROBE * slice_length + _MAX_HEADER_BYTES
        self._vote_ids: defaultdict[int, tuple[VoteId, ...]] = defaultdict(tuple)  # by voter
        for voter, vote_id in stored_votes:
            self._vote_ids[voter] += (vote_id,)

    def reserve_vote(self, voter: int, vote_id: VoteId) -> bool:
        """Return whether the vote is within the quota of `voter`, against which it then counts."""
        if vote_id not in (vote_ids := self._vote_ids[voter]):
            if len(vote_ids) >= MAX_VECTORS_PER_VOTER:
                self._outbox.count_mark(Mark.MESSAGE_REFUSED)
                return False
            self._vote_ids[voter] += (vote_id,)
        return True

    def reserve_fragment(self, fragment: Fragment) -> bool:
        if len(fragment.data) > self._max_fragment_bytes:
            self._outbox.count_mark(Mark.MESSAGE_REFUSED)
            return False
        return self.reserve_vote(fragment.voter, fragment.vote_id)
