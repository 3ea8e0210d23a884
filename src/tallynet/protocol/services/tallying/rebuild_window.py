"""Limits the missing slices that a count of a decided height requests at a time.

A holder with a new disk lacks all of them, and their replies would fill every send queue.
"""

from collections.abc import Collection

from tallynet.protocol.chain.transfer_gate import RoundPhase
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.services.tallying.batch_rebuilder import BatchRebuilder
from tallynet.protocol.services.tallying.fragment_store import VoteKey
from tallynet.protocol.services.tallying.stored_sums import BlobStore
from tallynet.protocol.services.tallying.vote_store import VoteStore

# On a fast link, the CPU time of the requests and of the rebuilds is the limit.
MAX_PENDING_VOTE_COUNT = 128


class RebuildWindow:
    def __init__(
        self, environment: Environment, store: VoteStore, blobs: BlobStore, batches: BatchRebuilder
    ) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._batches = batches
        self._store = store
        self._blobs = blobs
        self._request_times: dict[tuple[VoteKey, int], float] = {}  # by vote and slice index

    def select_votes(
        self, cell: Cell, slice_index: int, missing: Collection[VoteKey]
    ) -> list[VoteKey]:
        """Return those of `missing` to request singly. One that is overdue holds back no other."""
        store, now = self._store, self._clock.now
        is_current = store.epoch.height == store.current_height
        if not missing or not (
            is_current or store.is_round_open or self._blobs.gate.check_gate(RoundPhase.CLOSING)
        ):
            return []
        unbatched = self._batches.request_slices(cell, slice_index, missing)
        if is_current:
            return list(unbatched)
        count = self._blobs.window_bytes // store.estimate_slice_bytes()
        free_count, votes = min(max(1, count), MAX_PENDING_VOTE_COUNT), []
        for vote in unbatched:
            votes.append(vote)
            time = self._request_times.setdefault((vote, slice_index), now)
            free_count -= now < time + self._timing.max_retry_delay_seconds
            if not free_count:
                break
        return votes
