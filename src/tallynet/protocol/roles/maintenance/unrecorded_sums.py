"""Finds the sums that are on this disk, and in no decision.

A backup can be from between the fold and its recording. After other disks are lost, its blobs may
be all that is left of the round. See journal/decisions/sums-after-restores.md.
"""

import contextlib

import msgspec

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.clock import Clock
from tallynet.protocol.records.batch import Sum
from tallynet.protocol.records.blob import WHOLE_INDEX
from tallynet.protocol.records.ledger import count_batches
from tallynet.protocol.records.manifest import Manifest
from tallynet.protocol.records.serialization import decode_value
from tallynet.protocol.roles.maintenance.sum_reporter import SumReporter
from tallynet.protocol.services.blobs.store import BlobStore
from tallynet.protocol.versions import VERSION_8

SCANNED_BLOBS_PER_STEP, STEP_INTERVAL_SECONDS = 8, 0.02


class UnrecordedSums:
    """It reads all whole blobs, and so only those of a round that precedes a renewal."""

    def __init__(
        self, clock: Clock, history: History, store: BlobStore, reporter: SumReporter
    ) -> None:
        self._clock = clock
        self._history = history
        self._store = store
        self._reporter = reporter
        self._height = 0  # at which the next two fields were updated
        self._unread_blobs: list[tuple[int, bytes]] = []
        self._sums: dict[int, Sum] = {}  # by round

    def check_timeouts(self) -> None:
        if self._height != self._history.height:
            self._height = self._history.height
            self._list_candidates()
        for _ in range(min(SCANNED_BLOBS_PER_STEP, len(self._unread_blobs))):
            number, blob_hash = self._unread_blobs.pop()
            if number not in self._sums and (stored := self._read_sum(number, blob_hash)):
                self._sums[number] = stored
        if self._unread_blobs:
            self._clock.schedule_check(self._clock.now + STEP_INTERVAL_SECONDS)
        for stored in self._sums.values():
            self._reporter.send_report(stored, is_lost=False)

    def _list_candidates(self) -> None:
        history, rounds = self._history, []
        if history.epoch.settings.cluster_version >= VERSION_8 and history.renewal_height:
            rounds = [
                number
                for number in history.list_unstored_rounds()
                if history.get_last_height(number) < history.renewal_height
            ]
        self._sums = {number: self._sums[number] for number in rounds if number in self._sums}
        self._unread_blobs = [
            (number, blob_hash)
            for number in rounds
            if number not in self._sums
            for blob_hash, indices in sorted(self._store.list_indices(number).items())
            if WHOLE_INDEX in indices
        ]

    def _read_sum(self, round_number: int, blob_hash: bytes) -> Sum | None:
        """Return None unless the blob is a manifest of exactly the round's votes."""
        data = (self._store.read_fragments(round_number, blob_hash) or {}).get(WHOLE_INDEX, b"")
        ledger = self._history.get_ledger(round_number)
        identity = (round_number, ledger.attempt, count_batches(ledger), len(ledger.voters))
        with contextlib.suppress(msgspec.DecodeError, RecursionError):
            manifest = decode_value(data, Manifest)
            if manifest == Manifest(*identity, ledger.checksum, manifest.parts):
                return manifest.build_sum()
        return None
