"""Proves that this gateway has every result from before a phone's request, as a new peer does.

A quorum of the list need not intersect a quorum of the acceptors, so its signatures alone do not
show that no other part of the network is ahead. One poll of the proposer serves all waiting phones.
"""

from random import Random
from typing import NamedTuple

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.history import FreshnessReply, FreshnessRequest
from tallynet.protocol.replication.finality import Finality


class _Poll(NamedTuple):
    nonce: int
    request: PendingRequest


class ChainPolls:
    """Polls are numbered from 1, and one runs at a time."""

    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        random: Random,
        history: History,
        finality: Finality,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._detector = detector
        self._random = random
        self._history = history
        self._finality = finality
        self._started_number = self._proven_number = 0
        self._poll: _Poll | None = None  # of `_started_number`, until it is proven
        self._reply: FreshnessReply | None = None  # to `_poll`

    @property
    def next_number(self) -> int:
        """That of the first poll which begins after now."""
        return self._started_number + 1

    def demand_proof(self, number: int) -> bool:
        """Return whether the poll `number`, or a later one, is proven. Repeat it in each check."""
        if self._reply is not None and self._has_results(self._reply):
            self._proven_number, self._poll, self._reply = self._started_number, None, None
        if number <= self._proven_number:
            return True
        if self._poll is None:
            self._started_number += 1
            self._poll = _Poll(self._random.getrandbits(61), PendingRequest(self._detector))
        height = self._history.height
        if self._poll.request.is_due(self._index, height):  # this peer's forwarder routes it
            self._outbox.send_message(self._index, FreshnessRequest(height, self._poll.nonce))
        return False

    def handle_reply(self, reply: FreshnessReply) -> None:
        if self._poll is not None and reply.nonce == self._poll.nonce:
            self._reply = reply
            self._clock.schedule_check(self._clock.now)

    def _has_results(self, reply: FreshnessReply) -> bool:
        """With `has_confirmations`, another peer may have served the last decided round."""
        decision = self._finality.unconfirmed_decision
        may_be_final = decision is not None and decision.height < reply.undecided_height
        is_awaited = may_be_final and reply.has_confirmations
        return self._history.height >= reply.undecided_height and not is_awaited
