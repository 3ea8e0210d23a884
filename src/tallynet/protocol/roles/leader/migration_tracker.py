"""Carries the votes of absent voters from an aborted attempt into the next one.

A running voter submits its vote again by itself. For each other voter, the cell leader asks a
holder to rebuild the vote from the fragments of the aborted attempts and to disperse it anew.
"""

import itertools
import math

from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.dispersal import CarryReply, CarryRequest
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.cell_log import Admissions
from tallynet.protocol.roles.leader.dispersal_tracker import DispersalTracker

# Failed searches are repeated whenever the number of reachable peers has grown by this share.
RETURNED_PERCENT = 2


class MigrationTracker:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        epoch: Epoch,
        cell: Cell,
        tracker: DispersalTracker,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._detector = detector
        self._epoch = epoch
        self._cell = cell
        self._tracker = tracker
        self._retries = detector.create_retries()
        self._start_time = math.inf
        self._resubmission_deadline = self._clock.now + self._timing.resubmission_timeout_seconds
        # When it was found that no earlier attempt has a vote that can be rebuilt, by voter.
        self._without_vote: dict[int, float] = {}
        self._reachable_count = 0  # of the fleet: the lowest since the searches were last repeated

    def is_pending(self, admitted: Admissions) -> bool:
        """Return whether closing the cell now could drop a vote of an earlier attempt."""
        return (
            self._epoch.attempt > 1
            and self._clock.now < self._start_time + self._timing.carry_timeout_seconds
            and any(v not in admitted and v not in self._without_vote for v in self._cell.voters)
        )

    def repeat_old_searches(self) -> None:
        """Call this before the cell closes: holders may have returned since a search failed."""
        oldest_time = self._clock.now - self._timing.retry_delay_seconds
        self._without_vote = {v: t for v, t in self._without_vote.items() if t >= oldest_time}
        self._start_time, self._retries = math.inf, self._detector.create_retries()

    def handle_reachable_count(self, count: int) -> None:
        """Search again once peers have returned: the round may need those votes for its quorum."""
        if self._without_vote and 100 * count > (100 + RETURNED_PERCENT) * self._reachable_count:
            self._without_vote, self._retries = {}, self._detector.create_retries()
            self._reachable_count = count
        self._reachable_count = min(self._reachable_count or count, count)

    def request_votes(self, admitted: Admissions) -> None:
        if self._epoch.attempt == 1:
            return
        detector = self._detector
        self._start_time = min(self._start_time, self._clock.now)
        has_waited = self._clock.now >= self._resubmission_deadline
        reachable = self._epoch.layout.reachable
        for voter in self._cell.voters:
            if voter in admitted or voter in self._without_vote:
                continue
            if (announcement := self._tracker.announced.get(voter)) is not None:
                if detector.watch_peer(announcement[1]):
                    continue
            elif detector.watch_peer(voter) and voter in reachable and not has_waited:
                continue
            # A voter comes last: it answers requests for its own vote only from its disk.
            others = (peer for peer in self._cell.iterate_holders(voter) if peer != voter)
            itself = [voter] if voter in self._cell.rule.members else []
            holder = detector.select_peer(itertools.chain(others, itself))
            if holder is not None and self._retries.should_transmit(voter, holder):
                request = CarryRequest(self._epoch.height, voter, self._epoch.layout.absent)
                self._outbox.send_message(holder, request)

    def handle_reply(self, sender: int, reply: CarryReply) -> None:
        if self._epoch.attempt == 1 or reply.voter not in self._cell.voters:
            return
        if reply.vote_id is None:
            self._without_vote[reply.voter] = self._clock.now
            return
        announcement = self._tracker.announced.get(reply.voter)
        if announcement is None or announcement[1] in self._detector.suspected:
            self._tracker.add_announcement(reply.voter, reply.vote_id, announcer=sender)
