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
from tallynet.protocol.records.blob import list_missing_indices, rebuild_blob
from tallynet.protocol.records.manifest import Manifest
from tallynet.protocol.records.serialization import decode_value
from tallynet.protocol.roles.maintenance.repair_backfill import Backfill
from tallynet.protocol.services.blobs.service import MAX_ACTIVE_SEARCH_COUNT, BlobService, ShareKey

VERIFIED_ROWS_PER_STEP, VERIFICATION_INTERVAL_SECONDS = 8, 0.02  # a row has up to 256 KB

_Shares = dict[ShareKey, int | None]  # each with the writer of its blob, if the manifest names one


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
        self._own_indices = b""
        self._missing: dict[int, _Shares] = {}  # by round, once it is examined
        self._requested: _Shares = {}  # those of the current transfer
        self._received_bytes = 0  # of the current transfer
        self._transfer_count = 1  # of the shares in the next transfer
        self._damage_count = 0
        self.handle_decisions()

    def handle_decisions(self) -> None:
        history, indices = self._history, b""
        if history.recorded_sums and self._certificate.is_dialable:
            indices = get_current_keepers(history).shares.get(self._index, b"")
        sums = dict(history.recorded_sums) if indices else {}
        for number in self._sums.keys() | sums.keys():
            if sums.get(number) != self._sums.get(number) or indices != self._own_indices:
                self._examine_again(number)
        self._sums, self._own_indices = sums, indices

    def check_timeouts(self) -> None:
        store, history = self._blobs.store, self._history
        if store.is_verifying:
            rounds = range(history.first_retained_round, history.epoch.round_number + 1)
            for _ in range(VERIFIED_ROWS_PER_STEP):
                store.verify_next_row(rounds)
            self._clock.schedule_check(self._clock.now + VERIFICATION_INTERVAL_SECONDS)
        if self._damage_count != store.damage_count and not store.is_verifying:
            self._damage_count = store.damage_count
            for number in self._sums:
                self._examine_again(number)
        self._blobs.repair_gate.update_balance(
            has_work=bool(self._requested or self._find_unsearched_round())
        )
        super().check_timeouts()

    def find_missing_round(self) -> int | None:
        """After damage, any sum may be incomplete until it is examined again."""
        number = super().find_missing_round()
        if self._damage_count == self._blobs.store.damage_count:
            return number
        return min(self._sums, default=number)

    def has_share(self, round_number: int) -> bool:
        """It is False on a server that is no keeper."""
        self.handle_decisions()  # the erasure precedes the repair
        return round_number in self._sums and self._has_round(round_number)

    def _get_stop_round(self) -> int:
        return max(self._sums, default=0) + 1

    def _has_round(self, number: int) -> bool:
        return number not in self._sums or not self._get_missing_shares(number)

    def _is_link_free(self) -> bool:
        return self._blobs.repair_gate.check_gate()

    def _fetch_round(self, number: int) -> None:
        if not self._requested and number in self._sums:
            shares = list(self._get_missing_shares(number).items())
            self._requested, self._received_bytes = dict(shares[: self._transfer_count]), 0
        fetched = [self._blobs.fetch_share(*item) for item in self._requested.items()]
        byte_count = sum(map(self._blobs.count_received_bytes, self._requested))
        if fetched and None not in fetched:
            window_count = len(fetched) * self._blobs.window_bytes // max(1, byte_count)
            limit = min(2 * self._transfer_count, MAX_ACTIVE_SEARCH_COUNT)
            self._transfer_count = max(1, min(window_count, limit))
            self._end_transfer(number)
            self._continue_round(number, estimate_upload_seconds(self._certificate, byte_count))
        elif byte_count > self._received_bytes or not self._is_link_free():
            self._received_bytes = byte_count
            self._budget.record_progress()

    def _get_silent_sources(self, number: int) -> PeerSet | None:
        failures = (self._blobs.get_silent_sources(*key) for key in self._requested)
        return min((peers for peers in failures if peers is not None), key=len, default=None)

    def _discard_search(self, number: int) -> None:
        """`_end_transfer` has done that."""

    def _end_transfer(self, number: int) -> None:
        """Store the shares that have arrived, and put the others last."""
        requested, self._requested = self._requested, {}
        for key, writer in requested.items():
            share, missing = self._blobs.fetch_share(key, writer), self._missing[number]
            self._blobs.discard_search(key)
            del missing[key]
            if share is None:
                missing[key] = writer
                continue
            self._outbox.count_mark(Mark.BLOB_REPAIRED)
            self._blobs.store.write_share(*key, share)
            self._disk.call_after_sync(self._outbox.notify_progress)
            if key.blob_hash == self._sums[number].manifest_hash:
                del self._missing[number]

    def _get_required_sources(self) -> PeerSet:
        return self._history.epoch.registry.servers

    def _list_unsynced_rounds(self) -> list[int]:
        return [n for n in self._disk.list_unsynced_numbers(Table.BLOB) if n in self._sums]

    def _find_unsearched_round(self) -> int | None:
        self._cursor = max(self._cursor, self._history.first_retained_round)
        return super()._find_unsearched_round()

    def _examine_again(self, number: int) -> None:
        for key in [key for key in self._requested if key.round_number == number]:
            self._blobs.discard_search(key)
            del self._requested[key]
        self._missing.pop(number, None)
        self._restart_round(number)

    def _get_missing_shares(self, number: int) -> _Shares:
        if number not in self._missing:
            self._missing[number] = self._examine_sum(self._sums[number])
        return self._missing[number]

    def _examine_sum(self, stored: Sum) -> _Shares:
        number, store = stored.round_number, self._blobs.store
        fragments = store.read_fragments(number, stored.manifest_hash) or {}
        if (encoded := rebuild_blob(stored.manifest_hash, fragments)) is None:
            return {ShareKey(number, stored.manifest_hash): None}
        parts = decode_value(encoded, Manifest).parts
        writers = {item: part.writer for part in parts for item in part.blob_hashes}
        present = store.list_indices(number)
        return {
            ShareKey(number, item, indices): writer
            for item, writer in writers.items()
            if (indices := list_missing_indices(present.get(item, ()), self._own_indices))
        }
