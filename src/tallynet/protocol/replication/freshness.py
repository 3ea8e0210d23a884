"""For which heights this process can vouch that its acceptor state is complete.

A process cannot tell whether its disk is current, so it sends `FreshnessRequest` with its nonce.
The proposer then polls the acceptors of its height h. If a quorum has accepted nothing, h was not
chosen when the process started. No earlier process of this peer can then have taken part in a
height above h, so this one is fresh for all of those. `FreshnessReply` reports that h.

In a small network, each decision also names one *incarnation* of each acceptor: a series of
processes whose driver has proved that each took over the disk of the last. At the next height, that
incarnation is fresh even after a restart, and no other is. So of two processes with one key, one
counts as restarted, and two quorums still share an acceptor that remembers both. A cell of three
needs the same, so a larger network that can have one names the incarnations of its servers.
"""

import math
from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from tallynet.consensus.messages import Incarnations
from tallynet.consensus.quorum import AcceptorStatus, Responders
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.disk import WIPED_HEIGHT_KEY, Disk
from tallynet.protocol.environment.disk_record import (
    DISK_RECORD_KEY,
    INITIAL_INCARNATION,
    UNBOUNDED_HEIGHT,
    DiskOrigin,
    DiskRecord,
)
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.history import FreshnessReply
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT, Decision
from tallynet.protocol.records.serialization import decode_value, encode_value


