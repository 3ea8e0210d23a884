"""Sends blobs to their keepers. A substitute gets the share of one that does not answer.

No keeper repairs a blob before a decision records it. So a receipt counts only at its own height,
at which the proposer's polls reveal each keeper that may have lost its disk since.
"""

import math
from dataclasses import dataclass, field

from tallynet.protocol.chain.current_keepers import get_current_keepers, get_remaining_servers
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.retries import Retries
from tallynet.protocol.messages.blobs import BlobReceipt, StoreBlob
from tallynet.protocol.placement.keepers import GROUP_SIZE, get_blob_group
from tallynet.protocol.placement.placement import count_required_fragments, estimate_upload_seconds
from tallynet.protocol.records.blob import (
    MAX_BLOB_BYTES,
    count_share_bytes,
    covers_indices,
    encode_blob,
    hash_blob,
)
from tallynet.protocol.services.blobs.transfer_gate import MAX_YIELD_SECONDS, TransferGate

# No further share is sent while this much is unanswered, so a vote waits behind little of it.
WINDOW_BYTES = 32_000
# A share that takes longer shows a slow link, which then gets a multiple of that time for others.
SLOW_SHARE_SECONDS = 1.0
PAUSE_FACTOR = 3


@dataclass(eq=False)
class _Write:
    round_number: int
    data: bytes
    blob_hash: bytes
    retries: Retries
    is_urgent: bool  # it does not yield to the open round
    expiry: float = 0.0
    receipts: dict[int, BlobReceipt] = field(default_factory=dict)  # the last of each server
    send_times: dict[int, float] = field(default_factory=dict)  # of the unanswered shares
    # The heights at which enough keepers, and all of them, were found to have their shares.
    stored_height: int = 0
    complete_height: int = 0


class BlobWriter:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        history: History,
        gate: TransferGate,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._detector = detector
        self._history = history
        self._gate = gate
        self._certificate = environment.identity.certificate
        self._resume_time = -math.inf
        self._writes: dict[tuple[int, bytes], _Write] = {}  # by round and data

    def store_blob(self, round_number: int, data: bytes, is_urgent: bool) -> bool:
        """Return whether enough of this height's keepers have fsynced `data`. Repeat until then."""
        assert len(data) <= MAX_BLOB_BYTES
        if self._history.find_final_sum(round_number) is not None:  # no decision needs it any more
            return False
        if (write := self._writes.get((round_number, data))) is None:
            write = _Write(
                round_number, data, hash_blob(data), self._detector.create_retries(), is_urgent
            )
            self._writes[round_number, data] = write
            self._clock.schedule_check(self._clock.now)
        write.expiry = self._clock.now + self._timing.demand_lease_seconds
        if write.stored_height != self._history.height:
            self._clock.schedule_tick()
        return write.stored_height == self._history.height

    def handle_receipt(self, sender: int, receipt: BlobReceipt) -> None:
        for write in self._writes.values():
            if (write.round_number, write.blob_hash) == (receipt.round_number, receipt.blob_hash):
                write.receipts[sender] = receipt
                now = self._clock.now
                if (seconds := now - write.send_times.pop(sender, now)) > SLOW_SHARE_SECONDS:
                    pause = min(PAUSE_FACTOR * seconds, MAX_YIELD_SECONDS)
                    self._resume_time = max(self._resume_time, now + pause)
                self._clock.schedule_check(self._clock.now)

    def check_timeouts(self) -> None:
        now, height = self._clock.now, self._history.height
        # The receipts outlast the demand, which the next height renews unless it records the blob.
        self._writes = {
            key: write
            for key, write in self._writes.items()
            if now < write.expiry + self._timing.repair_delay_seconds / 2
            and self._history.find_final_sum(write.round_number) is None
        }
        writes = [
            write
            for write in self._writes.values()
            if now < write.expiry and write.complete_height != height
        ]
        if writes and not (
            self._gate.check_gate() and self._clock.check_deadline(self._resume_time)
        ):
            epoch = self._history.epoch
            awaited_round = epoch.round_number if epoch.ledger.has_recovered_batch else None
            writes = [
                item for item in writes if item.is_urgent or item.round_number == awaited_round
            ]
        free_bytes = WINDOW_BYTES
        for write in writes:
            self._clock.schedule_tick()
            if free_bytes > 0:
                free_bytes = self._advance_write(write, free_bytes)

    def _advance_write(self, write: _Write, free_bytes: int) -> int:
        """Send the shares that fit into `free_bytes`, and return what is left of those."""
        height = self._history.height
        confirmed = {p: item.indices for p, item in write.receipts.items() if item.height >= height}
        shares = get_current_keepers(self._history).assign_shares(
            get_blob_group(write.blob_hash),
            lambda peer: peer in confirmed or self._detector.watch_peer(peer),
        )
        pending = [p for p in shares if not covers_indices(confirmed.get(p, ()), shares[p])]
        if self._is_sufficient(len(shares) - len(pending), len(shares)):
            if write.stored_height != height:
                self._clock.schedule_check(self._clock.now)  # for the caller of `store_blob`
            write.stored_height = height
            write.complete_height = 0 if pending else height
        for peer in pending:
            if not self._detector.watch_peer(peer):  # its receipt is for another share
                write.receipts.pop(peer, None)
            elif free_bytes > 0:
                free_bytes -= self._send_share(write, peer, shares[peer])
        return free_bytes

    def _send_share(self, write: _Write, peer: int, indices: tuple[int, ...]) -> int:
        """Return the bytes that are unanswered. A share of an earlier height is only confirmed."""
        height, receipt = self._history.height, write.receipts.get(peer)
        is_query = receipt is not None and covers_indices(receipt.indices, indices)
        byte_count = 0 if is_query else count_share_bytes(len(write.data), indices)
        # A repeat that overtakes the receipt would double the traffic on a slow link.
        delay = self._timing.transfer_timeout_seconds + self._detector.delays.get_delay(peer)
        delay += 2 * estimate_upload_seconds(self._certificate, byte_count + WINDOW_BYTES)
        if write.retries.should_transmit((peer, height if is_query else indices), peer, delay):
            fragments = {} if is_query else encode_blob(write.data, indices)
            message = StoreBlob(height, write.round_number, write.blob_hash, fragments)
            self._outbox.send_message(peer, message)
            if fragments:
                write.send_times[peer] = self._clock.now
        return byte_count

    def _is_sufficient(self, stored_count: int, keeper_count: int) -> bool:
        """Otherwise the few servers that this peer reaches would have the only copies."""
        group_size = min(GROUP_SIZE, len(get_remaining_servers(self._history)))
        has_majority = 2 * stored_count > group_size
        return has_majority and stored_count >= count_required_fragments(keeper_count)
