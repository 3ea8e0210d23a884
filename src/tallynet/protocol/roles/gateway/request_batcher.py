"""Delays a gateway's requests to other servers briefly, so that many visits share each frame.

A frame costs both servers more than a vote's bookkeeping does, and the answers to a batch, the
fragments and the signatures, then travel in batches too. An idle gateway delays nothing.
"""

import itertools
import math
from typing import Any

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.gateway import SignatureRequest
from tallynet.protocol.roles.gateway.tunnel import Tunnel

BATCH_INTERVAL_SECONDS = 0.2
# Requests of phones arrive in batches too, and their jobs end in several events.
_GATHERING_FRACTION = 1 / 5  # of the interval: the least wait of a busy gateway's batch
_ITEM_FIELDS = [
    name for name in SignatureRequest.__struct_fields__ if name not in Message.__struct_fields__
]


class RequestBatcher:
    def __init__(
        self, environment: Environment, detector: FailureDetector, history: History, tunnel: Tunnel
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._detector = detector
        self._history = history
        self._tunnel = tunnel
        self._messages: list[tuple[int, Message]] = []
        self._requests: list[SignatureRequest] = []
        self._batch_time = -math.inf  # the earliest for the next batch

    def send_message(self, peer: int, message: Message) -> None:
        self._schedule_batch()
        self._messages.append((peer, message))

    def ask_signers(self, request: SignatureRequest) -> None:
        """Add its items to the next request to every listed server. Its height is ignored."""
        self._schedule_batch()
        self._requests.append(request)

    def _schedule_batch(self) -> None:
        if self._messages or self._requests:
            return
        is_busy = self._clock.now < self._batch_time + 2 * BATCH_INTERVAL_SECONDS
        gathered_time = self._clock.now + is_busy * _GATHERING_FRACTION * BATCH_INTERVAL_SECONDS
        self._clock.call_at(max(self._batch_time, gathered_time), self._send_batch)

    def _send_batch(self) -> None:
        self._batch_time = self._clock.now + BATCH_INTERVAL_SECONDS
        messages, requests, self._messages, self._requests = self._messages, self._requests, [], []
        for peer, message in messages:
            self._outbox.send_message(peer, message)
        if not requests:
            return
        items: dict[str, Any] = {
            name: tuple(itertools.chain.from_iterable(getattr(item, name) for item in requests))
            for name in _ITEM_FIELDS
        }
        request = SignatureRequest(self._history.height, **items)
        for signer in filter(self._detector.watch_peer, self._history.keyring.listed_servers):
            self._outbox.send_message(signer, request)
        for signer in self._tunnel.find_destinations():
            self._tunnel.send_message(signer, request)
