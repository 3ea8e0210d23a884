"""Merges the peers' `ConfirmationState`s along the tree of the heartbeats, which bounds the fan-in.

A peer sends its state to its parent whenever that lacks a part of it. The parent fsyncs the union
and returns it, so every server has all confirmations, and none has a role to hand over. A peer that
is no server sends only its own confirmation, and gets only the count.

A phone confirms to a quorum of the listed servers, each of which merges that into its own state.

A parent can be cut off from the other servers, so the state also goes to the backups of the
heartbeats. A server that may be cut off asks the outbound-only acceptors that it hears, since those
can be its only link to the other servers.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from random import Random

from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.timing import MIN_BATCH_DELAY_SECONDS, compute_set_interval
from tallynet.protocol.messages.history import ConfirmationReply, ConfirmationRequest
from tallynet.protocol.records.confirmations import EMPTY_STATE, ConfirmationState
from tallynet.protocol.replication.finality import Finality

# New confirmations are collected for this share of the time that the phase has lasted.
BATCH_DELAY_FRACTION = 0.25


@dataclass(slots=True)
class _Parent:
    session: int
    state: ConfirmationState = EMPTY_STATE  # according to its replies
    sent_state: ConfirmationState = EMPTY_STATE
    send_time: float = -math.inf


class ConfirmationExchange:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        random: Random,
        epoch: Epoch,
        finality: Finality,
        list_parents: Callable[[], list[int]],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._disk = disk
        self._random = random
        self._height = epoch.height
        self._layout = epoch.layout
        self._is_server = epoch.is_server
        self._acceptors = epoch.registry.acceptors
        self._finality = finality
        self._list_parents = list_parents
        self._parents: dict[int, _Parent] = {}
        self._request_times: dict[int, float] = {}  # by child that awaits the next phase
        self._phase, self._phase_time = finality.state.phase, self._clock.now
        self._gossip_time = self._clock.now + self._timing.retry_delay_seconds

    def handle_request(self, sender: int, request: ConfirmationRequest) -> None:
        self._finality.merge_state(request.state)
        if not self._finality.state.is_final:
            self._request_times[sender] = self._clock.now
        self._disk.call_after_sync(partial(self._send_reply, sender))

    def handle_reply(self, sender: int, reply: ConfirmationReply) -> None:
        self._finality.merge_state(reply.state)
        if self._is_server(sender):
            self._finality.record_server_count(reply.confirmation_count)
        if (parent := self._parents.get(sender)) is not None:
            parent.state |= reply.state
        self._clock.schedule_check(self._clock.now)

    def check_timeouts(self, is_degraded: bool) -> None:
        """`is_degraded`: this peer's tree may be separate from that of the other peers."""
        state = self._finality.state
        if state == EMPTY_STATE:  # the decision is not fsynced yet
            return
        if state.phase != self._phase:
            self._phase, self._phase_time = state.phase, self._clock.now
            for child, time in self._request_times.items():
                if self._clock.now < time + 2 * self._timing.reminder_interval_seconds:
                    self._send_reply(child)
        for peer in self._list_parents():
            self._update_parent(peer, state)
        if is_degraded and not state.is_final and self._clock.check_deadline(self._gossip_time):
            self._gossip_time = self._clock.now + self._compute_repeat_delay()
            self._clock.schedule_check(self._gossip_time)
            self._send_request(self._random.choice(list(self._layout.fleet_rule.servers)))
            if self._is_server(self._index) and (peers := self._list_outbound_acceptors()):
                self._send_request(self._random.choice(peers))

    def _list_outbound_acceptors(self) -> list[int]:
        peers = self._detector.list_heard_peers()
        return [peer for peer in peers if peer in self._acceptors and not self._is_server(peer)]

    def _update_parent(self, peer: int, state: ConfirmationState) -> None:
        now, session = self._clock.now, self._detector.get_session(peer)
        parent = self._parents.setdefault(peer, _Parent(session))
        if parent.session != session:  # it may have lost the request, or its disk
            parent = self._parents[peer] = _Parent(session, send_time=parent.send_time)
        if parent.state.is_final:
            return
        if not self._clock.check_deadline(parent.send_time + compute_set_interval(state.peers)):
            return
        delay = repeat_delay = self._compute_repeat_delay()
        if state | (expected := parent.state | parent.sent_state) != expected:
            delay = max(MIN_BATCH_DELAY_SECONDS, BATCH_DELAY_FRACTION * (now - self._phase_time))
            delay = min(delay, self._timing.batch_interval_seconds)
        if self._clock.check_deadline(parent.send_time + delay):
            parent.sent_state, parent.send_time = state, now
            self._clock.schedule_check(now + repeat_delay)
            self._send_request(peer)

    def _compute_repeat_delay(self) -> float:
        return self._timing.compute_ping_interval(self._clock.now - self._phase_time)

    def _get_reported_state(self) -> ConfirmationState:
        state = self._finality.state
        return state if self._is_server(self._index) else state.restrict_to_peer(self._index)

    def _send_request(self, peer: int) -> None:
        if peer != self._index:
            request = ConfirmationRequest(self._height, self._get_reported_state())
            self._outbox.send_message(peer, request)

    def _send_reply(self, peer: int) -> None:
        finality = self._finality
        if finality.height == self._height:  # otherwise the state may be that of a later round
            is_needed = finality.state.has_majority or self._is_server(peer)
            state = self._get_reported_state() if is_needed else EMPTY_STATE
            reply = ConfirmationReply(self._height, state, finality.confirmation_count)
            self._outbox.send_message(peer, reply)
