"""For which heights this process can vouch that its acceptor state is complete.

A process cannot tell whether its disk is current, so it sends `FreshnessRequest` with its nonce.
The proposer then starts a ballot at its height h. If a quorum promises and has accepted nothing, h
was not chosen when the process started. No earlier process of this peer can then have taken part in
a height above h, so this one is fresh for all of those. `FreshnessReply` reports that h.
"""

import math

from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.context import Context
from tallynet.protocol.disk import WIPED_HEIGHT_KEY
from tallynet.protocol.marks import Mark
from tallynet.protocol.messages import FreshnessReply
from tallynet.protocol.serialization import decode_value, encode_value


class Freshness:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._undecided_height: float = math.inf
        self._ready_height: float = math.inf
        # The absence of the row is the marker of a lost disk, so it needs no write to survive a
        # restart. The row is written once a `FreshnessReply` bounds the heights that were lost.
        row = context.disk.read_row(WIPED_HEIGHT_KEY)
        self._wiped_height: float = math.inf if row is None else decode_value(row, int)
        if row is None:
            context.count_mark(Mark.DISK_FOUND_EMPTY)

    @property
    def is_caught_up(self) -> bool:
        """Whether this peer has every decision that was chosen before its process started."""
        return self._context.height >= self._ready_height

    def get_acceptor_status(self, height: int) -> AcceptorStatus:
        if height > self._undecided_height:
            return AcceptorStatus.FRESH
        return AcceptorStatus.WIPED if height <= self._wiped_height else AcceptorStatus.SUSPECT

    def handle_freshness_reply(self, sender: int, reply: FreshnessReply) -> None:
        """Apply this process's entry. A cell leader gets those of its cell, and forwards them."""
        context, height = self._context, reply.undecided_height
        for peer, nonce in reply.nonces.items():
            if peer != context.index:
                entry = FreshnessReply(context.height, height, {peer: nonce}, reply.is_renewing)
                context.send_message(peer, entry)
            elif nonce == context.nonce:
                self._undecided_height = min(self._undecided_height, height)
                # An operator who replaces disks in turn takes `ready` as the signal for the next.
                is_held = (
                    reply.is_renewing and self.get_acceptor_status(height) is AcceptorStatus.WIPED
                )
                self._ready_height = min(self._ready_height, height + is_held)
                if height < self._wiped_height:
                    self._wiped_height = height
                    context.disk.write_row(WIPED_HEIGHT_KEY, encode_value(height))
                    context.disk.request_sync()
                context.has_progress = True
                context.schedule_check(context.now)
