"""Limits the missing slices that a count of a decided height requests at a time.

A holder with a new disk lacks all of them, and their replies would fill every send queue.
"""

from collections.abc import Collection

from tallynet.protocol.chain.transfer_gate import RoundPhase
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.services.tallying.fragment_store import VoteKey
from tallynet.protocol.services.tallying.stored_sums import BlobStore
from tallynet.protocol.services.tallying.vote_store import VoteStore

UNCOMPRESSED_BYTES_PER_PROBE = 2
# On a fast link, the CPU time of the requests and of the rebuilds is the limit.
MAX_PENDING_VOTE_COUNT = 128


class RebuildWindow:
    def __init__(self, environment: Environment, store: VoteStore, blobs: BlobStore) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._probe_count = store.epoch.settings.probe_count
        self._store = store
        self._blobs = blobs
        self._request_times: dict[tuple[VoteKey, int], float] = {}  # by vote and slice index

    def select_votes(self, missing: Collection[VoteKey], slice_index: int) -> list[VoteKey]:
        """Return those of `missing` to request. One that is overdue holds back no other."""
        store, now = self._store, self._clock.now
        if not missing or store.epoch.height == store.current_height:
            return list(missing)
        if not (store.is_round_open or self._blobs.gate.check_gate(RoundPhase.CLOSING)):
            return []
        slice_bytes = store.estimate_fragment_bytes() or (
            UNCOMPRESSED_BYTES_PER_PROBE * self._probe_count // store.epoch.layout.slice_count
        )
        count = self._blobs.window_bytes // max(1, slice_bytes)
        free_count, votes = min(max(1, count), MAX_PENDING_VOTE_COUNT), []
        for vote in missing:
            votes.append(vote)
            time = self._request_times.setdefault((vote, slice_index), now)
            free_count -= now < time + self._timing.max_retry_delay_seconds
            if not free_count:
                break
        return votes
