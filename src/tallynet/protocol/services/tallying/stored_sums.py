"""Writes tallies as blobs, and reads rows of the sums that decisions have recorded."""

from dataclasses import dataclass
from itertools import islice
from typing import NamedTuple, Protocol

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.transfer_gate import TransferGate
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.records import manifest as manifests
from tallynet.protocol.records.batch import Sum
from tallynet.protocol.records.manifest import Manifest, TallyPart, decode_part, encode_part
from tallynet.protocol.records.permission import TallyPermission
from tallynet.protocol.records.serialization import decode_value
from tallynet.protocol.services.tallying.work_queue import WorkGroup, WorkGroupFactory
from tallynet.tally.histogram import Tally
from tallynet.tally.paged_tally import PagedTally
from tallynet.tally.steps import (
    PARALLEL_CALL_COUNT,
    Call,
    Steps,
    estimate_codec_nanoseconds,
    run_calls,
)

MAX_LOADING_PART_COUNT = 8  # for each read: those that are being fetched or decoded
MAX_PARTIAL_ENTRY_COUNT = 2**22  # of a partial read, which has at least one row


class BlobStore(Protocol):
    """Each call is a poll, which the caller repeats in its checks until it succeeds."""

    gate: TransferGate

    @property
    def window_bytes(self) -> int:
        """How much a background transfer may have in transit on this peer's link."""

    def store_blob(self, round_number: int, data: bytes, is_manifest: bool = False) -> bool:
        """Return whether enough keepers have fsynced it."""

    def fetch_blob(
        self,
        round_number: int,
        blob_hash: bytes,
        permission: TallyPermission | None,
        writer: int | None = None,
    ) -> bytes | None: ...

    def get_silent_sources(self, round_number: int, blob_hash: bytes) -> PeerSet | None:
        """Return the keepers that have not answered, if a fetch has failed."""


class PendingTally(NamedTuple):
    """The answer to a demand for a tally that is not here yet."""

    silent_sources: PeerSet | None = None  # set once no source of one of its inputs is left


def encode_parts(
    tally: PagedTally, writer: int
) -> Steps[tuple[tuple[TallyPart, ...], list[bytes]]]:
    """Return the parts and their blobs. Every `writer` gets the same blobs."""
    parts, blobs = [], []
    pages = tally.iterate_pages(manifests.MAX_PART_ENTRY_COUNT)
    while calls := [
        Call(encode_part, (page, writer), estimate_codec_nanoseconds(len(page.classes)))
        for page in islice(pages, PARALLEL_CALL_COUNT)
    ]:
        for part, part_blobs in (yield from run_calls(calls)):
            parts.append(part)
            blobs += part_blobs
    return tuple(parts), blobs


@dataclass
class _OpenSum:
    work: WorkGroup
    read_expiries: dict[tuple[int, int], float]  # by start and stop row
    tallies: dict[TallyPart, Tally | None]  # None while it is being decoded
    manifest: Manifest | None = None
    permission: TallyPermission | None = None  # of the last read that had one


class StoredSums:
    """Overlapping reads share their parts, so memory holds at most one copy of a sum."""

    def __init__(
        self,
        environment: Environment,
        history: History,
        blobs: BlobStore,
        create_work_group: WorkGroupFactory,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._history = history
        self._timing = environment.identity.timing
        self._blobs = blobs
        self._create_work_group = create_work_group
        self._sums: dict[Sum, _OpenSum] = {}

    def demand_rows(
        self, stored: Sum, start: int, stop: int, permission: TallyPermission | None = None
    ) -> PagedTally | PendingTally:
        """Return the rows `start` to `stop` - 1. Until then, repeat the call on each progress."""
        if (state := self._sums.get(stored)) is None:
            state = _OpenSum(self._create_work_group(stored.round_number), {}, {})
            self._sums[stored] = state
        state.permission = permission or state.permission
        result = self._load_rows(stored, state, start, stop)
        is_pending, timing = isinstance(result, PendingTally), self._timing
        # A finished read is kept briefly, for the equal ones that have waited with it.
        lease = timing.demand_lease_seconds if is_pending else timing.tick_interval_seconds
        state.read_expiries[start, stop] = self._clock.now + lease
        self._clock.schedule_tick()
        return result

    def demand_first_rows(
        self, stored: Sum, start: int, stop: int, permission: TallyPermission | None
    ) -> PagedTally | PendingTally:
        """Like `demand_rows`, but end at a part, within `MAX_PARTIAL_ENTRY_COUNT`."""
        if stored not in self._sums or self._sums[stored].manifest is None:
            self.demand_rows(stored, start, start + 1, permission)
        if (manifest := self._sums[stored].manifest) is None:
            return PendingTally()
        part_count = MAX_PARTIAL_ENTRY_COUNT // manifests.MAX_PART_ENTRY_COUNT
        last_part = manifest.select_parts(start, stop)[: max(1, part_count)][-1]
        return self.demand_rows(stored, start, min(stop, last_part.stop), permission)

    def check_timeouts(self) -> None:
        now = self._clock.now
        for stored, state in list(self._sums.items()):
            reads = {rows: expiry for rows, expiry in state.read_expiries.items() if now < expiry}
            if not reads:
                self._sums.pop(stored).work.cancel_steps()
                continue
            if len(reads) < len(state.read_expiries) and state.manifest is not None:
                needed = {part for rows in reads for part in state.manifest.select_parts(*rows)}
                state.tallies = {p: tally for p, tally in state.tallies.items() if p in needed}
            state.read_expiries = reads
            for rows in reads:
                self._load_rows(stored, state, *rows)
            self._clock.schedule_tick()

    def _load_rows(
        self, stored: Sum, state: _OpenSum, start: int, stop: int
    ) -> PagedTally | PendingTally:
        blobs, round_number = self._blobs, stored.round_number
        if state.manifest is None:
            if (
                encoded := blobs.fetch_blob(round_number, stored.manifest_hash, state.permission)
            ) is None:
                return PendingTally(blobs.get_silent_sources(round_number, stored.manifest_hash))
            state.manifest = decode_value(encoded, Manifest)
        parts, silent_sources = state.manifest.select_parts(start, stop), None
        missing = [part for part in parts if state.tallies.get(part) is None]
        for part in missing[:MAX_LOADING_PART_COUNT]:
            if part not in state.tallies and (failure := self._load_part(state, part)) is not None:
                silent_sources = failure
        pages = [page for part in parts if (page := state.tallies.get(part)) is not None]
        if len(pages) < len(parts):
            return PendingTally(silent_sources)
        return PagedTally(tuple(pages)).select_rows(start, stop)

    def _load_part(self, state: _OpenSum, part: TallyPart) -> PeerSet | None:
        """Return the silent sources of a blob whose fetch has failed."""
        assert state.manifest is not None
        round_number, voter_count = state.manifest.round_number, state.manifest.voter_count
        fetched = {
            item: self._blobs.fetch_blob(round_number, item, state.permission, part.writer)
            for item in part.blob_hashes
        }
        blobs = []
        for blob_hash in part.blob_hashes:
            if (data := fetched[blob_hash]) is None:
                return self._blobs.get_silent_sources(round_number, blob_hash)
            blobs.append(data)

        def decode_blobs() -> Steps[None]:
            settings = self._history.get_settings(round_number)
            tally = state.tallies[part] = decode_part(part, blobs, voter_count, settings)
            self._outbox.notify_progress()
            self._clock.schedule_check(self._clock.now)
            yield estimate_codec_nanoseconds(len(tally.classes))

        state.tallies[part] = None
        state.work.submit_steps(decode_blobs())
        return None
