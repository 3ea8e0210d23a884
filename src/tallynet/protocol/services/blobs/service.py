"""Stores and fetches blobs for this peer's components, and answers other peers.

`store_blob` and `fetch_blob` are idempotent polls. Each call renews a demand that ends with
`Timing.demand_lease_seconds`, and any progress schedules a check.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import chain
from typing import Any

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.current_keepers import get_current_keepers
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.blobs import BlobReceipt, BlobReply, BlobRequest, StoreBlob
from tallynet.protocol.placement.keepers import GROUP_SIZE, get_blob_group
from tallynet.protocol.placement.placement import mix_integers
from tallynet.protocol.records.batch import Sum
from tallynet.protocol.records.blob import DATA_FRAGMENT_COUNT, WHOLE_INDEX, rebuild_blob
from tallynet.protocol.records.permission import TallyPermission
from tallynet.protocol.services.blobs.search import BlobSearch, Source
from tallynet.protocol.services.blobs.store import BlobStore
from tallynet.protocol.services.blobs.transfer_gate import TransferGate
from tallynet.protocol.services.blobs.writer import BlobWriter

MAX_ACTIVE_SEARCH_COUNT = 16  # each awaits at most 8 sources, and one blob's bytes


@dataclass
class _Demand:
    search: BlobSearch
    recorded_sum: Sum | None  # of the blob's round, when the search began
    expiry: float = 0.0
    permission: TallyPermission | None = None


class BlobService:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        history: History,
        gate: TransferGate,
    ) -> None:
        self._environment = environment
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._disk = disk
        self._history = history
        self.store = BlobStore(disk)
        self.gate = gate
        self._writer = BlobWriter(environment, detector, history, self.gate)
        self._demands: dict[tuple[int, bytes], _Demand] = {}  # by round and blob hash
        # An ordered set of the last servers that had fragments. After many keepers have changed,
        # it saves a search through all servers for each further blob.
        self._suppliers: dict[int, None] = {}
        self._scrub_time = self._clock.now
        self.handlers: dict[type, Callable[[int, Any], None]] = {
            StoreBlob: self._handle_store_request,
            BlobReceipt: self._writer.handle_receipt,
            BlobRequest: self._handle_request,
            BlobReply: self._handle_reply,
        }

    def store_blob(self, round_number: int, data: bytes, is_urgent: bool = False) -> bool:
        """Return whether enough keepers have fsynced `data` for a decision to name it."""
        return self._writer.store_blob(round_number, data, is_urgent)

    def fetch_blob(
        self, round_number: int, blob_hash: bytes, permission: TallyPermission | None = None
    ) -> bytes | None:
        if (demand := self._demands.get((round_number, blob_hash))) is None:
            fragments = self.store.read_fragments(round_number, blob_hash) or {}
            if (data := rebuild_blob(blob_hash, fragments)) is not None:
                return data
            sources = partial(self._iterate_sources, blob_hash)
            search = BlobSearch(self._environment, self._detector, blob_hash, sources)
            demand = _Demand(search, self._history.recorded_sums.get(round_number))
            self._demands[round_number, blob_hash] = demand
            self._clock.schedule_check(self._clock.now)
        demand.permission = permission or demand.permission
        is_found, timing = demand.search.data is not None, self._timing
        seconds = timing.retry_delay_seconds if is_found else timing.demand_lease_seconds
        demand.expiry = self._clock.now + seconds
        return demand.search.data

    def get_silent_sources(self, round_number: int, blob_hash: bytes) -> PeerSet | None:
        """Return the servers that did not answer the search for this blob, if it has failed."""
        demand = self._demands.get((round_number, blob_hash))
        return None if demand is None else demand.search.silent_sources

    def list_lost_rounds(self) -> set[int]:
        """Return the rounds of the demanded blobs that every server has answered to lack.

        The keepers delete a sum once a later one is recorded, which is no loss.
        """
        sums = self._history.recorded_sums
        return {
            number
            for (number, _), demand in self._demands.items()
            if demand.search.silent_sources == NO_PEERS and demand.recorded_sum == sums.get(number)
        }

    def discard_search(self, round_number: int, blob_hash: bytes) -> None:
        self._demands.pop((round_number, blob_hash), None)

    def check_timeouts(self) -> None:
        self._writer.check_timeouts()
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
            elif active_count < MAX_ACTIVE_SEARCH_COUNT:
                request = BlobRequest(self._history.height, *key, demand.permission)
                active_count += demand.search.send_requests(request)

    def _iterate_sources(self, blob_hash: bytes) -> Iterator[Source]:
        """An earlier keeper retains its fragments, so any server may have some."""
        keepers, group = get_current_keepers(self._history), get_blob_group(blob_hash)
        shares, servers = keepers.groups[group], self._history.epoch.registry.servers
        peers = sorted(shares, key=lambda peer: mix_integers(self._index, blob_hash[1], peer))
        own = [self._index] if self._index in servers else []
        others = chain(reversed(self._suppliers), servers - keepers.servers)
        seen: set[int] = set()
        for peer in chain(own, peers, others, keepers.iterate_candidates(group)):
            if peer not in seen and peer in servers:
                seen.add(peer)
                indices = shares.get(peer) or shares[peers[0]]
                yield peer, DATA_FRAGMENT_COUNT if WHOLE_INDEX in indices else len(indices)

    def _handle_store_request(self, sender: int, request: StoreBlob) -> None:
        """A sender that is ahead repeats its request once this peer has caught up."""
        history, key = self._history, (request.round_number, request.blob_hash)
        if history.first_retained_round <= request.round_number <= history.epoch.round_number:
            self.store.write_fragments(*key, request.fragments)
            indices = self.store.list_indices(request.round_number).get(request.blob_hash, ())
            receipt = BlobReceipt(history.height, *key, tuple(sorted(indices)))
            self._disk.call_after_sync(lambda: self._outbox.send_message(sender, receipt))

    def _handle_request(self, sender: int, request: BlobRequest) -> None:
        key = (request.round_number, request.blob_hash)
        if (fragments := self.store.read_fragments(*key)) is not None:
            self._outbox.send_message(sender, BlobReply(self._history.height, *key, fragments))

    def _handle_reply(self, sender: int, reply: BlobReply) -> None:
        demand = self._demands.get((reply.round_number, reply.blob_hash))
        if demand is None or demand.search.data is not None:
            return
        demand.search.add_fragments(sender, reply.fragments)
        if reply.fragments:
            self._suppliers.pop(sender, None)
            self._suppliers = dict.fromkeys([*self._suppliers, sender][-GROUP_SIZE:])
        if demand.search.data is not None:
            self._outbox.notify_progress()
        self._clock.schedule_check(self._clock.now)
