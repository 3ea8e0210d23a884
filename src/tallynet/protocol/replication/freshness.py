"""For which heights this process can vouch that its acceptor state is complete.

A process cannot tell whether its disk is current, so it sends `FreshnessRequest` with its nonce.
The proposer then polls the acceptors of its height h. If a quorum has accepted nothing, h was not
chosen when the process started. No earlier process of this peer can then have taken part in a
height above h, so this one is fresh for all of those. `FreshnessReply` reports that h.
"""

import math
from collections.abc import Callable

from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.environment.disk import WIPED_HEIGHT_KEY, Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.history import FreshnessReply
from tallynet.protocol.records.decision import Decision
from tallynet.protocol.records.serialization import decode_value, encode_value


class Freshness:
    def __init__(self, environment: Environment, disk: Disk, get_height: Callable[[], int]) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._nonce = environment.identity.nonce
        self._is_acceptor = not environment.identity.certificate.is_intermittent
        self._disk = disk
        self._get_height = get_height
        self._undecided_height: float = math.inf
        self._ready_height: float = math.inf
        # The absence of the row is the marker of a lost disk, so it needs no write to survive a
        # restart. The row is written once a `FreshnessReply` bounds the heights that were lost.
        row = disk.read_row(WIPED_HEIGHT_KEY)
        if disk.read_row(Key(Table.DECISION, get_height())) is not None:
            row = None  # that decision does not follow the others, so the disk is a mixture of two
        self._wiped_height: float = math.inf if row is None else decode_value(row, int)
        if row is None:
            self._outbox.count_mark(Mark.DISK_FOUND_EMPTY)

    @property
    def is_caught_up(self) -> bool:
        """Whether this peer has every decision that was chosen before its process started."""
        return self._get_height() >= self._ready_height

    @property
    def has_proof(self) -> bool:
        return self._undecided_height < math.inf

    def get_acceptor_status(self, height: int) -> AcceptorStatus:
        if height > self._undecided_height:
            return AcceptorStatus.FRESH
        return AcceptorStatus.WIPED if height <= self._wiped_height else AcceptorStatus.RESTARTED

    def handle_freshness_reply(self, reply: FreshnessReply) -> None:
        if reply.nonce == self._nonce:
            # An operator who replaces disks in turn waits for `ready` before the next one.
            is_wiped = self.get_acceptor_status(reply.undecided_height) is AcceptorStatus.WIPED
            is_held = is_wiped and self._is_acceptor and self._index not in reply.tolerated
            self._apply_proof(reply.undecided_height, is_held)

    def handle_decisions(self, decisions: list[Decision]) -> None:
        """A decision that names this process was proposed, and so chosen, after its start."""
        for decision in decisions:
            joined = (member.index for member in decision.joins)
            if (self._index, self._nonce) in zip(joined, decision.join_nonces, strict=False):
                self._apply_proof(decision.height, is_held=False)

    def _apply_proof(self, height: int, is_held: bool) -> None:
        self._undecided_height = min(self._undecided_height, height)
        self._ready_height = min(self._ready_height, height + is_held)
        if height < self._wiped_height:
            self._wiped_height = height
            self._disk.write_row(WIPED_HEIGHT_KEY, encode_value(height))
            self._disk.request_sync()
        self._outbox.notify_progress()
        self._clock.schedule_check(self._clock.now)
