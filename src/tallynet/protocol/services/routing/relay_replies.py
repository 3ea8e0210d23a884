"""Passes the merged replies of a broadcast to its parent: soon, but in few messages."""

import math
from functools import partial

from msgspec.structs import replace

from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.relay import (
    RelayReply,
)
from tallynet.protocol.placement.relay_tree import ROOT_NODE
from tallynet.protocol.services.routing.broadcast import Broadcast

# How long a node waits for more replies before it passes on those that it has.
PARTIAL_REPLY_DELAY_SECONDS = 0.04
# The same, once half of its subtree has accepted. All subtrees advance alike, so a quorum is near.
QUORUM_REPLY_DELAY_SECONDS = 0.008
POLL_REPLY_DELAY_FRACTION = 0.5  # of the time that a Prepare has taken so far, if that is longer


class RelayReplies:
    def __init__(self, environment: Environment, epoch: Epoch) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._height = epoch.height
        self._tree = epoch.layout.tree

    def handle_merge(self, broadcast: Broadcast) -> None:
        """`broadcast.reply` has changed."""
        if broadcast.node == ROOT_NODE or not broadcast.pending_nodes:
            self.send_reply(broadcast)
        elif broadcast.is_accept:
            node_count = len(self._tree.list_subtree(broadcast.node))
            is_near = 2 * len(broadcast.reply.responders.members) >= node_count
            delay = QUORUM_REPLY_DELAY_SECONDS if is_near else PARTIAL_REPLY_DELAY_SECONDS
            self._schedule_reply(broadcast, delay)
        else:
            # A poll can wait for many handshakes, and each partial reply repeats the earlier ones.
            age = self._clock.now - broadcast.start_time
            delay = min(age * POLL_REPLY_DELAY_FRACTION, self._timing.poll_interval_seconds)
            self._schedule_reply(broadcast, max(delay, PARTIAL_REPLY_DELAY_SECONDS))

    def handle_partial_request(self, broadcast: Broadcast) -> None:
        """Further chunks are missing. The parent's pings wait behind them, so it is told that."""
        self._schedule_reply(broadcast, self._timing.poll_interval_seconds)

    def send_reply(self, broadcast: Broadcast) -> None:
        """A partial reply repeats no accepted proposal. A leader that lacks one adopts nothing."""
        broadcast.reply_time, reply = math.inf, broadcast.reply
        if broadcast.pending_nodes and reply.newer_logs and reply.newer_logs == broadcast.sent_logs:
            reply = replace(reply, newer_logs=())
        broadcast.sent_logs = broadcast.reply.newer_logs
        broadcast.send_reply(
            RelayReply(
                self._height,
                broadcast.node,
                broadcast.is_accept,
                reply,
                broadcast.unreachable - broadcast.reply.responders.members,
                is_complete=not broadcast.pending_nodes,
                evidence=broadcast.evidence,
                poll_number=broadcast.poll_number,
                chunk_count=len(broadcast.chunks.tail),
            )
        )

    def _schedule_reply(self, broadcast: Broadcast, delay: float) -> None:
        if (time := self._clock.now + delay) < broadcast.reply_time:
            broadcast.reply_time = time
            self._clock.call_at(time, partial(self._send_due_reply, broadcast))

    def _send_due_reply(self, broadcast: Broadcast) -> None:
        if broadcast.reply_time <= self._clock.now and not broadcast.is_ended:
            self.send_reply(broadcast)
