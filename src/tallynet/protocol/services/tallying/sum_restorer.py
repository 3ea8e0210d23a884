"""The proposer's use of `SumReport`s. See journal/decisions/sums-after-restores.md.

A lost sum is voided, so that its round is folded again. An unrecorded one is needed only if the
votes are lost. The proposer then fetches its blobs and stores them anew, as a fold would.
"""

from dataclasses import dataclass, field

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.blobs import SumReport
from tallynet.protocol.records.batch import Sum
from tallynet.protocol.records.manifest import Manifest
from tallynet.protocol.records.serialization import decode_value
from tallynet.protocol.services.tallying.stored_sums import BlobStore

MAX_FETCHED_BLOB_COUNT = 8  # at a time


@dataclass
class _Restoration:
    stored: Sum
    hashes: list[bytes] | None = None  # None until the manifest is here
    blobs: dict[bytes, bytes] = field(default_factory=dict)  # by hash


class SumRestorer:
    def __init__(self, environment: Environment, history: History, blobs: BlobStore) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._history = history
        self._blobs = blobs
        self._lost: set[int] = set()  # the rounds of the reports at this height
        self._found: dict[int, tuple[Sum, float]] = {}  # by round, with the time of its report
        self._needed: set[int] = set()  # the rounds of `_found` whose votes are lost
        self._failure_times: dict[int, float] = {}  # by round of `_found`
        self._restoration: _Restoration | None = None

    @property
    def voided_rounds(self) -> tuple[int, ...]:
        """The final rounds whose sums this height's decision voids."""
        return tuple(sorted(n for n in self._lost if n <= self._history.last_final_round))

    @property
    def can_void_open_sum(self) -> bool:
        """Whether an abort need not drop that sum, since some server has its votes."""
        return self._history.epoch.round_number in self._lost

    @property
    def has_work(self) -> bool:
        return bool(self.voided_rounds or self._restoration)

    def handle_report(self, sender: int, report: SumReport) -> None:
        history, number = self._history, report.stored.round_number
        if not history.first_retained_round <= number <= history.epoch.round_number:
            return
        ledger = history.get_ledger(number)
        if not report.is_lost and ledger.is_final and ledger.can_record(report.stored):
            self._found[number] = (report.stored, self._clock.now)
        elif report.is_lost and report.height == history.height and history.can_void_sum(number):
            self._lost.add(number)
        self._clock.schedule_check(self._clock.now)

    def handle_new_height(self) -> None:
        rounds = set(self._history.list_unstored_rounds() if self._found else ())
        self._lost, self._needed = set(), self._needed & rounds
        self._found = {n: item for n, item in self._found.items() if n in rounds}
        self._failure_times = {n: time for n, time in self._failure_times.items() if n in rounds}
        if self._restoration and self._restoration.stored.round_number not in rounds:
            self._restoration = None

    def demand_restoration(self, round_number: int) -> bool:
        """The round's votes are lost. Return whether a reported sum may yet replace them."""
        if not self._is_reported(round_number):
            return False
        self._needed.add(round_number)
        return round_number not in self._failure_times

    def restore_next_sum(self, finished_rounds: set[int]) -> Sum | None:
        """Return a sum once this height's keepers have it. Repeat the call in each check."""
        if self._restoration is None:
            start_time = self._clock.now - self._timing.job_timeout_seconds
            for number in sorted(self._needed - finished_rounds):
                if (
                    self._is_reported(number)
                    and self._failure_times.get(number, start_time) <= start_time
                ):
                    self._restoration = _Restoration(self._found[number][0])
                    break
        if (restoration := self._restoration) is None:
            return None
        self._clock.schedule_tick()
        if not (self._fetch_blobs(restoration) and self._store_blobs(restoration)):
            return None
        self._restoration = None
        return restoration.stored

    def _is_reported(self, round_number: int) -> bool:
        start_time = self._clock.now - self._timing.demand_lease_seconds
        return round_number in self._found and self._found[round_number][1] > start_time

    def _fetch_blobs(self, restoration: _Restoration) -> bool:
        number, manifest_hash = restoration.stored.round_number, restoration.stored.manifest_hash
        hashes = restoration.hashes or [manifest_hash]
        missing = [item for item in hashes if item not in restoration.blobs]
        for blob_hash in missing[:MAX_FETCHED_BLOB_COUNT]:
            if (data := self._blobs.fetch_blob(number, blob_hash, None)) is not None:
                restoration.blobs[blob_hash] = data
                self._clock.schedule_check(self._clock.now)
            elif self._blobs.get_silent_sources(number, blob_hash) is not None:
                self._failure_times[number], self._restoration = self._clock.now, None
        if restoration.hashes is None and (encoded := restoration.blobs.get(manifest_hash)):
            restoration.hashes = decode_value(encoded, Manifest).list_blob_hashes()
        return not missing

    def _store_blobs(self, restoration: _Restoration) -> bool:
        number, manifest_hash = restoration.stored.round_number, restoration.stored.manifest_hash
        blobs = restoration.blobs
        results = [self._blobs.store_blob(number, blobs[item]) for item in restoration.hashes or ()]
        return all(results) and self._blobs.store_blob(number, blobs[manifest_hash], True)
