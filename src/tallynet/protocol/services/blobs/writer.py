"""Sends blobs to their keepers, the oldest round first, and one window of the link at a time.

A substitute gets a share in place of a keeper that does not answer. No keeper repairs a blob before
a decision records it. So a receipt counts only at its own height, at which the proposer's polls
reveal each keeper that may have lost its disk since.
"""

from dataclasses import dataclass, field

from tallynet.protocol.chain.current_keepers import get_writing_keepers, is_storage_majority
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.holder_tunnel import HolderTunnel
from tallynet.protocol.chain.transfer_gate import RoundPhase, TransferGate
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.blobs import BlobReceipt, StoreBlob
from tallynet.protocol.placement.keepers import Shares
from tallynet.protocol.placement.placement import count_required_fragments
from tallynet.protocol.records.blob import (
    MAX_BLOB_BYTES,
    MAX_MANIFEST_BYTES,
    WHOLE,
    encode_blob,
    hash_blob,
    join_share,
    list_missing_indices,
)
from tallynet.protocol.services.blobs.chunks import TransferWindows, cut_chunk
from tallynet.protocol.services.blobs.store import BlobStore
from tallynet.protocol.versions import VERSION_8

MESSAGE_OVERHEAD_BYTES = 128  # on the wire, with the hash and the packet's headers
MAX_CHUNK_COUNT = 64  # unanswered ones, however small: a keeper fsyncs a file for each share


@dataclass(eq=False)
class _Write:
    round_number: int
    data: bytes
    blob_hash: bytes
    pending_request: PendingRequest
    is_manifest: bool
    is_delegated: bool = False  # by another peer
    expiry: float = 0.0
    demand_height: int = 0  # a decision can end the fold
    fragments: dict[int, bytes] = field(default_factory=dict)  # until enough keepers have theirs
    receipts: dict[int, BlobReceipt] = field(default_factory=dict)  # the last of each server
    # The heights at which enough keepers, and all of them, were found to have their shares.
    stored_height: int = 0
    complete_height: int = 0


