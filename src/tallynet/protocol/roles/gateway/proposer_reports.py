"""Keeps the next proposers informed of one set of phones."""

import math
from collections.abc import Callable

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.base import Message

RECIPIENT_COUNT = 2  # the proposer and its standby


class ProposerReporter:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        history: History,
        build_message: Callable[[int, PeerSet], Message],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._incumbents = environment.incumbents
        self._detector = detector
        self._history = history
        self._build_message = build_message
        self._phones = NO_PEERS
        self._destination: tuple[int, ...] = ()  # the height, the recipients and their sessions
        self._send_time = -math.inf
        self._requesters: dict[int, float] = {}  # with an expiry

    def add_requester(self, peer: int) -> None:
        """`peer` proposes, although this one may expect another to. It gets the next report.

        In a long wait it repeats its request at `reminder_interval_seconds`, and one may be lost.
        """
        seconds = 2 * self._timing.reminder_interval_seconds + self._timing.max_retry_delay_seconds
        self._requesters[peer] = self._clock.now + seconds
        self._destination = ()

    def report_phones(
        self,
        phones: PeerSet,
        change_seconds: float,
        repeat_seconds: float,
        is_required: bool = False,
    ) -> None:
        """Another set waits for `change_seconds` after the last message, unless that was empty.

        An empty set is not repeated. Unless it `is_required`, it only withdraws an earlier one.
        """
        if not (phones or self._phones or is_required):
            return
        height, recipients = self._history.height, self._list_recipients()
        destination = (height, *recipients, *map(self._detector.get_session, recipients))
        delay = repeat_seconds if phones == self._phones else change_seconds
        if destination != self._destination or (
            self._clock.check_deadline(self._send_time + delay) if self._phones else phones
        ):
            self._phones, self._destination, self._send_time = phones, destination, self._clock.now
            if phones:
                self._clock.schedule_check(self._clock.now + repeat_seconds)
            for recipient in recipients:
                self._outbox.send_message(recipient, self._build_message(height, phones))

    def _list_recipients(self) -> list[int]:
        epoch, recipients = self._history.epoch, set[int]()
        for peer in self._incumbents.iterate_proposers(epoch.layout, epoch.height):
            if peer not in self._detector.suspected:
                recipients.add(peer)  # a peer can occur twice
            if len(recipients) == RECIPIENT_COUNT:
                break
        recipients.update(p for p, expiry in self._requesters.items() if self._clock.now < expiry)
        return sorted(recipients)