class Freshness:
    def __init__(
        self,
        environment: Environment,
        disk: Disk,
        get_height: Callable[[], int],
        origin: DiskOrigin,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._nonce = environment.identity.nonce
        self._disk = disk
        self._get_height = get_height
        self._undecided_height: float = math.inf
        self._ready_height: float = math.inf
        self._reported_height = 0  # the highest argument of `record_degraded_height`
        # The absence of the row is the marker of a lost disk, so it needs no write to survive a
        # restart. The row is written once a `FreshnessReply` bounds the heights that were lost.
        row = disk.read_row(WIPED_HEIGHT_KEY)
        self._wiped_height: float = math.inf if row is None else decode_value(row, int)
        if row is None:
            self._outbox.count_mark(Mark.DISK_FOUND_EMPTY)
        record_row = disk.read_row(DISK_RECORD_KEY)
        self._record = DiskRecord() if record_row is None else decode_value(record_row, DiskRecord)
        # A decision at this height does not follow the others, so the disk is a mixture of two.
        is_mixed = disk.read_row(Key(Table.DECISION, get_height())) is not None
        if row is None:
            is_empty = get_height() == BOOTSTRAP_HEIGHT and not is_mixed and record_row is None
            self._write_record(
                is_restored=False, is_unconfirmed=is_empty or self.is_disk_unconfirmed
            )
        elif origin is DiskOrigin.RESTORED or is_mixed:
            self._record_restore(UNBOUNDED_HEIGHT)
        elif self._record.copied_height > self._wiped_height:
            self._record_restore(self._record.copied_height)
        if not (origin is DiskOrigin.CURRENT and self._wiped_height < get_height()):
            self._write_record(incarnation=self._nonce, degraded_height=UNBOUNDED_HEIGHT)

    @property
    def is_caught_up(self) -> bool:
        """Whether this peer has every decision that was chosen before its process started."""
        return self._get_height() >= self._ready_height

    @property
    def has_newest_decision(self) -> bool:
        """Like `is_caught_up`, but also while a wiped peer waits for the next height."""
        return self._get_height() >= self._undecided_height

    @property
    def has_proof(self) -> bool:
        return self._undecided_height < math.inf

    @property
    def is_disk_unconfirmed(self) -> bool:
        return self._record.is_unconfirmed

    @property
    def degraded_height(self) -> int:
        return self._record.degraded_height

    def record_degraded_height(self, height: int) -> None:
        """Note that a vote of `height` may have too few holders. It joins the next commit."""
        self._reported_height = max(self._reported_height, height)
        if self.degraded_height < height:
            self._write_record(degraded_height=height)

    def get_acceptor_status(self, height: int) -> AcceptorStatus:
        if height > self._undecided_height:
            return AcceptorStatus.FRESH
        return AcceptorStatus.WIPED if height <= self._wiped_height else AcceptorStatus.RESTARTED

    def describe_responder(self, epoch: Epoch, is_cell_log: bool = False) -> Responders:
        """Return this peer as its acceptor's reply has it, which concerns only that one's rows."""
        height, record = epoch.height, self._record
        if (status := self.get_acceptor_status(height)) is AcceptorStatus.WIPED:
            return Responders.from_member(self._index, status)
        default = INITIAL_INCARNATION if height == BOOTSTRAP_HEIGHT else None
        if (named := epoch.incarnations.get(self._index, default)) is not None:
            is_named = named == record.incarnation
            status = AcceptorStatus.FRESH if is_named else AcceptorStatus.RESTARTED
        elif is_cell_log and epoch.needs_incarnation(self._index):
            status = AcceptorStatus.RESTARTED
        return Responders.from_member(self._index, status)

    def list_incarnations(self, epoch: Epoch) -> Incarnations:
        """Return this acceptor's if a decision may name it. A recovery names every lost disk."""
        is_lost = epoch.height <= self._wiped_height
        is_listed = self._index in epoch.named_acceptors or is_lost
        return ((self._index, self._record.incarnation),) if is_listed else ()

    def describe_disk(self, epoch: Epoch) -> str:
        """Return why this acceptor counts for no majority, or "" if it does count."""
        if self.get_acceptor_status(epoch.height) is AcceptorStatus.WIPED:
            is_restored = self._record.is_restored
            cause = "moved or restored from a backup" if is_restored else "lost or damaged"
            return f"its disk was {cause}, so that quorum needs most peers to have their disks"
        return ""

    def handle_freshness_reply(self, reply: FreshnessReply) -> None:
        if reply.nonce == self._nonce:
            # An operator who replaces disks in turn waits for `ready` before the next one.
            height = reply.undecided_height
            is_wiped = self.get_acceptor_status(height) is AcceptorStatus.WIPED
            is_held = is_wiped and self._index not in reply.tolerated
            self._apply_proof(height, is_held)

    def handle_decisions(self, decisions: list[Decision]) -> None:
        """A decision that names this process was proposed, and so chosen, after its start."""
        for decision in decisions:
            joined = (member.index for member in decision.joins)
            named = [*zip(joined, decision.join_nonces, strict=False)]
            named += decision.incarnations if decision.is_recovery else ()
            if (self._index, self._nonce) in named:
                self._write_record(incarnation=self._nonce)
                self._apply_proof(decision.height, is_held=False)

    def _apply_proof(self, height: int, is_held: bool) -> None:
        self._undecided_height = min(self._undecided_height, height)
        self._ready_height = min(self._ready_height, height + is_held)
        if (degraded_height := max(height, self._reported_height)) < self.degraded_height:
            self._write_record(degraded_height=degraded_height)
        if height < self._wiped_height:
            self._wiped_height = height
            self._disk.write_row(WIPED_HEIGHT_KEY, encode_value(height))
            self._write_record(is_unconfirmed=False)
            self._disk.request_sync()
        self._outbox.notify_progress()
        self._clock.schedule_check(self._clock.now)

    def _record_restore(self, wiped_height: int) -> None:
        self._wiped_height = wiped_height
        self._disk.write_row(WIPED_HEIGHT_KEY, encode_value(wiped_height))
        self._write_record(is_restored=True, copied_height=0)

    def _write_record(self, **changes: Any) -> None:
        """The row joins the next commit. Without one, the next process finds the same origin."""
        self._record = replace(self._record, **changes)
        self._disk.write_row(DISK_RECORD_KEY, encode_value(self._record))