class BlobWriter:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        history: History,
        store: BlobStore,
        gate: TransferGate,
        tunnel: HolderTunnel,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._history = history
        self._store = store
        self._gate = gate
        self._tunnel = tunnel
        self._windows = TransferWindows(detector, history)
        self._writes: dict[tuple[int, bytes], _Write] = {}  # by round and data

    def store_blob(self, round_number: int, data: bytes, is_manifest: bool) -> bool:
        """Return whether enough of this height's keepers have fsynced `data`. Repeat until then."""
        is_upgraded = self._history.epoch.settings.cluster_version >= VERSION_8
        if len(data) > (MAX_MANIFEST_BYTES if is_upgraded else MAX_BLOB_BYTES):
            self._outbox.count_mark(Mark.MANIFEST_TOO_LARGE)  # the round keeps its votes
            return False
        if not self._is_round_needed(round_number):
            return False
        if (write := self._writes.get((round_number, data))) is None:
            request = PendingRequest(self._detector)
            write = _Write(round_number, data, hash_blob(data), request, is_manifest)
            self._writes[round_number, data] = write
        write.expiry = self._clock.now + self._timing.demand_lease_seconds
        if write.demand_height != self._history.height:
            write.demand_height = self._history.height
            self._clock.schedule_check(self._clock.now)
        if write.stored_height != self._history.height:
            self._clock.schedule_tick()
        return write.stored_height == self._history.height

    def store_delegated_manifest(self, round_number: int, data: bytes) -> bool:
        is_new = (round_number, data) not in self._writes
        is_stored = self.store_blob(round_number, data, is_manifest=True)
        if is_new and (write := self._writes.get((round_number, data))) is not None:
            write.is_delegated = True
        return is_stored

    def handle_receipt(self, sender: int, receipt: BlobReceipt) -> None:
        for write in self._writes.values():
            if (write.round_number, write.blob_hash) == (receipt.round_number, receipt.blob_hash):
                write.receipts[sender] = receipt
                self._clock.schedule_check(self._clock.now)

    def check_timeouts(self) -> None:
        if not self._writes:
            return
        now, epoch = self._clock.now, self._history.epoch
        # The receipts outlast the demand, which the next height renews unless it records the blob.
        self._writes = {
            key: write
            for key, write in self._writes.items()
            if now < write.expiry + self._timing.repair_delay_seconds / 2
            and self._is_round_needed(write.round_number)
        }
        writes = [
            write
            for write in self._writes.values()
            if now < write.expiry and write.demand_height == epoch.height != write.complete_height
        ]
        # The open round cannot end before it has the sum of a recovered batch.
        awaited_round = epoch.round_number if epoch.ledger.has_recovered_batch else None
        writes.sort(key=lambda item: (item.round_number != awaited_round, item.round_number))
        free_bytes = self._windows.compute_window(self._index, self._index)
        for write in writes:
            self._clock.schedule_tick()
            # A manifest is small, and a decision before its receipts voids those of every part.
            phase = RoundPhase.CLOSING if write.is_manifest else RoundPhase.VOTING
            if free_bytes > 0 and (
                write.round_number == awaited_round or self._gate.check_gate(phase)
            ):
                free_bytes = self._advance_write(write, free_bytes)

    def _is_round_needed(self, round_number: int) -> bool:
        """Return whether a decision may still record a sum of the round."""
        is_retained = round_number >= self._history.first_retained_round
        return is_retained and self._history.find_final_sum(round_number) is None

    def _advance_write(self, write: _Write, free_bytes: int) -> int:
        """Send the chunks that fit into `free_bytes`, and return what is left of those."""
        height, detector = self._history.height, self._detector
        confirmed = {p: item.indices for p, item in write.receipts.items() if item.height >= height}
        tunneled = self._find_tunneled_keepers(write)
        shares = get_writing_keepers(self._history).assign_shares(
            lambda p: (
                p in confirmed
                or p in tunneled
                or p not in detector.suspected
                or detector.watch_peer(p, is_optional=True)
            )
        )
        if write.is_manifest:  # each keeper needs it to know what it lacks
            shares = dict.fromkeys(shares, WHOLE)
        if not write.fragments and not write.stored_height:
            self._start_write(write, shares)
        pending = [p for p in shares if list_missing_indices(confirmed.get(p, ()), shares[p])]
        if write.is_manifest and not (
            write.is_delegated or is_storage_majority(self._history, len(shares))
        ):
            self._delegate_write(write, shares.keys() - pending)
        if self._is_sufficient(len(shares) - len(pending), len(shares)) or any(
            write.receipts[peer].is_stored for peer in confirmed
        ):
            if write.stored_height != height:
                self._clock.schedule_check(self._clock.now)  # for the caller of `store_blob`
            write.stored_height, write.fragments = height, {}
            write.complete_height = 0 if pending else height
        for peer in pending:
            if not (detector.watch_peer(peer, is_optional=True) or peer in tunneled):
                write.receipts.pop(peer, None)  # its receipt is for another share
            elif free_bytes > 0:
                free_bytes -= self._send_chunk(write, peer, shares[peer], peer in tunneled)
        return free_bytes

    def _find_tunneled_keepers(self, write: _Write) -> list[int]:
        """Return those that the sum of a recovered batch needs, and only other peers reach."""
        epoch = self._history.epoch
        if not (epoch.ledger.has_recovered_batch and write.round_number == epoch.round_number):
            return []
        keepers = get_writing_keepers(self._history).shares
        suspected = [peer for peer in keepers if peer in self._detector.suspected]
        if is_storage_majority(self._history, len(keepers) - len(suspected)):
            return []
        return list(filter(self._tunnel.find_route, suspected))

    def _start_write(self, write: _Write, shares: Shares) -> None:
        """Keep a final tally's blob whole. It serves reads and repairs without a rebuild.

        Two sums of an open round can differ by one vote, so those stay only on their keepers.
        """
        write.fragments = encode_blob(write.data, b"".join(shares.values()) or WHOLE)
        if write.round_number <= self._history.last_final_round and not write.is_manifest:
            self._store.write_share(write.round_number, write.blob_hash, WHOLE, write.data)

    def _send_chunk(self, write: _Write, peer: int, indices: bytes, is_tunneled: bool) -> int:
        """Return the bytes that are unanswered. A share of an earlier height is only confirmed."""
        height, chunk, offset = self._history.height, None, 0
        if (receipt := write.receipts.get(peer)) is not None:
            indices, offset = list_missing_indices(receipt.indices, indices), receipt.offset
        if indices:
            if not all(index in write.fragments for index in indices):
                write.fragments |= encode_blob(write.data, indices)
            max_bytes = min(self._windows.compute_window(p, peer) for p in (self._index, peer))
            chunk = cut_chunk(join_share(write.fragments, indices), indices, offset, max_bytes)
        # A repeat that overtakes the receipt would double the traffic on a slow link.
        delay = self._timing.ping_timeout_seconds + self._detector.delays.get_delay(peer)
        if write.pending_request.is_due(peer, (peer, indices or height, offset), delay):
            message = StoreBlob(height, write.round_number, write.blob_hash, chunk)
            (self._tunnel.send_request if is_tunneled else self._outbox.send_message)(peer, message)
        if chunk is None:
            return MESSAGE_OVERHEAD_BYTES
        min_bytes = self._windows.compute_window(self._index, self._index) // MAX_CHUNK_COUNT
        return MESSAGE_OVERHEAD_BYTES + max(len(chunk.data), min_bytes)

    def _delegate_write(self, write: _Write, keepers: set[int]) -> None:
        """An executor with partial links is replaced, but only the proposer has the manifest."""
        for peer in sorted(keepers - {self._index}):
            if write.pending_request.is_due(peer, peer):
                key = (write.round_number, write.blob_hash)
                self._outbox.send_message(
                    peer, StoreBlob(self._history.height, *key, None, is_delegated=True)
                )

    def _is_sufficient(self, stored_count: int, keeper_count: int) -> bool:
        is_complete = stored_count >= count_required_fragments(keeper_count)
        return is_complete and is_storage_majority(self._history, stored_count)
