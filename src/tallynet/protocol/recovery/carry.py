"""Carries the votes of absent voters from an aborted attempt into the next one.

A running voter submits its vote again by itself. For each other voter, the cell leader asks a
holder to rebuild the vote from the fragments of the aborted attempts and to disperse it anew.
"""

import math

from tallynet.protocol.admission.cell_log import Admissions
from tallynet.protocol.admission.dispersal_tracker import DispersalTracker
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.context import Context, Retries
from tallynet.protocol.marks import Mark
from tallynet.protocol.messages import CarryReply, CarryRequest
from tallynet.protocol.serialization import RemoteProtocolError
from tallynet.protocol.submission.disperser import Disperser
from tallynet.protocol.tallying.talliers import Talliers
from tallynet.protocol.topology.layout import Cell


class CarryTracker:
    """The cell leader's side."""

    def __init__(
        self, context: Context, epoch: Epoch, cell: Cell, tracker: DispersalTracker
    ) -> None:
        self._context = context
        self._epoch = epoch
        self._cell = cell
        self._tracker = tracker
        self._retries = Retries(context)
        self._start_time = math.inf
        # A running voter's `AdmitRequest` needs a new connection, and queues behind its vote.
        self._resubmission_deadline = context.now + 2 * context.timing.ping_timeout_seconds
        # When it was found that no earlier attempt has a vote that can be rebuilt, by voter.
        self._without_vote: dict[int, float] = {}

    def is_pending(self, admitted: Admissions) -> bool:
        """Return whether closing the cell now could drop a vote of an earlier attempt."""
        context = self._context
        return (
            self._epoch.attempt > 1
            and context.now < self._start_time + context.timing.carry_timeout_seconds
            and any(v not in admitted and v not in self._without_vote for v in self._cell.voters)
        )

    def repeat_old_searches(self) -> None:
        """Call this before the cell closes: holders may have returned since a search failed."""
        oldest_time = self._context.now - self._context.timing.retry_delay_seconds
        self._without_vote = {v: t for v, t in self._without_vote.items() if t >= oldest_time}
        self._start_time, self._retries = math.inf, Retries(self._context)

    def request_votes(self, admitted: Admissions) -> None:
        if self._epoch.attempt == 1:
            return
        context, detector = self._context, self._context.detector
        self._start_time = min(self._start_time, context.now)
        has_waited = context.now >= self._resubmission_deadline
        reachable = self._epoch.layout.reachable
        for voter in self._cell.voters:
            if voter in admitted or voter in self._without_vote:
                continue
            if (announcement := self._tracker.announced.get(voter)) is not None:
                if detector.watch_peer(announcement[1]):
                    continue
            elif detector.watch_peer(voter) and voter in reachable and not has_waited:
                continue
            carrier = detector.select_peer(self._cell.iterate_holders(voter))
            if carrier is not None and self._retries.claim_send(voter, carrier):
                unreachable = self._epoch.registry.indices - reachable
                context.send_message(carrier, CarryRequest(self._epoch.height, voter, unreachable))

    def handle_reply(self, sender: int, reply: CarryReply) -> None:
        if self._epoch.attempt == 1 or reply.voter not in self._cell.voters:
            return
        if reply.vote_id is None:
            self._without_vote[reply.voter] = self._context.now
            return
        announcement = self._tracker.announced.get(reply.voter)
        if announcement is None or announcement[1] in self._context.detector.suspected:
            self._tracker.add_announcement(reply.voter, reply.vote_id, announcer=sender)

    def withdraw_announcements(self, carrier: int) -> None:
        """Forget the votes of a carrier that has restarted, so that they are requested again."""
        announced = self._tracker.announced
        for voter in [v for v, (_, peer) in announced.items() if peer == carrier != v]:
            del announced[voter]


class Carrier:
    """The holder's side."""

    def __init__(
        self, context: Context, epoch: Epoch, cell: Cell, talliers: Talliers, disperser: Disperser
    ) -> None:
        self._context = context
        self._epoch = epoch
        self._cell = cell
        self._talliers = talliers
        self._disperser = disperser
        self._requesters: dict[int, int] = {}  # by voter
        self._carried: Admissions = {}

    def handle_request(self, sender: int, request: CarryRequest) -> None:
        if request.voter not in self._cell.voters:
            raise RemoteProtocolError(f"peer {request.voter} is not in cell {self._cell.index}")
        self._context.detector.adopt_suspicions(request.unreachable)
        self._requesters[request.voter] = sender
        self.check_timeouts()

    def check_timeouts(self) -> None:
        for voter, requester in list(self._requesters.items()):
            if voter in self._carried or self._search_vote(voter):
                del self._requesters[voter]
                reply = CarryReply(self._epoch.height, voter, self._carried.get(voter))
                self._context.send_message(requester, reply)
            else:
                self._context.schedule_tick()

    def _search_vote(self, voter: int) -> bool:
        """Look through the aborted attempts, newest first. Return whether the search has ended."""
        height, restorers = self._epoch.height, []
        for aborted_height in range(height - 1, height - self._epoch.attempt, -1):
            tallier = self._talliers.get_tallier(aborted_height)
            assert tallier is not None  # it has the codec of the current round
            if voter not in tallier.epoch.registry.members:
                continue
            restorers.append(tallier.restorer)
            rebuild = tallier.restorer.rebuild_vote(voter, vote_id=None)
            if rebuild.vote is not None:
                vote_id, slices = rebuild.vote
                vector = tallier.codec.decode_slices(slices)
                slices = tallier.codec.encode_slices(vector, self._cell.slice_count)
                self._disperser.disperse_vote(voter, vote_id, slices)
                self._context.count_mark(Mark.VOTE_CARRIED)
                self._carried[voter] = vote_id
                return True
            if not rebuild.has_failed:
                return False
        for restorer in restorers:  # a later request starts over
            restorer.forget_search(voter)
        return True
