"""Keeps the next proposers informed of one set of phones."""

import math
from collections.abc import Callable
from itertools import islice

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.base import Message

RECIPIENT_COUNT = 2  # the proposer and its standby


class ProposerReporter:
    """An empty set is sent only to withdraw an earlier one."""

    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        history: History,
        build_message: Callable[[int, PeerSet], Message],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._detector = detector
        self._history = history
        self._build_message = build_message
        self._phones = NO_PEERS
        self._destination: tuple[int, ...] = ()  # the height, the recipients and their sessions
        self._send_time = -math.inf

    def report_phones(self, phones: PeerSet, change_seconds: float, repeat_seconds: float) -> None:
        """Another set waits for `change_seconds` after the last message, unless that was empty."""
        if not (phones or self._phones):
            return
        epoch, detector = self._history.epoch, self._detector
        candidates = epoch.layout.iterate_proposers(epoch.height)
        reachable = (peer for peer in candidates if peer not in detector.suspected)
        recipients = list(islice(reachable, RECIPIENT_COUNT))
        destination = (epoch.height, *recipients, *map(detector.get_session, recipients))
        delay = repeat_seconds if phones == self._phones else change_seconds
        is_new = destination != self._destination or not self._phones
        if is_new or self._clock.check_deadline(self._send_time + delay):
            self._phones, self._destination, self._send_time = phones, destination, self._clock.now
            self._clock.schedule_check(self._clock.now + repeat_seconds)
            for recipient in recipients:
                self._outbox.send_message(recipient, self._build_message(epoch.height, phones))
