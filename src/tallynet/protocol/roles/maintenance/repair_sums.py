"""Each keeper stores the manifest, and its share of the blobs, of every recorded sum."""

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.current_keepers import get_current_keepers
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.interface import Table
from tallynet.protocol.placement.placement import estimate_upload_seconds
from tallynet.protocol.records.batch import Sum
from tallynet.protocol.records.blob import WHOLE_INDEX, covers_indices, encode_blob
from tallynet.protocol.records.manifest import Manifest
from tallynet.protocol.records.serialization import decode_value
from tallynet.protocol.roles.maintenance.repair_backfill import Backfill
from tallynet.protocol.roles.maintenance.repair_budget import (
    MAX_TRANSFER_SCALE,
    TARGET_TRANSFER_SECONDS,
)
from tallynet.protocol.services.blobs.service import BlobService


class SumRepair(Backfill):
    """A sum counts as lost or blocked with its first blob that is. A retry begins after that."""

    is_loss_retried = True  # a server may return with a backup

    def __init__(
        self, environment: Environment, disk: Disk, history: History, blobs: BlobService
    ) -> None:
        super().__init__(environment)
        self._index = environment.identity.index
        self._certificate = environment.identity.certificate
        self._disk = disk
        self._history = history
        self._blobs = blobs
        self._sums: dict[int, Sum] = {}  # by round; none while this peer is no keeper
        self._own_shares: list[tuple[int, ...] | None] = []  # by group
        # By round, once it is examined: the fragment indices to store, by blob hash.
        self._missing: dict[int, dict[bytes, tuple[int, ...]]] = {}
        self._requested: list[tuple[int, bytes]] = []  # the blobs of the current transfer
        self._transfer_count = 1  # of the blobs in the next transfer
        self._damage_count = 0
        self.handle_decisions()

    def handle_decisions(self) -> None:
        history, sums = self._history, self._history.recorded_sums
        groups = get_current_keepers(history).groups if sums else []
        shares = [group.get(self._index) for group in groups]
        sums = dict(sums) if any(shares) else {}
        replaced = [key for key in self._requested if sums.get(key[0]) != self._sums.get(key[0])]
        for key in replaced:  # the other keepers delete these blobs
            self._blobs.discard_search(*key)
            self._requested.remove(key)
        for number in self._sums.keys() | sums.keys():
            if sums.get(number) != self._sums.get(number) or shares != self._own_shares:
                self._examine_again(number)
        self._sums, self._own_shares = sums, shares

    def check_timeouts(self) -> None:
        if self._damage_count != self._blobs.store.damage_count:
            self._damage_count = self._blobs.store.damage_count
            for number in self._sums:
                self._examine_again(number)
        super().check_timeouts()

    def _get_stop_round(self) -> int:
        return max(self._sums, default=0) + 1

    def _has_round(self, number: int) -> bool:
        return number not in self._sums or not self._get_missing_shares(number)

    def _is_link_free(self) -> bool:
        return self._blobs.gate.check_gate()

    def _fetch_round(self, number: int) -> None:
        missing = self._get_missing_shares(number) if number in self._sums else {}
        if not self._requested:
            self._requested = [(number, item) for item in missing][: self._transfer_count]
        fetched = {key: self._blobs.fetch_blob(*key) for key in self._requested}
        if not fetched or None in fetched.values():
            return
        byte_count = sum(len(data or b"") for data in fetched.values())
        link_seconds = estimate_upload_seconds(self._certificate, max(1, byte_count))
        self._budget.adjust_scale(is_full=len(fetched) >= int(self._budget.scale))
        # Small blobs take round trips and no bandwidth, however long their transfer has lasted.
        small_count = len(fetched) * TARGET_TRANSFER_SECONDS / link_seconds
        self._transfer_count = int(min(max(self._budget.scale, small_count), MAX_TRANSFER_SCALE))
        self._end_transfer(number)
        self._continue_round(number, link_seconds)

    def _get_silent_sources(self, number: int) -> PeerSet | None:
        failures = (self._blobs.get_silent_sources(*key) for key in self._requested)
        return min((peers for peers in failures if peers is not None), key=len, default=None)

    def _discard_search(self, number: int) -> None:
        """`_end_transfer` has done that."""

    def _end_transfer(self, number: int) -> None:
        """Store the blobs that have arrived, and put the others last."""
        requested, self._requested = self._requested, []
        for key in requested:
            data, missing = self._blobs.fetch_blob(*key), self._missing.get(key[0], {})
            self._blobs.discard_search(*key)
            if (indices := missing.pop(key[1], None)) is None:  # a decision has changed the share
                continue
            if data is None:
                missing[key[1]] = indices
                continue
            self._outbox.count_mark(Mark.BLOB_REPAIRED)
            self._blobs.store.write_fragments(*key, encode_blob(data, indices))
            self._disk.call_after_sync(self._outbox.notify_progress)
            if key[1] == self._sums[key[0]].manifest_hash:
                del self._missing[key[0]]

    def _get_required_sources(self) -> PeerSet:
        return self._history.epoch.registry.servers

    def _list_unsynced_rounds(self) -> list[int]:
        return [n for n in self._disk.list_unsynced_numbers(Table.BLOB) if n in self._sums]

    def _find_unsearched_round(self) -> int | None:
        self._cursor = max(self._cursor, self._history.first_retained_round)
        return super()._find_unsearched_round()

    def _examine_again(self, number: int) -> None:
        self._missing.pop(number, None)
        self._restart_round(number)

    def _get_missing_shares(self, number: int) -> dict[bytes, tuple[int, ...]]:
        if number not in self._missing:
            self._missing[number] = self._examine_sum(self._sums[number])
        return self._missing[number]

    def _examine_sum(self, stored: Sum) -> dict[bytes, tuple[int, ...]]:
        number, store = stored.round_number, self._blobs.store
        fragments = store.read_fragments(number, stored.manifest_hash) or {}
        if (encoded := fragments.get(WHOLE_INDEX)) is None:
            return {stored.manifest_hash: (WHOLE_INDEX,)}
        hashes = [
            item for part in decode_value(encoded, Manifest).parts for item in part.blob_hashes
        ]
        if self._history.find_final_sum(number) is not None:  # no fold of it is still running
            store.delete_other_blobs(number, {stored.manifest_hash, *hashes})
        keepers, present = get_current_keepers(self._history), store.list_indices(number)
        shares = {item: keepers.get_indices(self._index, item) for item in hashes}
        return {
            item: indices
            for item, indices in shares.items()
            if not covers_indices(present.get(item, ()), indices)
        }
