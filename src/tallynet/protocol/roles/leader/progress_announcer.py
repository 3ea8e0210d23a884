"""Passes the proposer's description of the round on to the voters of a cell."""

import math

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.dispersal import CellView
from tallynet.protocol.roles.leader.paced_sender import PacedSender, Topic

# The first changes reach so many voters at once. A larger cell gets one in each ping interval.
MAX_PROMPT_VOTER_COUNT = 32


class ProgressAnnouncer:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        sender: PacedSender,
        voters: PeerSet,
    ) -> None:
        self._clock = environment.clock
        self._sender = sender
        self._timing = environment.identity.timing
        self._detector = detector
        self._voters = voters  # without the phones
        self.view: CellView | None = None  # with the latest status
        self._announced_view: CellView | None = None
        self._announce_time = -math.inf  # the earliest for the next announcement

    def send_progress(self, voter: int) -> None:
        if self.view is not None:
            self._sender.send_message(Topic.PROGRESS, voter, voter, self.view)

    def announce_progress(self, voting_time: float) -> None:
        """Tell every voter why the round is delayed. Until then, admissions carry the progress."""
        now, timing = self._clock.now, self._timing
        if now >= self._announce_time and self.view and self.view != self._announced_view:
            delay = timing.compute_ping_interval(now - voting_time)
            delay += self._detector.delays.own_overload_seconds
            if len(self._voters) <= MAX_PROMPT_VOTER_COUNT:
                delay -= timing.ping_interval_seconds
            self._announce_time = now + delay
            self._announced_view = self.view
            for voter in self._voters - self._detector.suspected:
                self.send_progress(voter)
