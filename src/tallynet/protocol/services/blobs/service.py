"""Stores and fetches blobs for this peer's components.

`store_blob` and the `fetch_` methods are idempotent polls. Each call renews a demand that ends with
`Timing.demand_lease_seconds`, and any progress schedules a check.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import chain
from typing import Any, NamedTuple

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.current_keepers import get_current_keepers
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.holder_tunnel import HolderTunnel
from tallynet.protocol.chain.transfer_gate import RepairGate, TransferGate
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import Outcome
from tallynet.protocol.messages.blobs import BlobReceipt, BlobReply, BlobRequest, StoreBlob
from tallynet.protocol.placement.keepers import MAX_SMALL_GROUP_SIZE
from tallynet.protocol.placement.placement import has_low_bandwidth, mix_integers
from tallynet.protocol.records.batch import Sum
from tallynet.protocol.records.blob import DATA_FRAGMENT_COUNT, WHOLE
from tallynet.protocol.records.permission import TallyPermission
from tallynet.protocol.services.blobs.chunks import TransferWindows
from tallynet.protocol.services.blobs.responder import BlobResponder
from tallynet.protocol.services.blobs.search import BlobSearch, Source, derive_share
from tallynet.protocol.services.blobs.store import BlobStore
from tallynet.protocol.services.blobs.writer import BlobWriter

MAX_ACTIVE_SEARCH_COUNT = 16


class ShareKey(NamedTuple):
    round_number: int
    blob_hash: bytes
    indices: bytes = WHOLE


@dataclass
class _Demand:
    search: BlobSearch
    recorded_sum: Sum | None  # of the blob's round, when the search began
    expiry: float = 0.0
    permission: TallyPermission | None = None
    is_read: bool = False  # otherwise it is a repair, which yields to the open round


class BlobService:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        history: History,
        gate: TransferGate,
        tunnel: HolderTunnel,
    ) -> None:
        self._environment = environment
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._history = history
        self.store = BlobStore(disk, lambda number: number < history.first_retained_round)
        self.gate = gate
        self.repair_gate = RepairGate(environment, gate)
        self._tunnel = tunnel
        self._windows = TransferWindows(detector, history)
        self._writer = BlobWriter(environment, detector, history, self.store, gate, tunnel)
        self._responder = responder = BlobResponder(
            environment, detector, disk, history, self.store, self._writer.store_delegated_manifest
        )
        self._demands: dict[ShareKey, _Demand] = {}
        # An ordered set of the last servers that had fragments. After many keepers have changed,
        # it saves a search through all servers for each further blob.
        self._suppliers: dict[int, None] = {}
        self._scrub_time = self._clock.now
        self.handlers: dict[type, Callable[[int, Any], None]] = {
            StoreBlob: responder.handle_store_request,
            BlobReceipt: self._writer.handle_receipt,
            BlobRequest: responder.handle_request,
            BlobReply: self._handle_reply,
        }

    @property
    def window_bytes(self) -> int:
        """How much a background transfer may have in transit on this peer's link."""
        return self._windows.compute_window(self._index, self._index)

    def store_blob(self, round_number: int, data: bytes, is_manifest: bool = False) -> bool:
        """Return whether enough keepers have fsynced `data` for a decision to name it."""
        return self._writer.store_blob(round_number, data, is_manifest)

    def fetch_blob(
        self,
        round_number: int,
        blob_hash: bytes,
        permission: TallyPermission | None = None,
        writer: int | None = None,
    ) -> bytes | None:
        """`writer` is asked first, since it probably has the whole blob."""
        share = self.fetch_share(key := ShareKey(round_number, blob_hash), writer)
        if (demand := self._demands.get(key)) is not None:
            demand.permission, demand.is_read = permission or demand.permission, True
        return share

    def fetch_share(self, key: ShareKey, writer: int | None) -> bytes | None:
        """Like `fetch_blob`, but in the background."""
        if (demand := self._demands.get(key)) is None:
            fragments = self.store.read_fragments(key.round_number, key.blob_hash) or {}
            if (share := derive_share(key.blob_hash, fragments, key.indices)) is not None:
                return share
            sources = partial(self._iterate_sources, key, writer)
            search = BlobSearch(self._environment, self._detector, *key[1:], sources)
            demand = _Demand(search, self._history.recorded_sums.get(key.round_number))
            self._demands[key] = demand
            self._clock.schedule_check(self._clock.now)
        is_found, timing = demand.search.share is not None, self._timing
        seconds = timing.retry_delay_seconds if is_found else timing.demand_lease_seconds
        demand.expiry = self._clock.now + seconds
        return demand.search.share

    def get_silent_sources(
        self, round_number: int, blob_hash: bytes, indices: bytes = WHOLE
    ) -> PeerSet | None:
        """Return the servers that did not answer the search for this share, if it has failed."""
        demand = self._demands.get(ShareKey(round_number, blob_hash, indices))
        return None if demand is None else demand.search.silent_sources

    def count_received_bytes(self, key: ShareKey) -> int:
        return self._demands[key].search.received_bytes if key in self._demands else 0

    def list_lost_rounds(self) -> set[int]:
        """Return the rounds of the demanded blobs that every server has answered to lack.

        The keepers delete a sum once a later one is recorded, which is no loss.
        """
        sums, servers = self._history.recorded_sums, self._history.epoch.registry.servers
        return {
            number
            for (number, _, _), demand in self._demands.items()
            if demand.search.get_outcome(servers) is Outcome.ABSENT
            and demand.recorded_sum == sums.get(number)
        }

    def discard_search(self, key: ShareKey) -> None:
        self._demands.pop(key, None)

    def check_timeouts(self) -> None:
        self._writer.check_timeouts()
        self._responder.check_timeouts()
        if self._clock.now >= self._scrub_time:  # it waits for another component's check
            self._scrub_time = self._clock.now + self._timing.heartbeat_interval_seconds
            history = self._history
            self.store.verify_next_row(
                range(history.first_retained_round, history.epoch.round_number + 1)
            )
        active_count = 0
        for key, demand in list(self._demands.items()):
            if self._clock.now >= demand.expiry:
                del self._demands[key]
            elif active_count < MAX_ACTIVE_SEARCH_COUNT and (
                demand.is_read or self.repair_gate.check_gate()
            ):
                request = partial(
                    BlobRequest, self._history.height, *key, permission=demand.permission
                )
                is_waiting, epoch = demand.search.send_requests(request), self._history.epoch
                if epoch.ledger.released and key.round_number == epoch.round_number:
                    is_waiting |= demand.search.send_tunneled_requests(self._tunnel, request)
                active_count += is_waiting

    def _iterate_sources(self, key: ShareKey, writer: int | None) -> Iterator[Source]:
        """An earlier keeper retains its fragments, so any server may have some."""
        keepers, registry = get_current_keepers(self._history), self._history.epoch.registry
        stored = self._history.recorded_sums.get(key.round_number)
        is_manifest = stored is not None and stored.manifest_hash == key.blob_hash
        share = WHOLE if is_manifest else next(iter(keepers.shares.values()))
        expected_count = DATA_FRAGMENT_COUNT if share == WHOLE else len(share)

        def rank_keeper(peer: int) -> tuple[bool, int]:
            order = mix_integers(self._index, key.blob_hash[0], peer)
            return has_low_bandwidth(registry.members[peer]), order

        seen = {self._index}
        if self._index in registry.servers:
            yield self._index, expected_count
        if writer is not None and writer != self._index and writer in registry.servers:
            seen.add(writer)
            yield writer, DATA_FRAGMENT_COUNT
        others = chain(reversed(self._suppliers), registry.servers - keepers.servers)
        for peer in chain(sorted(keepers.shares, key=rank_keeper), others, keepers.ranking):
            if peer not in seen and peer in registry.servers:
                seen.add(peer)
                yield peer, expected_count

    def _handle_reply(self, sender: int, reply: BlobReply) -> None:
        key = ShareKey(reply.round_number, reply.blob_hash, reply.requested_indices)
        if (demand := self._demands.get(key)) is None or demand.search.share is not None:
            return
        demand.search.add_chunk(sender, reply.chunk)
        if reply.chunk is not None:
            self._suppliers.pop(sender, None)
            self._suppliers = dict.fromkeys([*self._suppliers, sender][-MAX_SMALL_GROUP_SIZE:])
        if demand.search.share is not None:
            self._outbox.notify_progress()
        self._clock.schedule_check(self._clock.now)
