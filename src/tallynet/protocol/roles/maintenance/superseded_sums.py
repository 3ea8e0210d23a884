"""Erases the blobs of a round that its final sum does not name.

An earlier sum can have one vote, or differ from the next by one. Any server can have a share of it,
also one that is no keeper any more. A round of one height has had no earlier sum.
"""

from collections.abc import Callable

from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.vote_erasure import ERASED_BLOBS_PER_COMMIT
from tallynet.protocol.environment.clock import Clock
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.records.batch import Sum
from tallynet.protocol.records.manifest import Manifest
from tallynet.protocol.records.serialization import decode_value
from tallynet.protocol.services.blobs.service import BlobService, ShareKey


class SumEraser:
    def __init__(
        self,
        clock: Clock,
        disk: Disk,
        history: History,
        blobs: BlobService,
        may_erase_inputs: Callable[[int], bool],
    ) -> None:
        self._clock = clock
        self._disk = disk
        self._history = history
        self._blobs = blobs
        self._may_erase_inputs = may_erase_inputs
        self._height = 0  # of the last update of `_rounds`
        self._seen: dict[int, Sum] = {}  # the recorded sums of the final rounds at that height
        self._rounds: set[int] = set()  # with a final sum, and perhaps other blobs
        self._unsynced_rounds: list[int] = []

    def find_unerased_round(self) -> int | None:
        """A round that lacks its final sum keeps the earlier ones."""
        self._update_rounds()
        rounds = filter(self._has_several_heights, self._history.list_unstored_rounds())
        return min([*self._rounds, *self._unsynced_rounds, *rounds], default=None)

    def check_timeouts(self) -> None:
        """Each call examines at most one manifest."""
        self._update_rounds()
        for number in sorted(self._rounds):
            if self._erase_round(number):
                self._rounds.remove(number)
                self._clock.schedule_check(self._clock.now)
                return

    def _update_rounds(self) -> None:
        history, changed = self._history, self._blobs.store.take_written_rounds()
        if self._height != history.height:
            recorded = history.recorded_sums.items()
            sums = {n: stored for n, stored in recorded if n <= history.last_final_round}
            changed.update(n for n, stored in sums.items() if self._seen.get(n) != stored)
            changed.update(self._rounds)
            self._height, self._seen, self._rounds = history.height, sums, set()
        self._rounds.update(
            number
            for number in changed & self._seen.keys()
            if self._has_several_heights(number) and history.find_final_sum(number)
        )

    def _has_several_heights(self, number: int) -> bool:
        return len(self._history.list_heights(number)) > 1

    def _erase_round(self, number: int) -> bool:
        """Return whether no further step is needed. Each waits for the commit of the last."""
        if self._unsynced_rounds:
            return False
        store, manifest_hash = self._blobs.store, self._seen[number].manifest_hash
        if not (present := store.list_indices(number).keys() - {manifest_hash}):
            return True
        if (encoded := self._blobs.fetch_share(ShareKey(number, manifest_hash), None)) is None:
            self._clock.schedule_tick()
            return False
        if not (others := present.difference(decode_value(encoded, Manifest).list_blob_hashes())):
            return True
        if not self._may_erase_inputs(number):
            return False
        store.delete_blobs(number, set(sorted(others)[:ERASED_BLOBS_PER_COMMIT]))
        self._unsynced_rounds.append(number)
        self._disk.call_after_next_commit(self._handle_commit)
        return len(others) <= ERASED_BLOBS_PER_COMMIT

    def _handle_commit(self) -> None:
        self._unsynced_rounds.clear()
        if self._rounds:
            self._clock.schedule_check(self._clock.now)
