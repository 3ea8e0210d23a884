"""Whether a cell that lacks some votes closes, given the stage that the proposer has requested."""

import math

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.reports import ClosingStage
from tallynet.protocol.roles.leader.dispersal_tracker import DispersalTracker
from tallynet.protocol.roles.leader.voter_presence import VoterPresence


class ClosingPolicy:
    def __init__(
        self, environment: Environment, tracker: DispersalTracker, presence: VoterPresence
    ) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._tracker = tracker
        self._presence = presence
        self.stage = ClosingStage.OPEN
        self._drain_deadline = math.inf  # of a checkpoint
        self._timely_voters: set[int] = set()  # they have voted before the straggler timeout
        self._upload_deadline = -math.inf  # for their votes

    @property
    def is_sealed(self) -> bool:
        return self.stage in (ClosingStage.DRAINING, ClosingStage.FORCED)

    def advance_stage(self, stage: ClosingStage) -> None:
        if stage <= self.stage:
            return
        self.stage = stage
        if stage is ClosingStage.CHECKPOINT:
            self._drain_deadline = self._clock.now + self._timing.batch_interval_seconds
            self._clock.schedule_check(self._clock.now)
        elif stage is ClosingStage.FORCED:
            self._timely_voters = {*self._tracker.announced}
            self._upload_deadline = self._clock.now + self._timing.failover_timeout_seconds

    def should_close(
        self, missing: PeerSet, pending: list[int], voting_time: float, is_successor: bool
    ) -> bool:
        """The voters `missing` would be left out. Those that are `pending` are being dispersed.

        `is_successor`: timely votes may have been announced only to an earlier leader.
        """
        if self.stage is ClosingStage.OPEN:
            return False
        is_new = is_successor and self._presence.is_takeover_recent
        if self.stage is ClosingStage.FORCED and is_new:
            self._timely_voters.update(pending)
            if self._presence.is_vote_expected(missing, voting_time):
                return False
        if self._clock.now < self._upload_deadline and self._timely_voters.intersection(pending):
            return False
        if self.stage is ClosingStage.DRAINING:
            return not (pending or self._presence.is_vote_expected(missing, voting_time))
        is_draining = self.stage is ClosingStage.CHECKPOINT and bool(pending)
        return not is_draining or self._clock.check_deadline(self._drain_deadline)
